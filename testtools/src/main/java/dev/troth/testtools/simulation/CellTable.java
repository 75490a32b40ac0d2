package dev.troth.testtools.simulation;

import dev.troth.cli.common.Table;
import dev.troth.testkit.matrix.CellResult;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** Prints the results of the fault matrix, with the slowest cell last. */
final class CellTable {
    private CellTable() {}

    static void print(List<CellResult> results, PrintWriter out) {
        var table = new Table(
                "CELL",
                "REPLY_MS",
                "EFFECT_MS",
                "RECOVERY_MS",
                "REPLY_P99",
                "EFFECT_P99",
                "LATE",
                "ELECTIONS",
                "MISSES");
        results.stream()
                .sorted(Comparator.comparingDouble(CellResult::getMaxMillis))
                .forEach(result -> table.addRow(
                        result.cellName(),
                        Math.round(result.replyMaxMillis()),
                        Math.round(result.effectMaxMillis()),
                        Math.round(result.recoveryMaxMillis()),
                        String.format(Locale.ROOT, "%.2fx", result.replyP99Ratio()),
                        String.format(Locale.ROOT, "%.2fx", result.effectP99Ratio()),
                        result.lateCount(),
                        result.electionCount(),
                        String.join(",", result.listMisses())));
        table.print(out);
        out.println(
                results.stream().filter(result -> result.listMisses().isEmpty()).count() + " of " + results.size()
                        + " cells are within the limits");
    }
}
