package dev.troth.core.probe;

import com.google.protobuf.ByteString;
import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.Streams;
import dev.troth.proto.FreshnessCitation;
import dev.troth.proto.PeerFreshness;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Mutation;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The probes of a home whose decisions cite one statement of the block's evidence, in place of a copy each. Decisions follow
 * the block's answers, so the evidence does not change between them.
 */
public final class CitedFreshness implements Freshness {
    private final PeerProbes probes;
    private final EventLog log;
    private final Streams streams;

    // Of the last statement. Only the decisions of its own block read them.
    private final Map<String, Integer> indexByPeer = new HashMap<>();
    private long statementHeight;
    private long statementSequence;

    public CitedFreshness(PeerProbes probes, EventLog log, Streams streams) {
        this.probes = probes;
        this.log = log;
        this.streams = streams;
    }

    /** Returns the evidence that {@code citation} selects, or null if it selects an element that {@code statement} lacks. */
    public static @Nullable List<PeerFreshness> findCited(FreshnessCitation citation, StreamMessage statement) {
        BitSet indexes = BitSet.valueOf(citation.getPeers().asReadOnlyByteBuffer());
        return indexes.length() > statement.getFreshnessCount()
                ? null
                : indexes.stream().mapToObj(statement::getFreshness).toList();
    }

    @Override
    public String getHomeId() {
        return probes.getHomeId();
    }

    @Override
    public long getTimeMillis() {
        return probes.getTimeMillis();
    }

    @Override
    public @Nullable PeerFreshness findEvidence(String organizationId) {
        return probes.findEvidence(organizationId);
    }

    @Override
    public void addEvidence(RoundEvent.Builder event, BitSet owners, IntFunction<String> getOrganizationId) {
        if (!event.hasDecided()) {
            Freshness.super.addEvidence(event, owners, getOrganizationId);
            return;
        }
        BitSet cited = new BitSet();
        for (int owner = owners.nextSetBit(0); owner >= 0; owner = owners.nextSetBit(owner + 1)) {
            Integer index = findIndex(getOrganizationId.apply(owner));
            if (index != null) {
                cited.set(index);
            }
        }
        if (!cited.isEmpty()) {
            event.setCitedFreshness(FreshnessCitation.newBuilder()
                    .setSequence(statementSequence)
                    .setPeers(ByteString.copyFrom(cited.toByteArray())));
        }
    }

    /** Sends the block's statement when a peer is first cited. */
    private @Nullable Integer findIndex(String peerId) {
        boolean isCurrent =
                statementHeight == log.getHeight() || (Mutation.OLD_FRESHNESS_CITED.isActive() && statementHeight > 0);
        if (!isCurrent) {
            if (probes.findEvidence(peerId) == null) {
                return null;
            }
            sendStatement();
        }
        return indexByPeer.get(peerId);
    }

    private void sendStatement() {
        List<PeerFreshness> evidence = probes.createEvidence(probes.listProbedPeers());
        indexByPeer.clear();
        // Interned like the ids of an audience, so that a lookup compares references.
        evidence.forEach(peer -> indexByPeer.put(peer.getOrganizationId().intern(), indexByPeer.size()));
        statementHeight = log.getHeight();
        statementSequence = streams.getSentCount(getHomeId());
        StreamMessage statement =
                StreamMessage.newBuilder().addAllFreshness(evidence).build();
        streams.certifyStatement(output -> output.writeFields(statement));
    }
}
