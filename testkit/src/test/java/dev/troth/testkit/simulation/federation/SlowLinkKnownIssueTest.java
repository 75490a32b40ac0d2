package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.federation.TwoOrganizationScenario.putResource;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.replication.LogOptions;
import dev.troth.testkit.simulation.Profile;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Passes only while the group clock discards each sample whose round trip exceeds 2 s. */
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
        long term = leader.getStatus().getTerm();
        // The election timeouts follow a gradual increase.
        for (int millis = 50; millis <= 2_200; millis += 50) {
            simulation.getNetwork().setExtraRoundTrip(leader.getMachine(), Duration.ofMillis(millis));
            simulation.runFor(Duration.ofSeconds(2));
        }
        long height = leader.getStatus().getCertifiedHeight();

        var put = send(leader, putResource("delayed"));
        simulation.runFor(Duration.ofSeconds(60));

        // Expected failure: the put should succeed after a few round trips.
        assertThat(put).isCompletedExceptionally();
        assertThat(leader.getStatus().getCertifiedHeight()).isEqualTo(height);
        assertThat(leader.getStatus().getTerm()).isEqualTo(term);
        assertThat(participant.findLeader()).isEqualTo(leader);
    }
}
