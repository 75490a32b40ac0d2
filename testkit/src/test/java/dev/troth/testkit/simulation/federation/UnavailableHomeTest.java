package dev.troth.testkit.simulation.federation;

import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_UNAVAILABLE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_UNKNOWN_ROUND;
import static dev.troth.proto.Reachability.REACHABILITY_UNREACHABLE;
import static dev.troth.testkit.simulation.Identities.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.node.api.TrothService;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.Reachability;
import dev.troth.proto.RetireOrganizationRequest;
import dev.troth.proto.WithdrawPledgeRequest;
import dev.troth.protocol.ApiException;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a participant answers while a home certifies nothing, and after it has retired that home. */
class UnavailableHomeTest extends TwoOrganizationScenario {
    @Test
    void refusesNewPledgesWhileTheHomesRunningReplicasHaveNoLeader() {
        openRound(Duration.ofMinutes(5));
        simulation.runFor(Duration.ofSeconds(3));
        Runnable endOutage = home.getReplicas().get(2).beginOutage(SimulatedMachine::crash);
        home.getReplicas().get(1).beginOutage(SimulatedMachine::crash).run();

        simulation.runFor(Duration.ofSeconds(10));

        assertThat(getHomeReachability()).isEqualTo(REACHABILITY_UNREACHABLE);
        assertRefused(getReplica(0), submit("held"), ERROR_CODE_UNAVAILABLE);

        endOutage.run();
        waitUntilReady(home);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(call(getReplica(0), submit("held")).getStatus()).isEqualTo(PledgeStatus.PLEDGE_STATUS_ACCEPTED);
    }

    @Test
    void refusesNewPledgesWhileAnEmptyReplicaWaitsBesideADeadOne() {
        openRound(Duration.ofMinutes(5));
        simulation.runFor(Duration.ofSeconds(3));
        var _ = home.getReplicas().get(2).beginOutage(SimulatedMachine::crash);
        SimulatedReplica erased = home.getReplicas().get(1);
        Runnable restart = erased.beginOutage(SimulatedMachine::crash);
        erased.getMachine().getStorage().erase();
        restart.run();

        simulation.runFor(Duration.ofSeconds(10));

        assertThat(getHomeReachability()).isEqualTo(REACHABILITY_UNREACHABLE);
        assertRefused(getReplica(0), submit("held"), ERROR_CODE_UNAVAILABLE);
    }

    @Test
    void staysUnreachableWhileAReplicaKeepsCrashingBesideADeadOne() {
        openRound(Duration.ofMinutes(5));
        simulation.runFor(Duration.ofSeconds(3));
        var _ = home.getReplicas().get(2).beginOutage(SimulatedMachine::crash);

        for (int restartCount = 0; restartCount < 6; restartCount++) {
            home.getReplicas().get(1).beginOutage(SimulatedMachine::crash).run();
            simulation.runFor(Duration.ofSeconds(3));
        }

        assertThat(getHomeReachability()).isEqualTo(REACHABILITY_UNREACHABLE);
    }

    @Test
    void refusesNewPledgesWhileTheHomesLeaderCertifiesNothing() {
        stallHome();
        var _ = send(getReplica(0), submit("first"));
        simulation.runFor(Duration.ofSeconds(20));

        assertThat(getHomeReachability()).isEqualTo(REACHABILITY_UNREACHABLE);
        assertRefused(getReplica(0), submit("held"), ERROR_CODE_UNAVAILABLE);

        simulation.runFor(Duration.ofSeconds(102));

        assertThat(call(getReplica(0), submit("held")).getStatus()).isEqualTo(PledgeStatus.PLEDGE_STATUS_ACCEPTED);
    }

