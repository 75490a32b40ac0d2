package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.troth.node.api.EncodedResults;
import dev.troth.node.api.MetricsSnapshot;
import dev.troth.node.api.PledgeIntake;
import dev.troth.node.api.ResponseStream;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.Condition;
import dev.troth.proto.ConditionList;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.DeclareDiskIntactRequest;
import dev.troth.proto.Effect;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.EscrowHolder;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListRoundsRequest;
import dev.troth.proto.OutcomeBatch;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeBatch;
import dev.troth.proto.PledgeResult;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ReplicaRole;
import dev.troth.proto.Resource;
import dev.troth.proto.RevokeTokenRequest;
import dev.troth.proto.Role;
import dev.troth.proto.Round;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.WatchOutcomesRequest;
import dev.troth.proto.WithdrawPledgeRequest;
import dev.troth.proto.ZoneTotal;
import dev.troth.protocol.ApiException;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The API's waits, timeouts and refusals, which need partitions, restarts and a clock that the test controls. */
class ApiScenarioTest extends TwoOrganizationScenario {
    /** A client that reads nothing until it is told to. */
    private static final class StalledStream implements ResponseStream<EncodedResults> {
        final List<PledgeResult> results = new ArrayList<>();
        final CompletableFuture<Boolean> read = new CompletableFuture<>();

        @Override
        public CompletionStage<?> write(EncodedResults batch) {
            results.addAll(batch.parseBatch().getResultsList());
            return read;
        }

        @Override
        public void end(ApiError error) {
            throw new AssertionError("the stream ended: " + error);
        }

        @Override
        public CompletionStage<?> getClosed() {
            return new CompletableFuture<>();
        }
    }

    @Test
    void pledgeIsPendingThenNewOnesAreRefusedWhileTheHomeIsCutOff() {
        openRound(Duration.ofHours(1));
        call(getReplica(0), submit("withdrawn"));
        simulation.getNetwork().isolate(home.getMachines());

        var withdrawal = send(
                getReplica(1),
                service -> service.withdrawPledge(
                        ADMIN,
                        WithdrawPledgeRequest.newBuilder()
                                .setRoundId(ROUND_ID)
                                .setName("withdrawn")
                                .build()));
        Pledge pending = call(getReplica(0), submit("pending"));
        assertThat(pending.getStatus()).isEqualTo(PledgeStatus.PLEDGE_STATUS_PENDING);
        assertThat(pending.hasReceipt()).isFalse();
        assertThat(await(withdrawal).getChangePending()).isTrue();

        simulation.runFor(Duration.ofSeconds(10));
        assertRefused(getReplica(0), submit("new"), ErrorCode.ERROR_CODE_UNAVAILABLE);
        assertThat(call(getReplica(1), submit("pending")).getStatus()).isEqualTo(PledgeStatus.PLEDGE_STATUS_PENDING);
        Resource plant = call(
                getReplica(0),
                service -> service.getResource(
                        ADMIN, GetResourceRequest.newBuilder().setName("plant").build()));
        assertThat(plant.getHoldersList())
                .extracting(EscrowHolder::getPledgeId, EscrowHolder::getPending)
                .containsExactlyInAnyOrder(tuple("org-2:withdrawn", false), tuple("org-2:pending", true));

        simulation.getNetwork().heal();
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(call(getReplica(2), submit("pending")).hasReceipt()).isTrue();
        assertThat(call(getReplica(2), submit("new")).getStatus()).isEqualTo(PledgeStatus.PLEDGE_STATUS_ACCEPTED);
    }

    @Test
    void listsAPageOfRoundsThatSpansSeveralReads() {
        IntStream.range(0, 260)
                .mapToObj(index -> send(home.findLeader(), openRound("r" + index, 1, Duration.ofMillis(2_000 + index))))
                .toList()
                .forEach(this::await);
        simulation.runFor(Duration.ofSeconds(5));
        var request =
                ListRoundsRequest.newBuilder().setDecided(true).setLimit(250).build();

        var first = call(getReplica(0), service -> service.listRounds(ADMIN, request));
        var last = call(
                getReplica(0),
                service -> service.listRounds(
                        ADMIN,
                        request.toBuilder().setAfter(first.getNextCursor()).build()));

        List<String> expectedIds = IntStream.range(0, 260)
                .mapToObj(index -> "org-1:r" + (259 - index))
                .toList();
        assertThat(first.getRoundsList()).extracting(Round::getId).isEqualTo(expectedIds.subList(0, 250));
        assertThat(last.getRoundsList()).extracting(Round::getId).isEqualTo(expectedIds.subList(250, 260));
        assertThat(last.getNextCursor()).isEmpty();
    }

