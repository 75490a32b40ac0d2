package dev.troth.node.replication;

/**
 * The sizes of a replicated log. A simulation makes them small to exercise snapshots, segment reuse and disk reads.
 *
 * @param snapshotInterval the number of entries between snapshots; all replicas of a group must use the same value
 * @param segmentBytes a segment of the write-ahead log may be sealed once it has this length
 * @param cacheBytes the most block data that the log keeps on the heap
 * @param batchBytes a message holds no more block data than this, unless it holds a single block
 */
public record LogOptions(int snapshotInterval, int segmentBytes, int cacheBytes, int batchBytes) {
    public static final LogOptions DEFAULT = new LogOptions(1024, 8 << 20, 16 << 20, 4 << 20);
}
