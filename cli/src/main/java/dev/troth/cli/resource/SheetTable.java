package dev.troth.cli.resource;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.troth.protocol.json.InputErrors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * The records of an RFC 4180 file, under the separator with which it has a header.
 */
record SheetTable(List<List<String>> rowsAboveHeader, List<String> titles, List<Row> rows) {
    /**
     * @param digitCommaIndexes the cells that only an unquoted comma between two digits separates from the next
     * @param unquotedRows the record's lines as rows, if its quotes could be literal ones in one column of two rows
     */
    record Row(List<String> cells, List<Integer> digitCommaIndexes, List<List<String>> unquotedRows) {}

    private static final Splitter LINE_SPLITTER = Splitter.onPattern("\r\n?|\n");
    private static final Pattern DIGITS_AROUND_COMMA = Pattern.compile("[0-9],[0-9]");
    private static final Pattern UNGROUPED_NUMBER = Pattern.compile("[1-9][0-9]{3,}(\\.[0-9]+)?");
    private static final Pattern PLAIN_NUMBER = Pattern.compile("(0|[1-9][0-9]*)(\\.[0-9]+)?");
    private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');

    static SheetTable parse(String fileName, String text) {
        for (char separator : SEPARATORS) {
            CSVFormat format = CSVFormat.RFC4180
                    .builder()
                    .setDelimiter(separator)
                    .setIgnoreSurroundingSpaces(true)
                    .get();
            List<String> titles = List.of();
            try (CSVParser parser = CSVParser.parse(text, format)) {
                Iterator<CSVRecord> records = parser.iterator();
                List<List<String>> leadingRows = new ArrayList<>();
                while (!SheetHeader.isHeader(titles) && records.hasNext()) {
                    titles = trimCells(records.next());
                    leadingRows.add(titles);
                }
                if (SheetHeader.isHeader(titles)) {
                    List<Row> rows = createRows(Lists.newArrayList(records), text, separator);
                    return new SheetTable(leadingRows.subList(0, leadingRows.size() - 1), titles, rows);
                }
            } catch (IOException | UncheckedIOException e) {
                // Before the header, invalid quoting is what the wrong separator looks like.
                if (SheetHeader.isHeader(titles)) {
                    Throwable cause = e instanceof UncheckedIOException ? e.getCause() : e;
                    throw InputErrors.create(
                            fileName + " is not valid CSV: " + (cause == null ? e : cause).getMessage());
                }
            }
        }
        throw InputErrors.create(fileName + " has no header row with the columns name and capacity_kw (or"
                + " capacity_mw), or has an unmatched quote above it; save the sheet as CSV in UTF-8");
    }

    /**
     * Returns whether the file shows that no number of column {@code index} was split at a thousands separator: every row
     * fills the last column, this column and the next hold only plain numbers, and this one has one of four or more digits.
     */
    boolean isUngroupedColumn(int index, int columnCount) {
        List<List<String>> dataRows = listDataRows();
        return index + 1 < columnCount
                && dataRows.stream()
                        .allMatch(cells -> cells.size() >= columnCount
                                && !cells.get(columnCount - 1).isEmpty()
                                && cells.subList(index, index + 2).stream().allMatch(PLAIN_NUMBER.asMatchPredicate()))
                && IntStream.range(index + 2, columnCount).noneMatch(later -> hasNumbersAndText(dataRows, later))
                && dataRows.stream().map(cells -> cells.get(index)).anyMatch(UNGROUPED_NUMBER.asMatchPredicate());
    }

    List<List<String>> listDataRows() {
        return rows.stream()
                .map(Row::cells)
                .filter(cells -> !cells.stream().allMatch(String::isEmpty) && !SheetHeader.isHeader(cells))
                .toList();
    }

    /** A split number shifts the later cells of its row into other columns. */
    private static boolean hasNumbersAndText(List<List<String>> dataRows, int index) {
        return dataRows.stream()
                        .map(cells -> PLAIN_NUMBER.matcher(cells.get(index)).matches())
                        .distinct()
                        .count()
                > 1;
    }

    private static List<Row> createRows(List<CSVRecord> records, String text, char separator) {
        List<Row> rows = new ArrayList<>();
        int endOffset = text.length();
        for (CSVRecord record : records.reversed()) {
            int startOffset = Math.toIntExact(record.getCharacterPosition());
            // The parser does not report which cells were quoted.
            String source = text.substring(startOffset, endOffset).replaceAll("\\h", " ");
            List<String> cells = trimCells(record);
            List<Integer> digitCommaIndexes = new ArrayList<>();
            for (int index = 0; separator == ',' && index + 1 < cells.size(); index++) {
                String pair = cells.get(index) + "," + cells.get(index + 1);
                // A space after this comma, but not after the previous one, as in "a,40, 000".
                boolean isSpacedGroup = index > 0
                        && source.contains(cells.get(index - 1) + "," + cells.get(index) + ", " + cells.get(index + 1))
                        && cells.get(index + 1).matches("[0-9]{3}");
                if (DIGITS_AROUND_COMMA.matcher(pair).find() && (source.contains(pair) || isSpacedGroup)) {
                    digitCommaIndexes.add(index);
                }
            }
            List<List<String>> unquotedRows = mayHaveLiteralQuotes(record, separator)
                    ? splitIgnoringQuotes(text.substring(startOffset, endOffset), separator)
                    : List.of();
            rows.add(new Row(cells, digitCommaIndexes, unquotedRows));
            endOffset = startOffset;
        }
        return rows.reversed();
    }

    private static boolean mayHaveLiteralQuotes(CSVRecord record, char separator) {
        return IntStream.range(0, record.size()).anyMatch(index -> {
            List<String> lines = LINE_SPLITTER.splitToList(record.get(index));
            return lines.size() > 1
                    && Splitter.on(separator).splitToList(lines.getLast()).size() == index + 1;
        });
    }

    private static List<List<String>> splitIgnoringQuotes(String source, char separator) {
        return source.replace("\"", "")
                .lines()
                .map(Splitter.on(separator).trimResults()::splitToList)
                .toList();
    }

    /** Also removes no-break spaces, which cells pasted from web pages carry. */
    private static List<String> trimCells(CSVRecord record) {
        return record.stream().map(cell -> cell.replaceAll("\\h", " ").strip()).toList();
    }
}
