package dev.troth.testkit.fault;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FaultPlanTest {
    private static final FaultPlan.Timing TIMING =
            new FaultPlan.Timing(ofSeconds(1), ofSeconds(2), ofSeconds(3), ofSeconds(6));
    private static final List<Cell> ALL_CELLS = Cell.select(Pattern.compile(""));

    @Test
    void threeConsecutiveSeedsCoverEveryCellOnce() {
        assertThat(LongStream.of(7, 8, 9)
                        .boxed()
                        .flatMap(seed ->
                                CellSequences.shuffle(CellSequences.rotatePhases(ALL_CELLS, seed), seed).stream()))
                .containsExactlyInAnyOrderElementsOf(ALL_CELLS);
    }

    @Test
    void consecutiveCellsAreInDifferentOrganizationsOfTheirGroupSize() {
        List<Integer> groupSizes = List.of(3, 4, 5, 3);
        List<ScheduledCell> cells = FaultPlan.create(CellSequences.shuffle(ALL_CELLS, 1), groupSizes, TIMING)
                .cells();

        assertThat(cells)
                .allMatch(each ->
                        groupSizes.get(each.organizationIndex()) == each.cell().groupSize());
        for (int index = 1; index < cells.size(); index++) {
            assertThat(cells.get(index).organizationIndex())
                    .isNotEqualTo(cells.get(index - 1).organizationIndex());
            assertThat(cells.get(index).startNanos())
                    .isGreaterThan(cells.get(index - 1).endNanos());
        }
    }

    @Test
    void soakDrawsTheSameFaultsOnEveryHost() {
        assertThat(CellSequences.draw(ALL_CELLS, 90, 1))
                .hasSize(90)
                .noneMatch(cell -> cell.fault().equals(MachineFault.NONE))
                .isEqualTo(CellSequences.draw(ALL_CELLS, 90, 1))
                .isNotEqualTo(CellSequences.draw(ALL_CELLS, 90, 2));
    }

    @Test
    void refusesAnUnknownCellAndAMissingGroupSize() {
        assertThatThrownBy(() -> Cell.select(Pattern.compile("flood"))).hasMessageContainingAll("flood", "delay-peers");
        assertThatThrownBy(() -> FaultPlan.create(ALL_CELLS, List.of(3, 3), TIMING))
                .hasMessageContaining("of 5 replicas");
    }
}
