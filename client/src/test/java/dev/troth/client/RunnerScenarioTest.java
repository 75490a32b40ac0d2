package dev.troth.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The scenarios that the Python runner runs too. Their README describes the format and the invariants. */
class RunnerScenarioTest {
    private static final Logger RUNNER_LOGGER = Logger.getLogger(EffectRunner.class.getName());

    @BeforeAll
    static void disableLog() {
        RUNNER_LOGGER.setLevel(Level.OFF);
    }

    @AfterAll
    static void enableLog() {
        RUNNER_LOGGER.setLevel(null);
    }

    static List<Path> listScenarioFiles() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("src/test/resources/runner-scenarios"))) {
            return files.filter(file -> file.toString().endsWith(".txt"))
                    .sorted()
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listScenarioFiles")
    void producesTheExpectedEvents(Path file) throws IOException {
        List<String> lines = Files.readAllLines(file);

        assertThat(new RunnerSimulation(lines, "", -1).runScenario().trace)
                .isEqualTo(lines.stream()
                        .filter(line -> line.startsWith("expect "))
                        .map(line -> line.substring("expect ".length()))
                        .toList());
    }

    @ParameterizedTest
    @MethodSource("listScenarioFiles")
    void keepsItsInvariantsWithEachFaultAtEachRequest(Path file) throws IOException {
        List<String> lines = Files.readAllLines(file);
        RunnerSimulation baseline = new RunnerSimulation(lines, "", -1).runScenario();

        for (String fault : RunnerSimulation.FAULTS) {
            for (int index = 0; index < baseline.requestCount; index++) {
                assertThat(new RunnerSimulation(lines, fault, index).runScenario().declinedIds)
                        .as("fault=%s index=%d", fault, index)
                        .isSubsetOf(baseline.declinedIds);
            }
        }
    }

    /** The expected last warning is TARGET_AT_RISK, which a file of release 0.4.0 does not store. */
    @Test
    @Tag("known-issue")
    void clearsAWarningThatPrecedesTheCursorOfRelease040() {
        List<String> lines = List.of(
                "1 issue first 100 150",
                "2 warn first",
                "10 kill",
                "10 file cursor",
                "11 start",
                "20 link down",
                "60 link up");

        assertThat(new RunnerSimulation(lines, "", -1).runScenario().trace)
                .filteredOn(event -> event.contains(" warning "))
                .last()
                .isEqualTo("60 warning first CLEARED");
    }
}
