package dev.troth.core.escrow;

import dev.troth.core.clearing.ConditionReferences;
import dev.troth.core.clearing.Conditions;
import dev.troth.core.escrow.page.PledgeField;
import dev.troth.proto.Condition;
import dev.troth.proto.PledgeTerms;
import dev.troth.protocol.Identifiers;
import java.util.function.IntPredicate;

/**
 * Summarizes a new pledge's condition, so that {@link OutcomeContradictions} need not parse it. A hint only ever shows that
 * no leaf is contradicted, so a replica without it gets the same result.
 */
final class ConditionHints {
    private static final long NONE = 0;

    /** A total at the target contradicts no leaf. */
    private static final long NEEDS_TARGET = 1;

    /** Plus the number of the one own resource that must also have a commitment. */
    private static final long NEEDS_RESOURCE = 2;

    private ConditionHints() {}

    static void storeHint(OwnPledge pledge, PledgeTerms terms, long targetKw, Resources resources) {
        long hint = terms.hasCondition()
                ? computeHint(
                        terms.getCondition(),
                        Identifiers.getOrganizationId(pledge.getResourceId()),
                        targetKw,
                        resources)
                : NEEDS_TARGET;
        pledge.page.setUnstored(pledge.slot, PledgeField.CONDITION_HINT, hint);
    }

    /** Requires an outcome that meets its target. */
    static boolean isUncontradicted(OwnPledge pledge, IntPredicate isCommittedResource) {
        long hint = pledge.get(PledgeField.CONDITION_HINT);
        return hint == NEEDS_TARGET || (hint != NONE && isCommittedResource.test((int) (hint - NEEDS_RESOURCE)));
    }

    private static long computeHint(Condition condition, String organizationId, long targetKw, Resources resources) {
        if (condition.hasTotalAtLeastKw() || condition.hasZoneTotalAtLeast()) {
            return Conditions.getThreshold(condition) <= targetKw ? NEEDS_TARGET : NONE;
        }
        String id = ConditionReferences.getReferencedId(condition);
        if (!id.isEmpty() && Identifiers.getOrganizationId(id).equals(organizationId)) {
            ResourceActor resource = condition.hasRequiresResource() && Conditions.getThreshold(condition) == 1
                    ? resources.find(id)
                    : null;
            return resource == null ? NONE : NEEDS_RESOURCE + resource.getNumber();
        }
        long hint = NEEDS_TARGET;
        for (Condition child : Conditions.getChildren(condition)) {
            long childHint = computeHint(child, organizationId, targetKw, resources);
            if (childHint == NONE || (hint != NEEDS_TARGET && childHint != NEEDS_TARGET)) {
                return NONE;
            }
            hint = Math.max(hint, childHint);
        }
        return hint;
    }
}
