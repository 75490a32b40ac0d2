package dev.troth.core.clearing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StandbyOrderTest {
    private static final int COMMITTED_COUNT = 2;

    @Test
    void restoresAsMuchWithinTheMaximumAsAnExhaustiveSearch() {
        for (int seed = 0; seed < 3_000; seed++) {
            var random = new SplittableRandom(seed);
            int pledgeCount = COMMITTED_COUNT + random.nextInt(1, 6);
            List<Candidate> pledges = IntStream.range(0, pledgeCount)
                    .mapToObj(index -> drawPledge(random, index, pledgeCount))
                    .toList();
            long targetKw = random.nextInt(18, 26);
            RoundTerms terms = RoundTerms.newBuilder()
                    .setTargetKw(targetKw)
                    .setMaxKw(targetKw + random.nextInt(2))
                    .build();
            Solver solver = Solver.compile(terms, Rules.NEWEST, pledges);
            Selection committed = solver.restoreSelection(
                    pledgeCount, index -> index < COMMITTED_COUNT ? solver.getPledgedKw(index) : 0);
            BitSet live = committed.getMembers();
            int[] order = IntStream.range(COMMITTED_COUNT, pledgeCount).toArray();
            StandbyOrder standby = solver.createStandbyOrder();

            long remainingKw = standby.computeRemainingKw(
                    committed, live, standby.selectCall(committed, live, live, order, List.of(), terms));

            long attainableKw = listCalls(pledges).stream()
                    .mapToLong(call -> standby.computeRemainingKw(committed, live, call))
                    .filter(kw -> kw <= terms.getMaxKw())
                    .max()
                    .orElseThrow();
            assertThat(remainingKw).as("seed=%d", seed).isBetween(Math.min(attainableKw, targetKw), terms.getMaxKw());
        }
    }

    /** The last pledge alone restores the target. */
    @Test
    void onlyVersion4MissesAFitThatOmitsNineCheaperPledges() {
        List<Candidate> pledges = IntStream.range(0, 10)
                .mapToObj(index -> new Candidate(
                        "a:pledge" + index,
                        PledgeTerms.newBuilder()
                                .setResource("a:plant")
                                .setKw(index < 9 ? 90 : 400)
                                .build(),
                        "shed",
                        ""))
                .toList();
        RoundTerms terms =
                RoundTerms.newBuilder().setTargetKw(400).setMaxKw(400).build();
        Solver solver = Solver.compile(terms, Rules.NEWEST, pledges);
        Selection committed = solver.restoreSelection(pledges.size(), _ -> 0);
        int[] order = IntStream.range(0, pledges.size()).toArray();

        Map<Integer, Long> call =
                solver.createStandbyOrder().selectCall(committed, new BitSet(), new BitSet(), order, List.of(), terms);

        assertThat(call.values()).containsExactly(90L, 90L, 90L, 90L);
        assertThat(solver.createStandbySelection(committed, new BitSet(), new BitSet(), List.of())
                        .selectCall(order))
                .isEqualTo(Map.of(9, 400L));
    }

    private static Candidate drawPledge(SplittableRandom random, int index, int pledgeCount) {
        PledgeTerms.Builder terms =
                PledgeTerms.newBuilder().setResource("a:plant" + index).setKw(random.nextInt(3, 10));
        if (random.nextInt(3) == 0) {
            terms.setMinKw(terms.getKw() - 2);
        }
        if (random.nextInt(3) == 0) {
            terms.getConditionBuilder().setRequiresResource("a:plant" + random.nextInt(pledgeCount));
        }
        return new Candidate("a:pledge" + index, terms.build(), "shed", "");
    }

    private static List<Map<Integer, Long>> listCalls(List<Candidate> pledges) {
        List<Map<Integer, Long>> calls = new ArrayList<>(List.of(Map.of()));
        for (int index = COMMITTED_COUNT; index < pledges.size(); index++) {
            PledgeTerms terms = pledges.get(index).terms();
            for (Map<Integer, Long> call : List.copyOf(calls)) {
                for (long kw = terms.getMinKw() == 0 ? terms.getKw() : terms.getMinKw(); kw <= terms.getKw(); kw++) {
                    calls.add(new HashMap<>(call));
                    calls.getLast().put(index, kw);
                }
            }
        }
        return calls;
    }
}
