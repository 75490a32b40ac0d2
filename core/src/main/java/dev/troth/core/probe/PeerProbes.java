package dev.troth.core.probe;

import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.actor.Streams;
import dev.troth.core.actor.TimerQueue;
import dev.troth.proto.PeerFreshness;
import dev.troth.proto.PeerProbesRow;
import dev.troth.proto.Probe;
import dev.troth.proto.ProbeAnswer;
import dev.troth.proto.StreamMessage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sends this organization's probes, answers those of its peers, and records their answers. All rounds share it. */
public final class PeerProbes implements Freshness {
    private static final long INITIAL_ROUND_TRIP_MILLIS = 500;

    /** Bounds the row of a peer whose round trip is so long that it does not become overdue. */
    private static final int MAX_UNANSWERED_COUNT = 4_096;

    /** The fields are those of {@link PeerProbesRow}. */
    private static final class Peer {
        final PeerProbesRow.Builder row;
        final Deque<Long> unansweredMillis;
        final Deque<Long> waitStartMillis;

        Peer(PeerProbesRow stored) {
            row = stored.toBuilder()
                    .clearUnansweredMillis()
                    .clearWaitStartMillis()
                    .clearRefreshes();
            unansweredMillis = new ArrayDeque<>(stored.getUnansweredMillisList());
            waitStartMillis = new ArrayDeque<>(stored.getWaitStartMillisList());
        }

        long getRoundTripMillis() {
            return Math.min(row.getLastRoundTripMillis(), row.getPreviousRoundTripMillis());
        }

        boolean hasUnequalRoundTrips() {
            return Math.abs(row.getLastRoundTripMillis() - row.getPreviousRoundTripMillis()) > TOLERANCE_MILLIS;
        }

        /** Each answer restarts the wait, so a peer whose round trip has just risen is not late permanently. */
        boolean isLate(long nowMillis) {
            return !unansweredMillis.isEmpty()
                    && nowMillis - Math.max(unansweredMillis.getFirst(), row.getAnswerArrivalMillis())
                            > Freshness.getAgeLimitMillis(getRoundTripMillis());
        }

        long getLastRequestMillis() {
            return unansweredMillis.isEmpty() ? row.getAnsweredMillis() : unansweredMillis.getLast();
        }

        void delayWaitStarts(long skippedMillis) {
            for (int count = waitStartMillis.size(); count > 0; count--) {
                waitStartMillis.addLast(waitStartMillis.removeFirst() + skippedMillis);
            }
        }

        void addRoundTrip(long requestMillis, long nowMillis) {
            if (requestMillis < row.getLastRoundTripEndMillis()) {
                // Round trips that overlap can contain the same outage, so they count as one.
                row.setLastRoundTripMillis(Math.min(row.getLastRoundTripMillis(), nowMillis - requestMillis));
            } else {
                row.setPreviousRoundTripMillis(row.getLastRoundTripMillis())
                        .setLastRoundTripMillis(nowMillis - requestMillis)
                        .setLastRoundTripEndMillis(nowMillis);
            }
        }
    }

    private final String organizationId;
    private final EventLog log;
    private final Streams streams;
    private final Map<String, Peer> peers = new TreeMap<>();
    private final ProbeRefresher refresher;

    /** A cache for the rounds that are evaluated at {@link #evidenceMillis}. */
    private final Map<String, PeerFreshness> evidenceByPeer = new HashMap<>();

    private long evidenceMillis;

    public PeerProbes(String organizationId, EventLog log, Streams streams, List<PeerProbesRow> rows) {
        this.organizationId = organizationId;
        this.log = log;
        this.streams = streams;
        rows.forEach(row -> peers.put(row.getPeerId(), new Peer(row)));
        refresher = new ProbeRefresher(this, rows);
    }

    /** Returns the peers that were ever probed, ascending. */
    public List<String> listProbedPeers() {
        return List.copyOf(peers.keySet());
    }

    public ProbeRefresher getRefresher() {
        return refresher;
    }

    public long getRoundTripMillis(String peerId) {
        Peer peer = peers.get(peerId);
        return peer == null ? INITIAL_ROUND_TRIP_MILLIS : peer.getRoundTripMillis();
    }

    /** Does nothing if {@code peerId} is this organization, is overdue, or was probed at this block time. */
    public void requestProbe(String peerId) {
        long nowMillis = log.getTimeMillis();
        if (peerId.equals(organizationId) || getOverdueMillis(peerId) <= nowMillis) {
            return;
        }
        Peer peer = peers.computeIfAbsent(
                peerId,
                _ -> new Peer(PeerProbesRow.newBuilder()
                        .setPeerId(peerId)
                        .setLastRoundTripMillis(INITIAL_ROUND_TRIP_MILLIS)
                        .setPreviousRoundTripMillis(INITIAL_ROUND_TRIP_MILLIS)
                        .build()));
        if (peer.getLastRequestMillis() < nowMillis && peer.unansweredMillis.size() < MAX_UNANSWERED_COUNT) {
            peer.unansweredMillis.addLast(nowMillis);
            peer.waitStartMillis.addLast(nowMillis);
            streams.send(
                    peerId,
                    "",
                    StreamMessage.newBuilder()
                            .setProbe(Probe.newBuilder().setTimeMillis(nowMillis))
                            .build());
        }
    }

    /** As {@link #requestProbe}, unless {@code peerId} was probed at {@code sinceMillis} or later. */
    public void requestProbeSince(String peerId, long sinceMillis) {
        Peer peer = peers.get(peerId);
        if (peer == null || peer.getLastRequestMillis() < sinceMillis) {
            requestProbe(peerId);
        }
    }

