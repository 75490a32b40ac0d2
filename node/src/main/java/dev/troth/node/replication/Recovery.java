package dev.troth.node.replication;

import dev.troth.proto.RaftReplicaState;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a starting replica may have forgotten. A replica cannot tell that its disk is old, so on every start it
 * asks the others for their terms and log positions, and takes part in Raft only once the answers bound its own past.
 * They do when they come from a majority of the voters that have themselves recovered, or from all the other voters.
 *
 * <p>From then on the replica accepts entries, but it supports no candidate, itself included, whose log ends before the
 * <em>minimum position</em>. It has recovered when its own log reaches that position.
 */
final class Recovery {
    private final String replicaId;
    private final Map<String, RaftReplicaState> answers = new TreeMap<>();
    private List<String> voterIds;
    private LogPosition votersPosition;
    private @Nullable LogPosition minimumPosition;
    private boolean recovered;

    /** @param voterIds the voters as of {@code position}, the end of this replica's log */
    Recovery(String replicaId, List<String> voterIds, LogPosition position) {
        this.replicaId = replicaId;
        this.voterIds = voterIds;
        this.votersPosition = position;
    }

    /** Returns the voters according to the most recent log known. */
    List<String> getVoterIds() {
        return voterIds;
    }

    void addAnswer(String senderId, RaftReplicaState answer) {
        answers.put(senderId, answer);
        if (votersPosition.isBefore(LogPosition.of(answer))) {
            votersPosition = LogPosition.of(answer);
            voterIds = answer.getVoterIdsList();
        }
        // Each sufficient set of answers gives a safe bound. The lowest is kept, because a higher one may include an
        // uncommitted entry whose only copy is then lost.
        minimumPosition = Stream.of(minimumPosition, findBoundFromMajority(), findBoundFromAll())
                .filter(Objects::nonNull)
                .min(Comparator.naturalOrder())
                .orElse(null);
    }

    void declareDiskIntact() {
        minimumPosition = LogPosition.EMPTY;
    }

    /** Returns whether the answers suffice for the replica to take part in Raft. */
    boolean isBounded() {
        return minimumPosition != null;
    }

    /** Returns the highest term in which the replica's lost vote or acknowledgement can have counted. */
    int getHighestTerm() {
        return answers.values().stream()
                .mapToInt(RaftReplicaState::getTerm)
                .max()
                .orElse(0);
    }

    /** The vote filter. */
    boolean maySupportCandidate(LogPosition candidatePosition) {
        return recovered || isReached(candidatePosition);
    }

    void observeOwnPosition(LogPosition position) {
        recovered |= isReached(position);
    }

    boolean isRecovered() {
        return recovered;
    }

    String describeWait(boolean corrupt) {
        String wait = minimumPosition == null
                ? "waiting for replicas " + String.join(", ", getSilentVoterIds()) + " to report their logs"
                : "waiting for a leader to supply the log up to index " + minimumPosition.index();
        return corrupt
                ? wait + ", because this replica's log is corrupt. `troth replica declare-disk-intact` ends the wait,"
                        + " but may lose acknowledged data"
                : wait + ", because this replica's disk may be empty or old. If the wait cannot end and the disk has"
                        + " lost nothing, run `troth replica declare-disk-intact`";
    }

    private boolean isReached(LogPosition position) {
        return minimumPosition != null && !position.isBefore(minimumPosition);
    }

    private @Nullable LogPosition findBoundFromMajority() {
        return getVoterAnswers()
                .filter(RaftReplicaState::getRecovered)
                .map(LogPosition::of)
                .sorted()
                .skip(voterIds.size() / 2)
                .findFirst()
                .orElse(null);
    }

    private @Nullable LogPosition findBoundFromAll() {
        return getSilentVoterIds().isEmpty()
                ? getVoterAnswers()
                        .map(LogPosition::of)
                        .max(Comparator.naturalOrder())
                        .orElseThrow()
                : null;
    }

    private Stream<RaftReplicaState> getVoterAnswers() {
        return voterIds.stream().map(answers::get).filter(Objects::nonNull);
    }

    private List<String> getSilentVoterIds() {
        return voterIds.stream()
                .filter(id -> !id.equals(replicaId) && !answers.containsKey(id))
                .toList();
    }
}
