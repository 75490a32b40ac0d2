package dev.troth.node.api;

import dev.troth.node.replica.ReplicaService;
import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.Identifiers;

/** The errors for a round that this organization does not know. Only the round's home knows that it does not exist. */
final class UnknownRounds {
    private UnknownRounds() {}

    static ApiError createError(ReplicaService replica, String roundId) {
        String organizationId = replica.getOrganizationId();
        ApiError error = ApiErrors.create(
                ErrorCode.ERROR_CODE_UNKNOWN_ROUND, "round_id " + roundId + " is unknown to " + organizationId);
        String homeId = Identifiers.getOrganizationId(roundId);
        if (!homeId.equals(organizationId) && replica.isRetired(homeId)) {
            return error.toBuilder()
                    .setMessage(error.getMessage() + ", and its home, " + homeId + ", is retired")
                    .build();
        }
        if (homeId.equals(organizationId)) {
            return error;
        }
        if (replica.getStatus().getPeersList().stream()
                .noneMatch(peer -> peer.getOrganizationId().equals(homeId))) {
            return Futures.makeRetryable(
                    error,
                    organizationId + " has not admitted its home, " + homeId + " (see 'troth organization admit')");
        }
        return Futures.makeRetryable(
                error,
                "its announcement by " + homeId + " is late, or is deferred because " + organizationId
                        + " is full (see unannounced_organizations in the home's view), or it does not exist, or its audience lacks "
                        + organizationId);
    }
}
