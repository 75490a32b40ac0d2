package dev.troth.cli.api;

import static dev.troth.client.TrothClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.cli.CommandRunner;
import dev.troth.client.TrothClient;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.PortRange;
import dev.troth.node.deployment.TemporaryCluster;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A server with the TLS key of a replaced replica listens at its URL, and answers 404, as release 0.3.0 would. */
class RemovedReplicaTest {
    private static final String OPTIONS = " --organization org-01 --timeout 2m";
    private static final String PYTHON_PROGRAM = """
            import os, sys, troth
            client = troth.Client(troth.Federation.load(sys.argv[1]), "org-01", os.environ["TROTH_TOKEN"], timeout=120)
            client.put_resource("battery", {"capacity_kw": 1})
            """;

    @AutoClose
    private final TemporaryCluster temporaryCluster = TemporaryCluster.create(new ClusterSpec(1, List.of(3)));

    @AutoClose
    private final PortRange ports = PortRange.reserve(2);

    private final Cluster cluster = temporaryCluster.getCluster();
    private final CommandRunner commands = new CommandRunner(cluster.getDirectory());
    private final Queue<String> authorizations = new ConcurrentLinkedQueue<>();

    RemovedReplicaTest() throws IOException {}

    @Test
    void getsNoTokenFromAnyClientWithOrWithoutAMajority() throws Exception {
        Path directory = cluster.getDirectory().resolve("org-01");
        ClusterOrganization organization = cluster.getOrganization("org-01");
        String removedUrl = organization.getReplica("replica-1").getUrl();
        replaceFirstReplica(directory);
        commands.succeed("cluster stop --only org-01:replica-1");
        Vertx vertx = Vertx.vertx();
        try {
            startRecorder(vertx, directory.resolve("replica-1"), URI.create(removedUrl));
            var builder = TrothClient.newBuilder()
                    .setFederation(cluster.getFederation())
                    .setOrganization("org-01")
                    .setStateDirectory(getStateHome().resolve("troth"))
                    .setTimeout(Duration.ofMinutes(2))
                    .setToken(organization.adminToken());
            try (TrothClient client = builder.build();
                    TrothClient direct = builder.setUrls(List.of(removedUrl)).build()) {
                assertThat(await(client.getStatus()).getReplicaId()).isNotEqualTo("replica-1");
                assertThatThrownBy(() -> await(direct.getStatus())).hasMessageContaining("replica-1 has been removed");
            }
            commands.succeed("resource list" + OPTIONS);
            commands.succeed("replica scrub" + OPTIONS);
            runPythonClient(organization.adminToken());
            try (var directories = Files.list(getStateHome().resolve("troth/key-history"))) {
                assertThat(directories).as("the directory that both SDKs use").hasSize(1);
            }
            assertThat(commands.run("cluster status").out())
                    .containsPattern("replica-1 +DOWN .*replica-1 has been removed")
                    .contains("LEADER");

            commands.succeed("cluster stop --only org-01:replica-2,org-01:replica-4");
            assertThat(commands.run("replica status --wait 2s" + OPTIONS).out())
                    .containsPattern("replica-3 +UNKNOWN .*the token was not sent.*only 1 of the 3 members")
                    .containsPattern("replica-4 +DOWN");
            assertThat(commands.run("replica scrub --organization org-01 --timeout 1s")
                            .err())
                    .contains("no majority confirms the members");
            assertThat(commands.run("cluster status").out())
                    .containsPattern("replica-3 +UNKNOWN .*the token was not sent, because only 1 of the 3 members");
            assertThat(authorizations).containsOnly("null");

            String survivorUrl = organization.getReplica("replica-3").getUrl();
            assertThat(commands.run("replica status --json --skip-membership-check --url " + survivorUrl + OPTIONS)
                            .out())
                    .contains("certified_height");
        } finally {
            vertx.close().await();
        }
    }

