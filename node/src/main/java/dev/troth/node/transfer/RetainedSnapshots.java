package dev.troth.node.transfer;

import dev.troth.core.digest.StoredSum;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.StateReader;
import dev.troth.core.store.StateSnapshot;
import dev.troth.proto.Certificate;
import dev.troth.proto.StateOffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Snapshots of this replica's last checkpoints, and of those that another replica still reads. A checkpoint's digest is
 * certified only with the next checkpoint, by which time the store has moved on. Thread-safe.
 */
final class RetainedSnapshots {
    private static final Logger LOGGER = LoggerFactory.getLogger(RetainedSnapshots.class);
    private static final int MIN_SNAPSHOT_COUNT = 2;
    private static final Duration LEASE = Duration.ofMinutes(1);

    /** A durable snapshot's lease also lasts for this many checkpoints, so it does not end while the group needs its reader. */
    private static final int LEASE_CHECKPOINT_COUNT = 30;

    /** How long a snapshot stays after it was last offered as one of the newest. It is offered again for half of that time. */
    private static final Duration OFFER_LEASE = Duration.ofSeconds(30);

    private static final class Entry {
        /** Null until the checkpoint is stored. */
        volatile @Nullable StateSnapshot snapshot;

        volatile @Nullable Certificate nextCertificate;
        volatile long leaseEndNanos;
        volatile long offerEndNanos;
        volatile boolean hasLiveState = true;
        final AtomicInteger unreadCheckpointCount = new AtomicInteger();

        // Guarded by the monitor of the enclosing object.
        boolean isDurable;

        /** The replicas whose latest transfer reads this snapshot. */
        final Set<String> readerIds = new TreeSet<>();

        /** The history rows that later checkpoints have written, and that the {@link UndoLog} may lack. */
        final List<byte[]> changedKeys = new ArrayList<>();

        Entry(long nowNanos) {
            leaseEndNanos = nowNanos;
            offerEndNanos = nowNanos;
        }
    }

    private final ReadThroughStore store;
    private final LongSupplier nanoClock;
    private final NavigableMap<Long, Entry> entriesByHeight = new ConcurrentSkipListMap<>();

    /** Rises only after that checkpoint's snapshot is open. */
    private volatile long storedHeight;

    /** By reader, the height of a checkpoint that the store has not reached yet. Guarded by this. */
    private final Map<String, Long> pendingHeights = new TreeMap<>();

    /** A read holds the read lock, so that its snapshot stays open. */
    private final ReadWriteLock lock = new ReentrantReadWriteLock();

    RetainedSnapshots(ReadThroughStore store, LongSupplier nanoClock) {
        this.store = store;
        this.nanoClock = nanoClock;
    }

    /** Call it for each checkpoint in turn. {@code certificate} is that of its block, or null for a loaded one. */
    void addCheckpoint(long height, @Nullable Certificate certificate) {
        Map.Entry<Long, Entry> previous = entriesByHeight.lastEntry();
        if (previous != null) {
            previous.getValue().nextCertificate = certificate;
        }
        entriesByHeight.put(height, new Entry(nanoClock.getAsLong()));
    }

    /** Call it when the store holds the checkpoint at {@code height}, and before its next write. */
    synchronized void retainSnapshot(long height) {
        Entry entry = entriesByHeight.get(height);
        if (entry != null && store.isComplete()) {
            entry.snapshot = store.openSnapshot(store.getPackCount());
        } else {
            entriesByHeight.remove(height);
        }
        storedHeight = height;
        pendingHeights.forEach((readerId, pendingHeight) -> {
            if (pendingHeight == height) {
                makeDurable(height, readerId);
            }
        });
        pendingHeights.values().removeIf(pendingHeight -> pendingHeight <= height);
    }

    /** It needs no lock, so a lookup does not wait for a checkpoint's write. */
    long getStoredHeight() {
        return storedHeight;
    }

