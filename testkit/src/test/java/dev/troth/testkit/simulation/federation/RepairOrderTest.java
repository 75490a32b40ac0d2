package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.node.group.GroupChannel;
import dev.troth.proto.ScrubArchiveRequest;
import dev.troth.proto.TransferPurpose;
import dev.troth.proto.TransferRequest;
import dev.troth.proto.TransferTraffic;
import dev.troth.protocol.ApiException;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(ints = {60, 185})
    void readsOfBlocksThatNoRunningReplicaHasDelayNoOtherRepair(int outageMillis) {
        simulation.runFor(ofSeconds(1));
        Runnable sharedDamage = prepareDamageOfNextBlock();
        long lostHeight = participant.getCertifiedHeight() + 1;
        appendBlocks(20);
        appendCheckpoint();
        SimulatedReplica replica = getReplica(0);
        SimulatedStorage storage = replica.getMachine().getStorage();
        long position = getArchiveSize(storage);
        appendBlocks(300);
        appendCheckpoint();
        appendCheckpoint();
        // This shifts its repair's timer against the other replica's.
        Runnable restart = getReplica(1).beginOutage(SimulatedMachine::crash);
        simulation.runFor(ofMillis(outageMillis));
        restart.run();
        waitUntilReady(participant);
        simulation.runFor(ofSeconds(5));
        getReplica(2).decommission();
        simulation.runFor(ofSeconds(3));
        sharedDamage.run();
        startScrubs();
        int lostCount = replica.getStatus().getDamagedBlockCount();
        assertThat(lostCount).isGreaterThan(1);
        storage.corruptByte(BlockArchive.DIRECTORY_NAME, SEGMENT_NAME, position + 100);

        int maxDamagedCount = 0;
        for (int index = 0; index < 500; index++) {
            assertThatThrownBy(() -> replica.getHistory().readBlock(lostHeight)).isInstanceOf(ApiException.class);
            if (index == 10) {
                call(replica, service -> service.scrubArchive(ADMIN, ScrubArchiveRequest.getDefaultInstance()));
            }
            simulation.runFor(ofMillis(40));
            maxDamagedCount = Math.max(maxDamagedCount, replica.getStatus().getDamagedBlockCount());
        }

        assertThat(maxDamagedCount).isGreaterThan(lostCount);
        assertThat(replica.getStatus().getDamagedBlockCount()).isEqualTo(lostCount);
    }

    private void startScrubs() {
        for (SimulatedReplica replica : participant.getReplicas().subList(0, 2)) {
            call(replica, service -> service.scrubArchive(ADMIN, ScrubArchiveRequest.getDefaultInstance()));
        }
        simulation.runFor(ofSeconds(1));
    }
}
