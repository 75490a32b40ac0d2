package dev.troth.cli.sheet;

import dev.troth.cli.common.Text;
import dev.troth.protocol.json.InputErrors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * The records of an RFC 4180 file, under the separator with which it has a header.
 */
public record SheetTable(
        List<List<String>> rowsAboveHeader, List<String> titles, List<List<String>> rows, char separator) {
    private static final int MAX_REPORTED_ERROR_COUNT = 10;
    private static final Pattern SPACE = Pattern.compile("\\h");
    private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');

    /** Bytes that are not UTF-8 are harmless in an ignored cell, and make any other cell invalid. */
    public static String readText(Path file) {
        try {
            return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw InputErrors.createUnreadable(file, e);
        }
    }

    /** The error for a file without a header names {@code requiredColumns}, which describes {@code isHeader}. */
    public static SheetTable parse(
            String fileName, String text, Predicate<List<String>> isHeader, String requiredColumns) {
        for (char separator : SEPARATORS) {
            CSVFormat format = CSVFormat.RFC4180
                    .builder()
                    .setDelimiter(separator)
                    .setIgnoreSurroundingSpaces(true)
                    .get();
            List<String> titles = List.of();
            try (CSVParser parser = CSVParser.parse(text.replace("\uFEFF", ""), format)) {
                Iterator<CSVRecord> records = parser.iterator();
                List<List<String>> leadingRows = new ArrayList<>();
                while (!isHeader.test(titles) && records.hasNext()) {
                    titles = trimCells(records.next());
                    leadingRows.add(titles);
                }
                if (isHeader.test(titles)) {
                    List<List<String>> rows = new ArrayList<>();
                    records.forEachRemaining(record -> rows.add(trimCells(record)));
                    return new SheetTable(leadingRows.subList(0, leadingRows.size() - 1), titles, rows, separator);
                }
            } catch (IOException | UncheckedIOException e) {
                // Before the header, invalid quoting is what the wrong separator looks like.
                if (isHeader.test(titles)) {
                    Throwable cause = e instanceof UncheckedIOException ? e.getCause() : e;
                    throw InputErrors.create(
                            fileName + " is not valid CSV: " + (cause == null ? e : cause).getMessage());
                }
            }
        }
        throw InputErrors.create(fileName + " has no header row with " + requiredColumns
                + ", or has an unmatched quote above it; save the sheet as CSV in UTF-8");
    }

    /** Drops case, spaces and punctuation, so that "Capacity (kW)" equals "capacity_kw". */
    public static String normalize(String text) {
        return text.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\p{N}]", "");
    }

    /** Returns the message for a file that is refused whole. */
    public static String describeErrors(String fileName, List<String> errors) {
        return "nothing was imported from " + fileName + "; invalid rows: " + errors.size()
                + errors.stream()
                        .limit(MAX_REPORTED_ERROR_COUNT)
                        .map(error -> "\n  " + Text.sanitize(error))
                        .collect(Collectors.joining());
    }

    /** Returns the number that a spreadsheet shows beside the element {@code rowIndex} of {@code rows}. */
    public int getRowNumber(int rowIndex) {
        return rowsAboveHeader.size() + rowIndex + 2;
    }

    public int countTitledColumns() {
        int count = titles.size();
        while (titles.get(count - 1).isEmpty()) {
            count--;
        }
        return count;
    }

    /** A cell beyond the last title, even an empty one, can mean that a separator inside a cell has shifted the row. */
    public void requireAligned(List<String> cells) {
        if (cells.stream().skip(countTitledColumns()).anyMatch(cell -> !cell.isEmpty())
                || cells.size() > titles.size()) {
            throw new IllegalArgumentException("has %d cells, but the header has %d; quote cells that hold a separator"
                    .formatted(cells.size(), countTitledColumns()));
        }
    }

    /** A row may omit its last cells, unless a comma between two digits may have shifted a column up to {@code lastUsedIndex}. */
    public void requireNoSplitNumber(List<String> cells, int lastUsedIndex, IntPredicate mayBeNumeric) {
        int lastIndex = Math.min(lastUsedIndex, cells.size() - 2);
        for (int index = 0; separator == ',' && index <= lastIndex && cells.size() < countTitledColumns(); index++) {
            // A cell that has a comma was quoted.
            if (mayBeNumeric.test(index)
                    && cells.get(index).matches("[^,]*[0-9]")
                    && cells.get(index + 1).matches("[0-9][^,]*")) {
                throw new IllegalArgumentException(("has %d of the header's %d cells, so %s could be one number;"
                                + " quote it, or add the missing cells")
                        .formatted(
                                cells.size(),
                                countTitledColumns(),
                                InputErrors.quote(cells.get(index) + "," + cells.get(index + 1))));
            }
        }
    }

    /** Also removes no-break spaces, which cells pasted from web pages carry. */
    private static List<String> trimCells(CSVRecord record) {
        return record.stream()
                .map(cell -> SPACE.matcher(cell).replaceAll(" ").strip())
                .toList();
    }
}
