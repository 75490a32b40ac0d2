package dev.troth.solver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.day.DayVerifier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

final class DaySolverKnownIssueTest {
    /** Expected failure: SCIP finds a valid selection of this day in 60 s, at 66% above the lower bound. */
    @Test
    @Tag("known-issue")
    void findsNoSelectionOfASmallDayOfIndivisiblePlants() {
        DayVerifier verifier = GridDays.generateDay(GridDays.Scenario.INDIVISIBLE, 40, 96, 2_058)
                .buildVerifier();

        assertThat(DaySolver.solveDay(verifier, SolverOptions.DEFAULT.withClock(() -> 0)))
                .isNull();
    }
}
