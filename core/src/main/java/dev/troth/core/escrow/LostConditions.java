package dev.troth.core.escrow;

import dev.troth.core.clearing.Candidate;
import dev.troth.core.clearing.ConditionReferences;
import dev.troth.core.clearing.Conditions;
import dev.troth.core.clearing.Selection;
import dev.troth.core.clearing.Solver;
import dev.troth.proto.Condition;
import dev.troth.proto.PledgeTerms;
import dev.troth.protocol.Identifiers;
import java.util.AbstractList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * Finds the committed pledges whose conditions this organization's own declines have made false, before the home's Notice
 * says so. It assumes that every other organization delivers, so that Notice names each of them too.
 *
 * @param indexes the lost pledges, by {@link OwnPledge#getIndex}
 * @param maxRemainingKw the most of the round's committed kW that can still hold
 */
record LostConditions(BitSet indexes, long maxRemainingKw) {
    /** A pledge counts itself, so this always holds. */
    private static final Condition TRUE_LEAF =
            Condition.newBuilder().setParticipantsAtLeast(1).build();

    /**
     * Parses no condition unless a committed pledge is declined.
     *
     * @param accepted every accepted pledge of this organization, in the order of acceptance
     * @param committedKw the amount of each, by its position in {@code accepted}
     * @param totalKw the outcome's committed kW
     */
    static LostConditions findLost(
            Participation round, List<OwnPledge> accepted, IntToLongFunction committedKw, long totalKw) {
        BitSet delivering = new BitSet();
        boolean hasDecline = false;
        long ownKw = 0;
        for (int position = 0; position < accepted.size(); position++) {
            OwnPledge pledge = accepted.get(position);
            if (committedKw.applyAsLong(position) > 0) {
                hasDecline |= pledge.isDeclined();
                delivering.set(position, !pledge.isDeclined() && !pledge.hasLostCondition());
                ownKw += pledge.getCountedKw() > 0 ? committedKw.applyAsLong(position) : 0;
            }
        }
        BitSet lost = new BitSet();
        if (!hasDecline) {
            return new LostConditions(lost, totalKw);
        }
        int othersPosition = accepted.size();
        long othersKw = Math.max(0, totalKw - ownKw);
        delivering.set(othersPosition);
        Selection selection = Solver.compile(round.getTerms(), round.getRules(), viewCandidates(round, accepted))
                .restoreSelection(
                        othersPosition + 1,
                        position -> position == othersPosition ? othersKw : committedKw.applyAsLong(position));
        BitSet holding = selection.solve(delivering);
        delivering.andNot(holding);
        delivering.clear(othersPosition);
        delivering.stream().forEach(position -> lost.set(accepted.get(position).getIndex()));
        return new LostConditions(lost, selection.getTotalKw(holding));
    }

    /** The last candidate stands for all pledges of other organizations. */
    private static List<Candidate> viewCandidates(Participation round, List<OwnPledge> accepted) {
        return new AbstractList<>() {
            @Override
            public Candidate get(int position) {
                if (position == accepted.size()) {
                    return new Candidate("", PledgeTerms.getDefaultInstance(), round.getProduct(), "");
                }
                OwnPledge pledge = accepted.get(position);
                PledgeTerms.Builder terms = pledge.getTerms().toBuilder();
                if (terms.hasCondition()) {
                    terms.setCondition(
                            relaxCondition(terms.getCondition(), Identifiers.getOrganizationId(pledge.getId())));
                }
                return new Candidate(
                        pledge.getId(), terms.build(), pledge.getCountedKw() > 0 ? round.getProduct() : "", "");
            }

            @Override
            public int size() {
                return accepted.size() + 1;
            }
        };
    }

    /** Replaces each leaf that {@code organizationId} cannot evaluate with one that the leaf implies. */
    private static Condition relaxCondition(Condition condition, String organizationId) {
        Condition.Builder relaxed = Condition.newBuilder();
        return switch (condition.getKindCase()) {
            case ALL_OF, ANY_OF, AT_LEAST -> {
                relaxed.getAtLeastBuilder().setCount((int) Conditions.getThreshold(condition));
                Conditions.getChildren(condition)
                        .forEach(child ->
                                relaxed.getAtLeastBuilder().addConditions(relaxCondition(child, organizationId)));
                yield relaxed.build();
            }
            case TOTAL_AT_LEAST_KW -> condition;
            case ZONE_TOTAL_AT_LEAST ->
                relaxed.setTotalAtLeastKw(Conditions.getThreshold(condition)).build();
            case REQUIRES_PLEDGE, REQUIRES_RESOURCE ->
                Identifiers.getOrganizationId(ConditionReferences.getReferencedId(condition))
                                .equals(organizationId)
                        ? condition
                        : TRUE_LEAF;
            case PARTICIPANTS_AT_LEAST, KIND_NOT_SET -> TRUE_LEAF;
        };
    }
}
