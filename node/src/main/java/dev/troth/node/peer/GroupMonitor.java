package dev.troth.node.peer;

import dev.troth.core.block.ChainState;
import dev.troth.ledger.key.KeySets;
import dev.troth.proto.GroupReport;
import dev.troth.proto.GroupReportOrBuilder;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.proto.MemberStatus;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Decides whether this replica is current enough to serve streams. A follower that is cut off from its own group still
 * answers other organizations, and would look like an idle sender if it did not say so. It needs no leader, so an
 * election does not make receivers switch. Runs on the sending executor.
 *
 * <p>A replica that has not caught up since its start may hold blocks that a site recovery has abandoned. Its height means nothing to
 * one that has caught up, and it leaves the streams to such a replica. Neither applies if that one has no leader, no later term
 * and no later block.
 */
final class GroupMonitor {
    /** Counted in ticks, not time, so that a pause of this replica does not make the others look silent. */
    private static final int MAX_SILENT_TICKS = 3;

    private static final int MAX_LAG_TICKS = 2;

    /** At least 5 s, because a narrow link delivers reports in bursts. */
    private static final int MAX_REPORT_AGE_TICKS = 50;

    private static final int SURVEY_EXPIRY_TICKS = 5;

    private record Report(long tick, MemberStatus status, boolean isLeaderless, long term, long certifiedTimeMillis) {}

    private final PeerContext context;
    private final Map<String, Report> lastReports = new HashMap<>();
    /** Kept apart, because a lost host that starts again reports under the id of a member. */
    private final Map<String, Report> lastConfirmedReports = new HashMap<>();
    /** The greatest height that another member had reported, at each of the last ticks. */
    private final ArrayDeque<Long> groupHeights = new ArrayDeque<>();

    private HistoryStatus historyStatus = HistoryStatus.RESTORED;
    private boolean defersToMember;
    private long tickCount;
    private boolean current;
    /** The first tick that no {@link PeerStateQuery} of this group affects. */
    private long surveyEndTick;
    /** The consecutive ticks at which this replica was current. */
    private long currentTickCount;

    private volatile List<MemberStatus> memberStatuses = List.of();
    private volatile List<MemberStatus> reportedStatuses = List.of();
    private volatile long maxReportedHeight;

    GroupMonitor(PeerContext context) {
        this.context = context;
    }

    void onReport(String replicaId, GroupReport report) {
        recordReport(replicaId, report);
        if (report.getSurveyingPeers()) {
            onSurveying();
        }
    }

    /** Keeps this replica from being current for some ticks, so that a peer's working route proves that other replicas run. */
    void onSurveying() {
        surveyEndTick = tickCount + SURVEY_EXPIRY_TICKS;
    }

    void onTick(
            GroupReportOrBuilder ownReport,
            HistoryStatus ownStatus,
            long initialTerm,
            ToLongFunction<String> handshakeTerms) {
        tickCount++;
        historyStatus = ownStatus;
        groupHeights.addLast(getGroupHeight());
        long requiredHeight =
                groupHeights.size() > MAX_LAG_TICKS ? groupHeights.removeFirst() : groupHeights.getFirst();
        KeySet keySet = context.getKeySet();
        recordReport(context.getReplicaId(), ownReport);
        memberStatuses = keySet.getMembersList().stream()
                .map(Member::getId)
                .map(this::describeMember)
                .toList();
        reportedStatuses =
                lastReports.keySet().stream().map(this::describeMember).toList();
        maxReportedHeight = Math.max(getGroupHeight(), ownReport.getCertifiedHeight());
        defersToMember = streamRecentReports(lastConfirmedReports)
                .anyMatch(report -> !isBehindWithoutLeader(report, initialTerm, handshakeTerms));
        long heardCount =
                memberStatuses.stream().filter(MemberStatus::getReporting).count();
        current = heardCount >= KeySets.getQuorum(keySet)
                && context.getHeight() >= requiredHeight
                && tickCount >= surveyEndTick
                && (historyStatus == HistoryStatus.CONFIRMED || !defersToMember);
        currentTickCount = current ? currentTickCount + 1 : 0;
    }

    boolean isCurrent() {
        return current;
    }

