package dev.troth.checker;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.proto.LossReport;
import dev.troth.proto.NoticeReason;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.ParticipationEvent;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What one organization's log shows of the exchange between a round's participants after an abandonment. */
final class AbandonmentModel {
    private record ReceivedReport(String senderId, long height, LossReport report) {}

    /** The blocks in which the organization had to evaluate its conditions and the target without the home. */
    final NavigableSet<Long> evaluationHeights = new TreeSet<>();

    /** The members that have asked for the outcome. */
    final List<String> requesterIds = new ArrayList<>(0);

    long lastRequestOrOutcomeMillis;

    /** The round has version 5, so the organization knows which leaves were false at the decision. */
    boolean hasConditionInputs;

    @Nullable
    OutcomeSummary learnedOutcome;

    private final List<ReceivedReport> reports = new ArrayList<>(0);
    private boolean isPartlyAbandoned;

    /** Requires that {@code round} has applied {@code event}. */
    void applyEvent(Participation round, ParticipationEvent event, BlockContext block, Violations violations)
            throws InvalidProtocolBufferException {
        switch (event.getKindCase()) {
            case OUTCOME_APPLIED -> {
                hasConditionInputs = round.version.includesVersion5();
                lastRequestOrOutcomeMillis = block.getTimeMillis();
            }
            case OUTCOME_REQUESTED_BY -> {
                requesterIds.add(event.getOutcomeRequestedBy());
                lastRequestOrOutcomeMillis = block.getTimeMillis();
            }
            case OUTCOME_LEARNED -> {
                if (!round.isAbandoned() || learnedOutcome != null) {
                    violations.add(Check.ONE_OUTCOME, "a forwarded outcome of %s replaced an outcome", round.roundId);
                }
                learnedOutcome = event.getOutcomeLearned().getSummary();
                lastRequestOrOutcomeMillis = block.getTimeMillis();
            }
            case ABANDONED_BY, LOSSES_REPORTED -> isPartlyAbandoned = true;
            case LOSSES_RECEIVED -> {
                isPartlyAbandoned = true;
                addReports(round.roundId, event.getSequence(), block);
            }
            default -> {}
        }
        if (isPartlyAbandoned
                && round.homeUnreachable
                && block.getVersion().includesVersion5()
                && block.getTimeMillis() < round.terms.getWindow().getEndMillis()
                && evaluationHeights.add(block.getHeight())) {
            round.committed.forEach(
                    pledge -> pledge.addNotice(NoticeReason.NOTICE_REASON_TARGET_LOST, LocalPledge.OPTIONAL_HEIGHT));
        }
    }

    /** Matches the pledges that the reports up to {@code height} name, and all of a sender that omits the names. */
    Predicate<HomePledge> matchReportedLosses(long height) {
        Set<String> ids = new HashSet<>();
        for (ReceivedReport received : reports) {
            if (received.height() <= height) {
                received.report()
                        .getPledgeNamesList()
                        .forEach(name -> ids.add(Identifiers.join(received.senderId(), name)));
                if (received.report().getNamesOmitted()) {
                    ids.add(received.senderId());
                }
            }
        }
        return pledge -> ids.contains(pledge.organizationId) || ids.contains(pledge.getId());
    }

    private void addReports(String roundId, long sequence, BlockContext block) throws InvalidProtocolBufferException {
        for (BlockContext.Message message : block.listReceived()) {
            LossReport report = message.body().getLossReport();
            if (message.sequence() == sequence
                    && message.body().hasLossReport()
                    && Identifiers.join(report.getHomeId(), message.body().getRoundName())
                            .equals(roundId)) {
                reports.add(new ReceivedReport(message.peerId(), block.getHeight(), report));
            }
        }
    }
}
