package dev.troth.testkit.simulation.federation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.ReplicaRole;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A replica restarts beside a dead member, and so waits to join its group. */
class WaitingReplicaStreamTest extends TwoOrganizationScenario {
    @Test
    void sendsCertifiedMessagesThatTheLeaderlessMemberLacks() {
        SimulatedReplica leader = home.findLeader();
        List<SimulatedReplica> followers = home.getReplicas().stream()
                .filter(replica -> !replica.equals(leader))
                .toList();
        SimulatedReplica holder = followers.getFirst();
        simulation.getNetwork().isolate(List.of(leader.getMachine(), holder.getMachine()));
        call(leader, openRound("round", 1, ofSeconds(500)));
        simulation.runFor(ofSeconds(2));
        long sentCount =
                Objects.requireNonNull(holder.getHistory().getChainState()).getSentCount(participant.getId());
        assertThat(getReceivedCount()).isLessThan(sentCount);

        home.getReplicas().forEach(replica -> simulation.getNetwork().resetConnections(replica.getMachine()));
        var _ = leader.beginOutage(SimulatedMachine::crash);
        holder.beginOutage(SimulatedMachine::crash).run();
        simulation.getNetwork().heal();
        // The holder hears the other member before a peer subscribes.
        simulation
                .getNetwork()
                .isolate(followers.stream().map(SimulatedReplica::getMachine).toList());
        simulation.runFor(ofSeconds(5));
        simulation.getNetwork().heal();
        simulation.runFor(ofSeconds(15));

        assertThat(holder.getStatus().getRole()).isEqualTo(ReplicaRole.REPLICA_ROLE_RECOVERING);
        assertThat(followers.getLast().getStatus().getCertifiedHeight())
                .isLessThan(holder.getStatus().getCertifiedHeight());
        assertThat(getReceivedCount()).isGreaterThanOrEqualTo(sentCount);
    }

    private long getReceivedCount() {
        return Objects.requireNonNull(participant.findLeader().getHistory().getChainState())
                .getInboxState()
                .getReceivedCount(home.getId());
    }
}
