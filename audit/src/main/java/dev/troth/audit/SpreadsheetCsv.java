package dev.troth.audit;

import dev.troth.protocol.ControlCharacters;
import java.io.IOException;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVPrinter;

/** Writes CSV whose text stays text in a spreadsheet and on a terminal. */
public final class SpreadsheetCsv {
    /**
     * A spreadsheet evaluates a cell that starts with one of these. Ids may start with '-', and reasons are free text. One
     * whose separator is not the comma ignores the quotes, so a cell also starts after a semicolon, a tab or a line break.
     */
    private static final Pattern FORMULA_START = Pattern.compile("^(?=[\\t\\r])|(?<=^|[;\\t\\n])(?=\"*[=+@-])");

    private SpreadsheetCsv() {}

    public static void printRow(CSVPrinter csv, Object... cells) throws IOException {
        for (Object cell : cells) {
            csv.print(
                    cell instanceof String text
                            ? FORMULA_START
                                    .matcher(ControlCharacters.escape(text))
                                    .replaceAll("'")
                            : cell);
        }
        csv.println();
    }
}
