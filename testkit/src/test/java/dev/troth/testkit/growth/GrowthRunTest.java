package dev.troth.testkit.growth;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class GrowthRunTest {
    @Test
    void countsTheSameCostsInEveryRunOfASeed() {
        GrowthRun.Result first = runSmallFederation();
        GrowthRun.Result second = runSmallFederation();

        assertThat(first.check().violations()).isEmpty();
        assertThat(first.check().finalizedRoundCount()).isPositive();
        assertThat(first.acceptedCount()).isEqualTo(first.pledgeCount());
        for (Cost cost : Cost.values()) {
            assertThat(first.getCostPerPledge(cost)).as(cost.name()).isPositive();
            if (cost != Cost.CPU_US && cost != Cost.SIMULATION_CPU_US) {
                assertThat(second.getCostPerPledge(cost)).as(cost.name()).isEqualTo(first.getCostPerPledge(cost));
            }
        }
    }

    private static GrowthRun.Result runSmallFederation() {
        return GrowthRun.run(new FederationSize(4, 40, 400, 20), Duration.ofMillis(300), 1, _ -> {});
    }
}
