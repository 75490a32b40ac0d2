package dev.troth.cli.day;

import static java.util.Objects.requireNonNull;

import dev.troth.cli.common.Text;
import dev.troth.cli.sheet.SheetNumbers;
import dev.troth.cli.sheet.SheetTable;
import dev.troth.cli.sheet.SheetTimes;
import dev.troth.proto.Window;
import dev.troth.protocol.json.InputErrors;
import dev.troth.protocol.json.Times;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What sheets of targets and of bids share: the columns, the amounts, and the times of a row. */
final class DaySheet {
    private static final int MEGA_EXPONENT = 3;

    private final String fileName;
    private final SheetTable table;
    private final Window window;
    private final long intervalMillis;
    private final @Nullable Character decimalMark;
    private final Map<DayColumn, Integer> indexes = new EnumMap<>(DayColumn.class);
    private final SheetTimes times;
    private final int[] exponents;

    /** @param intervalMillis the whole window for a round without intervals */
    DaySheet(
            String fileName,
            SheetTable table,
            Set<DayColumn> columns,
            Window window,
            long intervalMillis,
            SheetFormat format) {
        this.fileName = fileName;
        this.table = table;
        this.window = window;
        this.intervalMillis = intervalMillis;
        decimalMark = format.decimalMark();
        for (int index = 0; index < table.titles().size(); index++) {
            for (DayColumn column : columns) {
                if (column.matchesTitle(table.titles().get(index)) && indexes.put(column, index) != null) {
                    throw createFileError(
                            "column " + InputErrors.quote(table.titles().get(index)) + " repeats an earlier column");
                }
            }
        }
        exponents = table.titles().stream()
                .mapToInt(title -> SheetTable.normalize(title).matches(".*mwh?") ? MEGA_EXPONENT : 0)
                .toArray();
        try {
            times = new SheetTimes(
                    window,
                    format.zone(),
                    getTitle(DayColumn.DATE) + " "
                            + getTitle(has(DayColumn.START) ? DayColumn.START : DayColumn.INTERVAL),
                    table.rows().stream().map(this::getStartCell).collect(Collectors.toSet()));
        } catch (IllegalArgumentException e) {
            throw createFileError(String.valueOf(e.getMessage()));
        }
    }

    static boolean hasColumn(List<String> titles, DayColumn column) {
        return titles.stream().anyMatch(column::matchesTitle);
    }

    boolean has(DayColumn column) {
        return indexes.containsKey(column);
    }

    boolean hasTimes() {
        return has(DayColumn.START) || has(DayColumn.INTERVAL);
    }

    SheetTimes getTimes() {
        return times;
    }

    String getTitle(DayColumn column) {
        return getCell(table.titles(), column);
    }

    /** Returns the empty string if the sheet has no such column. */
    String getCell(List<String> cells, DayColumn column) {
        return getCell(cells, indexes.getOrDefault(column, cells.size()));
    }

    static String getCell(List<String> cells, int index) {
        return index < cells.size() ? cells.get(index) : "";
    }

    List<String> listIgnoredTitles() {
        return IntStream.range(0, table.titles().size())
                .filter(index -> !indexes.containsValue(index))
                .mapToObj(table.titles()::get)
                .filter(title -> !title.isEmpty())
                .toList();
    }

    /**
     * Passes each row that is not empty to {@code parser}, with its number.
     *
     * @throws IllegalArgumentException that lists the rows for which {@code parser} threw one
     */
    void parseRows(ObjIntConsumer<List<String>> parser) {
        List<String> errors = new ArrayList<>();
        for (int index = 0; index < table.rowsAboveHeader().size(); index++) {
            List<String> cells = table.rowsAboveHeader().get(index);
            if (!SheetNumbers.listReadings(
                            getCell(cells, has(DayColumn.TARGET) ? DayColumn.TARGET : DayColumn.POWER), null)
                    .isEmpty()) {
                errors.add("row " + (index + 1) + ": has an amount, but is above the header; move or delete it");
            }
        }
        for (int index = 0; index < table.rows().size(); index++) {
            List<String> cells = table.rows().get(index);
            if (cells.stream().allMatch(String::isEmpty)) {
                continue;
            }
            try {
                table.requireAligned(cells);
                table.requireNoSplitNumber(
                        cells, cells.size(), cellIndex -> cells.get(cellIndex).matches("-?[0-9]+"));
                parser.accept(cells, table.getRowNumber(index));
            } catch (IllegalArgumentException e) {
                errors.add("row " + table.getRowNumber(index) + ": " + e.getMessage());
            }
        }
        if (!errors.isEmpty()) {
            throw new IllegalArgumentException(SheetTable.describeErrors(fileName, errors));
        }
    }

