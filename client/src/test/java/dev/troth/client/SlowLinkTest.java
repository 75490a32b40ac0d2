package dev.troth.client;

import static dev.troth.client.TwoReplicaFixture.createPledge;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.ListBlocksRequest;
import io.grpc.Status;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The client does not take a slow link for a failed replica. Time and connections are simulated. */
class SlowLinkTest {
    private final SimulatedScheduler scheduler = new SimulatedScheduler();
    private final SimulatedReplica first = new SimulatedReplica(scheduler);
    private final SimulatedReplica second = new SimulatedReplica(scheduler);

    @Test
    void keepsSendingALargeRequestThatDelaysProbes() {
        try (var client = createClient(Duration.ofSeconds(2))) {
            scheduler.awaitResult(client.submitPledge(
                    createPledge(1).toBuilder().setName("x".repeat(2_400_000)).build()));
        }

        assertThat(first.receivedPledges.size()).isEqualTo(1);
        assertThat(second.receivedPledges.size()).isZero();
        assertThat(second.connectionCount).as("a late probe opens connections").isGreaterThan(1);
    }

    @Test
    void staysAtOneOfTwoEquallySlowReplicas() {
        try (var client = createClient(Duration.ofMillis(600))) {
            // One refusal makes the client connect to both replicas.
            first.remainingRefusalCount = 1;
            scheduler.awaitResult(client.submitPledge(createPledge(0)));
            first.roundTripTime = second.roundTripTime = Duration.ofMillis(600);
            first.pledgeDuration = second.pledgeDuration = Duration.ofSeconds(2);

            scheduler.awaitResult(client.submitPledge(createPledge(1)));
        }

        assertThat(Stream.concat(first.receivedPledges.stream(), second.receivedPledges.stream()))
                .containsOnlyOnce(createPledge(1));
        assertThat(second.connectionCount).as("a late probe opens connections").isGreaterThan(1);
    }

    @Test
    void resendsToAnotherReplicaWithin220MillisOfAPause() {
        first.roundTripTime = second.roundTripTime = Duration.ofMillis(2);
        try (var client = createClient(LivenessProbe.DEFAULT_FAILOVER_TIMEOUT)) {
            scheduler.awaitResult(client.submitPledge(createPledge(0)));
            first.paused = true;
            long startNanos = scheduler.getNanos();

            long endNanos =
                    scheduler.awaitResult(client.submitPledge(createPledge(1)).thenApply(_ -> scheduler.getNanos()));

            assertThat(Duration.ofNanos(endNanos - startNanos)).isLessThan(Duration.ofMillis(220));
        }
        assertThat(second.receivedPledges).containsExactly(createPledge(1));
    }

    @Test
    void resendsNothingAndStopsConnectingWhileEveryReplicaIsSlow() {
        try (var client = createClient(LivenessProbe.DEFAULT_FAILOVER_TIMEOUT)) {
            scheduler.awaitResult(client.submitPledge(createPledge(0)));
            first.roundTripTime = second.roundTripTime = Duration.ofMillis(300);
            first.pledgeDuration = second.pledgeDuration = Duration.ofSeconds(20);

            scheduler.awaitResult(client.submitPledge(createPledge(1)));
        }

        assertThat(first.receivedPledges).containsExactly(createPledge(0), createPledge(1));
        assertThat(second.receivedPledges).isEmpty();
        assertThat(second.connectionCount).isLessThanOrEqualTo(2);
    }

    @Test
    void probesAboutSixTimesASecondDuringALongWait() {
        first.roundTripTime = Duration.ofMillis(2);
        first.pledgeDuration = Duration.ofSeconds(10);

        try (var client = createClient(LivenessProbe.DEFAULT_FAILOVER_TIMEOUT)) {
            scheduler.awaitResult(client.submitPledge(createPledge(1)));
        }

        assertThat(first.probeCount).isBetween(50, 63);
    }

    @Test
    void leavesAReplicaThatIsNotReadyAfterTheFirstTokenIsRevoked() {
        first.revokedToken = second.revokedToken = "secret";
        first.ready = false;
        first.pledgeDuration = Duration.ofSeconds(3);

        try (var client = createClient(Duration.ofMillis(480))) {
            scheduler.awaitResult(client.withToken("successor").submitPledge(createPledge(1)));
        }

        assertThat(second.receivedPledges).containsExactly(createPledge(1));
    }

    @Test
    void leavesAReplicaThatIsNotReadyWhileItAnswersAnotherCall() {
        first.ready = false;
        first.pledgeDuration = Duration.ofSeconds(20);
        first.pagePartCount = 25;

        try (var client = createClient(Duration.ofSeconds(6))) {
            var _ = client.listBlocks(ListBlocksRequest.getDefaultInstance());
            scheduler.awaitResult(client.submitPledge(createPledge(1)));
        }

        assertThat(first.receivedPledges).containsExactly(createPledge(1));
        assertThat(second.receivedPledges).containsExactly(createPledge(1));
    }

    @Test
    void finishesAReadWhoseResponseOutlastsTheTimeout() {
        assertThat(readSlowPage(Status.OK)).isEqualTo("certified_height=1");
    }

    @Test
    void timesOutAReadWhoseResponseStalls() {
        assertThat(readSlowPage(null)).startsWith("no result within timeout=3000 ms");
    }

    @Test
    void doesNotRetryAReadThatFailsAfterTheTimeout() {
        assertThat(readSlowPage(Status.UNAVAILABLE)).startsWith("no result within timeout=3000 ms; last error");
    }

    @Test
    void reportsAnUnimplementedReadWhileAnotherReplicaIsDown() {
        first.pageStatus = Status.UNIMPLEMENTED;
        second.pageStatus = Status.UNAVAILABLE;
        try (var client = createClient(Duration.ofSeconds(2), Duration.ofSeconds(3))) {
            assertThat(scheduler.<Throwable>awaitResult(client.listBlocks(ListBlocksRequest.getDefaultInstance())
                            .handle((_, failure) -> failure)))
                    .cause()
                    .isInstanceOf(UnimplementedMethodException.class)
                    .hasMessageStartingWith("1 of 2 replicas do not implement troth.v1.Troth/ListBlocks");
        }
    }

    /** Describes the result of a read with a timeout of 3 s, whose response arrives for 10 s. */
    private String readSlowPage(Status finalStatus) {
        first.pagePartCount = 10;
        first.pageStatus = finalStatus;
        try (var client = createClient(Duration.ofSeconds(2), Duration.ofSeconds(3))) {
            return scheduler.awaitResult(client.listBlocks(ListBlocksRequest.getDefaultInstance())
                    .thenApply(page -> "certified_height=" + page.getCertifiedHeight())
                    .exceptionally(failure -> CallErrors.extractError(failure).getMessage()));
        }
    }

    private TrothClient createClient(Duration failoverTimeout) {
        return createClient(failoverTimeout, Duration.ofDays(1));
    }

    private TrothClient createClient(Duration failoverTimeout, Duration timeout) {
        var pool = new ReplicaPool(
                List.of(URI.create("https://first:1"), URI.create("https://second:1")),
                new ChannelFactory(
                        (url, _) -> (url.getHost().equals("first") ? first : second).createConnection(), scheduler),
                null,
                "secret",
                failoverTimeout);
        return new TrothClient(pool, "secret", timeout, null);
    }
}
