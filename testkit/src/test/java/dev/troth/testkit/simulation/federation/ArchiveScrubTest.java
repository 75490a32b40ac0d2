package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.ledger.archive.BlockArchive;
import dev.troth.node.runtime.StateFiles;
import dev.troth.proto.ArchiveStatus;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.ScrubArchiveRequest;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Damage that no read has found must not pass for a copy when a disk is about to be erased. */
class ArchiveScrubTest extends TwoOrganizationScenario {
    @BeforeEach
    void waitUntilArchived() {
        simulation.runFor(ofSeconds(3));
    }

    @Test
    void reportsDamageUntilTheLastCopyReturnsAndThenSurvivesItsErasure() {
        Runnable restart = getReplica(2).beginOutage(SimulatedMachine::crash);
        // If that replica led, its successor adds a block.
        waitUntilArchived();
        damageFirstBlock(getReplica(0));
        damageFirstBlock(getReplica(1));

        for (int index = 0; index < 2; index++) {
            ReplicaStatus status = runScrub(getReplica(index));
            assertThat(status.getArchive().getDamagedBlockCount()).isPositive();
            assertThat(status.getReady()).isFalse();
            assertThat(status.getWaitReason()).contains("archive", "height=1");
            assertThat(getReplica(index).getService().isServing()).isTrue();
        }

        restart.run();
        waitUntilReady(participant);
        assertThat(runScrub(getReplica(0)).getArchive().getDamagedBlockCount()).isZero();
        restart = getReplica(2).beginOutage(SimulatedMachine::crash);
        getReplica(2).getMachine().getStorage().erase();
        restart.run();
        waitUntilReady(participant);
        assertThat(getReplica(2).getHistory().readBlock(1).hasCertificate()).isTrue();
    }

    @Test
    void aPassThatIsOlderThanTheRequestDoesNotCount() {
        assertThat(runScrub(getReplica(0)).getReady()).isTrue();
        participant.getReplicas().forEach(this::damageFirstBlock);
        assertThat(requestScrub(getReplica(0), ofMinutes(1)).getArchive().getScrubComplete())
                .isTrue();

        assertThat(runScrub(getReplica(0)).getArchive().getDamagedBlockCount()).isPositive();
    }

    @Test
    void theBackgroundPassFindsDamageWithoutARequest() {
        participant.getReplicas().forEach(this::damageFirstBlock);

        // The replicas then rebuild the block, so the damage shows only for a while.
        Set<SimulatedReplica> reportingReplicas = new HashSet<>();
        for (int seconds = 0; seconds < ofMinutes(11).toSeconds(); seconds += 10) {
            simulation.runFor(ofSeconds(10));
            participant.getReplicas().stream()
                    .filter(replica -> replica.getStatus().getWaitReason().contains("archive is damaged"))
                    .forEach(reportingReplicas::add);
        }

        assertThat(reportingReplicas).containsAll(participant.getReplicas());
    }

    @Test
    void reportsADamagedStateFileUntilAPassFindsNone() {
        Set<String> damagedNames = new HashSet<>(Set.of("second.sst"));
        getReplica(0).getMachine().setStateFiles(new StateFiles() {
            @Override
            public List<String> listFileNames() {
                return List.of("first.sst", "second.sst");
            }

            @Override
            public long verifyFile(String name) throws IOException {
                if (damagedNames.contains(name)) {
                    throw new IOException("block checksum mismatch");
                }
                return 1 << 20;
            }
        });

        ReplicaStatus status = runScrub(getReplica(0));
        assertThat(status.getReady()).isFalse();
        assertThat(status.getWaitReason()).contains("state store is damaged in file=second.sst");
        assertThat(getReplica(0).getService().isServing()).isTrue();

        getReplica(0).beginOutage(SimulatedMachine::crash).run();
        simulation.runFor(ofSeconds(10));
        assertThat(getReplica(0).getStatus().getWaitReason()).contains("state store is damaged in file=second.sst");

        damagedNames.clear();
        status = runScrub(getReplica(0));
        assertThat(status.getReady()).isTrue();
        assertThat(status.getArchive().getScrubbedStateBytes()).isEqualTo(2 << 20);
    }

    @Test
    void refusesANegativeAge() {
        var request = ScrubArchiveRequest.newBuilder().setMaxAgeMillis(-1).build();

        assertRefused(
                getReplica(0), service -> service.scrubArchive(ADMIN, request), ErrorCode.ERROR_CODE_INVALID_ARGUMENT);
    }

    private void damageFirstBlock(SimulatedReplica replica) {
        SimulatedStorage storage = replica.getMachine().getStorage();
        String fileName =
                storage.openDisk(BlockArchive.DIRECTORY_NAME).listFiles().getFirst();
        storage.corruptByte(BlockArchive.DIRECTORY_NAME, fileName, 100);
    }

    private ReplicaStatus runScrub(SimulatedReplica replica) {
        requestScrub(replica, Duration.ZERO);
        simulation.runFor(ofSeconds(3));
        ReplicaStatus status = requestScrub(replica, ofSeconds(4));
        ArchiveStatus archive = status.getArchive();
        assertThat(archive.getScrubComplete()).isTrue();
        assertThat(archive.getScrubbedHeight()).isEqualTo(archive.getDurableHeight());
        return status;
    }

    private ReplicaStatus requestScrub(SimulatedReplica replica, Duration maxAge) {
        var request = ScrubArchiveRequest.newBuilder()
                .setMaxAgeMillis(maxAge.toMillis())
                .build();
        return call(replica, service -> service.scrubArchive(ADMIN, request));
    }
}
