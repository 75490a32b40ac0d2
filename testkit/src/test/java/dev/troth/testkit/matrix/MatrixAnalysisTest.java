package dev.troth.testkit.matrix;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.ErrorCode;
import dev.troth.testkit.fault.Cell;
import dev.troth.testkit.fault.FaultPlan;
import dev.troth.testkit.load.RunRecord;
import dev.troth.testkit.workload.MatrixWorkload;
import dev.troth.testkit.workload.PlannedPledge;
import dev.troth.testkit.workload.PlannedRound;
import dev.troth.testkit.workload.Traffic;
import dev.troth.testkit.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants each kind of miss in a record in which every reply and effect otherwise takes 100 ms. The fault lasts from 5 s to 8 s. */
class MatrixAnalysisTest {
    private static final long MILLISECOND = 1_000_000;
    private static final FaultPlan PLAN = FaultPlan.create(
            Cell.select(Pattern.compile("pause/leader/3/stampede")),
            List.of(3, 3),
            new FaultPlan.Timing(ofSeconds(1), ofSeconds(4), ofSeconds(3), ofSeconds(6)));
    private static final Workload WORKLOAD =
            MatrixWorkload.create(new Traffic(List.of("a", "b"), 500, 20, ofSeconds(1), Duration.ZERO, true, 1), PLAN);

    private ToLongFunction<PlannedPledge> replyMillis = _ -> 100;
    private ToLongFunction<PlannedRound> effectMillis = _ -> 100;
    private Predicate<PlannedPledge> isRefused = _ -> false;
    private ErrorCode refusal = ErrorCode.ERROR_CODE_DEADLINE_PASSED;

    @ParameterizedTest
    @CsvSource({
        "5000, 5500, 400, ''",
        "4700, 4900, 401, max",
        "6000, 8000, 150, ''",
        "6000, 8000, 151, p99",
        "9000, 9500, 401, max"
    })
    void slowRepliesAndSlowEffectsMissTheSameLimits(
            long fromMillis, long toMillis, long latencyMillis, String expectedMisses) {
        LongUnaryOperator getLatency =
                nanos -> nanos >= fromMillis * MILLISECOND && nanos < toMillis * MILLISECOND ? latencyMillis : 100;

        replyMillis = pledge -> getLatency.applyAsLong(pledge.sendNanos());
        assertThat(String.join(",", measureCell().listMisses())).isEqualTo(expectedMisses);

        replyMillis = _ -> 100;
        effectMillis = round -> getLatency.applyAsLong(round.deadlineNanos());
        assertThat(String.join(",", measureCell().listMisses())).isEqualTo(expectedMisses);
    }

    @Test
    void pledgeIsLateOnlyIfItWasSent400MillisecondsEarlyAndHadCapacity() {
        isRefused = pledge -> getLeadMillis(pledge) < 400;
        assertThat(measureCell().listMisses()).isEmpty();

        isRefused = pledge -> getLeadMillis(pledge) < 410;
        assertThat(measureCell().listMisses()).containsExactly("late");

        refusal = ErrorCode.ERROR_CODE_INSUFFICIENT_CAPACITY;
        assertThat(measureCell().listMisses()).isEmpty();
    }

    private static long getLeadMillis(PlannedPledge pledge) {
        return (WORKLOAD.rounds().get(pledge.roundIndex()).deadlineNanos() - pledge.sendNanos()) / MILLISECOND;
    }

    private CellResult measureCell() {
        return analyzeRecord().measureCell(PLAN.cells().getFirst());
    }

    private MatrixAnalysis analyzeRecord() {
        return new MatrixAnalysis(PLAN, WORKLOAD, new RunRecord() {
            @Override
            public long getReplyNanos(int pledgeIndex) {
                PlannedPledge pledge = WORKLOAD.pledges().get(pledgeIndex);
                return pledge.sendNanos() + replyMillis.applyAsLong(pledge) * MILLISECOND;
            }

            @Override
            public boolean isAccepted(int pledgeIndex) {
                return !isRefused.test(WORKLOAD.pledges().get(pledgeIndex));
            }

            @Override
            public ErrorCode getErrorCode(int pledgeIndex) {
                return isAccepted(pledgeIndex) ? ErrorCode.ERROR_CODE_UNSPECIFIED : refusal;
            }

            @Override
            public long getAppliedNanos(int roundIndex, int organizationIndex) {
                PlannedRound round = WORKLOAD.rounds().get(roundIndex);
                return round.deadlineNanos()
                        + (organizationIndex == round.homeIndex() ? 0 : effectMillis.applyAsLong(round) * MILLISECOND);
            }
        });
    }
}
