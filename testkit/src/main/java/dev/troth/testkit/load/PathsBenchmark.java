package dev.troth.testkit.load;

import static dev.troth.client.TrothClient.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.troth.node.deployment.Cluster;
import dev.troth.testkit.load.LoadOptions.Transport;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Times each path of the API by itself, on a cluster's first two organizations. A wrong answer throws. */
public final class PathsBenchmark implements AutoCloseable {
    /**
     * The sizes of a run.
     *
     * @param stepDuration of each measurement of pledges; a read is repeated for an eighth of it
     * @param pythonInterpreter one that can import the Python client, or null to skip that client
     */
    public record Options(
            Duration stepDuration,
            List<Integer> pledgeRates,
            List<Integer> roundSizes,
            int listedRoundCount,
            @Nullable String pythonInterpreter) {}

    /** How much longer than the open round a closing round of the same size may take to fill. */
    private static final int FILL_TIME_FACTOR = 3;

    private static final Duration MIN_FILL_TIME = Duration.ofSeconds(2);

    private final PathFixture fixture;
    private final Options options;
    private final Consumer<String> progress;
    private final JsonObject report = new JsonObject();

    public PathsBenchmark(Cluster cluster, Options options, Consumer<String> progress) {
        if (cluster.getOrganizations().size() < 2) {
            throw new IllegalArgumentException(cluster.getDirectory() + " has 1 organization, and this needs 2");
        }
        this.fixture = new PathFixture(cluster);
        this.options = options;
        this.progress = progress;
    }

    public JsonObject run() throws IOException {
        for (Transport transport : Transport.values()) {
            measurePledges(transport);
        }
        ReadPaths reads = new ReadPaths(fixture, options.stepDuration().dividedBy(8));
        for (int size : options.roundSizes()) {
            String resourceId = fixture.putResource("open" + size);
            String roundId = await(fixture.openRound("open" + size, 0)).getId();
            long startNanos = System.nanoTime();
            fixture.fillRound(roundId, resourceId, size);
            Duration fillTime = MIN_FILL_TIME.plusNanos(FILL_TIME_FACTOR * (System.nanoTime() - startNanos));
            addResult("open_round_" + size, reads.measureOpenRound(roundId, resourceId, size));
            if (size == options.roundSizes().getLast()) {
                addResult("stream_during_reads", measurePledgesDuringReads(reads, roundId));
            }
            String interpreter = options.pythonInterpreter();
            if (interpreter != null && size == options.roundSizes().getFirst()) {
                addResult("python", measurePythonClient(interpreter, roundId, resourceId));
            }
            fixture.cancelRound(roundId);
            addResult("finalized_round_" + size, reads.measureClosingRound(size, fillTime));
        }
        addResult("listing", reads.measureListing(options.listedRoundCount()));
        return report;
    }

    @Override
    public void close() {
        fixture.close();
    }

    private void measurePledges(Transport transport) {
        String prefix = transport.name().toLowerCase(Locale.ROOT);
        PledgePaths pledges = new PledgePaths(fixture, transport, prefix);
        // The replicas and this process compile the transport's code meanwhile.
        addResult(
                prefix + "_cold",
                pledges.measureHighestRate(options.stepDuration().multipliedBy(2)));
        addResult(prefix + "_highest", pledges.measureHighestRate(options.stepDuration()));
        for (int rate : options.pledgeRates()) {
            addResult(prefix + "_at_" + rate, pledges.measureLatency(rate, options.stepDuration()));
        }
        pledges.cancelRounds();
    }

    /** Times streamed pledges at the first rate, while another thread reads all pages of {@code roundId} in a loop. */
    private JsonObject measurePledgesDuringReads(ReadPaths reads, String roundId) {
        PledgePaths pledges = new PledgePaths(fixture, Transport.STREAM, "during-reads");
        CompletableFuture<JsonObject> latency = CompletableFuture.supplyAsync(
                () -> pledges.measureLatency(options.pledgeRates().getFirst(), options.stepDuration()),
                Thread.ofPlatform().daemon()::start);
        long readCount = 0;
        while (!latency.isDone()) {
            readCount += reads.countPledges(roundId, /* stale= */ false);
        }
        pledges.cancelRounds();
        return await(latency).put("pledges_read", readCount);
    }

    private JsonObject measurePythonClient(String interpreter, String roundId, String resourceId) throws IOException {
        String directory = fixture.getCluster().getDirectory().toString();
        Process process = new ProcessBuilder(interpreter, "-B", "-", directory, roundId, resourceId)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try (InputStream script = requireNonNull(getClass().getResourceAsStream("time_python_client.py"));
                OutputStream input = process.getOutputStream()) {
            script.transferTo(input);
        }
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        int exitStatus = process.onExit().join().exitValue();
        if (exitStatus != 0) {
            throw new IllegalStateException(interpreter + " exited with status " + exitStatus);
        }
        return new JsonObject(output);
    }

    private void addResult(String name, JsonObject result) {
        report.put(name, result);
        progress.accept(name + " " + result.encode());
    }
}
