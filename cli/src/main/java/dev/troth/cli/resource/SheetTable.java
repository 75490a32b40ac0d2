package dev.troth.cli.resource;

import dev.troth.protocol.json.InputErrors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * The records of an RFC 4180 file, under the separator with which it has a header.
 */
record SheetTable(List<List<String>> rowsAboveHeader, List<String> titles, List<List<String>> rows, char separator) {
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
                    List<List<String>> rows = new ArrayList<>();
                    records.forEachRemaining(record -> rows.add(trimCells(record)));
                    return new SheetTable(leadingRows.subList(0, leadingRows.size() - 1), titles, rows, separator);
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

    /** Also removes no-break spaces, which cells pasted from web pages carry. */
    private static List<String> trimCells(CSVRecord record) {
        return record.stream().map(cell -> cell.replaceAll("\\h", " ").strip()).toList();
    }
}
