package dev.troth.testkit.simulation.federation;

import dev.troth.core.rules.Rules;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Before version 4, a replica without a checkpoint fetches only the blocks' inputs. {@link StateTransferTest} covers version 4. */
class InputTransferTest extends BlockTransferTest {
    @Override
    Rules getRules() {
        return Rules.VERSION_3;
    }

    @Override
    @ParameterizedTest
    @CsvSource({"256000, 1, false", "256000, 1000, false", "2000000, 300, false", "100000000, 1, false"})
    void drainsOverANarrowOrDistantLink(long bitsPerSecond, long roundTripMillis, boolean keepsCheckpoint) {
        super.drainsOverANarrowOrDistantLink(bitsPerSecond, roundTripMillis, keepsCheckpoint);
    }
}