    public void answerProbe(InboundMessage inbound) {
        ProbeAnswer.Builder answer = ProbeAnswer.newBuilder()
                .setRequestTimeMillis(inbound.message().getProbe().getTimeMillis());
        streams.send(
                inbound.sender(),
                "",
                StreamMessage.newBuilder().setProbeAnswer(answer).build());
    }

    /** An answer also stands for those to earlier probes. */
    public void recordAnswer(InboundMessage inbound) throws InvalidMessageException {
        long requestMillis = inbound.message().getProbeAnswer().getRequestTimeMillis();
        Peer peer = peers.get(inbound.sender());
        if (peer == null || !peer.unansweredMillis.contains(requestMillis)) {
            throw new InvalidMessageException(
                    "request_time_millis=" + requestMillis + " is not the time of an unanswered Probe");
        }
        while (!peer.unansweredMillis.isEmpty() && peer.unansweredMillis.getFirst() <= requestMillis) {
            peer.unansweredMillis.removeFirst();
            peer.waitStartMillis.removeFirst();
        }
        evidenceByPeer.remove(inbound.sender());
        peer.addRoundTrip(requestMillis, log.getTimeMillis());
        peer.row
                .setAnsweredMillis(requestMillis)
                .setAnswerArrivalMillis(log.getTimeMillis())
                .setAnswerSequence(inbound.sequence())
                .setAnswerHeight(log.getHeight());
        // Otherwise two outages, however far apart, could be the last two round trips, and count as a slow link.
        if (peer.unansweredMillis.isEmpty() && peer.hasUnequalRoundTrips()) {
            requestProbe(inbound.sender());
        }
    }

    /** Leaves an outage of this organization, which began after {@code lastBlockMillis}, out of its probes' ages. */
    public void skipOutage(long lastBlockMillis, long skippedMillis) {
        if (skippedMillis > 0) {
            peers.forEach((peerId, peer) -> {
                if (isAwaited(peerId, lastBlockMillis)) {
                    peer.delayWaitStarts(skippedMillis);
                }
            });
        }
    }

    /** Returns whether a peer can still become overdue. An idle period must not look like an outage meanwhile. */
    public boolean needsHeartbeat(long lastBlockMillis) {
        return peers.keySet().stream().anyMatch(peerId -> isAwaited(peerId, lastBlockMillis));
    }

    boolean isAwaited(String peerId, long timeMillis) {
        long overdueMillis = getOverdueMillis(peerId);
        return timeMillis < overdueMillis && overdueMillis != TimerQueue.NEVER;
    }

    /** Returns from when {@code peerId} is overdue unless it answers, or {@link TimerQueue#NEVER} if it owes no answer. */
    public long getOverdueMillis(String peerId) {
        return getOverdueMillis(peerId, Long.MAX_VALUE);
    }

    /** As {@link #getOverdueMillis(String)}, but no answer may take longer than {@code maxTimeoutMillis}. */
    public long getOverdueMillis(String peerId, long maxTimeoutMillis) {
        Peer peer = peers.get(peerId);
        return peer == null || peer.unansweredMillis.isEmpty()
                ? TimerQueue.NEVER
                : peer.waitStartMillis.getFirst()
                        + Math.min(peer.getRoundTripMillis() + TOLERANCE_MILLIS, maxTimeoutMillis)
                        + 1;
    }

    /** Returns the time of the block with the peer's last answer, or 0. */
    public long getAnswerArrivalMillis(String peerId) {
        Peer peer = peers.get(peerId);
        return peer == null ? 0 : peer.row.getAnswerArrivalMillis();
    }

    public long getLastRoundTripMillis(String peerId) {
        Peer peer = peers.get(peerId);
        return peer == null ? INITIAL_ROUND_TRIP_MILLIS : peer.row.getLastRoundTripMillis();
    }

    @Override
    public String getHomeId() {
        return organizationId;
    }

    @Override
    public long getTimeMillis() {
        return log.getTimeMillis();
    }

    /** A probe that is sent now changes no evidence, so only an answer or another block time does. */
    @Override
    public @Nullable PeerFreshness findEvidence(String peerId) {
        if (evidenceMillis != log.getTimeMillis()) {
            evidenceMillis = log.getTimeMillis();
            evidenceByPeer.clear();
        }
        return peerId.equals(organizationId) ? null : evidenceByPeer.computeIfAbsent(peerId, this::computeEvidence);
    }

    public boolean isRetired(String peerId) {
        return streams.isRetired(peerId);
    }

    private @Nullable PeerFreshness computeEvidence(String peerId) {
        Peer peer = peers.get(peerId);
        boolean isOverdue = getOverdueMillis(peerId) <= log.getTimeMillis();
        if (peer == null || (peer.row.getAnsweredMillis() == 0 && !isOverdue)) {
            return null;
        }
        return PeerFreshness.newBuilder()
                .setOrganizationId(peerId)
                .setRequestTimeMillis(peer.row.getAnsweredMillis())
                .setRoundTripMillis(peer.getRoundTripMillis())
                .setAnswerSequence(peer.row.getAnswerSequence())
                .setAnswerHeight(peer.row.getAnswerHeight())
                .setOverdue(isOverdue)
                .setLate(peer.isLate(log.getTimeMillis()))
                .build();
    }

    public List<PeerProbesRow> toRows() {
        return peers.values().stream()
                .map(peer -> peer.row
                        .clone()
                        .addAllUnansweredMillis(peer.unansweredMillis)
                        .addAllWaitStartMillis(peer.waitStartMillis)
                        .addAllRefreshes(refresher.toRows(peer.row.getPeerId()))
                        .build())
                .toList();
    }
}
