package dev.troth.node.replication;

import dev.troth.ledger.key.Majority;
import dev.troth.proto.RaftEnvelope;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Withholds votes and acknowledgements from MicroRaft until a majority has given them within one session. That fences
 * the earlier incarnations of a replica that lost its disk, and makes a group of 4 commit on 3 replicas, where MicroRaft
 * alone would commit on 2.
 *
 * <p>A replica changes its <em>generation</em> when it starts and when it answers a recovery. A candidate or leader
 * starts a new <em>session</em>, and discards the responses that it holds, when any generation changes. So if a quorum
 * includes an incarnation that has since crashed, each other member of that quorum responded before it answered the
 * crashed replica's recovery, and its answer reflects the response.
 */
final class QuorumGate {
    /** A granted vote or an accepted append. */
    record Response(String senderId, RaftEnvelope envelope) {}

    /** Matches no request, so a response with it does not end MicroRaft's wait for one. */
    static final long NO_FLOW_CONTROL_SEQUENCE = -1;

    private final RandomGenerator random;
    private final Map<String, Long> peerGenerations = new TreeMap<>();

    /** For each replica, the highest index that it has accepted in this session; 0 if it has only voted. */
    private final Map<String, Long> acceptedIndexes = new TreeMap<>();

    private final Map<String, Response> withheld = new TreeMap<>();
    private long generation;
    private long session;
    private int term;

    QuorumGate(RandomGenerator random) {
        this.random = random;
        startGeneration();
    }

    long getGeneration() {
        return generation;
    }

    long getSession() {
        return session;
    }

    /** Returns the generation that {@code peerId} had when this session began, or null if it is unknown. */
    @Nullable
    Long findGeneration(String peerId) {
        return peerGenerations.get(peerId);
    }

    void startGeneration() {
        generation = random.nextLong();
        startSession();
    }

    /** Records the generation of a peer. Returns whether it changed, which starts a new session. */
    boolean observeGeneration(String peerId, long peerGeneration) {
        Long previous = peerGenerations.put(peerId, peerGeneration);
        if (previous != null && previous == peerGeneration) {
            return false;
        }
        startSession();
        return true;
    }

    /** Takes a response of the current term. One to a request of an earlier session is dropped. */
    void withhold(Response response) {
        setTerm(response.envelope().getTerm());
        if (response.envelope().getSession() == session) {
            long index = response.envelope().getAppendAccepted();
            if (acceptedIndexes.merge(response.senderId(), index, Math::max) == index
                    || !withheld.containsKey(response.senderId())) {
                withheld.put(response.senderId(), response);
            }
        }
    }

    /**
     * Removes and returns the responses that can no longer make MicroRaft count less than a majority. An
     * acknowledgement that is ahead of the majority stays, and a copy for the majority's index is returned.
     *
     * @param otherVoterIds the voters except this replica, which is one
     * @param commitIndex the highest index known to be committed, or -1 on a candidate
     * @param durableIndex the highest index on this replica's own disk
     */
    List<Response> release(int currentTerm, Collection<String> otherVoterIds, long commitIndex, long durableIndex) {
        setTerm(currentTerm);
        long quorumIndex =
                Majority.findHighestValue(Long.MAX_VALUE, otherVoterIds, id -> acceptedIndexes.getOrDefault(id, -1L));
        long releasedIndex = Math.max(commitIndex, Math.min(quorumIndex, durableIndex));
        List<Response> released = new ArrayList<>();
        for (Response response : List.copyOf(withheld.values())) {
            if (response.envelope().getAppendAccepted() <= releasedIndex) {
                released.add(withheld.remove(response.senderId()));
            } else if (releasedIndex > commitIndex) {
                RaftEnvelope.Builder partial = response.envelope().toBuilder()
                        .setAppendAccepted(releasedIndex)
                        .setFlowControlSequence(NO_FLOW_CONTROL_SEQUENCE);
                released.add(new Response(response.senderId(), partial.build()));
            }
        }
        return released;
    }

    boolean isEmpty() {
        return withheld.isEmpty();
    }

    private void setTerm(int currentTerm) {
        if (term != currentTerm) {
            term = currentTerm;
            discardResponses();
        }
    }

    private void startSession() {
        session = random.nextLong();
        discardResponses();
    }

    private void discardResponses() {
        acceptedIndexes.clear();
        withheld.clear();
    }
}
