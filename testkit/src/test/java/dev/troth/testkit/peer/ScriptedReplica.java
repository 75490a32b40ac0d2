package dev.troth.testkit.peer;

import com.google.protobuf.ByteString;
import dev.troth.core.block.ChainState;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupLinks;
import dev.troth.node.history.BlockHistory;
import dev.troth.node.peer.PeerStreams;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Certificate;
import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiErrors;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Runs the real {@link PeerStreams} on a simulated machine, and feeds it the blocks of a {@link ScriptedGroup}. */
final class ScriptedReplica implements GroupLinks, BlockHistory {
    private static final Duration STEP_INTERVAL = Duration.ofMillis(5);
    static final int CHECKPOINT_INTERVAL_BLOCKS = 50;

    final SimulatedMachine machine;
    final List<Throwable> haltCauses = new ArrayList<>();
    /** Cut off from its own group only: it gets no block and no group message. */
    boolean isolatedFromGroup;

    /** It hears its group but publishes no block, as with a stalled disk. */
    boolean stalled;

    /** Reading this height fails as a damaged block does. */
    long damagedHeight;

    BooleanSupplier dropsTunnelFrame = () -> false;
    long archiveReadCount;
    PeerStreams streams;

    private final ScriptedGroup group;
    private MemoryStateStore store = new MemoryStateStore();
    private Environment environment;
    private final Map<GroupChannel, Receiver> groupReceivers = new EnumMap<>(GroupChannel.class);
    private int height;
    private int checkpointHeight;
    private boolean receiving;

    ScriptedReplica(ScriptedGroup group, SimulatedMachine machine) {
        this.group = group;
        this.machine = machine;
    }

    /** Starts from the last checkpoint, as a restarted process does. */
    void start() {
        environment = machine.start();
        height = checkpointHeight;
        receiving = false;
        streams = new PeerStreams(
                environment, group.id, machine.getReplicaId(), group.federation, this, this, store, group::listKeys);
        environment.getNetwork().setFederation(group.getFederation());
        streams.setContacts(group.contacts);
        streams.start();
        environment.getNetwork().listen(streams::accept);
        environment.createExecutor("replica").repeat(STEP_INTERVAL, this::step);
    }

    void discardCheckpoint() {
        store = new MemoryStateStore();
        checkpointHeight = 0;
    }

    int countStoredRows() {
        return store.scan(new byte[] {0}, new byte[] {-1}, Integer.MAX_VALUE).size();
    }

    @Override
    public void register(GroupChannel channel, Receiver receiver) {
        groupReceivers.put(channel, receiver);
    }

    @Override
    public void send(String replicaId, GroupChannel channel, ByteString message) {
        if (channel == GroupChannel.PEER_TUNNEL && dropsTunnelFrame.getAsBoolean()) {
            return;
        }
        for (ScriptedReplica other : group.replicas) {
            if (other.machine.getReplicaId().equals(replicaId) && !isolatedFromGroup && !other.isolatedFromGroup) {
                other.machine.execute(() -> other.groupReceivers.get(channel).receive(machine.getReplicaId(), message));
            }
        }
    }

    @Override
    public void broadcast(GroupChannel channel, ByteString message) {
        group.replicas.stream()
                .filter(other -> !other.equals(this))
                .forEach(other -> send(other.machine.getReplicaId(), channel, message));
    }

    @Override
    public long getDurableHeight() {
        return getCertifiedHeight();
    }

    @Override
    public long getCertifiedHeight() {
        return height;
    }

    @Override
    public @Nullable ChainState getChainState() {
        return height == 0 ? null : group.blocks.get(height - 1).sealed().getChainState();
    }

    @Override
    public ArchivedBlock readBlock(long blockHeight) {
        archiveReadCount++;
        if (blockHeight == damagedHeight) {
            throw ApiErrors.createException(ErrorCode.ERROR_CODE_UNAVAILABLE, "block " + blockHeight + " is damaged");
        }
        return group.blocks.get((int) blockHeight - 1).archived();
    }

    @Override
    public List<Certificate> getKeyHistory(String organizationId) {
        return height == 0
                ? List.of()
                : getChainState().getEpochEndHeights().stream()
                        .map(end -> group.blocks.get(end.intValue() - 1).certificate())
                        .toList();
    }

    private void step() {
        if (!isolatedFromGroup && !stalled) {
            publishBlocks();
        }
        boolean isLeader = equals(group.leader);
        if (isLeader && !receiving) {
            streams.startReceiving(group.getState().getInboxState(), (_, _) -> {});
        } else if (!isLeader && receiving) {
            streams.stopReceiving();
        }
        receiving = isLeader;
        if (group.acceptsSlices && streams.hasSlices()) {
            group.appendSlices(streams.takeSlices(group.maxBlockBytes));
        }
    }

    private void publishBlocks() {
        while (height < group.blocks.size()) {
            streams.onCertified(group.blocks.get(height++));
            environment.getNetwork().setFederation(group.getFederation());
            if (height % CHECKPOINT_INTERVAL_BLOCKS == 0) {
                List<EncodedRow> rows = new ArrayList<>();
                streams.captureChanges().encodeRows(rows::add);
                store.write(rows);
                streams.onStored(height);
                checkpointHeight = height;
            }
        }
    }
}
