package dev.troth.core.pool;

import dev.troth.proto.EnergyLimit;
import dev.troth.proto.PoolLimit;
import dev.troth.proto.PowerLimit;
import dev.troth.proto.Window;
import java.util.List;

/** A {@link PoolLimit} whose intervals are in one array, because a home reads it for each of the pool's rounds. */
public final class PackedLimit {
    public static final PackedLimit UNLIMITED = new PackedLimit(PoolLimits.UNLIMITED);

    // The offsets of an interval's fields.
    private static final int START = 0;
    private static final int END = 1;
    private static final int KW = 2;
    private static final int FIELD_COUNT = 3;

    private final long[] power;
    private final List<EnergyLimit> energy;

    private PackedLimit(PoolLimit limit) {
        power = new long[FIELD_COUNT * limit.getPowerCount()];
        for (int index = 0; index < limit.getPowerCount(); index++) {
            PowerLimit interval = limit.getPower(index);
            power[FIELD_COUNT * index + START] = interval.getStartMillis();
            power[FIELD_COUNT * index + END] = interval.getEndMillis();
            power[FIELD_COUNT * index + KW] = interval.getKw();
        }
        energy = List.copyOf(limit.getEnergyList());
    }

    public static PackedLimit of(PoolLimit limit) {
        return PoolLimits.isUnlimited(limit) ? UNLIMITED : new PackedLimit(limit);
    }

    /** Returns the largest constant kW in {@code window}, from 0 to {@code maxKw}, that fits beside {@code used}. */
    public long getFreeKw(Profile used, Window window, long maxKw) {
        long startMillis = window.getStartMillis();
        long endMillis = window.getEndMillis();
        long freeKw = maxKw;
        for (int offset = findFirstOffset(startMillis);
                offset < power.length && power[offset + START] < endMillis;
                offset += FIELD_COUNT) {
            long usedKw = used.getMaxKw(
                    Math.max(power[offset + START], startMillis), Math.min(power[offset + END], endMillis));
            freeKw = Math.min(freeKw, power[offset + KW] - usedKw);
        }
        for (int index = 0; index < energy.size(); index++) {
            EnergyLimit period = energy.get(index);
            long overlapMillis =
                    Math.min(period.getEndMillis(), endMillis) - Math.max(period.getStartMillis(), startMillis);
            if (overlapMillis > 0) {
                freeKw = Math.min(freeKw, (period.getKwMillis() - PoolLimits.integrate(used, period)) / overlapMillis);
            }
        }
        return Math.max(0, freeKw);
    }

    /** Returns the offset of the first interval that ends after {@code timeMillis}. */
    private int findFirstOffset(long timeMillis) {
        int low = 0;
        int high = power.length / FIELD_COUNT;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (power[FIELD_COUNT * middle + END] <= timeMillis) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return FIELD_COUNT * low;
    }
}
