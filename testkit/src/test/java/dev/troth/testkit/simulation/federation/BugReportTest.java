package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.api.TrothService;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.KeySet;
import dev.troth.proto.ListResourcesRequest;
import dev.troth.proto.Member;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.Resource;
import dev.troth.proto.ResourceTerms;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Bugs that were reported in other replicated systems, each as the nearest scenario in this one. The block monitor also
 * fails a test in which two replicas certify different blocks. testkit/README.md lists those that other tests cover.
 */
class BugReportTest extends TwoOrganizationScenario {
    /** Longer than the interval between two checkpoints. */
    private static final Duration CHECKPOINT_DELAY = ofSeconds(3);

    /** https://github.com/aeron-io/aeron/pull/1703: a failover skipped or repeated the messages of a shared queue. */
    @Test
    void failoverNeitherSkipsNorRepeatsTheMessagesOfSeveralActors() {
        List<String> resourceNames = List.of("first", "second", "third");
        resourceNames.forEach(name -> call(getReplica(0), putResource(name)));
        openRound(ofSeconds(40));
        List<String> acknowledgedIds = new ArrayList<>();

        for (int index = 0; index < 90; index++) {
            participant.callUntilAccepted(
                    submit(ROUND_ID, "pledge-" + index, "org-2:" + resourceNames.get(index % 3)),
                    pledge -> acknowledgedIds.add(pledge.getId()));
            simulation.runFor(ofMillis(index % 15 == 14 ? 2_000 : 7));
            if (index % 15 == 7) {
                SimulatedReplica leader = (index % 2 == 0 ? home : participant).findLeader();
                simulation.schedule(ofMillis(500), leader.beginOutage(SimulatedMachine::losePower));
            }
        }
        simulation.runFor(ofSeconds(40));

        assertThat(acknowledgedIds).hasSize(90);
        assertThat(readRound().getPledgeCount()).isEqualTo(90);
        assertThat(listEffectIds()).containsExactlyInAnyOrderElementsOf(acknowledgedIds);
    }

    /** https://github.com/aeron-io/aeron/issues/1466: a send that met back pressure left a snapshot inconsistent. */
    @Test
    void messageThatCouldNotBeSentSurvivesACheckpointAndARestart() {
        openRound(ofSeconds(60));
        simulation.runFor(ofSeconds(1));
        simulation.getNetwork().isolate(home.getMachines());
        assertThat(call(getReplica(0), submit("unsent")).getStatus()).isEqualTo(PledgeStatus.PLEDGE_STATUS_PENDING);
        storeCheckpoint("after-send");

        participant.getReplicas().stream()
                .map(replica -> replica.beginOutage(SimulatedMachine::losePower))
                .toList()
                .forEach(Runnable::run);
        simulation.getNetwork().heal();
        simulation.runFor(ofSeconds(60));

        assertThat(listEffectIds()).containsExactly("org-2:unsent");
    }

    /** https://github.com/etcd-io/etcd/issues/13766: the applied index was saved before its effects. */
    @Test
    void powerLossAtAnyDiskOperationOfACheckpointSkipsNoCommand() {
        List<String> expectedIds = new ArrayList<>(List.of("org-2:plant"));
        for (int operationCount = 1; operationCount <= 16; operationCount++) {
            SimulatedReplica victim = findFollower();
            simulation.runFor(CHECKPOINT_DELAY);
            victim.getMachine().getStorage().schedulePowerLoss(operationCount);
            while (victim.getMachine().isRunning()) {
                expectedIds.add(call(participant.findLeader(), putResource("resource-" + expectedIds.size()))
                        .getId());
                simulation.runFor(ofMillis(200));
            }

            victim.start();
            waitUntilReady(participant);

            assertThat(listResourceIds(victim)).containsExactlyInAnyOrderElementsOf(expectedIds);
        }
    }

