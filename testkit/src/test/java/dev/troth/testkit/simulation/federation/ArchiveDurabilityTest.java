package dev.troth.testkit.simulation.federation;

import static dev.troth.ledger.archive.BlockArchive.DIRECTORY_NAME;
import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.archive.RedundantBlockStore;
import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.ScrubArchiveRequest;
import dev.troth.protocol.ApiException;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replica that is ready holds its archive's blocks on the device, in files that have names. */
class ArchiveDurabilityTest extends TwoOrganizationScenario {
    private static final String SEGMENT_NAME = "blocks-0000000000000000001.log";

    private SimulatedReplica follower;
    private SimulatedStorage storage;
    private int resourceCount;

    @BeforeEach
    void selectFollower() {
        appendBlocks(10);
        simulation.runFor(ofSeconds(3));
        follower = findFollower();
        storage = follower.getMachine().getStorage();
    }

    @Test
    void writesTheBlocksOfAFailedSyncAgain() {
        storage.setFailingSyncs(DIRECTORY_NAME::equals);
        call(participant.findLeader(), putResource("large", createLargeTerms().toBuilder()));
        simulation.runUntil("the replica halts", () -> !follower.getMachine().isRunning(), ofSeconds(5));
        storage.setFailingSyncs(_ -> false);
        waitUntilReady(participant);
        appendBlocks(3);
        simulation.runFor(ofSeconds(1));

        assertStoredOnDevice(participant.getCertifiedHeight());
    }

    @Test
    void aScrubRepairsDamageThatThePageCacheHides() {
        storage.corruptDeviceByte(DIRECTORY_NAME, SEGMENT_NAME, 100);

        assertScrubPasses();

        assertStoredOnDevice(participant.getCertifiedHeight());
    }

    @Test
    void aScrubRestoresTheDeletedLastSegment() {
        openDisk().delete(SEGMENT_NAME);

        assertScrubPasses();

        assertStoredOnDevice(participant.getCertifiedHeight());
    }

    @Test
    void isNotReadyUntilAnInterruptedRepairHasEnded() {
        appendBlocks(300);
        simulation.runFor(ofSeconds(10));
        appendBlocks(1);
        simulation.runFor(ofSeconds(1));
        long height = participant.getCertifiedHeight();
        Runnable restart = follower.beginOutage(SimulatedMachine::crash);
        try (DiskFile file = openDisk().open(SEGMENT_NAME)) {
            file.truncate(0);
            file.sync();
            restart.run();
            simulation.runUntil("the repair has started", () -> file.getSize() > 0, ofSeconds(10));
        }

        follower.beginOutage(SimulatedMachine::crash).run();
        waitUntilReady(participant);

        assertStoredOnDevice(height - 1);
    }

    @Test
    void repairsAnUnreadableSectorAndRestartsBesideIt() {
        appendBlocks(50);
        simulation.runFor(ofSeconds(1));
        storage.setUnreadablePosition(DIRECTORY_NAME, SEGMENT_NAME, 10);

        assertThatThrownBy(() -> follower.getHistory().readBlock(1)).isInstanceOf(ApiException.class);
        assertThat(follower.getStatus().getReady()).isFalse();
        waitUntilReady(participant);
        follower.beginOutage(SimulatedMachine::crash).run();
        waitUntilReady(participant);

        assertStoredOnDevice(participant.getCertifiedHeight());
    }

    @Test
    void forgetsATransientReadErrorWithoutAnotherCopy() {
        participant.getReplicas().stream()
                .filter(replica -> !replica.equals(follower))
                .forEach(replica -> replica.beginOutage(SimulatedMachine::crash));
        storage.setUnreadablePosition(DIRECTORY_NAME, SEGMENT_NAME, 10);
        assertThatThrownBy(() -> follower.getHistory().readBlock(1)).isInstanceOf(ApiException.class);
        storage.setUnreadablePosition(DIRECTORY_NAME, SEGMENT_NAME, -1);

        simulation.runFor(ofSeconds(1));

        assertThat(follower.getStatus().getDamagedBlockCount()).isZero();
    }

    @Test
    void aRebuiltReplicaIsReadyOnlyOnceItsFetchedBlocksAreDurable() {
        SimulatedReplica leader = participant.findLeader();
        List<SimulatedReplica> followers = participant.getReplicas().stream()
                .filter(replica -> !replica.equals(leader))
                .toList();
        Runnable restartLagging = followers.getFirst().beginOutage(SimulatedMachine::crash);
        appendBlocks(70);
        simulation.runFor(ofSeconds(1));
        appendBlocks(70);
        long height = participant.getCertifiedHeight();
        Runnable restartRebuilt = followers.getLast().beginOutage(SimulatedMachine::crash);
        followers.getLast().getMachine().getStorage().erase();
        restartLagging.run();
        restartRebuilt.run();
        waitUntilReady(participant);

        List<Runnable> restarts = participant.getReplicas().stream()
                .map(replica -> replica.beginOutage(SimulatedMachine::losePower))
                .toList();
        leader.getMachine().getStorage().erase();
        restarts.forEach(Runnable::run);
        waitUntilReady(participant);

        assertThat(leader.getStatus().getCertifiedHeight()).isGreaterThanOrEqualTo(height);
    }

