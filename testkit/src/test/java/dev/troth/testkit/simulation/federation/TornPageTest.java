package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.GetResourceRequest;
import dev.troth.testkit.simulation.SimulatedMachine;
import org.junit.jupiter.api.Test;

class TornPageTest extends TwoOrganizationScenario {
    @Test
    void keepsAcknowledgedWritesIfAPowerLossDestroysTheDirtyPagesOfEveryLog() {
        for (int mutationCount = 1; mutationCount <= 4; mutationCount++) {
            simulation.runFor(ofSeconds(1));
            String name = "acknowledged-" + mutationCount;
            SimulatedReplica leader = participant.findLeader();
            call(leader, putResource(name));

            for (SimulatedMachine machine : participant.getMachines()) {
                machine.getStorage().setDestroyedDirtyPages("raft"::equals);
                machine.getStorage().schedulePowerLoss(mutationCount);
            }
            var _ = send(leader, putResource("torn-" + mutationCount));
            simulation.runFor(ofMillis(100));
            participant.getReplicas().stream()
                    .map(replica -> replica.beginOutage(SimulatedMachine::losePower))
                    .toList()
                    .forEach(Runnable::run);

            waitUntilReady(participant);
            var request = GetResourceRequest.newBuilder().setName(name).build();
            assertThat(call(getReplica(0), service -> service.getResource(ADMIN, request))
                            .getId())
                    .endsWith(name);
        }
    }
}
