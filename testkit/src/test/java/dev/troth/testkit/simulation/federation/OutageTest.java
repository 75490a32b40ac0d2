package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.validation.Limits;
import dev.troth.node.api.TrothService;
import dev.troth.proto.Caller;
import dev.troth.proto.DeclineFailure;
import dev.troth.proto.DeclineResourceRequest;
import dev.troth.proto.DeclineResourceResponse;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EndRoundRequest;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Escrow;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Resource;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RestoreResourceRequest;
import dev.troth.proto.Role;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.proto.WithdrawPledgeRequest;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An outage ends everything that a resource has in its window, and nothing else, and admits no pledge there. */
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
            DeclineResourceResponse response = reportOutage(ADMIN, resourceName, Duration.ofMinutes(6));
            assertThat(response.getDeclinedList()).isEmpty();
            assertThat(response.getUnavailable()).isTrue();
            assertThat(readResource(resourceName, Duration.ofMinutes(10)).getFreeSharedKw())
                    .isZero();
        }
        assertThat(reportOutage(ADMIN, "battery", Duration.ofMinutes(4)).getDeclinedList())
                .containsExactly("org-2:standby");
        assertThat(reportOutage(ADMIN, "plant", Duration.ofMinutes(4)).getDeclinedList())
                .containsExactly("org-2:cheap");
    }

    @ParameterizedTest
    @EnumSource(names = {"ROLE_OPERATOR", "ROLE_AGENT", "ROLE_ADMIN"})
    void refusesPledgesInTheWindowUntilTheOutageEnds(Role role) {
        Caller reporter = createCaller("first", role);
        setAgents("battery", FIRST);
        ResourceTerms original = readResource("battery", Duration.ZERO).getTerms();
        openRound(Duration.ofMinutes(1));

        assertThat(reportOutage(reporter, Duration.ZERO).getUnavailable()).isTrue();

        Resource resource = readResource("battery", Duration.ofMinutes(2));
        assertThat(List.of(resource.getFreeKw(), resource.getFreeSharedKw())).containsOnly(0L);
        assertThat(resource.getCeiling()).isEqualTo(original);
        assertThat(resource.getTerms().getAgentsList()).containsExactly("first");
        assertThat(readResource("battery", Duration.ofMinutes(61)).getFreeKw()).isEqualTo(1_000);
        for (Escrow escrow : List.of(Escrow.ESCROW_FIRM, Escrow.ESCROW_SHARED)) {
            assertRefused(
                    getReplica(1),
                    createSubmission(escrow.name(), createTerms("battery", 1).setEscrow(escrow)),
                    ErrorCode.ERROR_CODE_INSUFFICIENT_CAPACITY);
        }
        assertThat(reportOutage(reporter, Duration.ofMinutes(-1)).getUnavailable())
                .isTrue();

        assertThat(endOutage(reporter).getTerms()).isEqualTo(original);
        submit(ROUND_ID, "after", createTerms("battery", 1_000));
    }

    @Test
    void keepsTheAgentsLimitsOutsideTheOutageAndAfterItsEnd() {
        setAgents("battery", FIRST);
        Resource resource = readResource("battery", Duration.ZERO);
        var derating = PutResourceRequest.newBuilder().setName("battery").setIfVersion(resource.getVersion());
        derating.getTermsBuilder()
                .mergeFrom(resource.getTerms())
                .setCapacityKw(400)
                .addScheduleBuilder()
                .setCapacityKw(100)
                .setWindow(createWindow(Duration.ofHours(2), Duration.ofHours(1)));
        call(getReplica(0), service -> service.putResource(FIRST, derating.build()));

        reportOutage(OPERATOR, Duration.ZERO);
        assertThat(readResource("battery", Duration.ofMinutes(70)).getFreeKw()).isEqualTo(400);

        assertThat(endOutage(OPERATOR).getTerms()).isEqualTo(derating.getTerms());
    }

    @Test
    @Tag("known-issue")
    void endsAnOutageByAPutThatOmitsItsStep() {
        setAgents("battery", FIRST);
        reportOutage(OPERATOR, Duration.ZERO);

        putSchedule(Duration.ofHours(2), 100);

        assertThat(readResource("battery", Duration.ofMinutes(5)).getFreeKw()).isEqualTo(1_000);
    }

    @Test
    @Tag("known-issue")
    void losesTheAgentsStepInsideAnOutageThatEndsEarly() {
        setAgents("battery", FIRST);
        putSchedule(Duration.ofMinutes(10), 100);
        reportOutage(OPERATOR, Duration.ZERO);

        endOutage(OPERATOR);

        assertThat(readResource("battery", Duration.ofMinutes(15)).getFreeKw()).isEqualTo(1_000);
    }

    @Test
    @Tag("known-issue")
    void endsTheOverlapOfAnotherOutage() {
        setAgents("battery", FIRST);
        var request = RestoreResourceRequest.newBuilder()
                .setName("battery")
                .setWindow(createWindow(Duration.ZERO, Duration.ofHours(1)))
                .build();
        reportOutage(OPERATOR, Duration.ZERO);
        reportOutage(FIRST, Duration.ofMinutes(30));

        call(getReplica(0), service -> service.restoreResource(OPERATOR, request));

        assertThat(readResource("battery", Duration.ofMinutes(45)).getFreeKw()).isEqualTo(1_000);
        assertThat(readResource("battery", Duration.ofMinutes(75)).getFreeKw()).isZero();
    }

    @Test
    @Tag("known-issue")
    void raisesTheAgentsStepOfZeroOutsideTheOutage() {
        setAgents("battery", FIRST);
        putSchedule(Duration.ofHours(2), 0);
        reportOutage(OPERATOR, Duration.ZERO);

        endOutage(OPERATOR);

        assertThat(readResource("battery", Duration.ofMinutes(125)).getFreeKw()).isEqualTo(1_000);
    }

    @Test
    @Tag("known-issue")
    void leavesTheScheduleOfAResourceWithTheMaximumOfAgents() {
        setAgents(
                "battery",
                IntStream.range(0, Limits.MAX_AGENTS_PER_RESOURCE)
                        .mapToObj(index -> createCaller("agent-" + index, Role.ROLE_AGENT))
                        .toArray(Caller[]::new));

        DeclineResourceResponse response = reportOutage(OPERATOR, Duration.ZERO);

        assertThat(response.getUnavailable()).isFalse();
        assertThat(response.getFailures(0).getError().getCode()).isEqualTo(ErrorCode.ERROR_CODE_TOO_LARGE);
        assertThat(readResource("battery", Duration.ofMinutes(5)).getFreeKw()).isEqualTo(1_000);
    }

    @Test
    @Tag("known-issue")
    void cannotEndAnOutageWhoseStepAnAdminHasPut() {
        setAgents("battery", FIRST);
        reportOutage(OPERATOR, Duration.ZERO);
        Resource resource = readResource("battery", Duration.ZERO);
        var request = PutResourceRequest.newBuilder()
                .setName("battery")
                .setIfVersion(resource.getVersion())
                .setTerms(resource.getTerms().toBuilder().setCapacityKw(2_000))
                .build();
        call(getReplica(0), service -> service.putResource(ADMIN, request));

        endOutage(OPERATOR);

        assertThat(readResource("battery", Duration.ofMinutes(5)).getFreeKw()).isZero();
    }

    @Test
    void refusesNewPledgesWhileAWithdrawalAwaitsTheHome() {
        openRound(Duration.ofMinutes(10));
        submit(ROUND_ID, "open", createTerms("battery", 1));
        stopHome();

        DeclineResourceResponse response = reportOutage(OPERATOR, Duration.ZERO);

        assertThat(response.getFailuresList())
                .extracting(DeclineFailure::getPledgeId)
                .containsExactly("org-2:open");
        assertThat(response.getUnavailable()).isFalse();
        for (int minutes : List.of(1, 15, 40)) {
            assertThat(readResource("battery", Duration.ofMinutes(minutes)).getFreeSharedKw())
                    .isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 6, 10, 15, 20, 30, 50})
    void commitsNoPledgeThatRacesWithConcurrentReports(int delayMillis) {
        openRound(Duration.ofSeconds(10));
        submit(ROUND_ID, "early", createTerms("battery", 1));
        var request = DeclineResourceRequest.newBuilder()
                .setName("battery")
                .setWindow(createWindow(Duration.ZERO, Duration.ofHours(1)))
                .build();
        var reports = IntStream.range(0, 3)
                .mapToObj(index -> send(getReplica(index), service -> service.declineResource(OPERATOR, request)))
                .toList();
        simulation.runFor(Duration.ofMillis(delayMillis));
        var _ = send(getReplica(1), createSubmission("racing", createTerms("battery", 1)));

        // Only a response that says so ends the repeats.
        boolean isUnavailable =
                reports.stream().map(this::await).toList().stream().anyMatch(DeclineResourceResponse::getUnavailable);
        if (!isUnavailable) {
            simulation.runFor(Duration.ofSeconds(1));
            assertThat(reportOutage(OPERATOR, Duration.ZERO).getUnavailable()).isTrue();
        }
        simulation.runFor(Duration.ofSeconds(15));

        assertThat(listEffectIds()).isEmpty();
        assertThat(readResource("battery", Duration.ZERO).getTerms().getAgentsList())
                .isEmpty();
    }

    @Test
    void letsNoOtherAgentOrAuditorEndAnOutage() {
        reportOutage(OPERATOR, Duration.ZERO);
        var request = RestoreResourceRequest.newBuilder()
                .setName("battery")
                .setWindow(createWindow(Duration.ZERO, Duration.ofHours(1)))
                .build();

        for (Caller caller : List.of(SECOND, createCaller("auditor", Role.ROLE_AUDITOR))) {
            assertRefused(
                    getReplica(0),
                    service -> service.restoreResource(caller, request),
                    ErrorCode.ERROR_CODE_PERMISSION_DENIED);
        }
    }

    private static Function<TrothService, CompletableFuture<Pledge>> createSubmission(
            String name, PledgeTerms.Builder terms) {
        var request = SubmitPledgeRequest.newBuilder()
                .setRoundId(ROUND_ID)
                .setName(name)
                .setTerms(terms)
                .build();
        return service -> service.submitPledge(ADMIN, request);
    }

    /** The agent replaces the battery's schedule with one step of 10 minutes. */
    private void putSchedule(Duration untilStart, long capacityKw) {
        Resource resource = readResource("battery", Duration.ZERO);
        var request = PutResourceRequest.newBuilder().setName("battery").setIfVersion(resource.getVersion());
        request.getTermsBuilder()
                .mergeFrom(resource.getTerms())
                .clearSchedule()
                .addScheduleBuilder()
                .setCapacityKw(capacityKw)
                .setWindow(createWindow(untilStart, Duration.ofMinutes(10)));
        call(getReplica(0), service -> service.putResource(FIRST, request.build()));
    }

    private Window createWindow(Duration untilStart, Duration length) {
        long startMillis = simulation.getWallMillis() + untilStart.toMillis();
        return Window.newBuilder()
                .setStartMillis(startMillis)
                .setEndMillis(startMillis + length.toMillis())
                .build();
    }

    /** The result has the free power of the minute that starts after {@code untilStart}. */
    private Resource readResource(String name, Duration untilStart) {
        Window window = createWindow(untilStart, Duration.ofMinutes(1));
        var request = GetResourceRequest.newBuilder()
                .setName(name)
                .setStartMillis(window.getStartMillis())
                .setEndMillis(window.getEndMillis())
                .build();
        return call(getReplica(0), service -> service.getResource(ADMIN, request));
    }

    private Resource endOutage(Caller caller) {
        var request = RestoreResourceRequest.newBuilder()
                .setName("battery")
                .setWindow(createWindow(Duration.ofHours(-1), Duration.ofDays(1)))
                .build();
        return call(getReplica(2), service -> service.restoreResource(caller, request));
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
        var request = DeclineResourceRequest.newBuilder()
                .setName(resourceName)
                .setWindow(createWindow(untilStart, Duration.ofHours(1)));
        return call(getReplica(0), service -> service.declineResource(caller, request.build()));
    }
}
