package dev.troth.node.replica;

import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupLinks;
import dev.troth.node.group.GroupMessages;
import dev.troth.proto.CommandTraffic;
import dev.troth.proto.ForwardedBatches;
import dev.troth.proto.RefusedBatches;
import java.util.function.Consumer;

/** Carries commands from any replica's {@link CommandRouter} to the leader's proposer, and refusals back. Thread-safe. */
final class CommandForwarder {
    private final String replicaId;
    private final GroupLinks links;
    private final BlockProposer proposer;
    private final Consumer<RefusedBatches> onRefused;

    CommandForwarder(String replicaId, GroupLinks links, BlockProposer proposer, Consumer<RefusedBatches> onRefused) {
        this.replicaId = replicaId;
        this.links = links;
        this.proposer = proposer;
        this.onRefused = onRefused;
        GroupMessages.registerHandler(
                links, GroupChannel.COMMANDS, CommandTraffic.parser(), Runnable::run, this::onTraffic);
    }

    void forwardCommands(String leaderId, ForwardedBatches batches) {
        sendTraffic(leaderId, CommandTraffic.newBuilder().setForwarded(batches).build());
    }

    private void sendTraffic(String targetId, CommandTraffic traffic) {
        if (targetId.equals(replicaId)) {
            onTraffic(replicaId, traffic);
        } else {
            links.send(targetId, GroupChannel.COMMANDS, traffic.toByteString());
        }
    }

    private void onTraffic(String senderId, CommandTraffic traffic) {
        if (traffic.hasRefused()) {
            onRefused.accept(traffic.getRefused());
        } else if (!proposer.offerCommands(traffic.getForwarded())) {
            RefusedBatches refused = RefusedBatches.newBuilder()
                    .setOrigin(traffic.getForwarded().getOrigin())
                    .addAllRequestNumbers(traffic.getForwarded().getRequestNumbersList())
                    .build();
            sendTraffic(
                    senderId, CommandTraffic.newBuilder().setRefused(refused).build());
        }
    }
}
