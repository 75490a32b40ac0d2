package dev.troth.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.core.rules.Rules;
import dev.troth.core.view.BlockOutput;
import dev.troth.proto.Event;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.RoundUpdate;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WarmupTest {
    /** An organization can limit itself to any version. */
    @ParameterizedTest
    @EnumSource
    void syntheticMarketDecidesEveryRoundAndIssuesEffects(Rules rules) {
        List<BlockOutput> outputs = new ArrayList<>();
        var api = new SyntheticApi(SyntheticMarket.ORGANIZATION_IDS.getFirst());
        new SyntheticMarket(rules, 1_800_000_000_000L, new SplittableRandom(1), block -> {
                    api.onCertified(block);
                    outputs.add(block.output());
                })
                .clearRounds(100);

        assertThat(outputs.stream().flatMap(output -> output.roundUpdates().stream()))
                .filteredOn(update -> update.getStatus() != RoundStatus.ROUND_STATUS_OPEN)
                .hasSize(100 * SyntheticMarket.ORGANIZATION_IDS.size())
                .extracting(RoundUpdate::getStatus)
                .contains(RoundStatus.ROUND_STATUS_FINALIZED, RoundStatus.ROUND_STATUS_ABORTED);
        assertThat(outputs.stream().mapToInt(output -> output.effects().size()).sum())
                .isGreaterThan(100);
    }

    /** A method whose branch the warm-up never takes would be deoptimized at the first common deadline. */
    @Test
    void syntheticMarketsTakeThePathsOfALoadedDeadline() {
        var random = new SplittableRandom(1);
        Set<RoundEvent.KindCase> eventKinds = EnumSet.noneOf(RoundEvent.KindCase.class);
        for (int index = 0; index < 3; index++) {
            new SyntheticMarket(
                            Rules.NEWEST,
                            1_800_000_000_000L,
                            random,
                            block -> block.output()
                                    .events()
                                    .list(Event.KindCase.ROUND)
                                    .forEach(event ->
                                            eventKinds.add(event.getRound().getKindCase())))
                    .clearRounds(300);
        }

        assertThat(eventKinds)
                .contains(
                        RoundEvent.KindCase.ACTIVATION_APPLIED,
                        RoundEvent.KindCase.READINESS_CHANGED,
                        RoundEvent.KindCase.STANDBY_CALLED);
    }

    /** The warm-up runs beside the replica's own state machine, which would diverge and halt if the two shared mutable state. */
    @Test
    void concurrentMarketsProduceTheHeadersOfSequentialOnes() {
        List<List<ByteString>> expected = List.of(listHeaders(1), listHeaders(2));

        var other = CompletableFuture.supplyAsync(() -> listHeaders(2), task -> new Thread(task).start());

        assertThat(List.of(listHeaders(1), other.join())).isEqualTo(expected);
    }

    @Test
    void endsAfterTheBlockInWhichTheStateNeedsItsMemory() {
        var freeBytes = new AtomicLong(Warmup.MIN_FREE_HEAP_BYTES + 1);

        assertThat(new Warmup(freeBytes::get, Rules.NEWEST).clearMarkets(freeBytes::decrementAndGet))
                .isFalse();

        assertThat(freeBytes).hasValue(Warmup.MIN_FREE_HEAP_BYTES - 1);
    }

    @Test
    void throttleSleepsInProportionToTheTimeWithoutACore() {
        var wallNanos = new AtomicLong();
        var cpuNanos = new AtomicLong();
        List<Long> sleepsMillis = new ArrayList<>();
        var throttle = new CpuThrottle(wallNanos::get, cpuNanos::get, nanos -> {
            sleepsMillis.add(nanos / 1_000_000);
            wallNanos.addAndGet(nanos);
        });

        for (long waitedMillis : List.of(0L, 5L, 500L, 0L)) {
            cpuNanos.addAndGet(20_000_000);
            wallNanos.addAndGet((20 + waitedMillis) * 1_000_000);
            throttle.sleepIfContended();
        }

        assertThat(sleepsMillis).containsExactly(0L, 50L, 1_000L, 0L);
    }

    private static List<ByteString> listHeaders(long seed) {
        List<ByteString> headers = new ArrayList<>();
        new SyntheticMarket(
                        Rules.NEWEST,
                        1_800_000_000_000L,
                        new SplittableRandom(seed),
                        block -> headers.add(block.sealed().getHeaderBytes()))
                .clearRounds(100);
        return headers;
    }
}
