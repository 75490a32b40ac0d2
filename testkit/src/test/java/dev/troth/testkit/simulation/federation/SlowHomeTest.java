package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.replication.LogOptions;
import dev.troth.proto.Escrow;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.testkit.simulation.Profile;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each block of the home takes more than 1 s from its proposal to its execution. */
class SlowHomeTest extends TwoOrganizationScenario {
    SlowHomeTest() {
        super(List.of(LogOptions.DEFAULT));
    }

    @Override
    Profile getProfile() {
        return Profile.PRODUCTION;
    }

    @ParameterizedTest
    @ValueSource(ints = {600, 1_200})
    void graceElapsesWithoutTheVoteOfAPausedParticipant(int roundTripMillis) {
        call(home.findLeader(), putResource("plant"));
        openRound(ofSeconds(30));
        call(home.findLeader(), submit(ROUND_ID, "firm", "org-1:plant"));
        var request = SubmitPledgeRequest.newBuilder()
                .setRoundId(ROUND_ID)
                .setName("shared")
                .setTerms(PledgeTerms.newBuilder()
                        .setResource("org-2:plant")
                        .setKw(1)
                        .setEscrow(Escrow.ESCROW_SHARED))
                .build();
        call(getReplica(0), service -> service.submitPledge(ADMIN, request));
        participant.getMachines().forEach(SimulatedMachine::pause);
        home.getMachines()
                .forEach(machine -> simulation.getNetwork().setExtraRoundTrip(machine, ofMillis(roundTripMillis / 2)));

        simulation.runFor(ofSeconds(42));

        assertThat(readRound().getStatus()).isEqualTo(RoundStatus.ROUND_STATUS_FINALIZED);
    }
}
