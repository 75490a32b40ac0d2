package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.GetResourceRequest;
import dev.troth.testkit.simulation.Profile;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Faults that need a group of five. */
class FiveReplicaTest extends TwoOrganizationScenario {
    @Override
    Profile getProfile() {
        return Profile.PRODUCTION;
    }

    @Override
    int getHomeReplicaCount() {
        return 5;
    }

    @Test
    void leaderWithAWrongClockHandsOverOnceBesideAnotherWrongClock() {
        long term = home.findLeader().getStatus().getTerm();
        List<SimulatedReplica> skewed =
                List.of(home.findLeader(), listFollowers().getFirst());

        skewed.forEach(replica -> replica.getMachine().setClockOffset(ofHours(1)));
        simulation.runFor(ofSeconds(20));

        assertThat(home.findLeader()).isNotIn(skewed);
        assertThat(home.findLeader().getStatus().getTerm()).isEqualTo(term + 1);
    }

    @Test
    void twoReplicasThatCannotExecuteDoNotAlternate() {
        long term = home.findLeader().getStatus().getTerm();
        SimulatedReplica healthy = listFollowers().getLast();
        List.of(home.findLeader(), listFollowers().getFirst())
                .forEach(replica -> replica.getMachine().stallThreads("prepare"::equals, ofMinutes(1)));

        call(healthy, putResource("plant"));
        simulation.runFor(ofSeconds(20));

        assertThat(healthy.getStatus().getTerm()).isEqualTo(term + 1);
    }

    @Test
    void wrongClockAndSlowDisksDoNotAlternate() {
        SimulatedReplica skewed = home.findLeader();
        long term = skewed.getStatus().getTerm();
        listFollowers().forEach(replica -> replica.getMachine().getStorage().setSyncLatency(ofMillis(120)));
        skewed.getMachine().setClockOffset(ofHours(1));

        for (int index = 0; index < 100; index++) {
            call(skewed, putResource("resource-" + index));
            simulation.runFor(ofMillis(100));
        }

        // A vote that needs a slow sync can miss the first election timeouts.
        assertThat(skewed.getStatus().getTerm()).isBetween(term + 1, term + 3);
    }

    @Test
    void followerThatReachesOnlyTheLeaderReadsTheLatestWrite() {
        List<SimulatedReplica> followers = listFollowers();
        SimulatedReplica reader = followers.getFirst();
        simulation
                .getNetwork()
                .partition(
                        List.of(reader.getMachine()),
                        followers.stream()
                                .skip(1)
                                .map(SimulatedReplica::getMachine)
                                .toList());

        for (int index = 0; index < 10; index++) {
            simulation.runFor(ofSeconds(1));
            var request =
                    GetResourceRequest.newBuilder().setName("resource-" + index).build();
            var written = call(followers.getLast(), putResource(request.getName()));
            assertThat(call(reader, service -> service.getResource(ADMIN, request))
                            .getId())
                    .isEqualTo(written.getId());
        }
        assertThat(reader.getStatus().getReady()).isTrue();
    }

    private List<SimulatedReplica> listFollowers() {
        SimulatedReplica leader = home.findLeader();
        return home.getReplicas().stream()
                .filter(replica -> !replica.equals(leader))
                .toList();
    }
}
