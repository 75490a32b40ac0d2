package dev.troth.node.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.troth.proto.KeySet;
import dev.troth.proto.MemberStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupHeapTest {
    private static final long MIB = 1 << 20;
    private static final String OWN_ID = "own";

    @ParameterizedTest
    @CsvSource({"512, 8192, 8192, 1800, 2112", "2000, 8192, 8192, 1900, 2176", "512, 512, 8192, 1800, 2112"})
    void namesTheHeapThatTheGroupsStateNeeds(long own, long second, long third, long demand, long requiredMib) {
        assertThatIllegalStateException()
                .isThrownBy(createGroup(own, second, third, demand)::checkOwnHeap)
                .withMessageContaining("at least " + requiredMib + " MiB, but this replica has " + own + " MiB");
    }

    /** The state fits; the heaps are equal; they are almost equal; the majority needs this replica. */
    @ParameterizedTest
    @CsvSource({"512, 8192, 8192, 300", "512, 512, 512, 1800", "8000, 8192, 8192, 7700", "2000, 2000, 8192, 1900"})
    void continuesUnlessALargerHeapHoldsWhatItsOwnCannot(long own, long second, long third, long demand) {
        assertThatNoException().isThrownBy(createGroup(own, second, third, demand)::checkOwnHeap);
    }

    /** After an upgrade from a larger leader: the demand is only a window, or this replica holds the state already. */
    @ParameterizedTest
    @CsvSource({"256, 0, 257", "512, 1790, 1800"})
    void continuesInASmallMajorityBesideALargeMember(long heapMib, long ownDemandMib, long demandMib) {
        List<MemberStatus> members = List.of(
                createOwnMember(heapMib, ownDemandMib),
                createMember(heapMib, demandMib),
                createMember(8_192, demandMib));

        assertThatNoException().isThrownBy(new GroupHeap(OWN_ID, heapMib * MIB, members, List.of())::checkOwnHeap);
    }

    @Test
    void takesTheHeapOfTheRunningMajority() {
        MemberStatus large = createMember(8_192, 0);
        MemberStatus small = createMember(512, 0);
        MemberStatus oldRelease = large.toBuilder().clearHeapBytes().build();

        assertThat(getMajorityMib(small, large, large)).isEqualTo(8_192);
        assertThat(getMajorityMib(large, small, small)).isEqualTo(512);
        assertThat(getMajorityMib(large, small, markSilent(large))).isEqualTo(512);
        assertThat(getMajorityMib(large, markSilent(small), markSilent(small))).isEqualTo(512);
        assertThat(getMajorityMib(small, oldRelease, oldRelease)).isEqualTo(512);
    }

    @Test
    void needsTheSmallMemberUntilTheLargeOneHasCaughtUp() {
        MemberStatus large = createMember(8_192, 0);
        MemberStatus empty = large.toBuilder().setIncomplete(true).build();

        assertThat(getMajorityMib(createMember(512, 0), large, empty)).isEqualTo(512);
        assertThat(getMajorityMib(markSilent(createMember(512, 0)), large, empty))
                .isEqualTo(8_192);
    }

    /** The key set has the small replica and two large ones. One of those replaces the voter that is dead. */
    @ParameterizedTest
    @CsvSource({"own old dead, 256", "own old dead new, 256", "own old new, 1500"})
    void needsTheSmallVoterUntilAMajorityOfTheVotersIsLarge(String voterIds, long expectedMib) {
        MemberStatus.Builder large = createMember(1_500, 257).toBuilder();
        List<MemberStatus> members = List.of(
                createOwnMember(256, 257),
                large.setReplicaId("old").build(),
                large.setReplicaId("new").build());
        var heap = new GroupHeap(OWN_ID, 256 * MIB, members, List.of(voterIds.split(" ")));

        assertThat(heap.getMajorityHeapBytes()).isEqualTo(expectedMib * MIB);
        assertThat(catchThrowable(heap::checkOwnHeap) == null).isEqualTo(expectedMib == 256);
    }

    /** The replica {@code removed} still reports a large heap, but is not in the key set. */
    @ParameterizedTest
    @CsvSource({
        "1500, true, false, true",
        "1500, true, true, false",
        "1500, false, false, false",
        "256, true, false, false"
    })
    void haltsAnEmptyReplicaAfterReplacementsOnlyIfACompleteMajorityIsLarger(
            long secondMib, boolean isReporting, boolean isIncomplete, boolean expectsHalt) {
        KeySet.Builder keySet = KeySet.newBuilder();
        List.of(OWN_ID, "first", "second")
                .forEach(id -> keySet.addMembersBuilder().setId(id));
        MemberStatus.Builder large = createMember(1_500, 257).toBuilder();
        List<MemberStatus> reported = List.of(
                createOwnMember(256, 0).toBuilder().setIncomplete(true).build(),
                large.setReplicaId("first").build(),
                large.setReplicaId("removed").build(),
                createMember(secondMib, 257).toBuilder()
                        .setReplicaId("second")
                        .setReporting(isReporting)
                        .setIncomplete(isIncomplete)
                        .build());
        var heap = new GroupHeap(
                OWN_ID, 256 * MIB, GroupHeap.listMembersForEmptyReplica(keySet.build(), reported), List.of());

        assertThat(catchThrowable(heap::checkOwnHeap) != null).isEqualTo(expectsHalt);
    }

    private static long getMajorityMib(MemberStatus... members) {
        return new GroupHeap(OWN_ID, members[0].getHeapBytes(), List.of(members), List.of()).getMajorityHeapBytes()
                / MIB;
    }

    private static MemberStatus markSilent(MemberStatus member) {
        return member.toBuilder().setReporting(false).build();
    }

    /** The first member is empty. */
    private static GroupHeap createGroup(long ownMib, long secondMib, long thirdMib, long demandMib) {
        return new GroupHeap(
                OWN_ID,
                ownMib * MIB,
                List.of(createOwnMember(ownMib, 0), createMember(secondMib, 0), createMember(thirdMib, demandMib)),
                List.of());
    }

    private static MemberStatus createOwnMember(long heapMib, long demandMib) {
        return createMember(heapMib, demandMib).toBuilder().setReplicaId(OWN_ID).build();
    }

    private static MemberStatus createMember(long heapMib, long demandMib) {
        return MemberStatus.newBuilder()
                .setReporting(true)
                .setHeapBytes(heapMib * MIB)
                .setMemoryDemandBytes(demandMib * MIB)
                .build();
    }
}
