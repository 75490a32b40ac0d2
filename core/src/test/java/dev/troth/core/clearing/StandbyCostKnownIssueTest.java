package dev.troth.core.clearing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class StandbyCostKnownIssueTest {
    /** Of the first eight rounds, the one with the most steps. */
    private static final int SEED = 4;

    private static final int RESOURCE_COUNT = 100;
    private static final int SIBLING_COUNT = 10;

    /** Expected failure: the call runs on the block's thread, and one decline makes it exhaust four search stages. */
    @Test
    @Tag("known-issue")
    void spendsMillionsOfStepsOnOneCallAmongConditionalPledges() {
        var unconditional = new PlantedRound(SEED, RESOURCE_COUNT, SIBLING_COUNT, /* conditionalPercent= */ 0);
        var conditional = new PlantedRound(SEED, RESOURCE_COUNT, SIBLING_COUNT, /* conditionalPercent= */ 100);

        assertThat(unconditional.countStandbySteps()).isLessThan(1_000_000);
        assertThat(conditional.countStandbySteps()).isGreaterThan(16_000_000);
    }
}
