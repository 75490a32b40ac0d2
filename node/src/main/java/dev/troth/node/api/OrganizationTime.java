package dev.troth.node.api;

import dev.troth.core.block.ChainState;
import dev.troth.node.replica.ReplicaService;
import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;

/**
 * The time by which the API answers: the later of a majority's clocks and the last certified block. It never falls back to
 * this replica's own clock. Block time alone would stand still in an idle organization. Thread-safe.
 */
final class OrganizationTime {
    private final ReplicaService replica;

    OrganizationTime(ReplicaService replica) {
        this.replica = replica;
    }

    /** It is false after a start until a majority's clocks have agreed, and then stays true. */
    boolean isKnown() {
        return replica.getTimeMillis().isPresent();
    }

    /** Throws {@link ApiException} unless {@link #isKnown}. */
    long getMillis() {
        if (!isKnown()) {
            throw new ApiException(createUnknownError());
        }
        return getLowerBoundMillis();
    }

    /** Returns {@link #getMillis} if it is known, and otherwise {@link #getBlockMillis}. */
    long getLowerBoundMillis() {
        return Math.max(replica.getTimeMillis().orElse(0), getBlockMillis());
    }

    /** Returns the time of the last certified block, or 0 before the first. */
    long getBlockMillis() {
        ChainState chain = replica.getHistory().getChainState();
        return chain == null ? 0 : chain.getTimeMillis();
    }

    ApiError createUnknownError() {
        return ApiErrors.create(
                ErrorCode.ERROR_CODE_UNAVAILABLE,
                "this replica does not know the time by a majority of the replicas' clocks yet; try another replica");
    }
}
