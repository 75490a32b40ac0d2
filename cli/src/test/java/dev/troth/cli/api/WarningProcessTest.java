package dev.troth.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.troth.cli.BlockTimeFreeze;
import dev.troth.cli.CommandRunner;
import dev.troth.core.rules.Rules;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.TemporaryCluster;
import java.net.http.HttpClient;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Warnings over HTTP, and through the command, which uses gRPC. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class WarningProcessTest {
    private String cursor = "";

    @Test
    void warnsOfASilentAgentAndOfAStoppedHome() throws Exception {
        try (var temporary = TemporaryCluster.create(new ClusterSpec(2, List.of(3)).withRules(Rules.NEWEST))) {
            Cluster cluster = temporary.getCluster();
            BlockTimeFreeze.installAgent(cluster);
            cluster.start();
            var commands = new CommandRunner(cluster.getDirectory());
            var owner = HttpTestClient.connect(cluster, "org-02", 0, HttpClient.Version.HTTP_1_1);
            commands.succeed("resource put org-01:plant --capacity 400MW");
            commands.succeed("resource put org-02:plant --capacity 200MW");
            try (var _ = BlockTimeFreeze.begin(cluster)) {
                commands.succeed("open org-01:r --target 600MW --deadline +5s --window +1h/1h");
                commands.succeed("pledge org-01:r org-01:p --resource org-01:plant --power 400MW");
                commands.succeed("pledge org-01:r org-02:p --resource org-02:plant --power 200MW --if-pledge org-01:p");
            }
            waitForWarning(owner, "UNACKNOWLEDGED");

            commands.succeed("respond org-02:p acknowledge");

            assertThat(waitForWarning(owner, "CONDITION_AT_RISK").toString())
                    .contains("\"assured_kw\":0", "\"unconfirmed_organizations\":[\"org-01\"]");
            assertThat(owner.get("/v1/effects").json().get("warnings")).isNotEmpty();
            assertThat(owner.get("/v1/effects?include_warnings=false").json().toString())
                    .contains("\"notices\":[]")
                    .doesNotContain("warnings");
            assertThat(commands.succeed("show org-01:r --organization org-02"))
                    .contains("WARNING: 0 MW assured, not acknowledged or not reachable: org-01");
            assertThat(commands.succeed("effects --organization org-02"))
                    .contains("WARNING about org-02:p on org-02:plant: its condition needs");
            assertThat(commands.succeed("effects --organization org-02 --json --no-include-warnings"))
                    .hasLineCount(1);
            assertThat(commands.succeed("effects --organization org-02 --json")).contains("{\"warning\":{");
            assertThat(commands.succeed("effects --organization org-02 --json --include-warnings"))
                    .contains("{\"warning\":{");
            assertThat(new String(owner.get("/metrics").raw().body(), UTF_8))
                    .containsPattern("troth_warnings_total\\{.*reason=\"UNACKNOWLEDGED\".*} [1-9]");

            commands.succeed("respond org-01:p acknowledge");

            assertThat(waitForWarning(owner, "CLEARED").get("assured_kw").asLong())
                    .isEqualTo(600_000);
            assertThat(commands.succeed("watch org-01:r"))
                    .contains("Assured by acknowledgements: 600 MW")
                    .doesNotContain("WARNING");

            cluster.stop(cluster.getOrganization("org-01").replicas());

            waitForWarning(owner, "HOME_UNREACHABLE");
            assertThat(commands.succeed("rounds --decided --organization org-02"))
                    .contains("WARNING: the home is unreachable");
        }
    }

    /** Follows the feed until its last warning has {@code reason}. */
    private JsonNode waitForWarning(HttpTestClient client, String reason) {
        while (true) {
            JsonNode page = client.get("/v1/effects?wait=PT10S&after=" + cursor).assertOk();
            cursor = page.get("next_cursor").asText();
            JsonNode last = page.path("warnings").path(page.path("warnings").size() - 1);
            if (last.path("reason").asText().equals(reason)) {
                return last;
            }
        }
    }
}
