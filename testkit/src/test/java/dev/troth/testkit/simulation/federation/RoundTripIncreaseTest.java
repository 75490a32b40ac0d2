package dev.troth.testkit.simulation.federation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.replication.LogOptions;
import dev.troth.proto.ErrorCode;
import dev.troth.testkit.simulation.Profile;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The round trips in a group of five increase. Both ends add their delay, so 400 ms becomes 800 ms. All durations are in simulated time. */
class RoundTripIncreaseTest extends TwoOrganizationScenario {
    private static final Duration LONG_ROUND_TRIP = ofMillis(400);

    /** Longer than a link needs to replace all its round-trip samples. */
    private static final Duration SAMPLING_DURATION = ofSeconds(8);

    RoundTripIncreaseTest() {
        super(List.of(LogOptions.DEFAULT));
    }

    @Override
    Profile getProfile() {
        return Profile.PRODUCTION;
    }

    @Override
    int getHomeReplicaCount() {
        return 5;
    }

    /** Passes while the fault exists: the timeouts use the previous round trip for about 4 s. */
    @Test
    @Tag("known-issue")
    void repeatsElectionsAndFailsAWriteAfterASuddenIncrease() {
        simulation.runFor(SAMPLING_DURATION);
        SimulatedReplica leader = home.findLeader();
        long term = leader.getStatus().getTerm();

        setRoundTrip(LONG_ROUND_TRIP);

        // Expected failure: the write should succeed, after one election at most.
        assertRefused(leader, putResource("during"), ErrorCode.ERROR_CODE_UNAVAILABLE);
        simulation.runFor(ofSeconds(20));
        assertThat(leader.getStatus().getTerm()).isGreaterThan(term + 2);
        assertThat(call(leader, putResource("after")).getId()).isEqualTo("org-1:after");
    }

    @Test
    void keepsTheLeaderAfterAGradualIncrease() {
        SimulatedReplica leader = home.findLeader();
        long term = leader.getStatus().getTerm();

        for (int millis = 100; millis <= LONG_ROUND_TRIP.toMillis(); millis += 100) {
            simulation.runFor(SAMPLING_DURATION);
            setRoundTrip(ofMillis(millis));
        }

        assertThat(call(leader, putResource("during")).getId()).isEqualTo("org-1:during");
        simulation.runFor(ofSeconds(20));
        assertThat(leader.getStatus().getTerm()).isEqualTo(term);
    }

    /** Each end adds 2 s, so the first reply on a new connection takes longer than the link's least timeout. */
    @Test
    void servesWithOneLeaderAtARoundTripThatNoLinkHasMeasured() {
        SimulatedReplica replica = home.getReplicas().getFirst();
        simulation.runFor(SAMPLING_DURATION);
        long height = replica.getStatus().getCertifiedHeight();

        setRoundTrip(ofSeconds(2));

        simulation.runUntil(
                "a new leader's block is certified",
                () -> replica.getStatus().getCertifiedHeight() > height,
                Duration.ofMinutes(2));
        long term = replica.getStatus().getTerm();
        var put = send(replica, putResource("after"));
        simulation.runUntil("the put ends", put::isDone, ofSeconds(60));
        assertThat(put.join().getId()).isEqualTo("org-1:after");
        assertThat(replica.getStatus().getTerm()).isEqualTo(term);
    }

    private void setRoundTrip(Duration roundTrip) {
        for (SimulatedMachine machine : home.getMachines()) {
            simulation.getNetwork().setExtraRoundTrip(machine, roundTrip);
        }
    }
}
