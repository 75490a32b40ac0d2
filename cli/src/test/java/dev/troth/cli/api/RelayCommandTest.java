package dev.troth.cli.api;

import static dev.troth.cli.api.SharedCluster.PARTICIPANT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.cli.BlockTimeFreeze;
import dev.troth.cli.CommandRunner;
import dev.troth.cli.ManualRunner;
import dev.troth.cli.relay.RecordingEndpoint;
import dev.troth.node.deployment.Cluster;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Runs the example of docs/webhooks.md. */
@ExtendWith(SharedCluster.class)
class RelayCommandTest {
    @Test
    void postsAnEffectAndInTheNextRunOnlyItsNotice(Cluster cluster, @TempDir Path directory) throws Exception {
        var troth = new CommandRunner(cluster.getDirectory());
        troth.succeed("resource put org-02:relayed --capacity 1MW");
        try (var _ = BlockTimeFreeze.begin(cluster)) {
            troth.succeed("open org-02:relayed --target 1MW --deadline +2s --window +1h/1h");
            troth.succeed("pledge org-02:relayed relayed --resource org-02:relayed --power 1MW");
        }
        troth.succeed("watch org-02:relayed");

        try (var endpoint = new RecordingEndpoint();
                var runner = new ManualRunner(directory)) {
            Files.writeString(directory.resolve("endpoint.pem"), endpoint.getCertificatePem());
            String script = ManualRunner.readBlocks("docs/webhooks.md", "relay")
                    .getFirst()
                    .replace(
                            "https://dispatch.example/troth",
                            "%s --endpoint-ca endpoint.pem --once --dir %s --resource %s:relayed"
                                    .formatted(endpoint.getUrl(), cluster.getDirectory(), PARTICIPANT));
            runner.runScript(script);
            var request = endpoint.requests.getFirst();
            assertThat(request.json().at("/data/effects/0/kw").asLong()).isEqualTo(1000);
            assertThat(request.isSignedWith(Files.readString(directory.resolve("webhook.secret"))))
                    .isTrue();

            troth.succeed("respond org-02:relayed decline");
            runner.runScript(script);

            assertThat(endpoint.requests).hasSize(2);
            var page = endpoint.requests.getLast().json().get("data");
            assertThat(page.get("effects")).isEmpty();
            assertThat(page.get("notices").findValuesAsText("reason")).contains("DECLINED");
        }
    }
}
