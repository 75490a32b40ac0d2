package dev.troth.core.clearing;

import dev.troth.proto.Condition;
import dev.troth.proto.PledgeTerms;
import dev.troth.protocol.Identifiers;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Finds the pledges that a condition names. */
public final class ConditionReferences {
    private ConditionReferences() {}

    /** Returns the distinct names of the required pledges of the pledging organization. Requires validated {@code terms}. */
    public static List<String> listOwnPledgeNames(PledgeTerms terms) {
        Condition condition = terms.getCondition();
        if (!condition.hasRequiresPledge() && Conditions.getChildren(condition).isEmpty()) {
            return List.of();
        }
        Set<String> names = new LinkedHashSet<>();
        collectNames(condition, Identifiers.getOrganizationId(terms.getResource()), names);
        return List.copyOf(names);
    }

    /** Returns the id of the pledge or resource that {@code leaf} requires, or an empty string. */
    public static String getReferencedId(Condition leaf) {
        return leaf.hasRequiresPledge() ? leaf.getRequiresPledge() : leaf.getRequiresResource();
    }

    /** Returns whether {@code condition} has a {@code min_kw}, which only some rules allow. */
    public static boolean hasAmount(Condition condition) {
        return Conditions.findLeaf(condition, leaf -> leaf.getMinKw() != 0) != null;
    }

    private static void collectNames(Condition condition, String organizationId, Set<String> names) {
        if (condition.hasRequiresPledge()
                && Identifiers.getOrganizationId(condition.getRequiresPledge()).equals(organizationId)) {
            names.add(Identifiers.getName(condition.getRequiresPledge()));
        }
        for (Condition child : Conditions.getChildren(condition)) {
            collectNames(child, organizationId, names);
        }
    }
}
