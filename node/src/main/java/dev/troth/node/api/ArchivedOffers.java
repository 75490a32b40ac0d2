package dev.troth.node.api;

import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.ledger.stream.Batches;
import dev.troth.node.replica.ReplicaService;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Event;
import dev.troth.proto.Offer;
import dev.troth.proto.Pledge;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Reads a pledge's offer from the block archive. The state does not keep the product that the offer named. */
final class ArchivedOffers {
    private final ReplicaService replica;
    private final Executor executor;

    ArchivedOffers(ReplicaService replica, Executor executor) {
        this.replica = replica;
        this.executor = executor;
    }

    /** Follows the resource's log backwards from its events at {@code height}. Each block is a task of its own. */
    CompletableFuture<Offer> readOffer(Pledge pledge, long height) {
        return CompletableFuture.completedFuture(height)
                .thenComposeAsync(
                        _ -> searchBlock(pledge, replica.getHistory().readBlock(height)),
                        replica.getHistory().selectExecutor(height, executor));
    }

    private CompletableFuture<Offer> searchBlock(Pledge pledge, ArchivedBlock block) {
        String name = Identifiers.getName(pledge.getId());
        List<Event> events = BlockEvents.fromArchive(block)
                .listResourceEvents(pledge.getTerms().getResource());
        if (events.stream()
                .map(Event::getEscrow)
                .noneMatch(event -> event.hasRecorded() && event.getPledgeName().equals(name))) {
            return readOffer(pledge, events.getFirst().getPreviousHeight());
        }
        return CompletableFuture.completedFuture(block.getOutgoingList().stream()
                .filter(outgoing -> outgoing.getReceiver().equals(Identifiers.getOrganizationId(pledge.getRoundId())))
                .flatMap(outgoing -> Batches.getMessages(outgoing.getBatch()).stream())
                .map(bytes -> Protobufs.parseTrusted(StreamMessage.parser(), bytes, "a sent message")
                        .getOffer())
                .filter(offer -> offer.getName().equals(name))
                .findFirst()
                .orElseThrow(
                        () -> new InvariantViolation("pledge " + pledge.getId() + " was recorded without an offer")));
    }
}
