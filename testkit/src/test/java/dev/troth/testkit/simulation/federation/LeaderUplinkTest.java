package dev.troth.testkit.simulation.federation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.PledgeStatus;
import dev.troth.proto.RoundStatus;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All durations are in simulated time. */
class LeaderUplinkTest extends TwoOrganizationScenario {
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true"})
    void roundFinalizesWithoutAnElectionWhileBothLeadersLackLinksToPeers(boolean cutsInbound, boolean cutsOutbound) {
        openRound(ofSeconds(20));
        simulation.runFor(ofSeconds(3));
        List<Long> terms = listTerms();
        cutLeader(home, participant, cutsInbound, cutsOutbound);
        cutLeader(participant, home, cutsInbound, cutsOutbound);

        long startMillis = simulation.getWallMillis();
        assertThat(call(getReplica(0), submit("p")).getStatus()).isEqualTo(PledgeStatus.PLEDGE_STATUS_ACCEPTED);
        assertThat(simulation.getWallMillis() - startMillis).isLessThan(1_000);
        simulation.runFor(ofSeconds(18));

        assertThat(readRound().getStatus()).isEqualTo(RoundStatus.ROUND_STATUS_FINALIZED);
        assertThat(listEffectIds()).hasSize(1);
        assertThat(listTerms()).isEqualTo(terms);
    }

    @Test
    void partitionOfAWholeOrganizationCausesNoElection() {
        simulation.runFor(ofSeconds(3));
        List<Long> terms = listTerms();

        simulation.getNetwork().isolate(home.getMachines());
        simulation.runFor(ofSeconds(30));

        assertThat(listTerms()).isEqualTo(terms);
    }

    private void cutLeader(
            SimulatedOrganization organization, SimulatedOrganization peer, boolean cutsInbound, boolean cutsOutbound) {
        SimulatedMachine leader = organization.findLeader().getMachine();
        for (SimulatedMachine machine : peer.getMachines()) {
            if (cutsInbound) {
                simulation.getNetwork().block(machine, leader);
            }
            if (cutsOutbound) {
                simulation.getNetwork().block(leader, machine);
            }
        }
    }

    private List<Long> listTerms() {
        return Stream.concat(home.getReplicas().stream(), participant.getReplicas().stream())
                .map(replica -> replica.getStatus().getTerm())
                .toList();
    }
}
