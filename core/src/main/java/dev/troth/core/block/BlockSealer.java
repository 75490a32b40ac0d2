package dev.troth.core.block;

import com.google.protobuf.ByteString;
import dev.troth.core.digest.StateSumTracker;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.core.view.BlockOutput;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.stream.Outbox;
import dev.troth.ledger.stream.StreamHeads;
import dev.troth.proto.Block;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Federation;
import dev.troth.proto.KeySet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Computes each block's Merkle roots, header and checkpoint. Called serially, in height order. */
final class BlockSealer {
    /** Null before genesis. */
    private @Nullable ChainState state;

    /** Of the last checkpoint. Deferred, so that the thread that stores the rows normally does the encoding. */
    private Supplier<StateDigests> stateDigests;

    private final StateSumTracker sumTracker;

    /** Organizations are only ever added, so their count tells whether the stored federation is current. */
    private int storedOrganizationCount;

    BlockSealer(@Nullable ChainState loaded, StateReader store) {
        state = loaded;
        sumTracker = new StateSumTracker(store, loaded == null ? 0 : loaded.getHeight());
        boolean isChained = loaded != null && !loaded.getRules().has(Feature.WHOLE_STATE_DIGEST);
        var loadedDigests =
                new StateDigests(isChained ? ChainRows.readChainedDigest(store) : Hashes.ZERO, sumTracker.getDigest());
        stateDigests = () -> loadedDigests;
        storedOrganizationCount =
                loaded == null ? 0 : loaded.getInboxState().getFederation().getOrganizationsCount();
    }

    SealedBlock seal(ExecutedBlock executed) {
        Block block = executed.getBlock();
        ChainState previous = state != null ? state : ChainState.fromGenesis(block.getGenesis());
        if (executed.getHeight() != previous.getHeight() + 1) {
            throw new InvariantViolation(
                    "sealing height=" + executed.getHeight() + " after height=" + previous.getHeight());
        }
        BlockOutput output = executed.getOutput();
        Outbox.Extension outgoing = previous.getOutbox().append(output.outgoing(), block.getSaltSeed());
        BlockHeader header = createHeader(executed, previous, outgoing.getHeads());
        ByteString headerBytes = header.toByteString();

        List<Long> epochEndHeights = new ArrayList<>(previous.getEpochEndHeights());
        if (header.hasNextKeySet()) {
            epochEndHeights.add(header.getHeight());
        }
        ChainState next = new ChainState(
                header.getHeight(),
                header.getTimeMillis(),
                Rules.decode(header.getRulesVersion()),
                Hashes.hashHeader(headerBytes),
                header.hasNextKeySet() ? header.getNextKeySet() : previous.getKeySet(),
                epochEndHeights,
                executed.input.inboxState(),
                outgoing.getOutbox());
        state = next;
        Checkpoint checkpoint = block.getCheckpoint() ? createCheckpoint(next, output) : null;
        return new SealedBlock(executed, header, headerBytes, previous.getKeySet(), next, outgoing, checkpoint);
    }

    private BlockHeader createHeader(ExecutedBlock executed, ChainState previous, StreamHeads heads) {
        BlockOutput output = executed.getOutput();
        BlockHeader.Builder header = BlockHeader.newBuilder()
                .setFederationId(previous.getInboxState().getFederation().getId())
                .setOrganizationId(previous.getOrganizationId())
                .setKeyEpoch(previous.getKeySet().getEpoch())
                .setHeight(executed.getHeight())
                .setPreviousHash(previous.getHeaderHash())
                .setTimeMillis(output.timeMillis())
                .setRulesVersion(executed.getBlock().getRulesVersion())
                .setInputsHash(executed.input.inputsHash())
                .setEventsRoot(output.events()
                        .buildTree(executed.getBlock().getSaltSeed())
                        .getRoot())
                .setStreamsRoot(heads.getRoot());
        if (executed.getBlock().getCheckpoint()) {
            header.setStateDigest(stateDigests.get().selectDigest(Rules.decode(header.getRulesVersion())));
        }
        KeySet nextKeySet = output.nextKeySet();
        if (nextKeySet != null) {
            header.setNextKeySet(nextKeySet);
        }
        return header.build();
    }

    private Checkpoint createCheckpoint(ChainState chainState, BlockOutput output) {
        List<RowSource> sources = new ArrayList<>(output.changedState());
        sources.add(rows -> rows.accept(ChainRows.encodeChainState(chainState)));
        Federation federation = chainState.getInboxState().getFederation();
        if (federation.getOrganizationsCount() != storedOrganizationCount) {
            storedOrganizationCount = federation.getOrganizationsCount();
            sources.add(rows -> rows.accept(ChainRows.encodeFederation(federation)));
        }
        Checkpoint checkpoint =
                new Checkpoint(chainState.getHeight(), chainState.getRules(), stateDigests.get(), sumTracker, sources);
        stateDigests = checkpoint::getDigests;
        return checkpoint;
    }
}
