package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.ReplicaRole;
import dev.troth.testkit.simulation.Profile;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One thread of one replica stalls. A stalled sync blocks the thread of its store: {@code raft} for the Raft log,
 * {@code archive} for the archive and {@code checkpoint} for the state store.
 */
class StallTest extends TwoOrganizationScenario {
    private static final Duration STALL_DURATION = ofSeconds(90);

    @Override
    Profile getProfile() {
        return Profile.PRODUCTION;
    }

    @ParameterizedTest
    @ValueSource(strings = {"group-io", "raft", "prepare", "fold", "seal", "publish", "archive", "checkpoint"})
    void organizationServesWhileTheLeaderIsStalled(String threadName) {
        assertServesDuringStall(participant.findLeader(), findFollower(), threadName);
    }

    @ParameterizedTest
    @ValueSource(strings = {"group-io", "raft", "prepare", "fold", "seal", "publish", "archive", "checkpoint"})
    void organizationKeepsItsLeaderWhileAFollowerIsStalled(String threadName) {
        SimulatedReplica leader = participant.findLeader();
        long term = leader.getStatus().getTerm();

        assertServesDuringStall(findFollower(), leader, threadName);

        assertThat(leader.getStatus().getTerm()).isEqualTo(term);
    }

    @ParameterizedTest
    @CsvSource({
        "group-io, 2500, knows of no leader",
        "raft, 2500, has been stalled",
        "fold, 5500, has been stalled",
        "publish, 5500, has been stalled"
    })
    void readAtAStalledLeaderFails(String threadName, long maxMillis, String cause) {
        SimulatedReplica leader = participant.findLeader();
        var request = GetResourceRequest.newBuilder().setName("plant").build();
        leader.getMachine().stallThreads(threadName::equals, STALL_DURATION);
        long startMillis = simulation.getWallMillis();

        assertRefused(leader, service -> service.getResource(ADMIN, request), ErrorCode.ERROR_CODE_UNAVAILABLE);

        assertThat(simulation.getWallMillis() - startMillis).isLessThan(maxMillis);
        assertThat(leader.getStatus().getWaitReason()).contains(cause);
        assertRefused(leader, putResource("other"), ErrorCode.ERROR_CODE_UNAVAILABLE);
    }

    @Test
    void leaderThatGetsNoSignaturesIsNotReady() {
        SimulatedReplica leader = participant.findLeader();
        participant.getReplicas().stream()
                .filter(replica -> !replica.equals(leader))
                .forEach(follower -> follower.getMachine().stallThreads("seal"::equals, ofSeconds(10)));

        assertRefused(leader, putResource("other"), ErrorCode.ERROR_CODE_UNAVAILABLE);
        simulation.runFor(ofSeconds(3));

        assertThat(leader.getStatus().getWaitReason()).contains("has certified no block");
        waitUntilReady(participant);
    }

    @Test
    void followerThatCannotSendIsNotReady() {
        SimulatedReplica follower = findFollower();
        simulation
                .getNetwork()
                .setFrameInterceptor((sender, _, frame) ->
                        sender.equals(follower.getMachine()) && frame.byteAt(0) != 0 ? List.of() : List.of(frame));

        simulation.runFor(ofSeconds(6));

        assertThat(follower.getStatus().getWaitReason()).contains("no leader has confirmed a read");
    }

    @Test
    void pauseOfTheWholeGroupIsNoStall() {
        long term = participant.findLeader().getStatus().getTerm();
        var _ = send(getReplica(0), putResource("other"));
        simulation.runFor(ofMillis(1));
        participant.getMachines().forEach(SimulatedMachine::pause);
        simulation.runFor(ofSeconds(20));
        participant.getMachines().forEach(SimulatedMachine::resume);

        assertThat(simulation.tryRunUntil(
                        () -> participant.getReplicas().stream()
                                .anyMatch(replica -> !replica.getStatus().getReady()),
                        ofSeconds(3)))
                .isFalse();
        assertThat(participant.findLeader().getStatus().getTerm()).isEqualTo(term);
    }

    /** Every write must succeed at its first attempt. */
    private void assertServesDuringStall(SimulatedReplica stalled, SimulatedReplica healthy, String threadName) {
        stalled.getMachine().stallThreads(threadName::equals, STALL_DURATION);

        for (int index = 0; index < 400; index++) {
            call(healthy, putResource("resource-" + index));
            simulation.runFor(ofMillis(100));
        }

        assertThat(stalled.getStatus().getReady()).isFalse();
        assertThat(stalled.getStatus().getRole()).isEqualTo(ReplicaRole.REPLICA_ROLE_FOLLOWER);
        waitUntilReady(participant);
    }
}
