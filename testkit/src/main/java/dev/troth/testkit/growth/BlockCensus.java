package dev.troth.testkit.growth;

import dev.troth.ledger.Protobufs;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Block;
import dev.troth.proto.MessageBatch;
import dev.troth.proto.Slice;
import dev.troth.proto.StreamMessage;
import dev.troth.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The blocks, slices and frames of a simulated federation in one interval. A block counts once, not on each replica. */
public final class BlockCensus {
    private final Map<BlockCause, Long> blockCounts = new EnumMap<>(BlockCause.class);
    private final Map<BlockCause, Long> sliceCounts = new EnumMap<>(BlockCause.class);
    private long groupFrameCount;
    private long peerFrameCount;

    private BlockCensus() {}

    /** Runs the simulation for {@code duration}. */
    static BlockCensus countInterval(Simulation simulation, GrowthFederation federation, Duration duration) {
        var census = new BlockCensus();
        List<Long> startHeights = federation.getHeights();
        simulation.getNetwork().setFrameInterceptor((sender, receiver, frame) -> {
            if (sender.getOrganizationId().equals(receiver.getOrganizationId())) {
                census.groupFrameCount++;
            } else {
                census.peerFrameCount++;
            }
            return List.of(frame);
        });
        simulation.runFor(duration);
        simulation.getNetwork().setFrameInterceptor((_, _, frame) -> List.of(frame));
        List<Long> endHeights = federation.getHeights();
        for (int index = 0; index < startHeights.size(); index++) {
            federation
                    .readBlocks(index, startHeights.get(index), endHeights.get(index))
                    .forEach(census::countBlock);
        }
        return census;
    }

    public Map<BlockCause, Long> getBlockCounts() {
        return blockCounts;
    }

    public Map<BlockCause, Long> getSliceCounts() {
        return sliceCounts;
    }

    public long getGroupFrameCount() {
        return groupFrameCount;
    }

    public long getPeerFrameCount() {
        return peerFrameCount;
    }

    private void countBlock(ArchivedBlock archived) {
        Block block = Protobufs.parseTrusted(Block.parser(), archived.getBlock(), "block");
        EnumSet<BlockCause> causes = EnumSet.of(BlockCause.OTHER_TIMER);
        for (Slice slice : block.getSlicesList()) {
            EnumSet<BlockCause> sliceCauses = EnumSet.noneOf(BlockCause.class);
            slice.getBatchesList().forEach(batch -> sliceCauses.addAll(classifyBatch(batch)));
            sliceCounts.merge(sliceCauses.iterator().next(), 1L, Long::sum);
            causes.addAll(sliceCauses);
        }
        block.getCommandBatchesList().stream()
                .flatMap(batch -> batch.getCommandsList().stream())
                .forEach(command -> causes.add(BlockCause.classifyCommand(command)));
        if (archived.getOutgoingList().stream()
                .flatMap(outgoing -> classifyBatch(outgoing.getBatch()).stream())
                .anyMatch(cause ->
                        cause.compareTo(BlockCause.CLOSING_TIMER) < 0 || cause == BlockCause.BYSTANDER_OUTCOME)) {
            causes.add(BlockCause.CLOSING_TIMER);
        }
        blockCounts.merge(causes.iterator().next(), 1L, Long::sum);
    }

    private static Set<BlockCause> classifyBatch(MessageBatch batch) {
        Set<BlockCause> causes = EnumSet.noneOf(BlockCause.class);
        int offset = 0;
        for (int size : batch.getMessageSizesList()) {
            causes.add(BlockCause.classifyMessage(Protobufs.parseTrusted(
                    StreamMessage.parser(), batch.getMessageBytes().substring(offset, offset + size), "message")));
            offset += size;
        }
        return causes;
    }
}
