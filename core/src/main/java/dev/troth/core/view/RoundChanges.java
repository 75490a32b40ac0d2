package dev.troth.core.view;

import dev.troth.proto.RoundUpdate;
import java.util.List;

/**
 * What a block's participation events did, so that no replica needs to parse them.
 *
 * @param updates one for each announcement and outcome that this organization applied, in the order of their events
 * @param roundIds of the rounds that have an event; an id may be repeated
 * @param homeNoticeCount the notices of this organization's own rounds
 * @param homeWarningCount the warnings of those rounds that name an unconfirmed organization
 */
public record RoundChanges(
        List<RoundUpdate> updates, List<String> roundIds, int homeNoticeCount, int homeWarningCount) {
    public static final RoundChanges NONE = new RoundChanges(List.of(), List.of(), 0, 0);
}
