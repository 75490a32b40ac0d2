package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.api.EncodedResults;
import dev.troth.node.api.Futures;
import dev.troth.node.api.TrothService;
import dev.troth.proto.Caller;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListTokensRequest;
import dev.troth.proto.ListTokensResponse;
import dev.troth.proto.OutcomeBatch;
import dev.troth.proto.Resource;
import dev.troth.proto.RevokeTokenRequest;
import dev.troth.proto.Role;
import dev.troth.proto.WatchOutcomesRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long a revoked token keeps its access at one follower. All durations are in simulated time. */
class RevocationTest extends TwoOrganizationScenario {
    private SimulatedReplica follower;
    private Caller caller;

    @BeforeEach
    void createToken() {
        follower = findFollower();
        var request = CreateTokenRequest.newBuilder()
                .setName("revocable")
                .setRole(Role.ROLE_ADMIN)
                .build();
        String secret =
                call(follower, service -> service.createToken(ADMIN, request)).getSecret();
        caller = call(follower, service -> service.authenticate(secret));
        openRound(ofHours(1));
        simulation.runFor(ofSeconds(30));
    }

    @Test
    void isolatedReplicaRefusesStaleReadsFiveSecondsAfterARevocation() {
        isolateFollower();
        revokeToken();
        simulation.runFor(ofSeconds(5));

        assertRefused(follower, readStale("plant"), ErrorCode.ERROR_CODE_UNAVAILABLE);
        assertRefused(follower, readStale("absent"), ErrorCode.ERROR_CODE_UNAVAILABLE);

        simulation.getNetwork().heal();
        simulation.runFor(ofSeconds(5));
        assertRefused(follower, readStale("plant"), ErrorCode.ERROR_CODE_UNAUTHENTICATED);
    }

    @Test
    void pauseDoesNotExtendTheLease() {
        follower.getMachine().pause();
        isolateFollower();
        revokeToken();
        simulation.runFor(ofSeconds(5));
        follower.getMachine().resume();

        assertRefused(follower, readStale("plant"), ErrorCode.ERROR_CODE_UNAVAILABLE);
    }

    @Test
    void staleReadAfterAPauseShowsWhatWasWrittenOverFiveSecondsEarlier() {
        follower.getMachine().pause();
        call(participant.findLeader(), putResource("added"));
        simulation.runFor(ofSeconds(6));
        // The read then arrives before the follower has caught up.
        follower.getMachine().getStorage().setSyncLatency(Duration.ofMillis(100));
        follower.getMachine().resume();

        assertThat(call(follower, readStale("added")).getId()).isEqualTo("org-2:added");
    }

    @Test
    void idleReplicaServesStaleReadsDuringAShortPartition() {
        isolateFollower();
        simulation.runFor(ofSeconds(3));

        assertThat(call(follower, readStale("plant")).getId()).isEqualTo("org-2:plant");
    }

    @Test
    void isolatedReplicaServesStatusAndMetrics() {
        isolateFollower();
        simulation.runFor(ofSeconds(60));

        assertThat(call(follower, service -> service.getStatus(caller)).getWaitReason())
                .contains("no leader");
        assertThat(call(follower, service -> service.readMetrics(caller)).overdue())
                .isNotNull();
    }

    @Test
    void revocationEndsStreamsAndLongPolls() {
        List<CompletableFuture<?>> calls = openCalls();
        revokeToken();
        simulation.runFor(ofSeconds(1));

        assertEnded(calls, ErrorCode.ERROR_CODE_UNAUTHENTICATED);
    }

