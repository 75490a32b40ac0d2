package dev.troth.client;

import static dev.troth.client.TrothClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.ErrorCode;
import dev.troth.proto.Pledge;
import dev.troth.protocol.ApiErrors;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The client distinguishes a slow link, a dead connection and a silent replica. */
class FailureDetectionTest extends TwoReplicaFixture {
    @Test
    void keepsSendingALargeRequestThatDelaysProbes() throws IOException {
        try (var link = new ThrottledProxy(first.getUrl());
                var remote = createClient(Duration.ofSeconds(2), link.getUrl(), second.getUrl())) {
            await(remote.submitPledge(
                    createPledge(1).toBuilder().setName("x".repeat(2_400_000)).build()));
        }

        assertThat(first.receivedPledges.size()).isEqualTo(1);
        assertThat(second.receivedPledges.size()).isZero();
    }

    @Test
    void staysAtOneOfTwoEquallySlowReplicas() throws IOException {
        try (var firstLink = new ThrottledProxy(first.getUrl());
                var secondLink = new ThrottledProxy(second.getUrl());
                var remote = createClient(Duration.ofMillis(600), firstLink.getUrl(), secondLink.getUrl())) {
            // One refusal makes the client connect to both replicas.
            refuseAttempts(1);
            await(remote.submitPledge(createPledge(0)));
            firstLink.responseDelay = secondLink.responseDelay = Duration.ofMillis(600);
            var attemptCount = new AtomicInteger();
            first.pledgeHandler = second.pledgeHandler = request -> {
                if (request.equals(createPledge(1))) {
                    attemptCount.incrementAndGet();
                }
                return new CompletableFuture<Pledge>()
                        .completeOnTimeout(FakeReplica.ACCEPTED, 2, TimeUnit.SECONDS)
                        .join();
            };

            await(remote.submitPledge(createPledge(1)));

            assertThat(attemptCount).hasValue(1);
        }
    }

    @Test
    void replacesTheDeadConnectionOfItsOnlyUrl() throws IOException {
        try (var link = new ThrottledProxy(first.getUrl());
                var remote = createClient(FAILOVER_TIMEOUT, link.getUrl())) {
            await(remote.getStatus());
            link.discardConnections();

            assertThat(await(remote.submitPledge(createPledge(1)))).isEqualTo(FakeReplica.ACCEPTED);
        }
    }

    @Test
    void recoversWhenTheConnectionsToAllReplicasAreDead() throws IOException {
        try (var firstLink = new ThrottledProxy(first.getUrl());
                var secondLink = new ThrottledProxy(second.getUrl());
                var remote = createClient(FAILOVER_TIMEOUT, firstLink.getUrl(), secondLink.getUrl())) {
            refuseAttempts(1);
            await(remote.submitPledge(createPledge(0)));
            firstLink.discardConnections();
            secondLink.discardConnections();

            assertThat(await(remote.submitPledge(createPledge(1)))).isEqualTo(FakeReplica.ACCEPTED);
        }
    }

    @Test
    void returnsToAPausedReplicaOnlyAfterItResumes() throws InterruptedException {
        enableFailover();
        first.paused = true;
        await(client.getStatus());
        refuseAttempts(3);

        await(client.submitPledge(createPledge(1)));
        assertThat(first.receivedPledges).isEmpty();

        first.paused = false;
        second.kill();
        assertThat(await(client.submitPledge(createPledge(2)))).isEqualTo(FakeReplica.ACCEPTED);
    }

    private TrothClient createClient(Duration failoverTimeout, String... urls) {
        return newBuilder()
                .setUrls(List.of(urls))
                .setFailoverTimeout(failoverTimeout)
                .build();
    }

    private void refuseAttempts(int count) {
        var attemptCount = new AtomicInteger();
        first.pledgeHandler = second.pledgeHandler = _ -> {
            if (attemptCount.incrementAndGet() <= count) {
                throw ApiErrors.createException(ErrorCode.ERROR_CODE_UNAVAILABLE, "the round's home is unreachable");
            }
            return FakeReplica.ACCEPTED;
        };
    }
}
