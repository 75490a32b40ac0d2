package dev.troth.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.proto.DayResult;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.json.Times;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Collections;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MarketDaysTest {
    private static final ZoneId PARIS = ZoneId.of("Europe/Paris");
    private static final Duration QUARTER = Duration.ofMinutes(15);
    private static final RoundTerms LONG_DAY = MarketDays.createDayTerms(
                    LocalDate.of(2027, 10, 31), PARIS, QUARTER, Collections.nCopies(100, 1L))
            .build();

    @Test
    void countsTheQuartersOfAClockChange() {
        assertThat(Times.formatTime(
                        MarketDays.getIntervalWindow(LONG_DAY, 99, 1).getEndMillis()))
                .isEqualTo("2027-10-31T23:00:00Z");
        assertThatThrownBy(() -> MarketDays.createDayTerms(
                        LocalDate.of(2027, 3, 28), PARIS, QUARTER, Collections.nCopies(96, 1L)))
                .hasMessageContainingAll("96 elements", "lasts PT23H in Europe/Paris");
        assertThatThrownBy(() -> MarketDays.getIntervalWindow(LONG_DAY, 99, 2)).hasMessageContaining("100 intervals");
    }

    @Test
    void offersEachRunWithinAPledgesWindow() {
        PledgeTerms pledge = PledgeTerms.newBuilder()
                .setWindow(MarketDays.getIntervalWindow(LONG_DAY, 4, 9))
                .build();
        assertThat(MarketDays.createRuns(LONG_DAY, pledge, 4, 2))
                .extracting(PledgeTerms::getWindow)
                .isEqualTo(Stream.of(4, 6, 8)
                        .map(first -> MarketDays.getIntervalWindow(LONG_DAY, first, 4))
                        .toList());
        assertThat(MarketDays.createRuns(LONG_DAY, PledgeTerms.getDefaultInstance(), 4, 1))
                .hasSize(97);
        assertThatThrownBy(() -> MarketDays.createRuns(LONG_DAY, pledge, 10, 1)).hasMessageContaining("does not fit");
    }

    @Test
    void convertsCostsOfEitherSign() {
        assertThat(MarketDays.convertToMinorUnits(LONG_DAY, "-10000")).isEqualByComparingTo("-2.5");
        var result = DayResult.newBuilder().setCost("-150");
        assertThat(MarketDays.computeGap(result.build())).isEmpty();
        assertThat(MarketDays.computeGap(result.setLowerBound("-200").build())).hasValue(0.25);
    }
}
