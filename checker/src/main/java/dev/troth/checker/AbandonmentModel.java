package dev.troth.checker;

import dev.troth.proto.LossReport;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.ParticipationEvent;
import dev.troth.protocol.Identifiers;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one organization's log shows of the exchange between a round's participants after an abandonment. */
final class AbandonmentModel {
    private record ReceivedReport(String senderId, long height, LossReport report) {}

    /** The members that have asked for the outcome. */
    List<String> requesterIds = List.of();

    long lastRequestOrOutcomeMillis;

    @Nullable
    OutcomeSummary learnedOutcome;

    private List<ReceivedReport> reports = List.of();

    /** Requires that {@code round} has applied {@code event}. */
    void applyEvent(Participation round, ParticipationEvent event, BlockContext block, Violations violations) {
        switch (event.getKindCase()) {
            case OUTCOME_APPLIED -> lastRequestOrOutcomeMillis = block.getTimeMillis();
            case OUTCOME_REQUESTED_BY -> {
                requesterIds = Compaction.append(requesterIds, event.getOutcomeRequestedBy());
                lastRequestOrOutcomeMillis = block.getTimeMillis();
            }
            case OUTCOME_LEARNED -> {
                if (!round.isAbandoned() || learnedOutcome != null) {
                    violations.add(Check.ONE_OUTCOME, "a forwarded outcome of %s replaced an outcome", round.roundId);
                }
                learnedOutcome = event.getOutcomeLearned().getSummary();
                lastRequestOrOutcomeMillis = block.getTimeMillis();
            }
            case LOSSES_RECEIVED -> addReports(round.roundId, event.getSequence(), block);
            default -> {}
        }
    }

    /** Returns a new set of the pledge ids that the reports up to {@code height} name. */
    Set<String> findReportedIds(long height) {
        Set<String> ids = new HashSet<>();
        for (ReceivedReport received : reports) {
            if (received.height() <= height) {
                received.report()
                        .getPledgeNamesList()
                        .forEach(name -> ids.add(Identifiers.join(received.senderId(), name)));
            }
        }
        return ids;
    }

    private void addReports(String roundId, long sequence, BlockContext block) {
        for (BlockContext.Message message : block.listReceived()) {
            LossReport report = message.body().getLossReport();
            if (message.sequence() == sequence
                    && message.body().hasLossReport()
                    && Identifiers.join(report.getHomeId(), message.body().getRoundName())
                            .equals(roundId)) {
                reports = Compaction.append(reports, new ReceivedReport(message.peerId(), block.getHeight(), report));
            }
        }
    }
}
