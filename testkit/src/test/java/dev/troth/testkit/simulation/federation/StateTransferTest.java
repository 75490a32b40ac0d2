package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.state.Table;
import dev.troth.core.store.EncodedRow;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.node.api.TrothService;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Effect;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ListBlocksRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.Pledge;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.ScrubArchiveRequest;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StateTransferTest extends TwoOrganizationScenario {
    /** More than the lag from which a replica with a state copies another's. */
    private static final int LAG_BLOCK_COUNT = 150;

    StateTransferTest() {
        super(SimulatedOrganization.SMALL_LOG_OPTIONS.subList(0, 1));
    }

    @Test
    void anEmptyReplicaServesBeforeItHasTheArchiveAndSaysSo() {
        openRound(ofSeconds(2));
        simulation.runFor(ofSeconds(1));
        Pledge pledge = call(getReplica(0), submit("first"));
        addBlocks();
        Function<TrothService, CompletableFuture<ListEffectsResponse>> listEffects =
                service -> service.listEffects(ADMIN, ListEffectsRequest.getDefaultInstance());
        List<Effect> effects = call(getReplica(0), listEffects).getEffectsList();

        SimulatedReplica receiver = eraseFollower();
        simulation.runUntil("the state is installed", () -> countInstallations() > 0, ofSeconds(5));
        receiver.getMachine().stallThreads("repair"::equals, ofSeconds(10));
        simulation.runUntil("the receiver serves", () -> receiver.getStatus().getServing(), ofSeconds(5));

        ReplicaStatus status =
                call(receiver, service -> service.scrubArchive(ADMIN, ScrubArchiveRequest.getDefaultInstance()));
        assertThat(status.getReady()).isFalse();
        assertThat(status.getMissingBlockCount()).isGreaterThan(LAG_BLOCK_COUNT);
        assertThat(status.getWaitReason()).contains("lacks", "erase no other disk");
        assertThat(call(receiver, listEffects).getEffectsList()).hasSize(1).isEqualTo(effects);
        call(receiver, putResource("written-through-the-receiver"));
        assertRefused(receiver, submit("first"), ErrorCode.ERROR_CODE_UNAVAILABLE);
        assertRefused(
                receiver,
                service -> service.listBlocks(ADMIN, ListBlocksRequest.getDefaultInstance()),
                ErrorCode.ERROR_CODE_UNAVAILABLE);

        waitUntilReady(participant);

        assertThat(receiver.getStatus().getMissingBlockCount()).isZero();
        assertThat(call(receiver, submit("first")).getId()).isEqualTo(pledge.getId());
        assertThat(countInstallations()).isOne();
    }

    @Test
    void aRunningReplicaThatIsFarBehindInstallsACopy() {
        SimulatedReplica receiver = findFollower();
        simulation.getNetwork().isolate(List.of(receiver.getMachine()));
        simulation.getNetwork().resetConnections(receiver.getMachine());
        addBlocks();

        reconnectWithSlowExecution(receiver);
        simulation.runFor(ofSeconds(5));

        assertThat(countInstallations()).isOne();
        assertThat(receiver.getStatus().getReady()).isTrue();
        ProjectionCheck.checkStores(context, participant);
    }

    @Test
    void aReplicaDoesNotRestartWhileItCouldNotRecoverItsLog() {
        SimulatedReplica receiver = findFollower();
        simulation.getNetwork().isolate(List.of(receiver.getMachine()));
        simulation.getNetwork().resetConnections(receiver.getMachine());
        addBlocks();
        var _ = participant.findLeader().beginOutage(SimulatedMachine::losePower);

        reconnectWithSlowExecution(receiver);
        simulation.runFor(ofSeconds(10));

        call(receiver, putResource("certified-by-two"));
        assertThat(countInstallations()).isZero();
    }

    @Test
    void aSourceWithAWrongRowIsLeftForAnother() {
        addBlocks();
        SimulatedReplica leader = participant.findLeader();
        participant.getReplicas().stream()
                .filter(replica -> !replica.equals(leader))
                .forEach(replica -> replica.getMachine()
                        .getStorage()
                        .setWrongSnapshotRows(List.of(new EncodedRow(Table.TOKEN.getKey("extra"), new byte[0]))));

        SimulatedReplica receiver = eraseFollower();
        waitUntilReady(participant);

        assertThat(countInstallations()).isOne();
        StateDigestCheck.checkStore(context, receiver);
    }

    @Test
    void aPowerLossDuringARepairLeavesEachBlockReadableOrMissing() {
        addBlocks();
        List<ArchivedBlock> blocks = LongStream.rangeClosed(1, LAG_BLOCK_COUNT)
                .mapToObj(getReplica(0).getHistory()::readBlock)
                .toList();
        SimulatedMachine machine = simulation.addMachine("org-3", "replica-1", "unconnected");

        for (int trial = 0; trial < 200; trial++) {
            machine.getStorage().erase();
            machine.getStorage().schedulePowerLoss(1 + trial % 20);
            machine.startProgram(environment -> {
                BlockArchive archive = BlockArchive.open(environment.openDisk(BlockArchive.DIRECTORY_NAME));
                archive.advanceTo(blocks.size());
                archive.repair(1, blocks);
                return archive;
            });
            machine.losePower();

            try (BlockArchive archive = BlockArchive.open(machine.getStorage().openDisk(BlockArchive.DIRECTORY_NAME))) {
                archive.advanceTo(blocks.size());
                for (int height = 1; height <= blocks.size(); height += 10) {
                    assertThat(archive.isMissing(height) || archive.read(height).equals(blocks.get(height - 1)))
                            .isTrue();
                }
            }
        }
    }

    private void addBlocks() {
        for (int index = 0; index < LAG_BLOCK_COUNT; index++) {
            call(participant.findLeader(), putResource("resource-" + index));
        }
        simulation.runFor(ofSeconds(3));
        call(participant.findLeader(), putResource("checkpoint"));
        simulation.runFor(ofSeconds(1));
    }

    /** A simulated block executes in no time, so execution would otherwise overtake any copy. */
    private void reconnectWithSlowExecution(SimulatedReplica replica) {
        replica.getMachine().stallThreads("prepare"::equals, ofSeconds(5));
        simulation.getNetwork().heal();
    }

    private SimulatedReplica eraseFollower() {
        SimulatedReplica replica = findFollower();
        Runnable restart = replica.beginOutage(SimulatedMachine::crash);
        replica.getMachine().getStorage().erase();
        restart.run();
        return replica;
    }

    private long countInstallations() {
        return context.getCounters().getOrDefault("replica.install_state", 0L);
    }
}
