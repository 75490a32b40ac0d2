package dev.troth.node.api;

import dev.troth.core.view.CommandResult;
import dev.troth.node.api.feed.RecoveryFence;
import dev.troth.node.replica.ReplicaService;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.Pledge;
import dev.troth.proto.ReportDeliveriesRequest;
import dev.troth.proto.ReportDeliveriesResponse;
import dev.troth.proto.ReportDeliveryRequest;
import dev.troth.proto.ReportDeliveryResponse;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RespondToEffectsRequest;
import dev.troth.proto.RespondToEffectsResponse;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.BatchResults;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Responses to effects, and delivery reports, singly and in batches. The fold authorizes each. Thread-safe. */
final class EffectCommands {
    /** A batch is submitted in slices, one after another, so that it lengthens no block by more than a few milliseconds. */
    private static final int MAX_SLICE_SIZE = 1_000;

    private static final int MAX_SLICE_BYTES = 256 << 10;

    /** {@code ifCursor} is checked here, and not logged. */
    private record Item(String effectId, Command command, String ifCursor) {
        static Item fromResponse(RespondToEffectRequest request) {
            RespondToEffectRequest logged = request.getIfCursor().isEmpty()
                    ? request
                    : request.toBuilder().clearIfCursor().build();
            return new Item(
                    request.getEffectId(),
                    Command.newBuilder().setRespondToEffect(logged).build(),
                    request.getIfCursor());
        }

        static Item fromReport(ReportDeliveryRequest request) {
            return new Item(
                    request.getEffectId(),
                    Command.newBuilder().setReportDelivery(request).build(),
                    "");
        }
    }

    private final ReplicaService replica;
    private final AccessControl access;
    private final CommandRunner commands;
    private final RecoveryFence recoveryFence;
    private final Executor sliceExecutor;
    private final PledgeDecoder decoder;

    EffectCommands(
            ReplicaService replica,
            AccessControl access,
            CommandRunner commands,
            RecoveryFence recoveryFence,
            Executor sliceExecutor,
            PledgeDecoder decoder) {
        this.replica = replica;
        this.access = access;
        this.commands = commands;
        this.recoveryFence = recoveryFence;
        this.sliceExecutor = sliceExecutor;
        this.decoder = decoder;
    }

    CompletableFuture<Pledge> respondToEffect(Caller caller, RespondToEffectRequest request) {
        return executeItem(caller, Permission.RESPOND, Item.fromResponse(request));
    }

    CompletableFuture<ReportDeliveryResponse> reportDelivery(Caller caller, ReportDeliveryRequest request) {
        return executeItem(caller, Permission.USE_RESOURCES, Item.fromReport(request))
                .thenApply(pledge -> ReportDeliveryResponse.newBuilder()
                        .setEffectId(pledge.getId())
                        .setDeliveredKwh(pledge.getDeliveredKwh())
                        .setDeliveryVersion(pledge.getDeliveryVersion())
                        .build());
    }

    CompletableFuture<RespondToEffectsResponse> respondToEffects(Caller caller, RespondToEffectsRequest request) {
        ApiLimits.requireBatchSize("responses", request.getResponsesCount(), ApiLimits.MAX_BATCH_SIZE);
        return access.runCommand(
                caller,
                Permission.RESPOND,
                RequestCosts.estimateEffectBatch(request, request.getResponsesCount()),
                () -> new Batch<>(
                                caller,
                                request.getResponsesList().stream()
                                        .map(Item::fromResponse)
                                        .toList(),
                                BatchResults::createResponseResult,
                                BatchResults::createResponseError)
                        .executeItems()
                        .thenApply(results -> RespondToEffectsResponse.newBuilder()
                                .addAllResults(results)
                                .build()));
    }

    CompletableFuture<ReportDeliveriesResponse> reportDeliveries(Caller caller, ReportDeliveriesRequest request) {
        ApiLimits.requireBatchSize("reports", request.getReportsCount(), ApiLimits.MAX_BATCH_SIZE);
        return access.runCommand(
                caller,
                Permission.USE_RESOURCES,
                RequestCosts.estimateEffectBatch(request, request.getReportsCount()),
                () -> new Batch<>(
                                caller,
                                request.getReportsList().stream()
                                        .map(Item::fromReport)
                                        .toList(),
                                pledge -> BatchResults.createDeliveryResult(
                                        pledge.getId(), pledge.getDeliveredKwh(), pledge.getDeliveryVersion()),
                                BatchResults::createDeliveryError)
                        .executeItems()
                        .thenApply(results -> ReportDeliveriesResponse.newBuilder()
                                .addAllResults(results)
                                .build()));
    }

