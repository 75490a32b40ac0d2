package dev.troth.node.api;

import dev.troth.core.validation.Validation;
import dev.troth.core.view.StateQueries;
import dev.troth.node.replica.ReplicaService;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.DeclineFailure;
import dev.troth.proto.DeclineResourceRequest;
import dev.troth.proto.DeclineResourceResponse;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.Resource;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RestoreResourceRequest;
import dev.troth.proto.Window;
import dev.troth.proto.WithdrawPledgeRequest;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One request to end everything that a resource has in a window, and to lower its schedule there so that it admits no
 * pledge. Each step is an ordinary call of the API, with its limits.
 */
final class ResourceOutage {
    private static final int MAX_PLEDGE_COUNT = 100;

    private final TrothService service;
    private final ReplicaService replica;
    private final ScanQueue scans;
    private final Caller caller;
    private final DeclineResourceRequest request;
    private final String resourceId;
    private final DeclineResourceResponse.Builder response = DeclineResourceResponse.newBuilder();

    ResourceOutage(
            TrothService service,
            ReplicaService replica,
            ScanQueue scans,
            Caller caller,
            DeclineResourceRequest request) {
        requireValid(request.getName(), request.getWindow());
        String organizationId = replica.getOrganizationId();
        this.replica = replica;
        this.scans = scans;
        this.service = service;
        this.caller = caller;
        this.request = request;
        resourceId = Identifiers.join(organizationId, request.getName());
        ApiError invalid = Validation.validateCommand(
                Command.newBuilder()
                        .setRespondToEffect(createDecline(resourceId))
                        .build(),
                organizationId);
        if (invalid != null) {
            throw new ApiException(invalid);
        }
    }

    /** Ends or shortens an outage. It restores no pledge. */
    static CompletableFuture<Resource> restoreResource(
            TrothService service, Caller caller, RestoreResourceRequest request) {
        requireValid(request.getName(), request.getWindow());
        return new ScheduleUpdate(service, caller, request.getName())
                .applySchedule(resource -> OutageSchedules.restoreCapacity(resource, request.getWindow()))
                .thenCompose(_ -> service.getResource(
                        caller,
                        GetResourceRequest.newBuilder()
                                .setName(request.getName())
                                .setStartMillis(request.getWindow().getStartMillis())
                                .setEndMillis(request.getWindow().getEndMillis())
                                .build()));
    }

    private static void requireValid(String name, Window window) {
        Parameters.requireName("name", name);
        ApiError invalid = Validation.validateWindow(window);
        if (invalid != null) {
            throw new ApiException(invalid);
        }
    }

    /** The schedule is lowered last, because the state machine refuses one below what is held. */
    CompletableFuture<DeclineResourceResponse> reportOutage() {
        return listPledges()
                .thenCompose(this::endPledges)
                .thenCompose(_ -> lowerSchedule().exceptionally(this::addScheduleFailure))
                .thenApply(_ -> response.setUnavailable(response.getFailuresCount() == 0 && !response.getHasMore())
                        .build());
    }

    /**
     * Returns the round id of each pledge by its id, and null for an issued effect. The feed is read second, so a pledge
     * whose effect is issued between the reads is in both.
     */
    private CompletableFuture<Map<String, @Nullable String>> listPledges() {
        // The scan follows a linearizable read, so it needs no round trip during its turn.
        return replica.readCertified(false, () -> true)
                .thenCompose(
                        _ -> scans.runScan(caller.getTokenName(), () -> replica.read(true, this::listUnissuedPledges)))
                // A former agent can still read the feed, but not all that the resource has.
                .thenApply(pledges -> pledges.orElseThrow(() -> ResourceScope.createDenial("resource " + resourceId)))
                .thenCompose(unissued -> collectEffectIds(new LinkedHashSet<>(), "")
                        .thenApply(effectIds -> {
                            Map<String, @Nullable String> roundIdsByPledge = new LinkedHashMap<>();
                            effectIds.forEach(id -> roundIdsByPledge.put(id, null));
                            roundIdsByPledge.putAll(unissued);
                            return roundIdsByPledge;
                        }));
    }

