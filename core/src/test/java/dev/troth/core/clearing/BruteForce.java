package dev.troth.core.clearing;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Condition;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ZoneTotal;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Evaluates conditions directly from their definition, and solves by trying every subset. */
public record BruteForce(List<Candidate> pledges, Rules rules, boolean capped, IntToLongFunction calledKw) {
    BruteForce(List<Candidate> pledges, Rules rules, boolean capped) {
        this(pledges, rules, capped, index -> pledges.get(index).terms().getKw());
    }

    /** Returns the union of the consistent subsets of {@code candidates}. */
    BitSet solve(BitSet candidates) {
        var union = new BitSet();
        for (long bits = 0; bits < 1L << pledges.size(); bits++) {
            BitSet subset = BitSet.valueOf(new long[] {bits});
            if (subset.stream().allMatch(candidates::get) && isConsistent(subset)) {
                union.or(subset);
            }
        }
        return union;
    }

    /** Equals {@link #solve}, in polynomial time. */
    public BitSet removeFalseConditions(BitSet candidates) {
        var members = (BitSet) candidates.clone();
        while (!isConsistent(members)) {
            members.clear(members.stream()
                    .filter(index -> !isSatisfied(index, members))
                    .findFirst()
                    .orElseThrow());
        }
        return members;
    }

    boolean isConsistent(BitSet members) {
        return members.stream().allMatch(index -> isSatisfied(index, members));
    }

    long getTotalKw(BitSet members) {
        return sumKw(members, _ -> true);
    }

    private boolean isSatisfied(int index, BitSet members) {
        PledgeTerms terms = pledges.get(index).terms();
        return !terms.hasCondition() || isTrue(terms.getCondition(), members);
    }

    private boolean isTrue(Condition condition, BitSet members) {
        return switch (condition.getKindCase()) {
            case TOTAL_AT_LEAST_KW -> getTotalKw(members) >= condition.getTotalAtLeastKw();
            case ZONE_TOTAL_AT_LEAST -> {
                ZoneTotal required = condition.getZoneTotalAtLeast();
                yield sumKw(members, pledge -> pledge.zone().equals(required.getZone())) >= required.getKw();
            }
            case PARTICIPANTS_AT_LEAST ->
                listResources(members).distinct().count() >= condition.getParticipantsAtLeast();
            case REQUIRES_PLEDGE -> {
                String id = followReplacements(condition.getRequiresPledge());
                yield members.stream()
                        .anyMatch(index -> pledges.get(index).id().equals(id)
                                && calledKw.applyAsLong(index) >= getRequiredKw(condition));
            }
            case REQUIRES_RESOURCE ->
                members.stream()
                                .filter(index -> pledges.get(index)
                                        .terms()
                                        .getResource()
                                        .equals(condition.getRequiresResource()))
                                .mapToLong(calledKw)
                                .sum()
                        >= Math.max(1, condition.getMinKw());
            case ALL_OF -> condition.getAllOf().getConditionsList().stream().allMatch(child -> isTrue(child, members));
            case ANY_OF -> condition.getAnyOf().getConditionsList().stream().anyMatch(child -> isTrue(child, members));
            case AT_LEAST ->
                condition.getAtLeast().getConditionsList().stream()
                                .filter(child -> isTrue(child, members))
                                .count()
                        >= condition.getAtLeast().getCount();
            case KIND_NOT_SET -> throw new IllegalArgumentException("the condition has no kind");
        };
    }

    private long getRequiredKw(Condition condition) {
        if (condition.getMinKw() != 0 || !rules.has(Feature.CONDITION_AMOUNTS)) {
            return condition.getMinKw();
        }
        return pledges.stream()
                .filter(pledge -> pledge.id().equals(condition.getRequiresPledge()))
                .map(Candidate::terms)
                .mapToLong(named -> capped && named.getMinKw() != 0 ? named.getMinKw() : named.getKw())
                .sum();
    }

    private String followReplacements(String id) {
        return pledges.stream()
                .filter(pledge -> pledge.terms().getReplaces().equals(id))
                .findFirst()
                .map(replacement -> followReplacements(replacement.id()))
                .orElse(id);
    }

    private Stream<String> listResources(BitSet members) {
        return members.stream().mapToObj(index -> pledges.get(index).terms().getResource());
    }

    private long sumKw(BitSet members, Predicate<Candidate> filter) {
        return members.stream()
                .filter(index -> pledges.get(index).product().equals("shed") && filter.test(pledges.get(index)))
                .mapToLong(calledKw)
                .sum();
    }
}
