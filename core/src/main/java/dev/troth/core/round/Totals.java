package dev.troth.core.round;

import dev.troth.core.actor.TimerQueue;
import dev.troth.core.rules.Feature;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.Total;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the home tells its audience how much is pledged: when that crosses 50%, 75% or 100% of the target, in
 * either direction. No decision depends on a total.
 */
final class Totals {
    /** Also the time before the deadline in which none is sent: a batched message would arrive too late to be used. */
    private static final long MIN_INTERVAL_MILLIS = 1_000;

    /** Load peaks before a deadline, and a broadcast has more messages than all of a small round's pledges. */
    private static final long SMALL_ROUND_CUTOFF_MILLIS = 10_000;

    private Totals() {}

    /** Requires an open round. */
    static @Nullable RoundEvent decideEvent(RoundActor round, long nowMillis) {
        if (getNextMillis(round, nowMillis) > nowMillis) {
            return null;
        }
        return RoundEvent.newBuilder()
                .setTotalSent(
                        Total.newBuilder().setPledgedKw(round.getPledgedKw()).setTimeMillis(nowMillis))
                .build();
    }

    /** Returns when the next total is due unless the pledges change, or {@link TimerQueue#NEVER}. */
    static long getNextMillis(RoundActor round, long nowMillis) {
        Total last = round.getLastTotal();
        if (!round.getRules().has(Feature.ROUND_TOTALS)
                || getLevel(round, round.getPledgedKw()) == getLevel(round, last.getPledgedKw())) {
            return TimerQueue.NEVER;
        }
        long dueMillis = Math.max(nowMillis, last.getTimeMillis() + MIN_INTERVAL_MILLIS);
        boolean isSmall = round.getPledges().size() < round.getAudience().size() / 2;
        long lastMillis = round.getDeadlineMillis() - (isSmall ? SMALL_ROUND_CUTOFF_MILLIS : MIN_INTERVAL_MILLIS);
        return dueMillis < lastMillis ? dueMillis : TimerQueue.NEVER;
    }

    /** Returns the whole quarters of the target in {@code kw}, from 1 to 4. */
    private static int getLevel(RoundActor round, long kw) {
        return Math.clamp(4 * kw / round.getTargetKw(), 1, 4);
    }
}
