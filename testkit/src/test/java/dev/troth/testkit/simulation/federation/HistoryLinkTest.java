package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.Certificates;
import dev.troth.node.group.GroupChannel;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.ScrubArchiveRequest;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An archive has a block of another history, with valid checksums and content. */
class HistoryLinkTest extends ArchiveDamageScenario {
    private static final long FOREIGN_HEIGHT = 10;

    @BeforeEach
    void createHistory() {
        appendBlocks(20);
        appendCheckpoint();
        appendCheckpoint();
    }

    @Test
    void aScrubReportsTheBrokenLinkAndReplacesNothing() {
        SimulatedReplica replica = findFollower();
        changeArchive(replica, HistoryLinkTest::storeForeignBlock);
        ArchivedBlock foreign = replica.getHistory().readBlock(FOREIGN_HEIGHT);

        startScrub(replica);

        assertThat(replica.getStatus().getReady()).isFalse();
        assertThat(replica.getStatus().getWaitReason()).contains("two histories", "height=" + FOREIGN_HEIGHT);
        assertThat(replica.getHistory().readBlock(FOREIGN_HEIGHT)).isEqualTo(foreign);
        assertThat(participant.findLeader().getStatus().getCompleteCopyCount()).isEqualTo(2);

        replica.beginOutage(SimulatedMachine::crash).run();
        simulation.runFor(ofSeconds(10));
        assertThat(replica.getStatus().getWaitReason()).contains("two histories", "height=" + FOREIGN_HEIGHT);
    }

    /** The correct blocks share one record, as in a segment file that was copied from another replica. */
    @Test
    void aRestartForgetsTheBrokenLinkOnceTheArchiveFileIsReplaced() {
        SimulatedReplica replica = findFollower();
        List<ArchivedBlock> blocks = new ArrayList<>();
        changeArchive(replica, archive -> {
            LongStream.rangeClosed(1, archive.getHeight())
                    .mapToObj(archive::read)
                    .forEach(blocks::add);
            storeForeignBlock(archive);
        });
        startScrub(replica);
        assertThat(replica.getStatus().getWaitReason()).contains("two histories");

        Runnable restart = replica.beginOutage(SimulatedMachine::crash);
        Disk disk = replica.getMachine().getStorage().openDisk(BlockArchive.DIRECTORY_NAME);
        List<String> markerNames = disk.listFiles().stream()
                .filter(name -> name.startsWith("unlinked-"))
                .toList();
        assertThat(markerNames).hasSize(1);
        try (var archive = BlockArchive.open(disk)) {
            LongStream.rangeClosed(blocks.size() + 1L, archive.getHeight())
                    .mapToObj(archive::read)
                    .forEach(blocks::add);
        }
        disk.delete(SEGMENT_NAME);
        try (var archive = BlockArchive.open(disk)) {
            archive.appendAll(blocks);
            archive.sync();
        }
        // Unlike a copy of the file, opening the empty archive has deleted the marker.
        disk.open(markerNames.getFirst()).close();
        restart.run();
        simulation.runFor(ofSeconds(15));

        assertThat(replica.getStatus().getWaitReason()).isEmpty();
        assertThat(replica.getStatus().getReady()).isTrue();
    }

    @Test
    void aRepairRefusesABlockThatDoesNotLinkToItsNeighbors() {
        ArchivedBlock expected = getReplica(2).getHistory().readBlock(FOREIGN_HEIGHT);
        changeArchive(getReplica(1), HistoryLinkTest::storeForeignBlock);
        long[] position = new long[1];
        changeArchive(getReplica(0), archive -> {
            // The block gets a record of its own, and its earlier record is superseded.
            position[0] = getArchiveSize(getReplica(0).getMachine().getStorage());
            archive.repair(FOREIGN_HEIGHT, expected);
        });
        Runnable restart = getReplica(2).beginOutage(SimulatedMachine::crash);
        getReplica(0)
                .getMachine()
                .getStorage()
                .corruptByte(BlockArchive.DIRECTORY_NAME, SEGMENT_NAME, position[0] + 100);

        startScrub(getReplica(0));
        assertThat(getReplica(0).getStatus().getDamagedBlockCount()).isOne();

        restart.run();
        simulation.runFor(ofSeconds(10));
        assertThat(getReplica(0)
                        .getHistory()
                        .readBlock(FOREIGN_HEIGHT)
                        .getCertificate()
                        .getHeader())
                .isEqualTo(expected.getCertificate().getHeader());
    }

