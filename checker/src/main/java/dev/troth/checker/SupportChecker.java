package dev.troth.checker;

import static dev.troth.checker.Check.DEFERRED_EFFECTS;
import static dev.troth.checker.Check.EXPIRY;
import static dev.troth.checker.Check.FRESH_CONFIRMATION;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks that a precommit, a decision or an activation rests on organizations that have answered. */
final class SupportChecker {
    private final RoundModel round;
    private final RoundSolver solver;
    private final @Nullable ConfirmationModel confirmations;
    private final Predicate<String> isFresh;
    private final boolean mayRestOnRetiredOwners;
    private final Violations violations;

    SupportChecker(RoundModel round, long timeMillis, Violations violations) {
        this.round = round;
        this.solver = round.getSolver();
        this.confirmations = round.confirmations;
        this.isFresh = round.closing != null
                ? round.closing::isFresh
                : confirmations == null ? _ -> true : confirmations.matchFresh(timeMillis);
        this.mayRestOnRetiredOwners = !round.withholdsEffectsOnRetiredOwners(timeMillis);
        this.violations = violations;
    }

    /** Checks the step after which the round can only finalize: its first precommit, or else its decision. */
    void checkCarryingIsConfirmed(String step) {
        if (confirmations == null) {
            return;
        }
        BitSet carrying = solver.solveOffered(solver::canCarry);
        BitSet confirmed = solver.solveOffered(pledge -> solver.isReady(pledge) && isFresh(pledge));
        long confirmedKw = solver.conditions.getTotalKw(confirmed);
        if (confirmedKw < round.terms.getTargetKw()) {
            violations.add(
                    FRESH_CONFIRMATION,
                    "round %s %s with %d kW of fresh votes, below target_kw=%d",
                    round.id,
                    step,
                    confirmedKw,
                    round.terms.getTargetKw());
        }
        carrying.andNot(confirmed);
        carrying.stream()
                .mapToObj(round.pledges::get)
                .filter(pledge -> isFresh(pledge) || round.terms.getCapKw() != 0)
                .findFirst()
                .ifPresent(pledge -> violations.add(
                        FRESH_CONFIRMATION,
                        "round %s %s without asking a stale organization that %s rests on",
                        round.id,
                        step,
                        pledge.getId()));
    }

    void checkFinalized() {
        if (!round.precommitted) {
            checkCarryingIsConfirmed("finalized");
        }
        long readyKw = solver.sumCalledKw(solver.solveCalled(round.closing == null ? solver::isReady : this::isFresh));
        if (readyKw < round.terms.getTargetKw()) {
            violations.add(
                    round.closing == null ? DEFERRED_EFFECTS : FRESH_CONFIRMATION,
                    "round %s finalized with %d kW confirmed, below target_kw=%d",
                    round.id,
                    readyKw,
                    round.terms.getTargetKw());
        }
        Predicate<HomePledge> isSupported = matchSupported();
        for (HomePledge pledge : round.pledges) {
            if (!pledge.isCommitted() || pledge.cancelled) {
                continue;
            }
            if (!pledge.deferred && !isSupported.test(pledge)) {
                reportUnsupported(pledge);
            } else if (pledge.deferred && round.version.includesVersion2() && isSupported.test(pledge)) {
                violations.add(DEFERRED_EFFECTS, "round %s needlessly deferred %s", round.id, pledge.getId());
            }
        }
    }

    /** Version 2 activates an effect only if its own organization has answered recently as well. */
    void checkActivated(List<HomePledge> activated, long timeMillis) {
        if (Math.abs(timeMillis - round.terms.getWindow().getEndMillis()) < round.getDeliveryMarginMillis()) {
            activated.stream()
                    .collect(Collectors.groupingBy(pledge -> pledge.organizationId))
                    .forEach((ownerId, own) -> {
                        Predicate<HomePledge> isIssued = other -> !other.deferred
                                || (round.version.includesVersion2() ? other.activationApplied : other.activated);
                        if (!own.stream()
                                .allMatch(matchHolding(isIssued.or(other -> other.organizationId.equals(ownerId))))) {
                            violations.add(
                                    EXPIRY,
                                    "round %s activated an effect of %s that rests on one that may expire",
                                    round.id,
                                    ownerId);
                        }
                    });
        }
        Predicate<HomePledge> isSupported = !round.version.includesVersion2() || round.blockVersion.includesVersion3()
                ? matchSupported()
                : matchConfirmed();
        activated.stream().filter(isSupported.negate()).forEach(this::reportUnsupported);
    }

    /** A version 1 round names exactly the lost effects, or activates them only after the window. */
    void checkLostActivations(List<HomePledge> activated, Set<Integer> lostNumbers, long timeMillis) {
        BitSet holding = solver.solveCalled(pledge -> !pledge.declineReported);
        boolean hasWindowEnded = timeMillis >= round.terms.getWindow().getEndMillis() + round.getDeliveryMarginMillis();
        for (HomePledge pledge : activated) {
            boolean holds = holding.get(pledge.number - 1);
            boolean isNamed = lostNumbers.contains(pledge.number);
            if (holds && isNamed) {
                violations.add(
                        DEFERRED_EFFECTS, "round %s cancelled %s, whose condition holds", round.id, pledge.getId());
            } else if (!holds && !isNamed && !pledge.declineReported && !hasWindowEnded) {
                reportUnsupported(pledge);
            }
        }
    }

    /** A pledge may also rest on those of its own organization, which take effect in the same block. */
    private Predicate<HomePledge> matchSupported() {
        Predicate<HomePledge> isConfirmed = matchConfirmed();
        Map<String, Predicate<HomePledge>> supportByOwner = new HashMap<>();
        return isConfirmed.or(pledge -> supportByOwner
                .computeIfAbsent(
                        pledge.organizationId,
                        ownerId -> matchHolding(isConfirmed.or(other -> other.organizationId.equals(ownerId))))
                .test(pledge));
    }

    private Predicate<HomePledge> matchConfirmed() {
        return matchHolding(pledge -> round.retiredIds.contains(pledge.organizationId)
                ? mayRestOnRetiredOwners
                : isFresh(pledge) && (solver.isReady(pledge) || round.appliedBy.contains(pledge.organizationId)));
    }

    private Predicate<HomePledge> matchHolding(Predicate<HomePledge> filter) {
        BitSet holding = solver.solveCalled(pledge -> pledge.isLive()
                && filter.test(pledge)
                && (mayRestOnRetiredOwners || !round.isExcludedFromConditions(pledge)));
        return pledge -> holding.get(pledge.number - 1);
    }

    private boolean isFresh(HomePledge pledge) {
        return isFresh.test(pledge.organizationId);
    }

    private void reportUnsupported(HomePledge pledge) {
        violations.add(
                DEFERRED_EFFECTS,
                "round %s released the effect of %s, which rests on a declined pledge or on an organization that has"
                        + " not answered",
                round.id,
                pledge.getId());
    }
}