    @Test
    void pageOfLargeConditionsEndsEarlyAtTheHomeAndAtTheOwner() {
        openRound(Duration.ofHours(1));
        var zoneTotal = Condition.newBuilder()
                .setZoneTotalAtLeast(
                        ZoneTotal.newBuilder().setZone("z".repeat(64)).setKw(1))
                .build();
        var terms = PledgeTerms.newBuilder()
                .setResource("org-2:plant")
                .setKw(1)
                .setCondition(Condition.newBuilder()
                        .setAnyOf(ConditionList.newBuilder().addAllConditions(Collections.nCopies(1_000, zoneTotal))));
        List<String> expectedIds = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            var request = SubmitPledgeRequest.newBuilder()
                    .setRoundId(ROUND_ID)
                    .setName("p" + index)
                    .setTerms(terms)
                    .build();
            expectedIds.add(call(getReplica(0), service -> service.submitPledge(ADMIN, request))
                    .getId());
        }

        for (SimulatedReplica replica : List.of(home.findLeader(), getReplica(0))) {
            var request = GetRoundRequest.newBuilder().setRoundId(ROUND_ID);
            Round first = call(replica, service -> service.getRound(ADMIN, request.build()));
            Round last = call(
                    replica,
                    service -> service.getRound(
                            ADMIN, request.setAfter(first.getNextCursor()).build()));

            assertThat(first.getPledgesList()).extracting(Pledge::getId).isEqualTo(expectedIds.subList(0, 15));
            assertThat(last.getPledgesList()).extracting(Pledge::getId).isEqualTo(expectedIds.subList(15, 20));
            assertThat(last.getNextCursor()).isEmpty();
        }
    }

    @Test
    void unknownRoundWaitsForItsAnnouncementAndBindsNoName() {
        assertRefused(getReplica(0), submit("early"), ErrorCode.ERROR_CODE_UNKNOWN_ROUND);

        var pledge = send(getReplica(0), submit("early"));
        simulation.runFor(Duration.ofMillis(400));
        assertThat(pledge).isNotDone();
        openRound(Duration.ofHours(1));

        assertThat(await(pledge).getStatus()).isEqualTo(PledgeStatus.PLEDGE_STATUS_ACCEPTED);
    }

    @Test
    void waitingForALeaderDoesNotConsumeTheAnnouncementTimeout() {
        SimulatedReplica leader = participant.findLeader();
        simulation.getNetwork().isolate(participant.getMachines());
        openRound(Duration.ofHours(1));
        List<SimulatedMachine> followers = participant.getMachines().stream()
                .filter(machine -> !machine.equals(leader.getMachine()))
                .toList();
        followers.forEach(SimulatedMachine::pause);

        // The outage is longer than the announcement timeout of 1.5 s, and shorter than the command timeout of 3 s.
        var pledge = send(leader, submit("early"));
        simulation.runFor(Duration.ofSeconds(2));
        followers.forEach(SimulatedMachine::resume);
        call(leader, putResource("after-outage"));
        simulation.runFor(Duration.ofMillis(100));
        assertThat(pledge).isNotDone();
        simulation.getNetwork().heal();

        assertThat(await(pledge).getStatus()).isEqualTo(PledgeStatus.PLEDGE_STATUS_ACCEPTED);
    }

    @Test
    void metricsShowAHoldThatOutlivesItsDeadlineAndTheLateEffect() {
        openRound(Duration.ofSeconds(5));
        call(getReplica(0), submit("held"));
        simulation.getNetwork().isolate(home.getMachines());
        simulation.runFor(Duration.ofSeconds(65));

        MetricsSnapshot.Overdue overdue =
                call(getReplica(0), service -> service.readMetrics(ADMIN)).overdue();
        assertThat(List.of(overdue.roundMillis(), overdue.holdMillis()))
                .allSatisfy(millis -> assertThat(millis).isBetween(59_000L, 63_000L));

        long healedMillis = simulation.getWallMillis();
        simulation.getNetwork().heal();
        var poll = ListEffectsRequest.newBuilder().setWaitMillis(15_000).build();
        assertThat(call(getReplica(0), service -> service.listEffects(ADMIN, poll))
                        .getEffects(0)
                        .getLate())
                .isTrue();
        MetricsSnapshot after = call(getReplica(0), service -> service.readMetrics(ADMIN));
        assertThat(after.overdue()).isEqualTo(new MetricsSnapshot.Overdue(0, 0));
        assertThat(after.feed().lateEffectCount()).isEqualTo(1);
        assertThat(after.feed().lastLateEffectMillis())
                .isBetween(
                        healedMillis - BlockMonitor.MAX_SKEW_MILLIS,
                        simulation.getWallMillis() + BlockMonitor.MAX_SKEW_MILLIS);
    }

    @Test
    void restartedReplicaAuthenticatesWithoutAQuorum() {
        String keptSecret = createToken("kept");
        String revokedSecret = createToken("revoked");
        call(
                getReplica(0),
                service -> service.revokeToken(
                        ADMIN,
                        RevokeTokenRequest.newBuilder().setName("revoked").build()));
        // Each command makes a block, and a block after a pause is a checkpoint.
        for (int index = 0; index < 3; index++) {
            simulation.runFor(Duration.ofSeconds(10));
            createToken("filler-" + index);
        }
        List<Runnable> restarts = participant.getReplicas().stream()
                .map(replica -> replica.beginOutage(SimulatedMachine::crash))
                .toList();
        restarts.getFirst().run();

        // This is the only answer that a replica may give before it has caught up, which `call` forbids.
        Caller caller = await(getReplica(0).getService().authenticate(keptSecret));
        var staleRead = ListRoundsRequest.newBuilder().setStale(true).build();
        assertRefused(
                getReplica(0), service -> service.listRounds(caller, staleRead), ErrorCode.ERROR_CODE_UNAVAILABLE);
        assertRefused(
                getReplica(0), service -> service.authenticate(revokedSecret), ErrorCode.ERROR_CODE_UNAUTHENTICATED);
        assertRefused(getReplica(0), service -> service.authenticate("unknown"), ErrorCode.ERROR_CODE_UNAVAILABLE);
    }

    @Test
    void replicaThatMissedARevocationGrantsNothing() {
        SimulatedReplica lagging = findFollower();
        Caller caller = revokeWhileIsolated(lagging);

        var read = send(lagging, service -> service.listRounds(caller, ListRoundsRequest.getDefaultInstance()));
        var command = send(
                lagging,
                service -> service.createToken(
                        caller,
                        CreateTokenRequest.newBuilder()
                                .setName("another")
                                .setRole(Role.ROLE_ADMIN)
                                .build()));
        simulation.runFor(Duration.ofMillis(10));
        simulation.getNetwork().heal();

        assertThatThrownBy(() -> await(read)).hasMessageContaining("revoked");
        assertThatThrownBy(() -> await(command)).hasMessageContaining("revoked");
    }

    @Test
    void replicaThatMissedARevocationAddsNoOrganization() {
        SimulatedReplica lagging = findFollower();
        Caller caller = revokeWhileIsolated(lagging);

        var organization = home.getDescription().toBuilder().setId("org-3").build();
        var addition = send(lagging, service -> service.addOrganization(caller, organization));
        simulation.runFor(Duration.ofMillis(10));
        simulation.getNetwork().heal();

        assertThatThrownBy(() -> await(addition)).hasMessageContaining("revoked");
    }

    @Test
    void recoveringReplicaGrantsNothingToATokenWithoutItsSigningKey() {
        String secret = createToken("leaver");
        for (int index = 0; index < 3; index++) {
            simulation.runFor(Duration.ofSeconds(10));
            createToken("filler-" + index);
        }
        SimulatedReplica recovering = findFollower();
        Runnable restart = recovering.beginOutage(SimulatedMachine::crash);
        SimulatedReplica leader = participant.findLeader();
        call(
                leader,
                service -> service.revokeToken(
                        ADMIN, RevokeTokenRequest.newBuilder().setName("leaver").build()));
        SimulatedReplica dead = participant.getReplicas().stream()
                .filter(replica -> !replica.equals(recovering) && !replica.equals(leader))
                .findFirst()
                .orElseThrow();
        dead.decommission();
        restart.run();
        simulation.runFor(Duration.ofSeconds(5));
        Caller leaver = await(recovering.getService().authenticate(secret));

        assertRefused(recovering, service -> service.getStatus(leaver), ErrorCode.ERROR_CODE_UNAVAILABLE);
        assertRefused(recovering, service -> service.readMetrics(leaver), ErrorCode.ERROR_CODE_UNAVAILABLE);
        DeclareDiskIntactRequest signed = recovering.signDiskIntact("rebooted");
        for (DeclareDiskIntactRequest invalid : List.of(
                signed.toBuilder().clearTimedSignature().build(),
                signed.toBuilder().setReason("another reason").build(),
                dead.signDiskIntact("rebooted"))) {
            assertRefused(
                    recovering,
                    service -> service.declareDiskIntact(leaver, invalid),
                    ErrorCode.ERROR_CODE_PERMISSION_DENIED);
        }
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(recovering.getStatus().getRole()).isEqualTo(ReplicaRole.REPLICA_ROLE_RECOVERING);

        var _ = send(recovering, service -> service.declareDiskIntact(ADMIN, signed));
        simulation.runUntil("it is ready", () -> recovering.getStatus().getReady(), Duration.ofSeconds(30));
        assertRefused(recovering, service -> service.getStatus(leaver), ErrorCode.ERROR_CODE_UNAUTHENTICATED);
    }

    @Test
    void clientThatDoesNotReadIsRefusedAndOthersAreNot() {
        String secret = createToken("other");
        Caller other = call(getReplica(0), service -> service.authenticate(secret));
        StalledStream stream = new StalledStream();
        // Invalid pledges cost as much as valid ones until their results are read, and need no block.
        PledgeBatch batch = PledgeBatch.newBuilder()
                .addAllPledges(Collections.nCopies(10_000, SubmitPledgeRequest.getDefaultInstance()))
                .build();
        call(getReplica(0), service -> {
            PledgeIntake intake = service.streamPledges(ADMIN, stream);
            for (int count = 0; count < 8; count++) {
                intake.submit(batch);
            }
            return service.listRounds(other, ListRoundsRequest.getDefaultInstance());
        });
        // The read runs on other executors than the stream, so its reply does not imply that the results are written.
        simulation.runUntil("the results are written", () -> stream.results.size() >= 80_000, Duration.ofMillis(100));

        assertThat(stream.results).hasSize(80_000);
        assertThat(stream.results)
                .filteredOn(result -> result.getError().getCode() == ErrorCode.ERROR_CODE_OVERLOADED)
                .hasSize(20_000);
        assertThat(call(getReplica(0), service -> service.readMetrics(other)).admittedBytes())
                .isGreaterThan(60_000_000);
        stream.read.complete(true);
        assertThat(call(getReplica(0), service -> service.readMetrics(other)).admittedBytes())
                .isLessThan(100_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void outcomeStreamEndsOnAnIsolatedReplicaAndSurvivesAnElectionOnTheOthers(int isolatedIndex) {
        List<CompletableFuture<Boolean>> streams = participant.getReplicas().stream()
                .map(replica -> send(
                        replica,
                        service -> new RecordingStream<OutcomeBatch>(_ -> {})
                                .open(output -> service.watchOutcomes(
                                        ADMIN, WatchOutcomesRequest.getDefaultInstance(), output))))
                .toList();
        simulation.runFor(Duration.ofSeconds(20));
        assertThat(streams).noneMatch(CompletableFuture::isDone);

        simulation.getNetwork().isolate(List.of(getReplica(isolatedIndex).getMachine()));
        simulation.runFor(Duration.ofSeconds(7));

        assertThat(streams).filteredOn(CompletableFuture::isDone).containsExactly(streams.get(isolatedIndex));
        assertThatThrownBy(streams.get(isolatedIndex)::join)
                .cause()
                .isInstanceOfSatisfying(
                        ApiException.class,
                        e -> assertThat(e.getError().getCode()).isEqualTo(ErrorCode.ERROR_CODE_UNAVAILABLE));
    }

    /** Returns the holder of a token whose revocation {@code replica} has missed, and leaves it isolated. */
    private Caller revokeWhileIsolated(SimulatedReplica replica) {
        String secret = createToken("leaver");
        Caller caller = call(replica, service -> service.authenticate(secret));
        simulation.getNetwork().isolate(List.of(replica.getMachine()));
        var revocation = RevokeTokenRequest.newBuilder().setName("leaver").build();
        call(participant.findLeader(), service -> service.revokeToken(ADMIN, revocation));
        return caller;
    }

    private String createToken(String name) {
        var request = CreateTokenRequest.newBuilder()
                .setName(name)
                .setRole(Role.ROLE_ADMIN)
                .build();
        return call(getReplica(0), service -> service.createToken(ADMIN, request))
                .getSecret();
    }

    @Test
    void slowFeedReadDoesNotSkipEffectOnResourceThatTheAgentGainsMeanwhile() {
        Caller agent = Caller.newBuilder()
                .setTokenName("agent")
                .setSubject("agent")
                .setRole(Role.ROLE_AGENT)
                .build();
        getReplica(0).getMachine().stallThreads("api-query"::equals, Duration.ofSeconds(5));
        var slowPage =
                send(getReplica(0), service -> service.listEffects(agent, ListEffectsRequest.getDefaultInstance()));
        simulation.runFor(Duration.ofMillis(500));

        var grant = PutResourceRequest.newBuilder()
                .setName("plant")
                .setTerms(TermsGenerator.LARGE_RESOURCE)
                .setIfVersion(1)
                .build();
        call(getReplica(1), service -> service.putResource(ADMIN, grant));
        openRound(Duration.ofSeconds(2));
        call(getReplica(1), submit("granted"));

        assertThat(await(slowPage).getEffectsList()).isEmpty();
        var next = ListEffectsRequest.newBuilder()
                .setAfter(await(slowPage).getNextCursor())
                .build();
        assertThat(call(getReplica(1), service -> service.listEffects(agent, next))
                        .getEffectsList())
                .extracting(Effect::getId)
                .containsExactly("org-2:granted");
    }
}
