package dev.troth.testkit.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks what the replicas of a group observe against the contract of {@code ReplicatedLog}. */
final class LogChecker {
    private final Map<Long, ByteString> blocks = new HashMap<>();
    private final Map<Long, String> leaderIds = new HashMap<>();
    private final List<String> violations = new ArrayList<>();
    private long committedHeight;
    private long archivedHeight;
    private long readCount;

    /** Creates a block that names the term and the height for which it was proposed. */
    static ByteString createBlock(long term, long height, int paddingBytes) {
        return ByteString.copyFromUtf8(height + "/" + term + "/" + "x".repeat(paddingBytes));
    }

    long getCommittedHeight() {
        return committedHeight;
    }

    long getReadCount() {
        return readCount;
    }

    int getLeaderCount() {
        return leaderIds.size();
    }

    List<String> getViolations() {
        return violations;
    }

    void assertNoViolation() {
        assertThat(violations).isEmpty();
    }

    void recordLeader(String replicaId, long term) {
        String previous = leaderIds.put(term, replicaId);
        check(previous == null, "two leaders in term " + term + ": " + previous + " and " + replicaId);
    }

    void recordCommit(long height) {
        committedHeight = Math.max(committedHeight, height);
    }

    void recordBlock(String replicaId, long height, ByteString block) {
        if (block == null) {
            check(height <= archivedHeight, replicaId + " discarded the unarchived block at height " + height);
            return;
        }
        check(block.startsWith(ByteString.copyFromUtf8(height + "/")), "a block moved to height " + height);
        check(
                blocks.computeIfAbsent(height, _ -> block).equals(block),
                replicaId + " committed a different block at height " + height);
    }

    void recordArchive(long height) {
        archivedHeight = Math.max(archivedHeight, height);
    }

    void recordRead(String replicaId, long heightAtCall, long readHeight) {
        readCount++;
        check(readHeight >= heightAtCall, replicaId + " read height " + readHeight + " after " + heightAtCall);
    }

    void check(boolean condition, String violation) {
        if (!condition) {
            violations.add(violation);
        }
    }
}
