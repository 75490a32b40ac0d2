package dev.troth.checker;

import static dev.troth.checker.Check.FRESH_CONFIRMATION;

import dev.troth.checker.BlockContext.Message;
import dev.troth.proto.PeerFreshness;
import dev.troth.proto.RoundEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Derives each peer's freshness from the probes that one organization sent and the answers that it received. */
final class ProbeModel {
    /** How much longer than a round trip an answer may take, and how long it stays fresh after that. */
    static final long TOLERANCE_MILLIS = 1_000;

    private static final long INITIAL_ROUND_TRIP_MILLIS = 500;
    private static final long MAX_HOME_TIMEOUT_MILLIS = 3_000;

    private static final class Peer {
        final NavigableSet<Long> unansweredMillis = new TreeSet<>();
        final PeerFreshness.Builder lastAnswer = PeerFreshness.newBuilder();
        long roundTripMillis = INITIAL_ROUND_TRIP_MILLIS;
        long previousRoundTripMillis = INITIAL_ROUND_TRIP_MILLIS;
        long roundTripEndMillis;
        long answerArrivalMillis;
        final Map<Long, Long> outageMillisByProbe = new HashMap<>();

        long getWaitStartMillis() {
            return unansweredMillis.first() + outageMillisByProbe.getOrDefault(unansweredMillis.first(), 0L);
        }
    }

    private final String organizationId;
    private final Violations violations;
    private final Map<String, Peer> peers = new HashMap<>();

    /** What was true before each answer of the current block. An event can precede any of those answers. */
    private final Set<PeerFreshness> superseded = new HashSet<>();

    /** The freshness that the current block has stated. */
    private final Map<Long, List<PeerFreshness>> statementsBySequence = new HashMap<>();

    private long timeMillis;
    private Predicate<String> isDisconnected = _ -> false;

    ProbeModel(String organizationId, Violations violations) {
        this.organizationId = organizationId;
        this.violations = violations;
    }

    /** Returns the evidence that an event states by omitting {@code peerId}. */
    static PeerFreshness createEmptyEvidence(String peerId) {
        return PeerFreshness.newBuilder().setOrganizationId(peerId).build();
    }

    /** An outage of this organization makes no peer overdue. Call it before the first block after the outage begins. */
    void skipOutage(long outageMillis) {
        peers.forEach((peerId, peer) -> {
            if (!peer.unansweredMillis.isEmpty() && !getEvidence(peerId).getOverdue()) {
                peer.unansweredMillis.forEach(probe -> peer.outageMillisByProbe.merge(probe, outageMillis, Long::sum));
            }
        });
    }

    void beginBlock(BlockContext block) {
        timeMillis = block.getTimeMillis();
        superseded.clear();
        statementsBySequence.clear();
        isDisconnected = block.retirements::isDisconnected;
        for (Message message : block.listReceived()) {
            if (message.body().hasProbeAnswer()) {
                applyAnswer(message, block.getHeight());
            } else if (message.body().getFreshnessCount() > 0
                    && message.peerId().equals(organizationId)) {
                statementsBySequence.put(message.sequence(), message.body().getFreshnessList());
            }
        }
    }

    void endBlock(BlockContext block) {
        for (Message message : block.listSent()) {
            if (!message.body().hasProbe()) {
                continue;
            }
            String peerId = message.peerId();
            if (message.body().getProbe().getTimeMillis() != timeMillis
                    || getEvidence(peerId).getOverdue()
                    || !peers.computeIfAbsent(peerId, _ -> new Peer())
                            .unansweredMillis
                            .add(timeMillis)) {
                violations.add(
                        FRESH_CONFIRMATION,
                        "block %d of %s probed %s twice, while that was overdue, or with another time than its own",
                        block.getHeight(),
                        organizationId,
                        peerId);
            }
        }
    }

    /** Returns the evidence that an event of the current block lists or cites. */
    List<PeerFreshness> listEvidence(RoundEvent event) {
        List<PeerFreshness> evidence = new ArrayList<>(event.getFreshnessList());
        List<PeerFreshness> stated =
                statementsBySequence.getOrDefault(event.getCitedFreshness().getSequence(), List.of());
        for (int index = 0; index < event.getCitedFreshness().getPeers().size() * Byte.SIZE; index++) {
            if ((event.getCitedFreshness().getPeers().byteAt(index / Byte.SIZE) >> (index % Byte.SIZE) & 1) == 0) {
                continue;
            }
            if (index < stated.size()) {
                evidence.add(stated.get(index));
            } else {
                violations.add(FRESH_CONFIRMATION, "%s cited freshness that its block did not state", organizationId);
            }
        }
        return evidence;
    }