    IllegalArgumentException createFileError(String message) {
        return new IllegalArgumentException(Text.sanitize(fileName + ": " + message));
    }

    /** Returns kW or kWh, whichever unit the title has. */
    long parseAmount(List<String> cells, DayColumn column) {
        return parseNumber(
                column.getLabel(),
                getCell(cells, column),
                exponents[requireNonNull(indexes.get(column))],
                column == DayColumn.MAX_ENERGY ? "kWh" : "kW");
    }

    long parseNumber(String label, String cell, int exponent, String unit) {
        return SheetNumbers.parseWhole(label, cell, decimalMark, exponent, unit);
    }

    /** Returns the start as the row spells it: with the date of a separate column, and without the end of a range. */
    String getStartCell(List<String> cells) {
        return addDate(cells, SheetTimes.splitRange(getTimeCell(cells)).getFirst());
    }

    /** Returns the empty string if the row has no end. An end at midnight may have the date of the start, so it gets none. */
    String getEndCell(List<String> cells) {
        List<String> range = SheetTimes.splitRange(getTimeCell(cells));
        String end = range.size() > 1 ? range.getLast() : getCell(cells, DayColumn.END);
        return end.matches("0?0:00(:00)?|12:00(:00)? ?AM") ? end : addDate(cells, end);
    }

    /** Returns the readings of the row's start that are within the window, each on a boundary of the intervals. */
    List<Long> listStarts(List<String> cells) {
        String cell = getTimeCell(cells);
        if (!has(DayColumn.START) && cell.matches("[0-9]{1,4}")) {
            return listNumberedStart(cells, Integer.parseInt(cell));
        }
        return requireBoundaries("start", getStartCell(cells), times.listStarts("start", getStartCell(cells)));
    }

    List<Long> listEnds(List<String> cells, long startMillis) {
        return requireBoundaries("end", getEndCell(cells), times.listEnds("end", getEndCell(cells), startMillis));
    }

    String formatWindow() {
        return times.formatTime(window.getStartMillis()) + "/" + times.formatTime(window.getEndMillis());
    }

    private String getTimeCell(List<String> cells) {
        return getCell(cells, has(DayColumn.START) ? DayColumn.START : DayColumn.INTERVAL);
    }

    private String addDate(List<String> cells, String time) {
        String date = getCell(cells, DayColumn.DATE);
        return date.isEmpty() || !time.matches("\\d\\d?[AB]?:.*") ? time : date + " " + time;
    }

    /** Intervals are numbered from the row's date, or without one from the window's start. */
    private List<Long> listNumberedStart(List<String> cells, int number) {
        String date = getCell(cells, DayColumn.DATE);
        List<Long> origins = date.isEmpty() ? List.of(window.getStartMillis()) : times.listStarts("date", date);
        List<Long> starts = origins.stream()
                .map(origin -> origin + (number - 1) * intervalMillis)
                .toList();
        if (number < 1 || starts.stream().anyMatch(start -> start >= window.getEndMillis())) {
            throw new IllegalArgumentException("interval %d is not from 1 to %d, the intervals of the window %s"
                    .formatted(
                            number,
                            (window.getEndMillis() - window.getStartMillis()) / intervalMillis,
                            formatWindow()));
        }
        return requireBoundaries("date", date, starts);
    }

    private List<Long> requireBoundaries(String label, String cell, List<Long> readings) {
        if (readings.stream().anyMatch(time -> (time - window.getStartMillis()) % intervalMillis != 0)) {
            throw new IllegalArgumentException("%s %s is not on a boundary of the intervals, which are %s long from %s"
                    .formatted(
                            label,
                            InputErrors.quote(cell),
                            Times.formatDuration(intervalMillis),
                            times.formatTime(window.getStartMillis())));
        }
        return readings;
    }
}