    /** The restored archive ends at {@link #FOREIGN_HEIGHT}, and the group is far enough ahead for a state transfer. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aCorrectBackupIsAcceptedAlthoughOneOtherReplicaHasAForeignBlock(int foreignIndex) {
        List<ArchivedBlock> backup = LongStream.rangeClosed(1, FOREIGN_HEIGHT)
                .mapToObj(getReplica(0).getHistory()::readBlock)
                .toList();
        changeArchive(getReplica(foreignIndex), HistoryLinkTest::storeForeignBlock);
        appendBlocks(600);
        appendCheckpoint();
        appendCheckpoint();

        SimulatedReplica replica = getReplica(0);
        Runnable restart = replica.beginOutage(SimulatedMachine::crash);
        SimulatedStorage storage = replica.getMachine().getStorage();
        storage.erase();
        try (var archive = BlockArchive.open(storage.openDisk(BlockArchive.DIRECTORY_NAME))) {
            archive.appendAll(backup);
            archive.sync();
        }
        restart.run();
        waitUntilReady(participant);

        assertThat(replica.getHistory()
                        .readBlock(FOREIGN_HEIGHT)
                        .getCertificate()
                        .getHeader())
                .isEqualTo(backup.getLast().getCertificate().getHeader());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aReplicaWithABrokenLinkSuppliesNoEarlierBlockForExecution(int foreignIndex) {
        changeArchive(getReplica(foreignIndex), HistoryLinkTest::storeForeignBlock);
        startScrub(getReplica(foreignIndex));
        appendBlocks(2_500);
        SimulatedMachine foreignMachine = getReplica(foreignIndex).getMachine();
        simulation
                .getNetwork()
                .setFrameInterceptor(
                        (sender, _, frame) -> sender.getOrganizationId().equals(foreignMachine.getOrganizationId())
                                        && frame.byteAt(0) == GroupChannel.STATE_TRANSFER.getCode()
                                ? List.of()
                                : List.of(frame));

        SimulatedReplica replica = getReplica(0);
        Runnable restart = replica.beginOutage(SimulatedMachine::crash);
        replica.getMachine().getStorage().erase();
        restart.run();

        simulation.runUntil("the replica is ready", () -> replica.getStatus().getReady(), ofSeconds(60));
    }

    private void startScrub(SimulatedReplica replica) {
        call(replica, service -> service.scrubArchive(ADMIN, ScrubArchiveRequest.getDefaultInstance()));
        simulation.runFor(ofSeconds(5));
    }

    private void changeArchive(SimulatedReplica replica, Consumer<BlockArchive> change) {
        Runnable restart = replica.beginOutage(SimulatedMachine::crash);
        try (var archive = BlockArchive.open(replica.getMachine().getStorage().openDisk(BlockArchive.DIRECTORY_NAME))) {
            change.accept(archive);
        }
        restart.run();
        waitUntilReady(participant);
    }

    private static void storeForeignBlock(BlockArchive archive) {
        ArchivedBlock.Builder block = archive.read(FOREIGN_HEIGHT).toBuilder();
        block.getCertificateBuilder()
                .setHeader(Certificates.getTrustedHeader(block.getCertificate()).toBuilder()
                        .setPreviousHash(Hashes.ZERO)
                        .build()
                        .toByteString());
        archive.repair(FOREIGN_HEIGHT, block.build());
    }
}
