package dev.troth.checker;

import static dev.troth.checker.Check.CAP;
import static dev.troth.checker.Check.DISPOSITIONS;
import static dev.troth.checker.Check.EXPIRY;
import static dev.troth.checker.Check.NO_AVOIDABLE_ABORT;
import static dev.troth.checker.Check.ONE_OUTCOME;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_CONDITION_UNMET;

import dev.troth.proto.AbortReason;
import dev.troth.proto.Disposition;
import dev.troth.proto.Offer;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.RoundTerms;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Judges one round's decision, given the pledges, votes and grants that its home had logged. */
final class OutcomeChecker {
    private final RoundModel round;
    private final RoundTerms terms;
    private final RoundSolver solver;
    private final List<Offer> offers;
    private final ConditionOracle oracle;
    private final SelectionChecker selectionChecker;
    private final boolean searchLimited;
    private final Violations violations;

    OutcomeChecker(RoundModel round, boolean searchLimited, Violations violations) {
        this.round = round;
        this.terms = round.terms;
        this.solver = round.getSolver();
        this.offers = solver.offers;
        this.oracle = solver.conditions;
        this.selectionChecker = round.closing == null
                ? new VoteSelectionChecker(round, violations)
                : new GrantSelectionChecker(round, round.closing, searchLimited, violations);
        this.searchLimited = searchLimited;
        this.violations = violations;
    }

    void checkDecision(RoundDecided decision, long timeMillis) {
        OutcomeSummary summary = decision.getSummary();
        boolean cancelled = summary.getAbortReason() == AbortReason.ABORT_REASON_CANCELLED;
        if (timeMillis < terms.getDeadlineMillis() && !cancelled) {
            violations.add(ONE_OUTCOME, "round %s was decided before its deadline, at %d", round.id, timeMillis);
        }
        if (summary.getStatus() == RoundStatus.ROUND_STATUS_FINALIZED) {
            if (round.isTooLateToFinalize(timeMillis)) {
                violations.add(EXPIRY, "round %s finalized at %d, after it had expired", round.id, timeMillis);
            }
            checkFinalized(summary, timeMillis);
        } else if (summary.getStatus() == RoundStatus.ROUND_STATUS_ABORTED) {
            checkAborted(decision, timeMillis);
        } else {
            violations.add(ONE_OUTCOME, "round %s was decided as %s", round.id, summary.getStatus());
        }
    }

    private void checkAborted(RoundDecided decision, long timeMillis) {
        OutcomeSummary summary = decision.getSummary();
        boolean justified = switch (summary.getAbortReason()) {
            case ABORT_REASON_TARGET_NOT_MET -> selectionChecker.justifiesShortfall(decision);
            case ABORT_REASON_CANCELLED -> decision.hasCancelledBy();
            case ABORT_REASON_EXPIRED -> round.hasExpired(timeMillis);
            case ABORT_REASON_UNSPECIFIED, UNRECOGNIZED -> false;
        };
        if (!justified || round.precommitted) {
            violations.add(
                    NO_AVOIDABLE_ABORT,
                    "round %s had no cause to abort with %s and shortfall_kw=%d of target_kw=%d",
                    round.id,
                    summary.getAbortReason(),
                    summary.getShortfallKw(),
                    terms.getTargetKw());
        }
        Predicate<HomePledge> isUnattainable = selectionChecker.matchUnattainable();
        for (HomePledge pledge : round.pledges) {
            boolean valid = switch (pledge.disposition) {
                case DISPOSITION_WITHDRAWN -> pledge.withdrawn;
                case DISPOSITION_CAPACITY_TAKEN -> isUnattainable.test(pledge);
                case DISPOSITION_ROUND_ABORTED, DISPOSITION_CONDITION_UNMET -> !pledge.withdrawn;
                case DISPOSITION_DECLINED -> pledge.leftOut;
                default -> false;
            };
            checkDisposition(pledge, valid);
        }
    }

    private void checkFinalized(OutcomeSummary summary, long timeMillis) {
        SelectionChecker.Selection selection = selectionChecker.checkSelection(summary, timeMillis);
        round.pledges.forEach(pledge ->
                checkDisposition(pledge, selection.hasValidDisposition().test(pledge)));
        if (selection.awaitsOwner()
                && round.isTooLateToDefer(timeMillis)
                && round.pledges.stream().anyMatch(pledge -> pledge.deferred)) {
            violations.add(EXPIRY, "round %s deferred an effect at %d, too late to activate it", round.id, timeMillis);
        }
        BitSet holding = selection.members();
        BitSet committed = solver.select(pledge -> pledge.disposition == DISPOSITION_COMMITTED);
        long committedKw = oracle.getTotalKw(committed, solver::getCalledKw);
        if (committedKw != summary.getCommittedKw() || committedKw < terms.getTargetKw()) {
            violations.add(
                    DISPOSITIONS,
                    "round %s reports committed_kw=%d for target_kw=%d, but its pledges commit %d kW",
                    round.id,
                    summary.getCommittedKw(),
                    terms.getTargetKw(),
                    committedKw);
        }
        checkCalledAmounts(committed, committedKw, oracle.getTotalKw(holding));
        if (terms.getCapKw() != 0 && offers.size() <= MeritOrderOracle.MAX_PLEDGE_COUNT) {
            findMeritOrderViolation(holding, committedKw)
                    .ifPresent(text -> violations.add(CAP, "round %s %s", round.id, text));
        }
        new SupportChecker(round, timeMillis, violations).checkFinalized();
    }

