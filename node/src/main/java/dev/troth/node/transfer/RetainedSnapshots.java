package dev.troth.node.transfer;

import dev.troth.core.digest.StoredSum;
import dev.troth.core.store.StateReader;
import dev.troth.core.store.StateSnapshot;
import dev.troth.proto.Certificate;
import dev.troth.proto.StateOffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Snapshots of this replica's last checkpoints, and of those that another replica still reads. A checkpoint's digest is
 * certified only with the next checkpoint, by which time the store has moved on. Thread-safe.
 */
final class RetainedSnapshots {
    private static final int MIN_SNAPSHOT_COUNT = 2;
    private static final Duration LEASE = RemoteSnapshot.TIMEOUT.multipliedBy(2);

    private static final class Entry {
        /** Null until the checkpoint is stored. */
        volatile @Nullable StateSnapshot snapshot;

        volatile @Nullable Certificate nextCertificate;
        volatile long leaseEndNanos;

        Entry(long nowNanos) {
            leaseEndNanos = nowNanos;
        }
    }

    private final LongSupplier nanoClock;
    private final NavigableMap<Long, Entry> entriesByHeight = new ConcurrentSkipListMap<>();

    /** A read holds the read lock, so that its snapshot stays open. */
    private final ReadWriteLock lock = new ReentrantReadWriteLock();

    RetainedSnapshots(LongSupplier nanoClock) {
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

    /** Call it when {@code store} holds the checkpoint at {@code height}, and before its next write. */
    void retainSnapshot(long height, ReadThroughStore store) {
        Entry entry = entriesByHeight.get(height);
        if (entry != null && store.isComplete()) {
            entry.snapshot = store.openSnapshot();
        } else {
            entriesByHeight.remove(height);
        }
    }

    List<StateOffer> listOffers() {
        List<StateOffer> offers = new ArrayList<>();
        entriesByHeight.forEach((height, entry) -> {
            StoredSum stored = readSnapshot(height, StoredSum::readFrom);
            Certificate certificate = entry.nextCertificate;
            if (stored != null) {
                StateOffer.Builder offer = StateOffer.newBuilder()
                        .setHeight(height)
                        .setSum(stored.sum().lanes());
                offers.add((certificate == null ? offer : offer.setCertificate(certificate)).build());
            }
        });
        return offers;
    }

    /** Renews the snapshot's lease. Returns null if there is none at {@code height}. */
    <T> @Nullable T readSnapshot(long height, Function<StateReader, @Nullable T> reader) {
        lock.readLock().lock();
        try {
            Entry entry = entriesByHeight.get(height);
            StateSnapshot snapshot = entry == null ? null : entry.snapshot;
            if (entry == null || snapshot == null) {
                return null;
            }
            entry.leaseEndNanos = nanoClock.getAsLong() + LEASE.toNanos();
            return reader.apply(snapshot);
        } finally {
            lock.readLock().unlock();
        }
    }

    void closeExpiredSnapshots() {
        entriesByHeight.descendingMap().entrySet().stream()
                .filter(entry -> entry.getValue().snapshot != null)
                .skip(MIN_SNAPSHOT_COUNT)
                .filter(entry -> nanoClock.getAsLong() - entry.getValue().leaseEndNanos >= 0)
                .forEach(entry -> closeSnapshot(entry.getKey()));
    }

    void closeAllSnapshots() {
        entriesByHeight.keySet().forEach(this::closeSnapshot);
    }

    private void closeSnapshot(long height) {
        lock.writeLock().lock();
        try {
            Entry entry = entriesByHeight.remove(height);
            StateSnapshot snapshot = entry == null ? null : entry.snapshot;
            if (snapshot != null) {
                snapshot.close();
            }
        } finally {
            lock.writeLock().unlock();
        }
    }
}
