package dev.troth.audit;

import java.io.IOException;
import org.apache.commons.csv.CSVPrinter;

/** Writes CSV whose text stays text in a spreadsheet. */
public final class SpreadsheetCsv {
    /** A spreadsheet evaluates a cell that starts with one of these. Ids may start with '-', and subjects are free text. */
    private static final String FORMULA_STARTS = "=+-@\t\r";

    private SpreadsheetCsv() {}

    public static void printRow(CSVPrinter csv, Object... cells) throws IOException {
        for (Object cell : cells) {
            boolean isFormula =
                    cell instanceof String text && !text.isEmpty() && FORMULA_STARTS.indexOf(text.charAt(0)) >= 0;
            csv.print(isFormula ? "'" + cell : cell);
        }
        csv.println();
    }
}