    /**
     * Returns false if the store has reached {@code height}. Otherwise this replica has lost its state and executes the blocks again, and
     * it will retain that checkpoint for {@code readerId}.
     */
    synchronized boolean reserveFutureSnapshot(long height, String readerId) {
        if (height <= storedHeight) {
            return false;
        }
        pendingHeights.put(readerId, height);
        return true;
    }

    /** Opens the snapshots that an earlier process made durable, which any of {@code memberIds} may read. Call it after the loaded checkpoint is retained. */
    synchronized void restoreSnapshots(List<String> memberIds) {
        for (UndoLog log : UndoLog.listLogs(store)) {
            Entry entry = entriesByHeight.computeIfAbsent(log.height(), _ -> new Entry(nanoClock.getAsLong()));
            entry.leaseEndNanos = nanoClock.getAsLong() + LEASE.toNanos();
            entry.isDurable = true;
            entry.readerIds.addAll(memberIds);
            if (entry.snapshot == null) {
                entry.hasLiveState = false;
                entry.snapshot = log.openSnapshot();
            }
        }
    }

    /** Call it before the store receives a checkpoint's {@code rows}. */
    synchronized void recordChanges(List<EncodedRow> rows) {
        List<byte[]> keys = rows.stream()
                .map(EncodedRow::key)
                .filter(TransferRanges::isDeferred)
                .toList();
        entriesByHeight.forEach((height, entry) -> {
            StateSnapshot snapshot = entry.snapshot;
            if (snapshot != null && entry.isDurable) {
                new UndoLog(store, height).saveRows(snapshot, keys);
            } else if (snapshot != null) {
                entry.changedKeys.addAll(keys);
            }
        });
    }

    /** Makes the history of the snapshot at {@code height}, if there is one, survive a restart and the absence of {@code readerId}. */
    synchronized void makeDurable(long height, String readerId) {
        entriesByHeight.forEach((otherHeight, other) -> {
            if (otherHeight == height) {
                other.readerIds.add(readerId);
            } else if (otherHeight < height) {
                other.readerIds.remove(readerId);
            }
        });
        Entry entry = entriesByHeight.get(height);
        StateSnapshot snapshot = entry == null ? null : entry.snapshot;
        if (entry != null && snapshot != null && !entry.isDurable) {
            var log = new UndoLog(store, height);
            log.saveRows(snapshot, entry.changedKeys);
            log.markComplete(snapshot.getPackCount());
            entry.changedKeys.clear();
            entry.isDurable = true;
        }
    }

    /** Renews only the newest snapshots, so that a replica that asks at each of many starts does not accumulate them. */
    List<StateOffer> listOffers() {
        List<StateOffer> offers = new ArrayList<>();
        long nowNanos = nanoClock.getAsLong();
        lock.readLock().lock();
        try {
            streamNewestFirst()
                    .limit(MIN_SNAPSHOT_COUNT)
                    .forEach(entry -> entry.getValue().offerEndNanos = nowNanos + OFFER_LEASE.toNanos());
            entriesByHeight.forEach((height, entry) -> {
                StateSnapshot snapshot = entry.snapshot;
                StateOffer.Builder offer = snapshot != null
                                && entry.hasLiveState
                                && entry.offerEndNanos - nowNanos >= OFFER_LEASE.toNanos() / 2
                        ? createOffer(snapshot, height)
                        : null;
                Certificate certificate = entry.nextCertificate;
                if (offer != null) {
                    offers.add((certificate == null ? offer : offer.setCertificate(certificate)).build());
                }
            });
        } finally {
            lock.readLock().unlock();
        }
        return offers;
    }

    /** Renews the snapshot's lease. Returns null if there is none at {@code height}, or it has lost the needed live state in a restart. */
    <T> @Nullable T readSnapshot(long height, boolean needsLiveState, Function<StateReader, @Nullable T> reader) {
        lock.readLock().lock();
        try {
            Entry entry = entriesByHeight.get(height);
            StateSnapshot snapshot = entry == null ? null : entry.snapshot;
            if (entry == null || snapshot == null || (needsLiveState && !entry.hasLiveState)) {
                return null;
            }
            entry.leaseEndNanos = nanoClock.getAsLong() + LEASE.toNanos();
            entry.unreadCheckpointCount.set(0);
            return reader.apply(snapshot);
        } finally {
            lock.readLock().unlock();
        }
    }

