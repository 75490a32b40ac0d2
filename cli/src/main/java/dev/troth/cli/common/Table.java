package dev.troth.cli.common;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Left-aligned columns under a header. */
public final class Table {
    private static final int COLUMN_GAP = 2;

    private final List<List<String>> rows = new ArrayList<>();
    private final int[] widths;

    public Table(String... header) {
        widths = new int[header.length];
        addRow((Object[]) header);
    }

    public void addRow(Object... cells) {
        List<String> row =
                Arrays.stream(cells).map(cell -> Text.sanitize(cell.toString())).toList();
        for (int column = 0; column < widths.length; column++) {
            widths[column] = Math.max(widths[column], row.get(column).length());
        }
        rows.add(row);
    }

    public void print(PrintWriter out) {
        for (List<String> row : rows) {
            var line = new StringBuilder();
            for (int column = 0; column < widths.length; column++) {
                String cell = row.get(column);
                line.append(cell).repeat(' ', widths[column] + COLUMN_GAP - cell.length());
            }
            // println would flush each row.
            out.append(line.toString().stripTrailing()).append('\n');
        }
        out.flush();
    }
}
