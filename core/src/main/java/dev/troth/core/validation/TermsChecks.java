package dev.troth.core.validation;

import static dev.troth.core.validation.FieldChecks.checkNames;
import static dev.troth.core.validation.FieldChecks.checkNoUnknownField;
import static dev.troth.core.validation.FieldChecks.checkOptionalName;
import static dev.troth.core.validation.FieldChecks.checkOwnId;
import static dev.troth.core.validation.FieldChecks.checkRange;
import static dev.troth.core.validation.FieldChecks.checkSize;
import static dev.troth.core.validation.FieldChecks.checkTime;
import static dev.troth.core.validation.FieldChecks.checkWindow;

import dev.troth.proto.CapacityStep;
import dev.troth.proto.EnergyBudget;
import dev.troth.proto.Escrow;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Checks the terms of resources, rounds and pledges. */
final class TermsChecks {
    private TermsChecks() {}

    static void checkResource(ResourceTerms terms) throws InvalidFieldException {
        checkNoUnknownField("terms", terms);
        long maxCapacityKw = terms.getEnergyBudgetsCount() == 0 ? Limits.MAX_CAPACITY_KW : Limits.MAX_PLEDGE_KW;
        // A resource may be available during its scheduled steps only.
        checkRange("capacity_kw", terms.getCapacityKw(), terms.getScheduleCount() == 0 ? 1 : 0, maxCapacityKw);
        checkOptionalName("product", terms.getProduct());
        checkOptionalName("zone", terms.getZone());
        checkNames("zones", terms.getZonesList(), Limits.MAX_ZONES_PER_RESOURCE);
        checkNames("agents", terms.getAgentsList(), Limits.MAX_AGENTS_PER_RESOURCE);

        checkSize("schedule", terms.getScheduleCount(), Limits.MAX_SCHEDULE_STEPS, "steps");
        for (int index = 0; index < terms.getScheduleCount(); index++) {
            CapacityStep step = terms.getSchedule(index);
            String field = "schedule[" + index + "]";
            checkNoUnknownField(field, step);
            checkWindow(field + ".window", step.getWindow(), Limits.MAX_TIME_MILLIS);
            checkRange(field + ".capacity_kw", step.getCapacityKw(), 0, maxCapacityKw);
        }
        checkDisjoint("schedule", terms.getScheduleList().stream().map(CapacityStep::getWindow));

        checkSize("energy_budgets", terms.getEnergyBudgetsCount(), Limits.MAX_ENERGY_BUDGETS, "periods");
        for (int index = 0; index < terms.getEnergyBudgetsCount(); index++) {
            EnergyBudget budget = terms.getEnergyBudgets(index);
            String field = "energy_budgets[" + index + "]";
            checkNoUnknownField(field, budget);
            checkWindow(field + ".period", budget.getPeriod(), Limits.MAX_ENERGY_PERIOD_MILLIS);
            checkRange(field + ".energy_kwh", budget.getEnergyKwh(), 0, Limits.MAX_ENERGY_KWH);
        }
        checkDisjoint("energy_budgets", terms.getEnergyBudgetsList().stream().map(EnergyBudget::getPeriod));
    }

    static void checkRound(RoundTerms terms) throws InvalidFieldException {
        checkNoUnknownField("terms", terms);
        checkRange("target_kw", terms.getTargetKw(), terms.hasIntervals() ? 0 : 1, Limits.MAX_TOTAL_KW);
        checkTime("deadline", terms.getDeadlineMillis());
        checkWindow("window", terms.getWindow(), Limits.MAX_WINDOW_MILLIS);
        checkAfterDeadline("window.end", terms.getWindow().getEndMillis(), terms);
        checkOptionalName("product", terms.getProduct());
        checkNames("audience", terms.getAudienceList(), Limits.MAX_AUDIENCE_SIZE);
        checkWait("grace", terms.getGraceMillis());
        checkWait("priority_wait", terms.getPriorityWaitMillis());
        if (terms.getDecideByMillis() != 0) {
            checkTime("decide_by", terms.getDecideByMillis());
            checkAfterDeadline("decide_by", terms.getDecideByMillis(), terms);
        }
        DayChecks.checkRound(terms);
        if (terms.getCapKw() != 0) {
            checkRange("cap_kw", terms.getCapKw(), terms.getTargetKw(), Limits.MAX_TOTAL_KW);
        }
        checkHardLimits(terms);
        checkContingencies(terms);
    }

    private static void checkHardLimits(RoundTerms terms) throws InvalidFieldException {
        if (terms.getMaxKw() != 0) {
            checkRange(
                    "max_kw", terms.getMaxKw(), Math.max(terms.getTargetKw(), terms.getCapKw()), Limits.MAX_TOTAL_KW);
        }
        checkRange("max_price_per_mwh", terms.getMaxPricePerMwh(), -Limits.MAX_PRICE_PER_MWH, Limits.MAX_PRICE_PER_MWH);
        checkNames("zones", terms.getZonesList(), Limits.MAX_ZONES_PER_ROUND);
    }

