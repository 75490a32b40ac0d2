package dev.troth.client;

import static dev.troth.client.TrothClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.troth.proto.ApiError;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.DeclareDiskIntactRequest;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetStatusRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.OutcomeBatch;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.RoundOutcome;
import dev.troth.proto.Token;
import dev.troth.proto.TrothGrpc;
import dev.troth.proto.WatchOutcomesRequest;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.netty.GrpcSslContexts;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrothClientTest extends TwoReplicaFixture {
    private static final Pledge PENDING =
            Pledge.newBuilder().setStatus(PledgeStatus.PLEDGE_STATUS_PENDING).build();

    @Test
    void leaksNoFileDescriptorWhenItRefusesAUrl() {
        var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long initialCount = system.getOpenFileDescriptorCount();

        for (int index = 0; index < 50; index++) {
            for (String url : List.of("127.0.0.1:1", "https://127.0.0.1:65536")) {
                assertThatThrownBy(newBuilder().setUrls(List.of(url))::build).hasMessageContaining("https://host:port");
            }
        }

        assertThat(system.getOpenFileDescriptorCount()).isLessThan(initialCount + 50);
    }

    @Test
    void failsOverFromDeadReplica() throws InterruptedException {
        first.kill();

        assertThat(await(client.submitPledge(createPledge(1)))).isEqualTo(FakeReplica.ACCEPTED);
    }

    @Test
    void failsOverFromPausedReplicaWithTheSameRequest() {
        enableFailover();
        await(client.getStatus());
        first.paused = true;

        assertThat(await(client.submitPledge(createPledge(1)))).isEqualTo(FakeReplica.ACCEPTED);
        assertThat(second.receivedPledges).containsExactly(createPledge(1));
    }

    @Test
    void retriesLongPollWithRemainingWait() {
        enableFailover();
        await(client.getStatus());
        first.paused = true;

        await(client.listEffects(
                ListEffectsRequest.newBuilder().setWaitMillis(100).build()));

        assertThat(second.receivedWaitMillis).containsOnly(0L);
    }

    @Test
    void keepsSlowCallOnReplicaThatAnswersProbes() {
        var probes = new Semaphore(0);
        first.ready = () -> {
            probes.release();
            return true;
        };
        first.pledgeHandler = _ -> {
            // A probe follows each third of the failover timeout.
            probes.drainPermits();
            probes.acquireUninterruptibly(5);
            return FakeReplica.ACCEPTED;
        };
        try (var tolerant =
                newBuilder().setFailoverTimeout(Duration.ofSeconds(2)).build()) {
            await(tolerant.getStatus());
            await(tolerant.submitPledge(createPledge(1)));
        }

        assertThat(first.receivedPledges).hasSize(1);
        assertThat(second.receivedPledges).isEmpty();
    }

    @Test
    void keepsReceivingALargeResponseThatDelaysProbes() throws IOException {
        Pledge large =
                FakeReplica.ACCEPTED.toBuilder().setId("x".repeat(2_000_000)).build();
        first.pledgeHandler = _ -> large;
        try (var slowLink = new ThrottledProxy(first.getUrl());
                var remote = newBuilder()
                        .setUrls(List.of(slowLink.getUrl(), second.getUrl()))
                        .setFailoverTimeout(Duration.ofSeconds(2))
                        .build()) {
            await(remote.getStatus());
            await(remote.submitPledge(createPledge(1)));
        }

        assertThat(second.receivedPledges).isEmpty();
    }

    @Test
    void sendsNoRetriesWhileAllReplicasAreSilent() {
        first.paused = true;
        second.paused = true;
        try (var shortTimeout = newBuilder()
                .setFailoverTimeout(FAILOVER_TIMEOUT)
                .setTimeout(Duration.ofSeconds(3))
                .build()) {
            ApiError error = catchError(shortTimeout.submitPledge(createPledge(1)));

            assertThat(error.getRetryable()).isTrue();
            assertThat(first.receivedPledges.size() + second.receivedPledges.size())
                    .isLessThanOrEqualTo(1);
        }
    }

    @Test
    void reportsRefusalWithoutRetrying() {
        ApiError refusal = ApiErrors.create(ErrorCode.ERROR_CODE_DEADLINE_PASSED, "too late");
        first.pledgeHandler = second.pledgeHandler = _ -> {
            throw new ApiException(refusal);
        };

        assertThat(catchError(client.submitPledge(createPledge(1)))).isEqualTo(refusal);
    }

    @Test
    void keepsRetryingARoundThatIsUnknownAfterAnOutage() {
        var attemptCount = new AtomicInteger();
        first.pledgeHandler = second.pledgeHandler = _ -> switch (attemptCount.getAndIncrement() % 3) {
            case 0 -> throw ApiErrors.createException(ErrorCode.ERROR_CODE_UNAVAILABLE, "no leader");
            case 1 -> throw ApiErrors.createException(ErrorCode.ERROR_CODE_UNKNOWN_ROUND, "not announced yet");
            default -> FakeReplica.ACCEPTED;
        };

        assertThat(await(client.submitPledge(createPledge(1)))).isEqualTo(FakeReplica.ACCEPTED);
        try (PledgeStream stream = client.openPledgeStream()) {
            assertThat(stream.submit(createPledge(2)).join().isAccepted()).isTrue();
        }
    }

    @Test
    void resubmitsPendingPledgeUntilTheHomeAnswers() {
        var attemptCount = new AtomicInteger();
        first.pledgeHandler =
                second.pledgeHandler = _ -> attemptCount.incrementAndGet() < 3 ? PENDING : FakeReplica.ACCEPTED;

        assertThat(await(client.submitPledge(createPledge(1)))).isEqualTo(FakeReplica.ACCEPTED);
    }

    @Test
    void registersTheSameSecretOnEveryAttempt() {
        enableFailover();
        await(client.getStatus());
        first.paused = true;

        Token token = await(client.createToken(
                CreateTokenRequest.newBuilder().setName("agent").build()));

        assertThat(first.receivedSecrets).containsOnly(token.getSecret());
        assertThat(second.receivedSecrets).containsOnly(token.getSecret());
    }

    @Test
    void refusesServersOfAnotherAuthority() throws Exception {
        try (var other = newBuilder()
                .setCaCertificate(createAuthority().getCertificatePEM())
                .build()) {
            assertThat(catchError(other.submitPledge(createPledge(1))).getMessage())
                    .contains("no replica's certificate matches");
        }
        assertThat(first.receivedPledges).isEmpty();
    }

    @Test
    void neverFailsOverADiskDeclaration() {
        assertThatThrownBy(() -> client.declareDiskIntact(DeclareDiskIntactRequest.getDefaultInstance()))
                .hasMessageContaining("1 URL");
    }

    @Test
    void stopsRetryingADeclarationThatHasTakenEffect() {
        try (var direct = newBuilder().setUrls(List.of(first.getUrl())).build()) {
            assertThat(catchError(direct.declareDiskIntact(DeclareDiskIntactRequest.getDefaultInstance()))
                            .getMessage())
                    .contains("has taken effect")
                    .doesNotContain("timeout");
        }
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, false"})
    void resumesOutcomesAfterAFailoverOrReportsTheGap(boolean firstResumes, boolean secondResumes)
            throws InterruptedException {
        enableFailover();
        first.resumesOutcomes = firstResumes;
        second.resumesOutcomes = secondResumes;
        var request = WatchOutcomesRequest.newBuilder().setOmitBystanders(true).build();
        var events = new LinkedBlockingQueue<String>();
        try (var _ = await(client.watchOutcomes(request, new OutcomeSubscription.Listener() {
            @Override
            public void onOutcome(RoundOutcome outcome) {
                events.add(outcome.getRoundId());
            }

            @Override
            public void onResubscribed() {
                events.add("resubscribed");
            }
        }))) {
            assertThat(events.take()).isEqualTo(first.getUrl());
            first.paused = true;

            if (!secondResumes) {
                assertThat(events.take()).isEqualTo("resubscribed");
            }
            assertThat(events.take()).isEqualTo(second.getUrl());
            assertThat(second.outcomeRequests.getFirst())
                    .isEqualTo(request.toBuilder()
                            .setAfter(firstResumes ? first.getUrl() : "")
                            .build());
        }
    }

    @Test
    void reportsTheRefusalOfTheCallersOutcomeCursor() {
        var request = WatchOutcomesRequest.newBuilder().setAfter("cursor").build();

        assertThatThrownBy(() -> await(client.watchOutcomes(request, _ -> {}))).isInstanceOf(ApiException.class);
        assertThat(first.outcomeRequests).containsExactly(request);
    }

    @Test
    void deliversABoundedBacklogWhileTheEventLoopIsBusy() throws Exception {
        first.outcomeBatchCount = 256;
        var eventLoop =
                new SingleThreadIoEventLoop(null, Thread.ofPlatform().daemon().factory(), NioIoHandler.newFactory());
        var sslContext = GrpcSslContexts.forClient()
                .trustManager(authority.getCertificate())
                .build();
        var factory = new ChannelFactory(
                (url, _) -> ReplicaChannel.createConnection(url, sslContext, eventLoop), Scheduler.SYSTEM);
        ReplicaChannel channel =
                factory.createChannel(ReplicaChannel.parseUrl(first.getUrl()), ReplicaChannel.Guard.NONE);
        var outcomes = new CountingListener<OutcomeBatch>();
        var status = new CountingListener<ReplicaStatus>();
        var eventLoopReleased = new CompletableFuture<Boolean>();
        try {
            channel.startCall(TrothGrpc.getWatchOutcomesMethod(), "secret", outcomes)
                    .sendLast(WatchOutcomesRequest.getDefaultInstance());
            first.outcomesSent.await();
            // The status follows the outcomes on the connection, so the event loop has received them all by then.
            status.released.complete(true);
            channel.startCall(TrothGrpc.getGetStatusMethod(), "secret", status)
                    .sendLast(GetStatusRequest.getDefaultInstance());
            status.received.acquire();
            var eventLoopBlocked = new CompletableFuture<Boolean>();
            eventLoop.execute(() -> {
                eventLoopBlocked.complete(true);
                eventLoopReleased.join();
            });
            eventLoopBlocked.join();

            outcomes.released.complete(true);

            outcomes.received.acquire(128);
            assertThat(outcomes.received.availablePermits()).isZero();
        } finally {
            eventLoopReleased.complete(true);
            factory.close();
            eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).await();
        }
    }

    @Test
    void streamMatchesEachResultToItsPledgeAcrossAPause() {
        enableFailover();
        first.pledgeHandler = second.pledgeHandler = request -> {
            if (request.getName().equals("p5000")) {
                first.paused = true;
            }
            throw ApiErrors.createException(ErrorCode.ERROR_CODE_ID_CONFLICT, request.getName());
        };
        try (PledgeStream stream = client.openPledgeStream()) {
            var responses = submitPledges(stream, 20_000);

            for (int index = 0; index < responses.size(); index++) {
                assertThat(responses.get(index).join().error().getMessage()).isEqualTo("p" + index);
            }
        }
        assertThat(second.receivedPledges).contains(createPledge(5000));
    }

    @Test
    void streamResendsPledgesThatWereRefusedAsOverloaded() {
        Set<String> seenNames = ConcurrentHashMap.newKeySet();
        first.pledgeHandler = second.pledgeHandler = request -> {
            if (seenNames.add(request.getName())) {
                throw ApiErrors.createException(ErrorCode.ERROR_CODE_OVERLOADED, "busy");
            }
            return FakeReplica.ACCEPTED;
        };
        try (PledgeStream stream = client.openPledgeStream()) {
            assertThat(submitPledges(stream, 1000))
                    .allMatch(response -> response.join().isAccepted());
            assertThat(stream.getResendCount()).isGreaterThanOrEqualTo(1000);
        }
    }

    @Test
    void streamCompletesUnansweredPledgesOnTimeoutAndOnClose() {
        first.paused = true;
        second.paused = true;
        try (var shortTimeout = newBuilder().setTimeout(Duration.ofMillis(500)).build()) {
            PledgeStream stream = shortTimeout.openPledgeStream();
            assertThat(stream.submit(createPledge(1)).join().error().getMessage())
                    .contains("timeout=500 ms");

            var beforeClose = stream.submit(createPledge(2));
            stream.close();

            assertThat(beforeClose.join().error().getRetryable()).isTrue();
            assertThat(stream.submit(createPledge(3)).join().error().getRetryable())
                    .isTrue();
        }
    }

    /** Blocks in its first message until {@code released} completes. */
    private static final class CountingListener<R> implements ReplicaChannel.Listener<R> {
        final CompletableFuture<Boolean> released = new CompletableFuture<>();
        final Semaphore received = new Semaphore(0);

        @Override
        public void onMessage(R message) {
            released.join();
            received.release();
        }

        @Override
        public void onClose(Status status, Metadata trailers) {}
    }
}
