package dev.troth.node.replication;

import dev.troth.proto.RaftSnapshot;
import java.util.ArrayList;
import java.util.List;

/** The contents of one snapshot chunk: the manifest, and consecutive blocks of the tail. */
record SnapshotPart(RaftSnapshot manifest, List<LoggedBlock> blocks) {
    /** Splits {@code tail} into at least one part. */
    static List<SnapshotPart> split(RaftSnapshot manifest, List<LoggedBlock> tail, int maxBytes) {
        List<SnapshotPart> parts = new ArrayList<>();
        int start = 0;
        do {
            int end = start + LoggedBlock.countBatch(tail.subList(start, tail.size()), maxBytes);
            parts.add(new SnapshotPart(manifest, List.copyOf(tail.subList(start, end))));
            start = end;
        } while (start < tail.size());
        return parts;
    }
}
