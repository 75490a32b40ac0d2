package dev.troth.testkit.simulation.federation;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.health.LeaderDrain;
import dev.troth.node.replication.LogOptions;
import dev.troth.proto.ReplicaRole;
import dev.troth.testkit.simulation.Profile;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a replica does on SIGTERM. */
class LeaderDrainTest extends TwoOrganizationScenario {
    LeaderDrainTest() {
        super(List.of(LogOptions.DEFAULT));
    }

    @Override
    Profile getProfile() {
        return Profile.PRODUCTION;
    }

    @Test
    void leaderExitsOnlyAfterItsSuccessorLeads() {
        SimulatedReplica leader = participant.findLeader();

        var _ = leader.terminate();
        for (int millis = 0; millis < 100 && leader.getMachine().isRunning(); millis++) {
            simulation.runFor(ofMillis(1));
        }

        assertThat(leader.getMachine().isRunning()).isFalse();
        assertThat(participant.getReplicas())
                .anyMatch(replica ->
                        !replica.equals(leader) && replica.getStatus().getRole() == ReplicaRole.REPLICA_ROLE_LEADER);
    }

    @Test
    void followerExitsAtOnceWithoutAnElection() {
        long term = participant.findLeader().getStatus().getTerm();
        SimulatedReplica follower = findFollower();

        var _ = follower.terminate();
        simulation.runFor(ofMillis(5));
        assertThat(follower.getMachine().isRunning()).isFalse();

        simulation.runFor(LeaderDrain.TIMEOUT);
        assertThat(participant.findLeader().getStatus().getTerm()).isEqualTo(term);
    }

    @Test
    void leaderWithoutASuccessorExitsWithinTheTimeout() {
        SimulatedReplica leader = participant.findLeader();
        participant.getMachines().stream()
                .filter(machine -> !machine.equals(leader.getMachine()))
                .forEach(SimulatedMachine::losePower);

        var _ = leader.terminate();
        simulation.runFor(LeaderDrain.TIMEOUT.plusMillis(10));

        assertThat(leader.getMachine().isRunning()).isFalse();
    }
}
