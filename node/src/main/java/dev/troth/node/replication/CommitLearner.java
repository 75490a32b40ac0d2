package dev.troth.node.replication;

import dev.troth.ledger.key.Majority;
import dev.troth.proto.RaftEnvelope;
import dev.troth.proto.RaftProgress;
import dev.troth.protocol.Mutation;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a follower commit without waiting for the leader to count the acknowledgements. The leader reports its own syncs,
 * and in a group of more than 3 each follower also reports to the next one. A follower then counts as the leader does: an
 * entry of the current term is committed once a majority of the voters have synced it in one {@link QuorumGate} session.
 */
final class CommitLearner {
    /** In a group of this size, the leader and any one follower are a majority. */
    static final int SMALL_GROUP_SIZE = 3;

    private final Supplier<RaftNodeImpl> node;
    /** The last report of each other replica. */
    private final Map<String, RaftEnvelope> reports = new TreeMap<>();

    private @Nullable RaftEnvelope ownReport;

    CommitLearner(Supplier<RaftNodeImpl> node) {
        this.node = node;
    }

    /**
     * Records that this replica has acknowledged {@code index}. Its generation must be the one with which the leader
     * began {@code session}: otherwise it has answered a recovery since, and another member of the majority may have
     * forgotten the entry.
     *
     * @return the report for the next follower, or null if it repeats the previous one
     */
    @Nullable
    RaftEnvelope recordAcknowledgement(int term, long session, long index) {
        RaftEnvelope report = RaftEnvelope.newBuilder()
                .setTerm(term)
                .setSession(session)
                .setProgress(RaftProgress.newBuilder().setSyncedIndex(index))
                .build();
        if (ownReport != null && getSyncedIndex(ownReport, report) >= index) {
            return null;
        }
        ownReport = report;
        return report;
    }

    void receiveReport(String senderId, RaftEnvelope report) {
        reports.put(senderId, report);
    }

    /** Returns the first connected follower after this one in a ring of the voters, or null if none needs its reports. */
    @Nullable
    String findNextFollowerId(String leaderId, Predicate<String> isConnected) {
        RaftState state = node.get().state();
        if (state.votingMemberCount() <= SMALL_GROUP_SIZE) {
            return null;
        }
        List<String> ring = new ArrayList<>(ReplicaEndpoint.toIds(state.votingMembers()));
        Collections.sort(ring);
        int ownIndex = ring.indexOf(ReplicaEndpoint.toId(state.localEndpoint()));
        for (int distance = 1; ownIndex >= 0 && distance < ring.size(); distance++) {
            String id = ring.get((ownIndex + distance) % ring.size());
            if (!id.equals(leaderId) && isConnected.test(id)) {
                return id;
            }
        }
        return null;
    }

    /** Commits the entries that the reports show to be committed, as far as this log is known to match the leader's. */
    void advanceCommitIndex() {
        RaftState state = node.get().state();
        RaftEnvelope own = ownReport;
        if (own == null
                || own.getProgress().getSyncedIndex() <= state.commitIndex()
                || own.getTerm() != state.term()
                || state.role() != RaftRole.FOLLOWER) {
            return;
        }
        long commitIndex = findQuorumIndex(state, own);
        for (RaftEnvelope report : reports.values()) {
            if (report.getTerm() == own.getTerm()) {
                commitIndex = Math.max(commitIndex, report.getProgress().getCommitIndex());
            }
        }
        commitIndex = Math.min(commitIndex, own.getProgress().getSyncedIndex());
        if (commitIndex > state.commitIndex()) {
            state.commitIndex(commitIndex);
            node.get().applyLogEntries();
        }
    }

    /** Returns the last uncommitted entry of this term that a majority with this replica has synced, or 0. */
    private long findQuorumIndex(RaftState state, RaftEnvelope own) {
        // During a change of the voters, only the leader counts.
        if (state.committedGroupMembers().getLogIndex()
                        != state.effectiveGroupMembers().getLogIndex()
                || !state.isVotingMember(state.localEndpoint())) {
            return 0;
        }
        long othersIndex = Majority.findHighestValue(
                Long.MAX_VALUE,
                ReplicaEndpoint.toIds(state.remoteVotingMembers()),
                id -> getSyncedIndex(reports.get(id), own));
        long index = Math.min(
                Mutation.COMMIT_WITHOUT_MAJORITY.isActive() ? Long.MAX_VALUE : othersIndex,
                own.getProgress().getSyncedIndex());
        return index > state.commitIndex() && state.log().getLogEntry(index).getTerm() == state.term() ? index : 0;
    }

    /** Returns the index in {@code report} if that has the term and the session of {@code reference}, and otherwise 0. */
    private static long getSyncedIndex(@Nullable RaftEnvelope report, RaftEnvelope reference) {
        return report != null
                        && report.getTerm() == reference.getTerm()
                        && report.getSession() == reference.getSession()
                ? report.getProgress().getSyncedIndex()
                : 0;
    }
}
