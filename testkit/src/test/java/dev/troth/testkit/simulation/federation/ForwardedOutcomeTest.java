package dev.troth.testkit.simulation.federation;

import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABANDONED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_OPEN;
import static dev.troth.testkit.simulation.Identities.ADMIN;
import static dev.troth.testkit.simulation.federation.TwoOrganizationScenario.ROUND_ID;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.stream.Receipts;
import dev.troth.ledger.stream.VerifiedMessage;
import dev.troth.node.api.TrothService;
import dev.troth.proto.Federation;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListRoundUpdatesRequest;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.RetireOrganizationRequest;
import dev.troth.proto.Round;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.RoundUpdate;
import dev.troth.proto.WarningReason;
import dev.troth.proto.Window;
import dev.troth.testkit.simulation.Profile;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.Simulation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Replicas forward an outcome from their archive, after the home is lost and every survivor has lost power. */
class ForwardedOutcomeTest {
    private final RunContext context = new RunContext(1, Profile.VARIED, Rules.NEWEST, _ -> {});
    private final Simulation simulation = context.getSimulation();
    private final BlockMonitor monitor = new BlockMonitor(context);
    private final List<SimulatedOrganization> organizations = IntStream.rangeClosed(1, 3)
            .mapToObj(number -> new SimulatedOrganization(context, "org-" + number, 3, monitor))
            .toList();
    private final SimulatedOrganization home = organizations.get(0);
    private final SimulatedOrganization east = organizations.get(1);
    private final SimulatedOrganization west = organizations.get(2);
    private final Federation federation = Federation.newBuilder()
            .setId(SimulatedFederation.ID)
            .setRulesVersion(Rules.NEWEST.encode())
            .addAllOrganizations(organizations.stream()
                    .map(SimulatedOrganization::getDescription)
                    .toList())
            .build();

    @Test
    void servesTheHomesReceiptAtTheMemberThatAbandonedTheRound() throws VerificationException {
        for (SimulatedOrganization organization : organizations) {
            organization.getKeySet().getMembersList().forEach(member -> organization.startReplica(member, federation));
        }
        simulation.runFor(ofSeconds(20));
        openRound();
        for (SimulatedOrganization owner : List.of(east, west)) {
            call(owner, TwoOrganizationScenario.putResource("plant"));
            call(owner, TwoOrganizationScenario.submit(ROUND_ID, "base", owner.getId() + ":plant"));
        }
        simulation.getNetwork().isolate(west.getMachines());
        simulation.runFor(ofSeconds(20));
        assertThat(readRound(east).getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        home.getReplicas().forEach(replica -> {
            var _ = replica.beginOutage(SimulatedMachine::crash);
        });

        var request = RetireOrganizationRequest.newBuilder()
                .setId(home.getId())
                .setReason("lost")
                .setForce(true)
                .build();
        call(west, service -> service.retireOrganization(ADMIN, request));
        assertThat(readRound(west).getStatus()).isEqualTo(ROUND_STATUS_ABANDONED);
        for (SimulatedOrganization survivor : List.of(east, west)) {
            survivor.getReplicas().stream()
                    .map(replica -> replica.beginOutage(SimulatedMachine::losePower))
                    .toList()
                    .forEach(Runnable::run);
        }
        simulation.getNetwork().heal();
        simulation.runFor(ofSeconds(30));

        Round round = readRound(west);
        VerifiedMessage receipt = Receipts.verify(federation, round.getReceipt());
        assertThat(round.getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        assertThat(receipt.sender()).isEqualTo(home.getId());
        assertThat(receipt.message().getOutcome().getSummary().getCommittedKw())
                .isEqualTo(round.getCommittedKw())
                .isEqualTo(2);
        var fromStart = ListRoundUpdatesRequest.newBuilder().setAfter("0").build();
        assertThat(call(west, service -> service.listRoundUpdates(ADMIN, fromStart))
                        .getUpdatesList())
                .extracting(RoundUpdate::getStatus)
                .containsExactly(ROUND_STATUS_OPEN, ROUND_STATUS_ABANDONED, ROUND_STATUS_FINALIZED);
        var feed = call(east, service -> service.listEffects(ADMIN, ListEffectsRequest.getDefaultInstance()));
        assertThat(feed.getNoticesList()).isEmpty();
        assertThat(feed.getWarningsList().getLast().getReason())
                .isEqualTo(WarningReason.WARNING_REASON_PARTLY_ABANDONED);
    }

    private void openRound() {
        long deadlineMillis = simulation.getWallMillis() + 10_000;
        var request = OpenRoundRequest.newBuilder()
                .setName("round")
                .setTerms(RoundTerms.newBuilder()
                        .setTargetKw(2)
                        .setConfirmFirmPledges(false)
                        .setDeadlineMillis(deadlineMillis)
                        .setWindow(Window.newBuilder()
                                .setStartMillis(deadlineMillis + 30_000)
                                .setEndMillis(deadlineMillis + 900_000)))
                .build();
        call(home, service -> service.openRound(ADMIN, request));
        simulation.runFor(ofSeconds(2));
    }

    private Round readRound(SimulatedOrganization organization) {
        var request = GetRoundRequest.newBuilder().setRoundId(ROUND_ID).build();
        return call(organization, service -> service.getRound(ADMIN, request));
    }

    private static <T> T call(
            SimulatedOrganization organization, Function<TrothService, CompletableFuture<T>> request) {
        return organization.callAndWait(request, ofSeconds(30));
    }
}
