package dev.troth.cli.day;

import dev.troth.cli.common.Text;
import dev.troth.cli.sheet.SheetTable;
import dev.troth.cli.sheet.SheetTimes;
import dev.troth.core.validation.Limits;
import dev.troth.proto.Intervals;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.RoundTermsOrBuilder;
import dev.troth.proto.Window;
import dev.troth.protocol.json.InputErrors;
import dev.troth.protocol.json.Times;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Reads a round's amounts from a CSV file with one row for each interval. A file with any invalid row is refused whole. */
public final class TargetSheet {
    private static final List<DayColumn> AMOUNT_COLUMNS = List.of(DayColumn.TARGET, DayColumn.MAX, DayColumn.MIN_TOTAL);
    private static final Pattern LIMIT_TITLE =
            Pattern.compile("(?i)limit[ _:]+([A-Za-z0-9._-]+?)[ _]+[(\\[]?([km])w[)\\]]?");

    /** @param starts the readings of the row's start; empty if the file has no times */
    private record Row(int number, List<String> cells, List<Long> starts, List<Long> amountsKw) {}

    private record LimitColumn(int index, String zone, int exponent) {}

    private final DaySheet sheet;
    private final Window window;
    private final long intervalMillis;
    private final List<DayColumn> amountColumns;
    private final List<LimitColumn> limitColumns = new ArrayList<>();
    private final List<Row> rows = new ArrayList<>();
    private int otherRowCount;

    private TargetSheet(String fileName, String text, RoundTermsOrBuilder terms, SheetFormat format) {
        SheetTable table = SheetTable.parse(
                fileName,
                text,
                titles -> DaySheet.hasColumn(titles, DayColumn.TARGET),
                "the column target_kw (or target_mw)");
        window = terms.getWindow();
        intervalMillis = terms.getIntervals().getDurationMillis();
        sheet = new DaySheet(
                fileName, table, EnumSet.range(DayColumn.DATE, DayColumn.MIN_TOTAL), window, intervalMillis, format);
        amountColumns = AMOUNT_COLUMNS.stream().filter(sheet::has).toList();
        for (int index = 0; index < table.titles().size(); index++) {
            String title = table.titles().get(index);
            Matcher limit = LIMIT_TITLE.matcher(title);
            if (limit.matches()) {
                limitColumns.add(
                        new LimitColumn(index, limit.group(1), limit.group(2).equalsIgnoreCase("m") ? 3 : 0));
            } else if (SheetTable.normalize(title).matches("(limit|max).*") && !DayColumn.MAX.matchesTitle(title)) {
                throw sheet.createFileError("column " + InputErrors.quote(title)
                        + " may be a hard limit; title it max_kw or \"limit ZONE kW\" (or MW), or remove it");
            }
        }
    }

    /**
     * Adds the file's targets and limits to {@code terms}, which has a window and a duration of intervals.
     *
     * @return what was left out, for the operator to check
     */
    public static List<String> readInto(RoundTerms.Builder terms, Path file, SheetFormat format) {
        return parseInto(terms, file.toString(), SheetTable.readText(file), format);
    }

    static List<String> parseInto(RoundTerms.Builder terms, String fileName, String text, SheetFormat format) {
        int intervalCount = countIntervals(terms);
        var targets = new TargetSheet(fileName, text, terms, format);
        targets.sheet.parseRows(targets::parseRow);
        targets.addAmounts(terms, targets.orderRows(intervalCount));
        return targets.listNotes();
    }

    /** Throws an ApiException unless the duration of the intervals divides the window. */
    public static int countIntervals(RoundTermsOrBuilder terms) {
        long windowMillis = terms.getWindow().getEndMillis() - terms.getWindow().getStartMillis();
        long intervalMillis = terms.getIntervals().getDurationMillis();
        if (intervalMillis <= 0
                || windowMillis <= 0
                || windowMillis % intervalMillis != 0
                || windowMillis / intervalMillis > Limits.MAX_INTERVAL_COUNT) {
            throw InputErrors.create("intervals of %s must divide the window %s into 1 to %d parts"
                    .formatted(
                            Times.formatDuration(intervalMillis),
                            Text.formatWindow(terms.getWindow()),
                            Limits.MAX_INTERVAL_COUNT));
        }
        return (int) (windowMillis / intervalMillis);
    }

