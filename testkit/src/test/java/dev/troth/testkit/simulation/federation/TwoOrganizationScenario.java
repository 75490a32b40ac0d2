package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.core.rules.Rules;
import dev.troth.node.api.TrothService;
import dev.troth.node.replication.LogOptions;
import dev.troth.proto.ApiError;
import dev.troth.proto.CapacityStep;
import dev.troth.proto.Effect;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Federation;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Resource;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Round;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.protocol.ApiException;
import dev.troth.testkit.simulation.Profile;
import dev.troth.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;

/** A home and a participant of three simulated replicas each, with the steps that scenarios share. */
abstract class TwoOrganizationScenario {
    static final String ROUND_ID = "org-1:round";

    final RunContext context = new RunContext(getSeed(), getProfile(), getRules(), _ -> {});
    final Simulation simulation = context.getSimulation();
    final BlockMonitor monitor = new BlockMonitor(context);
    final SimulatedOrganization home;
    final SimulatedOrganization participant;

    TwoOrganizationScenario() {
        this(SimulatedOrganization.SMALL_LOG_OPTIONS);
    }

    TwoOrganizationScenario(List<LogOptions> logOptionCandidates) {
        home = new SimulatedOrganization(
                context, "org-1", getHomeReplicaCount(), monitor, selectLogOptions(logOptionCandidates));
        participant = new SimulatedOrganization(context, "org-2", 3, monitor, selectLogOptions(logOptionCandidates));
    }

    /** The constructor calls this method. */
    long getSeed() {
        return 1;
    }

    /** The constructor calls this method. */
    Profile getProfile() {
        return Profile.VARIED;
    }

    /** The constructor calls this method. {@code -Drules-version=5} selects the version that is deployed by default. */
    Rules getRules() {
        return Rules.decode(Integer.getInteger("rules-version", Rules.NEWEST.getVersion()), "-Drules-version");
    }

    /** The constructor calls this method. */
    int getHomeReplicaCount() {
        return 3;
    }

    /** The constructor calls this method. */
    List<LogOptions> selectLogOptions(List<LogOptions> candidates) {
        return candidates;
    }

    @BeforeEach
    void startFederation() {
        Federation federation = Federation.newBuilder()
                .setId(SimulatedFederation.ID)
                .setRulesVersion(context.getInitialRules().encode())
                .addOrganizations(home.getDescription())
                .addOrganizations(participant.getDescription())
                .build();
        for (SimulatedOrganization organization : List.of(home, participant)) {
            organization.getKeySet().getMembersList().forEach(member -> organization.startReplica(member, federation));
            waitUntilReady(organization);
        }
        call(getReplica(0), putResource("plant"));
    }

    SimulatedReplica getReplica(int index) {
        return participant.getReplicas().get(index);
    }

    void waitUntilReady(SimulatedOrganization organization) {
        simulation.runUntil(
                organization + " is ready",
                () -> organization.getReplicas().stream()
                        .allMatch(replica -> replica.getStatus().getReady()),
                Duration.ofSeconds(60));
    }

    SimulatedReplica findFollower() {
        SimulatedReplica leader = participant.findLeader();
        return participant.getReplicas().stream()
                .filter(replica -> !replica.equals(leader))
                .findFirst()
                .orElseThrow();
    }

    void openRound(Duration untilDeadline) {
        call(home.findLeader(), openRound("round", 1, untilDeadline));
    }

    Function<TrothService, CompletableFuture<Round>> openRound(String name, long targetKw, Duration untilDeadline) {
        return openRound(name, targetKw, untilDeadline, Duration.ofMinutes(15));
    }

