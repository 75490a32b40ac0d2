package dev.troth.node.replication;

import com.google.protobuf.ByteString;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.SnapshotChunk;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything in memory that refers to records of the write-ahead log.
 *
 * @param committedBlocks the blocks that a snapshot covers
 * @param entries the entries after the snapshot
 */
record LogContents(List<LoggedBlock> committedBlocks, List<LogEntry> entries) {
    static LogContents of(RaftState state) {
        RaftLog log = state.log();
        List<SnapshotChunk> chunks = new ArrayList<>();
        if (log.snapshotEntry().getOperation() instanceof List<?> ownChunks) {
            ownChunks.forEach(chunk -> chunks.add((SnapshotChunk) chunk));
        }
        if (state.snapshotChunkCollector() != null) {
            chunks.addAll(state.snapshotChunkCollector().getChunks());
        }
        Set<LoggedBlock> blocks = new LinkedHashSet<>();
        chunks.forEach(chunk -> blocks.addAll(((SnapshotPart) chunk.getOperation()).blocks()));
        // MicroRaft keeps some entries before the snapshot for lagging followers.
        for (long index = log.snapshotIndex(); index > 0 && log.containsLogEntry(index); index--) {
            if (log.getLogEntry(index).getOperation() instanceof LoggedBlock block) {
                blocks.add(block);
            }
        }
        return new LogContents(
                List.copyOf(blocks),
                LongStream.rangeClosed(log.snapshotIndex() + 1, log.lastLogOrSnapshotIndex())
                        .mapToObj(log::getLogEntry)
                        .toList());
    }

    /** Returns the data of the block at {@code height}, committed or not, or null if the log lacks it. */
    @Nullable
    ByteString readBlock(long height) {
        return Stream.concat(entries.stream().map(LogEntry::getOperation), committedBlocks.stream())
                .filter(operation -> operation instanceof LoggedBlock block && block.getHeight() == height)
                .findFirst()
                .map(block -> ((LoggedBlock) block).readData())
                .orElse(null);
    }
}
