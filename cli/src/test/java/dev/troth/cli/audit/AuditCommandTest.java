package dev.troth.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.cli.Main;
import dev.troth.proto.RoundExplanation;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands on the committed fixtures. */
class AuditCommandTest {
    private record Run(int exitStatus, String out, String err) {}

    private static final Path FIXTURES = Path.of("../audit/src/test/fixtures/rules-1");
    private static final Path BUNDLE = FIXTURES.resolve("evening-peak.bundle");
    private static final Path FEDERATION = FIXTURES.resolve("federation.json");

    @TempDir
    Path directory;

    @Test
    void exportsFromAnArchiveAndVerifiesTheBundle() {
        Path output = directory.resolve("round.bundle");
        assertThat(run("export", "a:evening-peak", "--archive", getArchive("a"), "--output", output)
                        .exitStatus())
                .isZero();
        assertThat(output).hasSameBinaryContentAs(BUNDLE);

        Run verify = run("verify", output);
        assertThat(verify.exitStatus()).isZero();
        assertThat(verify.out()).startsWith("VALID: round a:evening-peak finalized with 110 kW and is settled");
    }

    @Test
    void exportsTheSameBundleThroughAnIndexAndRefusesTheIndexOfAnotherLog() {
        Path output = directory.resolve("round.bundle");
        for (String organizationId : List.of("a", "b")) {
            Main.createCommandLine()
                    .execute(
                            "history",
                            "update",
                            directory.resolve(organizationId).toString(),
                            "--archive=" + getArchive(organizationId),
                            "--federation=" + FEDERATION);
        }

        Run foreign = run(
                "export",
                "a:evening-peak",
                "--archive",
                getArchive("a"),
                "--index",
                directory.resolve("b"),
                "--output",
                output);
        assertThat(foreign.exitStatus()).isEqualTo(1);
        assertThat(foreign.err()).contains("index");
        assertThat(output).doesNotExist();

        run(
                "export",
                "a:evening-peak",
                "--archive",
                getArchive("a"),
                "--index",
                directory.resolve("a"),
                "--output",
                output);
        assertThat(output).hasSameBinaryContentAs(BUNDLE);
    }

    @Test
    void exportsVerifiesAndExplainsWithoutTheHome() {
        Path output = directory.resolve("part.bundle");
        assertThat(run("export", "a:evening-peak", "--participant", "--archive", getArchive("b"), "--output", output)
                        .exitStatus())
                .isZero();

        assertThat(run("verify", output).out())
                .startsWith("VALID: round a:evening-peak finalized with 110 kW at participant b")
                .contains("not proven");
        assertThat(run("explain", output, "--format", "csv").out())
                .contains("b:second")
                .doesNotContain("1970");
    }

    @Test
    void keepsTheExistingBundleIfAWriteFails() throws Exception {
        Path output = Files.copy(BUNDLE, directory.resolve("round.bundle"));
        // The first two options keep the JVM from writing files of its own.
        ProcessBuilder builder = createProcess(
                List.of("-XX:-UsePerfData", "-Dcom.amazon.corretto.crypto.provider.useExternalLib=true"),
                "export",
                "a:evening-peak",
                "--archive",
                getArchive("a"),
                "--output",
                output);
        builder.command().addAll(0, List.of("bash", "-c", "ulimit -f 4; LC_ALL=C exec \"$@\"", "bash"));
        Process process = builder.start();

        assertThat(process.getErrorStream()).asString(StandardCharsets.UTF_8).contains("File too large");
        assertThat(process.waitFor()).isEqualTo(1);
        assertThat(output).hasSameBinaryContentAs(BUNDLE);
        assertThat(directory).isDirectoryNotContaining("glob:**.tmp");
    }

    @Test
    void exportsThroughASymbolicLink() throws IOException {
        Path target = Files.createFile(directory.resolve("target"));
        Path link = Files.createSymbolicLink(directory.resolve("link"), target);
        run("export", "a:evening-peak", "--archive", getArchive("a"), "--output", link);
        assertThat(link).isSymbolicLink();
        assertThat(target).hasSameBinaryContentAs(BUNDLE);
    }