    /** Returns whether {@code evidence} was true at some point of the current block. */
    boolean isAccurate(PeerFreshness evidence) {
        if (isDisconnected.test(evidence.getOrganizationId())) {
            // Later probes are not in the stream, so only the last answer is known.
            return evidence.getRequestTimeMillis()
                    <= getEvidence(evidence.getOrganizationId()).getRequestTimeMillis();
        }
        return evidence.equals(getEvidence(evidence.getOrganizationId())) || superseded.contains(evidence);
    }

    /** Returns whether {@code peerId} is not overdue, and has no answer that is fresh now. */
    boolean isAwaited(String peerId) {
        PeerFreshness peer = getEvidence(peerId);
        return !peerId.equals(organizationId)
                && !peer.getOverdue()
                && (peer.getLate()
                        || timeMillis - peer.getRequestTimeMillis() > peer.getRoundTripMillis() + TOLERANCE_MILLIS);
    }

    boolean isDisconnected(String peerId) {
        return isDisconnected.test(peerId);
    }

    boolean hasUnansweredProbe(String peerId) {
        Peer peer = peers.get(peerId);
        return peer != null && !peer.unansweredMillis.isEmpty();
    }

    /** Returns whether an owner may warn that the home {@code peerId} is unreachable. */
    boolean isUnreachable(String peerId) {
        if (isDisconnected.test(peerId)) {
            return true;
        }
        Peer peer = peers.get(peerId);
        return peer != null
                && !peer.unansweredMillis.isEmpty()
                && (timeMillis - peer.getWaitStartMillis() > MAX_HOME_TIMEOUT_MILLIS
                        || getEvidence(peerId).getOverdue());
    }

    /** Returns whether the last round trip to {@code peerId} was too long to end a warning. */
    boolean hasAnsweredLate(String peerId) {
        Peer peer = peers.get(peerId);
        return peer != null && peer.roundTripMillis > MAX_HOME_TIMEOUT_MILLIS;
    }

    /** Returns whether a probe has waited for over {@code timeoutMillis}, or none has followed the last for {@code intervalMillis}. */
    boolean lacksRecentAnswer(String peerId, long intervalMillis, long timeoutMillis) {
        Peer peer = peers.get(peerId);
        return peer == null
                || (peer.unansweredMillis.isEmpty()
                        ? timeMillis - peer.lastAnswer.getRequestTimeMillis() > intervalMillis
                        : timeMillis - peer.getWaitStartMillis() > timeoutMillis);
    }

    PeerFreshness getEvidence(String peerId) {
        Peer peer = peers.get(peerId);
        if (peer == null) {
            return createEmptyEvidence(peerId);
        }
        long roundTripMillis = Math.min(peer.roundTripMillis, peer.previousRoundTripMillis);
        boolean overdue = !peer.unansweredMillis.isEmpty()
                && timeMillis - peer.getWaitStartMillis() > roundTripMillis + TOLERANCE_MILLIS;
        boolean late = !peer.unansweredMillis.isEmpty()
                && timeMillis - Math.max(peer.unansweredMillis.first(), peer.answerArrivalMillis)
                        > Math.max(ClosingModel.MIN_AGE_LIMIT_MILLIS, 2 * roundTripMillis);
        return !overdue && peer.lastAnswer.getRequestTimeMillis() == 0
                ? createEmptyEvidence(peerId)
                : peer.lastAnswer
                        .setOrganizationId(peerId)
                        .setRoundTripMillis(roundTripMillis)
                        .setOverdue(overdue)
                        .setLate(late)
                        .build();
    }

    private void applyAnswer(Message message, long height) {
        long requestMillis = message.body().getProbeAnswer().getRequestTimeMillis();
        Peer peer = peers.get(message.peerId());
        if (peer == null || !peer.unansweredMillis.contains(requestMillis)) {
            return; // The receiver logs InvalidMessage.
        }
        superseded.add(getEvidence(message.peerId()));
        peer.answerArrivalMillis = timeMillis;
        peer.unansweredMillis.headSet(requestMillis, true).clear();
        peer.outageMillisByProbe.keySet().retainAll(peer.unansweredMillis);
        if (requestMillis >= peer.roundTripEndMillis) {
            peer.previousRoundTripMillis = peer.roundTripMillis;
            peer.roundTripMillis = Long.MAX_VALUE;
            peer.roundTripEndMillis = timeMillis;
        }
        peer.roundTripMillis = Math.min(peer.roundTripMillis, timeMillis - requestMillis);
        peer.lastAnswer
                .setRequestTimeMillis(requestMillis)
                .setAnswerSequence(message.sequence())
                .setAnswerHeight(height);
    }
}
