package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;

import dev.troth.node.api.TrothService;
import dev.troth.proto.Caller;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Resource;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Role;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** The steps of scenarios in which agents operate the participant's resources. */
abstract class AgentScenario extends TwoOrganizationScenario {
    static final Caller FIRST = createCaller("first", Role.ROLE_AGENT);
    static final Caller SECOND = createCaller("second", Role.ROLE_AGENT);

    private final Map<String, Long> versionsByName = new HashMap<>();

    static Caller createCaller(String name, Role role) {
        return Caller.newBuilder()
                .setTokenName(name)
                .setSubject(name)
                .setRole(role)
                .build();
    }

    /** Creates the resource if necessary. */
    void setAgents(String resourceName, Caller... agents) {
        var terms = ResourceTerms.newBuilder()
                .setCapacityKw(1_000)
                .addAllAgents(Stream.of(agents).map(Caller::getSubject).toList());
        Resource resource =
                call(getReplica(0), putResource(resourceName, terms, versionsByName.getOrDefault(resourceName, 0L)));
        versionsByName.put(resourceName, resource.getVersion());
    }

    static PledgeTerms.Builder createTerms(String resourceName, long kw) {
        return PledgeTerms.newBuilder().setResource("org-2:" + resourceName).setKw(kw);
    }

    void submit(String roundId, String name, PledgeTerms.Builder terms) {
        var request = SubmitPledgeRequest.newBuilder()
                .setRoundId(roundId)
                .setName(name)
                .setTerms(terms)
                .build();
        call(getReplica(0), service -> service.submitPledge(ADMIN, request));
    }

    /** Finalizes a round with one pledge of 1 kW for each of {@code pledgeNames}. */
    void commitPledges(String resourceName, String... pledgeNames) {
        String roundId = call(home.findLeader(), openRound(pledgeNames[0], 1, Duration.ofSeconds(3)))
                .getId();
        Stream.of(pledgeNames).forEach(name -> submit(roundId, name, createTerms(resourceName, 1)));
        simulation.runFor(Duration.ofSeconds(5));
    }

    /** Each command makes a block, and a block after a pause is a checkpoint. */
    void checkpointAndRestart() {
        for (int count = 0; count < 3; count++) {
            simulation.runFor(Duration.ofSeconds(10));
            setAgents("filler");
        }
        participant.getReplicas().stream()
                .map(replica -> replica.beginOutage(SimulatedMachine::crash))
                .toList()
                .forEach(Runnable::run);
        waitUntilReady(participant);
    }

    static Function<TrothService, CompletableFuture<ListEffectsResponse>> readFeed(
            Caller caller, String cursor, int limit, Duration wait) {
        var request = ListEffectsRequest.newBuilder()
                .setAfter(cursor)
                .setLimit(limit)
                .setWaitMillis(wait.toMillis())
                .build();
        return service -> service.listEffects(caller, request);
    }

    ListEffectsResponse readFeed(Caller caller, String cursor) {
        return call(getReplica(1), readFeed(caller, cursor, 0, Duration.ZERO));
    }
}
