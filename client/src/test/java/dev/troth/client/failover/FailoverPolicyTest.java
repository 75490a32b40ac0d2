package dev.troth.client.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverPolicyTest {
    private static final int SILENT = 1_000_000;

    @ParameterizedTest
    @CsvSource({"1, 1000000, 140", "1, 101, 140", "10, 110, 150", "40, 1000000, 240", "200, 1000000, 760"})
    void hedgesSoonAfterAFaultAtAnyPhase(int healthyMillis, int faultyMillis, int maxDelayMillis) {
        for (int phaseMillis = 0; phaseMillis < 200; phaseMillis += 7) {
            var client = new SimulatedClient(index -> healthyMillis);
            client.advance(8_000 + phaseMillis);
            long faultMillis = client.nowMillis;
            client.probeLatency = index -> index == 0 ? faultyMillis : healthyMillis;
            client.advance(10_000);

            assertThat(client.hedgeTimes)
                    .singleElement()
                    .satisfies(time -> assertThat(time - faultMillis).isBetween(0L, (long) maxDelayMillis));
            assertThat(client.policy.getPreferredIndex()).isNotZero();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 200, 900, SILENT})
    void hedgesNothingWhileAllReplicasAreEquallySlow(int latencyMillis) {
        var client = new SimulatedClient(index -> 1);
        client.advance(1_000);
        client.probeLatency = index -> latencyMillis;
        client.advance(30_000);

        assertThat(client.hedgeTimes).isEmpty();
        assertThat(client.abandonCount).isZero();
    }

    @Test
    void probesMostlyItsOwnReplicaWhileThatIsHealthy() {
        var client = new SimulatedClient(index -> 10);
        client.advance(60_000);

        assertThat(client.probeCounts[0]).isBetween(740, 760);
        assertThat(client.probeCounts[1]).isBetween(10, 13);
    }

    @Test
    void probesHalfAsOftenForLongPollsAlone() {
        for (int phaseMillis = 0; phaseMillis < 160; phaseMillis += 7) {
            var client = new SimulatedClient(_ -> 1);
            client.onlyWaiting = true;
            client.advance(16_000 + phaseMillis);
            assertThat(client.probeCounts[0]).isBetween(100, 104);

            client.probeLatency = index -> index == 0 ? SILENT : 1;
            client.advance(220);
            assertThat(client.hedgeTimes).hasSize(1);
        }
    }

    @Test
    void limitsHedgesToATenthOfTheRequestsInAnErraticOverload() {
        var random = new Random(1);
        var client = new SimulatedClient(index -> 1 + random.nextInt(600));
        client.requestsPerMillisecond = 10;
        client.openCallCount = 10_000;
        client.advance(120_000);

        assertThat(client.hedgeTimes.size() * client.openCallCount).isBetween(1, 1_200_000 / 10 + 10_000);
    }

    @Test
    void resendsOutsideTheBudgetOnlyAfterALongSilence() {
        var client = new SimulatedClient(_ -> 1);
        client.advance(1_000);
        client.policy.getHedgeBudget().recordHedges(1_000);
        client.probeLatency = index -> index == 0 ? SILENT : 1;
        client.advance(5_000);
        assertThat(client.abandonCount).isZero();
        assertThat(client.policy.getPreferredIndex()).isNotZero();

        client.advance(540);
        assertThat(client.hedgeTimes).isEmpty();
        assertThat(client.abandonCount).isOne();
    }

    @Test
    void retriesAvoidAReplicaThatWasSlowUntilAllOthersHaveFailed() {
        var client = new SimulatedClient(index -> List.of(300, 5, 1).get(index));
        client.advance(1_000);
        assertThat(client.policy.getPreferredIndex()).isEqualTo(2);

        client.policy.onCallFailed(2, client.getNanos());
        assertThat(client.policy.getPreferredIndex()).isEqualTo(1);

        client.policy.onCallFailed(1, client.getNanos());
        client.policy.onCallFailed(2, client.getNanos());
        assertThat(client.policy.getPreferredIndex()).isZero();
    }

    /** A client of three replicas that always has open calls, in simulated time. */
    private static final class SimulatedClient implements FailoverPolicy.Replicas {
        private static final int PROBE_TIMEOUT_MILLIS = 1_000;

        final FailoverPolicy policy = new FailoverPolicy(this, 3, FailoverPolicy.DEFAULT_FAILOVER_TIMEOUT, 0);
        final List<Long> hedgeTimes = new ArrayList<>();
        final int[] probeCounts = new int[3];
        IntUnaryOperator probeLatency;
        int requestsPerMillisecond;
        int openCallCount = 1;
        int abandonCount;
        boolean onlyWaiting;
        long nowMillis;
        private final long[] probeEndMillis = new long[3];
        private final boolean[] probeTimesOut = new boolean[3];
        private long nextPollMillis;
        private int busyIndex;

        SimulatedClient(IntUnaryOperator probeLatency) {
            this.probeLatency = probeLatency;
            Arrays.fill(probeEndMillis, -1);
        }

        long getNanos() {
            return nowMillis * 1_000_000;
        }

        void advance(long millis) {
            for (long endMillis = nowMillis + millis; nowMillis < endMillis; nowMillis++) {
                policy.getHedgeBudget().recordRequests(requestsPerMillisecond);
                for (int index = 0; index < 3; index++) {
                    if (probeEndMillis[index] == nowMillis) {
                        nextPollMillis = nowMillis;
                        if (probeTimesOut[index]) {
                            policy.onProbeFailed(index);
                        } else {
                            policy.onProbeAnswered(index, 0, getNanos());
                        }
                    }
                }
                if (nowMillis >= nextPollMillis) {
                    long delayNanos = policy.poll(getNanos());
                    assertThat(delayNanos).isPositive();
                    nextPollMillis = nowMillis + delayNanos / 1_000_000;
                }
            }
        }

        @Override
        public boolean hasOpenCalls(int index) {
            return index == busyIndex || index == policy.getPreferredIndex();
        }

        @Override
        public boolean hasOnlyWaitingCalls(int index) {
            return onlyWaiting;
        }

        @Override
        public long getLastProgressNanos(int index) {
            return 0;
        }

        @Override
        public long getLastBulkTransferNanos(int index) {
            return 0;
        }

        @Override
        public void sendProbe(int index) {
            int latencyMillis = probeLatency.applyAsInt(index);
            probeCounts[index]++;
            probeTimesOut[index] = latencyMillis > PROBE_TIMEOUT_MILLIS;
            probeEndMillis[index] = nowMillis + Math.min(latencyMillis, PROBE_TIMEOUT_MILLIS);
        }

        @Override
        public void leaveReplica(int index, int targetIndex, boolean mayHedge) {
            if (mayHedge) {
                hedgeTimes.add(nowMillis);
                policy.getHedgeBudget().recordHedges(openCallCount);
                busyIndex = targetIndex;
            }
        }

        @Override
        public void abandonReplica(int index) {
            abandonCount++;
            busyIndex = policy.getPreferredIndex();
        }
    }
}
