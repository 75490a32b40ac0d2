package dev.troth.checker;

import static java.util.stream.Collectors.groupingBy;

import dev.troth.checker.history.History;
import dev.troth.checker.history.ReplicaLog;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import dev.troth.proto.RoundStatus;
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

    /** Continues the logs of a federation that still runs. */
    public interface BlockSource {
        Iterator<ArchivedBlock> readBlocks(String organizationId, long firstHeight);
    }

    private final Federation federation;
    private BlockSource laterBlocks = (_, _) -> Collections.emptyIterator();
    private @Nullable Supplier<Replay> replayFactory;
    private long settledByMillis = Long.MIN_VALUE;
    private Set<String> faultyIds = Set.of();
    private boolean certified = true;
    private boolean missionInVersion1;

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
     * Reads the organizations' logs in parallel, once each.
     *
     * @param logs an organization's first entry is its longest log and starts at height 1; any others are compared
     *     with it and may start anywhere
     */
    public CheckReport check(History history, List<ReplicaLog> logs) {
        Violations violations = new Violations();
        Map<String, List<ReplicaLog>> logsByOrganization =
                logs.stream().collect(groupingBy(ReplicaLog::organizationId));
        List<LogReader> readers = federation.getOrganizationsList().parallelStream()
                .filter(organization -> !faultyIds.contains(organization.getId()))
                .map(organization -> readLogs(organization, logsByOrganization.get(organization.getId()), violations))
                .toList();
        completeCut(readers, violations);
        Map<String, OrganizationModel> organizations =
                readers.stream().collect(Collectors.toMap(reader -> reader.model.id, reader -> reader.model));

        FederationModel model = new FederationModel(organizations);
        new AgreementChecker(model, faultyIds, settledByMillis, violations).check();
        organizations.values().forEach(organization -> organization.escrow.validities.checkExpiredBy(settledByMillis));
        model.getRounds().parallelStream()
                .forEach(new AbandonmentChecker(model, settledByMillis, violations)::checkRound);
        ReceiptChecker receipts = new ReceiptChecker(federation, violations);
        FeedChecker feeds = new FeedChecker(model, violations);
        history.visitInParallel(new ObservationChecker(model, receipts, feeds, violations)::check);
        model.getRounds().parallelStream()
                .filter(round -> missionInVersion1 || round.version.includesVersion2())
                .forEach(new DependencyChecker(model, feeds, settledByMillis, violations)::checkRound);
        return new CheckReport(
                violations.getCounts(),
                violations.getExamples(),
                countBlocks(readers),
                organizations.values().stream()
                        .mapToLong(organization -> organization.escrow.pledgesByName.size())
                        .sum(),
                countRounds(model, RoundStatus.ROUND_STATUS_FINALIZED),
                countRounds(model, RoundStatus.ROUND_STATUS_ABORTED),
                receipts.getCheckedCount());
    }

    private LogReader readLogs(Organization organization, @Nullable List<ReplicaLog> logs, Violations violations) {
        if (logs == null) {
            throw new IllegalArgumentException("logs has no entry for organization " + organization.getId());
        }
        LogReader reader = new LogReader(
                new OrganizationModel(organization.getId(), faultyIds, violations),
                new ChainChecker(federation.getId(), organization.getId(), organization.getKeySet(), violations),
                certified,
                replayFactory == null ? null : replayFactory.get(),
                violations);
        reader.readBlocks(logs.getFirst().blocks().iterator(), () -> true);
        logs.subList(1, logs.size()).forEach(reader::compareReplica);
        return reader;
    }

    /**
     * Extends each log just until it has every message that another log has received from it. Each added block precedes
     * a block that was already read, so this ends however fast the logs grow.
     */
    private void completeCut(List<LogReader> readers, Violations violations) {
        Predicate<LogReader> isBehind =
                sender -> readers.stream().anyMatch(receiver -> receiver.model.isAheadOf(sender.model));
        for (long previousCount = -1; previousCount != countBlocks(readers); ) {
            previousCount = countBlocks(readers);
            for (LogReader reader : readers) {
                if (isBehind.test(reader)) {
                    reader.readBlocks(
                            laterBlocks.readBlocks(reader.model.id, reader.getHeight() + 1),
                            () -> isBehind.test(reader));
                }
            }
        }
        readers.stream()
                .filter(isBehind)
                .forEach(reader -> violations.add(
                        Check.DURABILITY,
                        "the log of %s ends at height %d, without messages that a peer has received",
                        reader.model.id,
                        reader.getHeight()));
    }

    private static long countBlocks(List<LogReader> readers) {
        return readers.stream().mapToLong(LogReader::getHeight).sum();
    }

    private static long countRounds(FederationModel model, RoundStatus status) {
        return model.getRounds().stream()
                .filter(round -> round.outcome != null && round.outcome.getStatus() == status)
                .count();
    }
}
