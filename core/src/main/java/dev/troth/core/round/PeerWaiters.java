package dev.troth.core.round;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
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
            round.getAwaitedPeers().stream()
                    .forEach(index -> getRounds(round, index).remove(round));
            round.getAwaitedPeers().clear();
            round.getAwaitedPeers().or(peerIndexes);
            addRound(round);
        }
    }

    /** Removes and returns the rounds that await {@code peerId}, ascending by id. */
    List<RoundActor> takeRounds(String peerId) {
        Set<RoundActor> rounds = roundsByPeer.remove(peerId);
        if (rounds == null) {
            return List.of();
        }
        rounds.forEach(
                round -> round.getAwaitedPeers().clear(round.getAudience().findIndex(peerId)));
        return rounds.stream().sorted(Comparator.comparing(RoundActor::getId)).toList();
    }

    private Set<RoundActor> getRounds(RoundActor round, int peerIndex) {
        return roundsByPeer.computeIfAbsent(round.getAudience().getOrganizationId(peerIndex), _ -> new HashSet<>());
    }
}
