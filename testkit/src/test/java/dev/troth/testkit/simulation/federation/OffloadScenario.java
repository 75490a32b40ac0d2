package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.store.MirroredStore;
import dev.troth.ledger.store.ObjectStore;
import dev.troth.node.runtime.OffloadSettings;
import dev.troth.proto.ArchiveStatus;
import dev.troth.proto.ScrubArchiveRequest;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;

/** The participant has small segments, a settled round in the first, and two history stores that are not yet configured. */
abstract class OffloadScenario extends ArchiveDamageScenario {
    static final int BLOCKS_PER_SEGMENT = 32;

    final SimulatedObjectStore firstStore = new SimulatedObjectStore("first");
    final SimulatedObjectStore secondStore = new SimulatedObjectStore("second");

    @BeforeEach
    void createHistory() {
        participant.getReplicas().forEach(replica -> replica.getMachine().setBlocksPerSegment(BLOCKS_PER_SEGMENT));
        restartReplicas();
        openRound(ofSeconds(1));
        simulation.runFor(ofMillis(500));
        call(getReplica(0), submit("old"));
        simulation.runFor(ofSeconds(2));
        assertThat(participant.getCertifiedHeight()).isLessThan(BLOCKS_PER_SEGMENT);
        appendSegments(4);
    }

    void appendSegments(int segmentCount) {
        appendBlocks(segmentCount * BLOCKS_PER_SEGMENT);
        appendCheckpoint();
        appendCheckpoint();
    }

    void configureStores() {
        configureStores(Duration.ZERO, List.of(firstStore, secondStore));
    }

    void configureStores(Duration localRetention, List<ObjectStore> stores) {
        participant
                .getReplicas()
                .forEach(replica -> replica.getMachine()
                        .setOffloadSettings(new OffloadSettings(new MirroredStore(stores, "org-2"), localRetention)));
        restartReplicas();
    }

    void restartReplicas() {
        for (SimulatedReplica replica : participant.getReplicas()) {
            replica.beginOutage(SimulatedMachine::crash).run();
            waitUntilReady(participant);
        }
    }

    /** Waits until every replica has the log of only the last full segment and of the open one. */
    void waitUntilOffloaded() {
        simulation.runUntil(
                "the segments are offloaded",
                () -> participant.getReplicas().stream()
                        .allMatch(replica -> listFiles(replica, ".log").size() <= 2
                                && replica.getStatus().getDamagedBlockCount() == 0
                                && replica.getStatus().getReady()
                                && replica.getHistory().isOffloaded(1)),
                ofSeconds(60));
    }

    void assertNothingIsOffloaded() {
        simulation.runFor(ofSeconds(35));
        assertThat(participant.getReplicas()).allSatisfy(replica -> {
            assertThat(listFiles(replica, ".manifest")).isEmpty();
            assertThat(listFiles(replica, ".log")).contains(SEGMENT_NAME);
        });
    }

    SimulatedReplica restartFollower(Consumer<SimulatedMachine> change) {
        SimulatedReplica follower = findFollower();
        Runnable restart = follower.beginOutage(SimulatedMachine::crash);
        change.accept(follower.getMachine());
        restart.run();
        return follower;
    }

    ArchiveStatus scrubArchive(SimulatedReplica replica) {
        call(replica, service -> service.scrubArchive(ADMIN, ScrubArchiveRequest.getDefaultInstance()));
        simulation.runFor(ofSeconds(2));
        var request = ScrubArchiveRequest.newBuilder().setMaxAgeMillis(60_000).build();
        return call(replica, service -> service.scrubArchive(ADMIN, request)).getArchive();
    }

    static List<String> listFiles(SimulatedReplica replica, String suffix) {
        return replica.getMachine().getStorage().openDisk(BlockArchive.DIRECTORY_NAME).listFiles().stream()
                .filter(name -> name.endsWith(suffix))
                .toList();
    }
}
