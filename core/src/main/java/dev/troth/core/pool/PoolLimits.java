package dev.troth.core.pool;

import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.validation.Limits;
import dev.troth.proto.EnergyLimit;
import dev.troth.proto.PoolLimit;
import dev.troth.proto.PowerLimit;
import dev.troth.proto.Window;
import java.util.List;

/** Creates and evaluates a {@link PoolLimit}. */
public final class PoolLimits {
    public static final PoolLimit UNLIMITED = PoolLimit.getDefaultInstance();

    private PoolLimits() {}

    /** Returns the parts of {@code power}, which is not negative, and of {@code energy} that {@code ceiling} exceeds. */
    public static PoolLimit createLimit(Profile power, List<EnergyLimit> energy, Profile ceiling) {
        // The offset of 1 distinguishes a limit of 0 from none.
        Profile exceeded = power.combine(ceiling, (limitKw, ceilingKw) -> limitKw < ceilingKw ? limitKw + 1 : 0);
        if (exceeded.isZero() && energy.isEmpty()) {
            return UNLIMITED;
        }
        PoolLimit.Builder limit = PoolLimit.newBuilder();
        for (Profile.Segment segment : exceeded.listSegments()) {
            limit.addPower(PowerLimit.newBuilder()
                    .setStartMillis(segment.window().getStartMillis())
                    .setEndMillis(segment.window().getEndMillis())
                    .setKw(segment.kw() - 1));
        }
        energy.stream().filter(period -> isExceeded(period, ceiling)).forEach(limit::addEnergy);
        return limit.build();
    }

    /** Returns the parts of {@code limit} that {@code ceiling} exceeds. */
    public static PoolLimit retainExceeded(PoolLimit limit, Profile ceiling) {
        if (isUnlimited(limit)) {
            return limit;
        }
        Profile offsetPower = Profile.sum(limit.getPowerList().stream()
                .map(power -> Profile.of(power.getStartMillis(), power.getEndMillis(), power.getKw() + 1))
                .toList());
        return createLimit(
                offsetPower.combine(ceiling, (offsetKw, ceilingKw) -> offsetKw == 0 ? ceilingKw : offsetKw - 1),
                limit.getEnergyList(),
                ceiling);
    }

    public static boolean isUnlimited(PoolLimit limit) {
        return limit.getPowerCount() == 0 && limit.getEnergyCount() == 0;
    }

    /** Returns {@code window}, extended by the budget periods of {@code limit} that it overlaps. */
    public static Window getConflictSpan(PoolLimit limit, Window window) {
        long startMillis = window.getStartMillis();
        long endMillis = window.getEndMillis();
        for (EnergyLimit period : limit.getEnergyList()) {
            if (period.getStartMillis() < window.getEndMillis() && window.getStartMillis() < period.getEndMillis()) {
                startMillis = Math.min(startMillis, period.getStartMillis());
                endMillis = Math.max(endMillis, period.getEndMillis());
            }
        }
        return Profile.createWindow(startMillis, endMillis);
    }

    public static boolean isExceeded(EnergyLimit period, Profile power) {
        return integrate(power, period) > period.getKwMillis();
    }

    public static long integrate(Profile power, EnergyLimit period) {
        return power.integrate(period.getStartMillis(), period.getEndMillis());
    }

    public static void requireValid(String field, PoolLimit limit) throws InvalidMessageException {
        boolean isValid = limit.getEnergyCount() <= 2 * Limits.MAX_ENERGY_BUDGETS;
        long previousEndMillis = 0;
        for (PowerLimit power : limit.getPowerList()) {
            isValid &= power.getStartMillis() >= previousEndMillis
                    && isValidBound(power.getStartMillis(), power.getEndMillis(), power.getKw());
            previousEndMillis = power.getEndMillis();
        }
        for (EnergyLimit period : limit.getEnergyList()) {
            isValid &= isValidBound(period.getStartMillis(), period.getEndMillis(), period.getKwMillis());
        }
        if (!isValid) {
            throw new InvalidMessageException(
                    field + " has a negative amount, an empty or unordered interval, or too many budget periods");
        }
    }

    private static boolean isValidBound(long startMillis, long endMillis, long amount) {
        return startMillis >= 0 && startMillis < endMillis && endMillis <= Limits.MAX_TIME_MILLIS && amount >= 0;
    }
}
