package dev.troth.checker;

import dev.troth.proto.Condition;
import dev.troth.proto.Offer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Vote;
import dev.troth.proto.Window;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Selects and solves sets of one round's pledges. A pledge's index is its number minus 1. */
final class RoundSolver {
    final List<Offer> offers;
    final ConditionOracle conditions;

    private final RoundModel round;

    RoundSolver(RoundModel round, List<Offer> offers) {
        this.round = round;
        this.offers = offers;
        Map<String, Integer> indexesById = new HashMap<>();
        round.pledges.forEach(pledge -> indexesById.putIfAbsent(pledge.getId(), pledge.number - 1));
        this.conditions = new ConditionOracle(round.terms, round.version, offers, indexesById);
    }

    /** Returns a solver with only the conditions that {@code ownerId} knows, as far as its outcome determines them. */
    RoundSolver restrictToOwner(String ownerId) {
        boolean hasInputs = round.terms.getStandbyKw() == 0
                && !round.terms.hasIntervals()
                && (round.version.includesVersion3() || round.conditionInputReceivers.contains(ownerId));
        return new RoundSolver(
                round,
                round.pledges.stream()
                        .map(pledge -> {
                            Offer.Builder offer = offers.get(pledge.number - 1).toBuilder();
                            if (!pledge.organizationId.equals(ownerId)) {
                                offer.getTermsBuilder().clearCondition();
                            } else if (!hasInputs) {
                                clearUnknownLeaves(offer.getTermsBuilder().getConditionBuilder(), ownerId);
                            }
                            return offer.build();
                        })
                        .toList());
    }

    /** An empty condition is true. Without inputs, an owner knows only its own pledges, and a total that no call can raise. */
    private void clearUnknownLeaves(Condition.Builder condition, String ownerId) {
        List<Condition.Builder> children = switch (condition.getKindCase()) {
            case ALL_OF -> condition.getAllOfBuilder().getConditionsBuilderList();
            case ANY_OF -> condition.getAnyOfBuilder().getConditionsBuilderList();
            case AT_LEAST -> condition.getAtLeastBuilder().getConditionsBuilderList();
            default -> List.of();
        };
        children.forEach(child -> clearUnknownLeaves(child, ownerId));
        boolean namesOwner = Stream.of(condition.getRequiresPledge(), condition.getRequiresResource())
                .anyMatch(id -> id.startsWith(ownerId + ":"));
        if (children.isEmpty() && (!condition.hasTotalAtLeastKw() || round.terms.getStandbyKw() != 0) && !namesOwner) {
            condition.clear();
        }
    }

    BitSet select(Predicate<HomePledge> filter) {
        BitSet selected = new BitSet();
        for (int index = 0; index < round.pledges.size(); index++) {
            selected.set(index, filter.test(round.pledges.get(index)));
        }
        return selected;
    }

    /** Solves the pledges that are neither withdrawn nor left out after a decline, at their offered amounts. */
    BitSet solveOffered(Predicate<HomePledge> filter) {
        return conditions.solve(select(pledge -> !pledge.withdrawn && !pledge.leftOut && filter.test(pledge)));
    }

    /** Solves the committed pledges, at their called amounts. */
    BitSet solveCalled(Predicate<HomePledge> filter) {
        return conditions.solve(select(pledge -> pledge.isCommitted() && filter.test(pledge)), this::getCalledKw);
    }

    /** As {@link #solveCalled}, and with each pledge that consents to standby at its offered amount, if the round has standby. */
    BitSet solveCallable(Predicate<HomePledge> filter) {
        IntToLongFunction amounts = index ->
                round.terms.getStandbyKw() != 0 && offers.get(index).getTerms().getStandby()
                        ? round.pledges.get(index).kw
                        : getCalledKw(index);
        return conditions.solve(
                select(pledge ->
                        !pledge.withdrawn && amounts.applyAsLong(pledge.number - 1) > 0 && filter.test(pledge)),
                amounts);
    }

    long getCalledKw(int index) {
        return round.pledges.get(index).committedKw;
    }

    /** Returns the kW that would hold among the live pledges and a call of {@code kwByIndex}. */
    long sumRemainingKwAfter(Map<Integer, Long> kwByIndex) {
        IntToLongFunction amounts = index -> kwByIndex.getOrDefault(index, getCalledKw(index));
        return conditions.getTotalKw(conditions.solve(selectLiveAfter(kwByIndex), amounts), amounts);
    }

