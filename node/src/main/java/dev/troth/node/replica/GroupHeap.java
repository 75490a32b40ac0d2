package dev.troth.node.replica;

import dev.troth.core.actor.FlowWindows;
import dev.troth.proto.KeySet;
import dev.troth.proto.MemberStatus;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Relates this replica's heap to those that the members report. The state may grow to what a majority can hold, so a
 * member with a smaller heap neither limits the group nor is needed by it when the state outgrows that heap.
 *
 * @param members those of the key set
 * @param voterIds empty while this replica knows no voters
 */
record GroupHeap(String replicaId, long ownHeapBytes, List<MemberStatus> members, Collection<String> voterIds) {
    /** The budget leaves more than a 16th of a heap free, so heaps that differ by less hold the same state. */
    private static final int TOLERANCE_DIVISOR = 16;

    /**
     * Returns a status for each member of {@code keySet}. An empty replica may not know the voters, so only the running
     * members with a complete copy have a heap in the result: any other may be unable to vote in its place.
     */
    static List<MemberStatus> listMembersForEmptyReplica(KeySet keySet, List<MemberStatus> reportedStatuses) {
        return keySet.getMembersList().stream()
                .map(member -> reportedStatuses.stream()
                        .filter(status -> status.getReplicaId().equals(member.getId()))
                        .filter(status -> status.getReporting() && !status.getIncomplete())
                        .findFirst()
                        .orElseGet(() -> MemberStatus.newBuilder()
                                .setReplicaId(member.getId())
                                .build()))
                .toList();
    }

    /** A block needs a majority of the voters and one of the key set, and these differ while the members change. */
    long getMajorityHeapBytes() {
        long heapBytes = getMajorityHeapBytes(
                members.stream().map(MemberStatus::getReplicaId).toList());
        return voterIds.isEmpty() ? heapBytes : Math.min(heapBytes, getMajorityHeapBytes(voterIds));
    }

    /**
     * Returns the largest heap that a majority of {@code ids} has: of members that have caught up if possible, or else of
     * running ones, or else of all. Returns this replica's heap while too few are known.
     */
    private long getMajorityHeapBytes(Collection<String> ids) {
        return findMajorityHeapBytes(ids, member -> member.getReporting() && !member.getIncomplete())
                .or(() -> findMajorityHeapBytes(ids, MemberStatus::getReporting))
                .or(() -> findMajorityHeapBytes(ids, _ -> true))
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

    private Optional<Long> findMajorityHeapBytes(Collection<String> ids, Predicate<MemberStatus> filter) {
        return members.stream()
                .filter(member -> ids.contains(member.getReplicaId()))
                .filter(filter.and(MemberStatus::hasHeapBytes))
                .map(MemberStatus::getHeapBytes)
                .sorted(Comparator.reverseOrder())
                .skip(ids.size() / 2)
                .findFirst();
    }
}
