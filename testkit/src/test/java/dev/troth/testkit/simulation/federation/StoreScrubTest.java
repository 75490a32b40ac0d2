package dev.troth.testkit.simulation.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.archive.StoreScrub;
import dev.troth.ledger.store.MirroredStore;
import dev.troth.proto.ArchiveStatus;
import dev.troth.proto.ArchivedBlock;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A scrub passes only if each of two distinct stores has every offloaded segment. */
class StoreScrubTest extends OffloadScenario {
    @BeforeEach
    void offloadSegments() {
        configureStores();
        waitUntilOffloaded();
    }

    @Test
    void failsIfAStoreIsReplacedByAnotherNameOfTheRemainingOne() {
        configureStores(Duration.ZERO, List.of(firstStore, firstStore));

        ArchiveStatus status = scrubArchive(getReplica(0));

        assertThat(status.getScrubComplete()).isFalse();
        assertThat(status.getStoreError()).contains("the same storage as another configured store");
    }

    @Test
    void adoptsTheUploadOfARestoredSegmentThatEveryStoreHasLost() {
        SimulatedReplica restored = participant.findLeader();
        ArchivedBlock expected = restored.getHistory().readBlock(2);
        restoreBackupBesideEmptyStores(restored);
        simulation.runUntil("it has uploaded", () -> restored.getHistory().isOffloaded(1), Duration.ofMinutes(11));

        participant.getReplicas().forEach(this::scrubArchive);
        simulation.runFor(Duration.ofSeconds(15));

        for (SimulatedReplica replica : participant.getReplicas()) {
            ArchiveStatus status = scrubArchive(replica);
            assertThat(status.getStoreError()).isEmpty();
            assertThat(status.getScrubComplete()).isTrue();
            assertThat(replica.getHistory().readBlock(2).getBlock()).isEqualTo(expected.getBlock());
        }
    }

    @Test
    void uploadsALostSegmentFromARestoredFollower() {
        // It restarts last, so another replica leads.
        SimulatedReplica restored = getReplica(2);
        restoreBackupBesideEmptyStores(restored);

        simulation.runFor(Duration.ofMinutes(9));
        assertThat(restored.getHistory().isOffloaded(1)).isFalse();
        simulation.runFor(Duration.ofMinutes(2));

        assertThat(participant.findLeader()).isNotEqualTo(restored);
        assertThat(listFiles(restored, ".manifest")).isNotEmpty();
        assertThat(restored.getHistory().isOffloaded(1)).isTrue();
    }

    private void restoreBackupBesideEmptyStores(SimulatedReplica restored) {
        List<ArchivedBlock> backup = LongStream.rangeClosed(1, participant.getCertifiedHeight())
                .mapToObj(restored.getHistory()::readBlock)
                .toList();
        firstStore.objects.clear();
        secondStore.objects.clear();
        Runnable restart = restored.beginOutage(SimulatedMachine::crash);
        SimulatedStorage storage = restored.getMachine().getStorage();
        storage.erase();
        try (var archive = BlockArchive.open(storage.openDisk(BlockArchive.DIRECTORY_NAME), BLOCKS_PER_SEGMENT)) {
            backup.forEach(archive::append);
            archive.sync();
        }
        restart.run();
        waitUntilReady(participant);
        restartReplicas();
    }

    @Test
    void repeatsASegmentWhoseManifestWasUnreadableOnce() {
        SimulatedReplica replica = findFollower();
        var _ = replica.beginOutage(SimulatedMachine::crash);
        SimulatedStorage storage = replica.getMachine().getStorage();
        var emptyStore = new SimulatedObjectStore("empty");
        String manifestName = listFiles(replica, ".manifest").getFirst();
        try (var archive = BlockArchive.open(storage.openDisk(BlockArchive.DIRECTORY_NAME), BLOCKS_PER_SEGMENT)) {
            var scrub = new StoreScrub(archive, new MirroredStore(List.of(firstStore, emptyStore), "org-2"), "test");
            storage.openDisk(BlockArchive.DIRECTORY_NAME).rename(manifestName, "hidden");
            assertThatThrownBy(scrub::verifyNextObject).hasMessageContaining(manifestName);

            storage.openDisk(BlockArchive.DIRECTORY_NAME).rename("hidden", manifestName);
            while (scrub.verifyNextObject()) {
                assertThat(scrub.getLostBlockCount()).isZero();
            }
        }

        assertThat(emptyStore.objects.keySet()).anyMatch(key -> key.contains("0000000000000000001"));
    }
}
