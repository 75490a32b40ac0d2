package dev.troth.testkit.simulation.federation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.node.group.GroupChannel;
import dev.troth.proto.GroupReport;
import dev.troth.proto.MemberStatus;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnsupportedMemberTest extends TwoOrganizationScenario {
    @ParameterizedTest
    @ValueSource(strings = {"", "0.2.0"})
    void ignoresAMemberUntilItIsStoppedAndUpgraded(String release) {
        SimulatedReplica follower = findFollower();

        restartAsRelease(follower, release);
        simulation.runFor(ofSeconds(20));
        call(participant.findLeader(), putResource("plant-2"));
        assertThat(follower.getStatus().getReady()).isFalse();
        assertThat(participant.findLeader().getStatus().getMembersList())
                .filteredOn(MemberStatus::getReporting)
                .hasSize(2);

        restartAsRelease(follower, "0.3.0");
        waitUntilReady(participant);
    }

    private void restartAsRelease(SimulatedReplica replica, String release) {
        Runnable restart = replica.beginOutage(SimulatedMachine::crash);
        ByteString prefix = ByteString.copyFrom(new byte[] {(byte) GroupChannel.PEER_STATUS.getCode()});
        ByteString report = prefix.concat(
                GroupReport.newBuilder().setRelease(release).build().toByteString());
        simulation.getNetwork().setFrameInterceptor((from, to, frame) -> {
            boolean isReport = from.equals(replica.getMachine())
                    && to.getOrganizationId().equals(participant.getId())
                    && frame.startsWith(prefix);
            return List.of(isReport ? report : frame);
        });
        restart.run();
    }
}
