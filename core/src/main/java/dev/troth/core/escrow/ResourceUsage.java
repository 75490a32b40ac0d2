package dev.troth.core.escrow;

import dev.troth.core.validation.Limits;
import dev.troth.proto.CapacityStep;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Window;

/** Tells the registry how a resource uses its meters. */
public final class ResourceUsage {
    private final Resources resources;

    public ResourceUsage(Resources resources) {
        this.resources = resources;
    }

    /**
     * Returns the earliest time, from {@code fromMillis} on, that no pledge, grant or commitment of the resource outlasts,
     * and that is inside no energy budget's period. Another owner could spend the energy of such a period again.
     */
    public long findUsageEndMillis(String resourceId, long fromMillis) {
        ResourceActor resource = resources.find(resourceId);
        if (resource == null) {
            return fromMillis;
        }
        Holdings holdings = resource.getHoldings();
        long endMillis = findHoldingsEndMillis(holdings, fromMillis);
        Window span = holdings.getCapacity().getConflictSpan(Windows.create(endMillis, endMillis + 1));
        return span.getStartMillis() < endMillis ? span.getEndMillis() : endMillis;
    }

    /** Returns the highest capacity that the resource's ceiling allows from {@code fromMillis} on, or 0 if it does not exist. */
    public long findMaxCapacityKw(String resourceId, long fromMillis) {
        ResourceActor resource = resources.find(resourceId);
        if (resource == null) {
            return 0;
        }
        ResourceTerms ceiling = resource.getHoldings().getLimits().ceiling();
        return ceiling.getScheduleList().stream()
                .filter(step -> step.getWindow().getEndMillis() > fromMillis)
                .mapToLong(CapacityStep::getCapacityKw)
                .reduce(ceiling.getCapacityKw(), Math::max);
    }

    /** Returns the resource's number, from 0, or -1 if it does not exist. */
    public int findNumber(String resourceId) {
        ResourceActor resource = resources.find(resourceId);
        return resource == null ? -1 : resource.getNumber();
    }

    private static long findHoldingsEndMillis(Holdings holdings, long fromMillis) {
        long lowMillis = fromMillis;
        long highMillis = isUsedAfter(holdings, fromMillis) ? Limits.MAX_TIME_MILLIS : fromMillis;
        while (lowMillis < highMillis) {
            long middleMillis = (lowMillis + highMillis) / 2;
            if (isUsedAfter(holdings, middleMillis)) {
                lowMillis = middleMillis + 1;
            } else {
                highMillis = middleMillis;
            }
        }
        return highMillis;
    }

    private static boolean isUsedAfter(Holdings holdings, long millis) {
        return holdings.overlaps(Windows.create(millis, Limits.MAX_TIME_MILLIS));
    }
}
