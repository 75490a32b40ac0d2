package dev.troth.testkit.simulation.federation;

import dev.troth.core.rules.Rules;

/** Version 3 refuses a round whose announcement version 4 defers. */
class Version3SmallHeapTest extends SmallHeapTest {
    @Override
    Rules getRules() {
        return Rules.VERSION_3;
    }
}
