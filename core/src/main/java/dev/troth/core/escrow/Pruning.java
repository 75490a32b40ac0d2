package dev.troth.core.escrow;

import dev.troth.core.actor.TimerQueue;
import dev.troth.core.validation.Limits;
import dev.troth.proto.CommitmentsPruned;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Decides which past commitments leave memory. A pledge whose home is cut off stays live after its window, and retains
 * the commitments that it competes with, but no others.
 */
final class Pruning {
    /** @param work a measure of the time that deciding and applying the event take. It is the same on every replica */
    record Decision(CommitmentsPruned event, long work) {}

    /** How long a commitment stays at least, after its window has ended. */
    private static final long RETENTION_MILLIS = 60_000;

    /** All resources prune at the same instants, so an idle organization needs at most one block in each interval. */
    private static final long INTERVAL_MILLIS = 60_000;

    /** Deadlines are usually at whole minutes, or at round numbers of seconds. */
    private static final long PHASE_MILLIS = 23_500;

    /** Of reading and writing a row of the history, in visits of a window. */
    private static final long ROW_WORK = 50;

    private Pruning() {}

    static long getDueMillis(PruningState state) {
        if (state.getNextEndMillis() == TimerQueue.NEVER) {
            return TimerQueue.NEVER;
        }
        long endMillis = Math.max(state.getNextEndMillis(), state.getExaminedUntilMillis() + 1);
        return roundDownToInterval(endMillis + RETENTION_MILLIS + INTERVAL_MILLIS - 1);
    }

    /** Requires that pruning is due. If the work reaches {@code workLimit}, it stays due for the remaining commitments. */
    static Decision decideEvent(Holdings holdings, long nowMillis, long workLimit) {
        long horizonMillis = roundDownToInterval(nowMillis) - RETENTION_MILLIS;
        WindowUnion liveWindows = new WindowUnion();
        long visitCount =
                collectLiveSpans(holdings, Windows.create(0, horizonMillis), UnaryOperator.identity(), liveWindows);
        long work = ROW_WORK;
        CommitmentsPruned.Builder event = CommitmentsPruned.newBuilder().setExaminedUntilMillis(horizonMillis);
        Iterator<Reservation> candidates = holdings.getReservations()
                .streamEndingAfter(holdings.getPruning().getNextEndMillis() - 1)
                .iterator();
        while (candidates.hasNext()) {
            Reservation reservation = candidates.next();
            Window window = reservation.window;
            visitCount++;
            if (reservation.committedKw == 0) {
                continue;
            }
            if (window.getEndMillis() > horizonMillis || (work >= workLimit && event.getWindowsCount() > 0)) {
                event.setNextEndMillis(window.getEndMillis())
                        .setExaminedUntilMillis(Math.min(horizonMillis, window.getEndMillis() - 1));
                break;
            }
            if (!liveWindows.overlaps(window)) {
                event.addWindows(window);
                long recordedMillis = Math.min(Windows.getLengthMillis(window), Limits.MAX_ENERGY_PERIOD_MILLIS);
                work += 1
                        + recordedMillis / EnergyHistory.BUCKET_MILLIS
                        + holdings.getCapacity().countPeriods(window);
            }
        }
        return new Decision(event.build(), work + visitCount);
    }

    /**
     * Returns what a checkpoint of rules version 1 discards. That version keeps no energy of a discarded commitment, so it
     * retains each until its budget periods have ended.
     */
    static List<Reservation> listDiscardable(Holdings holdings, long nowMillis) {
        long horizonMillis = nowMillis - RETENTION_MILLIS;
        if (holdings.getPruning().getNextEndMillis() > horizonMillis) {
            return List.of();
        }
        Capacity capacity = holdings.getCapacity();
        long cutoffMillis = capacity.getConflictSpan(Windows.create(horizonMillis, horizonMillis + 1))
                .getStartMillis();
        WindowUnion liveSpans = new WindowUnion();
        collectLiveSpans(holdings, Windows.create(0, cutoffMillis), capacity::getConflictSpan, liveSpans);
        List<Reservation> discardable = new ArrayList<>();
        for (Reservation reservation : holdings.getReservations()) {
            if (reservation.window.getEndMillis() > cutoffMillis) {
                break;
            }
            if (!liveSpans.overlaps(reservation.window)) {
                discardable.add(reservation);
            }
        }
        return discardable;
    }

    /** Adds the span of each window that overlaps {@code past} and has a live pledge or a grant. Returns the number of visits. */
    private static int collectLiveSpans(
            Holdings holdings, Window past, UnaryOperator<Window> toSpan, WindowUnion spans) {
        List<Reservation> reservations =
                holdings.getReservations().streamOverlapping(past).toList();
        List<WindowClaims> claims =
                holdings.getClaims().getWindows().streamOverlapping(past).toList();
        reservations.stream().filter(Reservation::hasPledges).forEach(held -> spans.add(toSpan.apply(held.window)));
        claims.forEach(claimed -> spans.add(toSpan.apply(claimed.getWindow())));
        holdings.getGrants().streamOverlapping(past).forEach(grant -> spans.add(toSpan.apply(grant.getWindow())));
        holdings.streamPooledKw()
                .filter(step -> Windows.overlap(step.window(), past))
                .forEach(step -> spans.add(toSpan.apply(step.window())));
        return reservations.size()
                + claims.size()
                + holdings.getGrants().size()
                + holdings.getPools().size();
    }

    private static long roundDownToInterval(long millis) {
        return millis - Math.floorMod(millis - PHASE_MILLIS, INTERVAL_MILLIS);
    }
}
