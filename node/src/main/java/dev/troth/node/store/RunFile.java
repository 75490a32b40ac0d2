package dev.troth.node.store;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name and layout of the file of an {@link IndexRun}, which covers the packs in [{@code firstPack}, {@code endPack}).
 *
 * <p>The file is a hash table that is also sorted, so a lookup reads one cache line and a merge is sequential. It consists
 * of cache lines of 7 slots and a checksum, all 8 bytes and little-endian. A slot is 0 or an entry. An entry is a key's
 * fingerprint, which is its hash without the low bits, plus 1 + the index of its pack in the run. It is in its home slot,
 * or else directly after the preceding entry. The last slot is empty.
 *
 * @param isDurable whether the file was synced before it got this name
 */
record RunFile(Path directory, long firstPack, long endPack, long entryCount, boolean isDurable) {
    static final int LINE_BYTES = 64;
    static final int SLOTS_PER_LINE = LINE_BYTES / Long.BYTES - 1;
    static final long EMPTY_SLOT = 0;

    private static final long CHECKSUM_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final Pattern NAME = Pattern.compile("packs-(\\d{1,18})-(\\d{1,18})-(\\d{1,18})\\.(index|unsynced)");

    static List<RunFile> listFiles(Path directory) throws IOException {
        List<RunFile> files = new ArrayList<>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
            for (Path path : paths) {
                Matcher name = NAME.matcher(path.getFileName().toString());
                if (name.matches()) {
                    files.add(new RunFile(
                            directory,
                            Long.parseLong(name.group(1)),
                            Long.parseLong(name.group(2)),
                            Long.parseLong(name.group(3)),
                            name.group(4).equals("index")));
                }
            }
        }
        return files;
    }

    /**
     * Each step is a bijection, so a change of one slot always changes the result. The seed and the index make a line of
     * another store, or at another position, invalid.
     */
    static long computeChecksum(long[] line, long seed, long lineIndex) {
        long checksum = (seed + lineIndex) * CHECKSUM_MULTIPLIER;
        for (int index = 0; index < SLOTS_PER_LINE; index++) {
            checksum = (Long.rotateLeft(checksum, Integer.SIZE) ^ line[index]) * CHECKSUM_MULTIPLIER;
        }
        return ~checksum;
    }

    Path getPath() {
        return directory.resolve(
                "packs-" + firstPack + "-" + endPack + "-" + entryCount + (isDurable ? ".index" : ".unsynced"));
    }

    RunFile toDurable() {
        return new RunFile(directory, firstPack, endPack, entryCount, true);
    }

    /** Returns the bits of an entry that are not its fingerprint. */
    long getPackMask() {
        return -1L >>> Long.numberOfLeadingZeros(endPack - firstPack);
    }

    /** At a load factor of 0.8, an entry is on average 2 slots past its home. */
    long getHomeSlotCount() {
        return entryCount + entryCount / 4 + 1;
    }

    /** Never decreases as {@code fingerprint} increases. */
    long getHomeSlot(long fingerprint) {
        return Math.unsignedMultiplyHigh(fingerprint << 1, getHomeSlotCount());
    }
}
