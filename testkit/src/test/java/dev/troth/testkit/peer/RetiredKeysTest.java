package dev.troth.testkit.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.ledger.key.Certificates;
import dev.troth.node.runtime.Connection;
import dev.troth.node.runtime.Network;
import dev.troth.proto.Certificate;
import dev.troth.proto.PeerStatus;
import dev.troth.proto.StreamHeartbeat;
import dev.troth.proto.StreamRequest;
import dev.troth.proto.StreamResponse;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restart must not make a replica take retired keys for current ones. */
class RetiredKeysTest {
    private final ScriptedFederation federation = new ScriptedFederation(3, 2);
    private final ScriptedGroup sender = federation.groups.getFirst();
    private final ScriptedGroup receiver = federation.groups.getLast();
    private final ScriptedReplica follower = sender.replicas.getLast();

    @BeforeEach
    void recordHalts() {
        sender.replicas.forEach(replica -> replica.machine.setHaltHandler(replica.haltCauses::add));
    }

    @Test
    void servesWithAnOlderReleasesEvidenceThatOnlyRetiredKeysSigned() {
        sender.rotateKeys();

        restartWithEvidenceOfAnOlderRelease();

        assertThat(follower.haltCauses).isEmpty();
        assertThat(sender.getPeerStatus(2, receiver).getConflictsList()).hasSize(1);
    }

    @Test
    void haltsForAnOlderReleasesEvidenceWithOneCurrentSigner() {
        sender.rotateFirstKey();

        restartWithEvidenceOfAnOlderRelease();

        assertThat(follower.haltCauses).hasSize(1);
    }

    @Test
    void doesNotHaltForKeysThatWereRetiredWhileTheReplicaWasDown() {
        advanceToCheckpoint();
        follower.machine.crash();
        sender.rotateKeys();
        federation.awaitDeliveryMillis(sender, receiver);
        follower.stalled = true;
        follower.start();
        Connection connection = connectToFollower();

        repeatDisputeForOneSecond(connection);
        follower.stalled = false;
        repeatDisputeForOneSecond(connection);

        assertThat(follower.haltCauses).isEmpty();
        assertThat(sender.getPeerStatus(2, receiver).getConflictsList()).hasSize(1);
    }