    private static void checkContingencies(RoundTerms terms) throws InvalidFieldException {
        checkRange("standby_kw", terms.getStandbyKw(), 0, Limits.MAX_TOTAL_KW);
        if (terms.getStandbyKw() != 0 && terms.getMaxKw() == 0 && !RoundOptions.hasSurplus(terms)) {
            throw new InvalidFieldException(
                    "standby_kw", "needs cap_kw or max_kw, because a round without a cap has no surplus pledges");
        }
        checkRange("required_kw", terms.getRequiredKw(), 0, Defaults.getTargetKw(terms));
        long earliestStartMillis = terms.getDeadlineMillis() + Limits.STAND_DOWN_LEAD_MILLIS;
        if (terms.getRequiredKw() != 0 && terms.getWindow().getStartMillis() <= earliestStartMillis) {
            throw new InvalidFieldException(
                    "required_kw",
                    "applies only until " + Limits.STAND_DOWN_LEAD_MILLIS
                            + " ms before window.start, which must therefore be after "
                            + Instant.ofEpochMilli(earliestStartMillis));
        }
        long withinMillis = terms.getAcknowledgeWithinMillis();
        if (withinMillis != 0
                && (withinMillis < Limits.MIN_ACKNOWLEDGEMENT_MILLIS
                        || withinMillis > Limits.MAX_ACKNOWLEDGEMENT_MILLIS)) {
            throw new InvalidFieldException(
                    "acknowledge_within",
                    "must be from " + Duration.ofMillis(Limits.MIN_ACKNOWLEDGEMENT_MILLIS) + " to "
                            + Duration.ofMillis(Limits.MAX_ACKNOWLEDGEMENT_MILLIS) + ", but is "
                            + Duration.ofMillis(withinMillis));
        }
    }

    /** Checks the pledge {@code name}, made by {@code organizationId}. */
    static void checkPledge(String name, PledgeTerms terms, String organizationId) throws InvalidFieldException {
        FieldChecks.checkName("name", name);
        checkNoUnknownField("terms", terms);
        checkOwnId("resource", terms.getResource(), organizationId);
        checkRange("kw", terms.getKw(), 1, Limits.MAX_PLEDGE_KW);
        DayChecks.checkPledge(terms);
        if (terms.getMinKw() != 0) {
            checkRange("min_kw", terms.getMinKw(), 1, terms.getKw());
        }
        checkRange("price_per_mwh", terms.getPricePerMwh(), -Limits.MAX_PRICE_PER_MWH, Limits.MAX_PRICE_PER_MWH);
        if (terms.getEscrow() == Escrow.UNRECOGNIZED) {
            throw new InvalidFieldException("escrow", "must be FIRM or SHARED, but is " + terms.getEscrowValue());
        }
        if (!terms.getReplaces().isEmpty()) {
            checkOwnId("replaces", terms.getReplaces(), organizationId);
            if (Identifiers.getName(terms.getReplaces()).equals(name)) {
                throw new InvalidFieldException(
                        "replaces", "is this pledge's own id, " + terms.getReplaces() + "; use a new name");
            }
        }
        if (terms.hasCondition()) {
            ConditionChecks.checkCondition(terms.getCondition());
        }
    }

    private static void checkAfterDeadline(String field, long millis, RoundTerms terms) throws InvalidFieldException {
        if (millis <= terms.getDeadlineMillis()) {
            throw new InvalidFieldException(
                    field,
                    "must be after deadline, " + Instant.ofEpochMilli(terms.getDeadlineMillis()) + ", but is "
                            + Instant.ofEpochMilli(millis));
        }
    }

    private static void checkDisjoint(String field, Stream<Window> windows) throws InvalidFieldException {
        List<Window> sorted =
                windows.sorted(Comparator.comparingLong(Window::getStartMillis)).toList();
        for (int index = 1; index < sorted.size(); index++) {
            long startMillis = sorted.get(index).getStartMillis();
            if (startMillis < sorted.get(index - 1).getEndMillis()) {
                throw new InvalidFieldException(
                        field, "has two entries that overlap at " + Instant.ofEpochMilli(startMillis));
            }
        }
    }

    private static void checkWait(String field, long millis) throws InvalidFieldException {
        if (millis < 0 || millis > Limits.MAX_GRACE_MILLIS) {
            throw new InvalidFieldException(
                    field,
                    "must be positive and at most " + Duration.ofMillis(Limits.MAX_GRACE_MILLIS) + ", but is "
                            + Duration.ofMillis(millis));
        }
    }
}
