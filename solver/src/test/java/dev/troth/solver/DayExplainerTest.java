package dev.troth.solver;

import static dev.troth.solver.DaySolverTest.OPTIONS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.troth.proto.Condition;
import dev.troth.proto.DayResult;
import dev.troth.proto.GapShare;
import dev.troth.solver.DayExplainer.Cause;
import java.util.Collections;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DayExplainerTest {
    @Test
    void namesWhyEachPledgeWasNotCalled() {
        var day = new DayBuilder(100, 100);
        day.addZoneLimit("north", 10);
        day.addPledge("a:plant", 0, 1, 200, 50).setMinKw(1);
        day.addPledge("a:plant", 1, 2, 200, 80).setMinKw(1);
        day.addPledge("b:north", 0, 1, 20, 20).setMinKw(1).setZones("north");
        day.addPledge("b:battery", 1, 2, 10, 5).setGroup(1, 0);
        day.addPledge("b:withdrawn", 0, 1, 10, 1).live = false;
        day.addPledge("b:excluded", 0, 1, 10, 1).callable = false;
        day.addPledge("b:large", 0, 1, 11, 1).setZones("north");
        day.addPledge("b:dear", 0, 1, 10, 60);
        day.addPledge("b:congested", 0, 1, 10, 30).setZones("north");
        day.addPledge("b:battery", 0, 1, 10, 5).setGroup(1, 0);
        day.addPledge("b:conditional", 0, 1, 10, 1)
                .setCondition(Condition.newBuilder().setTotalAtLeastKw(900));
        day.addPledge("b:overlooked", 0, 1, 10, 1);
        long[] calledKw = {90, 90, 10, 10, 0, 0, 0, 0, 0, 0, 0, 0};
        var explainer = new DayExplainer(day.buildVerifier(), calledKw, OPTIONS);

        assertThat(explainer.getIntervalPrice(1)).isCloseTo(80, within(0.1));
        // Every price from the rejected bid of 30 to the called one of 20 is optimal in the zone.
        assertThat(explainer.getZonePrice(0, 0)).isBetween(19.9, 30.1);
        assertThat(IntStream.range(3, 12)
                        .mapToObj(index -> explainer.explainPledge(index).cause()))
                .containsExactly(
                        Cause.CALLED,
                        Cause.WITHDRAWN,
                        Cause.EXCLUDED,
                        Cause.TOO_LARGE,
                        Cause.PRICE,
                        Cause.ZONE_LIMIT,
                        Cause.GROUP,
                        Cause.CONDITION_UNMET,
                        Cause.PROFITABLE);
        assertThat(explainer.explainPledge(9).message()).isEqualTo("pledge 4 of group day was called instead");
        assertThat(explainer.explainPledge(10).message()).isEqualTo("in interval 0, total_at_least_kw: 110 of 900 kW");
    }

    @Test
    void showsAHomeThatFavoredItsOwnPledges() {
        DayBuilder biased = GridDays.generateDay(GridDays.Scenario.AMPLE, 400, 96, 1);
        biased.pledges.stream()
                .filter(pledge -> pledge.id.startsWith("org-1:"))
                .forEach(pledge -> pledge.price = pledge.price * 7 / 10);
        DayBuilder day = GridDays.generateDay(GridDays.Scenario.AMPLE, 400, 96, 1);
        DayResult result =
                new DayExplainer(day.buildVerifier(), DaySolverTest.solveAmounts(biased), OPTIONS).getResult();

        GapShare largest = Collections.max(
                result.getGapSharesList(), Comparator.comparingLong(share -> Long.parseLong(share.getCost())));
        long gap = Long.parseLong(result.getCost()) - Long.parseLong(result.getLowerBound());
        assertThat(largest.getOrganization()).isEqualTo("org-1");
        assertThat(Long.parseLong(largest.getCost())).isGreaterThan(gap / 2);
    }
}
