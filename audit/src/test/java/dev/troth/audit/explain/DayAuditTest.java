package dev.troth.audit.explain;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import dev.troth.core.day.DayVerifier;
import dev.troth.core.day.MarketDay;
import dev.troth.proto.DayFindings;
import dev.troth.proto.Intervals;
import dev.troth.proto.Offer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.solver.DayExplainer;
import dev.troth.solver.DaySolver;
import dev.troth.solver.SolverOptions;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DayAuditTest {
    private static final RoundTerms TERMS = RoundTerms.newBuilder()
            .setProduct("shed")
            .setTargetKw(100)
            .setWindow(Window.newBuilder().setStartMillis(3_600_000).setEndMillis(10_800_000))
            .setIntervals(Intervals.newBuilder()
                    .setDurationMillis(3_600_000)
                    .addTargetKw(100)
                    .addTargetKw(100))
            .build();

    @Test
    void showsAHomeThatCalledItsDearerPlant() {
        DayFindings findings = auditDay(new long[] {100, 0, 0});
        assertThat(findings.getHomeFavored()).isTrue();
        assertThat(findings.getResult().getCost()).isEqualTo("18000");
        assertThat(findings.getCheapestCost()).isEqualTo("14000");
        assertThat(findings.getIntervalPricesList()).containsExactly(70L, 70L);
        assertThat(findings.getOrganizationsList())
                .extracting(own -> own.getOrganization() + " " + own.getPayment() + " " + own.getCheapestPayment())
                .containsExactly("home 18000 0", "other 0 0", "rival 0 14000");
    }

    @Test
    void accusesNoHomeOfTheOptimumOrOfAnErrorThatPaysAnother() {
        assertThat(auditDay(new long[] {0, 100, 0}).getHomeFavored()).isFalse();
        DayFindings findings = auditDay(new long[] {0, 0, 100});
        assertThat(findings.getHomeFavored()).isFalse();
        assertThat(findings.getCheapestCost()).isEqualTo("14000");
    }

    @Test
    void namesAnExcludedRivalAndGivesItsPledgesToTheGap() {
        DayFindings findings = auditDay(new long[] {100, 0, 0}, 1);
        assertThat(findings.getExcludedOrganizationsList()).containsExactly("rival");
        assertThat(findings.getHomeFavored()).isFalse();
        assertThat(Long.parseLong(findings.getResult().getLowerBound())).isBetween(13_900L, 14_000L);
    }

    @ParameterizedTest
    @CsvSource({"100, false", "90, true", "70, true"})
    void showsASolverThatDiscountedTheHomesBids(int homePricePercent, boolean isFavored) {
        SolverOptions options = SolverOptions.DEFAULT.withClock(() -> 0);
        long[] calledKw = Longs.toArray(
                DaySolver.solveDay(createMarket(homePricePercent), options).getCalledKwList());
        DayVerifier verifier = createMarket(100);
        DayFindings findings =
                new DayAudit(verifier, calledKw).createFindings(new DayExplainer(verifier, calledKw, options), "org-0");
        assertThat(findings.getHomeFavored()).isEqualTo(isFavored);
    }

    /** Six organizations have 50 plants each, of which the target needs half. */
    private static DayVerifier createMarket(int homePricePercent) {
        var random = new Random(1);
        List<Offer> offers = IntStream.range(0, 300)
                .mapToObj(index -> {
                    long price = random.nextLong(5_000, 10_000) * (index % 6 == 0 ? homePricePercent : 100) / 100;
                    return createOffer("org-" + index % 6, price).toBuilder()
                            .setName("p" + index)
                            .build();
                })
                .toList();
        RoundTerms.Builder terms = TERMS.toBuilder();
        terms.getIntervalsBuilder().setTargetKw(0, 22_000).setTargetKw(1, 22_000);
        var all = new BitSet();
        all.set(0, offers.size());
        return new DayVerifier(MarketDay.fromOffers(terms.build(), offers.stream()), all, all);
    }

    private static DayFindings auditDay(long[] calledKw, int... excludedIndexes) {
        Stream<Offer> offers = Stream.of(createOffer("home", 90), createOffer("rival", 70), createOffer("other", 95));
        var all = new BitSet();
        all.set(0, calledKw.length);
        var callable = (BitSet) all.clone();
        IntStream.of(excludedIndexes).forEach(callable::clear);
        var verifier = new DayVerifier(MarketDay.fromOffers(TERMS, offers), all, callable);
        var explainer = new DayExplainer(verifier, calledKw, SolverOptions.DEFAULT.withClock(() -> 0));
        return new DayAudit(verifier, calledKw).createFindings(explainer, "home");
    }

    private static Offer createOffer(String organizationId, long pricePerMwh) {
        var terms = PledgeTerms.newBuilder()
                .setResource(organizationId + ":plant")
                .setKw(150)
                .setMinKw(1)
                .setPricePerMwh(pricePerMwh);
        return Offer.newBuilder()
                .setName("p")
                .setProduct("shed")
                .setTerms(terms)
                .build();
    }
}
