package dev.troth.testkit.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.testkit.fault.Cell;
import dev.troth.testkit.simulation.federation.MatrixScenario;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PausedReplicaTest {
    /** Without its siblings' notice, the peers would leave a paused source only after a heartbeat's timeout. */
    @ParameterizedTest
    @CsvSource({"leader, 400, 1", "source, 300, 0"})
    void delaysNoReplyOrEffectBeyondTheLimit(String target, double limitMillis, int electionCount) {
        Cell cell =
                Cell.select(Pattern.compile("^pause/" + target + "/3/steady$")).getFirst();

        CellResult result = MatrixScenario.run(cell, /* pledgesPerSecond= */ 100, /* seed= */ 1, _ -> {});

        assertThat(result.getMaxMillis()).isLessThan(limitMillis);
        assertThat(result.lateCount()).isZero();
        assertThat(result.electionCount()).isEqualTo(electionCount);
    }
}
