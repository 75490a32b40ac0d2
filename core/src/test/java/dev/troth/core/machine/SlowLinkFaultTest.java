package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createShared;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.machine.FaultSweepRun.Fault;
import dev.troth.core.machine.FaultSweepRun.FaultKind;
import dev.troth.core.machine.FaultSweepRun.Result;
import dev.troth.core.machine.FaultSweepRun.Timing;
import dev.troth.core.rules.Rules;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One fault in a round of two plants. East has a round trip of 60 ms, and west a longer one. */
class SlowLinkFaultTest {
    private static final Timing ONE_SECOND_ROUND_TRIP = new Timing(0, 15_000, 470);
    private static final Timing THREE_SECOND_ROUND_TRIP = new Timing(10_000, 20_000, 1_470);

    /** West's grant arrives at 1,000 ms. Each partition starts when its owner has the outcome. */
    @ParameterizedTest
    @CsvSource({"west, 1530", "east, 1030"})
    void decidesWithoutAnotherProbeWhenTheSlowestGrantArrives(String ownerId, long startMillis) {
        FaultSweepRun run = createRun(Rules.NEWEST, ONE_SECOND_ROUND_TRIP);

        assertThat(run.runWithFault(new Fault(FaultKind.PARTITION, ownerId, startMillis, HOUR)))
                .isEqualTo(Result.DELIVERED);
        assertThat(run.getDecisionOffsetMillis()).isEqualTo(1_000);
    }

    /** East has answered the probe of 0 ms, and no probe since the partition, when west answers at 1,000 ms. */
    @ParameterizedTest
    @ValueSource(longs = {100, 529, 850})
    void doesNotFinalizeOnAnOwnerWhoseAnswerIsLate(long startMillis) {
        var run = new FaultSweepRun(
                Rules.NEWEST,
                List.of(createFirm("east:plant", 50), createFirm("west:plant", 50)),
                /* capKw= */ 0,
                ONE_SECOND_ROUND_TRIP);

        assertThat(run.runWithFault(new Fault(FaultKind.PARTITION, "east", startMillis, HOUR)))
                .isEqualTo(Result.NO_EFFECT);
    }

    /** The partition starts with the outcome in flight, and seconds before version 3 would decide. */
    @Test
    @Tag("known-issue")
    void losesAnOutcomeThatVersion3HadNotDecidedYet() {
        FaultSweepRun faultless = createRun(Rules.NEWEST, THREE_SECOND_ROUND_TRIP);
        faultless.listOffsets(_ -> Stream.empty());
        var partition = new Fault(FaultKind.PARTITION, "west", faultless.getDecisionOffsetMillis() + 100, HOUR);

        assertThat(createRun(Rules.VERSION_3, THREE_SECOND_ROUND_TRIP).runWithFault(partition))
                .isEqualTo(Result.NO_EFFECT);
        assertThat(createRun(Rules.NEWEST, THREE_SECOND_ROUND_TRIP).runWithFault(partition))
                .isEqualTo(Result.REPORTED);
    }

    private static FaultSweepRun createRun(Rules rules, Timing timing) {
        return new FaultSweepRun(
                rules, List.of(createFirm("east:plant", 50), createShared("west:plant", 50)), /* capKw= */ 0, timing);
    }
}
