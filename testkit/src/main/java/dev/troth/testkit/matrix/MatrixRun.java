package dev.troth.testkit.matrix;

import dev.troth.testkit.matrix.InjectorEntry.Action;
import io.vertx.core.json.DecodeException;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Joins the load generator's report of one run with its injectors' logs. */
public final class MatrixRun {
    private static final int MEMORY_INTERVAL_COUNT = 10;

    private final JsonObject report;
    private final List<CellResult> cells;
    private final List<InjectorEntry> entries;

    MatrixRun(JsonObject report, List<InjectorEntry> entries) {
        this.report = report;
        this.cells = report.getJsonArray("cells").stream()
                .map(cell -> CellResult.fromJson((JsonObject) cell))
                .toList();
        this.entries = entries;
    }

    /** Reads every {@code *.jsonl} file under {@code directory}. */
    public static MatrixRun read(Path directory) throws IOException {
        List<JsonObject> lines = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path file :
                    paths.filter(path -> path.toString().endsWith(".jsonl")).toList()) {
                try {
                    Files.readAllLines(file).forEach(line -> lines.add(new JsonObject(line)));
                } catch (DecodeException exception) {
                    throw new IllegalArgumentException(file + " has a line that is not a JSON object", exception);
                }
            }
        }
        List<JsonObject> reports =
                lines.stream().filter(line -> line.containsKey("cells")).toList();
        if (reports.size() != 1) {
            throw new IllegalArgumentException("the *.jsonl files under " + directory
                    + " must have one report of `troth bench faults load`, but have " + reports.size());
        }
        return new MatrixRun(
                reports.getFirst(),
                lines.stream()
                        .filter(line -> line.containsKey("cell_index"))
                        .map(InjectorEntry::fromJson)
                        .toList());
    }

    /** Returns whether the history checker passed. */
    public boolean isCorrect() {
        return report.getBoolean("correct", false);
    }

    /** Returns the cells whose fault was applied to exactly one replica. */
    public List<CellResult> listResults() {
        return IntStream.range(0, cells.size())
                .filter(index -> countInjections(index) == 1)
                .mapToObj(index -> cells.get(index).withElectionCount(sumTerms(index + 1) - sumTerms(index)))
                .toList();
    }

    /** Describes each cell that {@link #listResults} omits, and each exit of a replica that no fault explains. */
    public List<String> listIrregularities() {
        List<String> lines = new ArrayList<>();
        for (int index = 0; index < cells.size(); index++) {
            String details = streamEntries(index)
                    .filter(entry -> entry.action() != Action.NONE && entry.action() != Action.INJECTED)
                    .map(entry -> "; " + entry.organizationId() + ": " + entry.detail())
                    .distinct()
                    .collect(Collectors.joining());
            if (countInjections(index) != 1
                    || streamEntries(index).anyMatch(entry -> entry.action() == Action.RESTARTED)) {
                lines.add("cell " + index + ", " + cells.get(index).cellName() + ", was applied to "
                        + countInjections(index) + " replicas" + details);
            }
        }
        return lines;
    }

    public JsonObject describeSummary() {
        long timelyCount = report.getLong("timely_pledges");
        long lateCount = report.getLong("late_pledges");
        return new JsonObject()
                .put("correct", isCorrect())
                .put("planned_cells", cells.size())
                .put("measured_cells", listResults().size())
                .put(
                        "source_cells_without_stream",
                        entries.stream().filter(this::isIdleSource).count())
                .put("healthy_reply_p99_ms", report.getDouble("healthy_reply_p99_ms"))
                .put("healthy_effect_p99_ms", report.getDouble("healthy_effect_p99_ms"))
                .put("timely_pledges", timelyCount)
                .put("late_pledges", lateCount)
                .put("acknowledged_percent", Math.floor(1e6 * (timelyCount - lateCount) / timelyCount) / 1e4)
                .put("elections", sumTerms(cells.size()) - sumTerms(0))
                .put("replica_memory_max_mib", listMemoryMaxima());
    }

    /** Returns the largest replica's memory in each tenth of the run. */
    private List<Long> listMemoryMaxima() {
        SortedMap<Integer, Long> maxima = new TreeMap<>();
        entries.forEach(entry -> maxima.merge(
                entry.cellIndex() * MEMORY_INTERVAL_COUNT / (cells.size() + 1), entry.memoryMib(), Math::max));
        return List.copyOf(maxima.values());
    }

    private boolean isIdleSource(InjectorEntry entry) {
        return entry.action() == Action.INJECTED
                && !entry.servedStream()
                && cells.get(entry.cellIndex()).cellName().contains("/source/");
    }

    private long countInjections(int cellIndex) {
        return streamEntries(cellIndex)
                .filter(entry -> entry.action() == Action.INJECTED)
                .count();
    }

    private Stream<InjectorEntry> streamEntries(int cellIndex) {
        return entries.stream().filter(entry -> entry.cellIndex() == cellIndex);
    }

    /** Sums the highest term that each organization had reached before the cell. */
    private long sumTerms(int cellIndex) {
        return entries.stream()
                .filter(entry -> entry.cellIndex() <= cellIndex)
                .collect(Collectors.toMap(InjectorEntry::organizationId, InjectorEntry::term, Math::max))
                .values()
                .stream()
                .mapToLong(Long::longValue)
                .sum();
    }
}
