package dev.troth.core.clearing;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Condition;
import dev.troth.proto.ConditionList;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Builds pledges and conditions. The pledge at index N has the id {@code org:pN}. */
final class TestPledges {
    private TestPledges() {}

    static String formatId(int index) {
        return "org:p" + index;
    }

    static PledgeTerms.Builder offerKw(long kw) {
        return PledgeTerms.newBuilder().setResource("org:resource").setKw(kw);
    }

    static List<Candidate> listPledges(PledgeTerms.Builder... terms) {
        return listPledges(terms.length, index -> terms[index]);
    }

    static List<Candidate> listPledges(int count, IntFunction<PledgeTerms.Builder> terms) {
        return IntStream.range(0, count)
                .mapToObj(index ->
                        new Candidate(formatId(index), terms.apply(index).build(), "shed", ""))
                .toList();
    }

    static Solver compileCapped(List<Candidate> pledges, long targetKw, long capKw) {
        return Solver.compile(
                RoundTerms.newBuilder().setTargetKw(targetKw).setCapKw(capKw).build(), Rules.VERSION_1, pledges);
    }

    /** Runs the cap rule of {@code rules}, with every pledge confirmed. */
    static Selection applyCap(Solver solver, BitSet holding, Rules rules) {
        if (!rules.has(Feature.MERIT_ORDER_SEARCH)) {
            return solver.select(holding, holding, rules);
        }
        MeritSelection merit = solver.createMeritSelection(holding, List.of(), holding, holding);
        return merit.trimToCap(holding, merit.findCheapest());
    }

    static BitSet selectAll(int count) {
        var all = new BitSet();
        all.set(0, count);
        return all;
    }

    static BitSet selectIndexes(int... indexes) {
        var selected = new BitSet();
        Arrays.stream(indexes).forEach(selected::set);
        return selected;
    }

    static Condition requireTotal(long kw) {
        return Condition.newBuilder().setTotalAtLeastKw(kw).build();
    }

    static Condition requirePledge(int index) {
        return Condition.newBuilder().setRequiresPledge(formatId(index)).build();
    }

    static Condition requireAll(List<Condition> conditions) {
        return Condition.newBuilder()
                .setAllOf(ConditionList.newBuilder().addAllConditions(conditions))
                .build();
    }

    static Condition requireAny(List<Condition> conditions) {
        return Condition.newBuilder()
                .setAnyOf(ConditionList.newBuilder().addAllConditions(conditions))
                .build();
    }
}
