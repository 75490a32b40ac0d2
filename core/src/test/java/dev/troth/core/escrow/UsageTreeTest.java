package dev.troth.core.escrow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Window;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class UsageTreeTest {
    private static final int TIME_COUNT = 60;

    @Test
    void agreesWithAnArrayUnderRandomAdditions() {
        SplittableRandom random = new SplittableRandom(1);
        UsageTree tree = new UsageTree();
        long[] reserved = new long[TIME_COUNT];
        long[] precommitted = new long[TIME_COUNT];
        long[] total = new long[TIME_COUNT];
        for (int step = 0; step < 20_000; step++) {
            Window added = chooseWindow(random);
            long reservedKw = random.nextInt(-1, 2);
            long precommittedKw = random.nextInt(-1, 2);
            long lockedKw = random.nextInt(-1, 2);
            tree.add(added, reservedKw, precommittedKw, lockedKw);
            for (int time = (int) added.getStartMillis(); time < added.getEndMillis(); time++) {
                reserved[time] += reservedKw;
                precommitted[time] += reservedKw + precommittedKw;
                total[time] += reservedKw + lockedKw;
            }
            Window queried = chooseWindow(random);
            int start = (int) queried.getStartMillis();
            int end = (int) queried.getEndMillis();
            assertThat(tree.getPeakKw(start, end, UsageLevel.RESERVED))
                    .isEqualTo(Arrays.stream(reserved, start, end).max().orElseThrow());
            assertThat(tree.getPeakKw(start, end, UsageLevel.PRECOMMITTED))
                    .isEqualTo(Arrays.stream(precommitted, start, end).max().orElseThrow());
            assertThat(tree.getPeakKw(start, end, UsageLevel.LOCKED))
                    .isEqualTo(Arrays.stream(total, start, end).max().orElseThrow());
        }
    }

    private static Window chooseWindow(SplittableRandom random) {
        int start = random.nextInt(TIME_COUNT);
        return Windows.create(start, random.nextInt(start, TIME_COUNT) + 1L);
    }
}
