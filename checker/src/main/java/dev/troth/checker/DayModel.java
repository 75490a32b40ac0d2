package dev.troth.checker;

import static dev.troth.checker.Check.DISPOSITIONS;
import static dev.troth.checker.Check.EXPIRY;
import static dev.troth.checker.Check.FRESH_CONFIRMATION;
import static dev.troth.checker.Check.HARD_LIMITS;
import static dev.troth.checker.Check.MARKET_DAY;
import static dev.troth.checker.Check.NO_AVOIDABLE_ABORT;
import static dev.troth.checker.Check.ONE_OUTCOME;
import static dev.troth.checker.Check.STANDBY;

import dev.troth.proto.AbortReason;
import dev.troth.proto.DayAttemptStarted;
import dev.troth.proto.DayProposal;
import dev.troth.proto.DayResult;
import dev.troth.proto.Disposition;
import dev.troth.proto.IntervalShortfall;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.Window;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Follows the attempts of a round with intervals or zone limits at its home, and judges its decision. */
final class DayModel {
    private static final long SEARCH_TIMEOUT_MILLIS = 30_000;
    private static final long MAX_CUTOFF_MARGIN_MILLIS = 2_000;

    final DayIntervals intervals;
    /** Of the outcome. It is empty without {@code intervals}. */
    List<Long> committedKw = List.of();

    private final RoundModel round;
    private final Violations violations;
    private DayAttemptStarted attempt = DayAttemptStarted.getDefaultInstance();
    private long attemptMillis;
    private long readyMillis;
    private @Nullable DayProposal proposal;
    private boolean searchEnded;

    DayModel(RoundModel round, Violations violations) {
        this.round = round;
        this.violations = violations;
        intervals = new DayIntervals(round.terms);
    }

    /** Takes each event while the closing model has its evidence. */
    void apply(RoundEvent event, long timeMillis) {
        switch (event.getKindCase()) {
            case DAY_ATTEMPT_STARTED -> {
                DayAttemptStarted next = event.getDayAttemptStarted();
                if (timeMillis < round.terms.getDeadlineMillis()
                        || next.getAttempt() != attempt.getAttempt() + 1
                        || !next.getExcludedOrganizationsList().stream().allMatch(getClosing()::isOverdue)) {
                    report("started an attempt early, or without an owner that is not overdue");
                }
                attempt = next;
                attemptMillis = timeMillis;
                proposal = null;
                searchEnded = false;
            }
            case DAY_PROPOSED -> {
                proposal = event.getDayProposed();
                readyMillis = timeMillis;
                searchEnded = false;
            }
            case DAY_SEARCH_ENDED -> {
                long limitMillis = getLimitMillis();
                long cutoffMillis =
                        limitMillis - Math.clamp((limitMillis - attemptMillis) / 2, 0, MAX_CUTOFF_MARGIN_MILLIS);
                if (proposal == null && timeMillis < Math.min(cutoffMillis, attemptMillis + SEARCH_TIMEOUT_MILLIS)) {
                    report("ended its search without a proposal, before the timeout");
                }
                readyMillis = proposal == null ? timeMillis : readyMillis;
                searchEnded = true;
            }
            case DAY_PROPOSAL_REJECTED -> {
                proposal = null;
                searchEnded = false;
            }
            case DECIDED -> proposal = null;
            default -> {}
        }
    }

    /** Requires that the round has read the dispositions. */
    void checkDecision(RoundDecided decision, long timeMillis) {
        OutcomeSummary summary = decision.getSummary();
        var oracle = new DayOracle(intervals, round.getSolver());
        if (summary.getStatus() == RoundStatus.ROUND_STATUS_FINALIZED) {
            committedKw = decision.getDay().getCommittedKwList();
            checkFinalized(decision, oracle, timeMillis);
            return;
        }
        boolean justified = switch (summary.getAbortReason()) {
            case ABORT_REASON_CANCELLED -> decision.hasCancelledBy();
            case ABORT_REASON_EXPIRED -> timeMillis >= Math.min(getDecideByMillis(), intervals.getStartMillis(1));
            case ABORT_REASON_TARGET_NOT_MET ->
                searchEnded
                        && proposal != null
                        && attempt.getExcludedOrganizationsCount() == 0
                        && listCosts(oracle, pledge -> !pledge.leftOut).isEmpty();
            case ABORT_REASON_UNSPECIFIED, UNRECOGNIZED -> false;
        };
        if (!justified) {
            violations.add(NO_AVOIDABLE_ABORT, "round %s had no cause for %s", round.id, summary.getAbortReason());
        }
        if (timeMillis < round.terms.getDeadlineMillis()
                && summary.getAbortReason() != AbortReason.ABORT_REASON_CANCELLED) {
            violations.add(ONE_OUTCOME, "round %s was decided before its deadline, at %d", round.id, timeMillis);
        }
        checkDispositions(pledge -> pledge.disposition == Disposition.DISPOSITION_ROUND_ABORTED);
    }

