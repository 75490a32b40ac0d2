package dev.troth.core.round;

import dev.troth.core.clearing.PledgeSets;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** The rounds that each peer's next probe answer wakes. It is an index of the rounds' {@code awaited_peers}. */
final class PeerWaiters {
    private final Map<String, Set<RoundActor>> roundsByPeer = new HashMap<>();

    /** Indexes a round that was loaded from the store. */
    void addRound(RoundActor round) {
        round.getAwaitedPeers().stream()
                .forEach(index -> getRounds(round, index).add(round));
    }

    /** Replaces the peers that wake {@code round}, which are indexes into its audience. */
    void setAwaitedPeers(RoundActor round, BitSet peerIndexes) {
        if (!round.getAwaitedPeers().equals(peerIndexes)) {
            BitSet previous = round.getAwaitedPeers();
            PledgeSets.subtract(previous, peerIndexes).stream()
                    .forEach(index -> getRounds(round, index).remove(round));
            PledgeSets.subtract(peerIndexes, previous).stream()
                    .forEach(index -> getRounds(round, index).add(round));
            previous.clear();
            previous.or(peerIndexes);
        }
    }

    /** Removes and returns the rounds that await {@code peerId}. No output may depend on their order. */
    Set<RoundActor> takeRounds(String peerId) {
        Set<RoundActor> rounds = roundsByPeer.remove(peerId);
        if (rounds == null) {
            return Set.of();
        }
        rounds.forEach(
                round -> round.getAwaitedPeers().clear(round.getAudience().findIndex(peerId)));
        return rounds;
    }

    private Set<RoundActor> getRounds(RoundActor round, int peerIndex) {
        return roundsByPeer.computeIfAbsent(
                round.getAudience().getOrganizationId(peerIndex), _ -> new LinkedHashSet<>());
    }
}
