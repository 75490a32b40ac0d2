package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Effect;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.testkit.simulation.Profile;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An outage begins beside a dead member, before a timer or a slice is due. */
class BackdatedBlockTest extends TwoOrganizationScenario {
    /** No connection times out in it. */
    private static final Duration SHORT_OUTAGE = ofMillis(2_500);

    enum Fault {
        FOLLOWER_PAUSED,
        /** A write precedes the pause, so the leader's last sample is new. */
        BUSY_FOLLOWER_PAUSED,
        LEADER_CLOCKS_FROZEN,
        /** A write precedes the freeze, so the leader's last sample looks new after it. */
        BUSY_LEADER_CLOCKS_FROZEN
    }

    private Duration peerLatency = ofMillis(300);
    private long deadlineMillis;

    @Override
    Profile getProfile() {
        return Profile.PRODUCTION;
    }

    @ParameterizedTest
    @EnumSource
    void backdatesNoDecisionWhoseDeadlinePassesDuringTheOutage(Fault fault) {
        SimulatedMachine follower = stopOneFollower(home);
        call(home.findLeader(), putResource("plant"));
        openPledgedRound(home, "org-1:plant");

        long endMillis = runOutage(home, follower, fault, deadlineMillis - 150, SHORT_OUTAGE);

        assertThat(readRound().getDecidedAtMillis()).isGreaterThanOrEqualTo(endMillis);
    }

    @ParameterizedTest
    @EnumSource
    void marksTheEffectAsLateIfItsWindowStartsDuringTheOutage(Fault fault) {
        SimulatedMachine follower = stopOneFollower(participant);
        openPledgedRound(participant, "org-2:plant");

        var _ = runOutage(participant, follower, fault, runUntilDecision() + 150, SHORT_OUTAGE);

        assertThat(listEffects().getFirst().getLate()).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"BUSY_FOLLOWER_PAUSED", "BUSY_LEADER_CLOCKS_FROZEN"})
    void backdatesNoDecisionIfTheOutageBeginsJustBeforeTheDeadline(Fault fault) {
        SimulatedMachine follower = stopOneFollower(home);
        call(home.findLeader(), putResource("plant"));
        openPledgedRound(home, "org-1:plant");

        long endMillis = runOutage(home, follower, fault, deadlineMillis - 30, SHORT_OUTAGE);

        assertThat(readRound().getDecidedAtMillis()).isGreaterThanOrEqualTo(endMillis);
    }

    @ParameterizedTest
    @EnumSource(names = {"BUSY_FOLLOWER_PAUSED", "BUSY_LEADER_CLOCKS_FROZEN"})
    void marksTheEffectAsLateIfTheOutageBeginsJustBeforeTheOutcomeArrives(Fault fault) {
        peerLatency = ofMillis(30);
        SimulatedMachine follower = stopOneFollower(participant);
        openPledgedRound(participant, "org-2:plant");

        var _ = runOutage(participant, follower, fault, runUntilDecision() + 20, SHORT_OUTAGE);

        assertThat(listEffects().getFirst().getLate()).isTrue();
    }

    @Test
    void issuesNoEffectIfTheOutageOutlastsTheWindow() {
        SimulatedMachine follower = stopOneFollower(participant);
        openPledgedRound(participant, "org-2:plant");

        var _ = runOutage(participant, follower, Fault.FOLLOWER_PAUSED, runUntilDecision() + 150, ofSeconds(15));

        assertThat(listEffects()).isEmpty();
        assertThat(readRound().getRemainingKw()).isZero();
    }

    private List<Effect> listEffects() {
        var request = ListEffectsRequest.getDefaultInstance();
        return call(participant.findLeader(), service -> service.listEffects(ADMIN, request))
                .getEffectsList();
    }

    /** Returns the time of the decision. */
    private long runUntilDecision() {
        runUntilMillis(deadlineMillis);
        while (readRound().getStatus() != RoundStatus.ROUND_STATUS_FINALIZED) {
            assertThat(simulation.getWallMillis()).isLessThan(deadlineMillis + 2_000);
            simulation.runFor(ofMillis(1));
        }
        return readRound().getDecidedAtMillis();
    }

    /** Returns the running follower's machine. */
    private SimulatedMachine stopOneFollower(SimulatedOrganization organization) {
        for (SimulatedOrganization each : List.of(home, participant)) {
            each.getMachines().forEach(machine -> machine.setClockOffset(Duration.ZERO));
        }
        simulation.getNetwork().disableJitter();
        simulation.getNetwork().setLatency(ofMillis(1), peerLatency);
        SimulatedReplica leader = organization.findLeader();
        List<SimulatedReplica> followers = organization.getReplicas().stream()
                .filter(replica -> !replica.equals(leader))
                .toList();
        var _ = followers.getLast().beginOutage(SimulatedMachine::losePower);
        simulation.runFor(ofSeconds(11));
        return followers.getFirst().getMachine();
    }

    private void openPledgedRound(SimulatedOrganization owner, String resourceId) {
        deadlineMillis = simulation.getWallMillis() + 10_000;
        var request = OpenRoundRequest.newBuilder()
                .setName("round")
                .setTerms(RoundTerms.newBuilder()
                        .setTargetKw(1)
                        .setDeadlineMillis(deadlineMillis)
                        .setWindow(Window.newBuilder()
                                .setStartMillis(deadlineMillis + 2_000)
                                .setEndMillis(deadlineMillis + 12_000)))
                .build();
        call(home.findLeader(), service -> service.openRound(ADMIN, request));
        simulation.runFor(ofSeconds(4));
        call(owner.findLeader(), submit(ROUND_ID, "pledge", resourceId));
    }

    /** Returns the time at which the outage ended. */
    private long runOutage(
            SimulatedOrganization organization,
            SimulatedMachine follower,
            Fault fault,
            long startMillis,
            Duration duration) {
        SimulatedReplica leader = organization.findLeader();
        runUntilMillis(startMillis);
        if (fault == Fault.BUSY_LEADER_CLOCKS_FROZEN || fault == Fault.BUSY_FOLLOWER_PAUSED) {
            call(leader, putResource("other"));
        }
        boolean pausesFollower = fault == Fault.FOLLOWER_PAUSED || fault == Fault.BUSY_FOLLOWER_PAUSED;
        SimulatedMachine paused = pausesFollower ? follower : leader.getMachine();
        // A slice that is certified during the outage would cause a sample.
        simulation.getNetwork().setLatency(ofMillis(1), SHORT_OUTAGE.plus(peerLatency));
        paused.pause();
        simulation.runFor(duration);
        if (!pausesFollower) {
            paused.stepMonotonicClock(duration.negated());
            paused.setClockOffset(duration.negated());
        }
        paused.resume();
        simulation.getNetwork().setLatency(ofMillis(1), peerLatency);
        simulation.runFor(ofSeconds(2));
        paused.setClockOffset(Duration.ZERO);
        simulation.runFor(ofSeconds(15));
        return startMillis + duration.toMillis();
    }

    private void runUntilMillis(long timeMillis) {
        simulation.runFor(ofMillis(timeMillis - simulation.getWallMillis()));
    }
}
