package dev.troth.core.round;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.rules.AcknowledgementTimeout;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.rules.WarningUpdates;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.Warning;
import dev.troth.protocol.Mutation;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides when a finalized round warns of effects that are unacknowledged or have an unreachable owner, and of which. */
final class WarningRules {
    /** Reports within this time share one update of a warning. */
    private static final long MIN_UPDATE_DELAY_MILLIS = 100;

    /** An update takes time in proportion to the round, so a larger round is updated less often. */
    private static final long PLEDGES_PER_DELAY_MILLISECOND = 100;

    /** A notice that waits only for a round trip causes no warning while acknowledgements can be in flight. */
    private static final long NOTICE_WAIT_MILLIS = 1_000;

    /** A home thus begins at most 250 reassessments a second, however many rounds get late acknowledgements. */
    private static final long BACKLOG_MILLIS_PER_REASSESSMENT = 4;

    /** The backlog delays a reassessment by at most this part of the time until the window starts. */
    private static final long LEAD_DIVISOR = 8;

    /** Or by this time, if it can lead to no call. */
    private static final long MIN_BACKLOG_LIMIT_MILLIS = 1_000;

    private WarningRules() {}

    /** Returns when to call {@link #decideWarning} after a change at {@code nowMillis}. Requires an outcome. */
    static long getEvaluationMillis(RoundActor round, Rules blockRules, long nowMillis) {
        long timeoutMillis = getTimeoutMillis(round, blockRules);
        if (Mutation.LATE_WARNING.isActive() && nowMillis <= timeoutMillis) {
            return timeoutMillis + 3_000;
        }
        return nowMillis <= timeoutMillis ? timeoutMillis : nowMillis + getUpdateDelayMillis(round);
    }

    /** Returns when to reassess {@code round} after an acknowledgement at {@code nowMillis}, behind {@code pendingCount} others. */
    static long getReassessmentMillis(RoundActor round, boolean mayCall, int pendingCount, long nowMillis) {
        long limitMillis = Math.max(
                mayCall ? 0 : MIN_BACKLOG_LIMIT_MILLIS,
                (round.getTerms().getWindow().getStartMillis() - nowMillis) / LEAD_DIVISOR);
        long backlogMillis =
                Mutation.REASSESSMENT_WITHOUT_BACKLOG.isActive() ? 0 : BACKLOG_MILLIS_PER_REASSESSMENT * pendingCount;
        return nowMillis + getUpdateDelayMillis(round) + Math.min(backlogMillis, limitMillis);
    }

    static long getUpdateDelayMillis(RoundActor round) {
        return MIN_UPDATE_DELAY_MILLIS + round.getPledges().estimateSolverWork() / PLEDGES_PER_DELAY_MILLISECOND;
    }

    /** Returns null if the round's last warning, or the absence of one, is still accurate. */
    static @Nullable RoundEvent decideWarning(RoundActor round, Rules blockRules, long nowMillis) {
        Assurance assurance = round.findAssurance();
        if (assurance == null || nowMillis < getTimeoutMillis(round, blockRules)) {
            return null;
        }
        AcceptedPledges pledges = round.getPledges();
        var selection = new CommittedEffects(round);
        BitSet standbyOwners = findAwaitedStandbyOwners(round, blockRules);
        BitSet undeclined = PledgeSets.subtract(selection.getMembers(), round.selectCancelled());
        // A false condition cancels its effect only with the notice. Until then a call can restore it.
        BitSet live = standbyOwners.isEmpty() ? selection.solve(undeclined) : undeclined;
        BitSet confirmed = assurance.selectConfirmed(pledges);
        BitSet assured = Mutation.UNMET_CONDITION_ASSURED.isActive() ? confirmed : selection.solve(confirmed);
        BitSet deferred = PledgeSets.intersect(live, round.getSettlement().getDeferred());
        BitSet unconfirmed = PledgeSets.subtract(live, PledgeSets.unite(confirmed, deferred));

        Warning.Builder builder = Warning.newBuilder()
                .setAssuredKw(
                        standbyOwners.isEmpty() || round.getTerms().hasIntervals()
                                ? selection.getTotalKw(assured)
                                : computeAnnouncedAssuredKw(round, selection, assured))
                .addAllIntervalAssuredKw(selection.listIntervalKw(assured));
        BitSet unconfirmedOwners = findUnconfirmedOwners(round, unconfirmed, deferred);
        (unconfirmedOwners.isEmpty() ? standbyOwners : unconfirmedOwners)
                .stream()
                        .mapToObj(round.getAudience()::getOrganizationId)
                        .forEach(builder::addUnconfirmedOrganizations);
        PledgeSets.forEachNumber(unconfirmed, builder::addUnacknowledgedNumbers);
        PledgeSets.forEachNumber(
                PledgeSets.subtract(live, PledgeSets.unite(assured, unconfirmed)), builder::addAtRiskNumbers);
        PledgeSets.forEachNumber(
                PledgeSets.subtract(round.selectCommittedOrRetained(), live), builder::addCancelledNumbers);
        Warning warning = builder.build();
        Warning previous = assurance.findWarning();
        boolean isKnown = previous == null
                ? !needsFirstWarning(round, assurance, warning, unconfirmed)
                : previous.equals(warning);
        if (isKnown) {
            return null;
        }
        return round.newLinkedEvent()
                .setWarningSent(previous == null ? warning : WarningUpdates.createUpdate(previous, warning))
                .build();
    }

