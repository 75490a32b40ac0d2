package dev.troth.testkit.simulation.federation;

import static dev.troth.ledger.archive.BlockArchive.DIRECTORY_NAME;
import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.archive.SpareBlocks;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
        // The first block after the longest checkpoint interval is a checkpoint.
        simulation.runFor(ofSeconds(7));
        appendBlocks(1);
        simulation.runFor(ofSeconds(1));
        List<ArchivedBlock> expectedBlocks = LongStream.rangeClosed(firstHeight, participant.getCertifiedHeight())
                .mapToObj(damaged.getHistory()::readBlock)
                .toList();

        getReplica(2).decommission();
        List<Runnable> restarts =
                List.of(damaged.beginOutage(SimulatedMachine::crash), lagging.beginOutage(SimulatedMachine::crash));
        assertThat(storage.openDisk(SpareBlocks.DIRECTORY_NAME).listFiles()).isEmpty();
        if (damagesWholeTail) {
            try (DiskFile file = storage.openDisk(DIRECTORY_NAME).open(SEGMENT_NAME)) {
                file.truncate(position);
                file.sync();
            }
        } else {
            storage.corruptByte(DIRECTORY_NAME, SEGMENT_NAME, position + 100);
        }
        restarts.forEach(Runnable::run);
        simulation.runFor(ofSeconds(2));
        for (SimulatedReplica replica : participant.getReplicas()) {
            var _ = send(replica, service -> service.declareDiskIntact(ADMIN, replica.signDiskIntact("one is gone")));
        }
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
