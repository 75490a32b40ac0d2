package dev.troth.node.transfer;

import dev.troth.ledger.VerificationException;
import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.node.runtime.StateCopies;
import dev.troth.proto.SnapshotFile;
import dev.troth.proto.SnapshotManifest;
import dev.troth.proto.StateChunk;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Writes the files of one snapshot to a directory, in order, with a window of requested chunks. Not thread-safe. */
final class SnapshotDownload {
    /** Bounds the source's queue, which Raft's messages to this replica share. */
    private static final int MAX_REQUESTED_COUNT = 8;
    /** Incremental writeback keeps a large file from delaying the Raft log's fsync on the same device. */
    private static final int CHUNKS_PER_SYNC = 32;

    private static final Pattern FILE_NAME = Pattern.compile("\\w[\\w.-]{0,99}");

    private final SnapshotManifest manifest;
    private final Disk disk;
    private final Executor syncExecutor;
    private final int chunkBytes;
    private final Consumer<StateChunk> requestSender;

    /** The first is the next to be written. */
    private final Deque<StateChunk> requests = new ArrayDeque<>();

    private int nextFileIndex;
    private long nextOffset;
    private long writtenBytes;

    /** {@code disk} must be empty. */
    SnapshotDownload(
            SnapshotManifest manifest,
            Disk disk,
            Executor syncExecutor,
            int chunkBytes,
            Consumer<StateChunk> requestSender)
            throws VerificationException {
        for (SnapshotFile file : manifest.getFilesList()) {
            if (!FILE_NAME.matcher(file.getName()).matches()
                    || file.getName().equals(StateCopies.VERIFIED_FILE)
                    || file.getSize() < 0) {
                throw new VerificationException("its manifest has a file with an invalid name or size");
            }
        }
        this.manifest = manifest;
        this.disk = disk;
        this.syncExecutor = syncExecutor;
        this.chunkBytes = chunkBytes;
        this.requestSender = requestSender;
        requestChunks();
    }

    /** Returns whether every file is written, and its sync is submitted. */
    boolean isComplete() {
        return requests.isEmpty();
    }

    String describeProgress() {
        long totalBytes = manifest.getFilesList().stream()
                .mapToLong(SnapshotFile::getSize)
                .sum();
        return (writtenBytes >> 20) + " of " + (totalBytes >> 20) + " MiB";
    }

    /** Returns false, and ignores {@code chunk}, unless it is the next one. */
    boolean writeChunk(StateChunk chunk) {
        if (!chunk.toBuilder().clearData().build().equals(requests.peek())) {
            return false;
        }
        requests.remove();
        requestChunks();
        SnapshotFile description = manifest.getFiles(chunk.getFileIndex());
        try (DiskFile file = disk.open(description.getName())) {
            file.write(chunk.getOffset(), chunk.getData().asReadOnlyByteBuffer());
        }
        long end = chunk.getOffset() + chunk.getLength();
        if (end == description.getSize() || end / chunkBytes % CHUNKS_PER_SYNC == 0) {
            DiskFile file = disk.open(description.getName());
            syncExecutor.execute(() -> {
                try (file) {
                    file.sync();
                }
            });
        }
        writtenBytes += chunk.getLength();
        return true;
    }

    /** A link drops its messages when it reconnects. */
    void repeatRequests() {
        requests.forEach(requestSender);
    }

    /** An empty file has one chunk. */
    private void requestChunks() {
        while (requests.size() < MAX_REQUESTED_COUNT && nextFileIndex < manifest.getFilesCount()) {
            long size = manifest.getFiles(nextFileIndex).getSize();
            StateChunk request = StateChunk.newBuilder()
                    .setSnapshotId(manifest.getSnapshotId())
                    .setFileIndex(nextFileIndex)
                    .setOffset(nextOffset)
                    .setLength((int) Math.min(chunkBytes, size - nextOffset))
                    .build();
            requests.add(request);
            requestSender.accept(request);
            nextOffset += request.getLength();
            if (nextOffset == size) {
                nextFileIndex++;
                nextOffset = 0;
            }
        }
    }
}
