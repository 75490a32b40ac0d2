package dev.troth.core.closing;

import static dev.troth.proto.AbortReason.ABORT_REASON_TARGET_NOT_MET;
import static dev.troth.proto.Disposition.DISPOSITION_CONDITION_UNMET;
import static dev.troth.proto.Disposition.DISPOSITION_ROUND_ABORTED;
import static dev.troth.proto.Disposition.DISPOSITION_STANDBY;
import static dev.troth.proto.Disposition.DISPOSITION_SURPLUS;
import static dev.troth.proto.Disposition.DISPOSITION_UNCONFIRMED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.clearing.Selection;
import dev.troth.core.clearing.Solver;
import dev.troth.core.closing.MeritSelector.Miss;
import dev.troth.core.rules.Feature;
import dev.troth.proto.AbortReason;
import dev.troth.proto.Disposition;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.RoundEvent;
import dev.troth.protocol.Mutation;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.ToLongFunction;

/** Gives each pledge its disposition, from a selection and the claims' reports. */
final class GrantOutcomes {
    private final ClosingRound round;
    private final Claims claims;
    private final ClaimLimits limits;
    private final Solver solver;
    private final OutcomeBuilder outcome;
    /** By claim: its part of the selection. */
    private final long[] selectedKw;
    /** The shared pledges whose conditions could hold, but that exceed their claim's limit beside the selection. */
    private final BitSet taken;
    /** The pledges whose conditions hold without {@link #taken}. */
    private final BitSet holding;

    private GrantOutcomes(ClosingRound round, BitSet selected, ClaimLimits limits) {
        this.round = round;
        this.limits = limits;
        claims = round.getClosingState().getClaims();
        Selections selections = round.getClosingState().getSelections();
        solver = selections.getSolver();
        outcome = new OutcomeBuilder(round);
        selectedKw = claims.sumPledges(selected::get);
        BitSet active = selections.getActive();
        BitSet solved = selected.equals(active) ? selected : solver.solve(active);
        taken = PledgeSets.filter(
                PledgeSets.subtract(solved, selected), index -> exceedsLimit(index, limits.attainableKw()));
        holding = taken.isEmpty() ? solved : solver.solve(PledgeSets.subtract(solved, taken));
    }

    /** The cap rule runs on {@code selected}, and keeps the target on the {@code fresh} pledges. */
    static CappedSelection applyCap(
            ClosingRound round,
            Selector.Result selected,
            ToLongFunction<Claim> limitKw,
            BitSet fresh,
            HomeContext home) {
        return home.blockRules().has(Feature.MERIT_ORDER_SEARCH) && !Mutation.CAP_RULE_OF_VERSION_4.isActive()
                ? round.getClosingState()
                        .getSelections()
                        .createMeritSelector(limitKw)
                        .applyCap(selected, fresh, home.searchSteps())
                : CappedSelection.applyCap(round, selected, fresh, home);
    }

    static RoundEvent finalizeRound(
            ClosingRound round, CappedSelection capped, ClaimLimits limits, BitSet fresh, HomeContext home) {
        return new GrantOutcomes(round, capped.selected().members(), limits).buildFinalization(capped, fresh, home);
    }

    static RoundEvent abortRound(ClosingRound round, AbortReason reason, ClaimLimits limits, HomeContext home) {
        if (round.isOpen()) {
            return OutcomeBuilder.abortOpenRound(round, reason, home.nowMillis());
        }
        Selections selections = round.getClosingState().getSelections();
        Selector.Result attainable = selections.select(limits.attainableKw(), selections.getActive(), home);
        if (reason != ABORT_REASON_TARGET_NOT_MET) {
            return new GrantOutcomes(round, attainable.members(), limits).buildAbort(reason, 0, home);
        }
        Miss miss = home.blockRules().has(Feature.MERIT_ORDER_SEARCH)
                ? selections.createMeritSelector(limits.attainableKw()).explainMiss(attainable, home.searchSteps())
                : explainVersion4Miss(round, attainable, home);
        var outcomes = new GrantOutcomes(round, miss.packed(), limits);
        outcomes.outcome.setSearchLimited(miss.isSearchLimited());
        outcomes.outcome.setSmallestSelectionKw(miss.smallestSelectionKw());
        return outcomes.buildAbort(reason, miss.shortfallKw(), home);
    }

