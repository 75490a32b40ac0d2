package dev.troth.core.legacy;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.closing.ClosingPledges;
import dev.troth.proto.TakenVote;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides when a round asks again for a shared pledge that competes with others on its resource. One that only their
 * locks made TAKEN is retried until it has been first in line, so two that require each other and do not fit together cannot alternate forever.
 */
final class VoteRetries {
    private final ClosingPledges pledges;
    private final VoteTable votes;

    /** A cache by pledge index, because reading a resource id parses the offer. */
    private final Map<Integer, String> resourceIds = new HashMap<>();

    VoteRetries(ClosingPledges pledges, VoteTable votes) {
        this.pledges = pledges;
        this.votes = votes;
    }

    /** Returns the TAKEN pledges that were not retried, and that fit beside the {@code possible} ones of their resource. */
    BitSet findFitting(BitSet possible) {
        BitSet retryable = votes.findRetryable();
        if (retryable.isEmpty()) {
            return retryable;
        }
        Map<String, Long> possibleKwByResource = selectSiblings(possible, retryable).stream()
                .boxed()
                .collect(Collectors.groupingBy(this::getResourceId, Collectors.summingLong(pledges::getKw)));
        BitSet fitting = new BitSet();
        retryable.stream().forEach(index -> {
            TakenVote vote = Objects.requireNonNull(votes.findTakenVote(index));
            long siblingKw = possibleKwByResource.getOrDefault(getResourceId(index), 0L);
            fitting.set(index, pledges.isActive(index) && pledges.getKw(index) + siblingKw <= vote.getAttainableKw());
        });
        return fitting;
    }

    /** Returns the pledges that use up their retry. The lock of the first may exclude the others again. */
    BitSet selectFirstOfEachResource(BitSet retrying) {
        Set<String> seenResourceIds = new HashSet<>();
        BitSet first = new BitSet();
        retrying.stream().forEach(index -> first.set(index, seenResourceIds.add(getResourceId(index))));
        return first;
    }

    /** Returns {@code idle} without the pledges that would compete with a retry that has not voted yet. */
    BitSet removeCompeting(BitSet idle) {
        BitSet retrying = PledgeSets.intersect(votes.getRetried(), votes.getOutstanding());
        return retrying.isEmpty() ? idle : PledgeSets.subtract(idle, selectSiblings(idle, retrying));
    }

    /** Returns {@code idle} without the pledges that would pass an earlier pledge of their resource that has not voted. */
    BitSet removeOvertaking(BitSet idle) {
        BitSet sharedIdle = PledgeSets.intersect(idle, pledges.getShared());
        if (!pledges.findOwners(sharedIdle).intersects(pledges.findOwners(votes.getOutstanding()))) {
            return idle;
        }
        Map<String, Integer> firstIndexByResource = new HashMap<>();
        selectSiblings(votes.getOutstanding(), sharedIdle).stream()
                .forEach(index -> firstIndexByResource.putIfAbsent(getResourceId(index), index));
        BitSet remaining = (BitSet) idle.clone();
        sharedIdle.stream()
                .filter(index -> firstIndexByResource.getOrDefault(getResourceId(index), index) < index)
                .forEach(remaining::clear);
        return remaining;
    }

    /** Returns the shared {@code candidates} that have the resource of one of {@code indexes}. */
    BitSet selectSiblings(BitSet candidates, BitSet indexes) {
        BitSet owners = pledges.findOwners(indexes);
        Set<String> ids = indexes.stream().mapToObj(this::getResourceId).collect(Collectors.toSet());
        BitSet siblings = new BitSet();
        PledgeSets.intersect(candidates, pledges.getShared()).stream()
                .filter(index -> owners.get(pledges.getOwnerIndex(index)) && ids.contains(getResourceId(index)))
                .forEach(siblings::set);
        return siblings;
    }

    private String getResourceId(int index) {
        return resourceIds.computeIfAbsent(
                index, _ -> pledges.parseOffer(index).getTerms().getResource().intern());
    }
}