    /** Returns the owners of the callable standby while a notice waits for a call, and otherwise an empty set. */
    static BitSet findAwaitedStandbyOwners(RoundActor round, Rules blockRules) {
        Contingency contingency = round.findContingency();
        return contingency != null
                        && round.getSettlement().isNoticeDue()
                        && blockRules.has(Feature.STANDBY_WAIT_WARNINGS)
                ? round.getPledges().findOwners(contingency.getCallable())
                : new BitSet(0);
    }

    /** A receiver of rules version 4 rejects an {@code assured_kw} above the {@code remaining_kw} of its last Notice. */
    private static long computeAnnouncedAssuredKw(RoundActor round, CommittedEffects selection, BitSet assured) {
        Contingency contingency = Objects.requireNonNull(round.findContingency());
        return contingency.getAnnouncedKw() == Contingency.UNKNOWN_KW
                ? selection.getTotalKw(selection.solve(PledgeSets.subtract(assured, contingency.getRetained())))
                : Math.min(selection.getTotalKw(assured), contingency.getAnnouncedKw());
    }

    /** An unreachable owner warns its own agents, so it causes no Warning while the target and the others are assured. */
    private static boolean needsFirstWarning(
            RoundActor round, Assurance assurance, Warning warning, BitSet unconfirmed) {
        return warning.getUnconfirmedOrganizationsCount() > 0
                && (missesTarget(round, warning)
                        || warning.getAtRiskNumbersCount() > 0
                        || !PledgeSets.subtract(unconfirmed, assurance.selectAcknowledged(round.getPledges()))
                                .isEmpty());
    }

    private static boolean missesTarget(RoundActor round, Warning warning) {
        return round.getTerms().hasIntervals()
                ? Objects.requireNonNull(round.findDay())
                        .createTotals(warning.getIntervalAssuredKwList())
                        .missesTarget(round.getTerms().getWindow())
                : warning.getAssuredKw() < round.getTargetKw();
    }

    /** Returns from when the round may warn: its acknowledgement timeout, unless a notice waits or has caused a warning. */
    static long getTimeoutMillis(RoundActor round, Rules blockRules) {
        OutcomeSummary outcome = Objects.requireNonNull(round.getOutcome());
        long decidedMillis = outcome.getDecidedAtMillis();
        if (blockRules.has(Feature.STANDBY_WAIT_WARNINGS)
                && Objects.requireNonNull(round.findAssurance()).findWarning() != null) {
            return decidedMillis;
        }
        long timeoutMillis =
                AcknowledgementTimeout.computeEndMillis(round.getTerms().getWindow(), outcome);
        if (findAwaitedStandbyOwners(round, blockRules).isEmpty()) {
            return timeoutMillis;
        }
        long lossMillis = Objects.requireNonNull(round.findContingency()).getLossMillis();
        return Math.min(timeoutMillis, Math.max(decidedMillis, lossMillis) + NOTICE_WAIT_MILLIS);
    }

    /** An owner that has applied cannot acknowledge a deferred effect, so it is named only if no other owner is. */
    private static BitSet findUnconfirmedOwners(RoundActor round, BitSet unconfirmed, BitSet deferred) {
        BitSet owners = round.getPledges().findOwners(unconfirmed);
        BitSet deferredOwners = round.getPledges().findOwners(deferred);
        deferredOwners.stream().filter(round.getSettlement()::awaitsApplied).forEach(owners::set);
        return owners.isEmpty() ? deferredOwners : owners;
    }
}
