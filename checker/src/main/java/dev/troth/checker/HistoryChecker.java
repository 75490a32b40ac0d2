package dev.troth.checker;

import static java.util.stream.Collectors.groupingBy;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.checker.history.History;
import dev.troth.checker.history.ReplicaLog;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import dev.troth.proto.RoundStatus;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs every {@link Check} over a client history and the federation's logs.
 *
 * <p>The logs must be a consistent cut: whatever a client or another organization received is in its sender's log.
 * Reading them after the load has stopped is enough.
 */
public final class HistoryChecker {
    /** Re-executes one organization's blocks, from genesis. */
    public interface Replay {
        /** Returns whether the next block's inputs reproduce its header, events and messages. */
        boolean reproduces(ArchivedBlock block);
    }

    private final Federation federation;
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
        Map<String, OrganizationModel> organizations = new ConcurrentHashMap<>();
        LongAdder blockCount = new LongAdder();
        federation.getOrganizationsList().parallelStream()
                .filter(organization -> !faultyIds.contains(organization.getId()))
                .forEach(organization -> {
                    List<ReplicaLog> replicaLogs = logsByOrganization.get(organization.getId());
                    if (replicaLogs == null) {
                        throw new IllegalArgumentException(
                                "logs has no entry for organization " + organization.getId());
                    }
                    OrganizationModel model = new OrganizationModel(organization.getId(), faultyIds, violations);
                    blockCount.add(readLogs(organization, replicaLogs, model, violations));
                    organizations.put(organization.getId(), model);
                });

        FederationModel model = new FederationModel(organizations);
        new AgreementChecker(model, faultyIds, settledByMillis, violations).check();
        ReceiptChecker receipts = new ReceiptChecker(federation, violations);
        FeedChecker feeds = new FeedChecker(model, violations);
        history.visitInParallel(new ObservationChecker(model, receipts, feeds, violations)::check);
        model.getRounds().parallelStream()
                .filter(round -> missionInVersion1 || round.version.includesVersion2())
                .forEach(new MissionChecker(model, feeds, settledByMillis, violations)::checkRound);
        return new CheckReport(
                violations.getCounts(),
                violations.getExamples(),
                blockCount.sum(),
                organizations.values().stream()
                        .mapToLong(organization -> organization.escrow.pledgesByName.size())
                        .sum(),
                countRounds(model, RoundStatus.ROUND_STATUS_FINALIZED),
                countRounds(model, RoundStatus.ROUND_STATUS_ABORTED),
                receipts.getCheckedCount());
    }

    /** Returns the number of blocks read. It stops at the first block that does not verify. */
    private long readLogs(
            Organization organization, List<ReplicaLog> logs, OrganizationModel model, Violations violations) {
        ChainChecker chain =
                new ChainChecker(federation.getId(), organization.getId(), organization.getKeySet(), violations);
        Replay logReplay = replayFactory == null ? null : replayFactory.get();
        long height = 1;
        try {
            for (ArchivedBlock block : logs.getFirst().blocks()) {
                model.apply(certified ? chain.append(block) : Certificates.parseHeader(block.getCertificate()), block);
                if (logReplay != null && !logReplay.reproduces(block)) {
                    violations.add(Check.VERIFIABLE_LOG, "the replay of %s differs at block %d", model.id, height);
                    logReplay = null;
                }
                height++;
            }
            for (ReplicaLog log : logs.subList(1, logs.size())) {
                chain.compareReplica(log);
            }
        } catch (VerificationException | InvalidProtocolBufferException exception) {
            violations.add(
                    Check.VERIFIABLE_LOG, "block %d of %s: %s", height, organization.getId(), exception.getMessage());
        }
        return height - 1;
    }

    private static long countRounds(FederationModel model, RoundStatus status) {
        return model.getRounds().stream()
                .filter(round -> round.outcome != null && round.outcome.getStatus() == status)
                .count();
    }
}
