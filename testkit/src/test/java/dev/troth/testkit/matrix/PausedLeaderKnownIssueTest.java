package dev.troth.testkit.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.testkit.fault.Cell;
import dev.troth.testkit.simulation.federation.MatrixScenario;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Passes while the fault exists. See docs/known-issues.md. */
@Tag("known-issue")
class PausedLeaderKnownIssueTest {
    @Test
    void delaysRepliesAndEffectsBeyondTheLatencyLimit() {
        Cell cell = Cell.select(Pattern.compile("^pause/leader/3/steady$")).getFirst();

        CellResult result = MatrixScenario.run(cell, /* pledgesPerSecond= */ 100, /* seed= */ 1, _ -> {});

        assertThat(result.replyMaxMillis()).isGreaterThan((double) CellResult.LATENCY_LIMIT.toMillis());
        assertThat(result.effectMaxMillis()).isGreaterThan((double) CellResult.LATENCY_LIMIT.toMillis());
    }
}
