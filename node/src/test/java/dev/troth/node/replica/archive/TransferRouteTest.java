package dev.troth.node.replica.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransferRouteTest {
    private static final Duration ROUND_TRIP = Duration.ofSeconds(1);

    @ParameterizedTest
    @CsvSource({"0, 4", "249, 4", "250, 2", "999, 2", "1000, 1"})
    void growsTheResponseSizeFourfoldOnlyBelowAQuarterOfTheTargetDuration(int transferMillis, int expectedFactor) {
        var route = new TransferRoute();
        route.onResponse(route.getMaxBytes(), ROUND_TRIP.toNanos());
        int previousBytes = route.getMaxBytes();

        route.onResponse(previousBytes, ROUND_TRIP.plusMillis(transferMillis).toNanos());

        assertThat(route.getMaxBytes()).isEqualTo(expectedFactor * previousBytes);
    }
}
