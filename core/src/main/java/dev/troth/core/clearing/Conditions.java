package dev.troth.core.clearing;

import dev.troth.core.validation.RoundOptions;
import dev.troth.ledger.InvariantViolation;
import dev.troth.proto.Condition;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.Mutation;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Operations on the tree of one validated condition. */
public final class Conditions {
    private Conditions() {}

    /** Returns the children of a gate, or an empty list for a leaf. */
    public static List<Condition> getChildren(Condition condition) {
        return switch (condition.getKindCase()) {
            case ALL_OF -> condition.getAllOf().getConditionsList();
            case ANY_OF -> condition.getAnyOf().getConditionsList();
            case AT_LEAST -> condition.getAtLeast().getConditionsList();
            default -> List.of();
        };
    }

    /**
     * Returns the value that a leaf needs, or the number of true children that a gate needs. Returns 0 for a required
     * pledge without {@code min_kw}, whose default follows from {@link #getDefaultRequiredKw}.
     */
    public static long getThreshold(Condition condition) {
        return switch (condition.getKindCase()) {
            case TOTAL_AT_LEAST_KW -> condition.getTotalAtLeastKw();
            case ZONE_TOTAL_AT_LEAST -> condition.getZoneTotalAtLeast().getKw();
            case PARTICIPANTS_AT_LEAST -> condition.getParticipantsAtLeast();
            case REQUIRES_PLEDGE -> condition.getMinKw();
            case REQUIRES_RESOURCE -> Math.max(condition.getMinKw(), 1);
            case ANY_OF -> 1;
            case ALL_OF -> condition.getAllOf().getConditionsCount();
            case AT_LEAST -> condition.getAtLeast().getCount();
            case KIND_NOT_SET -> throw new InvariantViolation("a condition without a kind passed validation");
        };
    }

    /** Returns the least that {@code round} could call a pledge for. A condition that names it requires this much. */
    public static long getDefaultRequiredKw(RoundTerms round, PledgeTerms pledge) {
        if (Mutation.REQUIRED_AMOUNT_IGNORED.isActive()) {
            return 1;
        }
        return !RoundOptions.hasSurplus(round) || pledge.getMinKw() == 0 ? pledge.getKw() : pledge.getMinKw();
    }

    /** Returns the first false leaf that makes {@code condition} false, or null if it is true. */
    public static @Nullable Condition findFalseLeaf(Condition condition, Predicate<Condition> isTrueLeaf) {
        List<Condition> children = getChildren(condition);
        if (children.isEmpty()) {
            return isTrueLeaf.test(condition) ? null : condition;
        }
        Condition firstFalseLeaf = null;
        int trueCount = 0;
        for (Condition child : children) {
            Condition falseLeaf = findFalseLeaf(child, isTrueLeaf);
            if (falseLeaf == null) {
                trueCount++;
            } else if (firstFalseLeaf == null) {
                firstFalseLeaf = falseLeaf;
            }
        }
        return trueCount >= getThreshold(condition) ? null : firstFalseLeaf;
    }

    /** Returns the first leaf that passes {@code predicate}, or null. */
    public static @Nullable Condition findLeaf(Condition condition, Predicate<Condition> predicate) {
        List<Condition> children = getChildren(condition);
        if (children.isEmpty()) {
            return predicate.test(condition) ? condition : null;
        }
        for (Condition child : children) {
            Condition leaf = findLeaf(child, predicate);
            if (leaf != null) {
                return leaf;
            }
        }
        return null;
    }
}
