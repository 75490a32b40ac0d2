package dev.troth.node.api;

import dev.troth.core.block.ChainState;
import dev.troth.core.rules.Feature;
import dev.troth.node.replica.ReplicaService;
import dev.troth.proto.ApiError;
import dev.troth.proto.Command;
import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A command or a field that a block of an earlier rules version would ignore.
 *
 * @param subject names it in an error message
 */
record FeatureRequirement(String subject, Feature feature) {
    /** Returns what a response to an effect or a delivery report needs and the organization lacks, or null. */
    static @Nullable FeatureRequirement findUnmet(ReplicaService replica, Command command) {
        FeatureRequirement requirement = null;
        if (command.hasReportDelivery()) {
            requirement = new FeatureRequirement("a delivery report", Feature.CONTINGENCIES);
        } else if (command.getRespondToEffect().getValidForMillis() != 0) {
            requirement = new FeatureRequirement("valid_for", Feature.ACKNOWLEDGEMENT_EXPIRY);
        } else if (!command.getRespondToEffect().getInstance().isEmpty()) {
            requirement = new FeatureRequirement("instance", Feature.CONTINGENCIES);
        }
        return requirement != null && requirement.isUnmet(replica) ? requirement : null;
    }

    boolean isUnmet(ReplicaService replica) {
        ChainState chain = replica.getHistory().getChainState();
        return chain != null && !chain.getRules().has(feature);
    }

    /** Definite only after a linearizable read, because this replica may lag behind the activation. */
    ApiError createRefusal() {
        return ApiErrors.create(
                ErrorCode.ERROR_CODE_INVALID_ARGUMENT,
                subject + " needs rules version " + feature.getFirstVersion()
                        + "; this organization has not activated that version yet");
    }

    <T> CompletableFuture<T> refuseAfterRead(ReplicaService replica) {
        return replica.read(false, _ -> true)
                .thenCompose(_ -> CompletableFuture.failedFuture(
                        isUnmet(replica)
                                ? new ApiException(createRefusal())
                                : ApiErrors.createException(
                                        ErrorCode.ERROR_CODE_UNAVAILABLE,
                                        "rules version " + feature.getFirstVersion()
                                                + " became active during the request")));
    }
}
