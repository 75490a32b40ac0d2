package dev.troth.checker.evidence;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.troth.checker.CheckReport;
import dev.troth.checker.HistoryChecker;
import dev.troth.checker.history.History;
import dev.troth.checker.history.Observation;
import dev.troth.checker.history.ReplicaLog;
import dev.troth.checker.storage.ObservationCodec;
import dev.troth.checker.storage.RecordReader;
import dev.troth.checker.storage.RecordWriter;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * A directory with the histories of one federation's clients, and its logs. Each subdirectory is written under another
 * name and renamed when it is complete, so an interrupted export is never checked.
 *
 * <pre>
 * histories/N/settled-by-millis       by when the work of that history was due
 * histories/N/observations/N
 * logs/federation.json
 * logs/history-count                  the histories that the logs cover
 * logs/ORGANIZATION/blocks            from height 1
 * logs/ORGANIZATION/later-blocks      their continuation, read after every organization's blocks
 * logs/ORGANIZATION/replicas/REPLICA  blocks to compare
 * </pre>
 */
public final class Evidence {
    private static final String SETTLED_BY_FILE = "settled-by-millis";
    private static final String OBSERVATIONS_DIRECTORY = "observations";
    private static final String FEDERATION_FILE = "federation.json";
    private static final String HISTORY_COUNT_FILE = "history-count";
    private static final String BLOCKS_FILE = "blocks";
    private static final String LATER_BLOCKS_FILE = "later-blocks";
    private static final String REPLICAS_DIRECTORY = "replicas";

    /** About 60,000 pledges. */
    private static final long EPOCH_BYTES = 64 << 20;

    private final Path directory;
    private final Path historiesDirectory;
    private final Path logsDirectory;

    public Evidence(Path directory) {
        this.directory = directory;
        this.historiesDirectory = directory.resolve("histories");
        this.logsDirectory = directory.resolve("logs");
    }

    /** Creates the directory, so that a path that cannot be written fails before a long run. */
    public Evidence create() throws IOException {
        Files.createDirectories(historiesDirectory);
        return this;
    }

    /** Adds a history. {@code settledByMillis} is as in {@link HistoryChecker#withSettledBy}. */
    public void addHistory(History history, long settledByMillis) throws IOException {
        Path partial = createPartialDirectory();
        Path observations = Files.createDirectory(partial.resolve(OBSERVATIONS_DIRECTORY));
        Map<Long, RecordWriter<Observation>> writersByThread = new ConcurrentHashMap<>();
        try {
            history.visitInParallel(observation -> writersByThread
                    .computeIfAbsent(
                            Thread.currentThread().threadId(),
                            id -> new RecordWriter<>(observations.resolve(id.toString()), ObservationCodec::encode))
                    .write(observation));
        } finally {
            writersByThread.values().forEach(RecordWriter::close);
        }
        writeNumber(partial.resolve(SETTLED_BY_FILE), settledByMillis);
        Files.move(partial, historiesDirectory.resolve(Integer.toString(countHistories() + 1)));
    }

    /**
     * Replaces the logs with those of {@code source}. Call it after the last {@link #addHistory}.
     *
     * @param replicaLogs blocks to compare, which were read before this call
     */
    public void writeLogs(Federation federation, HistoryChecker.BlockSource source, List<ReplicaLog> replicaLogs)
            throws IOException {
        Path partial = createPartialDirectory();
        Files.writeString(partial.resolve(FEDERATION_FILE), Json.printPretty(federation));
        writeNumber(partial.resolve(HISTORY_COUNT_FILE), countHistories());
        List<String> ids = listOrganizationIds(federation);
        for (String id : ids) {
            Files.createDirectories(partial.resolve(id, REPLICAS_DIRECTORY));
        }
        for (ReplicaLog log : replicaLogs) {
            writeBlocks(
                    partial.resolve(log.organizationId(), REPLICAS_DIRECTORY, log.replicaId()),
                    log.blocks().iterator());
        }
        Map<String, Long> heights =
                mapConcurrently(ids, id -> writeBlocks(partial.resolve(id, BLOCKS_FILE), source.readBlocks(id, 1)));
        // Every block that precedes one of those is certified by now, so these complete a consistent cut.
        mapConcurrently(
                ids,
                id -> writeBlocks(
                        partial.resolve(id, LATER_BLOCKS_FILE),
                        source.readBlocks(id, heights.getOrDefault(id, 0L) + 1)));
        deleteDirectory(logsDirectory);
        Files.move(partial, logsDirectory);
    }

