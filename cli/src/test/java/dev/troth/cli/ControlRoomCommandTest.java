package dev.troth.cli;

import static dev.troth.cli.CommandRunner.runExactly;
import static dev.troth.client.TrothClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.cli.CommandRunner.Result;
import dev.troth.cli.common.ExitStatus;
import dev.troth.client.TrothClient;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.TemporaryCluster;
import dev.troth.proto.Resource;
import dev.troth.proto.ResourceTerms;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands must act on what they name, and print what is true. Each test uses its own names. */
@Timeout(value = 3, unit = TimeUnit.MINUTES)
class ControlRoomCommandTest {
    private static TemporaryCluster temporary;
    private static Cluster cluster;
    private static CommandRunner commands;

    @BeforeAll
    static void startCluster() throws IOException {
        temporary = TemporaryCluster.create(new ClusterSpec(2, List.of(3)));
        cluster = temporary.getCluster();
        BlockTimeFreeze.installAgent(cluster);
        cluster.start();
        commands = new CommandRunner(cluster.getDirectory());
    }

    @AfterAll
    static void stopCluster() {
        temporary.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "show org-01:peak",
                "watch org-01:peak",
                "cancel org-01:peak",
                "end org-01:peak --reason test",
                "respond org-01:p1 decline",
                "outage org-01:plant --window +0s/1h",
                "resource show org-01:plant",
                "effects --resource org-01:plant",
                "pledge org-01:peak p1 --resource org-01:plant --power 1MW",
                "token revoke org-01:agent",
                "audit export org-01:peak --output unwritten.bundle"
            })
    void sendsNoTokenToAnOrganizationThatOnlyAnIdNames(String command) {
        Result result = runExactly(command + createTokenOptions("org-02"));

        assertThat(result.exitStatus()).isEqualTo(ExitStatus.FAILURE);
        assertThat(result.err()).contains("--organization", "issued the token").doesNotContain("UNAUTHENTICATED");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "show org-01:peak",
                "watch org-01:peak",
                "audit export org-01:peak --output unwritten.bundle",
                "open org-01:peak --target 1MW --deadline +10m --window +1h/1h",
                "cancel org-01:peak",
                "respond org-01:p1 decline",
                "pledge org-01:peak p1 --resource org-01:plant --power 1MW",
                "token revoke org-01:agent"
            })
    void sendsNoGivenTokenToTheOrganizationOfAnIdInAClusterDirectory(String command) {
        Path tokenFile = cluster.getOrganization("org-02").directory().path().resolve("admin.token");

        Result result = commands.run(command + " --token-file " + tokenFile);

        assertThat(result.exitStatus()).isEqualTo(ExitStatus.FAILURE);
        assertThat(result.err()).contains("--organization", "issued the token").doesNotContain("UNAUTHENTICATED");
    }

    @Test
    void readsAnotherHomesRoundAtTheTokensOrganization() {
        commands.succeed("open org-01:foreign --target 1MW --deadline +10m --window +1h/1h");
        commands.succeed("resource put org-02:foreign --capacity 1MW");
        commands.succeed("pledge org-01:foreign foreign --resource org-02:foreign --power 1MW");

        assertThat(runExactly("show org-01:foreign --organization org-02" + createTokenOptions("org-02"))
                        .out())
                .contains("1 MW pledged by org-02");
    }

    @Test
    void refusesPledgesInAnOutageUntilItEnds() {
        commands.succeed("resource put org-01:repaired --capacity 5MW");
        commands.succeed("open org-01:repaired --target 1MW --deadline +1h --window +2h/1h");
        String pledgeOptions = " --resource org-01:repaired --power 1MW";

        assertThat(commands.succeed("outage org-01:repaired --window +0s/1d"))
                .contains("New pledges there are refused");
        assertThat(commands.run("pledge org-01:repaired during" + pledgeOptions).err())
                .contains("INSUFFICIENT_CAPACITY");

        assertThat(commands.succeed("outage org-01:repaired --window +1h/1d --end"))
                .contains("org-01:repaired has 5 MW free");
        assertThat(commands.succeed("pledge org-01:repaired after" + pledgeOptions))
                .contains("ACCEPTED");
    }

    @Test
    void refusesAnOutageOfAnotherOrganizationsResource() {
        finalizeRound("tripped");
        commands.succeed("resource put org-02:tripped-a --capacity 1MW");

        Result result = commands.run("outage org-02:tripped-a --window +0s/1d --organization org-01");

        assertThat(result.exitStatus()).isEqualTo(ExitStatus.FAILURE);
        assertThat(result.err()).contains("org-02:tripped-a does not belong to organization=org-01");
        assertThat(commands.succeed("show org-01:tripped")).doesNotContain("DECLINED");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2020-01-01T00:10Z", "2020-01-01T00:10 --time-zone Europe/Paris"})
    void standsNoRoundDownAtAPastTime(String time) {
        String name = "past-" + time.length();
        finalizeRound(name);

        Result result = commands.run("end org-01:" + name + " --reason test --at " + time);

        assertThat(result.exitStatus()).isEqualTo(ExitStatus.FAILURE);
        assertThat(result.err()).contains("has passed", "omit --at");
        assertThat(commands.succeed("show org-01:" + name)).doesNotContain("STAND-DOWN");
        assertThat(commands.succeed("end org-01:" + name + " --reason test --at +0s"))
                .contains("STAND-DOWN");
    }

    @Test
    void showsALostTargetUntilAScheduledStandDown() {
        finalizeRound("scheduled");
        commands.succeed("end org-01:scheduled --at +110m --reason test");
        commands.succeed("respond org-01:scheduled-a decline");

        String expectedPattern = "\\(1 MW remain, BELOW TARGET\\).*STAND-DOWN at";
        assertThat(commands.succeed("show org-01:scheduled")).containsPattern(expectedPattern);
        assertThat(commands.succeed("rounds --decided --organization org-01"))
                .containsPattern("org-01:scheduled .*" + expectedPattern);

        assertThat(commands.succeed("effects --active --resource org-01:scheduled-b"))
                .containsPattern("delivers 1 MW .*; STAND-DOWN at");

        commands.succeed("end org-01:scheduled --reason test");

        assertThat(commands.succeed("show org-01:scheduled")).doesNotContain("BELOW TARGET");
    }

    @Test
    void repeatsATokenCreationWithARelativeExpiry(@TempDir Path directory) throws IOException {
        String command = "token create org-01:repeated --role auditor --expires +90d";
        var closedOut = new PrintWriter(Writer.nullWriter());
        closedOut.close();
        Main.createCommandLine()
                .setOut(closedOut)
                .setErr(new PrintWriter(new StringWriter()))
                .execute((command + " --dir " + cluster.getDirectory()).split(" ", -1));
        assertThat(commands.succeed("token list --organization org-01")).contains("repeated");

        assertThat(commands.run(command.replace("+90d", "+1d")).err()).contains("ID_CONFLICT");
        Path tokenFile = Files.writeString(directory.resolve("token"), commands.succeed(command));

        commands.succeed("rounds --organization org-01 --token-file " + tokenFile);
    }

    @Test
    void printsNoRelativeCursorToResumeFrom() {
        Result unreachable = commands.run("updates --after now --follow --organization org-01 --timeout 100ms --url "
                + cluster.getOrganization("org-02").getUrls().getFirst());

        assertThat(unreachable.exitStatus()).isNotZero();
        assertThat(unreachable.err()).doesNotContain("Resume with");
        assertThat(commands.run("updates --after now --organization org-01").err())
                .contains("Resume with --after=org-01:rounds:");
    }

    @Test
    void importsADeletedResource(@TempDir Path directory) throws IOException {
        commands.succeed("resource put org-02:deleted --capacity 1MW");
        commands.succeed("resource delete org-02:deleted");
        Path file = Files.writeString(directory.resolve("fleet.csv"), "name,capacity_mw\ndeleted,2\nadded,3\n");

        assertThat(commands.run("resource import " + file + " --organization org-02")
                        .err())
                .contains("2 resources written");
        assertThat(commands.succeed("resource show org-02:deleted")).containsPattern("org-02:deleted +2 MW");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "admin,40,north",
                "admin,40,south",
                "admin,30,north",
                "agent,5,north",
                "agent,10,north",
                "agent,20,north"
            })
    void previewsWhatAnImportLeaves(String change, @TempDir Path directory) throws IOException {
        String name = change.replace(',', '-');
        commands.succeed("resource put org-02:" + name + " --capacity 40MW --zone north --agent " + name);
        String asAgent = " --token-file "
                + Files.writeString(
                        directory.resolve("token"), commands.succeed("token create org-02:" + name + " --role agent"));
        if (!change.equals("agent,20,north")) {
            commands.succeed("resource put org-02:" + name + " --capacity 10MW --organization org-02" + asAgent);
        }
        Path file = Files.writeString(
                directory.resolve("fleet.csv"), "name,capacity_mw,zone\n" + name + change.substring("admin".length()));
        String command =
                "resource import " + file + " --organization org-02" + (name.startsWith("agent") ? asAgent : "");

        String preview = commands.succeed(command + " --dry-run");
        commands.succeed(command);

        assertThat(preview).isEqualTo(commands.succeed("resource show org-02:" + name));
    }

    @Test
    void liftsNoLimitOfAnAgentThroughTheSdk(@TempDir Path directory) throws IOException {
        commands.succeed("resource put org-02:derated --capacity 40MW --zone north --agent derated --agent spare");
        Path tokenFile = Files.writeString(
                directory.resolve("token"), commands.succeed("token create org-02:derated --role agent"));
        commands.succeed(
                "resource put org-02:derated --step +1h/1h=0MW --organization org-02 --token-file " + tokenFile);

        try (TrothClient admin = TrothClient.newBuilder()
                .setFederation(cluster.getFederation())
                .setOrganization("org-02")
                .setToken(cluster.getOrganization("org-02").adminToken())
                .build()) {
            for (Consumer<ResourceTerms.Builder> change : List.<Consumer<ResourceTerms.Builder>>of(
                    terms -> terms.setZone("north"),
                    terms -> terms.clearAgents().addAgents("spare").addAgents("derated"),
                    ResourceTerms.Builder::clearProduct,
                    terms -> terms.setCapacityKw(50_000))) {
                assertThatThrownBy(() -> await(admin.prepareResourceUpdate("derated", change)))
                        .hasMessageContaining("would also lift its agent's schedule");
            }
            Resource moved = await(admin.prepareResourceUpdate("derated", terms -> terms.setZone("south"))
                    .thenCompose(admin::putResource));

            assertThat(moved.getTerms().getScheduleList()).hasSize(1);
        }
    }

    /** Commits the resources and pledges NAME-a and NAME-b, of 1 MW each, to a target of 2 MW. */
    private static void finalizeRound(String name) {
        try (var _ = BlockTimeFreeze.begin(cluster)) {
            commands.succeed("open org-01:" + name + " --target 2MW --deadline +1s --window +1h/1h --audience org-01");
            for (String plant : List.of(name + "-a", name + "-b")) {
                commands.succeed("resource put org-01:" + plant + " --capacity 1MW");
                commands.succeed("pledge org-01:%s %s --resource org-01:%s --power 1MW".formatted(name, plant, plant));
            }
        }
        assertThat(commands.succeed("watch org-01:" + name)).contains("FINALIZED");
    }

    private static String createTokenOptions(String organizationId) {
        return " --federation %s --token-file %s"
                .formatted(
                        cluster.getDirectory().resolve("federation.json"),
                        cluster.getOrganization(organizationId)
                                .directory()
                                .path()
                                .resolve("admin.token"));
    }
}
