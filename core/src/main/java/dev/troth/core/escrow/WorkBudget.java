package dev.troth.core.escrow;

import static dev.troth.proto.ErrorCode.ERROR_CODE_OVERLOADED;

import dev.troth.proto.ApiError;
import dev.troth.protocol.ApiErrors;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the work of one block's commands whose cost depends on a resource's state, and not on their own size. A unit is
 * about a microsecond. Work is counted from the windows, steps, budgets and pledges that a command may visit, so it is
 * the same on every replica.
 */
final class WorkBudget {
    /** What each command may take without a charge, so one resource's load cannot stop pledges on the others. */
    private static final long FREE_WORK = 16;

    private long remainingWork;

    WorkBudget(long work) {
        remainingWork = work;
    }

    /**
     * Charges a command, or returns why it has to wait for another block.
     *
     * @param estimator returns the command's work. It may stop counting at any value above its argument
     */
    @Nullable
    ApiError chargeCommand(ResourceActor resource, LongUnaryOperator estimator) {
        long work = estimator.applyAsLong(Math.max(0, remainingWork) + FREE_WORK);
        if (work <= FREE_WORK) {
            return null;
        }
        if (remainingWork <= 0) {
            return ApiErrors.create(
                    ERROR_CODE_OVERLOADED,
                    "resource " + resource.getId() + " has many windows, steps or shared pledges to check, and this"
                            + " block has reached its limit on such work");
        }
        remainingWork -= work - FREE_WORK;
        return null;
    }
}
