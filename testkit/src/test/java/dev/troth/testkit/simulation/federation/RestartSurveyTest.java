package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.troth.node.replica.health.Readiness;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetResourceRequest;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The participant's replicas restart without a declaration. The home has received its blocks. */
class RestartSurveyTest extends TwoOrganizationScenario {
    @BeforeEach
    void sendPledge() {
        call(home.findLeader(), openRound("round", 1_000, ofSeconds(500)));
        simulation.runFor(ofSeconds(5));
        call(participant.findLeader(), submit("first"));
    }

    @Test
    void acknowledgesNoWriteOnSnapshotsOfAllMachinesIfAReachablePeerHasALaterBlock() {
        List<SimulatedReplica> replicas = participant.getReplicas();
        int sharedHeight = restartFromSnapshots();
        List<CompletableFuture<?>> writes = new ArrayList<>();
        List<Throwable> halts = new ArrayList<>();

        for (int index = 0; index < 1_000; index++) {
            Throwable halt = catchThrowable(() -> simulation.runFor(ofMillis(10)));
            if (halt != null) {
                halts.add(halt);
            }
            writes.add(send(replicas.get(index % replicas.size()), putResource("resource-" + index)));
        }

        assertThat(writes).noneMatch(write -> write.isDone() && !write.isCompletedExceptionally());
        assertThat(monitor.getHeaders(participant.getId())).hasSize(sharedHeight);
        assertThat(halts)
                .hasSize(2)
                .allSatisfy(halt -> assertThat(halt).hasStackTraceContaining("the organization lost certified blocks"));
    }

    /** Passes only while the survey ends without the peer's answer. See journal/forgery-with-a-majority-of-keys.md. */
    @Test
    @Tag("known-issue")
    void acknowledgesAWriteOnSnapshotsOfAllMachinesBeforeASlowPeerAnswers() {
        restartFromSnapshots();
        delayHome();

        assertThat(measureFirstWrite()).isGreaterThan(ofSeconds(2));

        assertRollbackHaltsAReplica();
    }

    @Test
    void answersNoReadAndIsNotReadyDuringTheSurvey() {
        int sharedHeight = restartFromSnapshots();
        delayHome();
        waitUntilRecovered();

        for (SimulatedReplica replica : participant.getReplicas()) {
            assertThat(replica.getStatus().getReady()).isFalse();
            for (boolean stale : List.of(false, true)) {
                var request = GetResourceRequest.newBuilder()
                        .setName("lost")
                        .setStale(stale)
                        .build();
                assertRefused(
                        replica, service -> service.getResource(ADMIN, request), ErrorCode.ERROR_CODE_UNAVAILABLE);
            }
        }

        assertThat(monitor.getHeaders(participant.getId())).hasSize(sharedHeight);
        assertRollbackHaltsAReplica();
    }

    @Test
    void waitsForNoTimeoutBesideAReachablePeer() {
        cutPower(participant.getReplicas()).forEach(Runnable::run);

        assertThat(measureFirstWrite()).isLessThan(ofMillis(500));
    }

    @Test
    void waitsForNoTimeoutIfThePeerRestartsToo() {
        cutPower(Stream.concat(home.getReplicas().stream(), participant.getReplicas().stream())
                        .toList())
                .forEach(Runnable::run);

        assertThat(measureFirstWrite()).isLessThan(ofSeconds(2));
    }

    @Test
    void continuesAfterTheTimeoutBesideASilentPeer() {
        simulation.getNetwork().isolate(home.getMachines());
        cutPower(participant.getReplicas()).forEach(Runnable::run);

        assertThat(measureFirstWrite()).isBetween(ofSeconds(2), ofMillis(3_500));
    }

    @Test
    void delaysNoFailoverAfterARollingRestartBesideASilentPeer() {
        simulation.getNetwork().isolate(home.getMachines());
        SimulatedReplica leader = participant.findLeader();
        for (SimulatedReplica replica : participant.getReplicas()) {
            if (!replica.equals(leader)) {
                replica.beginOutage(SimulatedMachine::losePower).run();
                waitUntilReady(participant);
            }
        }
        Runnable restart = leader.beginOutage(SimulatedMachine::losePower);
        simulation.runFor(ofSeconds(1));
        restart.run();

        assertThat(measureFirstWrite()).isLessThan(ofMillis(500));
    }

    /** Returns the height of the snapshots. The home has received a later block, which has the resource "lost". */
    private int restartFromSnapshots() {
        List<SimulatedReplica> replicas = participant.getReplicas();
        List<SimulatedStorage.Snapshot> snapshots = replicas.stream()
                .map(replica -> replica.getMachine().getStorage().takeSnapshot())
                .toList();
        int sharedHeight = monitor.getHeaders(participant.getId()).size();
        call(participant.findLeader(), putResource("lost"));
        call(participant.findLeader(), submit("seen-by-the-peer"));
        List<Runnable> restarts = cutPower(replicas);
        for (int index = 0; index < replicas.size(); index++) {
            replicas.get(index).getMachine().getStorage().restoreSnapshot(snapshots.get(index));
        }
        monitor.discardBlocksAbove(participant.getId(), sharedHeight);
        simulation.runFor(ofSeconds(1));
        restarts.forEach(Runnable::run);
        return sharedHeight;
    }

    private void delayHome() {
        home.getMachines().forEach(machine -> machine.stallThreads(_ -> true, ofSeconds(6)));
    }

    private void assertRollbackHaltsAReplica() {
        assertThatThrownBy(() -> simulation.runFor(ofSeconds(20)))
                .hasStackTraceContaining("the organization lost certified blocks");
    }

    private static List<Runnable> cutPower(List<SimulatedReplica> replicas) {
        return replicas.stream()
                .map(replica -> replica.beginOutage(SimulatedMachine::losePower))
                .toList();
    }

    /** Waits until nothing but the survey keeps the participant's replicas from being ready. */
    private void waitUntilRecovered() {
        simulation.runUntil(
                participant + " has recovered",
                () -> participant.getReplicas().stream()
                        .map(SimulatedReplica::getStatus)
                        .allMatch(status ->
                                status.getReady() || status.getWaitReason().equals(Readiness.ROLLBACK_CHECK_REASON)),
                ofSeconds(60));
    }

    /** Returns the time from the recovery of the participant's replicas to its first acknowledged write. */
    private Duration measureFirstWrite() {
        waitUntilRecovered();
        long startNanos = simulation.getElapsedNanos();
        call(participant.findLeader(), putResource("after-the-restart"));
        return Duration.ofNanos(simulation.getElapsedNanos() - startNanos);
    }
}
