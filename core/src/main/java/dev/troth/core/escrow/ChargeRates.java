package dev.troth.core.escrow;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.ResourceTerms;

/**
 * The bytes that {@link EscrowMemory} charges for the parts of a resource. They are part of the rules. See
 * journal/device-fleets.md.
 *
 * @param agentBytes also for each subject that has pledged a resource, if it has more of those than agents
 * @param budgetLayerBytes for the terms, and for a separate ceiling, if they have an energy budget
 * @param holdingsBytes for a resource that has any window
 * @param compactWindowBytes for a window with firm pledges or commitments, if {@link Holdings#isCompact}
 * @param chargesNamedRounds whether the {@link NamedRounds} are charged apart from the windows
 */
record ChargeRates(
        long resourceBytes,
        long agentBytes,
        long budgetLayerBytes,
        int holdingsBytes,
        int compactWindowBytes,
        boolean chargesNamedRounds) {
    static final ChargeRates UNIFORM = new ChargeRates(1_664, 768, 0, 1_024, 1_024, /* chargesNamedRounds= */ false);
    static final ChargeRates COMPACT = new ChargeRates(1_024, 512, 512, 256, 176, /* chargesNamedRounds= */ true);

    static final long STEP_BYTES = 320;
    static final long BUDGET_BYTES = 384;
    private static final int WINDOW_BYTES = 1_024;
    private static final long DELETED_RESOURCE_BYTES = 768;
    private static final long DELETED_SUBJECT_BYTES = 192;

    static ChargeRates of(Rules rules) {
        return rules.has(Feature.COMPACT_CHARGES) ? COMPACT : UNIFORM;
    }

    long estimateResourceBytes(ResourceLimits limits, int subjectCount) {
        if (limits.isEmpty()) {
            return DELETED_RESOURCE_BYTES + DELETED_SUBJECT_BYTES * subjectCount;
        }
        int agentCount = Math.max(1, Math.max(limits.terms().getAgentsCount(), subjectCount));
        return resourceBytes
                + agentBytes * (agentCount + limits.terms().getZonesCount())
                + estimateLimitBytes(limits.terms())
                + (limits.isLowered() ? estimateLimitBytes(limits.ceiling()) : 0);
    }

    int estimateWindowBytes(Holdings holdings) {
        int windowCount = holdings.getWindowCount();
        int compactCount = holdings.isCompact() ? holdings.getReservations().size() : 0;
        return windowCount == 0
                ? 0
                : holdingsBytes + compactWindowBytes * compactCount + WINDOW_BYTES * (windowCount - compactCount);
    }

    private long estimateLimitBytes(ResourceTerms terms) {
        return STEP_BYTES * terms.getScheduleCount()
                + BUDGET_BYTES * terms.getEnergyBudgetsCount()
                + (terms.getEnergyBudgetsCount() > 0 ? budgetLayerBytes : 0);
    }
}
