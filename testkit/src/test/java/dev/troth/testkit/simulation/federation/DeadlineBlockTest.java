package dev.troth.testkit.simulation.federation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Round;
import dev.troth.testkit.simulation.Profile;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeadlineBlockTest extends TwoOrganizationScenario {
    @Override
    Profile getProfile() {
        return Profile.PRODUCTION;
    }

    @BeforeEach
    void synchronizeClocks() {
        for (SimulatedOrganization organization : List.of(home, participant)) {
            organization.getMachines().forEach(machine -> machine.setClockOffset(Duration.ZERO));
        }
    }

    @Test
    void proposesAtADeadlineWhileAnEarlierDeadlinesBlockIsInFlight() {
        var earlier = openRound("earlier", 1, ofMillis(4_990));
        openRound(ofSeconds(5));
        call(home.findLeader(), earlier);
        simulation.getNetwork().setLatency(ofMillis(40), ofMillis(40));

        simulation.runFor(ofSeconds(6));

        Round round = readRound();
        assertThat(round.getDecidedAtMillis() - round.getTerms().getDeadlineMillis())
                .isBetween(0L, 30L);
    }
}
