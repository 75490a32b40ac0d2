package dev.troth.core.clearing;

import dev.troth.proto.Condition;
import dev.troth.proto.PledgeTerms;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.List;

/** Finds the pledges that a condition names. */
public final class ConditionReferences {
    private ConditionReferences() {}

    /** Returns the names of the required pledges of the pledging organization. Requires validated {@code terms}. */
    public static List<String> listOwnPledgeNames(PledgeTerms terms) {
        Condition condition = terms.getCondition();
        if (!condition.hasRequiresPledge()
                && ConditionGraph.getChildren(condition).isEmpty()) {
            return List.of();
        }
        List<String> names = new ArrayList<>();
        collectNames(condition, Identifiers.getOrganizationId(terms.getResource()), names);
        return names;
    }

    /** Returns whether {@code condition} has a {@code min_kw}, which only some rules allow. */
    public static boolean hasAmount(Condition condition) {
        return condition.getMinKw() != 0
                || ConditionGraph.getChildren(condition).stream().anyMatch(ConditionReferences::hasAmount);
    }

    private static void collectNames(Condition condition, String organizationId, List<String> names) {
        if (condition.hasRequiresPledge()
                && Identifiers.getOrganizationId(condition.getRequiresPledge()).equals(organizationId)) {
            names.add(Identifiers.getName(condition.getRequiresPledge()));
        }
        for (Condition child : ConditionGraph.getChildren(condition)) {
            collectNames(child, organizationId, names);
        }
    }
}
