package dev.troth.core.machine;

import static dev.troth.proto.Escrow.ESCROW_SHARED;

import dev.troth.core.clearing.BruteForce;
import dev.troth.core.clearing.Candidate;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Event;
import dev.troth.proto.Offer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundOpened;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Enumerates the subsets of one round's pledges. A witness is a set whose conditions hold, which meets the target, and whose
 * shared pledges fit a limit for each resource. A pledge's index is its number minus 1.
 */
final class WitnessSearch {
    /** Above this, the home's own search may be limited, so no set is enumerated. */
    private static final int MAX_CONTESTED_COUNT = 10;

    private record Query(BitSet candidates, Map<String, Long> limitsKw) {}

    final List<Candidate> pledges = new ArrayList<>();

    private final RoundOpened opened;
    private final Map<Query, List<BitSet>> results = new HashMap<>();

    WitnessSearch(List<Event> roundEvents) {
        opened = roundEvents.getFirst().getRound().getOpened();
        for (Event event : roundEvents) {
            if (event.getRound().getOfferAnswered().hasNumber()) {
                Offer offer = event.getRound().getOfferAnswered().getOffer();
                String pledgeId = Identifiers.join(event.getRound().getCause().getSender(), offer.getName());
                pledges.add(new Candidate(pledgeId, offer.getTerms(), offer.getProduct(), offer.getZone()));
            }
        }
    }

    Optional<BitSet> findWitness(BitSet candidates, ToLongFunction<String> limitKw) {
        return listFittingSets(candidates, limitKw).stream()
                .filter(this::meetsTarget)
                .findFirst();
    }

    /** Returns sets that fit and whose conditions hold. Conditions are monotone, so every other such set is a subset of one. */
    List<BitSet> listFittingSets(BitSet candidates, ToLongFunction<String> limitKw) {
        BitSet fitting = solveFitting(candidates, limitKw);
        Map<String, Long> exceededKw = sumClaims(fitting);
        exceededKw.entrySet().removeIf(claim -> claim.getValue() <= limitKw.applyAsLong(claim.getKey()));
        exceededKw.replaceAll((resourceId, _) -> limitKw.applyAsLong(resourceId));
        return results.computeIfAbsent(new Query(fitting, exceededKw), this::enumerateSubsets);
    }

    private List<BitSet> enumerateSubsets(Query query) {
        int[] contested = query.candidates().stream()
                .filter(index -> isShared(index)
                        && query.limitsKw().containsKey(getTerms(index).getResource()))
                .toArray();
        List<BitSet> sets = new ArrayList<>();
        for (int bits = 0; contested.length <= MAX_CONTESTED_COUNT && bits < 1 << contested.length; bits++) {
            var subset = (BitSet) query.candidates().clone();
            for (int position = 0; position < contested.length; position++) {
                subset.set(contested[position], ((bits >> position) & 1) == 1);
            }
            if (fitsLimits(subset, resourceId -> query.limitsKw().getOrDefault(resourceId, Long.MAX_VALUE))) {
                sets.add(solve(subset));
            }
        }
        return sets;
    }

    /** Solves without the pledges that alone exceed their limit. */
    BitSet solveFitting(BitSet candidates, ToLongFunction<String> limitKw) {
        return solve(filterSet(
                candidates,
                index -> !isShared(index)
                        || getTerms(index).getKw()
                                <= limitKw.applyAsLong(getTerms(index).getResource())));
    }

    BitSet solve(BitSet candidates) {
        return new BruteForce(
                        pledges,
                        Rules.decode(opened.getRulesVersion()),
                        opened.getTerms().getCapKw() != 0,
                        index -> getTerms(index).getKw())
                .removeFalseConditions(candidates);
    }

    boolean fitsLimits(BitSet members, ToLongFunction<String> limitKw) {
        return sumClaims(members).entrySet().stream()
                .allMatch(claim -> claim.getValue() <= limitKw.applyAsLong(claim.getKey()));
    }

    boolean meetsTarget(BitSet members) {
        return sumKw(members) >= opened.getTerms().getTargetKw();
    }

    long sumKw(BitSet members) {
        return members.stream()
                .filter(index ->
                        pledges.get(index).product().equals(opened.getTerms().getProduct()))
                .mapToLong(index -> getTerms(index).getKw())
                .sum();
    }

    /** Returns the shared kW by resource id. */
    Map<String, Long> sumClaims(BitSet members) {
        Map<String, Long> kwByResource = new HashMap<>();
        members.stream()
                .filter(this::isShared)
                .forEach(index -> kwByResource.merge(
                        getTerms(index).getResource(), getTerms(index).getKw(), Long::sum));
        return kwByResource;
    }

    BitSet filterByOwner(BitSet members, Predicate<String> isSelectedId) {
        return filterSet(members, index -> isSelectedId.test(getOwnerId(index)));
    }

    String getOwnerId(int index) {
        return Identifiers.getOrganizationId(pledges.get(index).id());
    }

    PledgeTerms getTerms(int index) {
        return pledges.get(index).terms();
    }

    boolean isShared(int index) {
        return getTerms(index).getEscrow() == ESCROW_SHARED;
    }

    static BitSet filterSet(BitSet members, IntPredicate predicate) {
        return members.stream().filter(predicate).collect(BitSet::new, BitSet::set, BitSet::or);
    }
}
