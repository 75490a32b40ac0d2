package dev.troth.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.troth.node.deployment.PortRange;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the replicas of the rendered chart on five loopback addresses, and the dashboard's queries on their metrics. */
class HelmChartTest {
    private static final Path HELM = Path.of(System.getProperty("user.home"), ".cache/troth/helm/bin/helm");
    private static final Path PROMETHEUS = Path.of("/usr/bin/prometheus");
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final String EXPORTS =
            "export TROTH_FEDERATION=federation.json TROTH_ORGANIZATION=north TROTH_TOKEN=$(cat north/admin.token)\n";

    /** A Secret or ConfigMap becomes a directory with the regular files of its sources, as kubectl selects them. */
    private static final String STAND_INS = """
            kubectl() {
              [ "$2" = secret ] && shift 3 || shift 2
              local name=$1; mkdir "$name"; shift
              for ((; $# > 0; )); do find "$2" -maxdepth 1 -type f -exec cp {} "$name" ';'; shift 2; done
            }
            helm() { "$helm" template "${@:2}" --set port=$port > chart.yaml; }
            """;

    @TempDir
    Path directory;

    private final List<RenderedPod> pods = new ArrayList<>();
    private Process prometheus;

    @AfterEach
    void stopProcesses() {
        pods.forEach(RenderedPod::close);
        if (prometheus != null) {
            prometheus.destroyForcibly().onExit().join();
        }
    }

    @Test
    void replicasClearARoundKeepARotatedKeyAndAnswerTheDashboard() throws Exception {
        assumeTrue(Files.isExecutable(HELM) && Files.isExecutable(PROMETHEUS), "Helm or Prometheus is not installed");
        try (var runner = new ManualRunner(directory);
                var ports = PortRange.reserve(3)) {
            int port = ports.getBasePort();
            List<String> addresses = IntStream.rangeClosed(1, 5)
                    .mapToObj(index -> "127.0.0." + index + ":" + port)
                    .toList();
            installChart(runner, addresses, port);
            RenderedPod first = pods.getFirst();
            runner.runScript(
                    waitForProbe(first, "startupProbe") + EXPORTS + """
                    until troth replica bootstrap north:replica-1 --replica-directory %s; do sleep 1; done
                    troth replica status --wait 5m
                    troth replica rotate-key %1$s
                    """.formatted(first.getVolume("identity")));

            first.close();
            first.start();

            runner.runScript(waitForProbe(first, "readinessProbe") + waitForProbe(first, "livenessProbe") + EXPORTS
                    + "troth replica status --wait 5m");
            assertThat(first.getVolume("data").resolve("owner.json")).exists();
            assertThat(first.getVolume("identity").resolve("membership")).isNotEmptyDirectory();
            startPrometheus(addresses, port + 2);
            assertDashboardHasData(runner, port + 2);
        }
    }

    private void installChart(ManualRunner runner, List<String> addresses, int port) throws Exception {
        runner.runScript("troth organization init north --output north --replicas " + String.join(",", addresses)
                + "\ntroth organization init south --output south --replicas 127.0.0.6:%d,127.0.0.7:%1$d,127.0.0.8:%1$d"
                        .formatted(port)
                + "\ntroth federation assemble federation.json --id test north/organization.json south/organization.json\n"
                + "helm='%s' port=%d\n".formatted(HELM, port) + STAND_INS
                + ManualRunner.readBlocks("docs/deployment.md", "kubernetes")
                        .getFirst()
                        .replace(
                                "/opt/troth",
                                ManualRunner.REPOSITORY.resolve("deploy").toString()));
        List<JsonNode> objects = new YAMLMapper()
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(directory.resolve("chart.yaml").toFile())
                .readAll();
        for (JsonNode object : objects) {
            if (object.path("kind").asText().equals("StatefulSet")) {
                pods.add(new RenderedPod(directory, object));
                pods.getLast().start();
            }
        }
        assertThat(pods).hasSize(5);
        assertThat(objects).anyMatch(object -> object.at("/spec/minAvailable").asInt() == 4);
    }

    private static String waitForProbe(RenderedPod pod, String probeName) {
        return "until curl --silent --fail --cacert north/ca.pem %s; do sleep 1; done\n"
                .formatted(pod.getProbeUrl(probeName, "127.0.0.1"));
    }

    private void startPrometheus(List<String> addresses, int port) throws IOException {
        Files.writeString(directory.resolve("prometheus.yml"), """
                global: {scrape_interval: 3s}
                scrape_configs:
                  - job_name: troth
                    scheme: https
                    tls_config: {ca_file: north/ca.pem}
                    authorization: {credentials_file: north/admin.token}
                    static_configs: [{targets: ["%s"], labels: {organization: north}}]
                """.formatted(String.join("\", \"", addresses)));
        prometheus = new ProcessBuilder(
                        PROMETHEUS.toString(),
                        "--config.file=prometheus.yml",
                        "--storage.tsdb.path=prometheus",
                        "--web.listen-address=127.0.0.1:" + port)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("prometheus.log").toFile())
                .start();
    }

    /** A rate needs an outcome between two scrapes, so it opens rounds until every query has a number. */
    private void assertDashboardHasData(ManualRunner runner, int port) throws Exception {
        List<String> queries = new ArrayList<>(new ObjectMapper()
                .readTree(
                        ManualRunner.REPOSITORY.resolve("deploy/dashboard.json").toFile())
                .findValuesAsText("expr"));
        assertThat(queries).isNotEmpty();
        runner.runScript(EXPORTS + "troth resource put plant --capacity 1000MW\n"
                + "until curl --silent --fail http://127.0.0.1:" + port + "/-/ready; do sleep 1; done");
        long startNanos = System.nanoTime();
        for (int index = 0; !queries.isEmpty() && System.nanoTime() - startNanos < TIMEOUT.toNanos(); index++) {
            // On a slow machine the pledge is late, and a later round has more time.
            runner.runScript(EXPORTS + """
                    troth open r%d --target 1MW --deadline +%ds --window +1h/1h --audience north &&
                      troth pledge r%1$d p%1$d --resource plant --power 1MW && troth watch r%1$d || true
                    """.formatted(index, 8 + 4 * index));
            for (String query : List.copyOf(queries)) {
                if (hasNumber(query, port)) {
                    queries.remove(query);
                }
            }
        }
        assertThat(queries).as("queries without data").isEmpty();
    }

    private static boolean hasNumber(String query, int port) throws IOException {
        String expression = query.replace("$organization", "north").replace("$__rate_interval", "10m");
        URI url = URI.create("http://127.0.0.1:" + port + "/api/v1/query?query="
                + URLEncoder.encode(expression, StandardCharsets.UTF_8));
        try (var input = url.toURL().openStream()) {
            return new ObjectMapper()
                    .readTree(input)
                    .at("/data/result")
                    .valueStream()
                    .anyMatch(series -> !series.at("/value/1").asText().equals("NaN"));
        }
    }
}
