package dev.troth.cli;

import static dev.troth.cli.CommandRunner.runExactly;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.cli.CommandRunner.Result;
import dev.troth.cli.common.ExitStatus;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.ConfigFiles;
import dev.troth.node.deployment.TemporaryCluster;
import dev.troth.proto.Federation;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.RandomAccessFile;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs commands in this JVM against one federation of real processes. Each test uses its own names. */
@Timeout(value = 3, unit = TimeUnit.MINUTES)
class CommandTest {
    private static TemporaryCluster temporary;
    private static Cluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        temporary = TemporaryCluster.create(new ClusterSpec(2, List.of(3)));
        cluster = temporary.getCluster();
        BlockTimeFreeze.installAgent(cluster);
        cluster.start();
    }

    @AfterAll
    static void stopCluster() {
        temporary.close();
    }

    @Test
    void withdrawsReplacesAndCancels() {
        succeed("resource put org-02:plant --capacity 100MW");
        succeed("open org-01:changes --target 0.8GW --deadline +10m --window +1h/1h");
        succeed("pledge org-01:changes a --resource org-02:plant --power 30MW --if-total 800MW --if-participants 2");
        succeed("pledge org-01:changes b --resource org-02:plant --power 30MW");
        succeed("pledge org-01:changes c --resource org-02:plant --power 50MW --replaces a");

        assertThat(succeed("withdraw org-01:changes org-02:b")).contains("WITHDRAWN");
        assertThat(succeed("show org-01:changes")).contains("OPEN: 50 MW pledged", "replaced by org-02:c");
        assertThat(succeed("rounds --organization org-02")).contains("org-01:changes");
        assertThat(succeed("resource show org-02:plant")).containsPattern("org-01:changes +org-02:c +50 MW +FIRM");
        assertThat(run("pledge org-01:changes d --resource org-02:plant --power 60MW")
                        .err())
                .contains("INSUFFICIENT_CAPACITY");
        succeed("cancel org-01:changes");
        assertThat(succeed("watch org-01:changes --organization org-02")).contains("ABORTED: CANCELLED");
    }

    /** Other tests rely on this to set up their rounds on a slow machine. */
    @Test
    void acceptsAPledgeAfterTheRealDeadlineOnlyWhileBlockTimeIsFrozen() throws InterruptedException {
        succeed("resource put org-02:frozen --capacity 2MW");
        try (var _ = BlockTimeFreeze.begin(cluster)) {
            succeed("open org-01:frozen --target 1MW --deadline +1s --window +1h/1h");
            Thread.sleep(2_000);
            succeed("pledge org-01:frozen timely --resource org-02:frozen --power 1MW");
        }

        assertThat(succeed("watch org-01:frozen")).contains("FINALIZED: 1 MW committed");
        assertThat(run("pledge org-01:frozen late --resource org-02:frozen --power 1MW")
                        .err())
                .contains("DEADLINE_PASSED");
    }

    @Test
    void sendsEveryRepeatedOptionAndRefusesAMinimumOfZero() {
        succeed("resource put org-01:repeats --capacity 9MW");
        succeed("open org-01:repeats --target 1MW --deadline +10m --window +1h/1h");
        String pledge = "pledge org-01:repeats repeats --resource org-01:repeats --power 1MW --json ";

        assertThat(run(pledge + "--min-power 0MW").err()).contains("at least 1kW");
        assertThat(succeed(pledge + "--if-zone-total north=500MW --if-zone-total north=10MW"))
                .contains("\"kw\":500000", "\"kw\":10000");
        assertThat(run("resource put org-01:repeats --step +1d/1h=1MW --step +1d/1h=2MW")
                        .err())
                .contains("overlap");
    }

    @Test
    void showsAndEnforcesTheRemainingEnergy() {
        succeed("resource put org-02:storage --capacity 40MW --energy-budget +0s/1d=50MWh");
        succeed("open org-01:energy --target 40MW --deadline +10m --window +1h/2h");
        succeed("pledge org-01:energy storage-1 --resource org-02:storage --power 20MW");

        assertThat(succeed("resource show org-02:storage")).containsPattern("50000 kWh during .*, 10000 kWh remaining");
        assertThat(run("pledge org-01:energy storage-2 --resource org-02:storage --power 6MW")
                        .err())
                .contains("INSUFFICIENT_CAPACITY", "energy");
    }

    @Test
    void printsOptionalTermsAndLabelsAPartialTotal() {
        succeed("resource put org-02:kiln --capacity 5MW");
        assertThat(succeed("open org-01:terms --target 8MW --cap 9MW --deadline +10m --window +1h/1h"
                        + " --decide-by 2999-01-01T00:00Z --audience org-01,org-02"))
                .contains("cap 9 MW, decide by 2999-01-01T00:00:00Z, audience org-01 org-02");
        succeed("pledge org-01:terms kiln --resource org-02:kiln --power 5MW");

        assertThat(succeed("show org-01:terms")).contains("5 MW pledged,");
        assertThat(succeed("show org-01:terms --organization org-02")).contains("5 MW pledged by org-02,");
        assertThat(succeed("rounds --organization org-02")).containsPattern("org-01:terms +OPEN +8 MW +5 MW by org-02");
    }

    @Test
    void refusesBareNumbersBeforeSendingAnything() {
        Result result = run("open org-01:bare --target 800 --deadline +1m --window +1h/1h");

        assertThat(result.exitStatus()).isEqualTo(ExitStatus.USAGE);
        assertThat(result.err()).contains("--target", "kW, MW or GW");
        assertThat(run("show org-01:bare").err()).contains("UNKNOWN_ROUND");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "open org-01:x --target 1MW --deadline 10m --window +1h/1h|such as +10m",
                "open org-01:x --target 1MW --deadline 14:05 --window +1h/1h --time-zone Paris|IANA time zone",
                "rounds --organization org-01 --url 127.0.0.1:1|https://host:port",
                "rounds --organization org-01 --token-file missing.token|missing.token: no such file",
                "rounds --organization org-01 --token-file /dev/null|--token-file=/dev/null is empty",
                "pledge org-01:x p --resource org-02:x --power 1MW --condition {|--condition: malformed JSON",
                "updates --organization org-01 --home org-1|is not in the federation",
                "effects --resource org-02:typo|org-02:typo does not exist",
                "resource import missing.csv --organization org-01|missing.csv: no such file",
                "resource import . --organization org-01|Is a directory",
                "organization init north --output north --replicas a,b,c|is not host:port"
            })
    void explainsAMistakeWithoutJavaClassNames(String arguments, String expectedText) {
        assertThat(run(arguments).err()).contains(expectedText).doesNotContain("java.");
    }

    @Test
    void refusesAPledgeToAMistypedRoundOnlyAtItsHome() {
        succeed("resource put org-02:unused --capacity 1MW");

        Result atHome = run("pledge org-02:mistyped p --resource org-02:unused --power 1MW");
        Result elsewhere =
                runUntilReported("pledge org-01:mistyped p --resource org-02:unused --power 1MW", "UNKNOWN_ROUND");

        assertThat(atHome.exitStatus()).isEqualTo(ExitStatus.FAILURE);
        assertThat(atHome.err()).contains("UNKNOWN_ROUND");
        assertThat(elsewhere.exitStatus()).isEqualTo(ExitStatus.UNKNOWN_RESULT);
        assertThat(elsewhere.err()).contains("UNKNOWN_ROUND");
    }

    @Test
    void readsATokenFileThatWindowsSaved(@TempDir Path directory) throws IOException {
        String token = cluster.getOrganization("org-01").adminToken();
        Path tokenFile = Files.writeString(directory.resolve("token"), "\uFEFF" + token + "\r\n");

        assertThat(succeed("rounds --organization org-01 --token-file " + tokenFile))
                .contains("ROUND");
    }

    @Test
    void listsTokensWithTheirExpiryAndWithoutSecrets() {
        String secret = succeed("token create org-01:contractor --role auditor --expires 2099-01-01T00:00Z");
        succeed("token create org-01:former --role agent --expires +90d");
        succeed("token revoke org-01:former");

        assertThat(succeed("token list --organization org-01"))
                .containsPattern("(?i)admin +admin .*never +valid")
                .containsPattern("(?i)contractor +auditor +contractor +2099-01-01T00:00\\S* +valid")
                .containsPattern("former .* revoked")
                .doesNotContain(secret.strip());
        assertThat(run("token create org-01:late --role agent --expires 2020-01-01T00:00Z")
                        .err())
                .contains("expires_at=2020-01-01T00:00:00Z must be after");
    }

    @Test
    void refusesARevokedToken(@TempDir Path directory) throws IOException {
        Path tokenFile =
                Files.writeString(directory.resolve("token"), succeed("token create org-01:desk --role operator"));
        succeed("open org-01:allowed --target 1MW --deadline +10m --window +1h/1h --organization org-01 --token-file "
                + tokenFile);
        succeed("token revoke org-01:desk");

        Result result = run(
                "open org-01:denied --target 1MW --deadline +10m --window +1h/1h --organization org-01 --token-file "
                        + tokenFile);

        assertThat(result.exitStatus()).isEqualTo(ExitStatus.FAILURE);
        assertThat(result.err()).contains("UNAUTHENTICATED");
    }

    @Test
    void changesOnlyTheGivenTermsOfTheExpectedVersion() {
        assertThat(run("resource put org-01:edited --zone north").err()).contains("give --capacity");
        succeed("resource put org-01:edited --capacity 4MW --zone north --agent a,b --product line"
                + " --step +1h/1h=1MW --energy-budget +0s/1d=5MWh");

        assertThat(succeed("resource put org-01:edited --capacity 5MW --json"))
                .contains("\"capacity_kw\":5000", "north", "[\"a\",\"b\"]", "line", "schedule", "energy_budgets");
        assertThat(succeed("resource put org-01:edited --capacity 5MW --if-version 1 --json"))
                .contains("\"version\":2");
        assertThat(run("resource put org-01:edited --capacity 6MW --if-version 1")
                        .err())
                .contains("INVALID_STATE");
        assertThat(succeed("resource put org-01:edited --clear zone,agents,steps,budgets --json"))
                .contains("\"capacity_kw\":5000")
                .doesNotContain("north", "agents", "schedule", "energy_budgets");
    }

    @Test
    void saysThatTheResultOfATimedOutWriteIsUnknown() {
        Result result = run("open org-01:timed-out --target 1MW --deadline +10m --window +1h/1h --timeout 100ms --url "
                + cluster.getOrganization("org-02").getUrls().getFirst());

        assertThat(result.exitStatus()).isEqualTo(ExitStatus.UNKNOWN_RESULT);
        assertThat(result.err()).contains("UNKNOWN RESULT");
    }

    @Test
    void deletesAResourceAndCreatesItAgain() {
        succeed("resource put org-01:retired --capacity 1MW");

        assertThat(succeed("resource delete org-01:retired")).contains("org-01:retired is deleted");
        assertThat(succeed("resource list --organization org-01")).doesNotContain("org-01:retired");
        assertThat(run("resource put org-01:retired --zone north").err()).contains("give --capacity");
        assertThat(succeed("resource put org-01:retired --capacity 2MW")).containsPattern("org-01:retired +2 MW");
    }

    @Test
    void importsOnlyWhatHasChanged(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("fleet.csv"), "Name;Capacity (MW)\nf1;1,5\nf2;2\n");
        succeed("resource put org-01:f2 --capacity 1MW --zone north");

        assertThat(run("resource import " + file + " --organization org-01").err())
                .contains("2 resources written");
        assertThat(run("resource import " + file + " --organization org-01").err())
                .contains("2 unchanged");
        assertThat(succeed("resource list --organization org-01"))
                .containsPattern("org-01:f1 +1.5 MW")
                .containsPattern("org-01:f2 +2 MW +shed +north");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " --dry-run"})
    void importsNothingIfTheServerWouldRefuseARow(String option, @TempDir Path directory) throws IOException {
        String name = directory.getFileName().toString();
        succeed("resource put org-01:" + name + " --capacity 5MW");
        succeed("open org-01:" + name + " --target 5MW --deadline +10m --window +1h/1h");
        succeed("pledge org-01:%s %s --resource org-01:%s --power 5MW".formatted(name, name, name));
        Path file = Files.writeString(
                directory.resolve("fleet.csv"), "name,capacity_mw\nvalid-row,5\npump,0\n" + name + ",4");

        Result result = run("resource import " + file + " --organization org-01" + option);

        assertThat(result.exitStatus()).isEqualTo(ExitStatus.FAILURE);
        assertThat(result.err())
                .contains("nothing was imported", "pump: INVALID_ARGUMENT: capacity_kw", name + ": CAPACITY_IN_USE");
        assertThat(succeed("resource list --organization org-01")).doesNotContain("valid-row");
    }

    @ParameterizedTest
    @ValueSource(strings = {" --dry-run", ""})
    void importsNothingIfTheRowsFitOnlySeparately(String option, @TempDir Path directory) throws IOException {
        // Each row fits the 512 MiB, and all of them do not.
        String agents = IntStream.range(0, 1_000).mapToObj(index -> "a" + index).collect(Collectors.joining(";"));
        Path file = Files.writeString(
                directory.resolve("fleet.csv"),
                IntStream.range(0, 6_000)
                        .mapToObj(index -> "oversized-" + index + "," + (index + 1) + "," + agents)
                        .collect(Collectors.joining("\n", "name,capacity_kw,agents\n", "")));

        Result result = run("resource import " + file + " --organization org-01" + option);

        assertThat(result.exitStatus()).isEqualTo(ExitStatus.FAILURE);
        assertThat(result.err()).contains("nothing was imported", "need 3078144000 bytes");
        assertThat(succeed("resource list --organization org-01")).doesNotContain("oversized");
    }

    @Test
    void printsTheCursorWhenASignalEndsAFollowedFeed() throws IOException {
        succeed("open org-01:followed --target 1MW --deadline +10m --window +1h/1h --product followed");
        String command = "updates --product followed --organization org-01 --dir " + cluster.getDirectory();
        List<String> arguments = new ArrayList<>(List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        arguments.addAll(List.of((command + " --follow").split(" ", -1)));
        Process process = new ProcessBuilder(arguments).start();
        try {
            assertThat(process.inputReader().readLine()).contains("org-01:followed");
            // The second update comes in a later page, which shows that the first one's cursor is recorded.
            succeed("cancel org-01:followed");
            assertThat(process.inputReader().readLine()).contains("ABORTED");
            process.toHandle().destroy();

            String hint = process.errorReader().lines().toList().getLast();
            assertThat(hint).matches("Resume with --after=.+");
            assertThat(runExactly(hint.replace("Resume with", command)).out()).doesNotContain("OPEN");
        } finally {
            process.destroyForcibly();
        }
    }

    @Test
    void rejectsReceiptsUnderOtherKeys(@TempDir Path directory) {
        succeed("open org-01:forged --target 1MW --deadline +10m --window +1h/1h");
        succeed("cancel org-01:forged");
        Federation.Builder federation = cluster.getFederation().toBuilder();
        federation
                .getOrganizationsBuilder(0)
                .setKeySet(federation.getOrganizations(1).getKeySet());
        Path federationFile = directory.resolve("federation.json");
        ConfigFiles.writePublic(federationFile, federation);
        ClusterOrganization home = cluster.getOrganization("org-01");

        Result result = runExactly(
                "show org-01:forged --organization org-01 --skip-membership-check --federation %s --url %s --token-file %s"
                        .formatted(
                                federationFile,
                                home.getUrls().getFirst(),
                                home.directory().path().resolve("admin.token")));

        assertThat(result.err()).contains("the receipt for round org-01:forged is invalid");
    }

    @Test
    void backsUpAcrossAKeyRotationAndRefusesAnotherOrganization(@TempDir Path directory) {
        Path replica = cluster.getOrganization("org-02")
                .getReplica("replica-1")
                .getDirectory()
                .path();
        succeed("backup create " + directory + " --organization org-02");
        assertThat(succeed("replica rotate-key " + replica)).contains("key epoch 1");
        succeed("backup create " + directory + " --organization org-02");
        succeed("resource put org-02:after-rotation --capacity 1MW");

        assertThat(succeed("backup create " + directory + " --organization org-02"))
                .doesNotContain("stored 0 new");
        assertThat(run("backup create " + directory + " --organization org-01").err())
                .contains("is a backup of org-02");
        assertThat(runExactly("backup restore " + directory + " " + replica).err())
                .contains("is not empty");
    }

    @Test
    @Timeout(300)
    void followsALogUntilItIsStopped(@TempDir Path backup, @TempDir Path output) throws InterruptedException {
        Path archive = createBackup(backup).getParent();
        Thread follower =
                Thread.ofPlatform().start(() -> run("backup create " + backup + " --organization org-01 --follow"));
        try {
            for (String name : List.of("followed-1", "followed-2")) {
                succeed("open org-01:" + name + " --target 1MW --deadline +1h --window +2h/1h");
                succeed("cancel org-01:" + name);

                String export =
                        "audit export org-01:" + name + " --archive " + archive + " --output " + output.resolve(name);
                while (!run(export).out().contains("aborted")) {
                    assertThat(follower.join(Duration.ofMillis(200)))
                            .as("the command has exited")
                            .isFalse();
                }
            }
        } finally {
            follower.interrupt();
            follower.join();
        }

        assertThat(succeed("audit replay --archive " + createBackup(backup).getParent()))
                .contains("VALID");
    }

    @Test
    void detectsATruncatedBackupAndCompletesIt(@TempDir Path backup, @TempDir Path replica) throws IOException {
        Path segment = createBackup(backup);
        byte[] bytes = Files.readAllBytes(segment);
        Files.write(segment, Arrays.copyOf(bytes, bytes.length - 1));
        ConfigFiles.writePublic(
                replica.resolve("node.json"),
                cluster.getOrganization("org-01").getReplica("replica-1").getDirectory().readConfig().toBuilder()
                        .setFederationFile(cluster.getFederationFile().toString()));
        String replay = "audit replay --archive " + segment.getParent();

        assertThat(run(replay).err()).contains("is damaged");
        assertThat(runExactly("backup restore " + backup + " " + replica).err()).contains("the backup is damaged");

        createBackup(backup);
        assertThat(succeed(replay)).contains("VALID");
    }

    @Test
    void detectsACorruptBackupWithoutItsManifest(@TempDir Path backup) throws IOException {
        Path segment = createBackup(backup);
        byte[] bytes = Files.readAllBytes(segment);
        int lastRecordOffset = new String(bytes, StandardCharsets.ISO_8859_1).lastIndexOf("TRB1");
        bytes[lastRecordOffset - 1] ^= 1;
        Files.write(segment, bytes);
        Files.delete(backup.resolve("backup.json"));

        assertThat(run("audit replay --archive " + segment.getParent()).err()).contains("fails its checksum");
    }

    /** Runs {@code command} with an output that fails, then again with the cursor that it printed. */
    private static String resumeAfterWriteError(String command) {
        var closedOut = new PrintWriter(new StringWriter());
        closedOut.close();
        var err = new StringWriter();

        Main.createCommandLine().setOut(closedOut).setErr(new PrintWriter(err)).execute(command.split(" ", -1));

        return runExactly(err.toString().strip().replace("Resume with", command))
                .out();
    }

    /** Returns the segment file of a backup that has at least two blocks. */
    private static Path createBackup(Path directory) {
        succeed("resource put org-01:" + directory.getFileName() + " --capacity 1MW");
        succeed("backup create " + directory + " --organization org-01");
        return directory.resolve("archive/blocks-0000000000000000001.log");
    }

    @Test
    void scrubFailsUntilTheReplicaWithTheLastCopyHasSuppliedIt() throws IOException {
        var organization = cluster.getOrganization("org-01");
        succeed("replica scrub --organization org-01");
        organization.getReplica("replica-3").kill();
        for (String replicaId : List.of("replica-1", "replica-2")) {
            Path dataDirectory =
                    organization.getReplica(replicaId).getDirectory().getDataDirectory();
            try (var file = new RandomAccessFile(
                    dataDirectory
                            .resolve("archive/blocks-0000000000000000001.log")
                            .toFile(),
                    "rw")) {
                file.seek(100);
                int original = file.read();
                file.seek(100);
                file.write(~original);
            }
        }

        Result refused = runUntilReported("replica scrub --except org-01:replica-3", "archive is damaged");
        succeed("cluster start");

        assertThat(refused.exitStatus()).isOne();
        assertThat(refused.out()).contains("archive is damaged at height=1").doesNotContain("replica-3");
        assertThat(succeed("replica scrub --except org-01:replica-3")).containsPattern("org-01:replica-2 +yes");
    }

    @Test
    void startsOnlyWhatIsDown() {
        ClusterReplica killed = cluster.getOrganization("org-02").getReplica("replica-3");
        ClusterReplica survivor = cluster.getOrganization("org-02").getReplica("replica-2");
        long survivorPid = survivor.findProcess().orElseThrow().pid();
        killed.kill();
        assertThat(run("cluster status").out()).containsPattern("org-02:replica-3 +DOWN");

        succeed("cluster start");

        succeed("cluster status");
        assertThat(survivor.findProcess().orElseThrow().pid()).isEqualTo(survivorPid);
        assertThat(ConfigFiles.read(cluster.getDirectory().resolve("cluster.json")))
                .contains(Long.toString(killed.findProcess().orElseThrow().pid()));
        assertThat(run("cluster start --organizations 5").err()).contains("the existing cluster has 2");
    }

    @Test
    void exampleAgentPledgesAndAcknowledges(@TempDir Path directory) throws Exception {
        succeed("resource put org-02:battery --capacity 40MW --product reserve --agent battery-agent");
        var builder = new ProcessBuilder(
                        ManualRunner.JAVA,
                        "-cp",
                        System.getProperty("java.class.path"),
                        ManualRunner.REPOSITORY
                                .resolve("examples/java/BatteryAgent.java")
                                .toString(),
                        cluster.getFederationFile().toString(),
                        "org-02:battery",
                        directory.resolve("cursor").toString())
                .redirectErrorStream(true);
        builder.environment()
                .put(
                        "TROTH_TOKEN",
                        succeed("token create org-02:battery-agent --role agent")
                                .strip());
        // The agent's answer to a long round shows that it has started, so that the short round cannot miss it.
        succeed("open org-01:long --product reserve --target 1GW --deadline +10m --window +1h/1h");
        Process agent = builder.start();
        try (var output = agent.inputReader()) {
            assertThat(output.lines().anyMatch(line -> line.equals("org-01:long: PLEDGE_STATUS_ACCEPTED")))
                    .isTrue();
            try (var _ = BlockTimeFreeze.begin(cluster)) {
                succeed("open org-01:short --product reserve --target 40MW --deadline +6s --window +1h/1h");
                assertThat(output.lines().anyMatch(line -> line.equals("org-01:short: PLEDGE_STATUS_ACCEPTED")))
                        .isTrue();
            }

            assertThat(succeed("watch org-01:short")).contains("FINALIZED: 40 MW committed");
            while (!succeed("show org-01:short").contains("ACKNOWLEDGED")) {
                assertThat(agent.isAlive()).isTrue();
            }
            assertThat(succeed(
                            "updates --organization org-02 --after 0 --product reserve --home org-01 --window +1h/1h"))
                    .containsSubsequence(
                            "org-01:short OPEN: 40 MW of reserve", "org-01:short FINALIZED: 40 MW committed");
            succeed("open org-01:listed --product listed --target 1MW --deadline +30m --window +1h/1h");
            assertThat(resumeAfterWriteError(
                            "updates --organization org-01 --kind opening --dir " + cluster.getDirectory()))
                    .contains("org-01:listed OPEN")
                    .doesNotContain("org-01:short");
            assertThat(succeed("effects --resource org-02:battery")).contains("org-02:battery delivers 40 MW");
            assertThat(resumeAfterWriteError("effects --resource org-02:battery --dir " + cluster.getDirectory()))
                    .contains("org-02:battery delivers 40 MW");
        } finally {
            agent.destroyForcibly().waitFor();
        }
    }

    private static String succeed(String command) {
        return new CommandRunner(cluster.getDirectory()).succeed(command);
    }

    private static Result run(String command) {
        return new CommandRunner(cluster.getDirectory()).run(command);
    }

    /** Runs a command that ends only at its timeout. The timeout doubles until a replica's answer arrives within it. */
    private Result runUntilReported(String arguments, String expectedText) {
        for (int timeoutSeconds = 8; ; timeoutSeconds *= 2) {
            Result result = run(arguments + " --timeout " + timeoutSeconds + "s");
            if (timeoutSeconds > 60 || (result.out() + result.err()).contains(expectedText)) {
                return result;
            }
        }
    }
}
