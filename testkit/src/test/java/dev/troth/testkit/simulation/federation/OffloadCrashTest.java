package dev.troth.testkit.simulation.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.archive.SegmentAdoption;
import dev.troth.ledger.archive.SegmentUpload;
import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.key.KeyHistory;
import dev.troth.ledger.store.DirectoryStore;
import dev.troth.ledger.store.MirroredStore;
import dev.troth.ledger.store.ObjectStore;
import dev.troth.node.history.BlockHistory;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.SegmentManifest;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.Simulation;
import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Interrupts an upload and a deletion before each change to the archive's disk and to two directory stores. */
class OffloadCrashTest extends ArchiveDamageScenario {
    private static final int BLOCKS_PER_SEGMENT = 4;
    private static final int CHUNK_SIZE = 1_024;
    private static final int SEED_COUNT = 5;
    private static final Set<String> MUTATION_NAMES =
            Set.of("open", "write", "truncate", "sync", "rename", "delete", "syncDirectory");

    enum Crash {
        KILL,
        POWER_LOSS,
        /** The unsynced writes of the killed process are lost only after its successor has finished. */
        KILL_THEN_POWER_LOSS
    }

    private static final class Interruption extends Error {
        private static final long serialVersionUID = 1L;
    }

    private List<ArchivedBlock> blocks;
    private KeyHistory keys;
    private SimulatedMachine machine;
    private RandomGenerator random;
    private long mutationsUntilFault;

    @BeforeEach
    void createBlocks() throws VerificationException {
        appendBlocks(2 * BLOCKS_PER_SEGMENT);
        BlockHistory history = participant.findLeader().getHistory();
        blocks = LongStream.rangeClosed(1, 2 * BLOCKS_PER_SEGMENT + 1)
                .mapToObj(history::readBlock)
                .toList();
        keys = KeyHistory.verify(
                history.getChainState().getInboxState().getFederation(), participant.getId(), List.of());
    }

    @ParameterizedTest
    @EnumSource
    void losesNoBlockAtAnyStep(Crash crash) throws VerificationException {
        int step = 0;
        for (boolean isInterrupted = true; isInterrupted; ) {
            step++;
            for (int seed = 0; seed < (crash == Crash.KILL ? 1 : SEED_COUNT); seed++) {
                createArchive(1_000L * step + seed, blocks);
                isInterrupted = offloadUntilStep(step);
                if (crash == Crash.POWER_LOSS) {
                    machine.losePower();
                }
                assertEveryBlockSurvivesTheLossOfOneStore();

                offloadSegment(openArchive());
                if (crash != Crash.KILL) {
                    machine.losePower();
                }
                assertEveryBlockSurvivesTheLossOfOneStore();
                assertThat(openDisk("archive").listFiles())
                        .filteredOn(name -> name.startsWith("blocks-0000000000000000001"))
                        .containsExactly("blocks-0000000000000000001.manifest");
            }
        }
        assertThat(step).isGreaterThan(60);
    }

    @Test
    void rejectsAStoredSegmentThatIsNotTheCertifiedHistory() {
        assertRejected(block -> block.toBuilder().clearEvents().build(), "events_root");
        assertRejected(
                block -> block.toBuilder()
                        .setCertificate(block.getCertificate().toBuilder().clearSignatures())
                        .build(),
                "signature");
        assertRejected(block -> block.toBuilder().addRejectedSliceIndexes(0).build(), "differs from the local one");

        createArchive(1, blocks);
        BlockArchive archive = openArchive();
        var adoption = new SegmentAdoption(archive, openStores(), uploadSegment(archive), keys, getPreviousHash(4));
        assertThatThrownBy(() -> adoption.verifyBlocks(Long.MAX_VALUE)).hasMessageContaining("not in the hash chain");
        assertThatThrownBy(adoption::replaceLocalSegment).hasMessageContaining("is not verified");
    }