    @Test
    void createsTheMissingTargetOfASymbolicLink() throws IOException {
        Path target = directory.resolve("target");
        Path link = Files.createSymbolicLink(directory.resolve("link"), target);
        run("export", "a:evening-peak", "--archive", getArchive("a"), "--output", link);
        assertThat(link).isSymbolicLink();
        assertThat(target).hasSameBinaryContentAs(BUNDLE);
    }

    @Test
    void keepsThePermissionsOfAReplacedBundle() throws IOException {
        Path output = Files.createFile(directory.resolve("round.bundle"));
        var permissions = PosixFilePermissions.fromString("rw-rw-rw-");
        Files.setPosixFilePermissions(output, permissions);
        run("export", "a:evening-peak", "--archive", getArchive("a"), "--output", output);
        assertThat(output).hasSameBinaryContentAs(BUNDLE);
        assertThat(Files.getPosixFilePermissions(output)).isEqualTo(permissions);
    }

    @Test
    void claimsCompletenessOnlyBeforeTheLastBlock() {
        byte[] json = run("explain", BUNDLE, "--format", "json").out().getBytes(StandardCharsets.UTF_8);
        long lastHeight = Json.parse(json, RoundExplanation.newBuilder())
                .getTimelineList()
                .getLast()
                .getHeight();
        assertThat(run("verify", BUNDLE).out()).contains("every event before height " + lastHeight + " ");
    }

    @Test
    void acceptsAnUnsettledRoundOnlyOnRequest() {
        Path output = directory.resolve("open.bundle");
        assertThat(run("export", "a:tomorrow", "--archive", getArchive("a"), "--output", output)
                        .err())
                .contains("not settled");

        assertFailure(run("verify", output), "before the round is settled");
        assertThat(run("verify", output, "--allow-unsettled").out()).contains("is undecided and is NOT settled");
    }

    @Test
    void namesTheCauseOfEachFailureAndKeepsAnExistingOutput() throws IOException {
        byte[] altered = Files.readAllBytes(BUNDLE);
        altered[altered.length / 2] ^= 1;
        Path file = Files.write(directory.resolve("altered.bundle"), altered);

        assertFailure(run("verify", file), "INVALID: ");
        assertFailure(run("explain", file), "INVALID: ");
        assertFailure(run("verify", directory.resolve("absent")), "no such file");
        assertFailure(
                run("verify", Files.createFile(directory.resolve("empty"))),
                "is not a bundle, nor a pledge response, nor a round response, nor a receipt (");
        Path unwritable = directory.resolve("absent/round.bundle");
        assertFailure(
                run("export", "a:evening-peak", "--archive", getArchive("a"), "--output", unwritable),
                "troth: " + unwritable + ": no such file or directory");
        assertFailure(
                run("export", "a:unknown", "--archive", getArchive("a"), "--output", file), "has no round a:unknown");
        assertFailure(run("replay", "--archive", directory), "holds no blocks");
        assertFailure(run("cross-check", "--archive", getArchive("a")), "needs the archives of b, c, d");
        assertThat(file).hasBinaryContent(altered);
    }

    @Test
    void verifiesAPledgeResponse() {
        assertThat(run("verify", FIXTURES.resolve("pledge.json")).out())
                .startsWith("VALID: round a:evening-peak accepted pledge b:second");
    }

    @Test
    void explainsInEachFormat() {
        assertThat(run("explain", BUNDLE).out()).containsPattern("d:late +d:plant +15 +0 +DEADLINE_PASSED");
        assertThat(run("explain", BUNDLE, "--format", "csv").out())
                .startsWith("round_id,pledge_id,")
                .hasLineCount(8);
        assertThat(run("explain", BUNDLE, "--format", "timeline_csv").out()).contains(",settled,");
        byte[] json = run("explain", BUNDLE, "--format", "json").out().getBytes(StandardCharsets.UTF_8);
        assertThat(Json.parse(json, RoundExplanation.newBuilder()).getOutcome().getCommittedKw())
                .isEqualTo(110);
    }

