package dev.troth.testkit.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The sender's only relay sends twice what the receiver's link carries. */
class RelayKnownIssueTest {
    private static final int BITS_PER_SECOND = 256_000;
    private static final int MAX_SEED = 30;

    /** Expected failure: the sender keeps a majority and a leader, so it should stay reachable. */
    @Test
    @Tag("known-issue")
    void reportsARelayedSenderAsUnreachableAfterOneReplicaCrashesBehindASaturatedLink() {
        int seed = IntStream.rangeClosed(1, MAX_SEED)
                .filter(each ->
                        recordReachability(each, /* crashesReplica= */ true).contains(false))
                .findFirst()
                .orElseThrow(() -> new AssertionError("the sender stayed reachable with seeds 1 to " + MAX_SEED));

        assertThat(recordReachability(seed, /* crashesReplica= */ true))
                .startsWith(true)
                .endsWith(true);
        assertThat(recordReachability(seed, /* crashesReplica= */ false)).containsOnly(true);
    }

    /** Returns the sender's reachability every 250 ms, from 25 s to 60 s after the saturation began. */
    private static List<Boolean> recordReachability(int seed, boolean crashesReplica) {
        var federation = new ScriptedFederation(seed, 3);
        ScriptedGroup sender = federation.groups.get(0);
        ScriptedGroup receiver = federation.groups.get(1);
        ScriptedGroup relay = federation.groups.get(2);
        federation.network.partition(sender.listMachines(), receiver.listMachines());
        sender.sendMessage(receiver);
        federation.awaitDeliveryMillis(sender, receiver);
        federation.runForMillis(3_000);
        federation.network.limitBandwidth(receiver.listMachines(), BITS_PER_SECOND);

        List<Boolean> samples = new ArrayList<>();
        for (int step = 0; step < 240; step++) {
            if (step == 100 && crashesReplica) {
                int replicaIndex = seed % 3;
                sender.replicas.get(replicaIndex).machine.crash();
                sender.leader = sender.replicas.get(replicaIndex == 0 ? 1 : 0);
            }
            relay.sendBatch(receiver, 5, BITS_PER_SECOND / 80, true);
            federation.runForMillis(250);
            samples.add(receiver.leader.streams.isReachable(sender.id));
        }
        return samples.subList(100, 240);
    }
}
