package dev.troth.testkit.simulation.federation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.ledger.Protobufs;
import dev.troth.node.group.GroupChannel;
import dev.troth.proto.GroupReport;
import dev.troth.proto.ReplicaRole;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A replica restarts beside a dead member, and so waits to join its group. */
class WaitingReplicaStreamTest extends TwoOrganizationScenario {
    @Test
    void sendsCertifiedMessagesThatTheLeaderlessMemberLacks() {
        assertRestartedReplicaSendsMessages();
    }

    @Test
    void sendsCertifiedMessagesThatALeaderlessMemberOfRelease040Lacks() {
        simulation
                .getNetwork()
                .setFrameInterceptor((sender, receiver, frame) -> List.of(
                        sender.getOrganizationId().equals(receiver.getOrganizationId())
                                ? convertReportToRelease040(frame)
                                : frame));

        assertRestartedReplicaSendsMessages();
    }

    /** Removes the fields that release 0.4.0 neither sends nor reads. */
    private static ByteString convertReportToRelease040(ByteString frame) {
        if (frame.byteAt(0) != GroupChannel.PEER_STATUS.getCode()) {
            return frame;
        }
        GroupReport report = Protobufs.parseTrusted(GroupReport.parser(), frame.substring(1), "report").toBuilder()
                .clearLeaderless()
                .clearUnconfirmed()
                .clearTerm()
                .clearCertifiedTimeMillis()
                .build();
        return frame.substring(0, 1).concat(report.toByteString());
    }

    private void assertRestartedReplicaSendsMessages() {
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
