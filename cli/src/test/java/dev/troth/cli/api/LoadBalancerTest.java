package dev.troth.cli.api;

import static dev.troth.client.TrothClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.troth.client.TrothClient;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.node.deployment.PortRange;
import dev.troth.proto.GetResourceRequest;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Runs HAProxy and nginx on loopback, with the configurations in {@code deploy}. */
@ExtendWith(SharedCluster.class)
class LoadBalancerTest {
    private final PortRange port = PortRange.reserve(2);
    private final String address = "127.0.0.1:" + port.getBasePort();
    private final String terminatingAddress = "127.0.0.1:" + (port.getBasePort() + 1);
    private final Cluster cluster;
    private final ClusterOrganization organization;

    @TempDir
    Path directory;

    LoadBalancerTest(Cluster cluster) {
        this.cluster = cluster;
        this.organization = cluster.getOrganization(SharedCluster.PARTICIPANT);
    }

    @AfterEach
    void releasePort() {
        port.close();
    }

    @Test
    void servesBehindHaproxy() throws Exception {
        Path configFile = Files.writeString(directory.resolve("haproxy.cfg"), readLocalConfig("haproxy.cfg"));

        assertServesAcrossAPause("behind-haproxy", address, List.of("/usr/sbin/haproxy", "-f", configFile.toString()));
    }

    @Test
    void servesBehindNginx() throws Exception {
        Path configFile = Files.writeString(
                directory.resolve("nginx.conf"), readLocalConfig("nginx.conf").replace("http {", """
                daemon off; master_process off; pid nginx.pid; error_log stderr;
                http {
                    access_log off;
                    client_body_temp_path body; proxy_temp_path proxy;
                    fastcgi_temp_path fastcgi; scgi_temp_path scgi; uwsgi_temp_path uwsgi;
                """));

        assertServesAcrossAPause(
                "behind-nginx",
                terminatingAddress,
                List.of("/usr/sbin/nginx", "-p", directory.toString(), "-c", configFile.toString()));
    }

    private String readLocalConfig(String name) throws Exception {
        Path replicaDirectory =
                organization.getReplica("replica-1").getDirectory().path();
        String config = Files.readString(Path.of("../deploy", name))
                .replace("bind :7400", "bind " + address)
                .replace("listen 7400", "listen " + address)
                .replace("listen 443", "listen " + terminatingAddress)
                .replace("/etc/troth/ca.pem", cluster.getCaFile().toString())
                .replace("/etc/troth/proxy", replicaDirectory.resolve("tls").toString());
        for (int index = 0; index < 3; index++) {
            config = config.replace(
                    "abc".charAt(index) + ".north.example:7400",
                    organization.getUrls().get(index).substring("https://".length()));
        }
        assertThat(config).contains(address).doesNotContain(".example");
        return config;
    }

    private void assertServesAcrossAPause(String resourceName, String httpAddress, List<String> command)
            throws Exception {
        assumeTrue(Files.isExecutable(Path.of(command.getFirst())), command.getFirst() + " is not installed");
        Path logFile = directory.resolve("proxy.log");
        Process proxy = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        try (TrothClient client = TrothClient.newBuilder()
                .setUrls(List.of("https://" + address))
                .setFederation(cluster.getFederation())
                .setOrganization(organization.id())
                .setTimeout(Duration.ofMinutes(2))
                .setToken(organization.adminToken())
                .build()) {
            await(client.getStatus());
            var direct = HttpTestClient.connect(cluster, organization.id(), 0, HttpClient.Version.HTTP_1_1);
            new HttpTestClient(direct.http(), "https://" + httpAddress, direct.token(), direct.openApi())
                    .put("/v1/resources/" + resourceName, "{\"capacity_kw\": 7}")
                    .assertOk();

            String replicaId = await(client.getStatus()).getReplicaId();
            long processId = organization
                    .getReplica(replicaId)
                    .findProcess()
                    .orElseThrow()
                    .pid();
            sendSignal("STOP", processId);
            try {
                var request =
                        GetResourceRequest.newBuilder().setName(resourceName).build();
                assertThat(await(client.getResource(request)).getTerms().getCapacityKw())
                        .isEqualTo(7);
            } finally {
                sendSignal("CONT", processId);
            }
        } catch (RuntimeException e) {
            throw new AssertionError("the proxy logged: " + Files.readString(logFile), e);
        } finally {
            proxy.destroyForcibly().waitFor();
        }
        // Later tests expect every replica to be ready.
        cluster.start();
        SharedCluster.assertNoErrorLogged(cluster);
    }

    private static void sendSignal(String signal, long processId) throws Exception {
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + processId)
                        .start()
                        .waitFor())
                .isZero();
    }
}
