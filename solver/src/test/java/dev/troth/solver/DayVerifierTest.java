package dev.troth.solver;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import dev.troth.core.day.DayVerifier;
import dev.troth.core.day.Multipliers;
import dev.troth.core.day.Verdict;
import dev.troth.proto.DayProposal;
import dev.troth.proto.DayResult;
import dev.troth.proto.GapShare;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DayVerifierTest {
    private static DayBuilder createDay() {
        var day = new DayBuilder(100);
        day.addZoneLimit("north", 100);
        day.addPledge("a:home", 0, 1, 100, 30).setMinKw(10).setGroup(1, 1_000);
        day.addPledge("b:rival", 0, 1, 100, 20)
                .requirePledge(day.addPledge("b:line", 0, 1, 1, 0).setProduct("line"));
        return day;
    }

    private static DayProposal.Builder createProposal(DayVerifier verifier, long intervalPrice, long... calledKw) {
        Multipliers multipliers = Multipliers.createZero(verifier.getDay(), 1);
        Arrays.fill(multipliers.intervals(), intervalPrice);
        return DayProposal.newBuilder()
                .setCandidatesHash(verifier.hashCandidates())
                .setPrices(multipliers.encode())
                .addAllCalledKw(Longs.asList(calledKw));
    }

    private static void assertRejected(String reason, Consumer<DayProposal.Builder> change) {
        DayVerifier verifier = createDay().buildVerifier();
        DayProposal.Builder proposal = createProposal(verifier, 20, 100, 0, 0);
        change.accept(proposal);
        assertThat(verifier.verifyProposal(proposal.build()))
                .isInstanceOfSatisfying(
                        Verdict.Rejected.class,
                        rejected -> assertThat(rejected.reason()).contains(reason));
    }

    @Test
    void excludingACheaperRivalWidensTheGap() {
        DayBuilder day = createDay();
        day.pledges.get(1).callable = false;
        DayVerifier verifier = day.buildVerifier();
        DayResult expected = DayResult.newBuilder()
                .setCost("3000")
                .setLowerBound("2000")
                .addGapShares(GapShare.newBuilder().setOrganization("a").setCost("500"))
                .addGapShares(GapShare.newBuilder().setOrganization("b").setCost("500"))
                .addCommittedKw(100)
                .build();
        assertThat(verifier.verifyProposal(
                        createProposal(verifier, 25, 100, 0, 0).build()))
                .isEqualTo(new Verdict.Valid(expected));
        assertRejected("candidates_hash", proposal -> proposal.setCandidatesHash(verifier.hashCandidates()));
    }

    @Test
    void rejectsMalformedProposals() {
        assertRejected("called_kw must have 3", proposal -> proposal.addCalledKw(0));
        for (long kw : new long[] {Long.MIN_VALUE, -1, 9, 101, Long.MAX_VALUE}) {
            assertRejected("outside min_kw=10 to kw=100", proposal -> proposal.setCalledKw(0, kw));
        }
        for (long price : new long[] {Long.MIN_VALUE, -1, Multipliers.MAX_PRICE + 1}) {
            assertRejected("bid_weight", proposal -> proposal.getPricesBuilder().setBidWeight(price));
            assertRejected(
                    "zone_prices", proposal -> proposal.getPricesBuilder().setZonePrices(0, price));
            assertRejected(
                    "energy_prices", proposal -> proposal.getPricesBuilder().setEnergyPrices(0, price));
            assertRejected(
                    "link_prices", proposal -> proposal.getPricesBuilder().setLinkPrices(0, price));
        }
        assertRejected(
                "interval_prices", proposal -> proposal.getPricesBuilder().setIntervalPrices(0, Long.MIN_VALUE));
        assertRejected("interval_prices must have 1", DayProposal.Builder::clearPrices);
        assertRejected(
                "positive bound",
                proposal -> proposal.clearCalledKw().getPricesBuilder().setBidWeight(0));
    }

    /** Every term of a reduced cost is at its limit and has the same sign. */
    @Test
    void boundIsExactAtTheLimits() {
        long maxKw = 1_000_000_000;
        var day = new DayBuilder(new long[1_000]);
        IntStream.range(0, 64).forEach(limit -> day.addLineLimit("zone-" + limit, "a:line"));
        IntStream.range(0, 50).forEach(_ -> day.addPledge("a:line", 0, 1_000, maxKw, -1_000_000_000_000L));
        DayVerifier verifier = day.buildVerifier();
        Multipliers multipliers = Multipliers.createZero(verifier.getDay(), 100);
        Arrays.fill(multipliers.intervals(), Multipliers.MAX_PRICE);
        Arrays.fill(multipliers.zones(), Multipliers.MAX_PRICE);
        long[] calledKw = new long[50];
        Arrays.fill(calledKw, maxKw);
        Verdict verdict = verifier.verifyProposal(createProposal(verifier, 0, calledKw)
                .setPrices(multipliers.encode())
                .build());
        BigInteger cost = BigInteger.TEN.pow(24).multiply(BigInteger.valueOf(-50));
        assertThat(((Verdict.Valid) verdict).result().getCost()).isEqualTo(cost.toString());
        assertThat(((Verdict.Valid) verdict).result().getLowerBound())
                .isEqualTo(cost.multiply(BigInteger.valueOf(66)).toString());
    }
}
