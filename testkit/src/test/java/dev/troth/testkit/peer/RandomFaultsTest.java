package dev.troth.testkit.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RandomFaultsTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
    void deliversEachMessageOnceAndInOrderUnderRandomFaults(long seed) {
        assertThat(runRandomFaults(seed)).as("the trace of a second run").isEqualTo(runRandomFaults(seed));
    }

    private static long runRandomFaults(long seed) {
        var federation = new ScriptedFederation(seed, 4);
        RandomGenerator random = federation.simulation.createRandom();
        for (int step = 0; step < 300; step++) {
            ScriptedGroup group = federation.groups.get(random.nextInt(4));
            ScriptedGroup other = federation.groups.get((federation.groups.indexOf(group) + random.nextInt(1, 4)) % 4);
            ScriptedReplica replica = group.replicas.get(random.nextInt(3));
            switch (random.nextInt(25)) {
                case 0 -> replica.machine.losePower();
                case 1 -> replica.machine.pause();
                case 2 -> federation.network.partition(group.listMachines(), other.listMachines());
                case 3 -> federation.network.block(replica.machine, other.leader.machine);
                case 4 -> federation.network.resetConnections(replica.machine);
                case 5 -> {
                    // A crash ends the old leader's term, which Raft would otherwise fence.
                    group.leader.machine.crash();
                    group.leader = replica;
                }
                case 6 -> group.rotateKeys();
                case 7, 8 -> recoverReplicas(group);
                case 9 -> federation.network.heal();
                default ->
                    group.sendBatch(other, random.nextInt(1, 300), random.nextInt(1, 1_000), random.nextBoolean());
            }
            federation.runForMillis(random.nextInt(200));
        }
        federation.network.heal();
        federation.groups.forEach(RandomFaultsTest::recoverReplicas);
        for (ScriptedGroup from : federation.groups) {
            federation.groups.forEach(
                    to -> assertThat(federation.awaitDeliveryMillis(from, to)).isLessThan(5_000));
        }
        return federation.simulation.getTraceHash();
    }

    private static void recoverReplicas(ScriptedGroup group) {
        for (ScriptedReplica replica : group.replicas) {
            replica.machine.resume();
            if (!replica.machine.isRunning()) {
                replica.start();
            }
        }
    }
}
