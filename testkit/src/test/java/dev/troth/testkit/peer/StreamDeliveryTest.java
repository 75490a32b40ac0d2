package dev.troth.testkit.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.PeerStatus;
import dev.troth.proto.Slice;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StreamDeliveryTest {
    private final ScriptedFederation federation = new ScriptedFederation(1, 4);
    private final ScriptedGroup sender = federation.groups.get(0);
    private final ScriptedGroup receiver = federation.groups.get(1);
    private final ScriptedGroup third = federation.groups.get(2);

    @Test
    void deliversAnUrgentBatchFromMemoryInOneHop() {
        sender.sendMessage(receiver);

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(40);
        assertThat(sender.replicas).allMatch(replica -> replica.archiveReadCount == 0);
    }

    @Test
    void joinsSlicesThatWaitForOneBlock() {
        receiver.acceptsSlices = false;
        for (int index = 0; index < 3; index++) {
            sender.sendMessage(receiver);
            federation.runForMillis(50);
        }

        assertThat(receiver.leader.streams.takeSlices(1 << 20)).singleElement().returns(3, Slice::getBatchesCount);
    }

    @Test
    void catchesUpWithSlicesOfSeveralKeyEpochsThatArrivedDuringAPause() {
        receiver.leader.machine.pause();
        for (int index = 0; index < 40; index++) {
            if (index % 15 == 10) {
                sender.rotateKeys();
            }
            sender.sendMessage(receiver);
            federation.runForMillis(5);
        }
        receiver.leader.machine.resume();

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(40);
    }

    @Test
    void spreadsReceiversOverTheSendersReplicas() {
        List<ScriptedReplica> servers = federation.groups.stream()
                .skip(1)
                .flatMap(group -> federation.findServingReplicas(sender, group).stream())
                .toList();

        assertThat(servers).containsExactlyInAnyOrderElementsOf(sender.replicas);
    }

    @Test
    void delaysBatchesThatAreNotUrgentAndSendsThemWithTheNextUrgentOne() {
        var large = new ScriptedFederation(1, 20);
        ScriptedGroup from = large.groups.get(0);
        ScriptedGroup to = large.groups.get(1);
        for (int index = 0; index < 60; index++) {
            from.sendBatch(to, 1, 16, false);
            large.runForMillis(10);
        }
        assertThat(large.awaitDeliveryMillis(from, to)).isLessThan(200);
        assertThat(to.blocks)
                .as("one block per 150 ms interval, after the first")
                .hasSizeBetween(5, 7);

        from.sendBatch(to, 1, 16, false);
        from.sendMessage(to);

        assertThat(large.awaitDeliveryMillis(from, to)).isLessThan(40);
    }

    @Test
    void resumesAtTheCursorAfterTheReceiversLeaderCrashesWithQueuedSlices() {
        sender.sendMessage(receiver);
        federation.awaitDeliveryMillis(sender, receiver);
        receiver.acceptsSlices = false;
        sender.sendBatch(receiver, 100, 16, true);
        federation.runForMillis(100);

        receiver.leader.machine.crash();
        receiver.leader = receiver.replicas.get(1);
        receiver.acceptsSlices = true;

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(200);
    }

    @Test
    void drainsABacklogFromTheArchiveAfterTheSenderRestarts() {
        federation.network.isolate(receiver.listMachines());
        for (int index = 0; index < 3_010; index++) {
            sender.sendBatch(receiver, 200, 100, true);
        }
        federation.runForMillis(40_000);
        for (ScriptedReplica replica : sender.replicas) {
            replica.machine.crash();
            replica.start();
        }

        federation.network.heal();

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(5_000);
        assertThat(sender.replicas).anyMatch(replica -> replica.archiveReadCount > 2_000);
    }

    @Test
    void deletesIndexRowsOnceTheyAreAcknowledged() {
        IntStream.range(0, 200).forEach(_ -> sender.sendMessage(receiver));
        federation.awaitDeliveryMillis(sender, receiver);
        assertThat(sender.leader.countStoredRows()).isEqualTo(4);

        receiver.sendMessage(sender);
        federation.awaitDeliveryMillis(receiver, sender);
        IntStream.range(0, 50).forEach(_ -> sender.appendSlices(List.of()));
        federation.runForMillis(20);

        assertThat(sender.leader.countStoredRows()).isZero();
    }

    @Test
    void deliversABatchThatIsLargerThanTheWindow() {
        sender.sendBatch(receiver, 1, 30 << 20, true);
        sender.sendMessage(receiver);

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(1_000);
    }

    @Test
    void holdsAFloodAtOneWindowAndGivesAnotherPeerItsShare() {
        receiver.acceptsSlices = false;
        IntStream.range(0, 200).forEach(_ -> sender.sendBatch(receiver, 100, 1_000, true));
        federation.runForMillis(3_000);
        third.sendMessage(receiver);
        federation.runForMillis(100);

        List<Slice> firstBlock = receiver.leader.streams.takeSlices(400 << 10);
        List<Slice> rest = receiver.leader.streams.takeSlices(Long.MAX_VALUE);

        assertThat(firstBlock.subList(0, 2))
                .extracting(Slice::getSender)
                .containsExactlyInAnyOrder(sender.id, third.id);
        assertThat(rest.stream().mapToLong(Slice::getSerializedSize).sum()).isBetween(7L << 20, 9L << 20);
        receiver.appendSlices(firstBlock);
        receiver.appendSlices(rest);
        receiver.acceptsSlices = true;
        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(500);
    }

    @Test
    void endsEachSliceOfABacklogAtItsKeyEpoch() {
        // A slice from sequence 0 carries the key history, so the backlog starts later.
        sender.sendMessage(receiver);
        federation.awaitDeliveryMillis(sender, receiver);
        receiver.leader.machine.crash();
        for (int epoch = 0; epoch < 3; epoch++) {
            sender.sendBatch(receiver, 2, 16, false);
            sender.rotateKeys();
        }
        sender.sendMessage(receiver);
        federation.runForMillis(100);

        receiver.leader = receiver.replicas.getLast();

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(200);
        assertThat(receiver.getState().getInboxState().getKeySet(sender.id).getEpoch())
                .isEqualTo(3);
    }

    @Test
    void connectsAnOrganizationThatJoinsAfterAKeyRotation() {
        sender.rotateKeys();
        var newcomer = new ScriptedGroup(federation.simulation, "org-new");
        newcomer.start(federation.definition.toBuilder()
                .addOrganizations(newcomer.describeOrganization())
                .build());
        newcomer.sendMessage(sender);
        federation.runForMillis(1_000);

        sender.addOrganization(newcomer.describeOrganization());
        sender.sendMessage(newcomer);

        assertThat(federation.awaitDeliveryMillis(sender, newcomer)).isLessThan(1_000);
        assertThat(federation.awaitDeliveryMillis(newcomer, sender)).isLessThan(1_000);
    }

    @Test
    void sharesRoundTripAndClockSkewWithFollowers() {
        sender.listMachines().forEach(machine -> machine.setClockOffset(Duration.ofHours(-2)));

        federation.runForMillis(4_000);

        PeerStatus status = receiver.getPeerStatus(2, sender);
        assertThat(status.getRoundTripMillis()).isBetween(40L, 55L);
        assertThat(status.getClockSkewMillis()).isBetween(-7_200_010L, -7_199_990L);
    }
}
