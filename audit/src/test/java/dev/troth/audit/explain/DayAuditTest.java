package dev.troth.audit.explain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.day.DayVerifier;
import dev.troth.core.day.MarketDay;
import dev.troth.proto.DayFindings;
import dev.troth.proto.Intervals;
import dev.troth.proto.Offer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.solver.DayExplainer;
import dev.troth.solver.SolverOptions;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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
