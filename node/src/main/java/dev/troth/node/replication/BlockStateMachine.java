package dev.troth.node.replication;

import dev.troth.proto.KeySet;
import dev.troth.proto.RaftSnapshot;
import io.microraft.impl.state.RaftState;
import io.microraft.statemachine.StateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects committed blocks and key sets; it executes nothing. A snapshot omits only blocks that a majority has archived,
 * because a replica that installs it drops its own log. So a majority always holds each committed block, in a log or an archive.
 * It also keeps the blocks from {@link ReplicatedLog#setRetainedHeight}.
 */
final class BlockStateMachine implements StateMachine {
    private final CommittedBlocks blocks;
    private final LogStore store;
    private final FailureLatch failures;
    private final Supplier<RaftState> raftState;
    private final Consumer<KeySet> keySetListener;
    private final int batchBytes;
    private final List<KeySet> keySets = new ArrayList<>();

    BlockStateMachine(LocalLog local, Supplier<RaftState> raftState, Consumer<KeySet> keySetListener) {
        this.blocks = local.blocks();
        this.store = local.store();
        this.failures = local.failures();
        this.batchBytes = local.options().batchBytes();
        this.raftState = raftState;
        this.keySetListener = keySetListener;
    }

    /** Returns the latest committed key set, or null in epoch 0. */
    @Nullable
    KeySet getKeySet() {
        return keySets.isEmpty() ? null : keySets.getLast();
    }

    @Override
    public Object runOperation(long commitIndex, Object operation) {
        failures.run(() -> {
            if (operation instanceof LoggedBlock block) {
                blocks.append(block);
            } else if (operation instanceof KeySet keySet) {
                addKeySet(keySet);
            }
        });
        return commitIndex;
    }

    @Override
    public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {
        failures.run(() -> {
            RaftState state = raftState.get();
            long archivedHeight = Math.clamp(
                    blocks.computeDiscardableHeight(
                            Math.min(blocks.getLastArchivedHeight(), blocks.getMajorityArchivedHeight())),
                    store.getSnapshot().getArchivedHeight(),
                    blocks.getHeight());
            RaftSnapshot manifest = RaftSnapshot.newBuilder()
                    .setIndex(commitIndex)
                    .setTerm(state.log().getLogEntry(commitIndex).getTerm())
                    .setVotersIndex(state.committedGroupMembers().getLogIndex())
                    .setVoters(EntryCodec.encodeVoters(
                            state.committedGroupMembers().getVotingMembers()))
                    .setArchivedHeight(archivedHeight)
                    .setHeight(blocks.getHeight())
                    .addAllKeySets(keySets)
                    .build();
            store.saveSnapshot(manifest, false);
            SnapshotPart.split(manifest, blocks.discardUntil(archivedHeight), batchBytes)
                    .forEach(chunkConsumer);
        });
    }

    @Override
    public void installSnapshot(long commitIndex, List<Object> chunks) {
        failures.run(() -> {
            List<SnapshotPart> parts =
                    chunks.stream().map(SnapshotPart.class::cast).toList();
            RaftSnapshot manifest = parts.getFirst().manifest();
            // MicroRaft also installs the snapshot that it was restored with.
            if (commitIndex != store.getSnapshot().getIndex()) {
                store.saveSnapshot(manifest, true);
            }
            blocks.install(
                    manifest.getHeight(),
                    parts.stream().flatMap(part -> part.blocks().stream()).toList());
            manifest.getKeySetsList().forEach(this::addKeySet);
        });
    }

    @Override
    public Object getNewTermOperation() {
        return EntryCodec.NEW_TERM_OPERATION;
    }

    private void addKeySet(KeySet keySet) {
        if (keySets.isEmpty() || keySet.getEpoch() > keySets.getLast().getEpoch()) {
            keySets.add(keySet);
            keySetListener.accept(keySet);
        }
    }
}
