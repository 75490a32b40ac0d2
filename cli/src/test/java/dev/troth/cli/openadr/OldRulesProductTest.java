package dev.troth.cli.openadr;

import static dev.troth.client.TrothClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.cli.BlockTimeFreeze;
import dev.troth.client.TrothClient;
import dev.troth.core.rules.Rules;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.TemporaryCluster;
import dev.troth.openadr.dispatch.Event;
import dev.troth.openadr.dispatch.SignalFormat;
import dev.troth.openadr.dispatch.VenSession;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class OldRulesProductTest {
    static List<Rules> listOldRules() {
        return List.of(Rules.VERSION_1, Rules.VERSION_2);
    }

    @ParameterizedTest
    @MethodSource("listOldRules")
    void sendsEachEffectOnlyForItsPledgedProduct(Rules rules, @TempDir Path stateDirectory) throws Exception {
        try (var temporaryCluster = TemporaryCluster.create(new ClusterSpec(1, List.of(3)).withRules(rules))) {
            Cluster cluster = temporaryCluster.getCluster();
            BlockTimeFreeze.installAgent(cluster);
            cluster.start();
            ClusterOrganization organization = cluster.getOrganization("org-01");
            try (TrothClient client = TrothClient.newBuilder()
                    .setUrls(organization.getUrls())
                    .setFederation(cluster.getFederation())
                    .setOrganization(organization.id())
                    .setToken(organization.adminToken())
                    .setTimeout(Duration.ofMinutes(2))
                    .build()) {
                setProduct(client, "shed");
                try (var _ = BlockTimeFreeze.begin(cluster)) {
                    openRound(client);
                    submitPledge(client, "shed");
                    setProduct(client, "line");
                    submitPledge(client, "line");
                }
                await(client.awaitOutcome("org-01:peak"));
                setProduct(client, "absorb");

                assertThat(listEventIds(client, "absorb", stateDirectory)).isEmpty();
                assertThat(listEventIds(client, "shed", stateDirectory)).containsExactly("org-01:shed");
                assertThat(listEventIds(client, "line", stateDirectory)).containsExactly("org-01:line");
            }
        }
    }

    private static List<String> listEventIds(TrothClient client, String product, Path parentDirectory)
            throws IOException {
        var format = new SignalFormat(product, "positive", Set.of());
        var session = new VenSession(
                client, "org-01:battery", format, Files.createDirectory(parentDirectory.resolve(product)));
        return session.distributeEvents().stream().map(Event::id).toList();
    }

    private static void setProduct(TrothClient client, String product) {
        await(client.prepareResourceUpdate(
                        "battery", terms -> terms.setCapacityKw(2).setProduct(product))
                .thenCompose(client::putResource));
    }

    private static void openRound(TrothClient client) {
        long nowMillis = System.currentTimeMillis();
        await(client.openRound(OpenRoundRequest.newBuilder()
                .setName("peak")
                .setTerms(RoundTerms.newBuilder()
                        .setTargetKw(1)
                        .setDeadlineMillis(nowMillis + 4_000)
                        .setWindow(Window.newBuilder()
                                .setStartMillis(nowMillis + 3_600_000)
                                .setEndMillis(nowMillis + 7_200_000)))
                .build()));
    }

    private static void submitPledge(TrothClient client, String name) {
        await(client.submitPledge(SubmitPledgeRequest.newBuilder()
                .setRoundId("org-01:peak")
                .setName(name)
                .setTerms(PledgeTerms.newBuilder().setResource("org-01:battery").setKw(1))
                .build()));
    }
}
