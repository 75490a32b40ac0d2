package dev.troth.testkit.simulation.federation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.core.rules.Rules;
import dev.troth.node.replication.LogOptions;
import dev.troth.protocol.ApiException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Until rules version 4 is active, a replica may return to release 0.3.0, which rejects a linked certificate. */
class LinkedCertificateVersionTest extends ArchiveDamageScenario {
    @Override
    Rules getRules() {
        return Rules.VERSION_3;
    }

    @Override
    List<LogOptions> selectLogOptions(List<LogOptions> candidates) {
        return List.of(LogOptions.DEFAULT);
    }

    @Test
    void linksNoCertificateUnderVersion3() {
        simulation.runFor(ofSeconds(3));
        long height = participant.getCertifiedHeight() + 1;
        Runnable damage = prepareDamageOfNextBlock();
        appendBlocks(1);
        simulation.runFor(ofSeconds(1));
        rotateKeys();
        appendCheckpoint();

        restartWithoutThirdReplica(() -> {
            damage.run();
            participant.deleteOldestKeys();
        });
        // The first read starts the repair.
        assertBlockIsUnreadable(height);
        simulation.runFor(ofSeconds(60));

        assertBlockIsUnreadable(height);
    }

    private void assertBlockIsUnreadable(long height) {
        for (SimulatedReplica replica : participant.getReplicas()) {
            assertThatThrownBy(() -> replica.getHistory().readBlock(height)).isInstanceOf(ApiException.class);
        }
    }
}