    @Test
    void forwardsAPledgeToAHomeThatHasExecutedOneBlockFor14Seconds() {
        stallHome();
        var _ = send(getReplica(0), submit("first"));
        simulation.runFor(Duration.ofSeconds(14));

        assertThat(call(getReplica(0), submit("second")).getStatus()).isEqualTo(PledgeStatus.PLEDGE_STATUS_PENDING);

        simulation.runFor(Duration.ofMinutes(2));

        assertThat(call(getReplica(0), submit("second")).getStatus()).isEqualTo(PledgeStatus.PLEDGE_STATUS_ACCEPTED);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void refusesNewPledgesWhileAMajorityOfTheHomeHasEmptyDisks(int runningCount) {
        openRound(Duration.ofMinutes(5));
        simulation.runFor(Duration.ofSeconds(3));
        List<Runnable> restarts = home.getReplicas().stream()
                .map(replica -> replica.beginOutage(SimulatedMachine::crash))
                .toList();
        for (int index = 0; index < 2; index++) {
            home.getReplicas().get(index).getMachine().getStorage().erase();
        }
        restarts.subList(0, runningCount).forEach(Runnable::run);

        simulation.runFor(Duration.ofSeconds(20));

        assertThat(getHomeReachability()).isEqualTo(REACHABILITY_UNREACHABLE);
        assertRefused(getReplica(0), submit("held"), ERROR_CODE_UNAVAILABLE);
    }

    private void stallHome() {
        openRound(Duration.ofMinutes(5));
        simulation.runFor(Duration.ofSeconds(3));
        home.getMachines().forEach(machine -> machine.stallThreads("fold"::equals, Duration.ofMinutes(2)));
    }

    @Test
    void refusesAPledgeToAnUnknownRoundOfARetiredHomeWithoutARetry() {
        assertUnknownRound(/* isRetryable= */ true);

        retireHome();

        assertUnknownRound(/* isRetryable= */ false);
    }

    /** A 409 would promise that the pledge never counts, but the home has accepted it. */
    @Test
    void reportsNoConflictForAPendingPledgeOfARetiredHome() {
        openRound(Duration.ofMinutes(5));
        simulation.runFor(Duration.ofSeconds(3));

        assertUnknownResultAfterRetirement(submit("pending"));
    }

    @Test
    void reportsNoConflictForAPendingWithdrawalAtARetiredHome() {
        openRound(Duration.ofMinutes(5));
        simulation.runFor(Duration.ofSeconds(3));
        call(getReplica(0), submit("withdrawn"));
        call(getReplica(0), submit("kept"));

        assertUnknownResultAfterRetirement(withdraw("withdrawn"));

        Pledge pledge = call(getReplica(1), submit("withdrawn"));
        assertThat(pledge.hasReceipt()).isTrue();
        assertThat(pledge.getWithdrawalRefusal().getCode()).isEqualTo(ErrorCode.ERROR_CODE_NOT_FOUND);
        assertRefused(getReplica(1), withdraw("kept"), ERROR_CODE_INVALID_STATE);
    }

    private static Function<TrothService, CompletableFuture<Pledge>> withdraw(String name) {
        var request = WithdrawPledgeRequest.newBuilder()
                .setRoundId(ROUND_ID)
                .setName(name)
                .build();
        return service -> service.withdrawPledge(ADMIN, request);
    }

    private void assertUnknownResultAfterRetirement(Function<TrothService, CompletableFuture<Pledge>> request) {
        home.getMachines().forEach(machine -> machine.stallThreads("fold"::equals, Duration.ofSeconds(3)));
        var waiting = send(getReplica(0), request);
        simulation.runFor(Duration.ofSeconds(1));

        retireHome();
        simulation.runFor(Duration.ofSeconds(1));

        assertThatThrownBy(waiting::join)
                .cause()
                .isInstanceOfSatisfying(
                        ApiException.class,
                        e -> assertThat(e.getError().getRetryable()).isTrue());
        assertRefused(getReplica(1), request, ErrorCode.ERROR_CODE_NOT_FOUND);
    }

    @Test
    void refusesToAdmitARetiredOrganization() {
        var description = home.getDescription();
        call(getReplica(0), service -> service.addOrganization(ADMIN, description));

        retireHome();

        assertRefused(getReplica(1), service -> service.addOrganization(ADMIN, description), ERROR_CODE_INVALID_STATE);
    }

    private void assertUnknownRound(boolean isRetryable) {
        assertThatThrownBy(() -> call(getReplica(0), submit("p")))
                .cause()
                .isInstanceOfSatisfying(ApiException.class, e -> {
                    assertThat(e.getError().getCode()).isEqualTo(ERROR_CODE_UNKNOWN_ROUND);
                    assertThat(e.getError().getRetryable()).isEqualTo(isRetryable);
                });
    }

    private void retireHome() {
        var request = RetireOrganizationRequest.newBuilder()
                .setId("org-1")
                .setReason("lost")
                .setForce(true)
                .build();
        call(getReplica(0), service -> service.retireOrganization(ADMIN, request));
    }

    private Reachability getHomeReachability() {
        return getReplica(0).getStatus().getPeers(0).getReachability();
    }
}