    private void parseRow(List<String> cells, int number) {
        List<Long> starts;
        try {
            starts = sheet.hasTimes() ? sheet.listStarts(cells) : List.of();
        } catch (SheetTimes.SkippedTimeException e) {
            // Market data keeps the skipped hour as rows without values.
            if (sheet.getCell(cells, DayColumn.TARGET).matches("-?")) {
                return;
            }
            throw new IllegalArgumentException(e.getMessage() + "; delete the row, or empty its target", e);
        }
        if (sheet.hasTimes() && starts.isEmpty()) {
            otherRowCount++;
            return;
        }
        List<Long> amountsKw = new ArrayList<>();
        amountColumns.forEach(column -> amountsKw.add(sheet.parseAmount(cells, column)));
        limitColumns.forEach(limit -> amountsKw.add(sheet.parseNumber(
                "limit " + limit.zone(), DaySheet.getCell(cells, limit.index()), limit.exponent(), "kW")));
        rows.add(new Row(number, cells, starts, amountsKw));
    }

    /** Rows that are the intervals in their order are unambiguous, although a clock change repeats their times. */
    private List<Row> orderRows(int intervalCount) {
        boolean isInOrder = rows.size() == intervalCount
                && IntStream.range(0, intervalCount)
                        .allMatch(index ->
                                !sheet.hasTimes() || rows.get(index).starts().contains(getStartMillis(index)));
        if (isInOrder) {
            return rows;
        }
        String counts = "the window %s has %d intervals of %s, and the file has %d rows for it"
                .formatted(sheet.formatWindow(), intervalCount, Times.formatDuration(intervalMillis), rows.size());
        if (!sheet.hasTimes()) {
            throw sheet.createFileError(counts);
        }
        Map<Long, Row> rowsByStart = new TreeMap<>();
        for (Row row : rows) {
            if (row.starts().size() > 1) {
                String cause = sheet.getTimes()
                        .createAmbiguityError("start", sheet.getStartCell(row.cells()), row.starts())
                        .getMessage();
                throw sheet.createFileError(
                        "row " + row.number() + ": " + cause + ", or list every interval in order; " + counts);
            }
            Row earlier = rowsByStart.put(row.starts().getFirst(), row);
            if (earlier != null) {
                throw sheet.createFileError("rows %d and %d both start at %s"
                        .formatted(
                                earlier.number(),
                                row.number(),
                                sheet.getTimes().formatTime(row.starts().getFirst())));
            }
        }
        for (int index = 0; index < intervalCount; index++) {
            if (!rowsByStart.containsKey(getStartMillis(index))) {
                throw sheet.createFileError(
                        "no row starts at " + sheet.getTimes().formatTime(getStartMillis(index)) + "; " + counts);
            }
        }
        return List.copyOf(rowsByStart.values());
    }

    private long getStartMillis(int intervalIndex) {
        return window.getStartMillis() + intervalIndex * intervalMillis;
    }

    private void addAmounts(RoundTerms.Builder terms, List<Row> orderedRows) {
        Intervals.Builder intervals = terms.getIntervalsBuilder();
        for (int index = 0; index < amountColumns.size(); index++) {
            List<Long> seriesKw = listSeriesKw(orderedRows, index);
            switch (amountColumns.get(index)) {
                case TARGET -> intervals.addAllTargetKw(seriesKw);
                case MAX -> intervals.addAllMaxKw(seriesKw);
                default -> {
                    if (!intervals.hasShortfall()) {
                        throw sheet.createFileError("column " + InputErrors.quote(sheet.getTitle(DayColumn.MIN_TOTAL))
                                + " needs a price for the shortfall");
                    }
                    intervals.getShortfallBuilder().addAllMinTotalKw(seriesKw);
                }
            }
        }
        for (int index = 0; index < limitColumns.size(); index++) {
            terms.addZoneLimitsBuilder()
                    .setZone(limitColumns.get(index).zone())
                    .addAllIntervalMaxKw(listSeriesKw(orderedRows, amountColumns.size() + index));
        }
    }

    private static List<Long> listSeriesKw(List<Row> orderedRows, int amountIndex) {
        return orderedRows.stream().map(row -> row.amountsKw().get(amountIndex)).toList();
    }

    private List<String> listNotes() {
        List<String> notes = new ArrayList<>();
        List<String> ignoredTitles = sheet.listIgnoredTitles().stream()
                .filter(LIMIT_TITLE.asMatchPredicate().negate())
                .toList();
        if (!ignoredTitles.isEmpty()) {
            notes.add("ignored columns: " + String.join(", ", ignoredTitles));
        }
        if (otherRowCount > 0) {
            notes.add("skipped " + otherRowCount + " rows outside the window");
        }
        return notes;
    }
}
