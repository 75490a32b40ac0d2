package dev.troth.core.machine;

import com.google.protobuf.ByteString;
import dev.troth.checker.history.Observation;
import dev.troth.checker.history.ReplicaLog;
import dev.troth.core.rules.Rules;
import dev.troth.core.view.BlockOutput;
import dev.troth.core.view.IssuedEffect;
import dev.troth.core.view.IssuedWarning;
import dev.troth.ledger.stream.Batches;
import dev.troth.ledger.stream.Delivery;
import dev.troth.ledger.stream.OutgoingMessages;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Block;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.CommandBatch;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.MessageBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** One organization's blocks and feed in the form that the history checker reads, without hashes or signatures. */
final class RecordedBlocks {
    private final String organizationId;
    private final List<ArchivedBlock> blocks = new ArrayList<>();
    private final List<ListEffectsResponse> feedPages = new ArrayList<>();

    RecordedBlocks(String organizationId) {
        this.organizationId = organizationId;
    }

    void addBlock(
            Rules rules, long leaderTerm, List<Delivery> deliveries, List<CommandBatch> batches, BlockOutput output) {
        Block.Builder inputs = Block.newBuilder().setLeaderTerm(leaderTerm).addAllCommandBatches(batches);
        for (Delivery delivery : deliveries) {
            inputs.addSlicesBuilder()
                    .setSender(delivery.sender())
                    .setFirstSequence(delivery.firstSequence())
                    .addBatches(Batches.setMessages(MessageBatch.newBuilder(), delivery.messages()));
        }
        BlockHeader header = BlockHeader.newBuilder()
                .setOrganizationId(organizationId)
                .setHeight(blocks.size() + 1L)
                .setTimeMillis(output.timeMillis())
                .setRulesVersion(rules.getVersion())
                .build();
        ArchivedBlock.Builder block = ArchivedBlock.newBuilder()
                .setBlock(inputs.build().toByteString())
                .setCertificate(Certificate.newBuilder().setHeader(header.toByteString()))
                .setEvents(output.events().getBytes());
        for (OutgoingMessages batch : output.outgoing()) {
            block.addOutgoingBuilder()
                    .setReceiver(batch.receiver())
                    .setFirstSequence(batch.firstSequence())
                    .setBatch(Batches.setMessages(MessageBatch.newBuilder(), batch.messages()));
        }
        blocks.add(block.build());
        if (!output.effects().isEmpty()
                || !output.notices().isEmpty()
                || !output.warnings().isEmpty()) {
            feedPages.add(ListEffectsResponse.newBuilder()
                    .addAllEffects(
                            output.effects().stream().map(IssuedEffect::toProto).toList())
                    .addAllWarnings(output.warnings().stream()
                            .map(IssuedWarning::toProto)
                            .toList())
                    .addAllNotices(output.notices())
                    .build());
        }
    }

    int getBlockCount() {
        return blocks.size();
    }

    /** Alters the encoded events of the blocks from {@code firstIndex} on, to plant an error. */
    void replaceEvents(int firstIndex, UnaryOperator<ByteString> alterEvents) {
        blocks.subList(firstIndex, blocks.size())
                .replaceAll(block -> block.toBuilder()
                        .setEvents(alterEvents.apply(block.getEvents()))
                        .build());
    }

    ReplicaLog getLog() {
        return new ReplicaLog(organizationId, "machine", blocks);
    }

    Observation getFeed() {
        return new Observation.EffectFeedRead(
                organizationId, feedPages, Observation.EffectFeedRead.FINAL_HEIGHT, /* includesWarnings= */ true);
    }
}