    /**
     * Stricter than {@link #isCurrent}, which allows any lag for {@code MAX_LAG_TICKS} after a start or a partition,
     * because the reports that it compares with precede that outage.
     */
    boolean isCaughtUp() {
        return current && (currentTickCount > MAX_LAG_TICKS || context.getHeight() >= getGroupHeight());
    }

    /** Without a member that can serve the streams instead, a replica that has kept its disk still delivers what it has certified. */
    boolean maySendMessages() {
        return switch (historyStatus) {
            case RESTORED -> false;
            case UNCONFIRMED -> !defersToMember;
            case CONFIRMED -> true;
        };
    }

    /** Returns the members as of the last tick. Thread-safe. */
    List<MemberStatus> getMemberStatuses() {
        return memberStatuses;
    }

    /** Returns each replica that has reported, also those outside the chain state's key set, in no order. Thread-safe. */
    List<MemberStatus> getReportedStatuses() {
        return reportedStatuses;
    }

    /** Returns the greatest certified height in the recent reports that count for this replica, and in its own. Thread-safe. */
    long getMaxReportedHeight() {
        return maxReportedHeight;
    }

    /**
     * Returns whether the sender of {@code report} lacks this replica's last blocks, and has no leader from which to get them. It has not
     * abandoned them, because a site recovery raises the term. Two recoveries from one state can reach the same term, but the
     * blocks of the second have later times.
     */
    private boolean isBehindWithoutLeader(Report report, long initialTerm, ToLongFunction<String> handshakeTerms) {
        ChainState state = context.getChainState();
        if (state == null || report.status().getCertifiedHeight() >= state.getHeight()) {
            return false;
        }
        // Release 0.4.0 reports neither its term nor whether it has a leader.
        if (report.term() == 0) {
            return context.getReception().isLeaderless()
                    && handshakeTerms.applyAsLong(report.status().getReplicaId()) <= initialTerm;
        }
        return report.isLeaderless()
                && report.term() <= initialTerm
                && report.certifiedTimeMillis() <= state.getTimeMillis();
    }

    private long getGroupHeight() {
        return Stream.concat(
                        streamRecentReports(lastConfirmedReports),
                        streamRecentReports(lastReports).filter(this::countsIfUnconfirmed))
                .mapToLong(report -> report.status().getCertifiedHeight())
                .max()
                .orElse(0);
    }

    /** Without a leader, the sender of {@code report} may never catch up, and peers must get its last blocks from it. */
    private boolean countsIfUnconfirmed(Report report) {
        Report own = lastReports.get(context.getReplicaId());
        return historyStatus != HistoryStatus.CONFIRMED
                || (own != null
                        && own.isLeaderless()
                        && report.term() >= own.term()
                        && report.certifiedTimeMillis() >= own.certifiedTimeMillis());
    }

    /** Omits this replica's own report. */
    private Stream<Report> streamRecentReports(Map<String, Report> reports) {
        return reports.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(context.getReplicaId()))
                .map(Map.Entry::getValue)
                .filter(report -> tickCount - report.tick() <= MAX_REPORT_AGE_TICKS);
    }

    private void recordReport(String replicaId, GroupReportOrBuilder report) {
        MemberStatus.Builder status = MemberStatus.newBuilder()
                .setReplicaId(replicaId)
                .setRelease(report.getRelease())
                .setIncomplete(report.getIncomplete())
                .setCertifiedHeight(report.getCertifiedHeight())
                .setMemoryDemandBytes(report.getMemoryDemandBytes());
        if (report.hasArchivedHeight()) {
            status.setArchivedHeight(report.getArchivedHeight());
        }
        if (report.hasHeapBytes()) {
            status.setHeapBytes(report.getHeapBytes());
        }
        var received = new Report(
                tickCount, status.build(), report.getLeaderless(), report.getTerm(), report.getCertifiedTimeMillis());
        lastReports.put(replicaId, received);
        if (!report.getUnconfirmed()) {
            lastConfirmedReports.put(replicaId, received);
        }
    }

    private MemberStatus describeMember(String memberId) {
        Report report = lastReports.get(memberId);
        MemberStatus.Builder status = report == null
                ? MemberStatus.newBuilder()
                : report.status().toBuilder().setReporting(tickCount - report.tick() <= MAX_SILENT_TICKS);
        return status.setReplicaId(memberId).build();
    }
}
