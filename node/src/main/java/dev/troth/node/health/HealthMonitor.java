package dev.troth.node.health;

import com.google.protobuf.ByteString;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupMesh;
import dev.troth.node.group.GroupMessages;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.HealthReport;
import dev.troth.proto.KeySet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges {@link HealthReport}s with the other replicas, which serve as heartbeats and measure round trips. A report
 * shares the write of another message if there is one, so a busy group pays no system call for it. Thread-safe.
 *
 * <p>A replica is <em>degraded</em> while it is stopping, or if a majority of the group is much faster than it or has just
 * become silent. The others can then do without it.
 */
public final class HealthMonitor {
    public static final Duration TICK_INTERVAL = Duration.ofMillis(25);

    static final long TICK_NANOS = TICK_INTERVAL.toNanos();

    private static final Logger LOGGER = LoggerFactory.getLogger(HealthMonitor.class);

    /** A replica stays degraded for this long after its last symptom. */
    private static final int RECOVERY_TICKS = 40;

    /** A replica that has been silent for longer is taken to be down, which says nothing about this one. */
    private static final long MAX_RECENT_SILENCE_NANOS = Duration.ofSeconds(2).toNanos();

    /** This replica's counters at one tick. */
    public record Progress(long committedHeight, long executedHeight, long writeCount, long durableWriteCount) {}

    private final Environment environment;
    private final GroupMesh mesh;
    private final String replicaId;
    private final LocalLatency latency = new LocalLatency();
    private final Map<String, Sibling> siblings = new TreeMap<>();
    private long keyEpoch = -1;
    private int quorum;
    private long lastTickNanos;
    private long committedHeight;
    private long executedHeight;
    private int remainingDegradedTicks;
    private volatile boolean stopping;
    private volatile List<String> unavailableIds = List.of();
    private volatile Consumer<List<String>> listener = _ -> {};

    /** Registers with {@code mesh}, so call it before that starts. */
    public HealthMonitor(Environment environment, GroupMesh mesh, String replicaId) {
        this.environment = environment;
        this.mesh = mesh;
        this.replicaId = replicaId;
        this.lastTickNanos = environment.getMonotonicNanos();
        mesh.register(GroupChannel.HEALTH, this::receiveReport);
        mesh.setHealthReportSource(this::pollReport);
    }

    /** {@code newListener} gets the silent, degraded and lagging replicas whenever they change. It must not block. */
    public void setListener(Consumer<List<String>> newListener) {
        listener = newListener;
    }

    /** Call it on one executor, every {@link #TICK_INTERVAL}. */
    public void tick(@Nullable String leaderId, Progress progress) {
        List<String> previousIds = unavailableIds;
        for (String targetId : updateVerdicts(leaderId, progress)) {
            ByteString report = pollReport(targetId);
            if (report != null) {
                mesh.send(targetId, GroupChannel.HEALTH, report);
            }
        }
        if (!unavailableIds.equals(previousIds)) {
            listener.accept(unavailableIds);
        }
    }

    /** Makes this replica degraded for the rest of its process's life. */
    public void markStopping() {
        stopping = true;
    }

    public boolean isStopping() {
        return stopping;
    }

    public boolean isDegraded() {
        return unavailableIds.contains(replicaId);
    }

    /** Returns whether the last report of {@code siblingId} says that it is degraded. */
    public synchronized boolean isDegraded(String siblingId) {
        return getSibling(siblingId).isDegraded();
    }

    /** Returns whether the round trip to {@code siblingId} is much longer than that to a majority. */
    public synchronized boolean hasSlowRoundTrip(String siblingId) {
        return latency.isFasterThan(getSibling(siblingId).computeSustainedRoundTripNanos());
    }

    /** Returns the time since the last report of {@code siblingId}, or {@code Long.MAX_VALUE} if it has sent none. */
    public synchronized long getSilenceNanos(String siblingId) {
        return getSibling(siblingId).getSilenceNanos();
    }

    /** Returns twice the longest recent gap between the reports of {@code siblingId}, within 150 and 400 ms. */
    public synchronized long getTimeoutNanos(String siblingId) {
        return getSibling(siblingId).getTimeoutNanos();
    }

    /** Returns this replica's sustained latency, as {@link LocalLatency} defines it. */
    public synchronized Duration getLatency() {
        return Duration.ofNanos(latency.getSustainedNanos());
    }

    private Sibling getSibling(String siblingId) {
        Sibling sibling = siblings.get(siblingId);
        return sibling != null ? sibling : new Sibling(siblingId, lastTickNanos);
    }

    private synchronized void receiveReport(String senderId, ByteString bytes) {
        HealthReport report = GroupMessages.parse(HealthReport.parser(), senderId, bytes);
        if (report != null) {
            getSibling(senderId).onReport(report, environment.getMonotonicNanos());
        }
    }