    /** https://github.com/etcd-io/etcd/issues/13509: a restored member started once, and panicked the next time. */
    @Test
    void replicaRestoredFromACopyRestartsRepeatedly() {
        SimulatedReplica restored = findFollower();
        SimulatedStorage.Snapshot copy = restored.getMachine().getStorage().takeSnapshot();
        storeCheckpoint("after-copy");

        restoreReplica(restored, copy);
        for (int restartCount = 0; restartCount < 3; restartCount++) {
            restored.beginOutage(SimulatedMachine::losePower).run();
            waitUntilReady(participant);
            storeCheckpoint("restart-" + restartCount);
        }

        assertThat(listResourceIds(restored)).hasSize(5).contains("org-2:after-copy");
    }

    /** https://github.com/aeron-io/aeron/pull/1919: a leader could snapshot uncommitted state. */
    @Test
    void isolatedLeaderStoresNoUncommittedState() {
        SimulatedReplica leader = participant.findLeader();
        simulation.runFor(CHECKPOINT_DELAY);
        simulation.getNetwork().isolate(List.of(leader.getMachine()));
        var uncommitted = send(leader, putResource("uncommitted"));
        simulation.runFor(CHECKPOINT_DELAY);

        Runnable restart = leader.beginOutage(SimulatedMachine::losePower);
        participant.getMachines().forEach(simulation.getNetwork()::resetConnections);
        call(participant.findLeader(), putResource("committed"));
        simulation.getNetwork().heal();
        restart.run();
        waitUntilReady(participant);

        assertThat(uncommitted).isCompletedExceptionally();
        assertThat(listResourceIds(leader)).containsExactly("org-2:committed", "org-2:plant");
    }

    /** https://github.com/microsoft/CCF/issues/4528: a snapshot that was signed two identities ago was refused. */
    @Test
    void replicaRecoversFromACheckpointThatIsTwoKeyEpochsOld() {
        storeCheckpoint("old");
        SimulatedReplica restored = findFollower();
        SimulatedStorage.Snapshot copy = restored.getMachine().getStorage().takeSnapshot();
        rotateKeys(participant);
        rotateKeys(participant);
        storeCheckpoint("new");

        restoreReplica(restored, copy);

        assertThat(restored.getStatus().getKeySet().getEpoch()).isEqualTo(2);
        assertThat(listResourceIds(restored)).containsExactly("org-2:new", "org-2:old", "org-2:plant");
    }

    /** https://github.com/tigerbeetle/tigerbeetle/pull/2311: a primary with a bad clock dropped every request. */
    @ParameterizedTest
    @ValueSource(ints = {-5, 5})
    void leaderWithAWrongClockDoesNotStallItsOrganization(int offsetHours) {
        openRound(ofSeconds(20));
        home.findLeader().getMachine().setClockOffset(ofHours(offsetHours));
        simulation.runFor(ofSeconds(10));

        assertThat(call(getReplica(0), submit("timely")).getStatus()).isEqualTo(PledgeStatus.PLEDGE_STATUS_ACCEPTED);
        simulation.runFor(ofSeconds(11));

        assertThat(listEffectIds()).containsExactly("org-2:timely");
    }

    /** https://github.com/tigerbeetle/tigerbeetle/issues/2118: a lookup showed a reservation 5 s after it expired. */
    @Test
    void idleFederationReleasesAHoldAtTheDeadline() {
        call(home.findLeader(), openRound("round", /* targetKw= */ 2, ofSeconds(10)));
        call(getReplica(0), submit("insufficient"));
        var staleRead =
                GetResourceRequest.newBuilder().setName("plant").setStale(true).build();
        Function<TrothService, CompletableFuture<Resource>> read = service -> service.getResource(ADMIN, staleRead);
        assertThat(call(getReplica(0), read).getHoldersList()).hasSize(1);

        simulation.runFor(ofMillis(10_500));

        assertThat(participant.getReplicas())
                .allSatisfy(replica ->
                        assertThat(call(replica, read).getHoldersList()).isEmpty());
    }

