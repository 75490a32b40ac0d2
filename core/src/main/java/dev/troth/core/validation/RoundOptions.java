package dev.troth.core.validation;

import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_ARGUMENT;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.rules.WireSchema;
import dev.troth.proto.ApiError;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.ApiErrors;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The options of a round that rules versions 4 and 6 added, and the limits that they put on a pledge. */
public final class RoundOptions {
    private RoundOptions() {}

    /** Returns the JSON name of the first field of {@code terms} that {@code rules} lack, or null. */
    public static @Nullable String findNewerField(RoundTerms terms, Rules rules) {
        if (rules == Rules.NEWEST) {
            return null;
        }
        return terms.getAllFields().keySet().stream()
                .filter(field -> WireSchema.getFirstVersion(field) > rules.getVersion())
                .map(field -> field.getName().replace("_millis", ""))
                .findFirst()
                .orElse(null);
    }

    /** Returns the first rules version that has every field of {@code terms}, or 0 if all have them. */
    public static int getRequiredVersion(RoundTerms terms) {
        return terms.getAllFields().keySet().stream()
                .mapToInt(WireSchema::getFirstVersion)
                .max()
                .orElse(0);
    }

    /** Returns whether the round's selection comes from a solver beside the fold. */
    public static boolean needsSolver(RoundTerms terms) {
        return terms.hasIntervals() || terms.getZoneLimitsCount() > 0;
    }

    /** Returns whether the round may leave out a pledge whose condition holds, or call it in part. */
    public static boolean hasSurplus(RoundTerms terms) {
        return terms.getCapKw() != 0 || needsSolver(terms);
    }

    /** Returns the window of a pledge with valid terms. */
    public static Window getWindow(RoundTerms round, PledgeTerms pledge) {
        return pledge.hasWindow() ? pledge.getWindow() : round.getWindow();
    }

    /** Returns the end of the round's first interval, or of its window. An outcome must reach every owner before it. */
    public static long getFirstEndMillis(RoundTerms terms) {
        return terms.hasIntervals()
                ? terms.getWindow().getStartMillis() + terms.getIntervals().getDurationMillis()
                : terms.getWindow().getEndMillis();
    }

    /** Returns the largest of {@code amountsKw}, or 0. */
    public static long getPeakKw(List<Long> amountsKw) {
        return amountsKw.stream().reduce(0L, Math::max);
    }

    /** Returns whether the home reacts to a missing acknowledgement with more than a warning. */
    public static boolean awaitsAcknowledgements(RoundTerms terms) {
        return terms.getStandbyKw() != 0 || terms.getAcknowledgeWithinMillis() != 0;
    }

    /**
     * Returns from when a decision leaves too little time to stand the round down for an unacknowledged effect, or {@link
     * Long#MAX_VALUE} if {@code terms} ask for no such stand-down.
     */
    public static long getLatestDecideByMillis(RoundTerms terms, Rules blockRules) {
        return terms.getRequiredKw() == 0
                        || terms.getAcknowledgeWithinMillis() == 0
                        || !blockRules.has(Feature.CHECKED_ACKNOWLEDGEMENT_LEAD)
                ? Long.MAX_VALUE
                : terms.getWindow().getStartMillis()
                        - Limits.STAND_DOWN_LEAD_MILLIS
                        - Limits.DELIVERY_MARGIN_MILLIS
                        - terms.getAcknowledgeWithinMillis();
    }

    /** Sets an absent {@code decide_by} to {@link #getLatestDecideByMillis}, because a parked round can decide at any time. */
    public static RoundTerms applyDefaultDecideBy(RoundTerms terms, Rules blockRules) {
        long latestMillis = getLatestDecideByMillis(terms, blockRules);
        return terms.getDecideByMillis() != 0 || latestMillis == Long.MAX_VALUE
                ? terms
                : terms.toBuilder().setDecideByMillis(latestMillis).build();
    }

    /** Returns why the round refuses {@code pledge}, whose resource has {@code product} and {@code zone}; or null. */
    public static @Nullable ApiError checkPledge(
            RoundTerms round, Rules rules, PledgeTerms pledge, String product, String zone) {
        String problem = findProblem(round, rules, pledge, product, zone);
        return problem == null ? null : ApiErrors.create(ERROR_CODE_INVALID_ARGUMENT, problem);
    }

    /** Returns false if {@link #checkPledge} admits every pledge without {@code standby}, a window or a group. */
    public static boolean restrictsPledges(RoundTerms round) {
        return round.hasMaxPricePerMwh() || round.getMaxKw() != 0 || round.getZonesCount() > 0 || needsSolver(round);
    }

    /** Returns those of a resource's {@code zones} that the {@code zone_limits} of {@code round} name, ascending. */
    public static List<String> selectLimitedZones(RoundTerms round, Supplier<ResourceTerms> resource) {
        return round.getZoneLimitsCount() == 0
                ? List.of()
                : resource.get().getZonesList().stream()
                        .filter(zone -> round.getZoneLimitsList().stream()
                                .anyMatch(limit -> limit.getZone().equals(zone)))
                        .toList();
    }

    private static @Nullable String findProblem(
            RoundTerms round, Rules rules, PledgeTerms pledge, String product, String zone) {
        if (pledge.getStandby() && !rules.has(Feature.CONTINGENCIES)) {
            return "standby needs rules version 4, but the round has rules_version=" + rules.getVersion();
        }
        if (round.hasMaxPricePerMwh() && pledge.getPricePerMwh() > round.getMaxPricePerMwh()) {
            return "price_per_mwh=" + pledge.getPricePerMwh() + " exceeds the round's max_price_per_mwh="
                    + round.getMaxPricePerMwh();
        }
        long smallestKw = pledge.getMinKw() == 0 ? pledge.getKw() : pledge.getMinKw();
        if (round.getMaxKw() != 0 && smallestKw > round.getMaxKw() && product.equals(round.getProduct())) {
            return (pledge.getMinKw() == 0 ? "kw=" : "min_kw=") + smallestKw + " exceeds the round's max_kw="
                    + round.getMaxKw() + "; pledge less, or set min_kw to at most that";
        }
        if (round.getZonesCount() > 0
                && product.equals(round.getProduct())
                && !round.getZonesList().contains(zone)) {
            return "resource=" + pledge.getResource() + (zone.isEmpty() ? " has no zone" : " has zone=" + zone)
                    + ", but the round's zones are " + ViewText.truncate(String.join(", ", round.getZonesList()));
        }
        return DayChecks.findPledgeProblem(round, pledge);
    }
}
