package dev.troth.testkit.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** An inode: its cached contents, its durable contents, and the unsynced operations that separate them. */
final class SimulatedFile {
    private static final int SECTOR_BYTES = 512;
    private static final int PAGE_BYTES = 4096;

    private final List<Operation> unsynced = new ArrayList<>();
    private Contents cached = new Contents();
    private Contents durable = new Contents();
    private boolean hasLostWrites;
    private int unreadablePosition = -1;

    int getSize() {
        return cached.size;
    }

    int read(int position, ByteBuffer destination) {
        int length = Math.min(destination.remaining(), cached.size - position);
        if (length <= 0) {
            return 0;
        }
        if (unreadablePosition >= position && unreadablePosition - position < length) {
            throw new UncheckedIOException(new IOException("Input/output error"));
        }
        destination.put(cached.bytes, position, length);
        return length;
    }

    void write(int position, byte[] bytes) {
        applyUnsynced(new Write(position, bytes));
    }

    void truncate(int size) {
        if (size < cached.size) {
            applyUnsynced(new Truncation(size));
        }
    }

    void sync() {
        unsynced.forEach(durable::apply);
        unsynced.clear();
    }

    /**
     * Fails a sync as Linux does: none or some of the sectors reach the device, and all are marked clean. They stay
     * readable, and no later sync writes them.
     */
    void failSync(RandomGenerator random) {
        boolean writesSomeSectors = random.nextBoolean();
        for (Operation operation : unsynced) {
            if (!(operation instanceof Write write)) {
                durable.apply(operation);
            } else if (writesSomeSectors) {
                persistSectors(write, random);
            }
        }
        unsynced.clear();
        // The file system's journal still records the size.
        durable.apply(new Write(cached.size, new byte[0]));
        hasLostWrites = true;
    }

    boolean hasUnsyncedWrites() {
        return unsynced.stream().anyMatch(Write.class::isInstance);
    }

    /** Drops the clean pages, so that reads show what a failed sync left on the device. */
    void evictCache() {
        if (hasLostWrites) {
            cached = durable.copy();
            unsynced.forEach(cached::apply);
            hasLostWrites = false;
        }
    }

    void setUnreadablePosition(int position) {
        unreadablePosition = position;
    }

    void flipDurableBit(int position, int bitIndex) {
        durable.flipBit(position, bitIndex);
        hasLostWrites = true;
    }

    void flipBit(int position, int bitIndex) {
        cached.flipBit(position, bitIndex);
        durable.flipBit(position, bitIndex);
        // A sync writes the cached page, so it must not restore the original byte on the device.
        unsynced.replaceAll(
                operation -> operation instanceof Write write ? write.flipBit(position, bitIndex) : operation);
    }

    /** Keeps none of the unsynced operations, a prefix that ends in a torn write, or any subset of their sectors. */
    void losePower(RandomGenerator random) {
        evictCache();
        if (unsynced.isEmpty()) {
            return;
        }
        switch (random.nextInt(3)) {
            case 0 -> persistPrefix(random);
            case 1 -> persistSectors(random);
            default -> {}
        }
        unsynced.clear();
        cached = durable.copy();
    }

    /** Zeroes each page of the device that an unsynced write touches, including its synced bytes. */
    void destroyDirtyPages() {
        for (Operation operation : unsynced) {
            if (operation instanceof Write(int position, byte[] bytes)) {
                int start = position / PAGE_BYTES * PAGE_BYTES;
                int end = Math.min(durable.size, Math.ceilDiv(position + bytes.length, PAGE_BYTES) * PAGE_BYTES);
                if (start < end) {
                    durable.apply(new Write(start, new byte[end - start]));
                }
            }
        }
        unsynced.clear();
        hasLostWrites = true;
    }

    /** Returns a file that durably holds this file's cached contents. */
    SimulatedFile copy() {
        var copy = new SimulatedFile();
        copy.cached = cached.copy();
        copy.durable = cached.copy();
        return copy;
    }

    /** Returns a file, for reading only, that shares this file's durable contents. */
    SimulatedFile getDeviceView() {
        var view = new SimulatedFile();
        view.cached = durable;
        view.unreadablePosition = unreadablePosition;
        return view;
    }

    private void applyUnsynced(Operation operation) {
        cached.apply(operation);
        unsynced.add(operation);
    }

    private void persistPrefix(RandomGenerator random) {
        int completeCount = random.nextInt(unsynced.size() + 1);
        unsynced.subList(0, completeCount).forEach(durable::apply);
        if (completeCount < unsynced.size() && unsynced.get(completeCount) instanceof Write torn) {
            durable.apply(torn.slice(0, random.nextInt(torn.bytes.length + 1)));
        }
    }

    private void persistSectors(RandomGenerator random) {
        for (Operation operation : unsynced) {
            if (operation instanceof Write write) {
                persistSectors(write, random);
            } else if (random.nextBoolean()) {
                durable.apply(operation);
            }
        }
    }

    private void persistSectors(Write write, RandomGenerator random) {
        for (int start = 0, end; start < write.bytes.length; start = end) {
            end = Math.min(write.bytes.length, start + SECTOR_BYTES - (write.position + start) % SECTOR_BYTES);
            if (random.nextBoolean()) {
                durable.apply(write.slice(start, end));
            }
        }
    }

    private sealed interface Operation {}

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Write(int position, byte[] bytes) implements Operation {
        Write flipBit(int filePosition, int bitIndex) {
            int index = filePosition - position;
            if (index < 0 || index >= bytes.length) {
                return this;
            }
            byte[] flipped = bytes.clone();
            flipped[index] = (byte) (flipped[index] ^ (1 << bitIndex));
            return new Write(position, flipped);
        }

        Write slice(int start, int end) {
            return new Write(position + start, Arrays.copyOfRange(bytes, start, end));
        }
    }

    private record Truncation(int size) implements Operation {}

    /** Every byte at or beyond {@code size} is zero, so a write past the end leaves a hole of zeros. */
    private static final class Contents {
        private byte[] bytes = new byte[0];
        private int size;

        void apply(Operation operation) {
            switch (operation) {
                case Write(int position, byte[] source) -> {
                    int end = position + source.length;
                    if (end > bytes.length) {
                        bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
                    }
                    System.arraycopy(source, 0, bytes, position, source.length);
                    size = Math.max(size, end);
                }
                case Truncation(int newSize) -> {
                    if (newSize < size) {
                        Arrays.fill(bytes, newSize, size, (byte) 0);
                        size = newSize;
                    }
                }
            }
        }

        void flipBit(int position, int bitIndex) {
            if (position < size) {
                bytes[position] = (byte) (bytes[position] ^ (1 << bitIndex));
            }
        }

        Contents copy() {
            var copy = new Contents();
            copy.bytes = Arrays.copyOf(bytes, size);
            copy.size = size;
            return copy;
        }
    }
}
