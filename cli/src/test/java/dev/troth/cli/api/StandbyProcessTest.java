package dev.troth.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.cli.BlockTimeFreeze;
import dev.troth.cli.CommandRunner;
import dev.troth.core.rules.Rules;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.TemporaryCluster;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An evening in a control room, through the command and over HTTP. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class StandbyProcessTest {
    @Test
    void meetsTheTargetAfterATripAndAfterAnOrganizationStops() throws Exception {
        try (var temporary = TemporaryCluster.create(new ClusterSpec(2, List.of(3)).withRules(Rules.NEWEST))) {
            Cluster cluster = temporary.getCluster();
            BlockTimeFreeze.installAgent(cluster);
            cluster.start();
            var commands = new CommandRunner(cluster.getDirectory());
            var home = HttpTestClient.connect(cluster, "org-01", 0, HttpClient.Version.HTTP_1_1);
            Map<String, String> optionsByPlant = new TreeMap<>(Map.of(
                    "org-02:smelter", "--power 400MW",
                    "org-01:hydro", "--power 200MW --if-total 800MW",
                    "org-02:battery", "--power 200MW --shared",
                    "org-01:peaker", "--power 450MW --price-per-mwh 90 --standby --shared",
                    "org-01:diesel", "--power 250MW --min-power 10MW --price-per-mwh 200 --standby"));
            optionsByPlant
                    .keySet()
                    .forEach(id -> commands.succeed("resource put " + id + " --capacity 500MW --zone north"));
            try (var freeze = BlockTimeFreeze.begin(cluster)) {
                commands.succeed(
                        "open org-01:r --target 800MW --cap 800MW --max 1GW --standby 700MW --zones north --max-price-per-mwh 500 --deadline +5s --window +5s/1h");
                Instant afterDeadline = Instant.now().plusSeconds(6);
                optionsByPlant.forEach((id, options) ->
                        commands.succeed("pledge org-01:r " + id + " --resource " + id + " " + options));
                assertThat(commands.run(
                                        "pledge org-01:r org-01:dear --resource org-01:hydro --power 1MW --price-per-mwh 501")
                                .err())
                        .contains("exceeds the round's max_price_per_mwh=500");
                freeze.advanceTo(afterDeadline);
                assertThat(commands.succeed("watch org-01:r --organization org-02"))
                        .contains("800 MW committed");
                waitForRound(home, "available_standby_kw", 700_000);
                commands.succeed("respond org-01:hydro acknowledge");

                commands.succeed("open org-01:later --target 1MW --deadline +2h --window +2h/1h");
                commands.succeed("pledge org-01:later org-02:later --resource org-02:smelter --power 1MW");
                assertThat(commands.succeed("outage org-02:smelter --window +4h/1h"))
                        .doesNotContain("org-02:");
                assertThat(commands.succeed("outage org-02:smelter --window +0s/4h --reason potline-tripped"))
                        .contains("org-02:smelter is DECLINED", "org-02:later is WITHDRAWN");
                assertThat(commands.succeed("effects --active --organization org-02")
                                .lines())
                        .singleElement()
                        .asString()
                        .startsWith("org-02:battery");
                waitForRound(home, "called_kw", 450_000);
                commands.succeed("respond org-01:peaker acknowledge");
                assertThat(commands.succeed("show org-01:r"))
                        .contains("850 MW remain", "called from standby", "potline-tripped")
                        .doesNotContain("CONDITION LOST");
            }

            cluster.stop(cluster.getOrganization("org-02").replicas());
            waitForRound(home, "called_kw", 600_000);
            commands.succeed("respond org-01:diesel acknowledge");
            waitForRound(home, "assured_kw", 800_000);

            assertThat(commands.succeed("end org-01:r --reason line-restored"))
                    .contains("STAND-DOWN", "not confirmed by org-02");
            assertThat(home.get("/v1/effects").json().get("notices").findValuesAsText("cause"))
                    .containsExactly("STAND_DOWN", "STAND_DOWN", "STAND_DOWN");
            assertThat(commands.succeed("effects --active --organization org-01"))
                    .isEmpty();
            assertThat(commands.succeed("effects --resource org-01:peaker")).contains("at 90 per MWh");
            commands.succeed("report org-01:hydro --kwh 0");
            commands.succeed("report org-01:peaker --kwh 90");
            assertThat(commands.succeed("report org-01:peaker --kwh 90")).contains("(version 1)");
            commands.succeed("report org-01:peaker --kwh 70 --if-version 1");
            assertThat(commands.run("report org-01:peaker --kwh 90").err())
                    .contains("has delivery_version=2, but if_version=0");
            assertThat(commands.succeed("show org-01:r"))
                    .contains("Delivered: 70 kWh; pledges with a report: 2", "delivered 0 kWh");

            Path bundle = cluster.getDirectory().resolve("r.bundle");
            commands.succeed("audit export org-01:r --output " + bundle);
            assertThat(commands.succeed("audit explain " + bundle))
                    .contains(
                            "called 450000 kW from standby: org-01:peaker",
                            "stopped counting on the unacknowledged effects of org-02:battery",
                            "ended the round",
                            "reported that org-01:peaker delivered 70 kWh",
                            "potline-tripped");
        }
    }

    private static void waitForRound(HttpTestClient home, String field, long expectedKw) throws InterruptedException {
        long actualKw;
        while ((actualKw = home.get("/v1/rounds/org-01:r").json().path(field).asLong()) < expectedKw) {
            Thread.sleep(50);
        }
        assertThat(actualKw).as(field).isEqualTo(expectedKw);
    }
}
