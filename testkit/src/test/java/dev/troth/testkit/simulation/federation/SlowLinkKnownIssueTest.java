package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.federation.TwoOrganizationScenario.putResource;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.replication.LogOptions;
import dev.troth.testkit.simulation.Profile;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Passes only while a group whose round trips all exceed 2 s, the limit of a clock sample, certifies nothing. */
@Tag("known-issue")
class SlowLinkKnownIssueTest extends TwoOrganizationScenario {

    SlowLinkKnownIssueTest() {
        super(List.of(LogOptions.DEFAULT));
    }

    @Override
    Profile getProfile() {
        return Profile.PRODUCTION;
    }

    @Test
    void certifiesNoBlockIfEveryRoundTripExceedsTwoSeconds() {
        SimulatedReplica leader = participant.findLeader();
        // The election timeouts follow a gradual increase.
        for (int millis = 50; millis <= 2_200; millis += 50) {
            for (SimulatedReplica replica : participant.getReplicas()) {
                simulation.getNetwork().setExtraRoundTrip(replica.getMachine(), Duration.ofMillis(millis));
            }
            simulation.runFor(Duration.ofSeconds(2));
        }
        long height = leader.getStatus().getCertifiedHeight();

        var put = send(leader, putResource("delayed"));
        simulation.runFor(Duration.ofSeconds(60));

        // Expected failure: the put should succeed after a few round trips.
        assertThat(put).isCompletedExceptionally();
        assertThat(leader.getStatus().getCertifiedHeight()).isEqualTo(height);
        // The delay is the only cause.
        participant.getMachines().forEach(machine -> simulation.getNetwork().setExtraRoundTrip(machine, Duration.ZERO));
        simulation.runFor(Duration.ofSeconds(60));
        assertThat(call(leader, putResource("undelayed")).getId()).isEqualTo("org-2:undelayed");
    }
}
