package dev.troth.core.view;

import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.RoundUpdate;
import java.util.List;

/**
 * What one block's participation events mean to clients, in the order of those events.
 *
 * @param updates one for each announcement and outcome
 * @param noticeHomeIds the sender of each Notice
 */
public record RoundChanges(List<RoundUpdate> updates, List<AppliedOutcome> outcomes, List<String> noticeHomeIds) {
    /** {@code pledged} says whether this organization has offered a pledge to the round */
    public record AppliedOutcome(String roundId, OutcomeSummary summary, boolean pledged) {}
}
