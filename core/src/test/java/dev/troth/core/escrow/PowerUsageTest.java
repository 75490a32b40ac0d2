package dev.troth.core.escrow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Window;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class PowerUsageTest {
    /** Most windows are consecutive ones of one length, which hit the cache; the rest overlap them and evict. */
    @Test
    void agreesWithAnUncachedTree() {
        compareWithTree(PowerUsageTest::chooseWindow);
    }

    @Test
    void agreesWithAnUncachedTreeWhileNearlyAllWindowsAreAligned() {
        compareWithTree(random -> {
            long startMillis = 10L * random.nextInt(300) + (random.nextInt(200) == 0 ? 5 : 0);
            return Windows.create(startMillis, startMillis + 10);
        });
    }

    private static void compareWithTree(Function<SplittableRandom, Window> windowSource) {
        SplittableRandom random = new SplittableRandom(1);
        UsageTree expected = new UsageTree();
        UsageCache cache = new UsageCache(new UsageTree());
        UsageSteps steps = new UsageSteps();
        for (int step = 0; step < 50_000; step++) {
            Window added = windowSource.apply(random);
            long reservedKw = random.nextInt(-1, 2);
            long precommittedKw = random.nextInt(-1, 2);
            long lockedKw = random.nextInt(-1, 2);
            expected.add(added, reservedKw, precommittedKw, lockedKw);
            cache.add(added, reservedKw, precommittedKw, lockedKw);
            steps.add(added, reservedKw, precommittedKw, lockedKw);
            if (random.nextInt(100) == 0) {
                cache = new UsageCache(steps.toTree());
            }

            Window queried = windowSource.apply(random);
            UsageLevel level = List.of(UsageLevel.values()).get(random.nextInt(UsageLevel.values().length));
            assertThat(cache.getPeakKw(queried, level))
                    .isEqualTo(steps.getPeakKw(queried, level))
                    .isEqualTo(expected.getPeakKw(queried.getStartMillis(), queried.getEndMillis(), level));
        }
    }

    private static Window chooseWindow(SplittableRandom random) {
        boolean aligned = random.nextInt(20) > 0;
        long startMillis = aligned ? 10L * random.nextInt(20) : random.nextInt(200);
        return Windows.create(startMillis, startMillis + (aligned ? 10 : random.nextInt(1, 50)));
    }
}
