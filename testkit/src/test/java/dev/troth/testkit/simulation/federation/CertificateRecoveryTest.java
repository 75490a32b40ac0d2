package dev.troth.testkit.simulation.federation;

import static dev.troth.ledger.archive.BlockArchive.DIRECTORY_NAME;
import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.ArchivedBlocks;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.archive.SpareBlocks;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.key.KeyHistory;
import dev.troth.node.history.BlockHistory;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.protocol.ApiException;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One replica is gone, one has damaged blocks below its checkpoint, and the third has them only in its Raft log. */
class CertificateRecoveryTest extends TwoOrganizationScenario {
    private static final String SEGMENT_NAME = "blocks-0000000000000000001.log";

    private int resourceCount;

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void certifiesBlocksAgainWhoseLastCertificatesAreDamaged(boolean damagesWholeTail, boolean rotatesKeys)
            throws VerificationException {
        if (rotatesKeys) {
            rotateKeys();
        }
        simulation.runFor(ofSeconds(3));
        SimulatedReplica damaged = getReplica(0);
        SimulatedReplica lagging = getReplica(1);
        SimulatedStorage storage = damaged.getMachine().getStorage();
        long firstHeight = participant.getCertifiedHeight() + 1;
        long position = getArchiveSize(storage);
        lagging.getMachine().stallThreads("archive"::equals, ofSeconds(60));
        appendBlocks(3);
        appendCheckpoint();
        List<ArchivedBlock> expectedBlocks = LongStream.rangeClosed(firstHeight, participant.getCertifiedHeight())
                .mapToObj(damaged.getHistory()::readBlock)
                .toList();

        restartWithoutThirdReplica(() -> {
            assertThat(storage.openDisk(SpareBlocks.DIRECTORY_NAME).listFiles()).isEmpty();
            if (damagesWholeTail) {
                truncateArchive(storage, position);
            } else {
                storage.corruptByte(DIRECTORY_NAME, SEGMENT_NAME, position + 100);
            }
        });
        waitUntilReady(participant);
        appendBlocks(1);
        simulation.runFor(ofSeconds(1));

        for (SimulatedReplica replica : participant.getReplicas()) {
            BlockArchive archive =
                    BlockArchive.openReadOnly(replica.getMachine().getStorage().openDisk(DIRECTORY_NAME));
            for (int index = 0; index < expectedBlocks.size(); index++) {
                ArchivedBlock expected = expectedBlocks.get(index);
                ArchivedBlock actual = archive.read(firstHeight + index);
                assertThat(Certificates.verify(
                                SimulatedFederation.ID,
                                participant.getId(),
                                participant.getKeySet(),
                                actual.getCertificate()))
                        .isEqualTo(Certificates.getTrustedHeader(expected.getCertificate()));
                assertThat(actual.toBuilder()
                                .setCertificate(expected.getCertificate())
                                .build())
                        .isEqualTo(expected);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairsABlockOfAnEndedKeyEpoch(boolean deletesKeys) throws VerificationException {
        simulation.runFor(ofSeconds(3));
        SimulatedReplica lagging = getReplica(1);
        SimulatedStorage storage = getReplica(0).getMachine().getStorage();
        long intactHeight = participant.getCertifiedHeight();
        long position = getArchiveSize(storage);
        lagging.getMachine().stallThreads("archive"::equals, ofSeconds(60));
        // The home gets the damaged block's message only after the repair.
        disconnectOrganizations();
        call(participant.findLeader(), openRound("round", 1, ofMinutes(30)));
        rotateKeys();
        appendCheckpoint();

        restartWithoutThirdReplica(() -> {
            storage.corruptByte(DIRECTORY_NAME, SEGMENT_NAME, position + 100);
            if (deletesKeys) {
                participant.deleteOldestKeys();
            }
            simulation.getNetwork().setFrameInterceptor((_, _, frame) -> List.of(frame));
        });
        simulation.runFor(ofSeconds(60));

        assertThat(lagging.getStatus().getCertifiedHeight()).isGreaterThan(intactHeight);
        assertArchivesAreComplete();
    }

    @Test
    void repairsABlockThatIsDamagedBelowBothCheckpoints() throws VerificationException {
        simulation.runFor(ofSeconds(3));
        long height = participant.getCertifiedHeight() + 1;
        Runnable damage = prepareDamageOfNextBlock();
        appendBlocks(3);
        appendCheckpoint();

        restartWithoutThirdReplica(damage);
        for (SimulatedReplica replica : participant.getReplicas()) {
            assertThatThrownBy(() -> replica.getHistory().readBlock(height)).isInstanceOf(ApiException.class);
        }
        simulation.runFor(ofSeconds(60));

        assertArchivesAreComplete();
    }

    /** No slice ends with a linked certificate, and release 0.3.0 verifies none. */
    @Test
    void signsARebuiltBlockThatHasTheLastMessageOfAStream() {
        simulation.runFor(ofSeconds(3));
        long height = participant.getCertifiedHeight() + 1;
        Runnable damage = prepareDamageOfNextBlock();
        disconnectOrganizations();
        call(participant.findLeader(), openRound("round", 1, ofMinutes(30)));
        assertThat(participant.findLeader().getHistory().readBlock(height).getOutgoingList())
                .isNotEmpty();
        appendCheckpoint();

        restartWithoutThirdReplica(() -> {
            damage.run();
            simulation.getNetwork().setFrameInterceptor((_, _, frame) -> List.of(frame));
        });
        simulation.runFor(ofSeconds(60));

        assertThat(home.findLeader().getStatus().getPeers(0).getReceivedCount())
                .isEqualTo(participant.findLeader().getStatus().getPeers(0).getSentCount());
        for (SimulatedReplica replica : participant.getReplicas()) {
            assertThat(replica.getHistory().readBlock(height).getCertificate().getLaterHeadersList())
                    .isEmpty();
        }
    }

    /** With 300 blocks, the headers that wait for a certificate reach no intact block. */
    @ParameterizedTest
    @ValueSource(ints = {3, 300, 600})
    void repairsALongRunOfBlocks(int blockCount) throws VerificationException {
        simulation.runFor(ofSeconds(3));
        SimulatedReplica lagging = getReplica(1);
        SimulatedStorage storage = getReplica(0).getMachine().getStorage();
        long intactHeight = participant.getCertifiedHeight();
        long position = getArchiveSize(storage);
        lagging.getMachine().stallThreads("archive"::equals, ofMinutes(10));
        appendBlocks(blockCount);
        appendCheckpoint();

        restartWithoutThirdReplica(() -> {
            truncateArchive(storage, position);
        });
        simulation.runFor(ofSeconds(60));

        assertThat(lagging.getStatus().getCertifiedHeight()).isGreaterThan(intactHeight);
        assertArchivesAreComplete();
    }

    private void assertArchivesAreComplete() throws VerificationException {
        assertThat(participant.getReplicas())
                .allSatisfy(replica ->
                        assertThat(replica.getStatus().getWaitReason()).isEmpty());
        appendBlocks(1);
        simulation.runFor(ofSeconds(1));
        for (SimulatedReplica replica : participant.getReplicas()) {
            BlockHistory history = replica.getHistory();
            KeyHistory keys = KeyHistory.verify(
                    history.getChainState().getInboxState().getFederation(),
                    participant.getId(),
                    history.getKeyHistory(participant.getId()));
            ByteString previousHash = Hashes.ZERO;
            for (long height = 1; height <= participant.getCertifiedHeight(); height++) {
                ArchivedBlock block = history.readBlock(height);
                BlockHeader header = keys.verifyCertificate(block.getCertificate());
                ArchivedBlocks.verifyContent(block, header);
                assertThat(header.getPreviousHash()).isEqualTo(previousHash);
                previousHash = Hashes.hashHeader(block.getCertificate().getHeader());
            }
        }
        assertThat(home.findLeader().getStatus().getPeers(0).getReceivedCount())
                .isEqualTo(participant.findLeader().getStatus().getPeers(0).getSentCount());
    }

    private Runnable prepareDamageOfNextBlock() {
        List<Runnable> faults = new ArrayList<>();
        for (SimulatedReplica replica : participant.getReplicas().subList(0, 2)) {
            SimulatedStorage storage = replica.getMachine().getStorage();
            long position = getArchiveSize(storage);
            faults.add(() -> storage.corruptByte(DIRECTORY_NAME, SEGMENT_NAME, position + 100));
        }
        return () -> faults.forEach(Runnable::run);
    }

    private void disconnectOrganizations() {
        simulation
                .getNetwork()
                .setFrameInterceptor((from, to, frame) ->
                        from.getOrganizationId().equals(to.getOrganizationId()) ? List.of(frame) : List.of());
    }

    private void restartWithoutThirdReplica(Runnable damage) {
        getReplica(2).decommission();
        List<Runnable> restarts = participant.getReplicas().stream()
                .map(replica -> replica.beginOutage(SimulatedMachine::crash))
                .toList();
        damage.run();
        restarts.forEach(Runnable::run);
        simulation.runFor(ofSeconds(2));
        for (SimulatedReplica replica : participant.getReplicas()) {
            var _ = send(replica, service -> service.declareDiskIntact(ADMIN, replica.signDiskIntact("one is gone")));
        }
    }

    private static void truncateArchive(SimulatedStorage storage, long position) {
        try (DiskFile file = storage.openDisk(DIRECTORY_NAME).open(SEGMENT_NAME)) {
            file.truncate(position);
            file.sync();
        }
    }

    private void appendCheckpoint() {
        // The first block after the longest checkpoint interval is a checkpoint.
        simulation.runFor(ofSeconds(7));
        appendBlocks(1);
        simulation.runFor(ofSeconds(1));
    }

    private void rotateKeys() {
        KeySet.Builder builder = participant.getKeySet().toBuilder().setEpoch(1);
        for (Member.Builder member : builder.getMembersBuilderList()) {
            member.setPublicKey(participant.generateKey(member.getId()).getPublicKey());
        }
        KeySet next = builder.build();
        call(participant.findLeader(), service -> service.changeKeySet(ADMIN, next));
        participant.setKeySet(next);
    }

    private void appendBlocks(int blockCount) {
        for (int index = 0; index < blockCount; index++) {
            call(participant.findLeader(), putResource("plant-" + resourceCount++));
        }
    }

    private static long getArchiveSize(SimulatedStorage storage) {
        try (DiskFile file = storage.openDisk(DIRECTORY_NAME).open(SEGMENT_NAME)) {
            return file.getSize();
        }
    }
}
