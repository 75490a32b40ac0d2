package dev.troth.testkit.simulation.federation;

import dev.troth.core.rules.Rules;

/** An outage changes no rule, so it must hold under the rules of release 0.5.0 too. */
class OutageVersion5Test extends OutageTest {
    @Override
    Rules getRules() {
        return Rules.VERSION_5;
    }
}
