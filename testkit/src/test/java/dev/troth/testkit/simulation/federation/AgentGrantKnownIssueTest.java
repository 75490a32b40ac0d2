package dev.troth.testkit.simulation.federation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.StateStore;
import dev.troth.proto.Effect;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Passes only while an upgraded replica lacks the grants of the blocks that it executed with release 0.1.0. */
@Tag("known-issue")
class AgentGrantKnownIssueTest extends AgentScenario {
    private static final byte GRANT_ROW_PREFIX = 0x64;

    @Override
    Rules getRules() {
        return Rules.VERSION_1;
    }

    @Test
    void omitsAnEffectForAnAgentThatWasAddedDuringTheUpgrade() {
        setAgents("battery", SECOND);
        commitPledges("battery", "missed");
        String cursor = readFeed(FIRST, "").getNextCursor();
        setAgents("battery", FIRST);
        checkpointAndRestart();
        deleteGrantRow(getReplica(2));

        participant.getReplicas().forEach(replica -> replica.setMaxRules(Rules.NEWEST));
        checkpointAndRestart();
        simulation.runUntil(
                "the newest rules are active",
                () -> getReplica(2).getStatus().getRulesVersion() == Rules.NEWEST.getVersion(),
                Duration.ofSeconds(60));

        var request = readFeed(FIRST, cursor, 0, Duration.ZERO);
        assertThat(call(getReplica(0), request).getEffectsList())
                .extracting(Effect::getId)
                .containsExactly("org-2:missed");
        // Expected failure: this replica should return org-2:missed too.
        assertThat(call(getReplica(2), request).getEffectsList()).isEmpty();
    }

    /** Leaves the store as release 0.1.0 writes it, which has no rows for grants. */
    private static void deleteGrantRow(SimulatedReplica replica) {
        var store = (StateStore) replica.getStateReader();
        List<EncodedRow> rows =
                store.scan(new byte[] {GRANT_ROW_PREFIX}, new byte[] {GRANT_ROW_PREFIX + 1}, Integer.MAX_VALUE);
        assertThat(rows).hasSize(1);
        store.write(List.of(new EncodedRow(rows.getFirst().key(), (byte[]) null)));
    }
}
