package dev.troth.testkit.simulation.federation;

import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_CONDITION_LOST;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_DECLINED;
import static dev.troth.proto.WarningReason.WARNING_REASON_CONDITION_AT_RISK;
import static dev.troth.testkit.simulation.Identities.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.NoticeReason;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.WarningReason;
import dev.troth.testkit.simulation.Profile;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The home's pledge requires the participant's. Each fault begins while the outcome is in flight. */
class OverdueEffectTest extends AgentScenario {
    /** The window ends 12 s after the deadline. */
    private static final Duration FAULT_DURATION = Duration.ofSeconds(14);

    @Override
    Profile getProfile() {
        return Profile.PRODUCTION;
    }

    @ParameterizedTest
    @ValueSource(strings = {"prepare", "fold", "seal"})
    void notifiesTheDependentIfAllReplicasStall(String stage) {
        runUntilDecision();

        participant.getMachines().forEach(machine -> machine.stallThreads(stage::equals, FAULT_DURATION));

        assertDeclined();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void notifiesTheDependentIfAMajorityStallsForDifferentDurations(int healthyIndex) {
        runUntilDecision();

        stallExecution((healthyIndex + 1) % 3, FAULT_DURATION);
        stallExecution((healthyIndex + 2) % 3, Duration.ofSeconds(50));

        assertDeclined();
    }

    @Test
    void notifiesTheDependentIfTheLeaderRestartsDuringTheStall() {
        runUntilDecision();
        SimulatedReplica leader = participant.findLeader();

        stallAllReplicas(FAULT_DURATION);
        simulation.runFor(Duration.ofSeconds(1));
        Runnable restart = leader.beginOutage(SimulatedMachine::crash);
        simulation.runFor(FAULT_DURATION.multipliedBy(2));
        restart.run();

        assertDeclined();
    }

    @Test
    void declinesNothingIfTheStallEndsWithinTheWindow() {
        runUntilDecision();

        stallAllReplicas(Duration.ofSeconds(11));

        assertNoNotice();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void declinesNothingIfOneReplicaStalls(int index) {
        runUntilDecision();

        stallExecution(index, FAULT_DURATION);

        assertNoNotice();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void declinesNothingIfOneReplicaStallsAndAnothersClockJumps(int index) {
        runUntilDecision();

        stallExecution(index, FAULT_DURATION);
        stallExecution((index + 1) % 3, Duration.ofMillis(1_001));
        simulation.runFor(Duration.ofSeconds(1));
        participant.getMachines().get((index + 1) % 3).stepMonotonicClock(Duration.ofMinutes(1));

        assertNoNotice();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void declinesNothingIfOneReplicaStallsAndAnothersBootClockJumpsAndReturns(int index) {
        runUntilDecision();
        SimulatedMachine machine = participant.getMachines().get((index + 1) % 3);

        stallExecution(index, FAULT_DURATION);
        stallExecution((index + 1) % 3, Duration.ofMillis(1_001));
        simulation.runFor(Duration.ofSeconds(1));
        machine.stepMonotonicClock(Duration.ofMinutes(1));
        simulation.runFor(Duration.ofMillis(5));
        machine.stepMonotonicClock(Duration.ofMinutes(-1));

        assertNoNotice();
    }

    @Test
    void declinesNothingIfAnOutageFollowsTheCertificate() {
        runUntilDecision();
        assertThat(call(getReplica(1), readFeed(ADMIN, "", 0, Duration.ofSeconds(1)))
                        .getEffectsList())
                .hasSize(1);

        runOutage(SimulatedMachine::losePower);

        assertNoNotice();
    }

    /** A restarted replica does not know whether its earlier process signed the block, so it may not decline. */
    @Test
    @Tag("known-issue")
    void warnsTheDependentBeforeTheStartIfTheStalledReplicasRestartAfterTheWindow() {
        runUntilDecision();

        stallAllReplicas(FAULT_DURATION);
        acknowledge(home, "org-1:dependent");
        simulation.runFor(Duration.ofMillis(700));
        assertThat(listWarningReasons(home)).containsExactly(WARNING_REASON_CONDITION_AT_RISK);
        simulation.runFor(Duration.ofMillis(300));
        runOutage(SimulatedMachine::crash);

        assertNoNotice();
        acknowledge(participant, "org-2:firm");
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(listWarningReasons(home)).containsExactly(WARNING_REASON_CONDITION_AT_RISK);
    }

    private void runUntilDecision() {
        long deadlineMillis = simulation.getWallMillis() + 5_000;
        RoundTerms.Builder terms = RoundTerms.newBuilder().setTargetKw(2).setDeadlineMillis(deadlineMillis);
        terms.getWindowBuilder().setStartMillis(deadlineMillis + 1_000).setEndMillis(deadlineMillis + 12_000);
        var open = OpenRoundRequest.newBuilder().setName("round").setTerms(terms);
        var dependent = SubmitPledgeRequest.newBuilder().setRoundId(ROUND_ID).setName("dependent");
        dependent.getTermsBuilder().setResource("org-1:plant").setKw(1);
        dependent.getTermsBuilder().getConditionBuilder().setRequiresPledge("org-2:firm");
        call(home.findLeader(), putResource("plant"));
        call(home.findLeader(), service -> service.openRound(ADMIN, open.build()));
        simulation.runFor(Duration.ofSeconds(1));
        call(getReplica(0), submit("firm"));
        call(home.findLeader(), service -> service.submitPledge(ADMIN, dependent.build()));
        var homeFeed = send(home.findLeader(), readFeed(ADMIN, "", 0, Duration.ofSeconds(10)));
        while (!homeFeed.isDone()) {
            simulation.runFor(Duration.ofNanos(100_000));
        }
    }

    private void acknowledge(SimulatedOrganization owner, String effectId) {
        var request = RespondToEffectRequest.newBuilder()
                .setEffectId(effectId)
                .setResponse(EFFECT_RESPONSE_ACKNOWLEDGED)
                .build();
        call(owner.findLeader(), service -> service.respondToEffect(ADMIN, request));
    }

    private List<WarningReason> listWarningReasons(SimulatedOrganization organization) {
        var request = ListEffectsRequest.newBuilder().setIncludeWarnings(true).build();
        return call(organization.findLeader(), service -> service.listEffects(ADMIN, request))
                .getWarningsList()
                .stream()
                .map(EffectWarning::getReason)
                .toList();
    }

    private void stallExecution(int index, Duration duration) {
        participant.getMachines().get(index).stallThreads("fold"::equals, duration);
    }

    private void stallAllReplicas(Duration duration) {
        participant.getMachines().forEach(machine -> machine.stallThreads("fold"::equals, duration));
    }

    private void runOutage(Consumer<SimulatedMachine> fault) {
        List<Runnable> restarts = participant.getReplicas().stream()
                .map(replica -> replica.beginOutage(fault))
                .toList();
        simulation.runFor(FAULT_DURATION);
        restarts.forEach(Runnable::run);
    }

    private void assertDeclined() {
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(listNoticeReasons(participant)).containsExactly(NOTICE_REASON_DECLINED);
        assertThat(listNoticeReasons(home)).containsExactly(NOTICE_REASON_CONDITION_LOST);
    }

    private void assertNoNotice() {
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(listNoticeReasons(participant)).isEmpty();
        assertThat(listNoticeReasons(home)).isEmpty();
    }

    /** Also asserts that the organization has issued its effect. */
    private List<NoticeReason> listNoticeReasons(SimulatedOrganization organization) {
        ListEffectsResponse feed = call(organization.findLeader(), readFeed(ADMIN, "", 0, Duration.ZERO));
        assertThat(feed.getEffectsList()).hasSize(1);
        return feed.getNoticesList().stream().map(EffectNotice::getReason).toList();
    }
}
