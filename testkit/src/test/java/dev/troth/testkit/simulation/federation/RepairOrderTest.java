package dev.troth.testkit.simulation.federation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.node.group.GroupChannel;
import dev.troth.proto.TransferPurpose;
import dev.troth.proto.TransferRequest;
import dev.troth.proto.TransferTraffic;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepairOrderTest extends ArchiveDamageScenario {
    @Test
    void aReplicaWithoutItsArchiveFetchesTheEndOfAKeyEpochFirstAndServes() {
        appendBlocks(20);
        long earlierHeight = participant.getCertifiedHeight();
        rotateKeys();
        appendCheckpoint();
        appendCheckpoint();
        SimulatedReplica replica = findFollower();
        Runnable restart = replica.beginOutage(SimulatedMachine::crash);
        DiskFaults.deleteFiles(replica.getMachine().getStorage(), BlockArchive.DIRECTORY_NAME);
        // The repair of the blocks before the rotation never ends, as if they were many.
        simulation.getNetwork().setFrameInterceptor((_, _, frame) -> {
            if (frame.byteAt(0) != GroupChannel.BLOCK_TRANSFER.getCode()) {
                return List.of(frame);
            }
            try {
                TransferRequest request =
                        TransferTraffic.parseFrom(frame.substring(1)).getRequest();
                return request.getPurpose() == TransferPurpose.TRANSFER_PURPOSE_REPAIR
                                && request.getFirstHeight() < earlierHeight
                        ? List.of()
                        : List.of(frame);
            } catch (InvalidProtocolBufferException _) {
                // A frame between organizations can begin with the same byte.
                return List.of(frame);
            }
        });

        restart.run();
        appendBlocks(1);
        simulation.runFor(ofSeconds(10));

        assertThat(replica.getStatus().getDamagedBlockCount()).isPositive();
        assertThat(replica.getStatus().getCertifiedHeight()).isEqualTo(participant.getCertifiedHeight());
        assertThat(replica.getService().isServing()).isTrue();
    }
}
