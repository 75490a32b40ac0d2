package dev.troth.core.block;

import com.google.protobuf.ByteString;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.KeySets;
import dev.troth.ledger.stream.InboxState;
import dev.troth.ledger.stream.Outbox;
import dev.troth.proto.Federation;
import dev.troth.proto.Genesis;
import dev.troth.proto.KeySet;
import dev.troth.proto.StoredChainState;
import java.util.List;

/** An organization's log position, keys and stream cursors at the end of one block. Immutable. */
public final class ChainState {
    private final long height;
    private final long timeMillis;
    private final Rules rules;
    private final ByteString headerHash;
    private final KeySet keySet;
    private final List<Long> epochEndHeights;
    private final InboxState inboxState;
    private final Outbox outbox;

    ChainState(
            long height,
            long timeMillis,
            Rules rules,
            ByteString headerHash,
            KeySet keySet,
            List<Long> epochEndHeights,
            InboxState inboxState,
            Outbox outbox) {
        this.height = height;
        this.timeMillis = timeMillis;
        this.rules = rules;
        this.headerHash = headerHash;
        this.keySet = keySet;
        this.epochEndHeights = List.copyOf(epochEndHeights);
        this.inboxState = inboxState;
        this.outbox = outbox;
    }

    /** Returns the state at height 0. */
    static ChainState fromGenesis(Genesis genesis) {
        String organizationId = genesis.getOrganizationId();
        KeySet keySet = KeySets.findInitialKeySet(genesis.getFederation(), organizationId);
        if (keySet == null) {
            throw new InvariantViolation(
                    "the federation in the first block has no organization \"" + organizationId + "\"");
        }
        return new ChainState(
                0,
                0,
                Rules.decode(genesis.getFederation().getRulesVersion(), "the federation in the first block"),
                Hashes.ZERO,
                keySet,
                List.of(),
                InboxState.create(genesis.getFederation(), organizationId),
                Outbox.create(organizationId, List.of()));
    }

    static ChainState fromProto(StoredChainState stored, Federation federation) {
        return new ChainState(
                stored.getHeight(),
                stored.getTimeMillis(),
                Rules.decode(stored.getRulesVersion()),
                stored.getHeaderHash(),
                stored.getKeySet(),
                stored.getEpochEndHeightsList(),
                InboxState.restore(federation, stored.getOrganizationId(), stored.getInboundList()),
                Outbox.create(stored.getOrganizationId(), stored.getOutgoingList()));
    }

    /** Omits the federation, which is large and rarely changes. */
    StoredChainState toProto() {
        return StoredChainState.newBuilder()
                .setOrganizationId(getOrganizationId())
                .setHeight(height)
                .setTimeMillis(timeMillis)
                .setRulesVersion(rules.encode())
                .setHeaderHash(headerHash)
                .setKeySet(keySet)
                .addAllEpochEndHeights(epochEndHeights)
                .addAllOutgoing(outbox.getHeads())
                .addAllInbound(inboxState.getStreams())
                .build();
    }

    public String getOrganizationId() {
        return inboxState.getOrganizationId();
    }

    public long getHeight() {
        return height;
    }

    public long getTimeMillis() {
        return timeMillis;
    }

    /** Returns the rules of the block. No later block has an older version. */
    public Rules getRules() {
        return rules;
    }

    /** Returns {@link Hashes#hashHeader} of the block's header, which is the next header's {@code previous_hash}. */
    public ByteString getHeaderHash() {
        return headerHash;
    }

    public InboxState getInboxState() {
        return inboxState;
    }

    /** Returns the keys that certify the next block. */
    public KeySet getKeySet() {
        return keySet;
    }

    /** Returns the height of the last block of each ended key epoch, from epoch 0. */
    public List<Long> getEpochEndHeights() {
        return epochEndHeights;
    }

    public long getSentCount(String receiver) {
        return outbox.getSentCount(receiver);
    }

    public ByteString getChainHash(String receiver) {
        return outbox.getChainHash(receiver);
    }

    Outbox getOutbox() {
        return outbox;
    }
}