    /** Call it once for each stored checkpoint. A snapshot's history stays while {@code mayBeCopying} accepts one of its readers. */
    synchronized void closeExpiredSnapshots(Predicate<String> mayBeCopying) {
        entriesByHeight.values().forEach(entry -> entry.unreadCheckpointCount.incrementAndGet());
        streamNewestFirst()
                .skip(MIN_SNAPSHOT_COUNT)
                .filter(entry -> isExpired(entry.getValue()))
                .forEach(entry -> {
                    if (entry.getValue().isDurable
                            && entry.getValue().readerIds.stream().anyMatch(mayBeCopying)) {
                        reopenSnapshot(entry.getKey(), entry.getValue());
                    } else {
                        closeSnapshot(entry.getKey());
                    }
                });
    }

    /**
     * Closes the oldest durable snapshots until their undo logs take at most half of {@code usableBytes}, which leaves space for the
     * deletion itself. An undo log holds only outdated values, and its reader begins another transfer.
     */
    synchronized void limitUndoLogs(LongSupplier usableBytes) {
        long totalBytes = 0;
        for (Map.Entry<Long, Entry> entry :
                streamNewestFirst().skip(MIN_SNAPSHOT_COUNT).toList()) {
            if (entry.getValue().isDurable) {
                totalBytes += new UndoLog(store, entry.getKey()).getSizeBytes();
                if (totalBytes > usableBytes.getAsLong() / 2) {
                    LOGGER.warn(
                            "Deleting an undo log that exceeds half of the free space: height={} replicas={}",
                            entry.getKey(),
                            entry.getValue().readerIds);
                    closeSnapshot(entry.getKey());
                }
            }
        }
    }

    synchronized void closeAllSnapshots() {
        entriesByHeight.keySet().forEach(this::closeSnapshot);
    }

    private Stream<Map.Entry<Long, Entry>> streamNewestFirst() {
        return entriesByHeight.descendingMap().entrySet().stream().filter(entry -> entry.getValue().snapshot != null);
    }

    /** The lease of a read ends once every reader has begun a later transfer. */
    private boolean isExpired(Entry entry) {
        long nowNanos = nanoClock.getAsLong();
        boolean isRead = !entry.readerIds.isEmpty()
                && (nowNanos - entry.leaseEndNanos < 0 || entry.unreadCheckpointCount.get() < LEASE_CHECKPOINT_COUNT);
        return !isRead && nowNanos - entry.offerEndNanos >= 0;
    }

    private void closeSnapshot(long height) {
        Entry entry;
        lock.writeLock().lock();
        try {
            entry = entriesByHeight.remove(height);
            StateSnapshot snapshot = entry == null ? null : entry.snapshot;
            if (snapshot != null) {
                snapshot.close();
            }
        } finally {
            lock.writeLock().unlock();
        }
        if (entry != null && entry.isDurable) {
            new UndoLog(store, height).deleteRows();
        }
    }

    private static StateOffer.@Nullable Builder createOffer(StateReader snapshot, long height) {
        StoredSum stored = StoredSum.readFrom(snapshot);
        return stored == null
                ? null
                : StateOffer.newBuilder()
                        .setHeight(height)
                        .setSum(stored.sum().lanes())
                        .setProjectionDigest(ProjectionSum.computeDigest(ProjectionSum.readLanes(snapshot, height)));
    }

    /** Continues from the {@link UndoLog} alone, so that the store can discard the rows that it has replaced since. */
    private void reopenSnapshot(long height, Entry entry) {
        lock.writeLock().lock();
        try {
            Objects.requireNonNull(entry.snapshot).close();
            entry.hasLiveState = false;
            entry.snapshot = new UndoLog(store, height).openSnapshot();
            entry.unreadCheckpointCount.set(0);
        } finally {
            lock.writeLock().unlock();
        }
    }
}