    private void checkFinalized(RoundDecided decision, DayOracle oracle, long timeMillis) {
        if (!searchEnded) {
            report("finalized during its search");
        }
        if (timeMillis >= getLimitMillis()) {
            violations.add(EXPIRY, "round %s finalized at %d, after its limit", round.id, timeMillis);
        }
        long[] kw =
                round.pledges.stream().mapToLong(pledge -> pledge.committedKw).toArray();
        oracle.findViolation(kw)
                .ifPresent(
                        text -> violations.add(HARD_LIMITS, "the selection of round %s violates %s", round.id, text));
        List<Long> totalsKw = oracle.listTotalsKw(kw);
        if (decision.getSummary().getCommittedKw() != Collections.max(totalsKw)) {
            report("states another committed_kw than its largest total");
        }
        if (round.terms.hasIntervals()) {
            checkResult(decision.getDay(), oracle, kw);
        }
        round.pledges.stream()
                .filter(pledge -> pledge.isCommitted() || pledge.isCallable())
                .map(pledge -> pledge.organizationId)
                .distinct()
                .filter(id -> !getClosing().isFreshFor(id, readyMillis))
                .forEach(id -> violations.add(FRESH_CONFIRMATION, "round %s rests on the stale %s", round.id, id));
        RoundSolver solver = round.getSolver();
        IntPredicate holds =
                solver.conditions.matchHoldingBeside(intervals, SelectionOracle.selectCalled(kw), solver::getCalledKw);
        checkDispositions(pledge -> attempt.getExcludedOrganizationsList().contains(pledge.organizationId)
                ? pledge.disposition == Disposition.DISPOSITION_UNCONFIRMED
                : switch (pledge.disposition) {
                    case DISPOSITION_COMMITTED -> !pledge.deferred;
                    case DISPOSITION_SURPLUS, DISPOSITION_STANDBY -> holds.test(pledge.number - 1);
                    case DISPOSITION_CONDITION_UNMET -> !holds.test(pledge.number - 1);
                    default -> false;
                });
        checkRetained(oracle, kw);
    }

    private void checkResult(DayResult result, DayOracle oracle, long[] kw) {
        List<Long> totalsKw = oracle.listTotalsKw(kw);
        List<IntervalShortfall> shortfalls = IntStream.range(0, totalsKw.size())
                .filter(interval -> totalsKw.get(interval) < intervals.getTargetKw(interval))
                .mapToObj(interval -> IntervalShortfall.newBuilder()
                        .setIntervalIndex(interval)
                        .setShortfallKw(intervals.getTargetKw(interval) - totalsKw.get(interval))
                        .build())
                .toList();
        BigInteger cost = oracle.computeCost(kw);
        if (!result.getCommittedKwList().equals(totalsKw)
                || !result.getShortfallsList().equals(shortfalls)
                || !result.getCost().equals(cost.toString())) {
            report("states other totals, shortfalls or costs than its dispositions have");
        }
        boolean hasPrices = proposal != null && proposal.hasPrices();
        if (result.getSearchLimited() == hasPrices || result.getLowerBound().isEmpty() == hasPrices) {
            report("must have a lower bound exactly if it had a proposal");
        }
        if (proposal == null || result.getLowerBound().isEmpty()) {
            return;
        }
        long[] proposedKw =
                proposal.getCalledKwList().stream().mapToLong(Long::longValue).toArray();
        if (proposedKw.length != kw.length || cost.compareTo(oracle.computeCost(proposedKw)) > 0) {
            report("costs more than its proposal");
        }
        BigInteger bound = new BigInteger(result.getLowerBound());
        BigInteger sharedGap = result.getGapSharesList().stream()
                .map(share -> new BigInteger(share.getCost()))
                .reduce(BigInteger.ZERO, BigInteger::add);
        // Rounding the bound up can put it 1 above the cost less the shares.
        if (bound.compareTo(cost) > 0
                || sharedGap.compareTo(cost.subtract(bound).add(BigInteger.ONE)) > 0
                || listCosts(oracle, _ -> true).stream().anyMatch(other -> other.compareTo(bound) < 0)) {
            report("has a lower bound above the cost of a valid selection, or shares beyond its gap");
        }
    }