    @Test
    void aBlockThatAMemberHasMissedSurvivesAFlippedBitAndALostDisk() {
        SimulatedReplica leader = participant.findLeader();
        SimulatedReplica lagging = participant.getReplicas().stream()
                .filter(replica -> !replica.equals(leader) && !replica.equals(follower))
                .findFirst()
                .orElseThrow();
        assertThat(storage.openDisk(RedundantBlockStore.DIRECTORY_NAME).listFiles())
                .isEmpty();
        Runnable restartLagging = lagging.beginOutage(SimulatedMachine::crash);
        long position;
        try (DiskFile file = openDisk().open(SEGMENT_NAME)) {
            position = file.getSize() + 100;
        }
        for (int index = 0; index < 3; index++) {
            appendBlocks(70);
            simulation.runFor(ofSeconds(3));
        }
        long height = participant.getCertifiedHeight();

        storage.corruptByte(DIRECTORY_NAME, SEGMENT_NAME, position);
        Runnable restartLeader = leader.beginOutage(SimulatedMachine::crash);
        leader.getMachine().getStorage().erase();
        follower.beginOutage(SimulatedMachine::losePower).run();
        restartLeader.run();
        restartLagging.run();
        waitUntilReady(participant);

        assertStoredOnDevice(height);
        simulation.runFor(ofSeconds(5));
        assertThat(storage.openDisk(RedundantBlockStore.DIRECTORY_NAME).listFiles())
                .isEmpty();
    }

    @Test
    void aBlockThatOnlyTheLeaderHasArchivedSurvivesSnapshotsAndTheLossOfThatDisk() {
        SimulatedReplica leader = participant.findLeader();
        List<SimulatedReplica> followers = participant.getReplicas().stream()
                .filter(replica -> !replica.equals(leader))
                .toList();
        followers.forEach(replica -> replica.getMachine().stallThreads("archive"::equals, ofSeconds(60)));
        appendBlocks(1);
        long height = participant.getCertifiedHeight();
        simulation.runFor(ofMillis(300));
        for (SimulatedReplica lagging : followers) {
            simulation.getNetwork().isolate(List.of(lagging.getMachine()));
            appendBlocks(80);
            simulation.getNetwork().resetConnections(lagging.getMachine());
            simulation.getNetwork().heal();
            simulation.runUntil(
                    "the follower has installed a snapshot",
                    () -> lagging.getStatus().getCertifiedHeight() >= participant.getCertifiedHeight(),
                    ofSeconds(10));
        }

        List<Runnable> restarts = participant.getReplicas().stream()
                .map(replica -> replica.beginOutage(SimulatedMachine::losePower))
                .toList();
        leader.getMachine().getStorage().erase();
        restarts.forEach(Runnable::run);

        waitUntilReady(participant);
        simulation.runFor(ofSeconds(60));
        assertStoredOnDevice(height);
    }

    @Test
    void replacesARestoredBlockThatDiffersFromItsExecution() {
        ArchivedBlock expected = follower.getHistory().readBlock(2);
        Runnable restart = follower.beginOutage(SimulatedMachine::crash);
        storage.eraseStateStore();
        try (BlockArchive archive = BlockArchive.open(openDisk())) {
            archive.repair(2, expected.toBuilder().addRejectedSliceIndexes(0).build());
        }

        restart.run();
        waitUntilReady(participant);
        simulation.runFor(ofSeconds(1));

        assertThat(BlockArchive.openReadOnly(openDisk()).read(2)).isEqualTo(expected);
    }

    private void appendBlocks(int blockCount) {
        for (int index = 0; index < blockCount; index++) {
            call(participant.findLeader(), putResource("plant-" + resourceCount++));
        }
    }

    private Disk openDisk() {
        return storage.openDisk(DIRECTORY_NAME);
    }

    private void assertScrubPasses() {
        var request = ScrubArchiveRequest.newBuilder().setMaxAgeMillis(60_000).build();
        call(follower, service -> service.scrubArchive(ADMIN, request));
        simulation.runFor(ofSeconds(10));
        ReplicaStatus status = call(follower, service -> service.scrubArchive(ADMIN, request));
        assertThat(status.getArchive().getScrubComplete()).isTrue();
        assertThat(status.getWaitReason()).isEmpty();
    }

    private void assertStoredOnDevice(long lastHeight) {
        storage.evictPageCache();
        BlockArchive archive = BlockArchive.openReadOnly(openDisk());
        for (long height = 1; height <= lastHeight; height++) {
            assertThat(archive.read(height).getBlock())
                    .isEqualTo(participant
                            .findLeader()
                            .getHistory()
                            .readBlock(height)
                            .getBlock());
        }
    }
}
