package dev.troth.core.validation;

import static dev.troth.core.validation.FieldChecks.checkId;
import static dev.troth.core.validation.FieldChecks.checkName;
import static dev.troth.core.validation.FieldChecks.checkNoUnknownField;
import static dev.troth.core.validation.FieldChecks.checkRange;

import com.google.protobuf.Message;
import dev.troth.proto.Condition;
import dev.troth.proto.ConditionThreshold;
import dev.troth.proto.ZoneTotal;
import java.util.List;

/** Checks the shape and the size of one condition tree. */
final class ConditionChecks {
    private int nodeCount;

    private ConditionChecks() {}

    static void checkCondition(Condition condition) throws InvalidFieldException {
        try {
            new ConditionChecks().checkNode(condition, 1);
        } catch (InvalidFieldException exception) {
            throw exception.prependPath("condition");
        }
    }

    private void checkNode(Condition condition, int depth) throws InvalidFieldException {
        if (depth > Limits.MAX_CONDITION_DEPTH) {
            throw new InvalidFieldException(
                    "", "is nested too deeply; the limit is " + Limits.MAX_CONDITION_DEPTH + " levels");
        }
        if (++nodeCount > Limits.MAX_CONDITION_NODES) {
            throw new InvalidFieldException(
                    "", "makes the condition too large; the limit is " + Limits.MAX_CONDITION_NODES + " nodes");
        }
        checkNoUnknownField("", condition);
        if (condition.getMinKw() != 0) {
            if (!condition.hasRequiresPledge() && !condition.hasRequiresResource()) {
                throw new InvalidFieldException(
                        "min_kw", "is allowed only beside requires_pledge or requires_resource");
            }
            checkRange("min_kw", condition.getMinKw(), 1, Limits.MAX_PLEDGE_KW);
        }
        switch (condition.getKindCase()) {
            case TOTAL_AT_LEAST_KW ->
                checkRange("total_at_least_kw", condition.getTotalAtLeastKw(), 1, Limits.MAX_TOTAL_KW);
            case ZONE_TOTAL_AT_LEAST -> {
                ZoneTotal zoneTotal = condition.getZoneTotalAtLeast();
                checkNoUnknownField("zone_total_at_least", zoneTotal);
                checkName("zone_total_at_least.zone", zoneTotal.getZone());
                checkRange("zone_total_at_least.kw", zoneTotal.getKw(), 1, Limits.MAX_TOTAL_KW);
            }
            case PARTICIPANTS_AT_LEAST ->
                checkRange(
                        "participants_at_least",
                        condition.getParticipantsAtLeast(),
                        1,
                        Limits.MAX_REQUIRED_PARTICIPANTS);
            case REQUIRES_PLEDGE -> checkId("requires_pledge", condition.getRequiresPledge());
            case REQUIRES_RESOURCE -> checkId("requires_resource", condition.getRequiresResource());
            case ALL_OF ->
                checkGate("all_of", condition.getAllOf(), condition.getAllOf().getConditionsList(), depth);
            case ANY_OF ->
                checkGate("any_of", condition.getAnyOf(), condition.getAnyOf().getConditionsList(), depth);
            case AT_LEAST -> {
                ConditionThreshold atLeast = condition.getAtLeast();
                checkGate("at_least", atLeast, atLeast.getConditionsList(), depth);
                checkRange("at_least.count", atLeast.getCount(), 1, atLeast.getConditionsCount());
            }
            case KIND_NOT_SET ->
                throw new InvalidFieldException(
                        "",
                        "must have one of total_at_least_kw, zone_total_at_least, participants_at_least,"
                                + " requires_pledge, requires_resource, all_of, any_of and at_least");
        }
    }

    private void checkGate(String field, Message gate, List<Condition> children, int depth)
            throws InvalidFieldException {
        checkNoUnknownField(field, gate);
        if (children.isEmpty()) {
            throw new InvalidFieldException(field + ".conditions", "must not be empty");
        }
        for (int index = 0; index < children.size(); index++) {
            try {
                checkNode(children.get(index), depth + 1);
            } catch (InvalidFieldException exception) {
                throw exception.prependPath(field + ".conditions[" + index + "]");
            }
        }
    }
}