    /** The window starts 30 s after the deadline. */
    Function<TrothService, CompletableFuture<Round>> openRound(
            String name, long targetKw, Duration untilDeadline, Duration windowLength) {
        long deadlineMillis = simulation.getWallMillis() + untilDeadline.toMillis();
        long startMillis = deadlineMillis + 30_000;
        var request = OpenRoundRequest.newBuilder()
                .setName(name)
                .setTerms(RoundTerms.newBuilder()
                        .setTargetKw(targetKw)
                        .setDeadlineMillis(deadlineMillis)
                        .setWindow(Window.newBuilder()
                                .setStartMillis(startMillis)
                                .setEndMillis(startMillis + windowLength.toMillis())))
                .build();
        return service -> service.openRound(ADMIN, request);
    }

    static Function<TrothService, CompletableFuture<Resource>> putResource(String name) {
        return putResource(name, ResourceTerms.newBuilder().setCapacityKw(1_000));
    }

    static Function<TrothService, CompletableFuture<Resource>> putResource(String name, ResourceTerms.Builder terms) {
        var request =
                PutResourceRequest.newBuilder().setName(name).setTerms(terms).build();
        return service -> service.putResource(ADMIN, request);
    }

    static Function<TrothService, CompletableFuture<Resource>> putResource(
            String name, ResourceTerms.Builder terms, long ifVersion) {
        var request = PutResourceRequest.newBuilder()
                .setName(name)
                .setTerms(terms)
                .setIfVersion(ifVersion)
                .build();
        return service -> service.putResource(ADMIN, request);
    }

    static Function<TrothService, CompletableFuture<Pledge>> submit(String name) {
        return submit(ROUND_ID, name, "org-2:plant");
    }

    static Function<TrothService, CompletableFuture<Pledge>> submit(String roundId, String name, String resourceId) {
        var request = SubmitPledgeRequest.newBuilder()
                .setRoundId(roundId)
                .setName(name)
                .setTerms(PledgeTerms.newBuilder().setResource(resourceId).setKw(1))
                .build();
        return service -> service.submitPledge(ADMIN, request);
    }

    Round readRound() {
        var request = GetRoundRequest.newBuilder().setRoundId(ROUND_ID).build();
        return call(home.findLeader(), service -> service.getRound(ADMIN, request));
    }

    List<String> listEffectIds() {
        return call(getReplica(0), service -> service.listEffects(ADMIN, ListEffectsRequest.getDefaultInstance()))
                .getEffectsList()
                .stream()
                .map(Effect::getId)
                .toList();
    }

    /** Returns terms of about 200 KB. */
    ResourceTerms createLargeTerms() {
        ResourceTerms.Builder terms = ResourceTerms.newBuilder().setCapacityKw(1);
        for (int index = 0; index < 10_000; index++) {
            long startMillis = simulation.getWallMillis() + index * 1_000L;
            terms.addSchedule(CapacityStep.newBuilder()
                    .setWindow(Window.newBuilder().setStartMillis(startMillis).setEndMillis(startMillis + 1_000))
                    .setCapacityKw(1));
        }
        return terms.build();
    }

    <T> void assertRefused(
            SimulatedReplica replica, Function<TrothService, CompletableFuture<T>> request, ErrorCode expected) {
        assertThatThrownBy(() -> call(replica, request))
                .cause()
                .isInstanceOfSatisfying(
                        ApiException.class,
                        e -> assertThat(e.getError().getCode()).isEqualTo(expected));
    }

    <T> T call(SimulatedReplica replica, Function<TrothService, CompletableFuture<T>> request) {
        return await(send(replica, request));
    }

    <T> T await(CompletableFuture<T> future) {
        simulation.runUntil("the reply arrives", future::isDone, Duration.ofSeconds(30));
        return future.join();
    }

    static <T> CompletableFuture<T> send(
            SimulatedReplica replica, Function<TrothService, CompletableFuture<T>> request) {
        CompletableFuture<T> future = new CompletableFuture<>();
        replica.call(request, reply -> {
            switch (reply) {
                case Reply.Success<T>(T value) -> future.complete(value);
                case Reply.Failure<T>(ApiError error) -> future.completeExceptionally(new ApiException(error));
            }
        });
        return future;
    }
}
