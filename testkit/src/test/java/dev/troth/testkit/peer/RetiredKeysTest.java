package dev.troth.testkit.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.Certificates;
import dev.troth.node.runtime.Connection;
import dev.troth.node.runtime.Network;
import dev.troth.proto.Certificate;
import dev.troth.proto.PeerStatus;
import dev.troth.proto.Reachability;
import dev.troth.proto.StreamRequest;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    void haltsForALinkedCertificateWithCurrentSigners() {
        Certificate first = signConflictingFirstBlock();
        Certificate second = signHeader(Certificates.getTrustedHeader(first).toBuilder()
                .setHeight(2)
                .setPreviousHash(Hashes.hashHeader(first.getHeader()))
                .build()
                .toByteString());

        connectToFollower().send(createDispute(Certificates.linkHeader(first.getHeader(), second)));
        federation.runForMillis(1_000);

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

    @Test
    void refusesAPeerOfAnUnsupportedReleaseUntilItIsUpgraded() {
        emulateUnsupportedReceivers();
        sender.listMachines().forEach(SimulatedMachine::crash);
        sender.replicas.forEach(ScriptedReplica::start);
        sender.sendMessage(receiver);
        federation.runForMillis(10_000);
        assertThat(receiver.getReceivedMessages(sender)).isEmpty();

        federation.network.setFrameInterceptor((_, _, frame) -> List.of(frame));

        federation.awaitDeliveryMillis(sender, receiver);
    }

    /** This peer sends exactly what a correct one sends after a rollback, and only to a follower. */
    @Test
    void suspendsTheStreamOfAPeerWithAForgeryUntilItConfirmsTheRotation() {
        federation.network.setFrameInterceptor((_, _, frame) -> {
            StreamRequest request = ScriptedFederation.parseRequest(frame);
            return request.getSender().equals(sender.id) && request.hasSenderEpochEndFingerprint()
                    ? List.of()
                    : List.of(frame);
        });
        sender.rotateKeys();
        repeatDisputeForTenSeconds();
        federation.runForMillis(5_000);
        assertStreamIsSuspended();

        sender.listMachines().forEach(SimulatedMachine::losePower);
        sender.replicas.forEach(ScriptedReplica::start);
        assertStreamIsSuspended();

        federation.network.setFrameInterceptor((_, _, frame) -> List.of(frame));
        federation.awaitDeliveryMillis(receiver, sender);
        assertThat(countHaltedReplicas()).isZero();
        federation.runForMillis(2_000);
        assertThat(sender.replicas)
                .allMatch(replica -> replica.streams.describeDispute().isEmpty());
    }

    @ParameterizedTest
    @CsvSource({"false,20", "true,20", "true,1", "true,5", "false,4"})
    void suspendsTheOnlyPeerOfARotatedSecondHistory(boolean hasLostRotation, int messageCount) {
        runSecondHistory(hasLostRotation, true, messageCount);

        assertStreamIsSuspended();
    }

    @Test
    void haltsASecondHistoryWithCurrentKeysAndAnEqualMessageCount() {
        runSecondHistory(false, false, 5);

        assertThat(countHaltedReplicas()).isGreaterThanOrEqualTo(2);
    }

    private void assertStreamIsSuspended() {
        int receivedCount = sender.getReceivedMessages(receiver).size();
        receiver.sendMessage(sender);
        federation.runForMillis(20_000);

        assertThat(countHaltedReplicas()).isZero();
        assertThat(sender.getReceivedMessages(receiver)).hasSize(receivedCount);
        for (int index = 0; index < sender.replicas.size(); index++) {
            PeerStatus status = sender.getPeerStatus(index, receiver);
            assertThat(sender.replicas.get(index).streams.describeDispute()).startsWith(receiver.id + " holds");
            assertThat(status.getReachability()).isEqualTo(Reachability.REACHABILITY_UNREACHABLE);
            assertThat(status.getConflictsList())
                    .anyMatch(conflict -> conflict.getDescription().contains("its stream is suspended"));
        }
    }

    private long countHaltedReplicas() {
        return sender.replicas.stream()
                .filter(replica -> !replica.haltCauses.isEmpty())
                .count();
    }

    /** The lost history has 5 messages, and the second has {@code messageCount}. A rotation adds one. */
    private void runSecondHistory(boolean hasLostRotation, boolean hasSecondRotation, int messageCount) {
        if (hasLostRotation) {
            sender.rotateKeys();
        }
        sender.sendBatch(receiver, 5, 16, true);
        federation.awaitDeliveryMillis(sender, receiver);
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

        federation.network.setFrameInterceptor((_, _, frame) -> List.of(frame));
        federation.runForMillis(60_000);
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
        return signHeader(sender.blocks.getFirst().sealed().getHeader().toBuilder()
                .setTimeMillis(1)
                .build()
                .toByteString());
    }

    private Certificate signHeader(ByteString header) {
        Certificate.Builder certificate = Certificate.newBuilder().setHeader(header);
        for (int index = 0; index < 2; index++) {
            certificate
                    .addSignaturesBuilder()
                    .setMemberIndex(index)
                    .setSignature(sender.listKeys().get(index).signHeader(header));
        }
        return certificate.build();
    }

    private void emulateUnsupportedReceivers() {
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

    private ByteString createDispute(Certificate certificate) {
        return StreamRequest.newBuilder()
                .setSender(sender.id)
                .setReceiver(receiver.id)
                .setDisputedCertificate(certificate)
                .build()
                .toByteString();
    }

    private void repeatDisputeForOneSecond(Connection connection) {
        ByteString request = createDispute(signConflictingFirstBlock());
        for (int index = 0; index < 50; index++) {
            connection.send(request);
            federation.runForMillis(20);
        }
    }
}