    private CompletableFuture<Pledge> executeItem(Caller caller, Permission permission, Item item) {
        FeatureRequirement unmet = FeatureRequirement.findUnmet(replica, item.command());
        if (unmet != null) {
            return unmet.refuseAfterRead(replica);
        }
        CompletableFuture<CommandResult> result = item.ifCursor().isEmpty()
                ? commands.execute(caller, permission, item.command().toBuilder())
                : commands.executeAfterCheck(
                        caller, permission, item.command().toBuilder(), () -> requireCurrentCursor(item));
        return result.thenCompose(executed -> decoder.decodePledge(((CommandResult.OfPledge) executed).pledge()));
    }

    private void requireCurrentCursor(Item item) {
        if (!item.ifCursor().isEmpty()) {
            recoveryFence.requireCurrentCursor(replica.getOrganizationId(), item.ifCursor());
        }
    }

    /** One call. If the replica cannot execute a slice, the call fails with that retryable error. */
    private final class Batch<R> {
        private final Caller caller;
        private final List<Item> items;
        private final Function<Pledge, R> createResult;
        private final BiFunction<String, ApiError, R> createError;
        private final List<R> results = new ArrayList<>();

        Batch(
                Caller caller,
                List<Item> items,
                Function<Pledge, R> createResult,
                BiFunction<String, ApiError, R> createError) {
            this.caller = caller;
            this.items = items;
            this.createResult = createResult;
            this.createError = createError;
        }

        CompletableFuture<List<R>> executeItems() {
            boolean needsCurrentState = items.stream()
                    .anyMatch(item -> !item.ifCursor().isEmpty()
                            || FeatureRequirement.findUnmet(replica, item.command()) != null);
            return (needsCurrentState ? replica.read(false, _ -> true) : CompletableFuture.completedFuture(true))
                    .thenComposeAsync(_ -> executeNextSlice(), sliceExecutor);
        }

        private CompletableFuture<List<R>> executeNextSlice() {
            if (results.size() == items.size()) {
                return CompletableFuture.completedFuture(results);
            }
            List<@Nullable ApiError> refusals = new ArrayList<>();
            List<Command> slice = new ArrayList<>();
            int maxSize = Math.min(MAX_SLICE_SIZE, items.size() - results.size());
            for (int sliceBytes = 0; refusals.size() < maxSize && sliceBytes < MAX_SLICE_BYTES; ) {
                Item item = items.get(results.size() + refusals.size());
                ApiError refusal = findRefusal(item);
                refusals.add(refusal);
                if (refusal == null) {
                    slice.add(item.command());
                    sliceBytes += item.command().getSerializedSize();
                }
            }
            CompletableFuture<List<CommandResult>> execution =
                    slice.isEmpty() ? CompletableFuture.completedFuture(List.of()) : replica.submit(caller, slice);
            return execution
                    .thenCompose(executed ->
                            CompletableFuture.runAsync(() -> addResults(refusals, executed), selectExecutor(executed)))
                    .thenComposeAsync(_ -> executeNextSlice(), sliceExecutor);
        }

        private @Nullable ApiError findRefusal(Item item) {
            FeatureRequirement unmet = FeatureRequirement.findUnmet(replica, item.command());
            if (unmet != null) {
                return unmet.createRefusal();
            }
            try {
                requireCurrentCursor(item);
                commands.requireValid(item.command());
                return null;
            } catch (ApiException e) {
                return e.getError();
            }
        }

        private Executor selectExecutor(List<CommandResult> executed) {
            boolean readsStore = executed.stream()
                    .anyMatch(result -> result instanceof CommandResult.OfPledge(var view) && view.hasStoredTerms());
            return readsStore ? decoder.bulkExecutor() : sliceExecutor;
        }

        /** {@code executed} has one element for each null in {@code refusals}. */
        private void addResults(List<@Nullable ApiError> refusals, List<CommandResult> executed) {
            var executedResults = executed.iterator();
            for (ApiError refusal : refusals) {
                CommandResult result = refusal == null ? executedResults.next() : new CommandResult.Refused(refusal);
                results.add(
                        result instanceof CommandResult.Refused(ApiError error)
                                ? createError.apply(items.get(results.size()).effectId(), error)
                                : createResult.apply(((CommandResult.OfPledge) result)
                                        .pledge()
                                        .toProto()));
            }
        }
    }
}
