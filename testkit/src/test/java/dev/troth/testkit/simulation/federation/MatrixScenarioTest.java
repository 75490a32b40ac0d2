package dev.troth.testkit.simulation.federation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.testkit.fault.Cell;
import dev.troth.testkit.matrix.CellResult;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One cell for each way of leaving a faulty machine. The limits are in simulated time; `troth simulate faults` runs all cells. */
class MatrixScenarioTest {
    private static final int PLEDGES_PER_SECOND = 200;

    @ParameterizedTest
    @CsvSource({
        "power-loss/leader/3/stampede, 1",
        "delay-all/leader/3/steady, 1",
        "pause/source/3/steady, 0",
        "cut-clients/leader/3/steady, 0"
    })
    void cellIsWithinTheLimits(String name, long expectedElectionCount) {
        CellResult result =
                MatrixScenario.run(Cell.select(Pattern.compile(name)).getFirst(), PLEDGES_PER_SECOND, 1, _ -> {});

        assertThat(result.listMisses()).as("%s", result).isEmpty();
        assertThat(result.electionCount()).isEqualTo(expectedElectionCount);
    }
}
