package dev.troth.cli.day;

import dev.troth.cli.common.Assignment;
import dev.troth.cli.common.EmptyValues;
import dev.troth.cli.common.Quantities;
import dev.troth.proto.Intervals;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.ZoneLimit;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.InputErrors;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code troth open} for intervals and zone limits. */
public final class IntervalOptions {
    @Option(
            names = "--interval",
            paramLabel = "DURATION",
            converter = EmptyValues.PositiveDurationConverter.class,
            description = "Clear the window as a market day of intervals this long. --target and --max apply to each.")
    @Nullable
    Duration interval;

    @Option(
            names = "--targets",
            paramLabel = "FILE",
            description = "A CSV file with a row for each interval. Columns: start, target_kw; optionally max_kw,"
                    + " min_total_kw and \"limit ZONE kW\".")
    @Nullable
    Path targetsFile;

    @Option(
            names = "--decimal-mark",
            paramLabel = ".|,",
            description = "Needed if that file has a number such as 1,234.")
    @Nullable
    Character decimalMark;

    @Option(
            names = "--shortfall-price-per-mwh",
            paramLabel = "INTEGER",
            description = "Let intervals miss their targets at this cost. Default: one short interval aborts the day.")
    @Nullable
    Long shortfallPricePerMwh;

    @Option(
            names = "--min-total",
            paramLabel = "POWER",
            converter = Quantities.PositivePowerConverter.class,
            description = "With a shortfall price: the hard minimum of each interval, or its target if that is lower.")
    long minTotalKw;

    @Option(
            names = "--zone-limit",
            paramLabel = "ZONE=POWER|RESOURCE",
            converter = Assignment.Converter.class,
            description = "A hard limit on what is called in a zone: 50MW, or what the round calls on org-02:line-7.")
    List<Assignment> zoneLimits = new ArrayList<>();

    public boolean hasTargetsFile() {
        return targetsFile != null;
    }

    /**
     * Requires the window, and any {@code target_kw} and {@code max_kw}, in {@code terms}.
     *
     * @return what was left out of the file, for the operator to check
     */
    public List<String> applyTo(RoundTerms.Builder terms, @Nullable ZoneId zone) {
        for (Assignment limit : zoneLimits) {
            ZoneLimit.Builder builder = terms.addZoneLimitsBuilder().setZone(limit.key());
            if (Identifiers.isValidId(limit.value())) {
                builder.setResource(limit.value());
            } else {
                builder.setMaxKw(Quantities.parsePowerKw(limit.value()));
            }
        }
        if (interval == null) {
            if (targetsFile != null || shortfallPricePerMwh != null || minTotalKw > 0) {
                throw InputErrors.create(
                        "--targets, --shortfall-price-per-mwh and --min-total need --interval, such as 15m");
            }
            return List.of();
        }
        terms.getIntervalsBuilder().setDurationMillis(interval.toMillis());
        if (shortfallPricePerMwh != null) {
            terms.getIntervalsBuilder().getShortfallBuilder().setPricePerMwh(shortfallPricePerMwh);
        } else if (minTotalKw > 0) {
            throw InputErrors.create("--min-total needs --shortfall-price-per-mwh");
        }
        List<String> notes = IntervalAmounts.fillAmounts(terms, targetsFile, new SheetFormat(zone, decimalMark));
        if (minTotalKw > 0) {
            Intervals.Builder intervals = terms.getIntervalsBuilder();
            if (intervals.getShortfall().getMinTotalKwCount() > 0) {
                throw InputErrors.create("--min-total repeats a column of " + targetsFile + "; remove one");
            }
            intervals
                    .getTargetKwList()
                    .forEach(kw -> intervals.getShortfallBuilder().addMinTotalKw(Math.min(kw, minTotalKw)));
        }
        return notes;
    }
}
