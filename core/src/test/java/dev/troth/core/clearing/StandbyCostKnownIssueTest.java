package dev.troth.core.clearing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StandbyCostKnownIssueTest {
    private static final int SIBLING_COUNT = 10;

    /** Expected failure: the call runs on the block's thread, and one decline makes it exhaust four search stages. */
    @ParameterizedTest
    @ValueSource(ints = {100, 300})
    @Tag("known-issue")
    void spendsMillionsOfStepsOnOneCallAmongConditionalPledges(int resourceCount) {
        var unconditional = new PlantedRound(0, resourceCount, SIBLING_COUNT, /* conditionalPercent= */ 0);
        var conditional = new PlantedRound(0, resourceCount, SIBLING_COUNT, /* conditionalPercent= */ 30);

        assertThat(unconditional.countStandbySteps()).isLessThan(1_000_000);
        assertThat(conditional.countStandbySteps()).isGreaterThan(16_000_000);
    }
}
