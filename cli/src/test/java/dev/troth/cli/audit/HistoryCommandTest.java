package dev.troth.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands on an archive of release 0.1.0. */
class HistoryCommandTest {
    private static final Path FIXTURES = Path.of("../audit/src/test/fixtures/rules-1");

    @TempDir
    Path directory;

    @Test
    void indexesSearchesAndReports() {
        Path index = directory.resolve("b.index");
        assertThat(updateIndex(index)).startsWith("VALID: the index has the log of b up to height");

        assertThat(runCommand("rounds", index, "--name", "peak", "--status", "finalized"))
                .contains("a:evening-peak,FINALIZED")
                .hasLineCount(3);
        assertThat(runCommand("pledges", index, "--resource", "plant"))
                .contains("b:regretted,a:evening-peak,b:plant")
                .doesNotContain("b:second");
        assertThat(runCommand("report", index, "--month", "2027-01", "--time-zone", "Europe/Paris"))
                .contains("a:evening-peak,b:second,COMMITTED");
        assertThat(runCommand("report", index, "--month", "2026-12", "--time-zone", "UTC"))
                .hasLineCount(2);
        assertThat(runCommand("report", index, "--month", "2027-13")).contains("--month", "such as 2027-03");
        assertThat(runCommand("report", index, "--month", "2027-01")).contains("needs --time-zone");
        assertThat(runCommand("pledges", index, "--resource", "a:plant")).contains("a resource of b");
    }

    @Test
    void holdsNoLockWhileItsReaderPauses() {
        Path index = directory.resolve("b.index");
        updateIndex(index);
        var output = new StringWriter() {
            @Override
            public void write(String text, int offset, int length) {
                try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + index + "?busy_timeout=0");
                        Statement statement = connection.createStatement()) {
                    statement.execute("BEGIN EXCLUSIVE");
                } catch (SQLException e) {
                    throw new AssertionError("an update could not commit", e);
                }
                super.write(text, offset, length);
            }
        };

        Main.createCommandLine().setOut(new PrintWriter(output)).execute("history", "rounds", index.toString());

        assertThat(output.toString()).contains("a:evening-peak,FINALIZED");
    }

    @Test
    void leavesAFileThatIsNoIndexUnchanged() throws IOException {
        Path file = Files.writeString(directory.resolve("report.csv"), "resource,kw");

        assertThat(updateIndex(file)).contains(file.toString(), "not a database");
        assertThat(file).hasContent("resource,kw");
        assertThat(runCommand("rounds", directory.resolve("absent"))).contains("no such file");
    }

    private static String updateIndex(Path index) {
        return runCommand(
                "update",
                index,
                "--archive",
                FIXTURES.resolve("archives/b"),
                "--federation",
                FIXTURES.resolve("federation.json"));
    }

    /** Returns standard output and standard error. */
    private static String runCommand(Object... arguments) {
        var output = new StringWriter();
        var writer = new PrintWriter(output);
        Main.createCommandLine()
                .setOut(writer)
                .setErr(writer)
                .execute(Stream.concat(Stream.of("history"), Stream.of(arguments))
                        .map(Object::toString)
                        .toArray(String[]::new));
        return output.toString();
    }
}
