package dev.troth.testkit.simulation.federation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.ledger.store.StoreException;
import dev.troth.node.replication.LogOptions;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each test passes while its fault exists. See docs/known-issues.md. */
@Tag("known-issue")
class OffloadKnownIssueTest extends OffloadScenario {
    @Override
    List<LogOptions> selectLogOptions(List<LogOptions> candidates) {
        return candidates.subList(0, 1);
    }

    @Test
    void keepsTheObjectsOfAnInterruptedUpload() {
        // The probe and the index are smaller than a chunk.
        secondStore.writeFault = content -> {
            if (content.size() > 1_000) {
                throw new StoreException("connection reset");
            }
            return content;
        };
        configureStores();
        simulation.runUntil(
                "the first store has a chunk",
                () -> firstStore.objects.values().stream().anyMatch(content -> content.size() > 1_000),
                ofSeconds(60));
        // A successor whose certificates have the same signers uploads the same objects, so every replica leads once.
        Set<SimulatedReplica> formerLeaders = new HashSet<>();
        for (int crashCount = 0; crashCount < 20 && formerLeaders.size() < 3; crashCount++) {
            SimulatedReplica leader = participant.findLeader();
            formerLeaders.add(leader);
            leader.beginOutage(SimulatedMachine::crash).run();
            simulation.runFor(ofSeconds(20));
        }
        secondStore.writeFault = content -> content;
        waitUntilOffloaded();

        firstStore.readKeys.clear();
        participant
                .getReplicas()
                .forEach(replica ->
                        assertThat(scrubArchive(replica).getScrubComplete()).isTrue());

        assertThat(listSegmentKeys()).anyMatch(key -> !firstStore.readKeys.contains(key));
    }

    @Test
    void replacementAndEachReplicasScrubReadEveryCopyOfEveryObject() {
        configureStores();
        waitUntilOffloaded();

        assertReadsEveryCopy(() -> {
            restartFollower(machine -> machine.getStorage().erase());
            waitUntilOffloaded();
        });
        participant.getReplicas().forEach(replica -> assertReadsEveryCopy(() -> scrubArchive(replica)));
    }

    private void assertReadsEveryCopy(Runnable action) {
        Set<String> expectedKeys = listSegmentKeys();
        firstStore.readKeys.clear();
        secondStore.readKeys.clear();

        action.run();

        assertThat(firstStore.readKeys).containsAll(expectedKeys);
        assertThat(secondStore.readKeys).containsAll(expectedKeys);
    }

    private Set<String> listSegmentKeys() {
        Set<String> keys = new TreeSet<>(firstStore.objects.keySet());
        keys.removeIf(key -> key.contains("probe"));
        assertThat(keys).isNotEmpty();
        return keys;
    }
}
