package dev.troth.core.machine;

import dev.troth.ledger.Protobufs;
import dev.troth.ledger.stream.Batches;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Block;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.MessageBatch;
import dev.troth.proto.StreamMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Derives freshness from the probes and answers in a home's blocks, without reading the evidence that the home logs. */
final class ProbeOracle {
    private static final long TOLERANCE_MILLIS = 1_000;
    private static final long INITIAL_ROUND_TRIP_MILLIS = 500;

    /** {@code unansweredMillis} is the time of the oldest unanswered probe, or {@code Long.MAX_VALUE}. */
    record PeerState(long answeredMillis, long arrivalMillis, long unansweredMillis, long roundTripMillis) {}

    /** The probes of {@code homeId} after one of its blocks. */
    record BlockState(String homeId, long height, long timeMillis, Map<String, PeerState> peers) {
        boolean isFresh(String organizationId, long readyMillis) {
            PeerState peer = peers.get(organizationId);
            return peer == null
                    ? organizationId.equals(homeId)
                    : peer.answeredMillis() >= readyMillis - Math.max(100, 2 * peer.roundTripMillis())
                            && timeMillis - Math.max(peer.arrivalMillis(), peer.unansweredMillis())
                                    <= Math.max(100, 2 * peer.roundTripMillis())
                            && timeMillis - peer.answeredMillis() <= peer.roundTripMillis() + TOLERANCE_MILLIS;
        }

        /** Counts block time. The home does not count its own outages, so it finds a peer overdue no earlier. */
        boolean mayBeOverdue(String organizationId) {
            PeerState peer = peers.get(organizationId);
            return peer != null && timeMillis - peer.unansweredMillis() > peer.roundTripMillis() + TOLERANCE_MILLIS;
        }
    }

    private static final class Peer {
        final TreeSet<Long> unansweredMillis = new TreeSet<>(List.of(Long.MAX_VALUE));
        long answeredMillis;
        long arrivalMillis;
        long lastRoundTripMillis = INITIAL_ROUND_TRIP_MILLIS;
        long previousRoundTripMillis = INITIAL_ROUND_TRIP_MILLIS;
        long roundTripEndMillis;

        void recordAnswer(long requestMillis, long timeMillis) {
            unansweredMillis.remove(requestMillis);
            answeredMillis = requestMillis;
            arrivalMillis = timeMillis;
            if (requestMillis >= roundTripEndMillis) {
                previousRoundTripMillis = lastRoundTripMillis;
                lastRoundTripMillis = Long.MAX_VALUE;
                roundTripEndMillis = timeMillis;
            }
            lastRoundTripMillis = Math.min(lastRoundTripMillis, timeMillis - requestMillis);
        }

        PeerState getState() {
            return new PeerState(
                    answeredMillis,
                    arrivalMillis,
                    unansweredMillis.first(),
                    Math.min(lastRoundTripMillis, previousRoundTripMillis));
        }
    }

    private ProbeOracle() {}

    /** Returns one state for each block, from height 1. */
    static List<BlockState> listBlockStates(TestOrganization home) {
        Map<String, Peer> peers = new HashMap<>();
        List<BlockState> states = new ArrayList<>();
        for (ArchivedBlock block : home.blocks.getLog().blocks()) {
            BlockHeader header = Protobufs.parseTrusted(
                    BlockHeader.parser(), block.getCertificate().getHeader(), "header");
            for (var slice : Protobufs.parseTrusted(Block.parser(), block.getBlock(), "block")
                    .getSlicesList()) {
                slice.getBatchesList().stream()
                        .flatMap(ProbeOracle::parseMessages)
                        .filter(StreamMessage::hasProbeAnswer)
                        .forEach(message -> peers.get(slice.getSender())
                                .recordAnswer(message.getProbeAnswer().getRequestTimeMillis(), header.getTimeMillis()));
            }
            for (var outgoing : block.getOutgoingList()) {
                if (parseMessages(outgoing.getBatch()).anyMatch(StreamMessage::hasProbe)) {
                    peers.computeIfAbsent(outgoing.getReceiver(), _ -> new Peer())
                            .unansweredMillis
                            .add(header.getTimeMillis());
                }
            }
            Map<String, PeerState> peerStates = new HashMap<>();
            peers.forEach((id, peer) -> peerStates.put(id, peer.getState()));
            states.add(new BlockState(home.id, header.getHeight(), header.getTimeMillis(), peerStates));
        }
        return states;
    }

    private static Stream<StreamMessage> parseMessages(MessageBatch batch) {
        return Batches.getMessages(batch).stream()
                .map(bytes -> Protobufs.parseTrusted(StreamMessage.parser(), bytes, "message"));
    }
}
