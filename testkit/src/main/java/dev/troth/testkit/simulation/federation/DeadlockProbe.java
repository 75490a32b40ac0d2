package dev.troth.testkit.simulation.federation;

import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_CLOSING;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static dev.troth.testkit.simulation.Identities.ADMIN;

import dev.troth.proto.Escrow;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.Identifiers;
import dev.troth.testkit.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.List;

/**
 * After healing, constructs a deadlock that only a recall can break. Two rounds with one deadline each need all the
 * shared capacity of both homes, which are partitioned until each has locked its own.
 *
 * @param first has the smaller id, so its round has priority
 */
record DeadlockProbe(RunContext context, SimulatedOrganization first, SimulatedOrganization second) {
    private static final String NAME = "deadlock";
    private static final long CAPACITY_KW = TermsGenerator.LARGE_RESOURCE.getCapacityKw();
    private static final Duration OPEN_DURATION = Duration.ofSeconds(5);

    /** Fails the run if one of its steps takes longer than {@code timeout}. */
    void run(Duration timeout) {
        List<SimulatedOrganization> homes = List.of(first, second);
        var resource = PutResourceRequest.newBuilder()
                .setName(NAME)
                .setTerms(TermsGenerator.LARGE_RESOURCE)
                .build();
        homes.forEach(home -> home.callAndWait(service -> service.putResource(ADMIN, resource), timeout));
        // The grace outlasts the timeouts, so parking cannot break the deadlock.
        var round = OpenRoundRequest.newBuilder()
                .setName(NAME)
                .setTerms(RoundTerms.newBuilder()
                        .setTargetKw(2 * CAPACITY_KW)
                        .setDeadlineMillis(context.getSimulation().getWallMillis() + OPEN_DURATION.toMillis())
                        .setGraceMillis(timeout.multipliedBy(4).toMillis())
                        .setWindow(TermsGenerator.createWindow(0, 1)))
                .build();
        homes.forEach(home -> home.callAndWait(service -> service.openRound(ADMIN, round), timeout));
        homes.forEach(home -> homes.forEach(owner -> submitPledge(owner, home, timeout)));

        SimulatedNetwork network = context.getSimulation().getNetwork();
        network.isolate(first.getMachines());
        homes.forEach(home -> waitForStatus(home, ROUND_STATUS_CLOSING, timeout));
        network.heal();
        waitForStatus(first, ROUND_STATUS_FINALIZED, timeout);
        waitForStatus(second, ROUND_STATUS_ABORTED, timeout);
        context.recordStep("completed.deadlock_probe", "");
    }

    private void submitPledge(SimulatedOrganization owner, SimulatedOrganization home, Duration timeout) {
        var request = SubmitPledgeRequest.newBuilder()
                .setRoundId(Identifiers.join(home.getId(), NAME))
                .setName(NAME + "-" + home.getId())
                .setTerms(PledgeTerms.newBuilder()
                        .setResource(Identifiers.join(owner.getId(), NAME))
                        .setKw(CAPACITY_KW)
                        .setEscrow(Escrow.ESCROW_SHARED))
                .build();
        owner.callAndWait(service -> service.submitPledge(ADMIN, request), timeout);
    }

    private void waitForStatus(SimulatedOrganization home, RoundStatus expected, Duration timeout) {
        var request = GetRoundRequest.newBuilder()
                .setRoundId(Identifiers.join(home.getId(), NAME))
                .build();
        context.runUntilClear(
                () -> {
                    RoundStatus status = home.callAndWait(service -> service.getRound(ADMIN, request), timeout)
                            .getStatus();
                    return status == expected
                            ? null
                            : request.getRoundId() + " is " + status + ", expected " + expected;
                },
                timeout);
    }
}
