package dev.troth.core.validation;

import static dev.troth.core.validation.FieldChecks.checkNoUnknownField;
import static dev.troth.core.validation.FieldChecks.checkRange;
import static dev.troth.core.validation.FieldChecks.checkSize;

import dev.troth.proto.Escrow;
import dev.troth.proto.Intervals;
import dev.troth.proto.PledgeGroup;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.proto.ZoneLimit;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Checks a round's {@code intervals} and {@code zone_limits}, and a pledge's {@code window} and {@code group}. */
final class DayChecks {
    private DayChecks() {}

    /** Requires a valid window and deadline. */
    static void checkRound(RoundTerms terms) throws InvalidFieldException {
        int intervalCount = terms.hasIntervals() ? checkIntervals(terms) : 0;
        checkSize("zone_limits", terms.getZoneLimitsCount(), Limits.MAX_ZONES_PER_ROUND, "entries");
        int amountCount = 0;
        for (int index = 0; index < terms.getZoneLimitsCount(); index++) {
            checkZoneLimit("zone_limits[" + index + "]", terms.getZoneLimits(index), intervalCount);
            amountCount += terms.getZoneLimits(index).getIntervalMaxKwCount();
        }
        checkSize("zone_limits", amountCount, Limits.MAX_ZONE_LIMIT_AMOUNTS, "elements of interval_max_kw");
        if (terms.getZoneLimitsCount() > 0 && terms.getCapKw() != 0 && terms.getCapKw() != terms.getMaxKw()) {
            throw new InvalidFieldException(
                    "cap_kw", "cannot be combined with zone_limits; set max_kw=" + terms.getCapKw() + " instead");
        }
    }

    static void checkPledge(PledgeTerms terms) throws InvalidFieldException {
        if (terms.hasWindow()) {
            FieldChecks.checkWindow("window", terms.getWindow(), Limits.MAX_WINDOW_MILLIS);
        }
        if (terms.hasGroup()) {
            PledgeGroup group = terms.getGroup();
            checkNoUnknownField("group", group);
            FieldChecks.checkName("group.name", group.getName());
            checkRange("group.max_count", group.getMaxCount(), 0, Limits.MAX_INTERVAL_COUNT);
            checkRange("group.max_kwh", group.getMaxKwh(), 0, Limits.MAX_ENERGY_KWH);
        }
    }

    /** Returns why {@code round} cannot take the valid {@code pledge}, or null. */
    static @Nullable String findPledgeProblem(RoundTerms round, PledgeTerms pledge) {
        if (!round.hasIntervals() && (pledge.hasWindow() || pledge.hasGroup())) {
            return (pledge.hasWindow() ? "window" : "group") + " needs a round with intervals";
        }
        if (!RoundOptions.needsSolver(round)) {
            return null;
        }
        String option = round.hasIntervals() ? "intervals" : "zone_limits";
        if (pledge.getEscrow() == Escrow.ESCROW_SHARED) {
            return "escrow must be FIRM in a round with " + option;
        }
        if (pledge.getStandby() && pledge.hasCondition()) {
            return "standby cannot be combined with a condition in a round with " + option;
        }
        Window window = RoundOptions.getWindow(round, pledge);
        if (pledge.hasWindow() && !isBoundary(round, window.getStartMillis())) {
            return describeBoundaries("window.start", round, window.getStartMillis());
        }
        if (pledge.hasWindow() && !isBoundary(round, window.getEndMillis())) {
            return describeBoundaries("window.end", round, window.getEndMillis());
        }
        long maxKwh = pledge.getGroup().getMaxKwh();
        long smallestKw = pledge.getMinKw() == 0 ? pledge.getKw() : pledge.getMinKw();
        long lengthMillis = window.getEndMillis() - window.getStartMillis();
        return maxKwh == 0 || smallestKw * lengthMillis <= TimeUnit.HOURS.toMillis(maxKwh)
                ? null
                : "group.max_kwh=" + maxKwh + " is less than this pledge's smallest call, " + smallestKw + " kW for "
                        + Duration.ofMillis(lengthMillis);
    }

    private static boolean isBoundary(RoundTerms round, long millis) {
        Window window = round.getWindow();
        return millis >= window.getStartMillis()
                && millis <= window.getEndMillis()
                && (millis - window.getStartMillis()) % round.getIntervals().getDurationMillis() == 0;
    }

    private static String describeBoundaries(String field, RoundTerms round, long millis) {
        return field + " must be a boundary of the round's intervals of "
                + Duration.ofMillis(round.getIntervals().getDurationMillis()) + " from "
                + Instant.ofEpochMilli(round.getWindow().getStartMillis()) + " to "
                + Instant.ofEpochMilli(round.getWindow().getEndMillis()) + ", but is " + Instant.ofEpochMilli(millis);
    }

