package dev.troth.audit.crosslog;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.core.block.SealedBlock;
import dev.troth.core.probe.Freshness;
import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.stream.Delivery;
import dev.troth.ledger.stream.OutgoingMessages;
import dev.troth.ledger.stream.SliceVerdict;
import dev.troth.proto.ProbeAnswer;
import dev.troth.proto.StreamMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The probes that one organization has sent and the answers that it has received, up to its latest block. It bounds the
 * freshness of each peer from the messages alone, because a home that waits logs no event.
 */
final class ProbeLog {
    /** A probe and its answer are shorter, and most other messages are longer and need no parsing. */
    private static final int MAX_MESSAGE_BYTES = 16;

    private static final long INITIAL_ROUND_TRIP_MILLIS = 500;

    /** The running clock counts a longer gap between two blocks as {@link #COUNTED_GAP_MILLIS}. */
    private static final long MAX_CONTINUOUS_GAP_MILLIS = 1_000;

    private static final long COUNTED_GAP_MILLIS = 250;

    private static final class Peer {
        /** The running time of each unanswered probe, by its block time. */
        final NavigableMap<Long, Long> unanswered = new TreeMap<>();

        long answeredRequestMillis;
        long answerArrivalMillis;
        /** The last one. The rules use no longer one. */
        long roundTripMillis = INITIAL_ROUND_TRIP_MILLIS;
    }

    private final Map<String, Peer> peers = new HashMap<>();
    private long timeMillis;
    private long leaderTerm;
    private boolean wasBehindStall;

    /** It advances no faster than the running clock of the rules. */
    private long runningMillis;

    void addBlock(SealedBlock block) {
        advanceTime(block);
        for (SliceVerdict verdict : block.getSliceVerdicts()) {
            if (verdict instanceof SliceVerdict.Accepted(Delivery delivery, var _)) {
                forEachShortMessage(delivery.messages(), message -> addAnswer(delivery.sender(), message));
            }
        }
        for (OutgoingMessages outgoing : block.getOutput().outgoing()) {
            forEachShortMessage(outgoing.messages(), message -> {
                if (message.hasProbe()) {
                    peers.computeIfAbsent(outgoing.receiver(), _ -> new Peer())
                            .unanswered
                            .put(message.getProbe().getTimeMillis(), runningMillis);
                }
            });
        }
    }

    long getTimeMillis() {
        return timeMillis;
    }

    /** Returns false if {@code peerId} is certainly not overdue. */
    boolean mayBeOverdue(String peerId) {
        Peer peer = peers.get(peerId);
        return peer != null
                && !peer.unanswered.isEmpty()
                && timeMillis - peer.unanswered.firstKey() > Freshness.TOLERANCE_MILLIS;
    }

    /** Returns false if {@code peerId} owes no answer, is certainly fresh, or is certainly overdue. */
    boolean mayBecomeFresh(String peerId) {
        Peer peer = peers.get(peerId);
        Map.Entry<Long, Long> oldest = peer == null ? null : peer.unanswered.firstEntry();
        if (peer == null || oldest == null) {
            return false;
        }
        boolean isFresh =
                timeMillis - Math.max(oldest.getKey(), peer.answerArrivalMillis) <= Freshness.MIN_AGE_LIMIT_MILLIS
                        && timeMillis - peer.answeredRequestMillis <= Freshness.TOLERANCE_MILLIS;
        return !isFresh && runningMillis - oldest.getValue() <= peer.roundTripMillis + Freshness.TOLERANCE_MILLIS;
    }

    private void advanceTime(SealedBlock block) {
        long gapMillis = block.getOutput().timeMillis() - timeMillis;
        boolean isBehindStall = block.getBlock().getBehindStall();
        boolean isContinuous = gapMillis <= MAX_CONTINUOUS_GAP_MILLIS
                && !wasBehindStall
                && block.getBlock().getLeaderTerm() == leaderTerm;
        if (!isBehindStall) {
            runningMillis += isContinuous ? gapMillis : Math.min(gapMillis, COUNTED_GAP_MILLIS);
        }
        timeMillis += gapMillis;
        leaderTerm = block.getBlock().getLeaderTerm();
        wasBehindStall = isBehindStall;
    }

    /** An answer also stands for those to earlier probes. One with any other field may have been rejected. */
    private void addAnswer(String senderId, StreamMessage message) {
        Peer peer = peers.get(senderId);
        long requestMillis = message.getProbeAnswer().getRequestTimeMillis();
        if (peer != null
                && peer.unanswered.containsKey(requestMillis)
                && message.equals(StreamMessage.newBuilder()
                        .setProbeAnswer(ProbeAnswer.newBuilder().setRequestTimeMillis(requestMillis))
                        .build())) {
            peer.unanswered.headMap(requestMillis, /* inclusive= */ true).clear();
            peer.answeredRequestMillis = requestMillis;
            peer.answerArrivalMillis = timeMillis;
            peer.roundTripMillis = timeMillis - requestMillis;
        }
    }

    /** Skips a message that is malformed or needlessly long, as its receiver does. */
    private static void forEachShortMessage(PackedBytes messages, Consumer<StreamMessage> action) {
        for (int index = 0; index < messages.size(); index++) {
            if (messages.getLength(index) <= MAX_MESSAGE_BYTES) {
                try {
                    StreamMessage message = StreamMessage.parseFrom(messages.get(index));
                    if (message.getSerializedSize() == messages.getLength(index)) {
                        action.accept(message);
                    }
                } catch (InvalidProtocolBufferException _) {
                    // The receiver has logged it as an InvalidMessage.
                }
            }
        }
    }
}
