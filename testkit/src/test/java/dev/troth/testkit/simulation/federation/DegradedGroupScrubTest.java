package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.ScrubArchiveRequest;
import dev.troth.testkit.simulation.SimulatedStorage;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class DegradedGroupScrubTest extends TwoOrganizationScenario {
    /** An expected failure: the running replica has every block, so it could rewrite its log and keep the majority. */
    @Test
    @Tag("known-issue")
    void scrubOfADamagedRaftLogStopsAGroupWithADeadMember() {
        SimulatedReplica damaged = getReplica(1);
        getReplica(2).decommission();
        simulation.runFor(ofSeconds(10));
        call(participant.findLeader(), putResource("late"));
        simulation.runFor(ofSeconds(3));
        SimulatedStorage storage = damaged.getMachine().getStorage();
        storage.openDisk("raft").listFiles().forEach(name -> storage.corruptDeviceByte("raft", name, 9));
        damaged.markLogDamaged();

        var _ = send(damaged, service -> service.scrubArchive(ADMIN, ScrubArchiveRequest.getDefaultInstance()));
        simulation.runFor(ofSeconds(60));

        assertThat(damaged.getStatus().getWaitReason()).contains("log is corrupt", "--accept-data-loss");
        assertThat(getReplica(0).getStatus().getReady()).isFalse();
    }
}
