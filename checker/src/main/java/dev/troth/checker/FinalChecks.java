package dev.troth.checker;

import dev.troth.checker.history.Observation;
import dev.troth.proto.Federation;
import dev.troth.proto.RoundStatus;
import java.util.Set;
import java.util.function.Consumer;

/** Runs the checks that need a round's final state in every log, on one set of rounds at a time, and counts them. */
final class FinalChecks {
    /** The observations that concern a set of rounds. */
    interface Observations {
        void visitInParallel(Consumer<Observation> visitor);
    }

    private final Federation federation;
    private final Set<String> faultyIds;
    private final long settledByMillis;
    private final boolean missionInVersion1;
    private final Violations violations;
    private long pledgeCount;
    private long finalizedRoundCount;
    private long abortedRoundCount;
    private long receiptCount;
    private long maxRetainedPledgeCount;

    FinalChecks(
            Federation federation,
            Set<String> faultyIds,
            long settledByMillis,
            boolean missionInVersion1,
            Violations violations) {
        this.federation = federation;
        this.faultyIds = faultyIds;
        this.settledByMillis = settledByMillis;
        this.missionInVersion1 = missionInVersion1;
        this.violations = violations;
    }

    void checkRounds(FederationModel model, Observations observations) {
        new AgreementChecker(model, faultyIds, settledByMillis, violations).check();
        model.organizations()
                .values()
                .forEach(organization ->
                        organization.escrow.validities.checkExpiredBy(model.roundIds(), settledByMillis));
        model.rounds().parallelStream().forEach(new AbandonmentChecker(model, settledByMillis, violations)::checkRound);
        ReceiptChecker receipts = new ReceiptChecker(federation, violations);
        FeedChecker feeds = new FeedChecker(model, violations);
        observations.visitInParallel(new ObservationChecker(model, receipts, feeds, violations)::check);
        model.rounds().parallelStream()
                .filter(round -> missionInVersion1 || round.version.includesVersion2())
                .forEach(new DependencyChecker(model, feeds, settledByMillis, violations)::checkRound);
        pledgeCount += model.organizations().values().parallelStream()
                .mapToLong(organization -> model.listPledges(organization).size())
                .sum();
        finalizedRoundCount += countRounds(model, RoundStatus.ROUND_STATUS_FINALIZED);
        abortedRoundCount += countRounds(model, RoundStatus.ROUND_STATUS_ABORTED);
        receiptCount += receipts.getCheckedCount();
        maxRetainedPledgeCount = Math.max(
                maxRetainedPledgeCount,
                model.organizations().values().stream()
                        .mapToLong(organization -> organization.escrow.pledgesByName.size())
                        .sum());
    }

    CheckReport createReport(long blockCount) {
        return new CheckReport(
                violations.getCounts(),
                violations.getExamples(),
                blockCount,
                pledgeCount,
                finalizedRoundCount,
                abortedRoundCount,
                receiptCount,
                maxRetainedPledgeCount);
    }

    private static long countRounds(FederationModel model, RoundStatus status) {
        return model.rounds().stream()
                .filter(round -> round.outcome != null && round.outcome.getStatus() == status)
                .count();
    }
}
