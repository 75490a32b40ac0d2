package dev.troth.cli.day;

import static dev.troth.cli.common.Quantities.formatPower;

import dev.troth.cli.common.Table;
import dev.troth.cli.common.Text;
import dev.troth.client.MarketDays;
import dev.troth.proto.DayResult;
import dev.troth.proto.GapShare;
import dev.troth.proto.PledgeGroup;
import dev.troth.proto.Round;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.json.Times;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Prints the result of a round with intervals for a terminal. */
public final class DayText {
    private static final int BAR_WIDTH = 30;
    private static final int MAX_SHARE_COUNT = 10;

    private DayText() {}

    /** Returns what follows the status in a finalized day's summary. */
    public static String summarizeResult(Round round) {
        DayResult day = round.getDay();
        int shortCount = day.getShortfallsCount();
        int intervalCount = round.getTerms().getIntervals().getTargetKwCount();
        return "up to " + formatPower(round.getCommittedKw()) + " committed, "
                + (shortCount == 0
                        ? "all " + intervalCount + " targets met"
                        : shortCount + " of " + intervalCount + " intervals SHORT");
    }

    /** Returns the number of intervals that losses have left below both their target and their commitment. */
    public static long countLostIntervals(Round round) {
        return IntStream.range(0, round.getIntervalRemainingKwCount())
                .filter(index -> round.getIntervalRemainingKw(index) < getPromisedKw(round, index))
                .count();
    }

    /** A round in a listing may lack its result. */
    private static long getPromisedKw(Round round, int index) {
        long targetKw = round.getTerms().getIntervals().getTargetKw(index);
        return round.hasDay() ? Math.min(targetKw, round.getDay().getCommittedKw(index)) : targetKw;
    }

    /** Returns the cost and the bound as one line. */
    public static String formatCost(RoundTerms terms, DayResult day) {
        OptionalDouble gap = MarketDays.computeGap(day);
        return "Cost " + formatMoney(terms, day.getCost()) + " minor units; "
                + (gap.isEmpty()
                        ? "no proposal arrived in time, so this is the greedy selection, without a lower bound"
                        : "no selection costs less than %s (gap %s)"
                                .formatted(formatMoney(terms, day.getLowerBound()), formatGap(gap.getAsDouble())));
    }

    /** Returns the largest shares as one line, or the empty string if there is none. */
    public static String formatShares(RoundTerms terms, DayResult day) {
        if (day.getGapSharesCount() == 0) {
            return "";
        }
        double gap = new BigInteger(day.getCost())
                .subtract(new BigInteger(day.getLowerBound()))
                .doubleValue();
        return Text.sanitize(day.getGapSharesList().stream()
                .sorted(Comparator.comparing((GapShare share) -> new BigInteger(share.getCost()))
                        .reversed())
                .limit(MAX_SHARE_COUNT)
                .map(share -> String.format(
                        Locale.ROOT,
                        "%s %s (%.0f%%)",
                        share.getOrganization(),
                        formatMoney(terms, share.getCost()),
                        100 * Double.parseDouble(share.getCost()) / gap))
                .collect(Collectors.joining(
                        ", ",
                        "Shares of the gap: ",
                        day.getGapSharesCount() > MAX_SHARE_COUNT
                                ? " and " + (day.getGapSharesCount() - MAX_SHARE_COUNT) + " smaller ones"
                                : "")));
    }

    /** Rounds up, because the gap is an upper limit. */
    public static String formatGap(double gap) {
        return BigDecimal.valueOf(gap)
                        .movePointRight(2)
                        .setScale(3, RoundingMode.CEILING)
                        .toPlainString() + "%";
    }

    public static String formatMoney(RoundTerms terms, String cost) {
        return String.format(Locale.ROOT, "%,.0f", MarketDays.convertToMinorUnits(terms, cost));
    }

    public static String formatGroup(PledgeGroup group) {
        return group.getName()
                + (group.getMaxCount() > 0 ? ", at most " + group.getMaxCount() : "")
                + (group.getMaxKwh() > 0 ? ", at most " + group.getMaxKwh() + " kWh" : "");
    }

    /** Prints the cost, if the round has one, and a row for each interval. */
    public static void printDay(Round round, PrintWriter out) {
        RoundTerms terms = round.getTerms();
        if (round.hasDay()) {
            out.println(formatCost(terms, round.getDay()));
            String shares = formatShares(terms, round.getDay());
            if (!shares.isEmpty()) {
                out.println(shares);
            }
        }
        Map<String, List<Long>> seriesByTitle = new LinkedHashMap<>();
        seriesByTitle.put("TARGET", terms.getIntervals().getTargetKwList());
        seriesByTitle.put("MAX", terms.getIntervals().getMaxKwList());
        seriesByTitle.put("COMMITTED", round.getDay().getCommittedKwList());
        seriesByTitle.put("REMAINING", round.getIntervalRemainingKwList());
        seriesByTitle.put("ASSURED", round.getIntervalAssuredKwList());
        seriesByTitle.values().removeIf(List::isEmpty);
        var table = new Table(Stream.of(Stream.of("START"), seriesByTitle.keySet().stream(), Stream.of(""))
                .flatMap(Function.identity())
                .toArray(String[]::new));
        List<Long> currentKw = round.getIntervalRemainingKwCount() > 0
                ? round.getIntervalRemainingKwList()
                : round.getDay().getCommittedKwList();
        long scaleKw = Stream.concat(terms.getIntervals().getTargetKwList().stream(), currentKw.stream())
                .reduce(1L, Math::max);
        for (int index = 0; index < terms.getIntervals().getTargetKwCount(); index++) {
            List<String> cells = new ArrayList<>();
            cells.add(Times.formatTime(
                    MarketDays.getIntervalWindow(terms, index, 1).getStartMillis()));
            for (List<Long> seriesKw : seriesByTitle.values()) {
                cells.add(formatPower(seriesKw.get(index)));
            }
            cells.add(
                    currentKw.isEmpty()
                            ? ""
                            : formatBar(
                                    currentKw.get(index), terms.getIntervals().getTargetKw(index), scaleKw));
            table.addRow(cells.toArray());
        }
        table.print(out);
    }

    private static String formatBar(long kw, long targetKw, long scaleKw) {
        return "#".repeat((int) (kw * BAR_WIDTH / scaleKw))
                + (kw < targetKw ? " " + formatPower(targetKw - kw) + " SHORT" : "");
    }
}
