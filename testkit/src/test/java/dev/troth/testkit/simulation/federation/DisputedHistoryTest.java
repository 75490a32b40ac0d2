package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.KeySet;
import dev.troth.proto.RetireOrganizationRequest;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The participant returns from snapshots of its machines, and rotates every key before it hears its only peer. */
class DisputedHistoryTest extends TwoOrganizationScenario {
    @Test
    void answersNoClientUntilAnAdminRetiresTheDisputingPeer() {
        rollBackAndRotateKeys();
        simulation.getNetwork().heal();
        simulation.runFor(ofSeconds(30));

        var read =
                GetResourceRequest.newBuilder().setName("plant").setStale(true).build();
        for (SimulatedReplica replica : participant.getReplicas()) {
            assertThat(replica.getStatus().getWaitReason()).contains("troth organization retire org-1");
            assertThatThrownBy(() -> call(replica, putResource("refused")))
                    .hasMessageContaining("contradicts this log");
            assertThatThrownBy(() -> call(replica, service -> service.getResource(ADMIN, read)))
                    .hasMessageContaining("contradicts this log");
        }

        var request = RetireOrganizationRequest.newBuilder()
                .setId(home.getId())
                .setReason("it holds retired keys")
                .build();
        call(findFollower(), service -> service.retireOrganization(ADMIN, request));
        waitUntilReady(participant);
        call(findFollower(), putResource("accepted"));
    }

    private void rollBackAndRotateKeys() {
        call(home.findLeader(), openRound("round", 1_000, ofSeconds(500)));
        simulation.runFor(ofSeconds(5));
        List<SimulatedReplica> replicas = participant.getReplicas();
        List<SimulatedStorage.Snapshot> snapshots = replicas.stream()
                .map(replica -> replica.getMachine().getStorage().takeSnapshot())
                .toList();
        int sharedHeight = monitor.getHeaders(participant.getId()).size();
        call(participant.findLeader(), submit("lost"));
        simulation.getNetwork().isolate(home.getMachines());
        List<Runnable> restarts = replicas.stream()
                .map(replica -> replica.beginOutage(SimulatedMachine::losePower))
                .toList();
        for (int index = 0; index < replicas.size(); index++) {
            replicas.get(index).getMachine().getStorage().restoreSnapshot(snapshots.get(index));
        }
        monitor.discardBlocksAbove(participant.getId(), sharedHeight);
        restarts.forEach(Runnable::run);
        waitUntilReady(participant);
        KeySet.Builder next = participant.getKeySet().toBuilder().setEpoch(1);
        next.getMembersBuilderList()
                .forEach(member -> member.setPublicKey(
                        participant.generateKey(member.getId()).getPublicKey()));
        call(participant.findLeader(), service -> service.changeKeySet(ADMIN, next.build()));
        simulation.runFor(ofSeconds(2));
    }
}
