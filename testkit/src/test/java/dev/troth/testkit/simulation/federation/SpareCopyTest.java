package dev.troth.testkit.simulation.federation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A block that one member has missed survives a damaged record at the second and the loss of the third disk. */
class SpareCopyTest extends TwoOrganizationScenario {
    private static final String SEGMENT_NAME = "blocks-0000000000000000001.log";

    /** Exceeds the largest {@code snapshotInterval} of {@link SimulatedOrganization#SMALL_LOG_OPTIONS}. */
    private static final int BATCH_BLOCK_COUNT = 70;

    private int resourceCount;

    @Test
    void repairsABlockThatIsDamagedBeforeItsSpareCopy() {
        damageMissedBlockAndEraseLeader(/* copyDelay= */ ofSeconds(2));

        assertThat(participant.getReplicas())
                .allMatch(replica -> replica.getStatus().getReady());
    }

    @Test
    void repairsABlockThatIsDamagedAfterItsSpareCopy() {
        damageMissedBlockAndEraseLeader(/* copyDelay= */ Duration.ZERO);

        assertThat(participant.getReplicas())
                .allMatch(replica -> replica.getStatus().getReady());
    }

    @Test
    void reportsTheSizeOfTheCopiesUntilTheMemberHasReturned() {
        Runnable restart = findFollower().beginOutage(SimulatedMachine::crash);
        appendBlocks();
        simulation.runFor(ofSeconds(3));
        assertThat(participant.findLeader().getStatus().getSpareBytes()).isGreaterThan(100L * BATCH_BLOCK_COUNT);

        restart.run();
        waitUntilReady(participant);
        simulation.runFor(ofSeconds(5));
        assertThat(participant.getReplicas())
                .allMatch(replica -> replica.getStatus().getSpareBytes() == 0);
    }

    /** {@code copyDelay} stalls the follower's spare copies. */
    private void damageMissedBlockAndEraseLeader(Duration copyDelay) {
        simulation.runFor(ofSeconds(3));
        SimulatedReplica leader = participant.findLeader();
        SimulatedReplica follower = findFollower();
        SimulatedReplica lagging = participant.getReplicas().stream()
                .filter(replica -> !replica.equals(leader) && !replica.equals(follower))
                .findFirst()
                .orElseThrow();
        SimulatedStorage storage = follower.getMachine().getStorage();
        long position;
        try (DiskFile file = storage.openDisk(BlockArchive.DIRECTORY_NAME).open(SEGMENT_NAME)) {
            position = file.getSize() + 100;
        }

        Runnable restartLagging = lagging.beginOutage(SimulatedMachine::crash);
        follower.getMachine().stallThreads("spare-blocks"::equals, copyDelay);
        for (int index = 0; index < 2; index++) {
            appendBlocks();
            simulation.runFor(ofMillis(300));
        }
        storage.corruptByte(BlockArchive.DIRECTORY_NAME, SEGMENT_NAME, position);
        Runnable restartLeader = leader.beginOutage(SimulatedMachine::crash);
        leader.getMachine().getStorage().erase();
        Runnable restartFollower = follower.beginOutage(SimulatedMachine::crash);
        List.of(restartFollower, restartLeader, restartLagging).forEach(Runnable::run);
        simulation.runFor(ofSeconds(60));
    }

    private void appendBlocks() {
        for (int index = 0; index < BATCH_BLOCK_COUNT; index++) {
            call(participant.findLeader(), putResource("plant-" + resourceCount++));
        }
    }
}
