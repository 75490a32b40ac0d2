package dev.troth.node.replication;

import dev.troth.proto.RaftCandidacy;
import dev.troth.proto.RaftPosition;
import dev.troth.proto.RaftReplicaState;
import io.microraft.model.log.BaseLogEntry;

/** The end of a log, ordered as Raft orders the logs of candidates. */
record LogPosition(int term, long index) implements Comparable<LogPosition> {
    static final LogPosition EMPTY = new LogPosition(0, 0);

    static LogPosition of(BaseLogEntry entry) {
        return new LogPosition(entry.getTerm(), entry.getIndex());
    }

    static LogPosition of(RaftReplicaState state) {
        return new LogPosition(state.getLastLogTerm(), state.getLastLogIndex());
    }

    static LogPosition of(RaftCandidacy candidacy) {
        return new LogPosition(candidacy.getLastLogTerm(), candidacy.getLastLogIndex());
    }

    static LogPosition decode(RaftPosition position) {
        return new LogPosition(position.getTerm(), position.getIndex());
    }

    RaftPosition encode() {
        return RaftPosition.newBuilder().setTerm(term).setIndex(index).build();
    }

    boolean isBefore(LogPosition other) {
        return compareTo(other) < 0;
    }

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Integer.compare(term, other.term) : Long.compare(index, other.index);
    }
}
