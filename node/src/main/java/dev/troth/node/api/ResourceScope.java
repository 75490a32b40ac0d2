package dev.troth.node.api;

import dev.troth.core.view.StateQueries;
import dev.troth.proto.Caller;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Role;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/**
 * The resources whose pledges and effects a caller may see.
 *
 * @param resourceIds an agent's own resources, or null for every resource
 */
record ResourceScope(@Nullable NavigableSet<String> resourceIds) {
    static ResourceScope read(StateQueries queries, Caller caller) {
        boolean isAgent = caller.getRole() == Role.ROLE_AGENT;
        return new ResourceScope(isAgent ? queries.getResourceIdsOfAgent(caller.getSubject()) : null);
    }

    boolean contains(String resourceId) {
        return resourceIds == null || resourceIds.contains(resourceId);
    }

    /** {@code description} goes into the error, so it must not reveal what the caller may not see. */
    void require(String resourceId, String description) {
        if (!contains(resourceId)) {
            throw createDenial(description);
        }
    }

    static ApiException createDenial(String description) {
        return ApiErrors.createException(
                ErrorCode.ERROR_CODE_PERMISSION_DENIED, description + " does not belong to this agent");
    }
}