    private void checkCalledAmounts(BitSet committed, long committedKw, long holdingKw) {
        boolean capped = terms.getCapKw() != 0;
        committed.stream().forEach(index -> {
            PledgeTerms offered = offers.get(index).getTerms();
            long calledKw = solver.getCalledKw(index);
            if (calledKw > offered.getKw() || calledKw < (capped ? Terms.getMinKw(offered) : offered.getKw())) {
                violations.add(CAP, "round %s called %d kW of number %d", round.id, calledKw, index + 1);
            }
        });
        if (!capped) {
            return;
        }
        if (!oracle.solve(committed, solver::getCalledKw).equals(committed)) {
            violations.add(CAP, "round %s called amounts at which a committed condition is false", round.id);
        }
        if (holdingKw <= terms.getCapKw() && committedKw < holdingKw && !trimsBeforePacking()) {
            violations.add(CAP, "round %s called %d of %d kW that fit its cap_kw", round.id, committedKw, holdingKw);
        }
        // In general the selection is a bounded search. Without conditions or missing votes it is locally minimal.
        if (committedKw > terms.getCapKw()
                && offers.stream().noneMatch(offer -> offer.getTerms().hasCondition())
                && committed.stream().allMatch(index -> solver.canCarry(round.pledges.get(index)))
                && committed.stream().anyMatch(index -> isReducible(index, committedKw))) {
            violations.add(CAP, "round %s called %d kW, needlessly above its cap_kw", round.id, committedKw);
        }
    }

    /** Up to version 4, a later pass may replace the first only if the first misses the cap, and only with a smaller total. */
    private Optional<String> findMeritOrderViolation(BitSet holding, long committedKw) {
        BitSet confirmed = solver.select(solver::canCarry);
        ClosingModel closing = round.closing;
        RulesVersion version = closing == null ? round.version : round.blockVersion;
        var firstPass = MeritOrderOracle.runFirstPass(terms, version, offers, oracle, holding, confirmed);
        boolean fitsCap = firstPass.getTotalKw() <= terms.getCapKw();
        if (closing == null || !version.includesVersion5()) {
            return !fitsCap && committedKw < firstPass.getTotalKw()
                    ? Optional.empty()
                    : firstPass.describeDifference(holding, solver::getCalledKw);
        }
        long[] calledKw = new long[offers.size()];
        Arrays.setAll(calledKw, solver::getCalledKw);
        return searchLimited
                ? Optional.empty()
                : closing.createSearch(claim -> claim.grantedKw)
                        .createOracle(confirmed)
                        .findViolation(holding, calledKw)
                        .or(() -> fitsCap && !trimsBeforePacking()
                                ? firstPass.describeDifference(holding, solver::getCalledKw)
                                : Optional.empty());
    }

    /** Returns whether the pass starts from all candidates, and not from the selected ones. {@link SelectionOracle} judges that. */
    private boolean trimsBeforePacking() {
        ClosingModel closing = round.closing;
        return closing != null
                && round.blockVersion.includesVersion5()
                && terms.getCapKw() > terms.getTargetKw()
                && closing.createSearch(claim -> claim.grantedKw).isContested();
    }

    private boolean isReducible(int index, long committedKw) {
        long calledKw = solver.getCalledKw(index);
        return oracle.addsToTotal(index)
                && (calledKw > Terms.getMinKw(offers.get(index).getTerms())
                        || committedKw - calledKw >= terms.getTargetKw());
    }

    private void checkDisposition(HomePledge pledge, boolean valid) {
        if (!valid || (pledge.leftOut && pledge.disposition != Disposition.DISPOSITION_DECLINED)) {
            violations.add(
                    DISPOSITIONS,
                    "round %s gave %s the wrong disposition %s (shared=%b, withdrawn=%b, declined=%b, vote=%s)",
                    round.id,
                    pledge.getId(),
                    pledge.disposition,
                    pledge.shared,
                    pledge.withdrawn,
                    pledge.leftOut,
                    pledge.vote);
        }
    }
}
