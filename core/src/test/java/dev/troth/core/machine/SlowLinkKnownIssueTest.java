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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Faults of rounds in which west has a round trip of 1 s. Each test passes only while its fault exists. */
@Tag("known-issue")
class SlowLinkKnownIssueTest {
    private static final Timing TIMING = new Timing(0, 15_000, 470);

    /** West's grant arrives at 1,000 ms. The home then probes east again, so the outcome needs west's link until 1,560 ms. */
    @Test
    void halfExecutesIfALinkFailsDuringTheDelayOfTheLastProbe() {
        var partition = new Fault(FaultKind.PARTITION, "west", 1_530, HOUR);
        FaultSweepRun newest = createRun(Rules.NEWEST);

        assertThat(createRun(Rules.VERSION_3).runWithFault(partition)).isEqualTo(Result.DELIVERED);
        assertThat(newest.runWithFault(partition)).isEqualTo(Result.REPORTED);
        assertThat(newest.getDecisionOffsetMillis()).isEqualTo(1_060);
    }

    /** At 1,000 ms east is fresh by the probe of 0 ms, although its answer to that of 500 ms was due at 560 ms. */
    @Test
    void finalizesOnAnOwnerWhoseLatestProbeIsUnanswered() {
        var run = new FaultSweepRun(
                Rules.NEWEST,
                List.of(createFirm("east:plant", 50), createFirm("west:plant", 50)),
                /* capKw= */ 0,
                TIMING);
        var partition = new Fault(FaultKind.PARTITION, "east", 529, HOUR);

        assertThat(run.runWithFault(partition)).isEqualTo(Result.REPORTED);
        assertThat(run.getDecisionOffsetMillis()).isEqualTo(1_000);
    }

    private static FaultSweepRun createRun(Rules rules) {
        return new FaultSweepRun(
                rules, List.of(createFirm("east:plant", 50), createShared("west:plant", 50)), /* capKw= */ 0, TIMING);
    }
}