    /** Checks every history against the logs. {@code configure} can add the replay. */
    public CheckReport check(UnaryOperator<HistoryChecker> configure) throws IOException {
        if (!Files.isDirectory(logsDirectory)) {
            throw new IllegalArgumentException(directory + " has no exported logs");
        }
        if (readNumber(logsDirectory.resolve(HISTORY_COUNT_FILE)) != countHistories()) {
            throw new IllegalArgumentException(
                    "the histories in " + directory + " have changed since its logs were exported");
        }
        History history = new History();
        long settledByMillis = Long.MIN_VALUE;
        for (Path run : listFiles(historiesDirectory)) {
            settledByMillis = Math.max(settledByMillis, readNumber(run.resolve(SETTLED_BY_FILE)));
            for (Path file : listFiles(run.resolve(OBSERVATIONS_DIRECTORY))) {
                history.recordSource(() -> new RecordReader<>(file, ObservationCodec::decode));
            }
        }
        Federation federation = Json.readFile(logsDirectory.resolve(FEDERATION_FILE), Federation.newBuilder())
                .build();
        List<ReplicaLog> logs = new ArrayList<>();
        for (String id : listOrganizationIds(federation)) {
            logs.add(new ReplicaLog(id, "any", () -> readBlocks(logsDirectory.resolve(id, BLOCKS_FILE))));
            for (Path file : listFiles(logsDirectory.resolve(id, REPLICAS_DIRECTORY))) {
                logs.add(new ReplicaLog(id, file.getFileName().toString(), () -> readBlocks(file)));
            }
        }
        return configure
                .apply(new HistoryChecker(federation)
                        .withSettledBy(settledByMillis)
                        .withLaterBlocks((id, _) -> readBlocks(logsDirectory.resolve(id, LATER_BLOCKS_FILE)))
                        .withStreaming(EPOCH_BYTES))
                .check(history, logs);
    }

    public void delete() throws IOException {
        deleteDirectory(directory);
    }

    private Path createPartialDirectory() throws IOException {
        create();
        Path partial = directory.resolve("partial");
        deleteDirectory(partial);
        return Files.createDirectory(partial);
    }

    private int countHistories() throws IOException {
        return listFiles(historiesDirectory).size();
    }

    private static List<String> listOrganizationIds(Federation federation) {
        return federation.getOrganizationsList().stream()
                .map(Organization::getId)
                .toList();
    }

    /** Uses a virtual thread for each id, because {@code task} mostly waits for the network. */
    private static Map<String, Long> mapConcurrently(List<String> ids, Function<String, Long> task) {
        return ids.stream()
                .gather(Gatherers.mapConcurrent(ids.size(), id -> Map.entry(id, task.apply(id))))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    /** Returns the number of blocks. */
    private static long writeBlocks(Path file, Iterator<ArchivedBlock> blocks) {
        long count = 0;
        try (var writer = new RecordWriter<ArchivedBlock>(file, (block, output) -> output.writeMessageNoTag(block))) {
            for (; blocks.hasNext(); count++) {
                writer.write(blocks.next());
            }
        }
        return count;
    }

    private static Iterator<ArchivedBlock> readBlocks(Path file) {
        return new RecordReader<>(file, input -> ObservationCodec.readMessage(ArchivedBlock.parser(), input));
    }

    private static void writeNumber(Path file, long value) throws IOException {
        Files.writeString(file, value + "\n");
    }

    private static long readNumber(Path file) throws IOException {
        try {
            return Long.parseLong(Files.readString(file).strip());
        } catch (NumberFormatException exception) {
            throw new IOException(file + " does not contain a number", exception);
        }
    }

    private static List<Path> listFiles(Path parent) throws IOException {
        try (Stream<Path> files = Files.list(parent)) {
            return files.sorted().toList();
        }
    }

    private static void deleteDirectory(Path path) throws IOException {
        if (Files.exists(path)) {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
