package dev.troth.testkit.simulation.federation;

import static dev.troth.ledger.archive.BlockArchive.DIRECTORY_NAME;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.ledger.VerificationException;
import dev.troth.node.replication.LogOptions;
import dev.troth.protocol.ApiException;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No archive has the damaged blocks, and Raft logs of the default size have their inputs. */
class BlockRebuildTest extends ArchiveDamageScenario {
    @Override
    List<LogOptions> selectLogOptions(List<LogOptions> candidates) {
        return List.of(LogOptions.DEFAULT);
    }

    /** No slice ends with a linked certificate, and release 0.3.0 verifies none. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void signsARebuiltBlockThatHasTheLastMessageOfAStream(boolean isPartitionedDuringRebuild) {
        simulation.runFor(ofSeconds(3));
        long height = participant.getCertifiedHeight() + 1;
        Runnable damage = prepareDamageOfNextBlock();
        disconnectOrganizations();
        call(participant.findLeader(), openRound("round", 1, ofMinutes(30)));
        assertThat(participant.findLeader().getHistory().readBlock(height).getOutgoingList())
                .isNotEmpty();
        appendCheckpoint();

        restartWithoutThirdReplica(() -> {
            damage.run();
            simulation.getNetwork().setFrameInterceptor((_, _, frame) -> List.of(frame));
        });
        if (isPartitionedDuringRebuild) {
            simulation.runFor(ofSeconds(20));
            simulation.getNetwork().setFrameInterceptor((_, _, _) -> List.of());
            simulation.runFor(ofSeconds(60));
            simulation.getNetwork().setFrameInterceptor((_, _, frame) -> List.of(frame));
        }
        simulation.runFor(ofSeconds(60));

        assertThat(home.findLeader().getStatus().getPeers(0).getReceivedCount())
                .isEqualTo(participant.findLeader().getStatus().getPeers(0).getSentCount());
        for (SimulatedReplica replica : participant.getReplicas()) {
            assertThat(replica.getHistory().readBlock(height).getCertificate().getLaterHeadersList())
                    .isEmpty();
        }
    }

    @Test
    void signsTheRebuiltLastBlockOfAKeyEpoch() throws VerificationException {
        simulation.runFor(ofSeconds(3));
        long height = participant.getCertifiedHeight() + 1;
        Runnable damage = prepareDamageOfNextBlock();
        rotateKeys();
        appendCheckpoint();
        assertThat(getReplica(0).getHistory().getChainState().getEpochEndHeights())
                .containsExactly(height);

        restartWithoutThirdReplica(damage);
        for (SimulatedReplica replica : participant.getReplicas()) {
            assertThatThrownBy(() -> replica.getHistory().readBlock(height)).isInstanceOf(ApiException.class);
        }
        simulation.runFor(ofSeconds(60));

        assertArchivesAreComplete();
    }

    @Test
    void repairsOver256BlocksThatOneArchiveLacksAndTheOtherHasAfterDamage() throws VerificationException {
        simulation.runFor(ofSeconds(3));
        SimulatedReplica lagging = getReplica(1);
        SimulatedStorage storage = getReplica(0).getMachine().getStorage();
        SimulatedStorage laggingStorage = lagging.getMachine().getStorage();
        long position = getArchiveSize(storage);
        long laggingPosition = getArchiveSize(laggingStorage);
        lagging.getMachine().stallThreads("checkpoint"::equals, ofMinutes(10));
        appendBlocks(300);
        appendCheckpoint();

        restartWithoutThirdReplica(() -> {
            truncateArchive(storage, position);
            laggingStorage.corruptByte(DIRECTORY_NAME, SEGMENT_NAME, laggingPosition + 100);
        });
        simulation.runFor(ofSeconds(60));

        assertArchivesAreComplete();
    }
}
