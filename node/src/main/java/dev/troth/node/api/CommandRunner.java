package dev.troth.node.api;

import dev.troth.core.validation.Validation;
import dev.troth.core.view.CommandResult;
import dev.troth.node.replica.HeapBudget;
import dev.troth.node.replica.ReplicaService;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Resource;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Admits, validates and submits a command whose result is in its own block. Thread-safe. */
final class CommandRunner {
    private final ReplicaService replica;
    private final AccessControl access;
    private final HeapBudget heap;

    CommandRunner(ReplicaService replica, AccessControl access, HeapBudget heap) {
        this.replica = replica;
        this.access = access;
        this.heap = heap;
    }

    /**
     * A request without {@code if_version} is submitted with 0, the version of a resource that does not exist. It then
     * creates the resource or finds equal terms, so it cannot overwrite a later request however long it is delayed.
     */
    CompletableFuture<Resource> putResource(Caller caller, PutResourceRequest request) {
        try {
            Parameters.requireAddressable(request);
        } catch (ApiException e) {
            return CompletableFuture.failedFuture(e);
        }
        PutResourceRequest versioned =
                request.toBuilder().setIfVersion(request.getIfVersion()).build();
        return execute(caller, Permission.USE_RESOURCES, Command.newBuilder().setPutResource(versioned))
                .thenApply(result -> ((CommandResult.OfResource) result).resource())
                .exceptionallyCompose(
                        failure -> CompletableFuture.failedFuture(explainMissingVersion(request, failure)));
    }

    CompletableFuture<CommandResult> execute(Caller caller, Permission permission, Command.Builder builder) {
        Command command = builder.build();
        return access.runCommand(
                caller, permission, RequestCosts.estimateCommand(command), () -> submit(caller, command));
    }

    /** Submits the command unless {@code check} throws, which runs in a linearizable read. */
    CompletableFuture<CommandResult> executeAfterCheck(
            Caller caller, Permission permission, Command.Builder builder, Runnable check) {
        Command command = builder.build();
        return access.runCommand(
                caller,
                permission,
                RequestCosts.estimateCommand(command),
                () -> replica.readCertified(
                                /* stale= */ false, () -> {
                                    check.run();
                                    return command;
                                })
                        .thenCompose(checked -> submit(caller, checked)));
    }

    void requireValid(Command command) {
        ApiError invalid = Validation.validateCommand(command, replica.getOrganizationId());
        if (invalid != null) {
            throw new ApiException(invalid);
        }
    }

    /** A refusal fails the future. */
    CompletableFuture<CommandResult> submit(Caller caller, Command command) {
        requireValid(command);
        if (!heap.isExhausted() || !(command.hasOpenRound() || command.hasPutResource() || command.hasRegistry())) {
            return submitAdmitted(caller, command);
        }
        return replica.read(true, queries -> queries.mayAddMemory(command))
                .thenCompose(addsMemory -> addsMemory
                        ? CompletableFuture.failedFuture(new ApiException(heap.createRefusal()))
                        : submitAdmitted(caller, command));
    }

    private CompletableFuture<CommandResult> submitAdmitted(Caller caller, Command command) {
        return replica.submit(caller, List.of(command)).thenApply(results -> requireAccepted(results.getFirst()));
    }

    private static ApiException explainMissingVersion(PutResourceRequest request, Throwable failure) {
        ApiError error = Futures.toApiError(failure);
        if (request.hasIfVersion() || error.getCode() != ErrorCode.ERROR_CODE_INVALID_STATE) {
            return new ApiException(error);
        }
        return ApiErrors.createException(
                error.getCode(),
                "if_version is required to change an existing resource, and defaults to 0: " + error.getMessage());
    }

    private static CommandResult requireAccepted(CommandResult result) {
        if (result instanceof CommandResult.Refused(ApiError error)) {
            throw new ApiException(error);
        }
        return result;
    }
}
