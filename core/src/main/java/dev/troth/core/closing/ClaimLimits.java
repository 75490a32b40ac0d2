package dev.troth.core.closing;

import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * What the dispositions of an outcome read of each claim.
 *
 * @param selectableKw the limit of a finalization's selection. A pledge beyond it is UNCONFIRMED
 * @param attainableKw a pledge beyond it is CAPACITY_TAKEN
 */
record ClaimLimits(
        ToLongFunction<Claim> selectableKw,
        ToLongFunction<Claim> attainableKw,
        Function<Claim, List<String>> takerIds) {
    /** Those of a round before rules version 6. */
    static final ClaimLimits REPORTED = new ClaimLimits(Claim::getGrantedKw, Claim::getAttainableKw, Claim::getTakenBy);
}