    /** An interval may lack standby only if each consenting pledge that covers it was left out for its group or a limit. */
    private void checkRetained(DayOracle oracle, long[] calledKw) {
        long[] heldKw = calledKw.clone();
        long[] retainedKw = new long[calledKw.length];
        for (HomePledge pledge : round.pledges) {
            if (pledge.isCallable()) {
                heldKw[pledge.number - 1] = pledge.kw;
                retainedKw[pledge.number - 1] = pledge.kw;
            }
        }
        List<Long> standbyKw = oracle.listTotalsKw(retainedKw);
        boolean hasLimits = round.terms.getZoneLimitsCount() > 0
                || round.terms.getIntervals().getMaxKwCount() > 0;
        for (HomePledge pledge : round.pledges) {
            PledgeTerms terms = round.getSolver().offers.get(pledge.number - 1).getTerms();
            boolean consents = terms.getStandby() && pledge.countedKw > 0 && round.terms.getStandbyKw() != 0;
            boolean isSkipped = consents
                    && pledge.disposition == Disposition.DISPOSITION_SURPLUS
                    && !terms.hasGroup()
                    && !hasLimits
                    && intervals.streamIntervals(terms).anyMatch(t -> standbyKw.get(t) < round.terms.getStandbyKw());
            if (isSkipped || (pledge.isCallable() && !consents)) {
                violations.add(STANDBY, "round %s wrongly made %s %s", round.id, pledge.getId(), pledge.disposition);
            }
        }
        if (oracle.exceedsGroup(heldKw)) {
            violations.add(STANDBY, "the standby of round %s exceeds a group", round.id);
        }
    }

    /** Returns the costs of some valid selections of the live pledges that pass {@code filter}, if those are few. */
    private List<BigInteger> listCosts(DayOracle oracle, Predicate<HomePledge> filter) {
        BitSet candidates = round.getSolver().select(pledge -> !pledge.withdrawn && filter.test(pledge));
        List<BigInteger> costs = new ArrayList<>();
        if (candidates.cardinality() <= DayOracle.MAX_ENUMERATED_COUNT) {
            oracle.visitSelections(candidates, kw -> costs.add(oracle.computeCost(kw)));
        }
        return costs;
    }

    Window getWindow(HomePledge pledge) {
        return intervals.getWindow(
                round.getSolver().offers.get(pledge.number - 1).getTerms());
    }

    private void checkDispositions(Predicate<HomePledge> isValidIfActive) {
        for (HomePledge pledge : round.pledges) {
            boolean isValid = (pledge.withdrawn || pledge.leftOut)
                    ? pledge.disposition
                            == (pledge.withdrawn ? Disposition.DISPOSITION_WITHDRAWN : Disposition.DISPOSITION_DECLINED)
                    : isValidIfActive.test(pledge);
            if (!isValid) {
                violations.add(
                        DISPOSITIONS, "round %s gave %s the wrong %s", round.id, pledge.getId(), pledge.disposition);
            }
        }
    }

    private long getLimitMillis() {
        return Math.min(
                getDecideByMillis(),
                intervals.getStartMillis(1)
                        - (round.terms.hasIntervals()
                                ? RoundModel.MAX_DELIVERY_MARGIN_MILLIS
                                : round.getDeliveryMarginMillis()));
    }

    private long getDecideByMillis() {
        return round.terms.getDecideByMillis() == 0 ? Long.MAX_VALUE : round.terms.getDecideByMillis();
    }

    private ClosingModel getClosing() {
        return Objects.requireNonNull(round.closing);
    }

    private void report(String problem) {
        violations.add(MARKET_DAY, "round %s %s", round.id, problem);
    }
}
