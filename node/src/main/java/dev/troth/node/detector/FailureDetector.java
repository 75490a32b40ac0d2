package dev.troth.node.detector;

import dev.troth.ledger.key.Majority;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupMesh;
import dev.troth.node.group.GroupMessages;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.node.runtime.TickSchedule;
import dev.troth.proto.DelayReport;
import dev.troth.proto.KeySet;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The group's failure detector. A replica <em>suspects</em> a {@link Sibling} whose delay stays far above the recent delays of a majority
 * without it. A member that a majority suspects has <em>failed</em>: it is replaced as the leader, and as the source of streams. If all
 * members are slow, nobody is suspected, and Raft's own timeouts lengthen too.
 *
 * <p>It runs on the thread of the group's connections, which neither a sync nor a block can delay. An idle group sends no reports, and
 * relies on Raft's timeouts. journal/failure-detector.md has the measurements behind the constants.
 */
public final class FailureDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(FailureDetector.class);
    private static final Duration REPORT_INTERVAL = Duration.ofMillis(50);
    private static final Duration CROWDED_REPORT_INTERVAL = Duration.ofMillis(200);
    /** While a suspicion may be forming. */
    private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

    /** The reply follows the other reports that a gap has queued, and so echoes the latest. */
    private static final Duration GAP_REPLY_DELAY = Duration.ofMillis(1);

    private static final long ACTIVITY_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();
    /** Longer than the interval of the reports over a slow link. */
    private static final long REQUEST_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

    private final Environment environment;
    private final SerialExecutor executor;
    private final GroupMesh mesh;
    private final String replicaId;
    private final MonitoredReplica replica;
    private final long intervalNanos;
    private final AtomicBoolean ticking = new AtomicBoolean();
    private volatile long measurementEndNanos;
    private volatile long allowedLeaderDelayNanos;
    private volatile boolean isSelfSuspected;

    // Confined to the executor.
    private final Map<String, Sibling> siblings = new TreeMap<>();
    private final BacklogMeter backlog = new BacklogMeter();
    private final SuspicionLimiter limiter = new SuspicionLimiter();
    private final Suspicion isolation = new Suspicion();
    private final RecentMaximum recentLogDelay;
    private long keyEpoch = -1;
    private long requestEndNanos;
    private long lastTickNanos;
    private long nextReportNanos;
    private long replacedTerm;
    private DelayReport ownReport = DelayReport.getDefaultInstance();
    private List<String> failedIds = List.of();

    /** Registers with {@code mesh}, so call it before that starts. */
    public FailureDetector(Environment environment, GroupMesh mesh, String replicaId, MonitoredReplica replica) {
        this.environment = environment;
        this.executor = environment.createGroupIoExecutor("failure-detector");
        this.mesh = mesh;
        this.replicaId = replicaId;
        this.replica = replica;
        intervalNanos = (environment.isHostCrowded() ? CROWDED_REPORT_INTERVAL : REPORT_INTERVAL).toNanos();
        long nowNanos = environment.getMonotonicNanos();
        measurementEndNanos = nowNanos;
        requestEndNanos = nowNanos;
        recentLogDelay = new RecentMaximum(nowNanos);
        mesh.register(GroupChannel.FAILURE_DETECTION, (senderId, bytes) -> {
            DelayReport report = GroupMessages.parse(DelayReport.parser(), senderId, bytes);
            if (report != null) {
                executor.execute(() -> receiveReport(senderId, report));
            }
        });
    }

    /** Call it whenever an entry is proposed or received. Thread-safe. */
    public void recordActivity() {
        measurementEndNanos = environment.getMonotonicNanos() + ACTIVITY_TIMEOUT_NANOS;
        startTicking();
    }

    /** Call it while bytes move to or from {@code peerId}, and delay the messages behind them. Thread-safe. */
    public void onLinkProgress(String peerId) {
        recordActivity();
        executor.execute(() -> {
            Sibling sibling = siblings.get(peerId);
            if (sibling != null) {
                sibling.recordProgress(environment.getMonotonicNanos());
            }
        });
    }

    /** Thread-safe. */
    public void onDisconnected(String peerId) {
        executor.execute(() -> {
            Sibling sibling = siblings.get(peerId);
            if (sibling != null) {
                sibling.onDisconnected();
            }
        });
    }

    /** Returns the silence that the followers' recent delays would explain in a leader. Thread-safe. */
    public long getAllowedLeaderDelayNanos() {
        return allowedLeaderDelayNanos;
    }

    /** Returns whether a majority suspects this replica, or has stopped answering it. Thread-safe. */
    public boolean isSelfSuspected() {
        return isSelfSuspected;
    }

    private void startTicking() {
        if (ticking.compareAndSet(false, true)) {
            executor.execute(() -> {
                lastTickNanos = environment.getMonotonicNanos();
                nextReportNanos = lastTickNanos;
                onTick();
            });
        }
    }

    private void receiveReport(String senderId, DelayReport report) {
        long nowNanos = environment.getMonotonicNanos();
        updateSiblings(nowNanos);
        Sibling sibling = siblings.get(senderId);
        if (sibling == null) {
            return;
        }
        if (!ownReport.getRequestsReports()) {
            sibling.restartMeasurement(nowNanos);
        }
        if (sibling.recordReport(report, nowNanos) && ticking.get()) {
            executor.schedule(GAP_REPLY_DELAY, () -> sendReport(senderId, sibling, environment.getMonotonicNanos()));
        }
        if (report.getRequestsReports()) {
            requestEndNanos = nowNanos + REQUEST_TIMEOUT_NANOS;
            startTicking();
        }
        if (report.getSuspectedIdsCount() > 0) {
            applySuspicions(replica.getState(), nowNanos);
        }
    }

    private void onTick() {
        long nowNanos = environment.getMonotonicNanos();
        MonitoredReplica.State state = replica.getState();
        updateSiblings(nowNanos);
        boolean isMeasuring = nowNanos - measurementEndNanos < 0;
        if (!isMeasuring || !ownReport.getRequestsReports()) {
            siblings.values().forEach(sibling -> sibling.restartMeasurement(nowNanos));
        }
        boolean isSuspicionForming = updateSuspicions(state, nowNanos);
        updateSelfSuspicion(nowNanos);
        lastTickNanos = nowNanos;
        DelayReport previous = ownReport;
        ownReport = createReport(state, isMeasuring, nowNanos);
        boolean isReportDue = nowNanos - nextReportNanos >= 0;
        if (isReportDue || !ownReport.getSuspectedIdsList().equals(previous.getSuspectedIdsList())) {
            siblings.forEach((id, sibling) -> sendReport(id, sibling, nowNanos));
        }
        if (isReportDue) {
            // The replicas of one organization report at the same wall times, so that one wake-up serves them all.
            nextReportNanos = nowNanos
                    + TickSchedule.computeDelay(
                            TimeUnit.MILLISECONDS.toNanos(environment.getWallMillis()), intervalNanos);
        }
        applySuspicions(state, nowNanos);
        if (isMeasuring || nowNanos - requestEndNanos < 0) {
            long delayNanos = Math.min(nextReportNanos - nowNanos, intervalNanos);
            executor.schedule(
                    Duration.ofNanos(isSuspicionForming ? Math.min(delayNanos, CHECK_INTERVAL_NANOS) : delayNanos),
                    this::onTick);
        } else {
            allowedLeaderDelayNanos = 0;
            isSelfSuspected = false;
            ticking.set(false);
        }
    }

    private void updateSiblings(long nowNanos) {
        KeySet keySet = mesh.getKeySet();
        if (keySet.getEpoch() != keyEpoch) {
            keyEpoch = keySet.getEpoch();
            List<String> memberIds = mesh.isMember(replicaId) ? GroupMesh.getMemberIds(keySet) : List.of();
            siblings.keySet().retainAll(memberIds);
            memberIds.forEach(id -> siblings.computeIfAbsent(id, _ -> new Sibling(intervalNanos, nowNanos)));
            siblings.remove(replicaId);
        }
    }

    /** Returns whether a member that is not yet suspected exceeds its allowed delay. */
    private boolean updateSuspicions(MonitoredReplica.State state, long nowNanos) {
        recentLogDelay.addSample(state.logDelayNanos(), nowNanos);
        long ownDelayNanos = Math.max(state.logDelayNanos(), recentLogDelay.getDelayNanos(nowNanos));
        // A new leader proposes nothing until it has executed its backlog, so waiting that long for the old one is
        // free.
        long backlogNanos = backlog.measureAgeNanos(state.committedHeight(), state.executedHeight(), nowNanos);
        long followerDelayNanos = recentLogDelay.getDelayNanos(nowNanos);
        boolean isSuspicionForming = false;
        for (var entry : siblings.entrySet()) {
            Sibling sibling = entry.getValue();
            long majorityDelayNanos = findMajorityDelayNanos(sibling, nowNanos);
            if (majorityDelayNanos == Long.MAX_VALUE) {
                sibling.suspicion.clear();
            } else {
                // Every commit waits for a slow disk, so the jitter of the links does not excuse one.
                long excessNanos = Math.max(
                                sibling.getDelayNanos(nowNanos)
                                        - Suspicion.computeAllowedDelayNanos(
                                                Math.max(ownDelayNanos, majorityDelayNanos)),
                                sibling.getSyncNanos() - Suspicion.computeAllowedDelayNanos(ownDelayNanos))
                        - backlogNanos;
                // A silence has exceeded the allowed delay for no longer than that excess.
                long elapsedNanos = Math.min(nowNanos - lastTickNanos, intervalNanos);
                sibling.suspicion.addSample(
                        excessNanos,
                        excessNanos > 0
                                ? Math.min(elapsedNanos, Math.max(excessNanos, CHECK_INTERVAL_NANOS))
                                : elapsedNanos);
                isSuspicionForming |= excessNanos > 0 && !sibling.suspicion.isSuspected();
            }
            if (!entry.getKey().equals(state.followedId())) {
                followerDelayNanos = Math.max(followerDelayNanos, sibling.getRecentDelayNanos(nowNanos));
            }
        }
        allowedLeaderDelayNanos = Suspicion.computeAllowedDelayNanos(followerDelayNanos) + backlogNanos;
        return isSuspicionForming;
    }

    private void updateSelfSuspicion(long nowNanos) {
        long delayNanos =
                findMajorityValue(siblings.values().stream().mapToLong(other -> other.getDelayNanos(nowNanos)));
        long recentNanos =
                findMajorityValue(siblings.values().stream().mapToLong(other -> other.getRecentDelayNanos(nowNanos)));
        if (!siblings.isEmpty()) {
            isolation.addSample(
                    delayNanos - Suspicion.computeAllowedDelayNanos(recentNanos),
                    Math.min(nowNanos - lastTickNanos, intervalNanos));
        }
        isSelfSuspected =
                isolation.isSuspected() || getMajority().isReachedBy(countSuspicions(replicaId, _ -> true, nowNanos));
    }

    /** Returns the recent delay of the fastest majority that has this replica and not {@code excluded}, or {@code Long.MAX_VALUE}. */
    private long findMajorityDelayNanos(Sibling excluded, long nowNanos) {
        return findMajorityValue(siblings.values().stream()
                .filter(other -> !other.equals(excluded) && other.canLead())
                .mapToLong(other -> Math.max(other.getDelayNanos(nowNanos), other.getRecentDelayNanos(nowNanos))));
    }

    /** Returns the least bound on the values of enough siblings for a majority with this replica, or {@code Long.MAX_VALUE}. */
    private long findMajorityValue(LongStream siblingValues) {
        return siblingValues
                .sorted()
                .skip(Math.max(0, getMajority().getSize() - 2))
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    private DelayReport createReport(MonitoredReplica.State state, boolean isMeasuring, long nowNanos) {
        DelayReport.Builder report = DelayReport.newBuilder()
                .setLogDelayMicros(TimeUnit.NANOSECONDS.toMicros(state.logDelayNanos()))
                .setSyncMicros(TimeUnit.NANOSECONDS.toMicros(state.syncNanos()))
                .setCanLead(state.canLead())
                .setRequestsReports(isMeasuring)
                .setFollowedTerm(state.followedId() == null ? 0 : state.term());
        int minoritySize = siblings.size() + 1 - getMajority().getSize();
        siblings.forEach((id, sibling) -> {
            if (sibling.isSilent(nowNanos)) {
                limiter.confirmFailure(id);
            }
            if (state.canLead()
                    && sibling.suspicion.isSuspected()
                    && (id.equals(state.followedId())
                            ? limiter.allowsLeaderSuspicion(state.term(), nowNanos)
                            : limiter.allowsFollowerSuspicion(id, minoritySize, nowNanos))) {
                report.addSuspectedIds(id);
            }
        });
        return report.build();
    }

    private void sendReport(String id, Sibling sibling, long nowNanos) {
        if (sibling.needsReport(nowNanos)) {
            mesh.send(
                    id,
                    GroupChannel.FAILURE_DETECTION,
                    sibling.addTimes(ownReport, nowNanos).toByteString());
        }
    }

    private void applySuspicions(MonitoredReplica.State state, long nowNanos) {
        List<String> suspectedIds = ownReport.getSuspectedIdsList().stream()
                .filter(id -> getMajority().isReachedBy(1 + countSuspicions(id, _ -> true, nowNanos)))
                .toList();
        if (!suspectedIds.equals(failedIds)) {
            LOGGER.info("The members that a majority suspects have changed: failed_ids={}", suspectedIds);
            failedIds = suspectedIds;
            replica.setFailedIds(suspectedIds);
        }
        for (String id : suspectedIds) {
            Sibling sibling = siblings.get(id);
            if (sibling != null && !sibling.isSilent(nowNanos)) {
                limiter.recordFailure(id, nowNanos);
            }
        }
        String leaderId = state.followedId();
        long term = ownReport.getFollowedTerm();
        if (leaderId != null
                && term == state.term()
                && term != replacedTerm
                && suspectedIds.contains(leaderId)
                && getMajority()
                        .isReachedBy(
                                1 + countSuspicions(leaderId, report -> report.getFollowedTerm() == term, nowNanos))) {
            replacedTerm = term;
            limiter.recordReplacement(leaderId, term, nowNanos);
            replica.replaceLeader(term);
        }
    }

    /** Counts the siblings whose report suspects {@code suspectedId} and passes {@code filter}. */
    private long countSuspicions(String suspectedId, Predicate<DelayReport> filter, long nowNanos) {
        return siblings.values().stream()
                .map(sibling -> sibling.getRecentReport(nowNanos))
                .filter(report -> report.getSuspectedIdsList().contains(suspectedId) && filter.test(report))
                .count();
    }

    private Majority getMajority() {
        return new Majority(siblings.size() + 1);
    }
}
