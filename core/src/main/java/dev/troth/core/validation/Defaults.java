package dev.troth.core.validation;

import dev.troth.proto.CapacityStep;
import dev.troth.proto.EnergyBudget;
import dev.troth.proto.Escrow;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundTerms;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;

/** Puts terms in canonical form, so that two requests with the same meaning compare equal. Each method is idempotent. */
public final class Defaults {
    public static final String PRODUCT = "shed";
    public static final long GRACE_MILLIS = 3_000;

    /** A day without an owner's bids can cost far more, so its grace outlasts a restart of that owner. */
    private static final long DAY_GRACE_MILLIS = 60_000;

    /** See {@code journal/pooled-grants.md} for the outcomes and the times of other values. */
    private static final long PRIORITY_WAIT_MILLIS = 250;

    private Defaults() {}

    /** The default is not filled in, because earlier releases reject certified terms that have the field. Requires a grace. */
    public static long getPriorityWaitMillis(RoundTerms terms) {
        return terms.getPriorityWaitMillis() != 0
                ? terms.getPriorityWaitMillis()
                : Math.min(PRIORITY_WAIT_MILLIS, terms.getGraceMillis());
    }

    /** Returns {@code target_kw}, whose default is the largest target of the intervals. */
    static long getTargetKw(RoundTerms terms) {
        return terms.getTargetKw() != 0 || !terms.hasIntervals()
                ? terms.getTargetKw()
                : RoundOptions.getPeakKw(terms.getIntervals().getTargetKwList());
    }

    private static long getGraceMillis(RoundTerms terms) {
        long defaultMillis = terms.hasIntervals() ? DAY_GRACE_MILLIS : GRACE_MILLIS;
        return terms.getGraceMillis() == 0 ? defaultMillis : terms.getGraceMillis();
    }

    /** Fills in the target, the product, the grace period, firm confirmation and the cap, and sorts the audience and the zones. */
    public static RoundTerms apply(RoundTerms terms) {
        return terms.toBuilder()
                .setProduct(terms.getProduct().isEmpty() ? PRODUCT : terms.getProduct())
                .setTargetKw(getTargetKw(terms))
                .setGraceMillis(getGraceMillis(terms))
                .setConfirmFirmPledges(!terms.hasConfirmFirmPledges() || terms.getConfirmFirmPledges())
                .clearAudience()
                .addAllAudience(new TreeSet<>(terms.getAudienceList()))
                .clearZones()
                .addAllZones(new TreeSet<>(terms.getZonesList()))
                .setCapKw(terms.getCapKw() == 0 ? terms.getMaxKw() : terms.getCapKw())
                .build();
    }

    /** Fills in the product, sorts the agents and the zones, and sorts the schedule and the energy budgets by time. */
    public static ResourceTerms apply(ResourceTerms terms) {
        List<CapacityStep> schedule = terms.getScheduleList().stream()
                .sorted(Comparator.comparingLong(step -> step.getWindow().getStartMillis()))
                .toList();
        List<EnergyBudget> energyBudgets = terms.getEnergyBudgetsList().stream()
                .sorted(Comparator.comparingLong(budget -> budget.getPeriod().getStartMillis()))
                .toList();
        return terms.toBuilder()
                .setProduct(terms.getProduct().isEmpty() ? PRODUCT : terms.getProduct())
                .clearAgents()
                .addAllAgents(new TreeSet<>(terms.getAgentsList()))
                .clearZones()
                .addAllZones(new TreeSet<>(terms.getZonesList()))
                .clearSchedule()
                .addAllSchedule(schedule)
                .clearEnergyBudgets()
                .addAllEnergyBudgets(energyBudgets)
                .build();
    }

    /**
     * Fills in the escrow class. An indivisible pledge has a {@code min_kw} of 0, which costs no bytes. Returns its
     * argument if that is already canonical.
     */
    public static PledgeTerms apply(PledgeTerms terms) {
        boolean hasEscrow = terms.getEscrow() != Escrow.ESCROW_UNSPECIFIED;
        boolean hasRedundantMinimum = terms.getMinKw() == terms.getKw();
        if (hasEscrow && !hasRedundantMinimum) {
            return terms;
        }
        return terms.toBuilder()
                .setEscrowValue(hasEscrow ? terms.getEscrowValue() : Escrow.ESCROW_FIRM_VALUE)
                .setMinKw(hasRedundantMinimum ? 0 : terms.getMinKw())
                .build();
    }
}
