package dev.troth.testkit.simulation.federation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.ledger.archive.BlockArchive;
import dev.troth.node.replica.archive.ArchiveRepair;
import dev.troth.node.replication.RaftReplicatedLog;
import dev.troth.proto.ResourceTerms;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A replica without a checkpoint executes its whole archive, as after a restore. */
class ReplayHeapTest extends TwoOrganizationScenario {
    @Test
    void cachedCertificatesRetainNoBlock() throws IllegalAccessException {
        ResourceTerms terms = createLargeTerms();
        for (int index = 0; index < 10; index++) {
            call(participant.findLeader(), putResource("plant-" + index, terms.toBuilder()));
        }
        simulation.runFor(ofSeconds(1));
        SimulatedReplica follower = findFollower();

        Runnable restart = follower.beginOutage(SimulatedMachine::crash);
        follower.getMachine().getStorage().eraseStateStore();
        restart.run();
        waitUntilReady(participant);

        Set<String> excludedClassNames =
                Set.of(BlockArchive.class.getName(), ArchiveRepair.class.getName(), RaftReplicatedLog.class.getName());
        assertThat(RetainedSize.estimateBytes(follower.getHistory(), excludedClassNames))
                .isLessThan(terms.getSerializedSize());
    }
}