    /** Returns their number. */
    private static int checkIntervals(RoundTerms terms) throws InvalidFieldException {
        Intervals intervals = terms.getIntervals();
        checkNoUnknownField("intervals", intervals);
        long durationMillis = intervals.getDurationMillis();
        long windowMillis = terms.getWindow().getEndMillis() - terms.getWindow().getStartMillis();
        if (durationMillis <= 0
                || windowMillis % durationMillis != 0
                || windowMillis / durationMillis > Limits.MAX_INTERVAL_COUNT) {
            throw new InvalidFieldException(
                    "intervals.duration",
                    "must divide the window of " + Duration.ofMillis(windowMillis) + " into 1 to "
                            + Limits.MAX_INTERVAL_COUNT + " intervals, but is " + Duration.ofMillis(durationMillis));
        }
        long marginMillis = Limits.DELIVERY_MARGIN_MILLIS + Limits.MIN_CLOSING_MILLIS;
        if (RoundOptions.getFirstEndMillis(terms) - terms.getDeadlineMillis() < marginMillis) {
            throw new InvalidFieldException(
                    "deadline",
                    "must be at least " + marginMillis + " ms before the end of the first interval, "
                            + Instant.ofEpochMilli(RoundOptions.getFirstEndMillis(terms)));
        }
        int count = (int) (windowMillis / durationMillis);
        checkAmounts("intervals.target_kw", intervals.getTargetKwList(), count);
        checkBounds(intervals, count);
        long peakKw = RoundOptions.getPeakKw(intervals.getTargetKwList());
        if (peakKw == 0) {
            throw new InvalidFieldException("intervals.target_kw", "must have a positive element");
        }
        if (Defaults.getTargetKw(terms) != peakKw) {
            throw new InvalidFieldException(
                    "target_kw",
                    "must be absent, or " + peakKw + ", the largest of intervals.target_kw, but is "
                            + terms.getTargetKw());
        }
        if (terms.getCapKw() != 0 || terms.getMaxKw() != 0) {
            throw new InvalidFieldException(
                    terms.getMaxKw() != 0 ? "max_kw" : "cap_kw",
                    "cannot be combined with intervals; use intervals.max_kw");
        }
        return count;
    }

    private static void checkBounds(Intervals intervals, int count) throws InvalidFieldException {
        checkNoUnknownField("intervals.shortfall", intervals.getShortfall());
        checkRange(
                "intervals.shortfall.price_per_mwh",
                intervals.getShortfall().getPricePerMwh(),
                0,
                Limits.MAX_PRICE_PER_MWH);
        List<Long> minimumsKw = intervals.getShortfall().getMinTotalKwList();
        if (!minimumsKw.isEmpty()) {
            checkAmounts("intervals.shortfall.min_total_kw", minimumsKw, count);
            for (int index = 0; index < count; index++) {
                String field = "intervals.shortfall.min_total_kw[" + index + "]";
                checkRange(field, minimumsKw.get(index), 0, intervals.getTargetKw(index));
            }
        }
        if (intervals.getMaxKwCount() > 0) {
            checkAmounts("intervals.max_kw", intervals.getMaxKwList(), count);
            for (int index = 0; index < count; index++) {
                String field = "intervals.max_kw[" + index + "]";
                checkRange(field, intervals.getMaxKw(index), intervals.getTargetKw(index), Limits.MAX_TOTAL_KW);
            }
        }
    }

    /** {@code intervalCount} is 0 in a round without intervals. */
    private static void checkZoneLimit(String field, ZoneLimit limit, int intervalCount) throws InvalidFieldException {
        checkNoUnknownField(field, limit);
        FieldChecks.checkName(field + ".zone", limit.getZone());
        boolean hasSeries = limit.getIntervalMaxKwCount() > 0;
        boolean hasLine = !limit.getResource().isEmpty();
        if ((limit.hasMaxKw() ? 1 : 0) + (hasSeries ? 1 : 0) + (hasLine ? 1 : 0) != 1) {
            throw new InvalidFieldException(field, "must have exactly one of max_kw, interval_max_kw and resource");
        }
        checkRange(field + ".max_kw", limit.getMaxKw(), 0, Limits.MAX_TOTAL_KW);
        if (hasLine) {
            FieldChecks.checkId(field + ".resource", limit.getResource());
        }
        if (hasSeries && intervalCount == 0) {
            throw new InvalidFieldException(field + ".interval_max_kw", "needs intervals; use max_kw");
        }
        if (hasSeries) {
            checkAmounts(field + ".interval_max_kw", limit.getIntervalMaxKwList(), intervalCount);
        }
    }

    private static void checkAmounts(String field, List<Long> amountsKw, int count) throws InvalidFieldException {
        if (amountsKw.size() != count) {
            throw new InvalidFieldException(
                    field, "has " + amountsKw.size() + " elements, but the window has " + count + " intervals");
        }
        for (int index = 0; index < count; index++) {
            checkRange(field + "[" + index + "]", amountsKw.get(index), 0, Limits.MAX_TOTAL_KW);
        }
    }
}
