package dev.troth.core.machine;

import dev.troth.core.rules.Rules;
import org.junit.jupiter.api.Test;

/** Before rules version 6, an acknowledgement also rewrites the home's chunk of offers. */
class Version5LargeRowTest extends LargeRowScenario {
    Version5LargeRowTest() {
        super(Rules.VERSION_5);
    }

    @Test
    void acknowledgesTheEffectsOfAStoredRoundWithoutRetainingItsConditions() {
        checkAcknowledgementsRetainNoConditions(2);
    }
}