    @Test
    void reportsTheHeightOfACorruptBlock() throws IOException {
        String name = "blocks-0000000000000000001.log";
        byte[] segment = Files.readAllBytes(getArchive("a").resolve(name));
        segment[100] ^= 1;
        Files.write(directory.resolve(name), segment);
        assertFailure(run("replay", "--archive", directory), "block at height 1 is missing or fails its checksum");
    }

    @Test
    void givesTheSameDigestsUnderAnotherTimeZoneLocaleAndCoreCount() throws Exception {
        List<Object> arguments = new ArrayList<>(List.of("cross-check", "--scratch-dir", directory));
        Stream.of("a", "b", "c", "d").forEach(id -> arguments.addAll(List.of("--archive", getArchive(id))));
        String expected = run(arguments.toArray()).out();
        assertThat(expected).contains("state digest").contains("VALID: 4 decided rounds and 5 effects");

        for (String options : List.of(
                "-Duser.timezone=Pacific/Chatham -Duser.language=tr -Duser.country=TR -XX:ActiveProcessorCount=1",
                "-Duser.timezone=Asia/Tehran -Duser.language=ar -Duser.country=EG -XX:ActiveProcessorCount=7"
                        // ACCP then finds no native library, so the JDK verifies the signatures.
                        + " -Dcom.amazon.corretto.crypto.provider.useExternalLib=true")) {
            Process process = createProcess(List.of(options.split(" ", -1)), arguments.toArray())
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
            assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .isEqualTo(expected);
            assertThat(process.waitFor()).isZero();
        }
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void failsIfStandardOutputIsFull() throws Exception {
        Process process = createProcess(List.of(), "explain", BUNDLE, "--format", "csv")
                .redirectOutput(Path.of("/dev/full").toFile())
                .start();

        assertThat(process.getErrorStream())
                .asString(StandardCharsets.UTF_8)
                .contains("writing to standard output failed");
        assertThat(process.waitFor()).isEqualTo(1);
    }

    @Test
    void refusesAnArgumentThatTheLocaleCannotDecode() throws Exception {
        ProcessBuilder builder = createProcess(List.of(), "verify");
        // The shell appends the bytes, so that they do not depend on this JVM's locale.
        builder.command().addAll(0, List.of("bash", "-c", "LC_ALL=C exec \"$@\" $'Z\\xc3\\xbcrich'", "bash"));
        Process process = builder.start();

        assertThat(process.getErrorStream()).asString(StandardCharsets.UTF_8).contains("LC_ALL=C.UTF-8");
        assertThat(process.waitFor()).isEqualTo(2);
    }

    private static ProcessBuilder createProcess(List<String> jvmOptions, Object... arguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(jvmOptions);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
        command.addAll(createArguments(arguments));
        return new ProcessBuilder(command);
    }

    static Path getArchive(String organizationId) {
        return FIXTURES.resolve("archives").resolve(organizationId);
    }

    private static List<String> createArguments(Object... arguments) {
        return Stream.of(Stream.of("audit"), Stream.of(arguments), Stream.of("--federation", FEDERATION))
                .flatMap(part -> part.map(Object::toString))
                .toList();
    }

    private static Run run(Object... arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exitStatus = Main.createCommandLine()
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(err, true))
                .execute(createArguments(arguments).toArray(String[]::new));
        return new Run(exitStatus, out.toString(), err.toString());
    }

    private static void assertFailure(Run run, String reason) {
        assertThat(run.exitStatus()).isEqualTo(1);
        assertThat(run.out()).doesNotContain("VALID:");
        assertThat(run.err()).contains(reason).doesNotContain("\tat ");
    }
}
