package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Caller;
import dev.troth.proto.DeclineResourceRequest;
import dev.troth.proto.DeclineResourceResponse;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EndRoundRequest;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.Role;
import dev.troth.proto.WithdrawPledgeRequest;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An outage ends everything that a resource has in its window, and nothing else. */
class OutageTest extends AgentScenario {
    private static final Caller OPERATOR = createCaller("control-room", Role.ROLE_OPERATOR);

    @BeforeEach
    void putBattery() {
        setAgents("battery");
    }

    @Test
    void declinesAnEffectWhoseConditionIsLost() {
        submitDependentPledge();
        simulation.runFor(Duration.ofSeconds(5));
        decline("needed");

        assertThat(reportOutage(ADMIN, Duration.ZERO).getDeclinedList()).containsExactly("org-2:dependent");
        assertThat(reportOutage(ADMIN, Duration.ZERO).getDeclinedList()).isEmpty();
    }

    @Test
    void declinesAnEffectThatALostConditionWithheld() {
        submitDependentPledge();
        // The decline crosses the outcome, which therefore commits both pledges.
        simulation.getNetwork().setLatency(Duration.ofMillis(1), Duration.ofMillis(300));
        var read = GetRoundRequest.newBuilder().setRoundId(ROUND_ID).build();
        while (call(home.findLeader(), service -> service.getRound(ADMIN, read)).getDecidedAtMillis() == 0) {
            simulation.runFor(Duration.ofMillis(10));
        }
        decline("needed");
        assertThat(listEffectIds()).isEmpty();

        assertThat(reportOutage(ADMIN, Duration.ZERO).getDeclinedList()).containsExactly("org-2:dependent");
    }

    @Test
    void letsAnOperatorWithdrawOnlyThroughAnOutage() {
        openRound(Duration.ofMinutes(1));
        submit(ROUND_ID, "open", createTerms("battery", 1));
        var withdrawal = WithdrawPledgeRequest.newBuilder()
                .setRoundId(ROUND_ID)
                .setName("open")
                .build();

        assertRefused(
                getReplica(0),
                service -> service.withdrawPledge(OPERATOR, withdrawal),
                ErrorCode.ERROR_CODE_PERMISSION_DENIED);
        assertThat(reportOutage(OPERATOR, Duration.ZERO).getWithdrawnList()).containsExactly("org-2:open");
    }

    @Test
    void reachesEveryPledgeWhileTheHomeIsDown() {
        openRound(Duration.ofMinutes(10));
        for (int index = 0; index < 150; index++) {
            submit(ROUND_ID, "open-" + index, createTerms("battery", 1));
        }
        retainStandby();
        stopHome();

        DeclineResourceResponse first = reportOutage(ADMIN, Duration.ZERO);
        DeclineResourceResponse second = reportOutage(ADMIN, Duration.ZERO);

        assertThat(first.getDeclinedList()).containsExactly("org-2:standby");
        assertThat(List.of(first, second).stream()
                        .flatMap(response -> response.getFailuresList().stream())
                        .map(failure -> failure.getPledgeId())
                        .distinct())
                .hasSize(150);
    }

    @Test
    void keepsWhatAStandDownEndsBeforeTheOutage() {
        retainStandby();
        var standDown = EndRoundRequest.newBuilder()
                .setRoundId("org-1:capped")
                .setAtMillis(simulation.getWallMillis() + Duration.ofMinutes(5).toMillis())
                .setReason("the line returns")
                .build();
        call(home.findLeader(), service -> service.endRound(ADMIN, standDown));
        simulation.runFor(Duration.ofSeconds(1));

        for (String resourceName : List.of("plant", "battery")) {
            assertThat(reportOutage(ADMIN, resourceName, Duration.ofMinutes(6)).getDeclinedList())
                    .isEmpty();
        }
        assertThat(reportOutage(ADMIN, "battery", Duration.ofMinutes(4)).getDeclinedList())
                .containsExactly("org-2:standby");
        assertThat(reportOutage(ADMIN, "plant", Duration.ofMinutes(4)).getDeclinedList())
                .containsExactly("org-2:cheap");
    }

    private void submitDependentPledge() {
        openRound(Duration.ofSeconds(3));
        submit(ROUND_ID, "needed", createTerms("plant", 1));
        PledgeTerms.Builder dependent = createTerms("battery", 1);
        dependent.getConditionBuilder().setRequiresPledge("org-2:needed");
        submit(ROUND_ID, "dependent", dependent);
    }

    private void retainStandby() {
        long deadlineMillis = simulation.getWallMillis() + 3_000;
        var request = OpenRoundRequest.newBuilder().setName("capped");
        request.getTermsBuilder()
                .setTargetKw(1)
                .setCapKw(1)
                .setStandbyKw(1)
                .setDeadlineMillis(deadlineMillis)
                .getWindowBuilder()
                .setStartMillis(deadlineMillis + 60_000)
                .setEndMillis(deadlineMillis + 3_600_000);
        call(home.findLeader(), service -> service.openRound(ADMIN, request.build()));
        submit("org-1:capped", "cheap", createTerms("plant", 1));
        submit(
                "org-1:capped",
                "standby",
                createTerms("battery", 1).setStandby(true).setPricePerMwh(9));
        simulation.runFor(Duration.ofSeconds(5));
    }

    private void stopHome() {
        home.getReplicas().forEach(replica -> replica.beginOutage(SimulatedMachine::crash));
    }

    private void decline(String name) {
        var request = RespondToEffectRequest.newBuilder()
                .setEffectId("org-2:" + name)
                .setResponse(EffectResponse.EFFECT_RESPONSE_DECLINED)
                .build();
        call(getReplica(0), service -> service.respondToEffect(ADMIN, request));
        simulation.runFor(Duration.ofSeconds(1));
    }

    private DeclineResourceResponse reportOutage(Caller caller, Duration untilStart) {
        return reportOutage(caller, "battery", untilStart);
    }

    private DeclineResourceResponse reportOutage(Caller caller, String resourceName, Duration untilStart) {
        var request = DeclineResourceRequest.newBuilder().setName(resourceName);
        long startMillis = simulation.getWallMillis() + untilStart.toMillis();
        request.getWindowBuilder().setStartMillis(startMillis).setEndMillis(startMillis + 3_600_000);
        return call(getReplica(0), service -> service.declineResource(caller, request.build()));
    }
}
