package dev.troth.core.block;

import com.google.protobuf.ByteString;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.view.BlockOutput;
import dev.troth.core.view.ClosingBacklog;
import dev.troth.core.view.RoundChanges;
import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.stream.OutgoingMessages;
import dev.troth.proto.Block;
import dev.troth.proto.Federation;
import dev.troth.proto.Genesis;
import dev.troth.proto.KeySet;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** The real inbox and sealing stages of one organization, with a test's messages in place of the state machine's. */
public final class ScriptedChain {
    private final Genesis genesis;
    private final BlockVerifier verifier = new BlockVerifier(null, new MemoryStateStore());
    private final BlockSealer sealer = new BlockSealer(null, new MemoryStateStore());
    private ChainState state;

    public ScriptedChain(Federation federation, String organizationId) {
        genesis = Genesis.newBuilder()
                .setFederation(federation)
                .setOrganizationId(organizationId)
                .build();
        state = ChainState.fromGenesis(genesis);
    }

    public ChainState getState() {
        return state;
    }

    /** Seals the next block, with one batch for each entry of {@code messagesByReceiver}. */
    public SealedBlock appendBlock(
            Block.Builder block,
            SortedMap<String, List<ByteString>> messagesByReceiver,
            boolean urgent,
            @Nullable KeySet nextKeySet) {
        if (state.getHeight() == 0) {
            block.setGenesis(genesis);
        }
        block.setRulesVersion(state.getRules().getVersion()).setSaltSeed(Hashes.sha256(state.getHeaderHash()));
        VerifiedBlock verified =
                verifier.verify(state.getHeight() + 1, block.build().toByteString());
        List<OutgoingMessages> outgoing = new ArrayList<>();
        messagesByReceiver.forEach((receiver, messages) -> outgoing.add(new OutgoingMessages(
                receiver,
                state.getSentCount(receiver),
                PackedBytes.copyOf(messages),
                verified.inboxState().getReceivedCount(receiver),
                urgent)));
        var output = new BlockOutput(
                block.getTimeMillis(),
                List.of(),
                new BlockEvents(ByteString.EMPTY, verified.height(), block.getTimeMillis()),
                outgoing,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                RoundChanges.NONE,
                List.of(),
                Long.MAX_VALUE,
                /* commonDeadlineMillis= */ 0,
                ClosingBacklog.NONE,
                List.of(),
                nextKeySet,
                /* chargedBytes= */ 0,
                /* offerWindowBytes= */ 0,
                /* remainingBudgetBytes= */ Long.MAX_VALUE,
                List.of());
        SealedBlock sealed = sealer.seal(new ExecutedBlock(verified, output));
        state = sealed.getChainState();
        return sealed;
    }
}
