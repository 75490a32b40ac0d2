package dev.troth.node.replica;

import dev.troth.core.actor.FlowWindows;
import dev.troth.proto.MemberStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Relates this replica's heap to those that the members report. The state may grow to what a majority can hold, so a
 * member with a smaller heap neither limits the group nor is needed by it when the state outgrows that heap.
 */
record GroupHeap(String replicaId, long ownHeapBytes, List<MemberStatus> members) {
    /** The budget leaves more than a 16th of a heap free, so heaps that differ by less hold the same state. */
    private static final int TOLERANCE_DIVISOR = 16;

    /** Returns the largest heap that a majority has, of running members if possible, or this replica's while too few are known. */
    long getMajorityHeapBytes() {
        return findMajorityHeapBytes(MemberStatus::getReporting)
                .or(() -> findMajorityHeapBytes(_ -> true))
                .orElse(ownHeapBytes);
    }

    /**
     * Throws {@link IllegalStateException} if this replica must stop before it runs out of memory. The charges are upper
     * estimates, so it continues unless another member holds the state in a larger heap.
     */
    void checkOwnHeap() {
        long demandBytes = 0;
        long ownDemandBytes = 0;
        long largestHeapBytes = 0;
        for (MemberStatus member : members) {
            if (member.getReplicaId().equals(replicaId)) {
                ownDemandBytes = member.getMemoryDemandBytes();
            }
            if (member.getReporting()) {
                demandBytes = Math.max(demandBytes, member.getMemoryDemandBytes());
                largestHeapBytes = Math.max(largestHeapBytes, member.getHeapBytes());
            }
        }
        // A replica that the majority needs continues for as long as it may succeed. Neither what it
        // holds already nor the windows, which may never fill, show that it will fail.
        long missingBytes = demandBytes - Math.max(ownDemandBytes, FlowWindows.MAX_TOTAL_WINDOW_BYTES);
        long requiredBytes = HeapRequirement.computeRequiredBytes(
                demandBytes, missingBytes > ownHeapBytes ? largestHeapBytes : getMajorityHeapBytes());
        if (requiredBytes - ownHeapBytes > ownHeapBytes / TOLERANCE_DIVISOR) {
            throw new IllegalStateException(HeapRequirement.describeShortage("group's", requiredBytes, ownHeapBytes));
        }
    }

    private Optional<Long> findMajorityHeapBytes(Predicate<MemberStatus> filter) {
        return members.stream()
                .filter(filter.and(MemberStatus::hasHeapBytes))
                .map(MemberStatus::getHeapBytes)
                .sorted(Comparator.reverseOrder())
                .skip(members.size() / 2)
                .findFirst();
    }
}
