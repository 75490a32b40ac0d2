package dev.troth.core.pool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.core.actor.InvalidMessageException;
import dev.troth.proto.PowerProfile;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares profiles with arrays that have one value for each millisecond. */
class ProfileTest {
    private static final int LENGTH = 12;

    @Test
    void computesWhatArraysDo() throws InvalidMessageException {
        var random = new SplittableRandom(1);
        for (int count = 0; count < 5_000; count++) {
            long[] first = drawValues(random);
            long[] second = drawValues(random);
            Profile profile = toProfile(first);
            Profile other = toProfile(second);
            int start = random.nextInt(LENGTH);
            int end = random.nextInt(start + 1, LENGTH + 1);

            assertThat(profile.add(other)).isEqualTo(combine(first, second, Long::sum));
            assertThat(profile.subtract(other)).isEqualTo(combine(first, second, (own, taken) -> own - taken));
            assertThat(profile.getExcessOver(other))
                    .isEqualTo(combine(first, second, (own, taken) -> Math.max(0, own - taken)));
            assertThat(profile.min(other)).isEqualTo(combine(first, second, Math::min));
            assertThat(profile.max(other)).isEqualTo(combine(first, second, Math::max));
            assertThat(profile.covers(other))
                    .isEqualTo(IntStream.range(0, LENGTH).allMatch(index -> first[index] >= second[index]));
            var values = Arrays.stream(first, start, end).summaryStatistics();
            assertThat(profile.getMinKw(Profile.createWindow(start, end))).isEqualTo(values.getMin());
            assertThat(profile.getMaxKw(start, end)).isEqualTo(values.getMax());
            assertThat(profile.integrate(start, end)).isEqualTo(values.getSum());
            Profile.requireValid("profile", profile.toProto());
            assertThat(Profile.fromProto(profile.toProto())).isEqualTo(profile);
        }
    }

    @Test
    void limitsOnlyWhatTheCeilingCouldExceed() {
        var random = new SplittableRandom(2);
        for (int count = 0; count < 5_000; count++) {
            long[] power = drawValues(random);
            long[] ceiling = drawValues(random);
            int start = random.nextInt(LENGTH);
            int end = random.nextInt(start + 1, LENGTH + 1);

            var limit = PoolLimits.createLimit(toProfile(power), List.of(), toProfile(ceiling));

            assertThat(PackedLimit.of(limit).getFreeKw(Profile.ZERO, Profile.createWindow(start, end), 99))
                    .isEqualTo(IntStream.range(start, end)
                            .mapToLong(index -> power[index] < ceiling[index] ? power[index] : 99)
                            .min()
                            .orElseThrow());
            assertThat(PoolLimits.retainExceeded(limit, toProfile(ceiling))).isEqualTo(limit);
        }
    }

    @Test
    void saturatesAnEnergyBeyond64Bits() {
        assertThat(Profile.of(0, 1L << 40, 1L << 40).integrate(0, 1L << 40)).isEqualTo(Long.MAX_VALUE);
    }

    @ParameterizedTest
    @CsvSource({"1 2, ''", "1, 5", "2 1, 5", "1 1, 5", "-1 1, 5", "1 2, 0", "1 2, -5", "1 2 3, 5 5", "1 2 3, 5 0"})
    void rejectsAMessageThatIsNotCanonical(String boundaries, String values) {
        var message = PowerProfile.newBuilder()
                .addAllBoundariesMillis(parseNumbers(boundaries))
                .addAllKw(parseNumbers(values))
                .build();

        assertThatThrownBy(() -> Profile.requireValid("granted", message)).hasMessageStartingWith("granted is not");
    }

    private static List<Long> parseNumbers(String text) {
        return Arrays.stream(text.split(" "))
                .filter(number -> !number.isEmpty())
                .map(Long::valueOf)
                .toList();
    }

    private static long[] drawValues(SplittableRandom random) {
        long[] values = new long[LENGTH];
        for (int count = random.nextInt(4); count > 0; count--) {
            int start = random.nextInt(LENGTH);
            Arrays.fill(values, start, random.nextInt(start + 1, LENGTH + 1), random.nextInt(4));
        }
        return values;
    }

    private static Profile combine(long[] first, long[] second, LongBinaryOperator operator) {
        long[] values = new long[LENGTH];
        Arrays.setAll(values, index -> operator.applyAsLong(first[index], second[index]));
        return toProfile(values);
    }

    private static Profile toProfile(long[] values) {
        return Profile.sum(IntStream.range(0, LENGTH)
                .mapToObj(index -> Profile.of(index, index + 1, values[index]))
                .toList());
    }
}