    @Test
    void peerCannotRetractItsConfirmationAfterTheWholeGroupRestarts() {
        sender.rotateKeys();
        federation.runForMillis(5_000);
        federation.network.isolate(receiver.listMachines());
        sender.listMachines().forEach(SimulatedMachine::losePower);
        sender.replicas.forEach(ScriptedReplica::start);

        repeatDisputeForTenSeconds();

        assertThat(follower.haltCauses).isEmpty();
        assertThat(sender.getPeerStatus(2, receiver).getConflictsList()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotHaltWhileAPeerOfAnOlderReleaseFollowsTheStream(boolean hasLoad) {
        removeConfirmationsFromRequests();
        sender.rotateKeys();
        List<Connection> connections = connectToReplicas(sender.replicas);
        ByteString dispute = createDispute();

        for (int index = 0; index < 100; index++) {
            connections.forEach(connection -> connection.send(dispute));
            if (hasLoad) {
                sender.sendMessage(receiver);
            }
            federation.runForMillis(200);
        }

        assertThat(sender.replicas).allMatch(replica -> replica.haltCauses.isEmpty());
        assertThat(sender.getPeerStatus(2, receiver).getConflictsList()).hasSize(1);
    }

    /** The second history passes through the message count of the first, at which the peer's cursor looks current. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 20})
    void haltsASecondHistoryForAPeerOfAnOlderRelease(int lostMessageCount) {
        removeConfirmationsFromRequests();
        sender.sendBatch(receiver, lostMessageCount, 16, true);
        federation.awaitDeliveryMillis(sender, receiver);
        sender.listMachines().forEach(SimulatedMachine::crash);
        sender.start(federation.definition);
        sender.rotateKeys();

        for (int index = 0; index < 3; index++) {
            federation.runForMillis(3_000);
            sender.sendMessage(receiver);
        }
        federation.runForMillis(20_000);

        assertThat(sender.replicas)
                .filteredOn(replica -> !replica.haltCauses.isEmpty())
                .hasSizeGreaterThanOrEqualTo(2);
    }

    /** Passes while the fault exists: this peer sends exactly what a correct one sends after a rollback. */
    @Test
    @Tag("known-issue")
    void haltsForAForgeryOfAPeerThatNeverConfirmedTheRotation() {
        federation.network.isolate(receiver.listMachines());
        sender.rotateKeys();

        repeatDisputeForTenSeconds();

        assertThat(follower.haltCauses).singleElement().asString().contains("has not accepted the end");
    }

    @ParameterizedTest
    @CsvSource({"false,false,20", "false,true,20", "true,false,20", "true,true,20", "true,true,1"})
    void haltsARotatedSecondHistoryBesideAPeerOfAnyRelease(
            boolean isOlderRelease, boolean hasLostRotation, int messageCount) {
        runSecondHistory(isOlderRelease, hasLostRotation, true, messageCount);

        assertThat(countHaltedReplicas()).isGreaterThanOrEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"false,false,false", "false,true,true", "false,false,true", "true,false,false"})
    void haltsASecondHistoryWithAnEqualMessageCount(
            boolean isOlderRelease, boolean hasLostRotation, boolean hasSecondRotation) {
        runSecondHistory(
                isOlderRelease, hasLostRotation, hasSecondRotation, hasLostRotation == hasSecondRotation ? 5 : 4);

        assertThat(countHaltedReplicas()).isGreaterThanOrEqualTo(2);
    }

    /** Passes while the fault exists: this peer's cursor equals that of a peer that has accepted the rotation. */
    @Test
    @Tag("known-issue")
    void haltsAnEquallyLongRotatedHistoryBesideAnOlderPeerOnlyAtItsNextMessage() {
        runSecondHistory(true, true, true, 5);
        assertThat(countHaltedReplicas()).isZero();

        sender.sendMessage(receiver);
        federation.runForMillis(60_000);

        assertThat(countHaltedReplicas()).isGreaterThanOrEqualTo(2);
    }

    private long countHaltedReplicas() {
        return sender.replicas.stream()
                .filter(replica -> !replica.haltCauses.isEmpty())
                .count();
    }

    /** The lost history has 5 messages, and the second has {@code messageCount}. A rotation adds one. */
    private void runSecondHistory(
            boolean isOlderRelease, boolean hasLostRotation, boolean hasSecondRotation, int messageCount) {
        if (hasLostRotation) {
            sender.rotateKeys();
        }
        sender.sendBatch(receiver, 5, 16, true);
        federation.awaitDeliveryMillis(sender, receiver);
        long cursor = sender.getState().getSentCount(receiver.id);
        NavigableMap<Long, Certificate> certificatesByEpoch = new TreeMap<>();
        sender.blocks.forEach(block -> certificatesByEpoch.put(
                Certificates.getTrustedHeader(block.certificate()).getKeyEpoch(), block.certificate()));
        sender.listMachines().forEach(SimulatedMachine::crash);
        // The receiver hears the second history only once it is complete.
        federation.network.setFrameInterceptor((_, _, frame) ->
                ScriptedFederation.parseRequest(frame).getSender().equals(sender.id) ? List.of() : List.of(frame));
        sender.start(federation.definition);
        if (hasSecondRotation) {
            sender.rotateKeys();
        }
        sender.sendBatch(receiver, messageCount, 17, true);
        federation.runForMillis(1_000);

        if (isOlderRelease) {
            emulateOlderReceiver(cursor, certificatesByEpoch);
        } else {
            federation.network.setFrameInterceptor((_, _, frame) -> List.of(frame));
        }
        federation.runForMillis(60_000);
    }

    /**
     * Releases 0.1.0 and 0.2.0 dispute no slice that they cannot verify. They dispute a periodic heartbeat below
     * {@code cursor}, with the last certificate of its key epoch.
     */
    private void emulateOlderReceiver(long cursor, NavigableMap<Long, Certificate> certificatesByEpoch) {
        Map<Long, Queue<Certificate>> disputesBySubscriptionId = new HashMap<>();
        federation.network.setFrameInterceptor((_, _, frame) -> {
            StreamRequest request = ScriptedFederation.parseRequest(frame);
            if (request.getSender().equals(sender.id)) {
                StreamRequest.Builder older =
                        request.toBuilder().clearDisputesInvalidSlices().clearSenderEpochEndFingerprint();
                if (request.hasDisputedCertificate()) {
                    Queue<Certificate> disputes = disputesBySubscriptionId.get(request.getSubscriptionId());
                    if (disputes == null || disputes.isEmpty()) {
                        return List.of();
                    }
                    older.setDisputedCertificate(disputes.remove());
                }
                return List.of(older.build().toByteString());
            }
            StreamResponse response = ScriptedFederation.parseResponse(frame);
            StreamHeartbeat heartbeat = response.getHeartbeat();
            // The stream in the other direction is empty.
            if (heartbeat.getCurrent()
                    && !heartbeat.hasRequestNanos()
                    && heartbeat.getSentCount() > 0
                    && heartbeat.getSentCount() < cursor) {
                disputesBySubscriptionId
                        .computeIfAbsent(response.getSubscriptionId(), _ -> new ArrayDeque<>())
                        .add(certificatesByEpoch
                                .floorEntry(heartbeat.getKeyEpoch())
                                .getValue());
            }
            return List.of(frame);
        });
    }

    private void repeatDisputeForTenSeconds() {
        Connection connection = connectToFollower();
        for (int index = 0; index < 10; index++) {
            repeatDisputeForOneSecond(connection);
        }
    }

    private void advanceToCheckpoint() {
        for (int index = 0; index < ScriptedReplica.CHECKPOINT_INTERVAL_BLOCKS; index++) {
            sender.sendMessage(receiver);
        }
        federation.runForMillis(500);
    }

    private void restartWithEvidenceOfAnOlderRelease() {
        advanceToCheckpoint();
        PeerStatus.Builder content = PeerStatus.newBuilder().setOrganizationId(receiver.id);
        content.addConflictsBuilder()
                .setDescription(receiver.id + " holds a certificate of " + sender.id
                        + " for height 1 that contradicts this replica's block at height 1")
                .setFirst(signConflictingFirstBlock())
                .setSecond(sender.blocks.getFirst().certificate());
        follower.machine.crash();
        try (DiskFile file = follower.machine.start().openDisk("evidence").open("stored.conflict")) {
            file.write(0, ByteBuffer.wrap(content.build().toByteArray()));
        }
        follower.machine.crash();
        follower.start();
        federation.runForMillis(500);
    }

    private Certificate signConflictingFirstBlock() {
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
        return certificate.build();
    }

    private void removeConfirmationsFromRequests() {
        federation.network.setFrameInterceptor((_, _, frame) -> {
            StreamRequest request = ScriptedFederation.parseRequest(frame);
            return List.of(
                    request.getDisputesInvalidSlices()
                            ? request.toBuilder()
                                    .clearSenderEpochEndFingerprint()
                                    .clearDisputesInvalidSlices()
                                    .build()
                                    .toByteString()
                            : frame);
        });
    }

    private Connection connectToFollower() {
        return connectToReplicas(List.of(follower)).getFirst();
    }

    private List<Connection> connectToReplicas(List<ScriptedReplica> replicas) {
        Network network = federation
                .simulation
                .addMachine(receiver.id, "replica-9", "reader:7000")
                .start()
                .getNetwork();
        network.setFederation(federation.definition);
        Connection.Listener listener = new Connection.Listener() {
            @Override
            public void onFrame(Connection connection, ByteString frame) {}

            @Override
            public void onClosed(Connection connection) {}
        };
        return replicas.stream()
                .map(replica -> network.connect(
                        sender.id, replica.machine.getReplicaId(), replica.machine.getAddress(), listener))
                .toList();
    }

    private ByteString createDispute() {
        return StreamRequest.newBuilder()
                .setSender(sender.id)
                .setReceiver(receiver.id)
                .setDisputedCertificate(signConflictingFirstBlock())
                .build()
                .toByteString();
    }

    private void repeatDisputeForOneSecond(Connection connection) {
        ByteString request = createDispute();
        for (int index = 0; index < 50; index++) {
            connection.send(request);
            federation.runForMillis(20);
        }
    }
}
