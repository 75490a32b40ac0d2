package dev.troth.testkit.simulation.federation;

import com.google.protobuf.ByteString;
import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.key.SigningKey;
import dev.troth.ledger.stream.Outbox;
import dev.troth.ledger.stream.OutgoingMessages;
import dev.troth.ledger.stream.Slices;
import dev.troth.node.runtime.Connection;
import dev.troth.node.runtime.Network;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.Federation;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.proto.Organization;
import dev.troth.proto.ReplicaSignature;
import dev.troth.proto.Slice;
import dev.troth.proto.StreamHeartbeat;
import dev.troth.proto.StreamRequest;
import dev.troth.proto.StreamResponse;
import dev.troth.testkit.simulation.Identities;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A member of the federation that runs no replica. It speaks the peer protocol, and sends well-signed nonsense,
 * forgeries, certificates under foreign keys, and two histories of the same stream.
 */
final class FaultyOrganization {
    static final String ID = "faulty";

    private static final int MEMBER_COUNT = 3;

    private final RunContext context;
    private final Choices choices;
    private final Supplier<List<String>> roundIds;
    private final List<SigningKey> keys;
    private final List<SigningKey> foreignKeys;
    private final Organization description;
    private final Map<String, List<Link>> chainsByReceiver = new HashMap<>();
    private long height;
    private boolean stopped;

    /** A slice with one message, and the outbox that follows it. */
    private record Link(Slice slice, Outbox outbox) {}

    FaultyOrganization(RunContext context, Supplier<List<String>> roundIds) {
        this.context = context;
        this.choices = context.createChoices();
        this.roundIds = roundIds;
        this.keys = generateKeys(choices);
        this.foreignKeys = generateKeys(choices);
        KeySet.Builder keySet = KeySet.newBuilder();
        for (SigningKey key : keys) {
            keySet.addMembers(Identities.createMember(ID, "replica-" + (keySet.getMembersCount() + 1), key));
        }
        this.description = Identities.createDescription(ID, keySet.build());
    }

    Organization getDescription() {
        return description;
    }

    void start(Federation federation) {
        for (Member member : description.getKeySet().getMembersList()) {
            Network network = context.getSimulation()
                    .addMachine(ID, member.getId(), member.getPeerAddress())
                    .start()
                    .getNetwork();
            network.setFederation(federation);
            network.listen(_ -> new RequestListener());
        }
    }

    /** Stops sending slices, so that the federation can become idle. */
    void stop() {
        stopped = true;
    }

    private void answerRequest(Connection connection, StreamRequest request) {
        connection.send(StreamResponse.newBuilder()
                .setSubscriptionId(request.getSubscriptionId())
                .setHeartbeat(StreamHeartbeat.newBuilder().setCurrent(true).setSentCount(request.getCursor() + 1))
                .build()
                .toByteString());
        if (choices.drawChance(0.05)) {
            connection.send(choices.drawBytes(choices.drawInt(0, 64)));
        } else if (request.getSender().equals(ID)) {
            Slice slice = drawSlice(request.getReceiver(), (int) request.getCursor());
            connection.send(SliceForgeries.encodeFrame(request.getSubscriptionId(), slice));
        }
    }

    /** A slice that must be rejected announces a round, so the checker would see its acceptance. */
    private Slice drawSlice(String receiver, int cursor) {
        List<Link> chain = chainsByReceiver.computeIfAbsent(receiver, _ -> new ArrayList<>());
        Outbox outbox = cursor == 0
                ? Outbox.create(ID, List.of())
                : chain.get(cursor - 1).outbox();
        ByteString announcement =
                InvalidMessages.createAnnouncement(context.getSimulation().getWallMillis());
        int kind = choices.drawInt(0, 9);
        context.incrementCounter("slice.from_faulty_organization");
        if (kind == 0) {
            return SliceForgeries.forgeSlice(
                    createLink(outbox, receiver, announcement, keys).slice(), choices);
        } else if (kind == 1) {
            return createLink(outbox, receiver, announcement, foreignKeys).slice();
        } else if (kind == 2 && cursor > 0) {
            Outbox fork = Outbox.create(ID, List.of());
            for (int sequence = 0; sequence < cursor; sequence++) {
                fork = createLink(fork, receiver, ByteString.EMPTY, List.of()).outbox();
            }
            return createLink(fork, receiver, announcement, keys).slice();
        }
        if (cursor == chain.size()) {
            chain.add(createLink(outbox, receiver, InvalidMessages.drawMessage(choices, roundIds.get()), keys));
        }
        return chain.get(cursor).slice();
    }

    private Link createLink(Outbox outbox, String receiver, ByteString message, List<SigningKey> signers) {
        long acknowledgedCount = choices.drawElement(List.of(0L, 0L, 3L, Long.MAX_VALUE, -1L));
        var messages = new OutgoingMessages(
                receiver, outbox.getSentCount(receiver), PackedBytes.copyOf(List.of(message)), acknowledgedCount, true);
        Outbox.Extension extension = outbox.append(List.of(messages), choices.drawBytes(32));
        ByteString header = BlockHeader.newBuilder()
                .setFederationId(SimulatedFederation.ID)
                .setOrganizationId(ID)
                .setHeight(++height)
                .setRulesVersion(context.getInitialRules().getVersion())
                .setStreamsRoot(extension.getHeads().getRoot())
                .build()
                .toByteString();
        Certificate.Builder certificate = Certificate.newBuilder().setHeader(header);
        for (SigningKey signer : signers) {
            certificate.addSignatures(ReplicaSignature.newBuilder()
                    .setMemberIndex(certificate.getSignaturesCount())
                    .setSignature(signer.signHeader(header)));
        }
        return new Link(
                Slices.build(ID, List.of(), receiver, extension.getHeads(), certificate.build(), List.of()),
                extension.getOutbox());
    }

    private static List<SigningKey> generateKeys(Choices choices) {
        return Stream.generate(() -> SigningKey.generate(choices.random()))
                .limit(MEMBER_COUNT)
                .toList();
    }

    private final class RequestListener implements Connection.Listener {
        @Override
        public void onFrame(Connection connection, ByteString frame) {
            StreamRequest request = Protobufs.parseTrusted(StreamRequest.parser(), frame, "a stream request");
            // The delay keeps a request and its answer from chasing each other at network speed.
            context.schedule(choices.drawDuration(10, 200), () -> {
                if (!stopped && !request.getCancel()) {
                    answerRequest(connection, request);
                }
            });
        }

        @Override
        public void onClosed(Connection connection) {}
    }
}
