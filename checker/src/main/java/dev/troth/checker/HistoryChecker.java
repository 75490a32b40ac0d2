package dev.troth.checker;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Streams;
import dev.troth.checker.history.History;
import dev.troth.checker.history.ReplicaLog;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs every {@link Check} over a client history and the federation's logs.
 *
 * <p>The logs must be a consistent cut: whatever a client or another organization received is in its sender's log.
 * Logs that grow while they are read need {@link #withLaterBlocks}.
 */
public final class HistoryChecker {
    /** Re-executes one organization's blocks, from genesis. */
    public interface Replay {
        /** Returns whether the next block's inputs reproduce its header, events and messages. */
        boolean reproduces(ArchivedBlock block);
    }

    /** Continues the logs of a federation that still ran when they were read. */
    public interface BlockSource {
        Iterator<ArchivedBlock> readBlocks(String organizationId, long firstHeight);
    }

    private record Streaming(long epochBytes) {}

    /**
     * Makes every check in memory a {@link #checkBothWays}, so that the random tests and the simulation test streaming too.
     * It is off because that makes them several times slower. Set it after a change to what a model keeps across rounds.
     * See journal/streaming-checker.md.
     */
    private static final boolean ALWAYS_COMPARES = System.getenv("TROTH_COMPARE_CHECKS") != null;

    private static final int COMPARED_EPOCH_COUNT = 200;

    private final Federation federation;
    private BlockSource laterBlocks = (_, _) -> Collections.emptyIterator();
    private @Nullable Supplier<Replay> replayFactory;
    private long settledByMillis = Long.MIN_VALUE;
    private Set<String> faultyIds = Set.of();
    private boolean certified = true;
    private boolean missionInVersion1;
    private @Nullable Streaming streaming;

    /** {@code federation} lists every organization that took part, with its initial keys. */
    public HistoryChecker(Federation federation) {
        this.federation = federation;
    }

    /** Also re-executes each log from genesis, which proves that its events are the certified ones. */
    public HistoryChecker withReplay(Supplier<Replay> factory) {
        replayFactory = factory;
        return this;
    }

    /** Makes the logs a consistent cut with blocks of {@code source}, which get every check too. */
    public HistoryChecker withLaterBlocks(BlockSource source) {
        laterBlocks = source;
        return this;
    }

    /** Also requires that rounds due by {@code timeMillis} are settled, and pledges sent by then are answered. */
    public HistoryChecker withSettledBy(long timeMillis) {
        settledByMillis = timeMillis;
        return this;
    }

    /**
     * Exempts an organization that does not follow the protocol: it has no log, and others may reject its messages.
     * Whatever they accept from it is still a violation.
     */
    public HistoryChecker withFaultyOrganization(String organizationId) {
        faultyIds = Set.of(organizationId);
        return this;
    }

    /** Applies {@link Check#MISSION} to version 1 rounds too, which are known to fail it. */
    public HistoryChecker withMissionInVersion1() {
        missionInVersion1 = true;
        return this;
    }

    /** Accepts the output of bare state machines, whose headers are neither signed nor chained. */
    public HistoryChecker withoutCertificates() {
        certified = false;
        return this;
    }

    /**
     * Keeps a round in memory only until the last block that mentions it. The verdict is the same, but the logs and the later
     * blocks are read twice, and it writes temporary files.
     *
     * @param epochBytes how much of the logs to read before the next rounds are checked and released
     */
    public HistoryChecker withStreaming(long epochBytes) {
        streaming = new Streaming(epochBytes);
        return this;
    }

    /**
     * Reads the organizations' logs in parallel, and checks them and {@code history}.
     *
     * @param logs an organization's first entry is its longest log and starts at height 1; any others are compared
     *     with it and may start anywhere
     */
    public CheckReport check(History history, List<ReplicaLog> logs) {
        return ALWAYS_COMPARES && streaming == null
                ? checkBothWays(history, logs)
                : runChecks(history, logs, streaming);
    }

    /** Checks a small history in memory, and throws an {@link AssertionError} if streaming it fails other checks. */
    public CheckReport checkBothWays(History history, List<ReplicaLog> logs) {
        long sizeBytes = logs.stream()
                .flatMap(log -> Streams.stream(log.blocks()))
                .mapToLong(ArchivedBlock::getSerializedSize)
                .sum();
        CheckReport report = runChecks(history, logs, null);
        CheckReport streamed = runChecks(history, logs, new Streaming(sizeBytes / COMPARED_EPOCH_COUNT));
        if (!streamed.hasSameVerdict(report)) {
            throw new AssertionError("streaming found " + streamed + "\nbut the check in memory found " + report);
        }
        return report;
    }

    private CheckReport runChecks(History history, List<ReplicaLog> logs, @Nullable Streaming mode) {
        Violations violations = new Violations();
        Map<String, OrganizationModel> models = federation.getOrganizationsList().stream()
                .map(Organization::getId)
                .filter(id -> !faultyIds.contains(id))
                .map(id -> new OrganizationModel(new LogSummary(id, violations), faultyIds, violations))
                .collect(Collectors.toMap(model -> model.id, model -> model));
        FinalChecks checks = new FinalChecks(federation, faultyIds, settledByMillis, missionInVersion1, violations);
        if (mode == null) {
            readLogs(logs, models, model -> (block, _) -> model.apply(block), violations);
            Set<String> roundIds = models.values().stream()
                    .flatMap(OrganizationModel::streamRoundIds)
                    .collect(Collectors.toSet());
            checks.checkRounds(new FederationModel(models, roundIds), history::visitInParallel);
        } else {
            new StreamingCheck(models, checks, mode.epochBytes())
                    .checkLogs(history, consumers -> readLogs(logs, models, consumers, violations));
        }
        RegistryModel.compareMembers(models, violations);
        MeterModel.compareOwners(models, violations);
        return checks.createReport(models.values().stream()
                .mapToLong(model -> model.log.getHeight())
                .sum());
    }

    /** Verifies a consistent cut of the logs in parallel, and passes each one's blocks to a consumer of its own. */
    private List<LogReader> readLogs(
            List<ReplicaLog> logs,
            Map<String, OrganizationModel> models,
            LogReader.ConsumerFactory consumers,
            Violations violations) {
        Map<String, List<ReplicaLog>> logsByOrganization =
                logs.stream().collect(groupingBy(ReplicaLog::organizationId));
        List<LogReader> readers = new ArrayList<>();
        for (Organization organization : federation.getOrganizationsList()) {
            OrganizationModel model = models.get(organization.getId());
            if (model == null) {
                continue;
            }
            List<ReplicaLog> ownLogs = logsByOrganization.get(model.id);
            if (ownLogs == null) {
                throw new IllegalArgumentException("logs has no entry for organization " + model.id);
            }
            readers.add(new LogReader(
                    model.log,
                    ownLogs,
                    laterBlocks,
                    certified ? new ChainChecker(federation.getId(), model.id, organization.getKeySet()) : null,
                    replayFactory == null ? null : replayFactory.get(),
                    consumers.createConsumer(model),
                    violations));
        }
        ParallelMapper.forEachInOwnTask(readers, LogReader::readLog);
        completeCut(readers, violations);
        return readers;
    }

    /**
     * Extends each log just until it has every message that another log has received from it. Each added block precedes
     * a block that was already read, so this ends however far the later blocks go.
     */
    private static void completeCut(List<LogReader> readers, Violations violations) {
        Predicate<LogReader> isBehind =
                sender -> readers.stream().anyMatch(receiver -> receiver.summary.isAheadOf(sender.summary));
        for (long previousCount = -1; previousCount != countBlocks(readers); ) {
            previousCount = countBlocks(readers);
            readers.forEach(reader -> reader.readLaterBlocks(() -> isBehind.test(reader)));
        }
        readers.stream()
                .filter(isBehind)
                .forEach(reader -> violations.add(
                        Check.DURABILITY,
                        "the log of %s ends at height %d, without messages that a peer has received",
                        reader.summary.organizationId,
                        reader.summary.getHeight()));
    }

    private static long countBlocks(List<LogReader> readers) {
        return readers.stream().mapToLong(reader -> reader.summary.getHeight()).sum();
    }
}
