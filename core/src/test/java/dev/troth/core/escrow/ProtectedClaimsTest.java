package dev.troth.core.escrow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class ProtectedClaimsTest {
    @Test
    void protectsTheLargestSetThatFits() {
        var random = new SplittableRandom(1);
        for (int trial = 0; trial < 5_000; trial++) {
            long[] amountsKw = random.longs(random.nextInt(1, 11), 0, trial % 2 == 0 ? 8 : 200)
                    .toArray();
            long limitKw = random.nextLong(-2, trial % 2 == 0 ? 30 : 600);
            long expectedKw = 0;
            for (int mask = 0; mask < 1 << amountsKw.length; mask++) {
                long sumKw = 0;
                for (int index = 0; index < amountsKw.length; index++) {
                    sumKw += ((mask >> index) & 1) * amountsKw[index];
                }
                expectedKw = sumKw <= limitKw ? Math.max(expectedKw, sumKw) : expectedKw;
            }

            assertThat(ProtectedClaims.computeKw(amountsKw, limitKw, Rules.VERSION_5))
                    .isEqualTo(expectedKw);
        }
    }

    /** Expected failure: no set needs the last 500 kW. */
    @Test
    @Tag("known-issue")
    void protectsAllUnreservedKwIfTheTableOfSumsIsTooLarge() {
        long[] amountsKw =
                LongStream.range(0, 200).map(index -> index == 0 ? 1 : 1_000).toArray();

        assertThat(ProtectedClaims.computeKw(amountsKw, 100_501, Rules.VERSION_5))
                .isEqualTo(100_501);
    }

    @Test
    void protectsOnlyTheLargestSetIfMoreThan64SumsFit() {
        assertThat(ProtectedClaims.computeKw(new long[] {2, 4, 8, 16, 32, 64, 128}, 201, Rules.VERSION_5))
                .isEqualTo(200);
    }
}
