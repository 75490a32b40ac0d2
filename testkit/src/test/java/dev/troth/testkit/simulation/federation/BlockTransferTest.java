package dev.troth.testkit.simulation.federation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.ledger.archive.BlockArchive;
import dev.troth.node.group.GroupChannel;
import dev.troth.proto.ArchivedBlock;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedNetwork;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Blocks reach a replica over any link, in a small multiple of the time and the bytes that they need. */
class BlockTransferTest extends TwoOrganizationScenario {
    @ParameterizedTest
    @CsvSource({
        "256000, 1, true",
        "256000, 1000, true",
        "2000000, 1, true",
        "2000000, 300, true",
        "100000000, 1000, true"
    })
    void drainsOverANarrowOrDistantLink(long bitsPerSecond, long roundTripMillis, boolean keepsCheckpoint) {
        SimulatedReplica leader = participant.findLeader();
        SimulatedReplica follower = findFollower();
        for (int index = 0; index < 12; index++) {
            call(leader, putResource("large-" + index, createLargeTerms().toBuilder()));
        }
        // The Raft log must drop the large blocks.
        for (int index = 0; index < 140; index++) {
            call(leader, putResource("small-" + index));
            simulation.runFor(ofMillis(30));
        }
        simulation.runFor(ofSeconds(1));
        List<ArchivedBlock> blocks = LongStream.rangeClosed(1, participant.getCertifiedHeight())
                .mapToObj(leader.getHistory()::readBlock)
                .toList();
        LongSummaryStatistics blockSizes = blocks.stream()
                .mapToLong(block -> keepsCheckpoint
                        ? block.getSerializedSize()
                        : block.getBlock().size())
                .summaryStatistics();
        Runnable restart = follower.beginOutage(SimulatedMachine::crash);
        DiskFaults.deleteFiles(follower.getMachine().getStorage(), BlockArchive.DIRECTORY_NAME);
        if (!keepsCheckpoint) {
            follower.getMachine().getStorage().eraseStateStore();
        }
        SimulatedNetwork network = simulation.getNetwork();
        network.limitBandwidth(List.of(follower.getMachine()), bitsPerSecond);
        network.setExtraDelay(follower.getMachine(), ofMillis(roundTripMillis));
        var frameSizes = new LongSummaryStatistics();
        network.setFrameInterceptor((_, receiver, frame) -> {
            if (receiver.equals(follower.getMachine())
                    && !frame.isEmpty()
                    && frame.byteAt(0) == GroupChannel.BLOCK_TRANSFER.getCode()) {
                frameSizes.accept(frame.size());
            }
            return List.of(frame);
        });
        long transferMillis = blockSizes.getSum() * Byte.SIZE * 1_000 / bitsPerSecond;

        restart.run();
        simulation.runUntil(
                "the follower has every block",
                () -> follower.getStatus().getDamagedBlockCount() == 0
                        && follower.getStatus().getCertifiedHeight() >= blocks.size(),
                ofMillis(3 * transferMillis + 30 * roundTripMillis + 2_000));

        assertThat(frameSizes.getSum()).isBetween(blockSizes.getSum() * 9 / 10, blockSizes.getSum() * 5 / 4);
        if (bitsPerSecond < 1_000_000) {
            assertThat(frameSizes.getMax()).isLessThan(blockSizes.getMax());
        }
        for (int index = 0; index < blocks.size(); index++) {
            assertThat(follower.getHistory().readBlock(index + 1).getEvents())
                    .isEqualTo(blocks.get(index).getEvents());
        }
    }
}
