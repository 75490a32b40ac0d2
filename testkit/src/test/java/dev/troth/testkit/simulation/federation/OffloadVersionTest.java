package dev.troth.testkit.simulation.federation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import org.junit.jupiter.api.Test;

/** A replica can return to release 0.3.0 until rules version 4 is active. */
class OffloadVersionTest extends OffloadScenario {
    @Override
    Rules getRules() {
        return Rules.VERSION_3;
    }

    @Test
    void offloadsOnlyOnceVersion4IsActive() throws VerificationException {
        configureStores();
        assertNothingIsOffloaded();
        assertThat(firstStore.objects).isEmpty();

        participant.getReplicas().forEach(replica -> replica.setMaxRules(Rules.NEWEST));
        restartReplicas();

        waitUntilOffloaded();
        assertArchivesAreComplete();
    }
}
