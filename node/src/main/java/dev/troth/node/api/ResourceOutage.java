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
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.WithdrawPledgeRequest;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One request to end everything that a resource has in a window. Each step is an ordinary call of the API, with its limits. */
final class ResourceOutage {
    private static final int MAX_PLEDGE_COUNT = 100;

    private final TrothService service;
    private final Caller caller;
    private final DeclineResourceRequest request;
    private final String resourceId;
    private final DeclineResourceResponse.Builder response = DeclineResourceResponse.newBuilder();

    ResourceOutage(TrothService service, Caller caller, DeclineResourceRequest request, String organizationId) {
        Parameters.requireName("name", request.getName());
        ApiError invalid = Validation.validateWindow(request.getWindow());
        if (invalid != null) {
            throw new ApiException(invalid);
        }
        this.service = service;
        this.caller = caller;
        this.request = request;
        resourceId = Identifiers.join(organizationId, request.getName());
        invalid = Validation.validateCommand(
                Command.newBuilder()
                        .setRespondToEffect(createDecline(resourceId))
                        .build(),
                organizationId);
        if (invalid != null) {
            throw new ApiException(invalid);
        }
    }

    /** The feed is read second, so a pledge whose effect is issued between the reads is in both. */
    CompletableFuture<DeclineResourceResponse> endPledges(ReplicaService replica, ScanQueue scans) {
        // The scan follows a linearizable read, so it needs no round trip during its turn.
        return replica.readCertified(false, () -> true)
                .thenCompose(
                        _ -> scans.runScan(caller.getTokenName(), () -> replica.read(true, this::listUnissuedPledges)))
                // A former agent can still read the feed, but not all that the resource has.
                .thenApply(pledges -> pledges.orElseThrow(() -> ResourceScope.createDenial("resource " + resourceId)))
                .thenCompose(roundIdsByPledge -> collectEffectIds(new LinkedHashSet<>(), "")
                        .thenCompose(pledgeIds -> {
                            pledgeIds.addAll(roundIdsByPledge.keySet());
                            response.setHasMore(pledgeIds.size() > MAX_PLEDGE_COUNT);
                            List<CompletableFuture<DeclineResourceResponse>> results = pledgeIds.stream()
                                    .limit(MAX_PLEDGE_COUNT)
                                    .map(id -> endPledge(id, roundIdsByPledge.get(id)))
                                    .toList();
                            return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                                    .thenApply(_ -> {
                                        results.forEach(result -> response.mergeFrom(result.resultNow()));
                                        return response.build();
                                    });
                        }));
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
