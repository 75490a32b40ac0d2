package dev.troth.checker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Searches for a set of pledges whose conditions hold and whose claims fit a limit. It shares no order, bound or fallback
 * with the home's selection. It gives up at a work limit, so only a positive answer is certain.
 */
final class WitnessSearch {
    private static final long MAX_VISITED_PLEDGE_COUNT = 1 << 21;

    private final RoundModel round;
    private final Collection<HomeClaim> claims;
    private final ToLongFunction<HomeClaim> limitKw;
    private long visitedPledgeCount;

    WitnessSearch(RoundModel round, Collection<HomeClaim> claims, ToLongFunction<HomeClaim> limitKw) {
        this.round = round;
        this.claims = claims;
        this.limitKw = limitKw;
    }

    /** Solves the pledges that each fit beside {@code required}. Every valid superset of that is a subset of the result. */
    BitSet solveFitting(BitSet required) {
        return round.getSolver().solveOffered(matchFitting(required));
    }

    /** Returns a test for whether a pledge's claim fits its limit with that pledge and {@code members}. */
    Predicate<HomePledge> matchFitting(BitSet members) {
        Map<HomeClaim, Long> usedKw = new HashMap<>();
        return pledge -> pledge.claim == null
                || usedKw.computeIfAbsent(pledge.claim, claim -> claim.sumKw(members))
                                + (members.get(pledge.number - 1) ? 0 : pledge.kw)
                        <= limitKw.applyAsLong(pledge.claim);
    }

    /** Returns the largest valid set without the claims whose pledges do not fit together. It needs no search. */
    BitSet solveUncontested() {
        BitSet members = solveFitting(new BitSet());
        streamExceeding(members)
                .toList()
                .forEach(claim -> claim.pledges.forEach(pledge -> members.clear(pledge.number - 1)));
        return round.getSolver().conditions.solve(members);
    }

    /** @param confirmed the pledges that may carry the target */
    SelectionOracle createOracle(BitSet confirmed) {
        RoundSolver solver = round.getSolver();
        List<SelectionOracle.Claim> limits = new ArrayList<>();
        for (HomeClaim claim : claims) {
            var pledges = new BitSet();
            claim.pledges.forEach(pledge -> pledges.set(pledge.number - 1));
            limits.add(new SelectionOracle.Claim(pledges, limitKw.applyAsLong(claim)));
        }
        return new SelectionOracle(
                round.terms, solver.offers, solver.conditions, solver.solveOffered(_ -> true), confirmed, limits);
    }

    boolean isContested() {
        return streamExceeding(solveFitting(new BitSet())).findAny().isPresent();
    }

    /** Returns whether a valid superset of {@code required} passes {@code goal}, which no additional member may falsify. */
    boolean findsSuperset(BitSet required, Predicate<BitSet> goal) {
        record Branch(BitSet candidates, BitSet kept) {}
        Deque<Branch> branches = new ArrayDeque<>(List.of(new Branch(solveFitting(required), required)));
        while (!branches.isEmpty() && visitedPledgeCount < MAX_VISITED_PLEDGE_COUNT) {
            visitedPledgeCount += round.pledges.size();
            Branch branch = branches.pop();
            BitSet members = round.getSolver().conditions.solve(branch.candidates());
            if (!branch.kept().stream().allMatch(members::get) || !goal.test(members)) {
                continue;
            }
            HomeClaim exceeding = streamExceeding(members).findFirst().orElse(null);
            if (exceeding == null) {
                return true;
            }
            if (exceeding.sumKw(branch.kept()) > limitKw.applyAsLong(exceeding)) {
                continue;
            }
            int index = exceeding.pledges.stream()
                    .mapToInt(pledge -> pledge.number - 1)
                    .filter(member -> members.get(member) && !branch.kept().get(member))
                    .findFirst()
                    .orElseThrow();
            var without = (BitSet) members.clone();
            without.clear(index);
            branches.push(new Branch(without, branch.kept()));
            var kept = (BitSet) branch.kept().clone();
            kept.set(index);
            branches.push(new Branch(members, kept));
        }
        return false;
    }

    private Stream<HomeClaim> streamExceeding(BitSet members) {
        return claims.stream().filter(claim -> claim.sumKw(members) > limitKw.applyAsLong(claim));
    }
}
