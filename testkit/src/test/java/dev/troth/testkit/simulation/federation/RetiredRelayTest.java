package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Federation;
import dev.troth.proto.PeerStatus;
import dev.troth.proto.RetireOrganizationRequest;
import dev.troth.testkit.simulation.Profile;
import dev.troth.testkit.simulation.Simulation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetiredRelayTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void switchesToAnotherRelayWhenItRetiresTheActiveOne(long seed) {
        var context = new RunContext(seed, Profile.VARIED, Rules.NEWEST, _ -> {});
        Simulation simulation = context.getSimulation();
        List<SimulatedOrganization> organizations = startOrganizations(context);
        SimulatedOrganization receiver = organizations.get(0);
        SimulatedOrganization sender = organizations.get(1);
        simulation.getNetwork().partition(receiver.getMachines(), sender.getMachines());
        simulation.runUntil(
                "a relay works",
                () -> !getPeerStatus(receiver, sender).getRelayId().isEmpty(),
                ofSeconds(30));
        String retiredId = getPeerStatus(receiver, sender).getRelayId();

        var request = RetireOrganizationRequest.newBuilder()
                .setId(retiredId)
                .setReason("test")
                .setForce(true)
                .build();
        receiver.callAndWait(service -> service.retireOrganization(ADMIN, request), ofSeconds(30));
        simulation.runFor(ofSeconds(10));

        PeerStatus status = getPeerStatus(receiver, sender);
        assertThat(status.getReachable()).isTrue();
        assertThat(status.getRelayId()).isNotEmpty().isNotEqualTo(retiredId);
    }

    private static List<SimulatedOrganization> startOrganizations(RunContext context) {
        var monitor = new BlockMonitor(context);
        List<SimulatedOrganization> organizations = IntStream.rangeClosed(1, 4)
                .mapToObj(number -> new SimulatedOrganization(context, "org-" + number, 3, monitor))
                .toList();
        Federation federation = Federation.newBuilder()
                .setId(SimulatedFederation.ID)
                .setRulesVersion(context.getInitialRules().encode())
                .addAllOrganizations(organizations.stream()
                        .map(SimulatedOrganization::getDescription)
                        .toList())
                .build();
        for (SimulatedOrganization organization : organizations) {
            organization.getKeySet().getMembersList().forEach(member -> organization.startReplica(member, federation));
        }
        context.getSimulation().runFor(ofSeconds(20));
        return organizations;
    }

    private static PeerStatus getPeerStatus(SimulatedOrganization organization, SimulatedOrganization peer) {
        return organization.findLeader().getStatus().getPeersList().stream()
                .filter(status -> status.getOrganizationId().equals(peer.getId()))
                .findFirst()
                .orElseThrow();
    }
}
