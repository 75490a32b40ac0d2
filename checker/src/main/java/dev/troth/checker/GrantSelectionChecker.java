package dev.troth.checker;

import static dev.troth.checker.Check.DISPOSITIONS;
import static dev.troth.checker.Check.NO_DOUBLE_COUNT;
import static dev.troth.proto.Disposition.DISPOSITION_CAPACITY_TAKEN;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_CONDITION_UNMET;
import static dev.troth.proto.Disposition.DISPOSITION_DECLINED;
import static dev.troth.proto.Disposition.DISPOSITION_STANDBY;
import static dev.troth.proto.Disposition.DISPOSITION_SURPLUS;
import static dev.troth.proto.Disposition.DISPOSITION_UNCONFIRMED;
import static dev.troth.proto.Disposition.DISPOSITION_WITHDRAWN;

import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.RoundDecided;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Judges a version 4 decision by its specification, and not by the order of the home's search: the selection fits the
 * grants and has no valid superset, and a missed target has no witness within what the owners can attain.
 */
final class GrantSelectionChecker implements SelectionChecker {
    private final RoundModel round;
    private final ClosingModel closing;
    private final boolean limited;
    private final RoundSolver solver;
    private final Violations violations;

    GrantSelectionChecker(RoundModel round, ClosingModel closing, boolean limited, Violations violations) {
        this.limited = limited;
        this.round = round;
        this.closing = closing;
        this.solver = round.getSolver();
        this.violations = violations;
    }

    @Override
    public boolean justifiesShortfall(RoundDecided decision) {
        OutcomeSummary summary = decision.getSummary();
        WitnessSearch search = closing.createSearch(claim -> claim.attainableKw);
        if (round.blockVersion.includesVersion5()) {
            return justifiesVersion5Shortfall(decision, search);
        }
        if (round.terms.getMaxKw() != 0
                && summary.getShortfallKw() == round.terms.getTargetKw()
                && solver.conditions.getTotalKw(search.solveFitting(new BitSet())) > round.terms.getMaxKw()) {
            return limited || !solver.fitsMaximum(search.solveUncontested());
        }
        long reachedKw = round.terms.getTargetKw() - summary.getShortfallKw();
        return summary.getShortfallKw() > 0
                && reachedKw >= solver.conditions.getTotalKw(search.solveUncontested())
                && reachedKw <= solver.conditions.getTotalKw(search.solveFitting(new BitSet()))
                && (limited
                        ? search.isContested()
                        : !search.findsSuperset(new BitSet(), solver.matchTarget(_ -> true)));
    }

    /** A search that gave up states no shortfall. Any other abort is exact, and what is not taken misses the target. */
    private boolean justifiesVersion5Shortfall(RoundDecided decision, WitnessSearch search) {
        long shortfallKw = decision.getSummary().getShortfallKw();
        long targetKw = round.terms.getTargetKw();
        if (limited) {
            return shortfallKw == 0 && mayReachStepLimit(search);
        }
        if (decision.getSmallestSelectionKw() != 0) {
            SelectionOracle oracle = search.createOracle(solver.select(_ -> true));
            return round.terms.getMaxKw() != 0
                    && shortfallKw == targetKw
                    && decision.getSmallestSelectionKw() > round.terms.getMaxKw()
                    && (oracle.isDecidable()
                            ? oracle.findSmallestTotalKw() == decision.getSmallestSelectionKw()
                            : !solver.fitsMaximum(search.solveUncontested()));
        }
        long reachedKw = targetKw - shortfallKw;
        return shortfallKw > 0
                && reachedKw <= solver.conditions.getTotalKw(search.solveFitting(new BitSet()))
                && !search.findsSuperset(new BitSet(), members -> solver.conditions.getTotalKw(members) > reachedKw)
                && solver.conditions.getTotalKw(
                                solver.solveOffered(pledge -> pledge.disposition != DISPOSITION_CAPACITY_TAKEN))
                        <= reachedKw;
    }

    private boolean mayReachStepLimit(WitnessSearch search) {
        if (!round.blockVersion.includesVersion5()) {
            return search.isContested();
        }
        return (search.isContested() || round.terms.getCapKw() != 0)
                && !search.createOracle(new BitSet()).isExactInstance();
    }

    @Override
    public Predicate<HomePledge> matchUnattainable() {
        BitSet holding = solver.solveOffered(_ -> true);
        return closing.createSearch(claim -> claim.attainableKw)
                .matchFitting(holding)
                .negate()
                .and(pledge -> holding.get(pledge.number - 1));
    }

    @Override
    public Selection checkSelection(OutcomeSummary summary, long timeMillis) {
        closing.checkIsReady("finalized");
        BitSet selected = solver.select(
                pledge -> pledge.isCommitted() || pledge.disposition == DISPOSITION_SURPLUS || pledge.isCallable());
        WitnessSearch search = closing.createSearch(claim -> claim.grantedKw);
        Predicate<HomePledge> isGranted = search.matchFitting(selected);
        selected.stream()
                .mapToObj(round.pledges::get)
                .filter(isGranted.negate())
                .forEach(pledge -> violations.add(
                        NO_DOUBLE_COUNT, "round %s selected %s beyond its grant", round.id, pledge.getId()));
        if (limited
                ? !mayReachStepLimit(search)
                        || !search.solveUncontested().stream().allMatch(selected::get)
                : search.findsSuperset(selected, members -> !members.equals(selected))) {
            violations.add(
                    DISPOSITIONS,
                    "round %s left out a pledge that holds and fits its grant, or has no cause for search_limited=%b",
                    round.id,
                    limited);
        }
        BitSet holding = solver.solveOffered(pledge -> selected.get(pledge.number - 1));
        IntPredicate holdsBeside = solver.conditions.matchHoldingBeside(selected);
        Predicate<HomePledge> isExpected =
                closing.createSearch(closing::getAwaitedKw).matchFitting(selected);
        return new Selection(
                holding,
                pledge -> switch (pledge.disposition) {
                    case DISPOSITION_COMMITTED -> holding.get(pledge.number - 1);
                    case DISPOSITION_SURPLUS, DISPOSITION_STANDBY ->
                        holding.get(pledge.number - 1) && round.terms.getCapKw() != 0;
                    case DISPOSITION_CONDITION_UNMET -> !pledge.withdrawn && !holdsBeside.test(pledge.number - 1);
                    case DISPOSITION_CAPACITY_TAKEN -> !pledge.withdrawn && !isExpected.test(pledge);
                    case DISPOSITION_UNCONFIRMED ->
                        !pledge.withdrawn
                                && isExpected.test(pledge)
                                && (limited
                                        || (pledge.claim != null
                                                && closing.hasGrantWaitEnded(pledge.claim)
                                                && !isGranted.test(pledge)));
                    case DISPOSITION_WITHDRAWN -> pledge.withdrawn;
                    case DISPOSITION_DECLINED -> pledge.leftOut;
                    default -> false;
                },
                selected.stream()
                        .mapToObj(index -> round.pledges.get(index).organizationId)
                        .anyMatch(ownerId -> !closing.isFresh(ownerId) && !closing.isOverdue(ownerId)));
    }
}