    private synchronized @Nullable ByteString pollReport(String targetId) {
        Sibling sibling = getSibling(targetId);
        if (!sibling.isReportDue()) {
            return null;
        }
        HealthReport.Builder report = latency.createReport()
                .setCommittedHeight(committedHeight)
                .setExecutedHeight(executedHeight)
                .addAllUnavailableIds(unavailableIds);
        return sibling.stampReport(report, environment.getMonotonicNanos()).toByteString();
    }

    /** Returns the replicas whose reports are overdue. */
    private synchronized List<String> updateVerdicts(@Nullable String leaderId, Progress progress) {
        long nowNanos = environment.getMonotonicNanos();
        long latenessNanos = Math.max(0, nowNanos - lastTickNanos - TICK_NANOS);
        lastTickNanos = nowNanos;
        committedHeight = progress.committedHeight();
        executedHeight = progress.executedHeight();
        updateMembers(mesh.getKeySet());

        long groupHeight = committedHeight;
        List<String> overdueIds = new ArrayList<>();
        for (var entry : siblings.entrySet()) {
            Sibling sibling = entry.getValue();
            sibling.onTick(
                    nowNanos, replicaId.equals(leaderId) || entry.getKey().equals(leaderId), executedHeight);
            HealthReport report = sibling.getReport();
            groupHeight = Math.max(groupHeight, report == null ? 0 : report.getCommittedHeight());
            if (sibling.isReportOverdue()) {
                overdueIds.add(entry.getKey());
            }
        }
        latency.addSample(computeQuorumRoundTripNanos(), latenessNanos, groupHeight, progress);
        updateDegradation();
        unavailableIds = listUnavailableIds(leaderId);
        return overdueIds;
    }

    private void updateMembers(KeySet keySet) {
        if (keySet.getEpoch() == keyEpoch) {
            return;
        }
        keyEpoch = keySet.getEpoch();
        quorum = keySet.getMembersCount() / 2 + 1;
        // The members send no reports to a replica that is not one.
        List<String> memberIds = mesh.isMember(replicaId) ? GroupMesh.getMemberIds(keySet) : List.of();
        siblings.keySet().retainAll(memberIds);
        memberIds.forEach(id -> siblings.putIfAbsent(id, new Sibling(id, lastTickNanos)));
        siblings.remove(replicaId);
    }

    /** Without enough reporting replicas for a majority, returns the longest round trip that is known. */
    private long computeQuorumRoundTripNanos() {
        long[] roundTrips = new long[siblings.size() + 1];
        int count = 1;
        for (Sibling sibling : siblings.values()) {
            if (sibling.getReport() != null && !sibling.isSilent()) {
                roundTrips[count++] = sibling.getRoundTripNanos();
            }
        }
        Arrays.sort(roundTrips, 0, count);
        return roundTrips[Math.min(quorum, count) - 1];
    }

    private void updateDegradation() {
        int silentCount = 0;
        int fasterCount = 0;
        for (Sibling sibling : siblings.values()) {
            HealthReport report = sibling.getReport();
            if (sibling.isSilent()) {
                silentCount += sibling.getSilenceNanos() < MAX_RECENT_SILENCE_NANOS ? 1 : 0;
            } else if (report != null && latency.isSlowerThan(report)) {
                fasterCount++;
            }
        }
        if (silentCount + fasterCount >= quorum) {
            if (remainingDegradedTicks == 0) {
                LOGGER.info(
                        "This replica is degraded: {} faster_replicas={} silent_replicas={}",
                        latency,
                        fasterCount,
                        silentCount);
            }
            remainingDegradedTicks = RECOVERY_TICKS;
        } else if (remainingDegradedTicks > 0 && --remainingDegradedTicks == 0) {
            LOGGER.info("This replica is no longer degraded");
        }
    }

    /** A degraded replica names only itself, and none names a majority: that view is more likely its own fault. */
    private List<String> listUnavailableIds(@Nullable String leaderId) {
        if (stopping || remainingDegradedTicks > 0) {
            return List.of(replicaId);
        }
        // Idle followers report to the leader more often than to one another.
        HealthReport leaderReport = leaderId == null || leaderId.equals(replicaId)
                ? null
                : getSibling(leaderId).getReport();
        List<String> ids = new ArrayList<>();
        siblings.forEach((id, sibling) -> {
            if (sibling.isSilent()
                    || sibling.isDegraded()
                    || sibling.isLagging()
                    || (leaderReport != null
                            && leaderReport.getUnavailableIdsList().contains(id))) {
                ids.add(id);
            }
        });
        return siblings.size() + 1 - ids.size() >= quorum ? List.copyOf(ids) : List.of();
    }
}