    private CompletableFuture<Void> endPledges(Map<String, @Nullable String> roundIdsByPledge) {
        response.setHasMore(roundIdsByPledge.size() > MAX_PLEDGE_COUNT);
        List<CompletableFuture<DeclineResourceResponse>> results = roundIdsByPledge.keySet().stream()
                .limit(MAX_PLEDGE_COUNT)
                .map(id -> endPledge(id, roundIdsByPledge.get(id)))
                .toList();
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> results.forEach(result -> response.mergeFrom(result.resultNow())));
    }

    /**
     * A capacity of 0 proves that nothing in the window can take effect. It is refused beside a pledge that has not ended, and
     * beside a commitment that a stand-down ends before the outage.
     */
    private CompletableFuture<Void> lowerSchedule() {
        var update = new ScheduleUpdate(service, caller, request.getName());
        return update.applySchedule(resource -> OutageSchedules.lowerToZero(resource, request.getWindow()))
                .thenAccept(_ -> {})
                .exceptionallyCompose(failure -> hasCode(failure, ErrorCode.ERROR_CODE_CAPACITY_IN_USE)
                        ? lowerScheduleToHeld(update)
                        : CompletableFuture.failedFuture(failure));
    }

    /** What is held can include a pledge that was admitted during this request. */
    private CompletableFuture<Void> lowerScheduleToHeld(ScheduleUpdate update) {
        var time = new OrganizationTime(replica);
        return update.applySchedule(
                        resource -> OutageSchedules.lowerToHeld(resource, request.getWindow(), time.getBlockMillis()))
                .thenCompose(_ -> listPledges())
                .thenAccept(remaining -> {
                    response.getFailuresList().forEach(failure -> remaining.remove(failure.getPledgeId()));
                    response.setHasMore(response.getHasMore() || !remaining.isEmpty());
                });
    }

    private @Nullable Void addScheduleFailure(Throwable failure) {
        ApiError error = Futures.toApiError(failure);
        response.addFailuresBuilder()
                .setError(error.toBuilder()
                        .setMessage(
                                "the schedule of resource " + resourceId + " was not lowered: " + error.getMessage()));
        return null;
    }

    /** Returns their round ids by pledge id, or nothing if the resource is not the caller's. */
    private Optional<Map<String, String>> listUnissuedPledges(StateQueries queries) {
        return ResourceScope.read(queries, caller).contains(resourceId)
                ? Optional.of(queries.listUnissuedPledges(resourceId, request.getWindow()))
                : Optional.empty();
    }

    private CompletableFuture<Set<String>> collectEffectIds(Set<String> effectIds, String cursor) {
        return service.listEffects(
                        caller,
                        ListEffectsRequest.newBuilder()
                                .setResource(resourceId)
                                .setActive(true)
                                .setAfter(cursor)
                                .build(),
                        /* includesLost= */ true)
                .thenCompose(page -> {
                    page.getEffectsList().stream()
                            .filter(this::overlapsOutage)
                            .forEach(effect -> effectIds.add(effect.getId()));
                    return page.getHasMore() && effectIds.size() <= MAX_PLEDGE_COUNT
                            ? collectEffectIds(effectIds, page.getNextCursor())
                            : CompletableFuture.completedFuture(effectIds);
                });
    }

    private boolean overlapsOutage(Effect effect) {
        long endMillis =
                effect.getStandDownAtMillis() == 0 ? effect.getWindow().getEndMillis() : effect.getStandDownAtMillis();
        return effect.getWindow().getStartMillis() < request.getWindow().getEndMillis()
                && request.getWindow().getStartMillis() < endMillis;
    }

    /** {@code roundId} is null for an issued effect. An open round refuses a decline. */
    private CompletableFuture<DeclineResourceResponse> endPledge(String pledgeId, @Nullable String roundId) {
        return declinePledge(pledgeId)
                .exceptionallyCompose(failure -> roundId != null && hasCode(failure, ErrorCode.ERROR_CODE_INVALID_STATE)
                        ? withdrawPledge(pledgeId, roundId)
                        : CompletableFuture.failedFuture(failure))
                .exceptionally(failure -> DeclineResourceResponse.newBuilder()
                        .addFailures(DeclineFailure.newBuilder()
                                .setPledgeId(pledgeId)
                                .setError(Futures.toApiError(failure)))
                        .build());
    }

    private CompletableFuture<DeclineResourceResponse> declinePledge(String pledgeId) {
        return service.respondToEffect(caller, createDecline(pledgeId))
                .thenApply(_ -> DeclineResourceResponse.newBuilder()
                        .addDeclined(pledgeId)
                        .build());
    }

    private CompletableFuture<DeclineResourceResponse> withdrawPledge(String pledgeId, String roundId) {
        return service.withdrawPledge(
                        caller,
                        WithdrawPledgeRequest.newBuilder()
                                .setRoundId(roundId)
                                .setName(Identifiers.getName(pledgeId))
                                .build(),
                        Permission.RESPOND)
                .thenApply(pledge -> {
                    if (pledge.getStatus() != PledgeStatus.PLEDGE_STATUS_WITHDRAWN) {
                        throw ApiErrors.createException(
                                ErrorCode.ERROR_CODE_UNAVAILABLE,
                                "the home of round " + roundId + " has not answered the withdrawal");
                    }
                    return DeclineResourceResponse.newBuilder()
                            .addWithdrawn(pledgeId)
                            .build();
                })
                .exceptionallyCompose(failure -> hasCode(failure, ErrorCode.ERROR_CODE_DEADLINE_PASSED)
                        ? declinePledge(pledgeId)
                        : CompletableFuture.failedFuture(failure));
    }

    private RespondToEffectRequest createDecline(String pledgeId) {
        return RespondToEffectRequest.newBuilder()
                .setEffectId(pledgeId)
                .setResponse(EffectResponse.EFFECT_RESPONSE_DECLINED)
                .setReason(request.getReason())
                .build();
    }

    private static boolean hasCode(Throwable failure, ErrorCode code) {
        return Futures.toApiError(failure).getCode() == code;
    }
}