    /** https://github.com/cosmos/ibc/issues/635: a transfer over an expired light client needed governance to recover. */
    @Test
    void pledgeOverALinkWhoseKeysBecomeObsoleteResolvesWithoutAnOperator() {
        openRound(ofSeconds(30));
        simulation.runFor(ofSeconds(1));
        simulation.getNetwork().isolate(home.getMachines());
        call(getReplica(0), submit("stranded"));
        for (SimulatedOrganization organization : List.of(home, participant, home, participant)) {
            rotateKeys(organization);
        }
        simulation.runFor(ofMinutes(2));

        simulation.getNetwork().heal();
        simulation.runFor(ofSeconds(15));

        assertRefused(getReplica(0), submit("stranded"), ErrorCode.ERROR_CODE_DEADLINE_PASSED);
        var request = GetResourceRequest.newBuilder().setName("plant").build();
        assertThat(call(getReplica(0), service -> service.getResource(ADMIN, request))
                        .getHoldersList())
                .isEmpty();
    }

    /** https://github.com/hyperledger/fabric/issues/3562: a rotation was refused with one of three orderers down. */
    @Test
    void keysRotateWhileOneOfThreeReplicasIsDown() {
        openRound(ofSeconds(60));
        Runnable restart = getReplica(2).beginOutage(SimulatedMachine::losePower);
        simulation.runFor(ofSeconds(3));

        rotateKeys(participant);

        assertThat(call(getReplica(0), submit("rotated")).getStatus()).isEqualTo(PledgeStatus.PLEDGE_STATUS_ACCEPTED);
        restart.run();
        waitUntilReady(participant);
        assertThat(getReplica(2).getStatus().getKeySet()).isEqualTo(participant.getKeySet());
    }

    /** https://github.com/tendermint/tendermint/issues/8626: catching up on large blocks exhausted the memory. */
    @Test
    void replicaCatchesUpOnLargeBlocksInTransfersOfBoundedSize() {
        SimulatedReplica lagging = findFollower();
        Runnable restart = lagging.beginOutage(SimulatedMachine::crash);
        ResourceTerms largeTerms = createLargeTerms();
        for (int index = 0; index < 160; index++) {
            call(
                    participant.findLeader(),
                    putResource("large", largeTerms.toBuilder().setCapacityKw(index + 1), index));
        }
        var frameSizes = new IntSummaryStatistics();
        simulation.getNetwork().setFrameInterceptor((_, receiver, frame) -> {
            if (receiver.equals(lagging.getMachine())) {
                frameSizes.accept(frame.size());
            }
            return List.of(frame);
        });

        restart.run();
        waitUntilReady(participant);

        assertThat(frameSizes.getSum()).isGreaterThan(24 << 20);
        assertThat(frameSizes.getMax()).isLessThan(9 << 20);
    }

    /** The first block after a pause is a checkpoint. */
    private void storeCheckpoint(String resourceName) {
        simulation.runFor(CHECKPOINT_DELAY);
        call(participant.findLeader(), putResource(resourceName));
        simulation.runFor(CHECKPOINT_DELAY);
    }

    private void restoreReplica(SimulatedReplica replica, SimulatedStorage.Snapshot copy) {
        Runnable restart = replica.beginOutage(SimulatedMachine::crash);
        replica.getMachine().getStorage().restoreSnapshot(copy);
        restart.run();
        waitUntilReady(participant);
    }

    private void rotateKeys(SimulatedOrganization organization) {
        KeySet.Builder next = organization.getKeySet().toBuilder();
        next.setEpoch(next.getEpoch() + 1);
        for (Member.Builder member : next.getMembersBuilderList()) {
            member.setPublicKey(organization.generateKey(member.getId()).getPublicKey());
        }
        organization.setKeySet(call(organization.findLeader(), service -> service.changeKeySet(ADMIN, next.build())));
    }

    private List<String> listResourceIds(SimulatedReplica replica) {
        return call(replica, service -> service.listResources(ADMIN, ListResourcesRequest.getDefaultInstance()))
                .getResourcesList()
                .stream()
                .map(Resource::getId)
                .toList();
    }
}
