package dev.troth.checker;

import static dev.troth.checker.Check.HARD_LIMITS;
import static dev.troth.checker.Check.STANDBY;

import dev.troth.proto.PledgeTerms;
import dev.troth.proto.StandDown;
import dev.troth.proto.StandbyCall;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Judges the standby calls and the {@code required_kw} of a round with intervals or zone limits, in its current state. */
final class DayStandbyChecker {
    private final RoundModel round;
    private final DayModel day;
    private final RoundSolver solver;
    private final DayOracle oracle;
    private final @Nullable StandDown standDown;
    private final long timeMillis;
    private final Violations violations;

    DayStandbyChecker(
            RoundModel round, DayModel day, @Nullable StandDown standDown, long timeMillis, Violations violations) {
        this.round = round;
        this.day = day;
        this.standDown = standDown;
        this.timeMillis = timeMillis;
        this.violations = violations;
        solver = round.getSolver();
        oracle = new DayOracle(day.intervals, solver);
    }

    /** Call it before the call is applied. */
    void checkNeed(List<HomePledge> called, Predicate<HomePledge> isExpected) {
        List<Long> totalsKw = oracle.listTotalsKw(listAmounts(solver.solveCalled(isExpected)));
        for (HomePledge pledge : called) {
            if (streamShortIntervals(pledge, totalsKw).findAny().isEmpty()) {
                violations.add(STANDBY, "round %s called %s, whose intervals lack nothing", round.id, pledge.getId());
            }
        }
    }

    /** Call it after the call is applied. */
    void checkCall(List<HomePledge> called, StandbyCall call) {
        BitSet holding = solver.solveCalled(HomePledge::isLive);
        if (called.stream()
                .anyMatch(pledge ->
                        pledge.committedKw > pledge.kw || pledge.committedKw < Terms.getMinKw(getTerms(pledge)))) {
            violations.add(STANDBY, "round %s called a wrong amount", round.id);
        }
        if (call.getRemainingKw() != solver.sumCalledKw(holding)
                || !call.getIntervalRemainingKwList().equals(solver.listIntervalKw(holding))) {
            violations.add(STANDBY, "a call of round %s states other totals than remain", round.id);
        }
        oracle.findExceededLimit(listAmounts(holding), solver.select(called::contains))
                .ifPresent(text -> violations.add(HARD_LIMITS, "a call of round %s exceeds %s", round.id, text));
    }

    /** Checks that none of {@code callable} would both fit and reduce a shortfall. */
    void checkNothingIsCallable(List<HomePledge> callable) {
        List<Long> totalsKw = oracle.listTotalsKw(listAmounts(solver.solveCalled(HomePledge::isLive)));
        // A silent line supplies nothing.
        long[] kw = listAmounts(solver.select(
                pledge -> pledge.isCommitted() && pledge.isLive() && (pledge.countedKw > 0 || !pledge.silent)));
        for (HomePledge pledge : callable) {
            if (streamShortIntervals(pledge, totalsKw).findAny().isEmpty()) {
                continue;
            }
            kw[pledge.number - 1] = Terms.getMinKw(getTerms(pledge));
            if (oracle.findExceededLimit(kw, solver.select(pledge::equals)).isEmpty()) {
                violations.add(STANDBY, "round %s reported a shortfall before calling %s", round.id, pledge.getId());
            }
            kw[pledge.number - 1] = 0;
        }
    }

    /** Returns whether a call would reach the owner of {@code pledge} too late. */
    boolean hasEnded(HomePledge pledge) {
        return day.intervals.streamIntervals(getTerms(pledge)).noneMatch(this::isBeforeEnd);
    }

    boolean missesRequiredKw() {
        List<Long> totalsKw = oracle.listTotalsKw(listAmounts(solver.solveCalled(HomePledge::isLive)));
        return IntStream.range(0, totalsKw.size())
                .anyMatch(interval -> totalsKw.get(interval)
                        < Math.min(round.terms.getRequiredKw(), day.intervals.getNeededKw(interval, day.committedKw)));
    }

    private IntStream streamShortIntervals(HomePledge pledge, List<Long> totalsKw) {
        PledgeTerms terms = getTerms(pledge);
        boolean isWorthTarget = terms.getPricePerMwh()
                <= round.terms.getIntervals().getShortfall().getPricePerMwh();
        return day.intervals
                .streamIntervals(terms)
                .filter(interval -> isBeforeEnd(interval)
                        && (standDown == null || day.intervals.getStartMillis(interval) < standDown.getAtMillis())
                        && totalsKw.get(interval)
                                < (isWorthTarget
                                        ? day.intervals.getNeededKw(interval, day.committedKw)
                                        : day.intervals.getMinKw(interval)));
    }

    private boolean isBeforeEnd(int interval) {
        return !round.terms.hasIntervals()
                || timeMillis < day.intervals.getStartMillis(interval + 1) - RoundModel.MAX_DELIVERY_MARGIN_MILLIS;
    }

    private long[] listAmounts(BitSet members) {
        return IntStream.range(0, round.pledges.size())
                .mapToLong(index -> members.get(index) ? solver.getCalledKw(index) : 0)
                .toArray();
    }

    private PledgeTerms getTerms(HomePledge pledge) {
        return solver.offers.get(pledge.number - 1).getTerms();
    }
}
