package dev.troth.node.replication;

import dev.troth.proto.RaftReplicaState;
import dev.troth.proto.RaftVoterSet;
import java.util.List;

/** The voters of a log that ends at {@code position}. */
record VoterSet(LogPosition position, List<String> ids) {
    static VoterSet decode(RaftVoterSet voters) {
        return new VoterSet(new LogPosition(voters.getTerm(), voters.getIndex()), voters.getIdsList());
    }

    static VoterSet ofLog(RaftReplicaState state) {
        return new VoterSet(LogPosition.of(state), state.getVoterIdsList());
    }

    RaftVoterSet encode() {
        return RaftVoterSet.newBuilder()
                .setTerm(position.term())
                .setIndex(position.index())
                .addAllIds(ids)
                .build();
    }

    /** Returns this set unless {@code other} belongs to a more recent log. */
    VoterSet selectLatest(VoterSet other) {
        return position.isBefore(other.position) ? other : this;
    }
}