    /** Returns the part of {@link #sumRemainingKwAfter} that is lost with the deferred effects that need a retired owner. */
    long sumWithheldKwAfter(Map<Integer, Long> kwByIndex) {
        if (!round.blockVersion.includesVersion5() || round.retiredIds.isEmpty()) {
            return 0;
        }
        IntToLongFunction amounts = index -> kwByIndex.getOrDefault(index, getCalledKw(index));
        BitSet members = selectLiveAfter(kwByIndex);
        members.andNot(selectWithheld(members, amounts));
        return sumRemainingKwAfter(kwByIndex) - conditions.getTotalKw(conditions.solve(members, amounts), amounts);
    }

    /** Returns the live deferred effects that need a retired owner, which a notice of version 5 cancels. */
    BitSet selectWithheld() {
        return round.version.includesVersion4() && round.blockVersion.includesVersion5() && !round.retiredIds.isEmpty()
                ? selectWithheld(selectLiveAfter(Map.of()), this::getCalledKw)
                : new BitSet();
    }

    private BitSet selectWithheld(BitSet members, IntToLongFunction amounts) {
        BitSet unretired = select(pledge -> !round.retiredIds.contains(pledge.organizationId));
        unretired.and(members);
        BitSet withheld = select(pledge -> pledge.deferred && !pledge.activated);
        withheld.and(members);
        withheld.andNot(conditions.solve(unretired, amounts));
        return withheld;
    }

    private BitSet selectLiveAfter(Map<Integer, Long> kwByIndex) {
        return select(pledge -> (pledge.isCommitted() && pledge.isLive()) || kwByIndex.containsKey(pledge.number - 1));
    }

    long sumCalledKw(BitSet members) {
        return conditions.getTotalKw(members, this::getCalledKw);
    }

    /** As {@link #sumCalledKw}, by interval. It is empty for a round without {@code intervals}. */
    List<Long> listIntervalKw(BitSet members) {
        return round.terms.hasIntervals()
                ? conditions.listIntervalKw(new DayIntervals(round.terms), members, this::getCalledKw)
                : List.of();
    }

    /** Returns whether the called amounts of {@code members} miss the target of an interval of {@code window}. */
    boolean missesTarget(BitSet members, Window window) {
        return (round.day != null && round.terms.hasIntervals())
                ? round.day.intervals.missesTarget(window, round.day.committedKw, listIntervalKw(members))
                : sumCalledKw(members) < round.terms.getTargetKw();
    }

    /** Returns a test for the sets whose members that pass {@code canCarry} meet the target without the others. */
    Predicate<BitSet> matchTarget(Predicate<HomePledge> canCarry) {
        return members ->
                conditions.getTotalKw(solveOffered(pledge -> members.get(pledge.number - 1) && canCarry.test(pledge)))
                        >= round.terms.getTargetKw();
    }

    /** Returns whether the pledge may count toward the target. */
    boolean canCarry(HomePledge pledge) {
        if (round.closing != null) {
            return round.closing.isFresh(pledge.organizationId);
        }
        return isReady(pledge) && (round.confirmations == null || !round.confirmations.isSilent(pledge.organizationId));
    }

    /** Returns whether the pledge has the vote that it needs. Version 4 has no votes. */
    boolean isReady(HomePledge pledge) {
        return round.closing != null
                || pledge.vote == Vote.VOTE_READY
                || (!pledge.shared && !Terms.confirmsFirmPledges(round.terms));
    }

    /** Enumerates the subsets of the first 12 unconditional {@code members}, so it can miss a fit. */
    boolean fitsMaximum(BitSet members) {
        List<PledgeTerms> pledges = members.stream()
                .filter(conditions::addsToTotal)
                .mapToObj(index -> offers.get(index).getTerms())
                .filter(terms -> !terms.hasCondition())
                .limit(12)
                .toList();
        for (int subset = 1; subset < 1 << pledges.size(); subset++) {
            long minKw = 0;
            long maxKw = 0;
            for (int index = 0; index < pledges.size(); index++) {
                minKw += ((subset >> index) & 1) * Terms.getMinKw(pledges.get(index));
                maxKw += ((subset >> index) & 1) * pledges.get(index).getKw();
            }
            if (minKw <= round.terms.getMaxKw() && maxKw >= round.terms.getTargetKw()) {
                return true;
            }
        }
        return false;
    }
}
