package dev.troth.node.api;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Bounds the snapshots of rounds that wait for one executor, by the pledges that they hold. Further reads wait here, in
 * order of arrival and without a snapshot. Thread-safe.
 */
final class ViewQueue {
    /** A captured pledge takes at most about 800 bytes. */
    static final int CAPACITY = 100_000;
    /** The memory of a snapshot without pledges, in pledges. */
    private static final int FIXED_COST = 100;

    /** One snapshot's claim on the queue. */
    final class Reservation {
        private final int cost;
        private final Runnable onGranted;
        private boolean granted;

        private Reservation(int cost, Runnable onGranted) {
            this.cost = cost;
            this.onGranted = onGranted;
        }

        /** Returns whether the snapshot may be taken now. Otherwise {@code onGranted} runs once it may. */
        boolean tryAcquire() {
            return grantOrEnqueue(this);
        }

        /** Ends the wait, or frees the capacity. Later calls have no effect. */
        void release() {
            removeReservation(this).forEach(next -> next.onGranted.run());
        }
    }

    private final SequencedSet<Reservation> waiting = new LinkedHashSet<>();
    private final int capacity;
    private int usedCapacity;

    ViewQueue(int capacity) {
        this.capacity = capacity;
    }

    /** {@code onGranted} runs on the thread that frees the capacity, and must not release a reservation itself. */
    Reservation createReservation(int pledgeCount, Runnable onGranted) {
        return new Reservation(Math.min(capacity, FIXED_COST + pledgeCount), onGranted);
    }

    private synchronized boolean grantOrEnqueue(Reservation reservation) {
        if (waiting.isEmpty() && tryGrant(reservation)) {
            return true;
        }
        waiting.add(reservation);
        return false;
    }

    /** Returns the reservations that it granted. */
    private synchronized List<Reservation> removeReservation(Reservation reservation) {
        waiting.remove(reservation);
        if (reservation.granted) {
            reservation.granted = false;
            usedCapacity -= reservation.cost;
        }
        List<Reservation> granted = new ArrayList<>();
        while (!waiting.isEmpty() && tryGrant(waiting.getFirst())) {
            granted.add(waiting.removeFirst());
        }
        return granted;
    }

    private boolean tryGrant(Reservation reservation) {
        reservation.granted = usedCapacity + reservation.cost <= capacity;
        usedCapacity += reservation.granted ? reservation.cost : 0;
        return reservation.granted;
    }
}