    /** The client trusts the CA alone, as curl, Prometheus and a browser do. */
    @Test
    void acceptsNoConnectionOfAPlainHttpsClientUntilItIsAddedAgain() throws Exception {
        Path directory = cluster.getDirectory().resolve("org-01");
        ClusterReplica removed = cluster.getOrganization("org-01").getReplica("replica-1");
        var request = HttpRequest.newBuilder(URI.create(removed.getUrl()).resolve("/metrics"))
                .header("Authorization", "Bearer secret")
                .build();
        replaceFirstReplica(directory);
        try (HttpClient http = HttpTestClient.connect(cluster, "org-01", 1, HttpClient.Version.HTTP_1_1)
                .http()) {
            Callable<Boolean> isAnswered = () -> {
                try {
                    return http.send(request, HttpResponse.BodyHandlers.discarding())
                                    .statusCode()
                            == 401;
                } catch (IOException _) {
                    return false;
                }
            };
            waitUntil(() -> !isAnswered.call());
            assertThat(removed.isRunning()).isTrue();

            commands.succeed("replica add " + directory.resolve("replica-1") + OPTIONS);
            waitUntil(isAnswered);
        }
    }

    /** It passes only while its fault exists: a certificate does not show whether its replica is still a member. */
    @Test
    @Tag("known-issue")
    void givesTheTokenOfAPlainHttpsClientToWhoeverHasItsTlsKey() throws Exception {
        Path directory = cluster.getDirectory().resolve("org-01");
        URI removedUrl = URI.create(
                cluster.getOrganization("org-01").getReplica("replica-1").getUrl());
        replaceFirstReplica(directory);
        commands.succeed("cluster stop --only org-01:replica-1");
        var request = HttpRequest.newBuilder(removedUrl.resolve("/metrics")).header("Authorization", "Bearer secret");
        Vertx vertx = Vertx.vertx();
        try (HttpClient http = HttpTestClient.connect(cluster, "org-01", 1, HttpClient.Version.HTTP_1_1)
                .http()) {
            startRecorder(vertx, directory.resolve("replica-1"), removedUrl);

            http.send(request.build(), HttpResponse.BodyHandlers.discarding());

            assertThat(authorizations).contains("Bearer secret");
        } finally {
            vertx.close().await();
        }
    }

    private Path getStateHome() {
        return cluster.getDirectory().resolve("state-home");
    }

    private static void waitUntil(Callable<Boolean> condition) throws Exception {
        long startNanos = System.nanoTime();
        while (!condition.call()) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofMinutes(2));
            Thread.sleep(100);
        }
    }

    private void replaceFirstReplica(Path directory) {
        cluster.start();
        CommandRunner.runExactly(
                "replica create " + directory.resolve("replica-4") + " --address 127.0.0.1:" + ports.getBasePort());
        commands.succeed("cluster start --only org-01:replica-4 --no-wait");
        commands.succeed("replica add " + directory.resolve("replica-4") + " --replaces replica-1" + OPTIONS);
        commands.succeed("replica status --wait 2m" + OPTIONS);
    }

    private void startRecorder(Vertx vertx, Path replicaDirectory, URI url) {
        var identity = new PemKeyCertOptions()
                .setCertPath(replicaDirectory.resolve("tls.pem").toString())
                .setKeyPath(replicaDirectory.resolve("tls-key.pem").toString());
        vertx.createHttpServer(
                        new HttpServerOptions().setSsl(true).setUseAlpn(true).setKeyCertOptions(identity))
                .requestHandler(request -> {
                    authorizations.add(String.valueOf(request.getHeader("authorization")));
                    request.response().setStatusCode(404).end();
                })
                .listen(url.getPort(), url.getHost())
                .await();
    }

    private void runPythonClient(String token) throws Exception {
        var builder = new ProcessBuilder(
                PythonClientTest.findInterpreter(),
                "-B",
                "-c",
                PYTHON_PROGRAM,
                cluster.getFederationFile().toString());
        builder.environment().put("TROTH_TOKEN", token);
        builder.environment().put("XDG_STATE_HOME", getStateHome().toString());
        builder.environment().put("PYTHONPATH", "../python");
        Process process = builder.redirectErrorStream(true).start();
        List<String> output = process.inputReader().lines().toList();
        assertThat(process.waitFor()).as("%s", output).isZero();
    }
}