    @Test
    void isolationEndsStreamsAndLongPolls() {
        List<CompletableFuture<?>> calls = openCalls();
        isolateFollower();
        simulation.runFor(ofSeconds(7));

        assertEnded(calls, ErrorCode.ERROR_CODE_UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(ints = {-3600, 0, 3600})
    void tokenExpiresByTheGroupsClockWithoutAnyBlock(int followerOffsetSeconds) {
        follower.getMachine().setClockOffset(ofSeconds(followerOffsetSeconds));
        simulation.runFor(ofSeconds(3));
        var request = CreateTokenRequest.newBuilder()
                .setName("expiring")
                .setRole(Role.ROLE_ADMIN)
                .setExpiresAtMillis(simulation.getWallMillis() + 9_000)
                .build();
        String secret =
                call(follower, service -> service.createToken(ADMIN, request)).getSecret();
        caller = call(follower, service -> service.authenticate(secret));
        List<CompletableFuture<?>> calls = openCalls();
        assertThat(call(follower, readStale("plant")).getId()).isEqualTo("org-2:plant");

        simulation.runFor(Duration.ofMillis(2_100));

        assertRefused(follower, readStale("plant"), ErrorCode.ERROR_CODE_UNAUTHENTICATED);
        assertRefused(follower, service -> service.authenticate(secret), ErrorCode.ERROR_CODE_UNAUTHENTICATED);
        simulation.runFor(ofSeconds(1));
        assertEnded(calls, ErrorCode.ERROR_CODE_UNAUTHENTICATED);
        assertThat(listTokens("admin").getTokens(0).getExpired()).isTrue();
    }

    @Test
    void listsTokensInPagesForAnAdminAlone() {
        revokeToken();

        assertThat(listTokens("").getNextCursor()).isEqualTo("admin");
        ListTokensResponse lastPage = listTokens("r");
        assertThat(lastPage.getNextCursor()).isEmpty();
        assertThat(lastPage.getTokens(0).getRevoked()).isTrue();
        Caller operator = ADMIN.toBuilder().setRole(Role.ROLE_OPERATOR).build();
        assertRefused(
                follower,
                service -> service.listTokens(operator, ListTokensRequest.getDefaultInstance()),
                ErrorCode.ERROR_CODE_PERMISSION_DENIED);
    }

    private ListTokensResponse listTokens(String after) {
        var request = ListTokensRequest.newBuilder().setAfter(after).setLimit(1).build();
        return call(follower, service -> service.listTokens(ADMIN, request));
    }

    private List<CompletableFuture<?>> openCalls() {
        var effects = ListEffectsRequest.newBuilder().setWaitMillis(20_000).build();
        var round = GetRoundRequest.newBuilder()
                .setRoundId(ROUND_ID)
                .setWaitMillis(20_000)
                .build();
        List<CompletableFuture<?>> calls = List.of(
                send(follower, service -> service.listEffects(caller, effects)),
                send(follower, service -> service.getRound(caller, round)),
                send(
                        follower,
                        service -> new RecordingStream<OutcomeBatch>(_ -> {})
                                .open(stream -> service.watchOutcomes(
                                        caller, WatchOutcomesRequest.getDefaultInstance(), stream))),
                send(
                        follower,
                        service -> new RecordingStream<EncodedResults>(_ -> {})
                                .open(stream -> service.streamPledges(caller, stream))));
        simulation.runFor(ofSeconds(7));
        assertThat(calls).noneMatch(CompletableFuture::isDone);
        return calls;
    }

    private static void assertEnded(List<CompletableFuture<?>> calls, ErrorCode expected) {
        assertThat(calls).allMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(calls)
                .extracting(call -> Futures.toApiError(call.exceptionNow()).getCode())
                .containsOnly(expected);
    }

    private Function<TrothService, CompletableFuture<Resource>> readStale(String name) {
        var request =
                GetResourceRequest.newBuilder().setName(name).setStale(true).build();
        return service -> service.getResource(caller, request);
    }

    private void isolateFollower() {
        simulation.getNetwork().isolate(List.of(follower.getMachine()));
    }

    private void revokeToken() {
        var request =
                RevokeTokenRequest.newBuilder().setName(caller.getTokenName()).build();
        call(participant.findLeader(), service -> service.revokeToken(ADMIN, request));
    }
}
