package dev.troth.core.actor;

import dev.troth.core.rules.Feature;
import dev.troth.proto.MachineRow;

/** Tells the block time during which an organization was running from the time that its outages and clock jumps added. */
public final class RunningClock {
    /** A timer causes a block every 500 ms while a timeout runs, so a longer gap is an outage or a clock jump. */
    private static final long MAX_CONTINUOUS_GAP_MILLIS = 1_000;

    /** What a discontinuity counts. It is not 0, so that a timeout ends even if every block follows one. */
    private static final long COUNTED_GAP_MILLIS = 250;

    private long discontinuityMillis;
    private long skippedMillis;
    /** How far block time has advanced since the last block that was not behind a stall. */
    private long stalledMillis;

    public RunningClock(MachineRow row) {
        discontinuityMillis = row.getDiscontinuityMillis();
        skippedMillis = row.getSkippedMillis();
        stalledMillis = row.getStalledMillis();
    }

    /** Takes the block that {@code log} has begun, which is {@code elapsedMillis} after its predecessor. */
    public void advanceTime(EventLog log, long elapsedMillis, boolean hasNewLeader, boolean isBehindStall) {
        long gapMillis = stalledMillis + elapsedMillis;
        stalledMillis = isBehindStall ? gapMillis : 0;
        if (hasNewLeader || gapMillis > MAX_CONTINUOUS_GAP_MILLIS) {
            discontinuityMillis = log.getTimeMillis();
            if (!isBehindStall && log.getRules().has(Feature.GRANT_CLOSING)) {
                skippedMillis += Math.max(0, gapMillis - COUNTED_GAP_MILLIS);
            }
        }
    }

    /** Returns when the leader last changed or the block time last jumped. */
    public long getDiscontinuityMillis() {
        return discontinuityMillis;
    }

    /** Returns the total block time that was not counted. Only the difference between two results has a meaning. */
    public long getSkippedMillis() {
        return skippedMillis;
    }

    public MachineRow.Builder writeTo(MachineRow.Builder row) {
        return row.setDiscontinuityMillis(discontinuityMillis)
                .setSkippedMillis(skippedMillis)
                .setStalledMillis(stalledMillis);
    }
}
