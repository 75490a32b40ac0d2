package dev.troth.core.registry;

import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;

import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.Streams;
import dev.troth.core.organization.OrganizationHost;
import dev.troth.core.rules.Feature;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.MemberProgress;
import dev.troth.proto.RegistryEvent;
import dev.troth.proto.RegistryMessage;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.ApiErrors;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the parts of the registry share. */
record RegistryContext(RegistryState state, EventLog log, Streams streams, OrganizationHost organization) {
    String getOrganizationId() {
        return state.getOrganizationId();
    }

    /** Logs and applies an event about members. */
    void recordEvent(@Nullable Caller caller, RegistryEvent.Builder builder) {
        RegistryEvent event = builder.build();
        organization.recordRegistryEvent(caller, event);
        state.applyEvent(event);
    }

    void recordProgress(MemberProgress.Builder progress) {
        recordEvent(null, RegistryEvent.newBuilder().setProgressChanged(progress));
    }

    void sendMessage(String receiverId, RegistryMessage.Builder message) {
        streams.send(
                receiverId, "", StreamMessage.newBuilder().setRegistry(message).build());
    }

    /** Returns whether {@code id} is known to parse the registry's messages. */
    boolean supportsRegistry(String id) {
        return streams.selectCommonRules(log.getRules(), List.of(id)).has(Feature.REGISTRY);
    }

    /** Returns why this organization can send its registrar no request, or null. */
    @Nullable
    ApiError checkRegistrar() {
        String registrarId = state.getRegistrarId();
        if (registrarId.isEmpty()) {
            return ApiErrors.create(
                    ERROR_CODE_INVALID_STATE,
                    getOrganizationId() + " has adopted no registrar; its admin runs `troth registry adopt`");
        }
        return streams.isRetired(registrarId)
                ? ApiErrors.create(ERROR_CODE_INVALID_STATE, "the registrar, " + registrarId + ", is retired")
                : null;
    }
}
