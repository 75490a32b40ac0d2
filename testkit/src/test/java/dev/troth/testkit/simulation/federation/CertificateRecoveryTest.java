package dev.troth.testkit.simulation.federation;

import static dev.troth.ledger.archive.BlockArchive.DIRECTORY_NAME;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.archive.RedundantBlockStore;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ArchivedBlock;
import dev.troth.protocol.ApiException;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One replica is gone, one has damaged blocks below its checkpoint, and the third has them only in its Raft log. */
class CertificateRecoveryTest extends ArchiveDamageScenario {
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
            // The lagging replica has not archived these blocks, so they have spare copies, which would repair them.
            DiskFaults.deleteFiles(storage, RedundantBlockStore.DIRECTORY_NAME);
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
}
