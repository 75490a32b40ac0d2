package dev.troth.core.closing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.checker.SelectionOracle;
import dev.troth.core.clearing.Selection;
import dev.troth.core.rules.Rules;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MeritSelectorTest {
    private static final int ROUND_COUNT = Integer.getInteger("troth.selection.rounds", 5_000);
    /** Among the first 500,000, packing the claims before the pass gains kW only in these. */
    private static final List<Long> SEEDS_WITH_GAIN = List.of(99_722L, 210_178L);

    @Test
    void agreesWithTheEnumerationOfSmallRounds() {
        assertThat(LongStream.range(0, ROUND_COUNT)
                        .parallel()
                        .mapToObj(seed ->
                                findViolation(new SmallRound(seed, 2, 8, 9)).map(text -> seed + ": " + text))
                        .flatMap(Optional::stream))
                .isEmpty();
    }

    /** Most of these have too many selections to list, so the oracle uses totals or exchanges. */
    @Test
    void agreesWithTheOracleAtLargerAmounts() {
        assertThat(LongStream.range(0, ROUND_COUNT / 10)
                        .parallel()
                        .mapToObj(seed -> findViolation(new SmallRound(seed, 8, 12, 2_000))
                                .map(text -> seed + ": " + text))
                        .flatMap(Optional::stream))
                .isEmpty();
    }

    @Test
    void reachesNoStepLimitWith12PledgesOfAnyAmount() {
        assertThat(LongStream.range(0, ROUND_COUNT / 10).parallel().filter(seed -> {
                    var round = new SmallRound(seed, 12, 12, seed % 2 == 0 ? 50_000 : 1_000_000_000);
                    MeritSelector selector = round.createSelector();
                    Selector.Result packed = selector.selectWithinMaximum(round.confirmed);
                    return packed.isSearchLimited()
                            || (packed.meetsTarget()
                                    && selector.applyCap(packed, round.confirmed, _ -> {})
                                            .isCapSearchLimited());
                }))
                .isEmpty();
    }

    @Test
    void raisingAPriceNeverGainsPower() {
        assertThat(LongStream.range(0, 5L * ROUND_COUNT).parallel().filter(seed -> computeGainKw(seed) > 0))
                .isEmpty();
    }

    @Test
    void raisingAPriceGainsNoPowerBesideAContestedClaimIfTheCapExceedsTheTarget() {
        assertThat(SEEDS_WITH_GAIN).allMatch(seed -> computeGainKw(seed) <= 0);
    }

    @Test
    void theOracleRejectsTheCapRuleOfVersion4() {
        assertThat(LongStream.range(0, 2_000).filter(seed -> {
                    var round = new SmallRound(seed, 2, 8, 9);
                    MeritSelector selector = round.createSelector();
                    Selector.Result packed = selector.selectWithinMaximum(round.confirmed);
                    return packed.meetsTarget()
                            && findViolation(
                                            round,
                                            packed.members(),
                                            selector.solver()
                                                    .select(packed.members(), round.confirmed, Rules.VERSION_4))
                                    .isPresent();
                }))
                .hasSizeGreaterThan(10);
    }

    private static long computeGainKw(long seed) {
        var round = new SmallRound(seed, 2, 8, 9);
        int index = (int) (seed % round.offers.size());
        long calledKw = computeCalledKw(round, index);
        round.raisePrice(index, 1 + seed % 13);
        return computeCalledKw(round, index) - calledKw;
    }

    private static long computeCalledKw(SmallRound round, int index) {
        MeritSelector selector = round.createSelector();
        Selector.Result packed = selector.selectWithinMaximum(round.confirmed);
        return packed.meetsTarget()
                ? selector.applyCap(packed, round.confirmed, _ -> {}).called().getCalledKw(index)
                : 0;
    }

    private static Optional<String> findViolation(SmallRound round) {
        MeritSelector selector = round.createSelector();
        Selector.Result packed = selector.selectWithinMaximum(round.confirmed);
        SelectionOracle oracle = round.createOracle();
        long limitKw = round.terms.getMaxKw() == 0 ? Long.MAX_VALUE - 1 : round.terms.getMaxKw();
        if (packed.isSearchLimited()
                || (oracle.isDecidable() && packed.meetsTarget() != oracle.findSmallestTotalKw() <= limitKw)) {
            return Optional.of("wrong result " + packed);
        }
        if (!packed.meetsTarget()) {
            if (!oracle.isDecidable() || !round.confirmed.equals(round.all)) {
                return Optional.empty();
            }
            long smallestKw = selector.explainMiss(packed, _ -> {}).smallestSelectionKw();
            return (smallestKw == 0 ? Long.MAX_VALUE : smallestKw) == oracle.findSmallestTotalKw()
                    ? Optional.empty()
                    : Optional.of("wrong smallest_selection_kw=" + smallestKw);
        }
        CappedSelection capped = selector.applyCap(packed, round.confirmed, _ -> {});
        return capped.isCapSearchLimited() || capped.called().getTotalKw() > limitKw
                ? Optional.of("limited, or above max_kw")
                : findViolation(round, capped.selected().members(), capped.called());
    }

    private static Optional<String> findViolation(SmallRound round, BitSet selected, Selection called) {
        long[] calledKw = new long[round.offers.size()];
        Arrays.setAll(calledKw, called::getCalledKw);
        return round.createOracle().findViolation(selected, calledKw);
    }
}
