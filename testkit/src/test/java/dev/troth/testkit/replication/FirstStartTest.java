package dev.troth.testkit.replication;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.group.GroupChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Empty replicas begin a history only on an authorization, which no later installation inherits. */
class FirstStartTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void emptyReplicasWaitUntilOneIsAuthorized(int size) {
        var group = SimulatedGroup.create(1, size);
        group.disableBootstrapping();
        group.getMembers().forEach(TestReplica::start);
        group.runFor(ofSeconds(1));
        group.getMembers().forEach(TestReplica::declareDiskIntact);
        group.assertNotCommitting();
        assertThat(group.getMembers())
                .allSatisfy(
                        member -> assertThat(member.getStatus().waitReason()).contains("troth replica bootstrap"));

        var _ = group.getMembers().getLast().getLog().authorizeFirstStart(() -> {});

        group.waitUntilCommitting(group.getMembers());
    }

    /** A permit file stays valid where the keys were generated, if the replicas first ran on other hosts. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void permitsBeginAHistoryOnlyAtAMajority(int size) {
        var group = SimulatedGroup.create(1, size);
        group.disableBootstrapping();
        List<TestReplica> members = group.getMembers();
        members.forEach(TestReplica::start);

        members.subList(0, size / 2).forEach(member -> member.getLog().authorizeOwnFirstStart());

        group.runFor(ofSeconds(5));
        assertThat(members).noneMatch(TestReplica::isRecovered);
        assertThat(members.getLast().getStatus().waitReason()).contains("troth replica bootstrap");

        members.getLast().getLog().authorizeOwnFirstStart();

        group.waitUntilCommitting(members);
    }

    @Test
    void bootstrapOfTheOnlyReplicaWithAPermitAuthorizesTheOthers() {
        var group = SimulatedGroup.create(1, 3);
        group.disableBootstrapping();
        group.getMembers().forEach(TestReplica::start);
        group.getMembers().getFirst().getLog().authorizeOwnFirstStart();
        group.assertNotCommitting();

        var _ = group.getMembers().getFirst().getLog().authorizeFirstStart(() -> {});

        group.waitUntilCommitting(group.getMembers());
    }

    @Test
    void reinstalledMembersOfEpochZeroBeginNoHistory() {
        var group = SimulatedGroup.start(2, 3);
        List<TestReplica> original = group.getMembers();
        group.changeMembersAndWait(List.of(
                original.get(0), original.get(1), group.startReplica(), group.startReplica(), group.startReplica()));
        group.getReplicas().forEach(replica -> replica.getMachine().losePower());

        original.forEach(FirstStartTest::reinstallReplica);

        group.assertNotCommitting();
        assertThat(original).noneMatch(TestReplica::isRecovered);
        group.getMembers().subList(2, 5).forEach(TestReplica::start);
        group.assertNotCommitting();
        original.subList(0, 2).forEach(TestReplica::declareDiskIntact);
        group.waitUntilCommitting(group.getMembers());
    }

    @Test
    void processThatMissedTheFirstEntryDoesNotAuthorizeLaterInstallations() {
        var group = SimulatedGroup.create(3, 3);
        TestReplica stale = group.getMembers().getLast();
        List<TestReplica> others = group.getMembersExcept(stale);
        // It receives no entry, and no answer once it has recorded the first start.
        group.getNetwork()
                .setFrameInterceptor((_, receiver, frame) -> receiver.equals(stale.getMachine())
                                && (frame.byteAt(0) == GroupChannel.RAFT.getCode()
                                        || (hasMembershipRecord(stale) && SecondHistoryTest.parseAnswer(frame) != null))
                        ? List.of()
                        : List.of(frame));
        group.getMembers().forEach(TestReplica::start);
        group.waitUntilCommitting(others);
        assertThat(stale.getStatus().waitReason()).contains("first start");
        others.forEach(replica -> replica.getMachine().losePower());
        group.runFor(ofSeconds(1));
        group.getNetwork().setFrameInterceptor((_, _, frame) -> List.of(frame));

        others.forEach(FirstStartTest::reinstallReplica);

        group.assertNotCommitting();
        assertThat(others).noneMatch(TestReplica::isRecovered);
    }

    @Test
    void refusesAnAuthorizationIfAHistoryIsKnown() {
        var group = SimulatedGroup.start(4, 3);
        group.getMembers().forEach(TestReplica::eraseDisk);
        group.getMembers().forEach(TestReplica::start);

        CompletableFuture<Void> result = group.getMembers().getFirst().getLog().authorizeFirstStart(() -> {});

        group.assertNotCommitting();
        assertThat(result.exceptionNow()).hasMessageContaining("already has a history");
    }

    private static boolean hasMembershipRecord(TestReplica replica) {
        return replica.getMachine()
                .getStorage()
                .openDisk("membership")
                .listFiles()
                .contains("record");
    }

    private static void reinstallReplica(TestReplica replica) {
        replica.eraseDisk();
        replica.getMachine().getStorage().eraseHostDirectory();
        replica.start();
    }
}