    private static Miss explainVersion4Miss(ClosingRound round, Selector.Result attainable, HomeContext home) {
        Selections selections = round.getClosingState().getSelections();
        BitSet members = attainable.members();
        long shortfallKw = round.getTargetKw() - selections.getSolver().getTotalKw(members);
        if (shortfallKw > 0) {
            return new Miss(members, shortfallKw, 0, attainable.isSearchLimited());
        }
        // Only max_kw prevents a selection, so nothing that is pledged can be used.
        long smallestKw =
                selections.applyCap(members, members, home.blockRules()).getTotalKw();
        return new Miss(members, round.getTargetKw(), smallestKw, attainable.isSearchLimited());
    }

    private RoundEvent buildFinalization(CappedSelection capped, BitSet fresh, HomeContext home) {
        Selector.Result selected = capped.selected();
        BitSet finalSet = selected.members();
        Selection called = capped.called();
        BitSet members = called.getMembers();
        BitSet deferred = outcome.findDeferred(called, members, fresh);
        BitSet standby = selectStandby(round, capped, fresh);
        if (!standby.isEmpty()) {
            outcome.setStale(PledgeSets.subtract(members, fresh));
        }
        for (int index = 0; index < round.getPledges().size(); index++) {
            if (members.get(index)) {
                outcome.addCommitted(index, called.getCalledKw(index), deferred.get(index));
            } else if (finalSet.get(index)) {
                outcome.add(index, standby.get(index) ? DISPOSITION_STANDBY : DISPOSITION_SURPLUS);
            } else if (holding.get(index)
                    && (exceedsLimit(index, limits.selectableKw())
                            || (selected.isSearchLimited() && outcome.holdsBeside(index, solver, finalSet)))) {
                outcome.add(index, DISPOSITION_UNCONFIRMED);
            } else {
                addExcluded(index, DISPOSITION_CONDITION_UNMET, finalSet);
            }
        }
        outcome.setSearchLimited(selected.isSearchLimited() || capped.isCapSearchLimited());
        outcome.addConditionInputs(called, home.peerRules());
        return outcome.build(
                OutcomeSummary.newBuilder().setStatus(ROUND_STATUS_FINALIZED).setCommittedKw(called.getTotalKw()),
                home.nowMillis());
    }

    private RoundEvent buildAbort(AbortReason reason, long shortfallKw, HomeContext home) {
        for (int index = 0; index < round.getPledges().size(); index++) {
            if (holding.get(index)) {
                outcome.add(index, DISPOSITION_ROUND_ABORTED);
            } else {
                addExcluded(index, DISPOSITION_ROUND_ABORTED, holding);
            }
        }
        return outcome.build(
                OutcomeSummary.newBuilder()
                        .setStatus(ROUND_STATUS_ABORTED)
                        .setAbortReason(reason)
                        .setShortfallKw(shortfallKw),
                home.nowMillis());
    }

    static BitSet selectStandby(ClosingRound round, CappedSelection capped, BitSet fresh) {
        long standbyKw = round.getTerms().getStandbyKw();
        if (standbyKw == 0) {
            return new BitSet(0);
        }
        Selection called = capped.called();
        BitSet consenting = PledgeSets.filter(
                PledgeSets.subtract(PledgeSets.intersect(capped.selected().members(), fresh), called.getMembers()),
                index -> round.getPledges().parseOffer(index).getTerms().getStandby());
        return round.getClosingState().getSolver().createStandbyOrder().selectRetained(called, consenting, standbyKw);
    }

    private void addExcluded(int index, Disposition dispositionIfUnmet, BitSet members) {
        if (!round.getPledges().isActive(index)) {
            outcome.addInactive(index);
        } else if (taken.get(index)) {
            outcome.addTaken(index, limits.takerIds().apply(Objects.requireNonNull(claims.findByPledge(index))));
        } else {
            outcome.addUnmet(index, dispositionIfUnmet, solver, members);
        }
    }

    private boolean exceedsLimit(int index, ToLongFunction<Claim> limitKw) {
        return claims.testClaim(
                index, claim -> selectedKw[claim.index] + solver.getPledgedKw(index) > limitKw.applyAsLong(claim));
    }
}
