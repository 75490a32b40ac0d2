package dev.troth.node.health;

import com.google.protobuf.ByteString;
import dev.troth.ledger.key.Majority;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupMesh;
import dev.troth.node.group.GroupMessages;
import dev.troth.node.replication.LogStatus;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.HealthReport;
import dev.troth.proto.ReplicaRole;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The group's failure detector. A replica <em>suspects</em> a {@link Sibling} whose delay stays far above that of a majority
 * without it. A member that a majority suspects is <em>unhealthy</em>: it is replaced as the leader, and as the source of streams.
 * While no such majority is prompt, nobody is suspected, and only the fixed timeouts apply.
 *
 * <p>No result affects safety. It runs on the thread that serves the group's connections, so that it shares Raft's delays.
 * journal/replica-health.md has the measurements behind the constants.
 */
public final class HealthMonitor {
    static final Duration INTERVAL = Duration.ofMillis(40);

    private static final Logger LOGGER = LoggerFactory.getLogger(HealthMonitor.class);
    private static final long DELAY_MARGIN_NANOS = Duration.ofMillis(20).toNanos();
    private static final long LAG_MARGIN_NANOS = Duration.ofMillis(120).toNanos();
    private static final int SLOWDOWN_RATIO = 2;

    private final Environment environment;
    private final SerialExecutor executor;
    private final GroupMesh mesh;
    private final String replicaId;
    private final ReplicatedLog log;
    private final LongSupplier certifiedHeight;
    private final BooleanSupplier isOperational;
    private final Consumer<List<String>> unhealthyListener;
    private final Map<String, Sibling> siblings = new TreeMap<>();
    private final BacklogMeter backlogMeter = new BacklogMeter();
    private final RecentMaximum peakBacklog = new RecentMaximum();
    private final NoticeLimiter notices = new NoticeLimiter();
    private final ElectionLimiter elections;
    private List<String> memberIds = List.of();
    private long keyEpoch = -1;
    private HealthReport ownReport = HealthReport.getDefaultInstance();
    private List<String> unhealthyIds = List.of();

    /**
     * Registers with {@code mesh}, so call it before that starts.
     *
     * @param isOperational whether this replica knows of no fault that would keep it from proposing
     * @param unhealthyListener gets the unhealthy members whenever they change; it must not block
     */
    public HealthMonitor(
            Environment environment,
            GroupMesh mesh,
            String replicaId,
            ReplicatedLog log,
            LongSupplier certifiedHeight,
            BooleanSupplier isOperational,
            Consumer<List<String>> unhealthyListener) {
        this.environment = environment;
        this.executor = environment.createGroupIoExecutor("health");
        this.mesh = mesh;
        this.replicaId = replicaId;
        this.log = log;
        this.certifiedHeight = certifiedHeight;
        this.isOperational = isOperational;
        this.unhealthyListener = unhealthyListener;
        this.elections = new ElectionLimiter(environment.getMonotonicNanos());
        mesh.register(GroupChannel.HEALTH, (senderId, bytes) -> executor.execute(() -> receiveReport(senderId, bytes)));
    }

    public void start() {
        executor.repeat(INTERVAL, this::onTick);
    }

    private void receiveReport(String senderId, ByteString bytes) {
        HealthReport report = GroupMessages.parse(HealthReport.parser(), senderId, bytes);
        Sibling sibling = siblings.get(senderId);
        if (report == null || sibling == null) {
            return;
        }
        long nowNanos = environment.getMonotonicNanos();
        sibling.recordReport(report, nowNanos);
        if (report.getSuspectedIdsCount() > 0) {
            applySuspicions(nowNanos);
        }
    }

