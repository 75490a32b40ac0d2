package dev.troth.core.clearing;

import dev.troth.proto.Condition;
import dev.troth.proto.PledgeTerms;
import java.util.BitSet;

/** Says why a pledge cannot join a solved set. The text is logged, so it is part of the rules. Not thread-safe. */
public final class Explainer {
    private final ConditionGraph graph;
    private final FixedPoint members;

    Explainer(ConditionGraph graph, BitSet members) {
        this.graph = graph;
        this.members = new FixedPoint(graph, members, graph::getPledgedKw);
    }

    /**
     * Names the first false leaf that makes the pledge's condition false when the pledge is added to the set. Returns an
     * empty string if the condition would be true, which cannot happen for a candidate that the solver removed.
     */
    public String explainUnmet(int index) {
        PledgeTerms terms = graph.getTerms(index);
        if (!terms.hasCondition()) {
            return "";
        }
        members.setSavepoint();
        members.addKw(index, graph.getPledgedKw(index) - members.getCalledKw(index));
        Condition leaf = Conditions.findFalseLeaf(
                terms.getCondition(), candidate -> getValue(candidate) >= graph.getThreshold(candidate));
        String reason = leaf == null ? "" : describeLeaf(leaf, getValue(leaf), graph.getThreshold(leaf));
        members.rollBack();
        return reason;
    }

    private long getValue(Condition leaf) {
        return members.getCounterValue(graph.getCounter(leaf));
    }

    /** Describes a leaf whose {@code value} is below its {@code threshold}. */
    public static String describeLeaf(Condition leaf, long value, long threshold) {
        String comparison = ": " + value + " of " + threshold;
        // It omits the amount that does hold, which is another agent's.
        String amount = threshold > 1 ? " with " + threshold + " kW" : "";
        return switch (leaf.getKindCase()) {
            case TOTAL_AT_LEAST_KW -> "total_at_least_kw" + comparison + " kW";
            case ZONE_TOTAL_AT_LEAST ->
                "zone_total_at_least" + comparison + " kW in "
                        + leaf.getZoneTotalAtLeast().getZone();
            case PARTICIPANTS_AT_LEAST -> "participants_at_least" + comparison + " resources";
            case REQUIRES_PLEDGE -> "requires_pledge: " + leaf.getRequiresPledge() + " does not hold" + amount;
            case REQUIRES_RESOURCE ->
                "requires_resource: no pledge on " + leaf.getRequiresResource() + " holds" + amount;
            case ALL_OF, ANY_OF, AT_LEAST, KIND_NOT_SET ->
                throw new IllegalArgumentException(leaf.getKindCase() + " is not a leaf");
        };
    }
}
