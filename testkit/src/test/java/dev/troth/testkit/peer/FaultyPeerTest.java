package dev.troth.testkit.peer;

import static dev.troth.testkit.peer.ScriptedFederation.parseResponse;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.ledger.key.SigningKey;
import dev.troth.node.runtime.Connection;
import dev.troth.node.runtime.Network;
import dev.troth.proto.Certificate;
import dev.troth.proto.RelayAuthorization;
import dev.troth.proto.RelayGrant;
import dev.troth.proto.StreamRequest;
import dev.troth.proto.StreamResponse;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FaultyPeerTest {
    /** Any 32 bytes that are not a point of small order are an X25519 public key. */
    private static final ByteString ENCRYPTION_KEY = ByteString.copyFromUtf8("k".repeat(32));

    private final ScriptedFederation federation = new ScriptedFederation(3, 4);
    private final ScriptedGroup sender = federation.groups.get(0);
    private final ScriptedGroup receiver = federation.groups.get(1);
    private final ScriptedGroup third = federation.groups.get(2);

    /** In https://github.com/cosmos/ibc-go/issues/1021, a proof that failed verification left a channel unusable. */
    @Test
    void takesTheStreamFromAnotherReplicaWhenOneAltersSlices() {
        SimulatedMachine server =
                federation.findServingReplicas(sender, receiver).getFirst().machine;
        federation.network.setFrameInterceptor(
                (from, _, frame) -> List.of(from.equals(server) ? alterSlice(frame) : frame));

        sender.sendMessage(receiver);

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isBetween(60L, 300L);
    }

    @Test
    void keepsOtherStreamsFlowingWhileAPeerSendsOnlyInvalidSlices() {
        federation.network.setFrameInterceptor(
                (from, _, frame) -> List.of(from.getOrganizationId().equals(sender.id) ? alterSlice(frame) : frame));
        sender.sendMessage(receiver);

        for (int index = 0; index < 20; index++) {
            federation.runForMillis(300);
            third.sendMessage(receiver);
            assertThat(federation.awaitDeliveryMillis(third, receiver)).isLessThan(150);
        }
        assertThat(receiver.getReceivedMessages(sender)).isEmpty();
    }

    @Test
    void reportsBothSidesAsUnreachableWhileEverySliceIsRejected() {
        federation.network.setFrameInterceptor(
                (from, _, frame) -> List.of(from.getOrganizationId().equals(sender.id) ? alterSlice(frame) : frame));
        federation.network.partition(third.listMachines(), sender.listMachines());
        federation.network.partition(federation.groups.get(3).listMachines(), sender.listMachines());
        sender.sendMessage(receiver);

        federation.runForMillis(18_000);

        assertThat(receiver.leader.streams.isReachable(sender.id)).isFalse();
        assertThat(sender.leader.streams.isReachable(receiver.id)).isFalse();
        assertThat(third.leader.streams.isReachable(receiver.id)).isTrue();

        federation.network.setFrameInterceptor((_, _, frame) -> List.of(frame));
        federation.awaitDeliveryMillis(sender, receiver);
        federation.runForMillis(1_500);

        assertThat(receiver.leader.streams.isReachable(sender.id)).isTrue();
        assertThat(sender.leader.streams.isReachable(receiver.id)).isTrue();
    }

    /** The relay's own stream shares the link, and some of its frames are incomplete at a tick. */
    @ParameterizedTest
    @ValueSource(ints = {100, 20_000})
    void reportsARelayedSenderThatLacksMessagesAsUnreachable(int relayMessageBytes) {
        relaySenderOverNarrowLink(2_000_000);
        clearSentCountsOfSender();

        for (int index = 0; index < 10; index++) {
            third.sendBatch(receiver, 1, relayMessageBytes, true);
            federation.runForMillis(2_030);
        }

        assertThat(receiver.leader.streams.isReachable(sender.id)).isFalse();
        assertThat(receiver.leader.streams.isReachable(third.id)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {256_000, 2_000_000})
    void reportsARelayedSenderThatLacksMessagesBehindASaturatedLink(int bitsPerSecond) {
        relaySenderOverNarrowLink(bitsPerSecond);
        clearSentCountsOfSender();

        assertThat(recordReachabilityOnSaturatedLink(bitsPerSecond).subList(30, 60))
                .containsOnly(false);
    }

    @ParameterizedTest
    @ValueSource(ints = {256_000, 2_000_000})
    void reportsARelayedSenderThatIsCutOffBehindASaturatedLink(int bitsPerSecond) {
        relaySenderOverNarrowLink(bitsPerSecond);
        federation.network.isolate(sender.listMachines());

        assertThat(recordReachabilityOnSaturatedLink(bitsPerSecond).subList(30, 60))
                .containsOnly(false);
    }

    @ParameterizedTest
    @ValueSource(ints = {256_000, 2_000_000})
    void keepsAHealthyRelayedSenderReachableBehindASaturatedLink(int bitsPerSecond) {
        relaySenderOverNarrowLink(bitsPerSecond);
        sender.sendMessage(receiver);

        assertThat(recordReachabilityOnSaturatedLink(bitsPerSecond)).containsOnly(true);
    }

    private void relaySenderOverNarrowLink(int bitsPerSecond) {
        federation.network.partition(sender.listMachines(), receiver.listMachines());
        federation.network.partition(
                sender.listMachines(), federation.groups.get(3).listMachines());
        federation.network.limitBandwidth(receiver.listMachines(), bitsPerSecond);
        sender.sendMessage(receiver);
        federation.awaitDeliveryMillis(sender, receiver);
        federation.runForMillis(3_000);
        assertThat(receiver.leader.streams.isReachable(sender.id)).isTrue();
    }

    private void clearSentCountsOfSender() {
        federation.network.setFrameInterceptor((from, _, frame) ->
                List.of(from.getOrganizationId().equals(sender.id) ? clearSentCount(frame) : frame));
    }

    /** Returns the sender's reachability at each of 60 seconds, in which the relay sends 110% of {@code bitsPerSecond}. */
    private List<Boolean> recordReachabilityOnSaturatedLink(int bitsPerSecond) {
        List<Boolean> samples = new ArrayList<>();
        for (int second = 0; second < 60; second++) {
            third.sendBatch(receiver, 11, bitsPerSecond / 80, true);
            federation.runForMillis(1_000);
            samples.add(receiver.leader.streams.isReachable(sender.id));
        }
        return samples;
    }

    @Test
    void replacesARelayThatForwardsHeartbeatsButWithholdsSlices() {
        federation.network.partition(sender.listMachines(), receiver.listMachines());
        sender.sendMessage(receiver);
        federation.awaitDeliveryMillis(sender, receiver);
        federation.runForMillis(1_100);
        String relayId = receiver.getPeerStatus(0, sender).getRelayId();
        federation.network.setFrameInterceptor((from, _, frame) -> from.getOrganizationId()
                                .equals(relayId)
                        && parseResponse(parseResponse(frame).getRelayed().getResponse())
                                .hasEncryptedFragment()
                ? List.of()
                : List.of(frame));

        sender.sendMessage(receiver);

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isBetween(500L, 4_000L);
    }

    @Test
    void asksAnotherReplicaOfTheOnlyRelayIfOneForwardsNothingButHeartbeats() {
        var small = new ScriptedFederation(5, 3);
        ScriptedGroup destination = small.groups.getFirst();
        ScriptedGroup source = small.groups.getLast();
        ScriptedReplica relay =
                small.findServingReplicas(small.groups.get(1), destination).getFirst();
        small.network.partition(source.listMachines(), destination.listMachines());
        small.network.setFrameInterceptor((from, _, frame) -> from.equals(relay.machine)
                        && parseResponse(parseResponse(frame).getRelayed().getResponse())
                                .hasEncryptedFragment()
                ? List.of()
                : List.of(frame));

        source.sendMessage(destination);

        assertThat(small.awaitDeliveryMillis(source, destination)).isBetween(3_000L, 6_000L);
    }

    @Test
    void servesAStreamToAThirdOrganizationOnlyWithTheReceiversGrant() {
        sender.sendMessage(receiver);
        federation.awaitDeliveryMillis(sender, receiver);
        SigningKey receiverKey = receiver.listKeys().getFirst();
        SimulatedMachine machine = federation.simulation.addMachine(third.id, "replica-9", "reader:7000");
        Network network = machine.start().getNetwork();
        network.setFederation(federation.definition);

        assertThat(countFragments(network, RelayAuthorization.getDefaultInstance()))
                .isZero();
        assertThat(countFragments(network, signGrant(third.listKeys().getFirst(), third.id, 0)))
                .isZero();
        assertThat(countFragments(network, signGrant(receiverKey, "org-3", 0))).isZero();
        assertThat(countFragments(network, signGrant(receiverKey, third.id, 1))).isZero();
        assertThat(countFragments(network, signGrant(receiverKey, third.id, 0))).isOne();

        receiver.rotateKeys();
        federation.awaitDeliveryMillis(receiver, sender);
        federation.runForMillis(20);
        assertThat(countFragments(network, signGrant(receiverKey, third.id, 0)))
                .as("with a retired key")
                .isZero();
    }

    @Test
    void servesARelayNothingWithoutAUsableEncryptionKeyThatTheReceiverSigned() {
        sender.sendMessage(receiver);
        federation.awaitDeliveryMillis(sender, receiver);
        SigningKey key = receiver.listKeys().getFirst();
        Network network = federation
                .simulation
                .addMachine(third.id, "replica-9", "reader:7000")
                .start()
                .getNetwork();
        network.setFederation(federation.definition);
        RelayAuthorization valid = signGrant(key, third.id, 0);

        assertThat(countFragments(network, valid)).isOne();
        assertThat(countFragments(network, signGrant(key, third.id, 0, ByteString.EMPTY)))
                .as("as release 0.1.0 signs it")
                .isZero();
        assertThat(countFragments(
                        network, valid.toBuilder().clearEncryptionKey().build()))
                .as("with the key removed")
                .isZero();
        assertThat(countFragments(
                        network,
                        valid.toBuilder()
                                .setEncryptionKey(ByteString.copyFromUtf8("r".repeat(32)))
                                .build()))
                .as("with the relay's key")
                .isZero();
        assertThat(countFragments(network, signGrant(key, third.id, 0, ByteString.copyFrom(new byte[32]))))
                .as("with a point of small order")
                .isZero();
        assertThat(countFragments(network, signGrant(key, third.id, 0, ENCRYPTION_KEY.substring(1))))
                .as("with 31 bytes")
                .isZero();
    }

    @Test
    void haltsAnOrganizationThatLostCertifiedBlocks() {
        IntStream.range(0, 5).forEach(_ -> sender.sendMessage(receiver));
        federation.awaitDeliveryMillis(sender, receiver);

        restartSenderWithAnEmptyLog();
        federation.runForMillis(3_000);

        List<Throwable> causes = sender.replicas.stream()
                .flatMap(replica -> replica.haltCauses.stream())
                .toList();
        assertThat(causes)
                .as("a majority halts, so no further block is certified")
                .hasSizeGreaterThanOrEqualTo(2)
                .allMatch(cause -> cause.getMessage().contains("org-1 holds a certificate of org-0 for height 6"));
    }

    @Test
    void doesNotHaltAReplicaThatOnlyLags() {
        sender.replicas.getLast().isolatedFromGroup = true;
        federation.runForMillis(100);
        sender.sendMessage(receiver);
        federation.awaitDeliveryMillis(sender, receiver);
        Certificate later = sender.blocks.getLast().certificate();
        Network network = federation
                .simulation
                .addMachine(receiver.id, "replica-9", "reader:7000")
                .start()
                .getNetwork();
        network.setFederation(federation.definition);

        sendRequest(network, sender.replicas.getLast(), createRequest().setDisputedCertificate(later));

        assertThat(sender.replicas.getLast().machine.isRunning()).isTrue();
    }

    @Test
    void keepsConflictingCertificatesOnEveryReplicaAcrossARestart() {
        sender.sendMessage(receiver);
        federation.awaitDeliveryMillis(sender, receiver);
        Certificate original = sender.blocks.getLast().certificate();

        restartSenderWithAnEmptyLog();
        sender.sendBatch(receiver, 3, 16, true);
        federation.runForMillis(3_000);
        for (ScriptedReplica replica : receiver.replicas) {
            replica.machine.losePower();
            replica.start();
        }

        assertThat(receiver.getReceivedMessages(sender)).hasSize(1);
        assertThat(sender.replicas).anyMatch(replica -> !replica.haltCauses.isEmpty());
        for (int index = 0; index < 3; index++) {
            assertThat(receiver.getPeerStatus(index, sender).getConflictsList())
                    .singleElement()
                    .matches(conflict -> conflict.getFirst().equals(original)
                            && conflict.getSecond()
                                    .equals(sender.blocks.getLast().certificate()));
        }
    }

    @Test
    void keepsEvidenceButDoesNotHaltForAHeaderThatOnlyRetiredKeysSigned() {
        sender.rotateKeys();
        federation.awaitDeliveryMillis(sender, receiver);
        ByteString header = sender.blocks.getFirst().sealed().getHeader().toBuilder()
                .setTimeMillis(1)
                .build()
                .toByteString();
        Certificate.Builder certificate = Certificate.newBuilder().setHeader(header);
        for (int index = 0; index < 2; index++) {
            certificate
                    .addSignaturesBuilder()
                    .setMemberIndex(index)
                    .setSignature(sender.listKeys().get(index).signHeader(header));
        }
        Network network = federation
                .simulation
                .addMachine(receiver.id, "replica-9", "reader:7000")
                .start()
                .getNetwork();
        network.setFederation(federation.definition);
        sender.leader.machine.setHaltHandler(sender.leader.haltCauses::add);

        sendRequest(network, sender.leader, createRequest().setDisputedCertificate(certificate));
        assertThat(sender.leader.haltCauses).isEmpty();
        sender.leader.machine.crash();
        sender.leader.start();
        federation.runForMillis(500);

        assertThat(sender.leader.haltCauses).isEmpty();
        assertThat(sender.getPeerStatus(0, receiver).getConflictsList()).hasSize(1);
    }

    @Test
    void haltsAgainAfterARestartWhileThePeerIsUnreachable() {
        sender.sendMessage(receiver);
        federation.awaitDeliveryMillis(sender, receiver);
        restartSenderWithAnEmptyLog();
        federation.runForMillis(3_000);
        List<ScriptedReplica> halted = sender.replicas.stream()
                .filter(replica -> !replica.machine.isRunning())
                .toList();
        federation.network.isolate(sender.listMachines());

        halted.forEach(ScriptedReplica::start);
        federation.runForMillis(100);

        assertThat(halted).hasSizeGreaterThanOrEqualTo(2).allMatch(replica -> replica.haltCauses.size() == 2);
    }

    @Test
    void reportsASecondHistoryOfAnEndedKeyEpoch() {
        sender.rotateKeys();
        federation.awaitDeliveryMillis(sender, receiver);
        federation.network.isolate(third.listMachines());
        federation.network.isolate(federation.groups.getLast().listMachines());

        restartSenderWithAnEmptyLog();
        sender.sendBatch(receiver, 5, 16, true);
        federation.runForMillis(5_000);

        assertThat(receiver.getPeerStatus(0, sender).getConflictsList()).hasSize(1);
        assertThat(sender.replicas)
                .filteredOn(replica -> !replica.haltCauses.isEmpty())
                .hasSizeGreaterThanOrEqualTo(2);
    }

    @Test
    void haltsASecondHistoryThatRotatedToOtherKeys() {
        sender.rotateFirstKey();
        federation.awaitDeliveryMillis(sender, receiver);

        restartSenderWithAnEmptyLog();
        sender.rotateFirstKey();
        sender.sendBatch(receiver, 5, 16, true);
        federation.runForMillis(8_000);

        assertThat(sender.replicas)
                .filteredOn(replica -> !replica.haltCauses.isEmpty())
                .hasSizeGreaterThanOrEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 20", "true, 0", "true, 20"})
    void haltsASecondHistoryThatRetiredEverySignerOfTheFirst(boolean firstHistoryRotated, int laterMessageCount) {
        // The evidence of one peer only suspends its stream.
        sender.sendBatch(federation.groups.getLast(), 5, 16, true);
        sender.sendBatch(receiver, 5, 16, true);
        if (firstHistoryRotated) {
            sender.rotateKeys();
        }
        federation.runForMillis(5_000);

        restartSenderWithAnEmptyLog();
        sender.rotateKeys();
        for (int index = 0; index < laterMessageCount; index++) {
            sender.sendMessage(receiver);
        }
        federation.runForMillis(30_000);

        List<ScriptedReplica> halted = sender.replicas.stream()
                .filter(replica -> !replica.machine.isRunning())
                .toList();
        federation.network.isolate(sender.listMachines());
        halted.forEach(ScriptedReplica::start);
        federation.runForMillis(100);
        assertThat(halted).hasSizeGreaterThanOrEqualTo(2).allMatch(replica -> replica.haltCauses.size() == 2);
    }

    @Test
    void withholdsADisputedHistoryFromThePeersThatHaveNotSeenTheFirst() {
        sender.sendBatch(receiver, 5, 16, true);
        federation.runForMillis(5_000);
        restartSenderWithAnEmptyLog();
        sender.rotateKeys();
        federation.runForMillis(30_000);
        int receivedCount = third.getReceivedMessages(sender).size();

        sender.sendMessage(third);
        federation.runForMillis(10_000);

        assertThat(sender.replicas).allMatch(replica -> replica.haltCauses.isEmpty());
        assertThat(third.getReceivedMessages(sender)).hasSize(receivedCount);
    }

    private void restartSenderWithAnEmptyLog() {
        for (ScriptedReplica replica : sender.replicas) {
            replica.machine.crash();
            replica.machine.setHaltHandler(replica.haltCauses::add);
        }
        sender.start(federation.definition);
    }

    private RelayAuthorization signGrant(SigningKey key, String relayId, long cursor) {
        return signGrant(key, relayId, cursor, ENCRYPTION_KEY);
    }

    private RelayAuthorization signGrant(SigningKey key, String relayId, long cursor, ByteString encryptionKey) {
        RelayGrant grant = RelayGrant.newBuilder()
                .setFederationId(federation.definition.getId())
                .setSender(sender.id)
                .setReceiver(receiver.id)
                .setRelay(relayId)
                .setCursor(cursor)
                .setEncryptionKey(encryptionKey)
                .build();
        return RelayAuthorization.newBuilder()
                .setPublicKey(key.getPublicKey())
                .setEncryptionKey(encryptionKey)
                .setSignature(key.signRelayGrant(grant.toByteString()))
                .build();
    }

    private StreamRequest.Builder createRequest() {
        return StreamRequest.newBuilder()
                .setDisputesInvalidSlices(true)
                .setSender(sender.id)
                .setReceiver(receiver.id)
                .setWindowBytes(1 << 20);
    }

    private long countFragments(Network network, RelayAuthorization authorization) {
        return sendRequest(network, sender.leader, createRequest().setRelay(authorization)).stream()
                .filter(response -> !response.hasHeartbeat())
                .count();
    }

    private List<StreamResponse> sendRequest(Network network, ScriptedReplica target, StreamRequest.Builder request) {
        List<StreamResponse> responses = new ArrayList<>();
        Connection.Listener listener = new Connection.Listener() {
            @Override
            public void onFrame(Connection connection, ByteString frame) {
                responses.add(parseResponse(frame));
            }

            @Override
            public void onClosed(Connection connection) {}
        };
        network.connect(sender.id, target.machine.getReplicaId(), target.machine.getAddress(), listener)
                .send(request.build().toByteString());
        federation.runForMillis(500);
        return responses;
    }

    /** Changes the last byte of a slice, which belongs to a signature. */
    private static ByteString clearSentCount(ByteString frame) {
        StreamResponse.Builder response = parseResponse(frame).toBuilder();
        if (!response.hasHeartbeat()) {
            return frame;
        }
        response.getHeartbeatBuilder().clearSentCount();
        return response.build().toByteString();
    }

    private static ByteString alterSlice(ByteString frame) {
        StreamResponse.Builder response = parseResponse(frame).toBuilder();
        if (!response.hasFragment()) {
            return frame;
        }
        byte[] data = response.getFragment().getData().toByteArray();
        data[data.length - 1] ^= 1;
        response.getFragmentBuilder().setData(ByteString.copyFrom(data));
        return response.build().toByteString();
    }
}
