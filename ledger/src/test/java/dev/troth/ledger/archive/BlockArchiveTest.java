package dev.troth.ledger.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.ledger.TestOrganization;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.OutgoingBatch;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlockArchiveTest {
    private static final int BLOCKS_PER_SEGMENT = 4;
    private static final TestOrganization ORGANIZATION = new TestOrganization("a", 3);
    private static final List<ArchivedBlock> BLOCKS = IntStream.rangeClosed(1, 14)
            .mapToObj(height -> ORGANIZATION.send("b", "round-" + height))
            .toList();

    @TempDir
    Path directory;

    @Test
    void readsEveryBlockAfterEachReopening() {
        for (int height = 1; height <= BLOCKS.size(); height++) {
            appendThrough(height);
            assertThat(listCorruptHeights(height)).isEmpty();
        }
    }

    @Test
    void storesSmallBlocksTogetherAndWithoutTheirDerivedHashes() throws IOException {
        try (BlockArchive archive = openArchive()) {
            archive.appendAll(BLOCKS.subList(0, 1));
            archive.appendAll(BLOCKS.subList(1, 14));
        }

        assertThat(listCorruptHeights(14)).isEmpty();
        BlockHeader header = Certificates.getTrustedHeader(BLOCKS.get(4).getCertificate());
        assertThat(Files.readString(getLogFile(5), StandardCharsets.ISO_8859_1))
                .containsOnlyOnce("TRB1")
                .doesNotContain(header.getEventsRoot().toString(StandardCharsets.ISO_8859_1));
    }

    @Test
    void keepsTheHashesOfABlockWhoseContentDoesNotDetermineThem() {
        ArchivedBlock block = BLOCKS.getFirst().toBuilder().clearEvents().build();
        try (BlockArchive archive = openArchive()) {
            archive.append(block);

            assertThat(archive.read(1)).isEqualTo(block);
        }
    }

    @Test
    void repairsEachBlockOfACorruptRecord() throws IOException {
        try (BlockArchive archive = openArchive()) {
            archive.appendAll(BLOCKS.subList(0, 3));
        }
        appendThrough(4);
        flipByte(getLogFile(1), 100);

        assertThat(listCorruptHeights(4)).containsExactly(1L, 2L, 3L);
        repair(List.of(2L));
        assertThat(listCorruptHeights(4)).containsExactly(1L, 3L);
        repair(List.of(1L, 3L));
        assertThat(listCorruptHeights(4)).isEmpty();
    }

    @Test
    void refusesABlockOutOfOrder() {
        try (BlockArchive archive = openArchive()) {
            assertThatThrownBy(() -> archive.append(BLOCKS.get(1))).hasMessageContaining("expected height=1");
        }
    }

    @Test
    void truncatesATailThatIsTornAtAnyByte() throws IOException {
        appendThrough(5);
        long intactSize = Files.size(getLogFile(5));
        appendThrough(6);
        byte[] complete = Files.readAllBytes(getLogFile(5));
        for (int size = (int) intactSize; size < complete.length; size += 7) {
            Files.write(getLogFile(5), Arrays.copyOf(complete, size));
            assertThat(listCorruptHeights(5)).isEmpty();
            assertThat(getLogFile(5)).hasSize(size);
            appendThrough(6);
            assertThat(getLogFile(5)).hasBinaryContent(complete);
        }
    }

    @Test
    void dropsEveryBlockOfATornRecordAndAcceptsThemInOtherRecords() throws IOException {
        appendThrough(5);
        long intactSize = Files.size(getLogFile(5));
        try (BlockArchive archive = openArchive()) {
            archive.appendAll(BLOCKS.subList(5, 8));
        }
        byte[] complete = Files.readAllBytes(getLogFile(5));
        for (int size = (int) intactSize; size < complete.length; size += 31) {
            Files.write(getLogFile(5), Arrays.copyOf(complete, size));
            assertThat(listCorruptHeights(5)).isEmpty();
            appendThrough(8);
            assertThat(listCorruptHeights(8)).isEmpty();
        }
    }

    @Test
    void endsAtATornUnsyncedBlockEvenIfLaterOnesReachedTheDisk() throws IOException {
        appendThrough(1);
        long position = Files.size(getLogFile(1));
        try (BlockArchive archive = openArchive()) {
            BLOCKS.subList(1, 4).forEach(archive::append);
        }
        flipByte(getLogFile(1), position + 100);

        openArchive().close();
        assertThat(listCorruptHeights(1)).isEmpty();
        assertThat(getLogFile(1)).hasSize(position);
    }

    @Test
    void losesOnlyTheSyncedBlockThatHoldsACorruptByte() throws IOException {
        appendThrough(1);
        long start = Files.size(getLogFile(1));
        appendThrough(2);
        long end = Files.size(getLogFile(1));
        appendThrough(3);
        for (long position = start; position < end; position++) {
            flipByte(getLogFile(1), position);
            assertThat(listCorruptHeights(3)).containsExactly(2L);
            flipByte(getLogFile(1), position);
        }
    }

    @Test
    void repairsCorruptTruncatedAndMissingSegments() throws IOException {
        appendThrough(14);
        flipByte(getLogFile(1), 3);
        Files.delete(getLogFile(5));
        byte[] third = Files.readAllBytes(getLogFile(9));
        Files.write(getLogFile(9), Arrays.copyOf(third, third.length - 200));
        flipByte(getLogFile(13), 100);

        List<Long> corruptHeights = listCorruptHeights(14);
        assertThat(corruptHeights).containsExactly(1L, 5L, 6L, 7L, 8L, 12L, 13L);
        repair(corruptHeights);
        assertThat(listCorruptHeights(14)).isEmpty();

        for (int firstHeight : List.of(1, 5, 9)) {
            Files.delete(directory.resolve(new Segment(firstHeight, BLOCKS_PER_SEGMENT).getIndexName()));
        }
        assertThat(listCorruptHeights(14)).isEmpty();
    }

    @Test
    void remembersDamageInAFullSegmentUntilAllOfItIsRepaired() throws IOException {
        appendThrough(9);
        flipByte(getLogFile(1), 100);
        flipByte(getLogFile(1), Files.size(getLogFile(1)) - 1);
        try (BlockArchive archive = openArchive()) {
            assertThat(archive.findFirstUnrepairedHeight()).isNull();
            archive.verifyBlocks(new HeightRange(4, 4), 1);
            archive.repair(4, BLOCKS.get(3));
            assertThat(archive.findFirstUnrepairedHeight()).isEqualTo(1);
        }

        try (BlockArchive archive = openArchive()) {
            assertThat(archive.verifySuspectBlocks(Long.MAX_VALUE)).isTrue();
            assertThat(archive.findDamagedRange(1)).isEqualTo(new HeightRange(1, 1));
            archive.repair(1, BLOCKS.getFirst());
        }
        try (BlockArchive archive = openArchive()) {
            assertThat(archive.findFirstUnrepairedHeight()).isNull();
        }
        assertThat(listCorruptHeights(9)).isEmpty();
    }

    @Test
    void reportsMissingSegmentsAndGapsInTheLastOneWhenItOpens() throws IOException {
        appendThrough(11);
        Files.delete(getLogFile(5));
        flipByte(getLogFile(9), 3);

        try (BlockArchive archive = openArchive()) {
            assertThat(archive.findDamagedRange(1)).isEqualTo(new HeightRange(5, 9));
            archive.repairAll(5, BLOCKS.subList(4, 9));
            assertThat(archive.getDamagedCount()).isZero();
        }
        assertThat(listCorruptHeights(11)).isEmpty();
    }

    @Test
    void findsARepairThatIsExactlyAsLongAsTheMissingPartOfATruncatedRecord() throws IOException {
        appendThrough(1);
        int repairSize = (int) Files.size(getLogFile(1));
        try (BlockArchive archive = openArchive()) {
            archive.appendAll(BLOCKS.subList(1, 5));
        }
        byte[] complete = Files.readAllBytes(getLogFile(1));
        Files.write(getLogFile(1), Arrays.copyOf(complete, complete.length - repairSize));
        flipByte(getLogFile(1), 100);

        repair(List.of(1L));
        Files.delete(directory.resolve(new Segment(1, BLOCKS_PER_SEGMENT).getIndexName()));

        assertThat(listCorruptHeights(5)).containsExactly(2L, 3L, 4L);
    }

    @Test
    void keepsEveryBlockIfTheOpenSegmentIsDeleted() throws IOException {
        appendThrough(2);
        try (BlockArchive archive = openArchive()) {
            Files.delete(getLogFile(1));
            archive.append(BLOCKS.get(2));
            archive.sync();
        }

        assertThat(listCorruptHeights(3)).isEmpty();
    }

    @Test
    void readsPastAWrongIndex() throws IOException {
        appendThrough(9);
        Path indexFile = directory.resolve(new Segment(1, BLOCKS_PER_SEGMENT).getIndexName());
        flipByte(indexFile, 8);
        flipByte(indexFile, 23);
        assertThat(listCorruptHeights(9)).isEmpty();
    }

    @Test
    void continuesAfterBlocksThatItHasLost() {
        appendThrough(2);
        try (BlockArchive archive = openArchive()) {
            archive.advanceTo(10);
            archive.append(BLOCKS.get(10));
        }
        List<Long> corruptHeights = listCorruptHeights(11);
        assertThat(corruptHeights)
                .isEqualTo(LongStream.rangeClosed(3, 10).boxed().toList());
        repair(corruptHeights);
        appendThrough(14);
        assertThat(listCorruptHeights(14)).isEmpty();
    }

    @Test
    void opensOnlyTheLastSegment() throws IOException {
        appendThrough(14);
        for (int firstHeight : List.of(1, 5, 9)) {
            // Reading a directory as a file fails.
            Files.delete(getLogFile(firstHeight));
            Files.createDirectory(getLogFile(firstHeight));
        }
        try (BlockArchive archive = openArchive()) {
            assertThat(archive.read(14)).isEqualTo(BLOCKS.getLast());
        }
    }

    @Test
    void servesReadsAndSyncsDuringAppends() {
        try (BlockArchive archive = openArchive()) {
            archive.append(BLOCKS.getFirst());
            var writer =
                    CompletableFuture.runAsync(() -> BLOCKS.stream().skip(1).forEach(archive::append));
            while (!writer.isDone()) {
                int height = (int) archive.getHeight();
                assertThat(archive.read(height)).isEqualTo(BLOCKS.get(height - 1));
                archive.sync();
            }
            writer.join();
        }
    }

    @Test
    void detectsContentThatTheHeaderDoesNotCover() throws Exception {
        ArchivedBlock block = BLOCKS.getFirst();
        BlockHeader header = Certificates.getTrustedHeader(block.getCertificate());
        OutgoingBatch outgoing = block.getOutgoing(0);
        ArchivedBlocks.verifyContent(block, header);
        Map.of(
                        "inputs_hash",
                                block.toBuilder().setBlock(BLOCKS.getLast().getBlock()),
                        "events_root", block.toBuilder().clearEvents(),
                        "messages_root",
                                block.toBuilder()
                                        .setOutgoing(
                                                0,
                                                outgoing.toBuilder()
                                                        .setBatch(outgoing.getBatch().toBuilder()
                                                                .clearSaltSeed())),
                        "no messages",
                                block.toBuilder()
                                        .setOutgoing(0, outgoing.toBuilder().clearBatch()),
                        "streams_root", block.toBuilder().clearOutgoing())
                .forEach((field, altered) -> assertThatThrownBy(
                                () -> ArchivedBlocks.verifyContent(altered.build(), header))
                        .hasMessageContaining(field));
    }

    @Test
    void completeHeightStaysBelowAGapOfSeveralSegmentsAcrossReopenings() {
        appendThrough(1);
        try (BlockArchive archive = openArchive()) {
            archive.skipTo(13);
            archive.append(BLOCKS.getLast());
            archive.sync();
        }
        List<Long> missingHeights = new ArrayList<>(List.of(7L, 2L, 3L, 4L, 12L, 5L, 6L, 8L, 9L, 10L, 11L, 13L));

        while (!missingHeights.isEmpty()) {
            repair(List.of(missingHeights.removeFirst()));
            long expected = missingHeights.stream().min(Long::compare).orElse(15L) - 1;
            try (BlockArchive archive = openArchive()) {
                archive.forgetFilledGap();
                assertThat(archive.getCompleteHeight()).isLessThanOrEqualTo(expected);
                while (archive.verifySuspectBlocks(Long.MAX_VALUE)) {
                    archive.forgetFilledGap();
                }
                assertThat(archive.getCompleteHeight()).isEqualTo(expected);
            }
        }
    }

    private BlockArchive openArchive() {
        return new BlockArchive(new LocalDisk(directory), BLOCKS_PER_SEGMENT, true);
    }

    private void appendThrough(int height) {
        try (BlockArchive archive = openArchive()) {
            while (archive.getHeight() < height) {
                archive.append(BLOCKS.get((int) archive.getHeight()));
                archive.sync();
            }
        }
    }

    private void repair(List<Long> heights) {
        try (BlockArchive archive = openArchive()) {
            for (long height : heights) {
                archive.repair(height, BLOCKS.get((int) height - 1));
                assertThat(archive.read(height)).isEqualTo(BLOCKS.get((int) height - 1));
            }
        }
    }

    /** Also asserts the archive's height, and that every readable block is the one that was written. */
    private List<Long> listCorruptHeights(long expectedHeight) {
        List<Long> corruptHeights = new ArrayList<>();
        try (BlockArchive archive = new BlockArchive(LocalDisk.openReadOnly(directory), BLOCKS_PER_SEGMENT, false)) {
            assertThat(archive.getHeight()).isEqualTo(expectedHeight);
            for (int height = 1; height <= expectedHeight; height++) {
                try {
                    assertThat(archive.read(height)).isEqualTo(BLOCKS.get(height - 1));
                } catch (CorruptBlockException e) {
                    corruptHeights.add(e.getHeight());
                }
            }
        }
        return corruptHeights;
    }

    private Path getLogFile(long firstHeight) {
        return directory.resolve(new Segment(firstHeight, BLOCKS_PER_SEGMENT).getLogName());
    }

    private static void flipByte(Path file, long position) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[(int) position] ^= (byte) 0x81;
        Files.write(file, bytes);
    }
}