    private void onTick() {
        long nowNanos = environment.getMonotonicNanos();
        LogStatus status = log.getStatus();
        long height = certifiedHeight.getAsLong();
        updateMembers(nowNanos);
        // Load lengthens this replica's own backlog too.
        peakBacklog.addSample(backlogMeter.measureAgeNanos(status.committedHeight(), height));
        long allowedLagNanos = LAG_MARGIN_NANOS + SLOWDOWN_RATIO * peakBacklog.getValue();
        siblings.values().forEach(sibling -> sibling.sampleDelay(nowNanos));
        for (Sibling sibling : siblings.values()) {
            sibling.updateSuspicion(nowNanos, computeAllowedDelayNanos(sibling), height, allowedLagNanos);
        }
        ownReport = createReport(status, height, nowNanos);
        siblings.forEach((id, sibling) -> {
            if (sibling.needsReport(nowNanos)) {
                mesh.send(
                        id,
                        GroupChannel.HEALTH,
                        sibling.addEcho(ownReport, nowNanos).toByteString());
            }
        });
        if (ownReport.getSuspectedIdsCount() > 0 || !unhealthyIds.isEmpty()) {
            applySuspicions(nowNanos);
        }
    }

    private void updateMembers(long nowNanos) {
        var keySet = mesh.getKeySet();
        if (keySet.getEpoch() != keyEpoch) {
            keyEpoch = keySet.getEpoch();
            memberIds = mesh.isMember(replicaId) ? GroupMesh.getMemberIds(keySet) : List.of();
            siblings.keySet().retainAll(memberIds);
            memberIds.forEach(id -> siblings.putIfAbsent(id, new Sibling(nowNanos)));
            siblings.remove(replicaId);
        }
    }

    /** Compares with the fastest majority that includes this replica and excludes {@code excluded}. */
    private long computeAllowedDelayNanos(Sibling excluded) {
        long[] delays = siblings.values().stream()
                .filter(other -> !other.equals(excluded) && other.canLead())
                .mapToLong(Sibling::getPeakDelayNanos)
                .sorted()
                .toArray();
        int index = getMajority().getSize() - 2;
        return index < delays.length ? DELAY_MARGIN_NANOS + SLOWDOWN_RATIO * delays[index] : Long.MAX_VALUE;
    }

    private HealthReport createReport(LogStatus status, long height, long nowNanos) {
        HealthReport.Builder report = HealthReport.newBuilder()
                .setSentNanos(nowNanos)
                .setCertifiedHeight(height)
                .setCanLead(isOperational.getAsBoolean()
                        && status.role() != ReplicaRole.REPLICA_ROLE_RECOVERING
                        && status.voterIds().contains(replicaId));
        siblings.forEach((id, sibling) -> {
            if (sibling.isSuspected() && report.getCanLead()) {
                report.addSuspectedIds(id);
            }
        });
        String leaderId = status.leaderId();
        if (leaderId != null && !leaderId.equals(replicaId)) {
            report.setFollowedTerm(status.term())
                    .setRequestsElection(
                            report.getSuspectedIdsList().contains(leaderId) && elections.allowsElection(nowNanos));
        }
        if (elections.isReplacing(status.term(), nowNanos)) {
            report.setFollowedTerm(status.term()).setRequestsElection(true);
        }
        return report.build();
    }

    private void applySuspicions(long nowNanos) {
        List<String> suspectedIds = memberIds.stream()
                .filter(id -> isReportedByMajority(
                        report -> report.getSuspectedIdsList().contains(id), nowNanos))
                .toList();
        List<String> ids =
                notices.selectIds(suspectedIds, memberIds.size() - getMajority().getSize(), nowNanos);
        if (!ids.equals(unhealthyIds)) {
            LOGGER.info("The group's health has changed: unhealthy_ids={}", ids);
            unhealthyIds = ids;
            unhealthyListener.accept(ids);
        }
        long term = ownReport.getFollowedTerm();
        if (ownReport.getRequestsElection()
                && elections.allowsElection(nowNanos)
                && isReportedByMajority(
                        report -> report.getRequestsElection() && report.getFollowedTerm() == term, nowNanos)) {
            elections.recordElection(term, nowNanos);
            log.replaceLeader(term);
        }
    }

    private boolean isReportedByMajority(Predicate<HealthReport> condition, long nowNanos) {
        long otherCount = siblings.values().stream()
                .map(sibling -> sibling.getRecentReport(nowNanos))
                .filter(condition)
                .count();
        return getMajority().isReachedBy(otherCount + (condition.test(ownReport) ? 1 : 0));
    }

    private Majority getMajority() {
        return new Majority(memberIds.size());
    }
}
