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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(strings = {"ERROR_CODE_UNAVAILABLE", "lost_response", "kill", "kill_after"})
    void letsNoAcknowledgementExpireAfterOneRetryOrRestart(String fault) {
        for (List<String> lines :
                List.of(List.of("instance a", "1 issue first 20 190"), List.of("1 issue first 20 190"))) {
            int requestCount = new RunnerSimulation(lines, "", -1).runScenario().requestCount;

            for (int index = 0; index < requestCount; index++) {
                assertThat(new RunnerSimulation(lines, fault, index).runScenario().trace)
                        .as("lines=%s index=%d", lines, index)
                        .contains("20 start first")
                        .noneMatch(event -> event.contains("expired"));
            }
        }
    }
}
