package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.OutcomeBatch;
import dev.troth.proto.WatchOutcomesRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutcomeStreamTest extends TwoOrganizationScenario {
    @Test
    void participatingOnlyOmitsRoundsOfOtherHomesWithoutAnOwnPledge() {
        List<String> unfiltered = watchRoundIds(getReplica(0), false);
        List<String> atParticipant = watchRoundIds(getReplica(0), true);
        List<String> atHome = watchRoundIds(home.findLeader(), true);

        openRound(Duration.ofSeconds(3));
        call(home.findLeader(), openRound("unpledged", 1, Duration.ofSeconds(4)));
        call(getReplica(1), submit("pledge"));
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(unfiltered).containsExactly(ROUND_ID, "org-1:unpledged");
        assertThat(atHome).isEqualTo(unfiltered);
        assertThat(atParticipant).containsExactly(ROUND_ID);
    }

    private List<String> watchRoundIds(SimulatedReplica replica, boolean participatingOnly) {
        var request = WatchOutcomesRequest.newBuilder()
                .setParticipatingOnly(participatingOnly)
                .build();
        List<String> roundIds = new ArrayList<>();
        var stream = new RecordingStream<OutcomeBatch>(
                batch -> batch.getOutcomesList().forEach(outcome -> roundIds.add(outcome.getRoundId())));
        var _ = send(replica, service -> stream.open(output -> service.watchOutcomes(ADMIN, request, output)));
        return roundIds;
    }
}