    private void assertRejected(UnaryOperator<ArchivedBlock> forgery, String expectedMessage) {
        List<ArchivedBlock> forged = new ArrayList<>(blocks);
        forged.set(2, forgery.apply(blocks.get(2)));
        createArchive(1, forged);
        SegmentManifest manifest = uploadSegment(openArchive());
        BlockArchive genuine = BlockArchive.open(openDisk("genuine"), BLOCKS_PER_SEGMENT);
        genuine.appendAll(blocks);
        var adoption = new SegmentAdoption(genuine, openStores(), manifest, keys, getPreviousHash(5));

        assertThatThrownBy(() -> adoption.verifyBlocks(Long.MAX_VALUE))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(expectedMessage);
    }

    private void createArchive(long seed, List<ArchivedBlock> content) {
        var host = new Simulation(seed);
        machine = host.addMachine("org", "replica", "address");
        random = host.createRandom();
        try (BlockArchive archive = openArchive()) {
            archive.appendAll(content);
            archive.sync();
        }
    }

    /** Returns whether the offload was interrupted. */
    private boolean offloadUntilStep(int step) throws VerificationException {
        BlockArchive archive = openArchive();
        mutationsUntilFault = step;
        try {
            offloadSegment(archive);
            return false;
        } catch (Interruption _) {
            return true;
        } finally {
            mutationsUntilFault = 0;
        }
    }

    private void offloadSegment(BlockArchive archive) throws VerificationException {
        if (!archive.isOffloaded(1)) {
            SegmentManifest published = SegmentAdoption.findPublishedManifest(archive, openStores(), 1);
            SegmentManifest manifest = published == null ? uploadSegment(archive) : published;
            var adoption = new SegmentAdoption(archive, openStores(), manifest, keys, getPreviousHash(5));
            assertThat(adoption.verifyBlocks(Long.MAX_VALUE)).isTrue();
            adoption.replaceLocalSegment();
        }
    }

    private SegmentManifest uploadSegment(BlockArchive archive) {
        var upload = new SegmentUpload(archive, openStores(), 1, CHUNK_SIZE);
        SegmentManifest manifest = null;
        while (manifest == null) {
            manifest = upload.uploadNextChunk();
        }
        return manifest;
    }

    private void assertEveryBlockSurvivesTheLossOfOneStore() {
        for (String survivor : List.of("first", "second")) {
            try (BlockArchive archive = openArchive()) {
                archive.setStore(
                        new MirroredStore(List.of(new SimulatedObjectStore("empty"), openStore(survivor)), "org"));
                assertThat(LongStream.rangeClosed(1, archive.getHeight()).mapToObj(archive::read))
                        .isEqualTo(blocks);
                assertThat(archive.getDamagedCount()).isZero();
            }
        }
    }

    private ByteString getPreviousHash(int height) {
        return Certificates.getTrustedHeader(blocks.get(height - 1).getCertificate())
                .getPreviousHash();
    }

    private BlockArchive openArchive() {
        return BlockArchive.open(openDisk("archive"), BLOCKS_PER_SEGMENT);
    }

    private MirroredStore openStores() {
        return new MirroredStore(List.of(openStore("first"), openStore("second")), "org");
    }

    private ObjectStore openStore(String name) {
        return new DirectoryStore(name, (path, _) -> openDisk(name + "/" + path), random::nextLong);
    }

    private Disk openDisk(String name) {
        return countMutations(Disk.class, machine.getStorage().openDisk(name));
    }

    private <T> T countMutations(Class<T> type, T target) {
        return Reflection.newProxy(type, (_, method, arguments) -> {
            if (MUTATION_NAMES.contains(method.getName()) && --mutationsUntilFault == 0) {
                throw new Interruption();
            }
            try {
                Object result = method.invoke(target, arguments);
                return result instanceof DiskFile file ? countMutations(DiskFile.class, file) : result;
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
    }
}
