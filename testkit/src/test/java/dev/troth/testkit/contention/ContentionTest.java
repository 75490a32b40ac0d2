package dev.troth.testkit.contention;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.testkit.contention.ContentionRun.Outcome;
import dev.troth.testkit.contention.ContentionRun.Result;
import dev.troth.testkit.contention.ContentionRun.Settings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The progress of contending homes, which the model of pooled grants does not show. All times are virtual. */
class ContentionTest {
    private static final long EXACT_WAIT_MILLIS = 100_000;

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void equalsTheSequentialOracleIfRoundsWaitForExactPriority(long seed) {
        Result result = closeMarket(Market.createSkewed(12, 240, 150, seed), seed, EXACT_WAIT_MILLIS);

        assertThat(result.countDifferences(/* comparesSelections= */ true)).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {3, 4})
    void decidesEveryRoundSoonAfterTheDefaultWait(long seed) {
        Result result = closeMarket(Market.createSkewed(12, 240, 150, seed), seed, 0);

        assertThat(result.getDelayMillis(1)).isLessThan(700);
        assertThat(result.countDifferences(/* comparesSelections= */ false))
                .isLessThan(result.outcomes().size() / 20);
    }

    @Test
    void decidesAChainAcrossHomesInAboutOneSecond() {
        Result result = closeMarket(Market.createChain(4, 200), 1, 0);

        assertThat(result.getDelayMillis(1)).isLessThan(1_200);
        assertThat(result.countFinalized()).isGreaterThanOrEqualTo(82);
    }

    @Test
    void needsNoRoundTripAfterACommonDeadlineWithoutContention() {
        Result result = closeMarket(Market.createUniform(3, 400, 30, 30, 1), 1, 0);

        assertThat(result.countFinalized()).isEqualTo(300);
        assertThat(result.getDelayMillis(1)).isLessThan(20);
    }

    /** The rounds of both homes together need 75% of the capacity, all of which the running home owns. */
    @ParameterizedTest
    @ValueSource(longs = {-500, -20})
    void expiresAlmostNoRoundBesideAPausedHome(long pauseOffsetMillis) {
        Market uniform = Market.createUniform(2, 3_600, 3, 1, 1);
        var market = new Market(
                2,
                uniform.resources().stream()
                        .map(resource -> new Market.Resource(1, 1, 0))
                        .toList(),
                uniform.rounds());

        Result result = closeMarket(market, new Settings(Rules.VERSION_6, 1, 0, 0, pauseOffsetMillis, false));

        List<Outcome> running = result.outcomes().stream()
                .filter(outcome -> outcome.round().homeIndex() == 1)
                .toList();
        assertThat(running).filteredOn(Outcome::isExpired).hasSizeLessThanOrEqualTo(running.size() / 100);
    }

    private static Result closeMarket(Market market, long seed, long priorityWaitMillis) {
        Result result = closeMarket(market, new Settings(Rules.VERSION_6, seed, priorityWaitMillis, -1, 0, false));
        assertThat(result.listAvoidableAborts()).isEmpty();
        return result;
    }

    private static Result closeMarket(Market market, Settings settings) {
        Result result = ContentionRun.closeMarket(market, settings);
        assertThat(result.countExcessUnits()).isZero();
        return result;
    }
}
