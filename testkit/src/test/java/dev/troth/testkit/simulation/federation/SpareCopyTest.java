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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A Raft snapshot discards a block that a majority has archived, even if its spare copy is not written yet. */
class SpareCopyKnownIssueTest extends TwoOrganizationScenario {
    private static final String SEGMENT_NAME = "blocks-0000000000000000001.log";

    /** Exceeds the largest {@code snapshotInterval} of {@link SimulatedOrganization#SMALL_LOG_OPTIONS}. */
    private static final int BATCH_BLOCK_COUNT = 70;

    private int resourceCount;

    @Tag("known-issue")
    @Test
    void losesABlockThatIsDamagedBeforeItsSpareCopyIfAnotherDiskIsLost() {
        long firstMissedHeight = damageMissedBlockAndEraseLeader(/* copyDelay= */ ofSeconds(2));

        // Expected failure: every replica should become ready.
        assertThat(participant.getReplicas())
                .noneMatch(replica -> replica.getStatus().getReady())
                .filteredOn(replica -> replica.getStatus().getCertifiedHeight() == firstMissedHeight - 1)
                .hasSizeGreaterThanOrEqualTo(2);
    }

    @Test
    void repairsABlockThatIsDamagedAfterItsSpareCopy() {
        damageMissedBlockAndEraseLeader(/* copyDelay= */ Duration.ZERO);

        assertThat(participant.getReplicas())
                .allMatch(replica -> replica.getStatus().getReady());
    }

    /** Returns the height of the damaged block. {@code copyDelay} stalls the follower's spare copies. */
    private long damageMissedBlockAndEraseLeader(Duration copyDelay) {
        simulation.runFor(ofSeconds(3));
        SimulatedReplica leader = participant.findLeader();
        SimulatedReplica follower = findFollower();
        SimulatedReplica lagging = participant.getReplicas().stream()
                .filter(replica -> !replica.equals(leader) && !replica.equals(follower))
                .findFirst()
                .orElseThrow();
        SimulatedStorage storage = follower.getMachine().getStorage();
        long firstMissedHeight = participant.getCertifiedHeight() + 1;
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
        return firstMissedHeight;
    }

    private void appendBlocks() {
        for (int index = 0; index < BATCH_BLOCK_COUNT; index++) {
            call(participant.findLeader(), putResource("plant-" + resourceCount++));
        }
    }
}
