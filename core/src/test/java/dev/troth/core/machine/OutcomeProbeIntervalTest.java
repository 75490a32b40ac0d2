package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.createRoundTerms;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.proto.StreamMessage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** The probes with which an owner monitors a home just after an outcome, an hour before the start. */
class OutcomeProbeIntervalTest {
    @Nested
    class Version5 extends AcknowledgedRoundScenario {
        Version5() {
            super(Rules.VERSION_5);
        }

        @Test
        void probesEverySecondAtFirst() {
            assertThat(listProbeIntervals(this)).contains(1L, 2L, 4L).isSorted();
        }
    }

    @Nested
    class Version6 extends AcknowledgedRoundScenario {
        Version6() {
            super(Rules.VERSION_6);
        }

        @Test
        void probesEveryFourSeconds() {
            assertThat(listProbeIntervals(this)).containsOnly(4L);
        }
    }

    /** Returns whole seconds. The first probe follows the outcome at once, so it is left out. */
    private static List<Long> listProbeIntervals(AcknowledgedRoundScenario scenario) {
        scenario.finalizeAndAcknowledge(createRoundTerms(800));
        scenario.federation.runFor(28_000);
        List<Long> timesMillis = scenario.federation.getOrganization("west").sent.get("home").stream()
                .filter(StreamMessage::hasProbe)
                .map(message -> message.getProbe().getTimeMillis())
                .skip(1)
                .toList();
        return IntStream.range(1, timesMillis.size())
                .mapToObj(index -> Math.round((timesMillis.get(index) - timesMillis.get(index - 1)) / 1_000.0))
                .toList();
    }
}
