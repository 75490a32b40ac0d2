package dev.troth.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.troth.proto.ApiError;
import dev.troth.proto.BundleChunk;
import dev.troth.proto.CancelRoundRequest;
import dev.troth.proto.CheckResourceResponse;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.DeclareDiskIntactRequest;
import dev.troth.proto.DeclineResourceRequest;
import dev.troth.proto.DeclineResourceResponse;
import dev.troth.proto.DeleteResourceRequest;
import dev.troth.proto.DeliveryReportResult;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EffectResponseResult;
import dev.troth.proto.EndRoundRequest;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ExportRoundRequest;
import dev.troth.proto.Federation;
import dev.troth.proto.GetAdmissionRequest;
import dev.troth.proto.GetFederationRequest;
import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.GetStatusRequest;
import dev.troth.proto.KeySet;
import dev.troth.proto.ListBlocksRequest;
import dev.troth.proto.ListBlocksResponse;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.ListPledgesRequest;
import dev.troth.proto.ListPledgesResponse;
import dev.troth.proto.ListResourcesRequest;
import dev.troth.proto.ListResourcesResponse;
import dev.troth.proto.ListRoundUpdatesRequest;
import dev.troth.proto.ListRoundUpdatesResponse;
import dev.troth.proto.ListRoundsRequest;
import dev.troth.proto.ListRoundsResponse;
import dev.troth.proto.ListTokensRequest;
import dev.troth.proto.ListTokensResponse;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.Organization;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Receipt;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.ReportDeliveryRequest;
import dev.troth.proto.ReportDeliveryResponse;
import dev.troth.proto.Resource;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RestoreResourceRequest;
import dev.troth.proto.RetireOrganizationRequest;
import dev.troth.proto.Retirement;
import dev.troth.proto.RevokeTokenRequest;
import dev.troth.proto.Role;
import dev.troth.proto.Round;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Token;
import dev.troth.proto.TrothGrpc;
import dev.troth.proto.WatchOutcomesRequest;
import dev.troth.proto.WithdrawPledgeRequest;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.TokenSecrets;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe client of one organization.
 *
 * <p>Every request is retried across the replicas until it has a definite result or the timeout elapses.
 * A write fails with {@link UnknownResultException} if it may take effect, and with another {@link ApiException} only if
 * it has none. {@link #await} turns any method into a blocking one.
 *
 * <p>A method that takes a list sends it in concurrent batches, so the items execute in no guaranteed order. Its future has
 * each item's result or failure, in the list's order.
 */
public final class TrothClient implements AutoCloseable {
    private static final Duration OUTCOME_POLL_WAIT = Duration.ofSeconds(10);
    private static final CompletableFuture<Boolean> VERIFIED = CompletableFuture.completedFuture(true);

    private final ReplicaPool pool;
    private final String token;
    private final Duration timeout;
    private final Map<String, CompletableFuture<Boolean>> admissionReads = new ConcurrentHashMap<>();
    /** Null if receipts are not verified. */
    private final @Nullable ReceiptChecker receipts;

    TrothClient(ReplicaPool pool, String token, Duration timeout, @Nullable ReceiptChecker receipts) {
        this.pool = pool;
        this.token = token;
        this.timeout = timeout;
        this.receipts = receipts;
    }

    public static TrothClientBuilder newBuilder() {
        return new TrothClientBuilder();
    }

    /** Blocks until {@code future} completes, and throws its {@link ApiException} unwrapped. */
    public static <T> T await(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof ApiException cause ? cause : e;
        }
    }

    /** Returns a client with another token that shares this one's connections. Closing either closes both. */
    public TrothClient withToken(String otherToken) {
        return new TrothClient(pool, TrothClientBuilder.requireValidToken(otherToken), timeout, receipts);
    }

    /** As {@link #withToken}, for a client that verifies no receipt. It can read the fields that no receipt covers. */
    public TrothClient withoutReceiptVerification() {
        return new TrothClient(pool, token, timeout, null);
    }

    /**
     * Sets all of a resource's terms if it has {@code if_version}. Without one, this creates the resource, and fails with
     * INVALID_STATE if it exists with other terms. So no copy of the request, however late, can undo another write.
     */
    public CompletableFuture<Resource> putResource(PutResourceRequest request) {
        return write(
                TrothGrpc.getPutResourceMethod(),
                request.toBuilder().setIfVersion(request.getIfVersion()).build(),
                FinalRefusals.NONE);
    }

    /**
     * Reads a resource, and returns the request that applies {@code change} to the terms of that version. Pass it to
     * {@link #putResource}, again if the result is unknown. A resource that does not exist has empty terms and version 0.
     * Fails with {@link IllegalArgumentException} if an admin's put would also lift an agent's limit that it does not change.
     */
    public CompletableFuture<PutResourceRequest> prepareResourceUpdate(
            String name, Consumer<ResourceTerms.Builder> change) {
        return getResourceOrEmpty(name)
                .thenCompose(current -> fetchEditableTerms(current).thenApply(terms -> {
                    var request = PutResourceRequest.newBuilder().setName(name).setIfVersion(current.getVersion());
                    change.accept(request.setTerms(terms).getTermsBuilder());
                    AgentLimits.requireKept(current, terms, request.getTerms());
                    return request.build();
                }));
    }

    /** Returns empty terms and version 0 for a resource that does not exist. */
    public CompletableFuture<Resource> getResourceOrEmpty(String name) {
        return getResource(GetResourceRequest.newBuilder().setName(name).build())
                .exceptionallyCompose(
                        failure -> CallErrors.extractError(failure).getCode() == ErrorCode.ERROR_CODE_NOT_FOUND
                                ? CompletableFuture.completedFuture(Resource.getDefaultInstance())
                                : CompletableFuture.failedFuture(failure));
    }

    /** Returns the terms that this token's put replaces: the ceiling for an admin, and those in force for an agent. */
    public CompletableFuture<ResourceTerms> fetchEditableTerms(Resource resource) {
        return resource.hasCeiling()
                ? getStatus()
                        .thenApply(status -> status.getCaller().getRole() == Role.ROLE_ADMIN
                                ? resource.getCeiling()
                                : resource.getTerms())
                : CompletableFuture.completedFuture(resource.getTerms());
    }

    /** Requires {@code if_version}. Fails with CAPACITY_IN_USE while the resource is pledged or committed. */
    public CompletableFuture<Resource> deleteResource(DeleteResourceRequest request) {
        return write(TrothGrpc.getDeleteResourceMethod(), request, FinalRefusals.NONE);
    }

    /** Fails with the refusal that {@link #putResource} would get now, and changes nothing. */
    public CompletableFuture<CheckResourceResponse> checkResource(PutResourceRequest request) {
        return read(TrothGrpc.getCheckResourceMethod(), request);
    }

    public CompletableFuture<Resource> getResource(GetResourceRequest request) {
        return read(TrothGrpc.getGetResourceMethod(), request);
    }

    public CompletableFuture<ListResourcesResponse> listResources(ListResourcesRequest request) {
        return read(TrothGrpc.getListResourcesMethod(), request);
    }

    public CompletableFuture<Round> openRound(OpenRoundRequest request) {
        return write(TrothGrpc.getOpenRoundMethod(), request, FinalRefusals.CREATION)
                .thenCompose(round -> reportFailureAsUnknown(
                        verifyOutcome(round, checker -> checker.checkOwnOutcome(request.getName(), round))));
    }

    public CompletableFuture<Round> cancelRound(CancelRoundRequest request) {
        return write(TrothGrpc.getCancelRoundMethod(), request, FinalRefusals.ROUND_CHANGE)
                .thenCompose(round -> reportFailureAsUnknown(verifyOutcome(request.getRoundId(), round)));
    }

    /** Stands a finalized round down. Repeating the request is safe. */
    public CompletableFuture<Round> endRound(EndRoundRequest request) {
        return write(TrothGrpc.getEndRoundMethod(), request, FinalRefusals.NONE)
                .thenCompose(round -> reportFailureAsUnknown(verifyOutcome(request.getRoundId(), round)));
    }

    public CompletableFuture<Round> getRound(GetRoundRequest request) {
        return readWithWait(
                        TrothGrpc.getGetRoundMethod(),
                        request.getWaitMillis(),
                        millis -> request.toBuilder().setWaitMillis(millis).build())
                .thenCompose(round -> verifyOutcome(request.getRoundId(), round));
    }

    /** Completes when the round has an outcome or is abandoned, however long that takes, with the first page of its pledges. */
    public CompletableFuture<Round> awaitOutcome(String roundId) {
        return getRound(GetRoundRequest.newBuilder()
                        .setRoundId(roundId)
                        .setWaitMillis(OUTCOME_POLL_WAIT.toMillis())
                        .build())
                .thenCompose(
                        round -> isDecided(round) ? CompletableFuture.completedFuture(round) : awaitOutcome(roundId));
    }

    /** Reads every page of the round's pledges. If the round is decided between two pages, it starts again. */
    public CompletableFuture<Round> getRoundWithAllPledges(GetRoundRequest request) {
        return CompletableFuture.supplyAsync(
                () -> {
                    Round.Builder round = await(getRound(request)).toBuilder();
                    while (!round.getNextCursor().isEmpty()) {
                        Round page = await(getRound(request.toBuilder()
                                .setAfter(round.getNextCursor())
                                .clearWaitMillis()
                                .build()));
                        round = page.getStatus() == round.getStatus()
                                ? round.addAllPledges(page.getPledgesList()).setNextCursor(page.getNextCursor())
                                : await(getRound(request)).toBuilder();
                    }
                    return round.build();
                },
                Thread::startVirtualThread);
    }

    /** Returns whether the round awaits its home no longer. After ABANDONED, only another member can supply the outcome. */
    public static boolean isDecided(Round round) {
        return round.getStatus() == RoundStatus.ROUND_STATUS_ABANDONED
                || round.getStatus() == RoundStatus.ROUND_STATUS_FINALIZED
                || round.getStatus() == RoundStatus.ROUND_STATUS_ABORTED;
    }

    public CompletableFuture<ListRoundsResponse> listRounds(ListRoundsRequest request) {
        return read(TrothGrpc.getListRoundsMethod(), request);
    }

    /** {@link RoundFeed} keeps the cursor. */
    public CompletableFuture<ListRoundUpdatesResponse> listRoundUpdates(ListRoundUpdatesRequest request) {
        return readWithWait(
                TrothGrpc.getListRoundUpdatesMethod(),
                request.getWaitMillis(),
                millis -> request.toBuilder().setWaitMillis(millis).build());
    }

    /** Completes once a replica has confirmed the subscription. */
    public CompletableFuture<OutcomeSubscription> watchOutcomes(OutcomeSubscription.Listener listener) {
        return watchOutcomes(WatchOutcomesRequest.getDefaultInstance(), listener);
    }

    /** Starts after a cursor, or omits bystanders' rounds. A replica of release 0.5.0 refuses a cursor, and omits nothing. */
    public CompletableFuture<OutcomeSubscription> watchOutcomes(
            WatchOutcomesRequest request, OutcomeSubscription.Listener listener) {
        return OutcomeSubscription.start(pool, token, timeout, request, listener);
    }

    /** Completes with the home's answer or, if the timeout elapses while the pledge awaits it, with PENDING. */
    public CompletableFuture<Pledge> submitPledge(SubmitPledgeRequest request) {
        return reportFailureAsUnknown(fetchHomeKeys(request.getRoundId())).thenCompose(ignored -> sendPledge(request));
    }

    private CompletableFuture<Pledge> sendPledge(SubmitPledgeRequest request) {
        ApiError unverifiable = checkVerifiable(request.getRoundId());
        if (unverifiable != null) {
            return CompletableFuture.failedFuture(new ApiException(unverifiable));
        }
        return write(
                        TrothGrpc.getSubmitPledgeMethod(),
                        request,
                        FinalRefusals.PLEDGE,
                        pledge -> pledge.getStatus() == PledgeStatus.PLEDGE_STATUS_PENDING)
                .thenCompose(pledge -> reportFailureAsUnknown(verifyPledge(request, pledge)));
    }

    /** As {@link #submitPledge} for each, on a {@link PledgeStream} of its own. */
    public CompletableFuture<List<PledgeResponse>> submitPledges(List<SubmitPledgeRequest> requests) {
        List<SubmitPledgeRequest> copy = List.copyOf(requests);
        PledgeStream stream = openPledgeStream();
        List<CompletableFuture<PledgeResponse>> responses =
                copy.stream().map(stream::submit).toList();
        return CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new))
                .whenComplete((ignored, failure) -> stream.close())
                .thenApply(ignored ->
                        responses.stream().map(CompletableFuture::join).toList());
    }

    public PledgeStream openPledgeStream() {
        return new PledgeStream(this, pool, token, timeout);
    }

    /** Completes with the home's answer or, if the timeout elapses first, with {@code change_pending} set. */
    public CompletableFuture<Pledge> withdrawPledge(WithdrawPledgeRequest request) {
        return write(TrothGrpc.getWithdrawPledgeMethod(), request, FinalRefusals.ROUND_CHANGE, Pledge::getChangePending)
                .thenCompose(pledge ->
                        reportFailureAsUnknown(verifyReportedTerms(request.getRoundId(), request.getName(), pledge)));
    }

    public CompletableFuture<Pledge> getPledge(GetPledgeRequest request) {
        return read(TrothGrpc.getGetPledgeMethod(), request)
                .thenCompose(pledge -> verifyReportedTerms(request.getRoundId(), request.getName(), pledge));
    }

    /** Returns one page, without receipts. Follow {@code next_cursor} until it is empty. */
    public CompletableFuture<ListPledgesResponse> listPledges(ListPledgesRequest request) {
        return read(TrothGrpc.getListPledgesMethod(), request);
    }

    /** As {@link #getPledge} for each. */
    public CompletableFuture<List<BatchResult<Pledge>>> getPledges(List<GetPledgeRequest> requests) {
        return sendBatches(BatchMethods.createLookupMethod(this), requests);
    }

    public CompletableFuture<ListEffectsResponse> listEffects(ListEffectsRequest request) {
        return readWithWait(
                TrothGrpc.getListEffectsMethod(),
                request.getWaitMillis(),
                millis -> request.toBuilder().setWaitMillis(millis).build());
    }

    /**
     * Returns a reader of the effect feed.
     *
     * @param resourceId empty for every resource that the token may see
     * @param cursor a stored {@link EffectFeed#getCursor}, or empty for the start of the feed
     */
    public EffectFeed openEffectFeed(String resourceId, String cursor) {
        return new EffectFeed(this, resourceId, cursor);
    }

    /**
     * The response has no receipt, so this reads the pledge's and returns it verified. A decline succeeds even if that fails,
     * and so does a response in a round whose home the federation file lacks: those return neither terms nor a receipt.
     */
    public CompletableFuture<Pledge> respondToEffect(RespondToEffectRequest request) {
        return write(TrothGrpc.getRespondToEffectMethod(), request, FinalRefusals.NONE)
                .thenCompose(pledge -> reportFailureAsUnknown(fetchHomeKeys(pledge.getRoundId())
                        .exceptionally(ignored -> false)
                        .thenCompose(ignored -> verifyEffectResponse(request, pledge))));
    }

    /** As {@link #respondToEffect} for each, but it reads no receipt. Deliver nothing whose result has {@code condition_lost}. */
    public CompletableFuture<List<BatchResult<EffectResponseResult>>> respondToEffects(
            List<RespondToEffectRequest> requests) {
        return sendBatches(BatchMethods.createResponseMethod(this), requests);
    }

    /** As {@link #reportDelivery} for each. */
    public CompletableFuture<List<BatchResult<DeliveryReportResult>>> reportDeliveries(
            List<ReportDeliveryRequest> requests) {
        return sendBatches(BatchMethods.createDeliveryMethod(this), requests);
    }

    /** A correction needs the previous {@code delivery_version} as {@code if_version}. */
    public CompletableFuture<ReportDeliveryResponse> reportDelivery(ReportDeliveryRequest request) {
        return write(TrothGrpc.getReportDeliveryMethod(), request, FinalRefusals.NONE);
    }

    /** Reports an outage: ends everything that a resource has in a window, and lowers its schedule there. Repeat it while the response has failures or {@code has_more}. */
    public CompletableFuture<DeclineResourceResponse> declineResource(DeclineResourceRequest request) {
        return write(TrothGrpc.getDeclineResourceMethod(), request, FinalRefusals.NONE);
    }

    /** Ends an outage for a window, so that the resource admits pledges there again. */
    public CompletableFuture<Resource> restoreResource(RestoreResourceRequest request) {
        return write(TrothGrpc.getRestoreResourceMethod(), request, FinalRefusals.NONE);
    }

    /** Generates the secret here unless the request has one, so that every attempt registers the same token. */
    public CompletableFuture<Token> createToken(CreateTokenRequest request) {
        String secret = request.getSecret().isEmpty() ? TokenSecrets.generate() : request.getSecret();
        return write(
                        TrothGrpc.getCreateTokenMethod(),
                        request.toBuilder().setSecret(secret).build(),
                        FinalRefusals.CREATION)
                .thenApply(created -> {
                    if (created.getRevoked() || created.getExpired()) {
                        throw ApiErrors.createException(
                                ErrorCode.ERROR_CODE_ID_CONFLICT,
                                "token name=" + request.getName()
                                        + (created.getRevoked() ? " is revoked" : " has expired")
                                        + "; use another name and secret");
                    }
                    return created.toBuilder().setSecret(secret).build();
                });
    }

    public CompletableFuture<ListTokensResponse> listTokens(ListTokensRequest request) {
        return read(TrothGrpc.getListTokensMethod(), request);
    }

    public CompletableFuture<Token> revokeToken(RevokeTokenRequest request) {
        return write(TrothGrpc.getRevokeTokenMethod(), request, FinalRefusals.NONE);
    }

    /** Returns the status of whichever replica answers. Give the client one URL to ask a particular replica. */
    public CompletableFuture<ReplicaStatus> getStatus() {
        return read(
                TrothGrpc.getGetStatusMethod(),
                GetStatusRequest.newBuilder().setIncludeFormerMembers(true).build());
    }

    /** Returns the members as this client has verified them. It sends no token, and completes even without a majority. */
    public CompletableFuture<MembershipView> fetchMembership() {
        return pool.fetchMembership();
    }

    /** Returns the calls that concern the registry and the meters. They need rules version 6. */
    public RegistryClient getRegistryClient() {
        return new RegistryClient(this);
    }

    /** Returns every organization that this one has admitted. */
    public CompletableFuture<Federation> getFederation() {
        return read(TrothGrpc.getGetFederationMethod(), GetFederationRequest.getDefaultInstance());
    }

    public CompletableFuture<KeySet> changeKeySet(KeySet keySet) {
        return write(TrothGrpc.getChangeKeySetMethod(), keySet, FinalRefusals.NONE);
    }

    public CompletableFuture<Organization> addOrganization(Organization organization) {
        return write(TrothGrpc.getAddOrganizationMethod(), organization, FinalRefusals.CREATION);
    }

    /** Repeat it until the state is RETIRED. With its own id, the organization leaves. Neither can be undone. */
    public CompletableFuture<Retirement> retireOrganization(RetireOrganizationRequest request) {
        return write(TrothGrpc.getRetireOrganizationMethod(), request, FinalRefusals.NONE);
    }

    /**
     * Requires a client with one URL: a declaration about one disk must never fail over to another replica. Except for a
     * bootstrap, {@link ApiErrors#UNLOGGED_DECLARATION} is not retried, because a leader may need the caller's next declaration.
     */
    public CompletableFuture<ReplicaStatus> declareDiskIntact(DeclareDiskIntactRequest request) {
        if (pool.getReplicaCount() != 1) {
            throw new IllegalStateException(
                    "declareDiskIntact needs a client with 1 URL; this one has " + pool.getReplicaCount());
        }
        Predicate<ApiError> endsRetries =
                error -> !request.getBootstrap() && error.getMessage().startsWith(ApiErrors.UNLOGGED_DECLARATION);
        return call(
                TrothGrpc.getDeclareDiskIntactMethod(),
                () -> request,
                RetryingCall.Policy.forWrite(FinalRefusals.NONE, timeout, ignored -> false, endsRetries));
    }

    public CompletableFuture<ListBlocksResponse> listBlocks(ListBlocksRequest request) {
        return read(TrothGrpc.getListBlocksMethod(), request);
    }

    /** Returns the contents of the round's audit bundle file. */
    public CompletableFuture<ByteString> exportRound(ExportRoundRequest request) {
        var policy = RetryingCall.Policy.<BundleChunk>forRead(timeout, 0);
        return RetryingCall.start(pool, token, TrothGrpc.getExportRoundMethod(), () -> request, policy)
                .thenApply(chunks -> ByteString.copyFrom(
                        chunks.stream().map(BundleChunk::getData).toList()));
    }

    /** Closes the connections. Outstanding requests fail with a retryable error. */
    @Override
    public void close() {
        pool.close();
    }

    @Nullable
    ApiError checkVerifiable(String roundId) {
        return receipts == null ? null : receipts.checkVerifiable(roundId);
    }

    /** Learns the keys of the round's home if they are unknown and its admission is certified. Fails only if retryable. */
    CompletableFuture<Boolean> fetchHomeKeys(String roundId) {
        if (checkVerifiable(roundId) == null) {
            return VERIFIED;
        }
        String homeId = Identifiers.getOrganizationId(roundId);
        CompletableFuture<Boolean> fetch = admissionReads.computeIfAbsent(
                homeId,
                id -> read(
                                TrothGrpc.getGetAdmissionMethod(),
                                GetAdmissionRequest.newBuilder().setId(id).build())
                        .thenCompose(receipt -> verifyReceipt(checker -> checker.addAdmittedMember(id, receipt)))
                        .exceptionallyCompose(
                                failure -> CallErrors.extractError(failure).getRetryable()
                                        ? CompletableFuture.failedFuture(failure)
                                        : CompletableFuture.completedFuture(false)));
        return fetch.whenComplete((ignored, failure) -> admissionReads.remove(homeId, fetch));
    }

    CompletableFuture<Boolean> verifyAcceptance(SubmitPledgeRequest request, @Nullable Receipt receipt) {
        return verifyReceipt(checker -> checker.checkAcceptance(request, receipt));
    }

    CompletableFuture<Boolean> verifyRefusal(SubmitPledgeRequest request, ApiError refusal, Receipt receipt) {
        return verifyReceipt(checker -> checker.checkRefusal(request, refusal, receipt));
    }

    /** The future fails if {@code check} throws. */
    private CompletableFuture<Boolean> verifyReceipt(Consumer<ReceiptChecker> check) {
        try {
            if (receipts != null) {
                check.accept(receipts);
            }
            return VERIFIED;
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** A pledge that is pending, or that its own organization refused, has no receipt. */
    private CompletableFuture<Pledge> verifyPledge(SubmitPledgeRequest request, Pledge pledge) {
        if (pledge.getStatus() == PledgeStatus.PLEDGE_STATUS_ACCEPTED
                || pledge.getStatus() == PledgeStatus.PLEDGE_STATUS_WITHDRAWN) {
            return verifyReceipt(checker -> checker.checkPledge(request, pledge))
                    .thenApply(ignored -> pledge);
        }
        return pledge.hasReceipt()
                ? verifyRefusal(request, pledge.getRefusal(), pledge.getReceipt())
                        .thenApply(ignored -> pledge)
                : CompletableFuture.completedFuture(pledge);
    }

    private CompletableFuture<Pledge> verifyEffectResponse(RespondToEffectRequest request, Pledge pledge) {
        if (!pledge.getId().equals(request.getEffectId())) {
            return CompletableFuture.failedFuture(ApiErrors.createException(
                    ErrorCode.ERROR_CODE_INTERNAL,
                    "the response for effect_id=" + request.getEffectId() + " is about pledge " + pledge.getId()));
        }
        boolean isDecline = request.getResponse() == EffectResponse.EFFECT_RESPONSE_DECLINED;
        if (isDecline && pledge.getEffectResponse() != request.getResponse()) {
            return CompletableFuture.failedFuture(ApiErrors.createException(
                    ErrorCode.ERROR_CODE_INTERNAL,
                    "the decline of effect_id=" + request.getEffectId() + " returned effect_response="
                            + pledge.getEffectResponse()));
        }
        if (receipts == null) {
            return CompletableFuture.completedFuture(
                    pledge.toBuilder().clearReceipt().build());
        }
        Pledge unverified = pledge.toBuilder().clearReceipt().clearTerms().build();
        if (checkVerifiable(pledge.getRoundId()) != null) {
            return CompletableFuture.completedFuture(unverified);
        }
        return isDecline ? addVerifiedReceipt(pledge).exceptionally(ignored -> unverified) : addVerifiedReceipt(pledge);
    }

    private CompletableFuture<Pledge> addVerifiedReceipt(Pledge pledge) {
        String name = Identifiers.getName(pledge.getId());
        var query =
                GetPledgeRequest.newBuilder().setRoundId(pledge.getRoundId()).setName(name);
        var submission = SubmitPledgeRequest.newBuilder()
                .setRoundId(pledge.getRoundId())
                .setName(name)
                .setTerms(pledge.getTerms());
        return read(TrothGrpc.getGetPledgeMethod(), query.build())
                .thenCompose(
                        stored -> verifyAcceptance(submission.build(), stored.hasReceipt() ? stored.getReceipt() : null)
                                .thenApply(ignored -> pledge.toBuilder()
                                        .setReceipt(stored.getReceipt())
                                        .build()));
    }

    CompletableFuture<Pledge> verifyReportedTerms(String roundId, String name, Pledge pledge) {
        var request = SubmitPledgeRequest.newBuilder().setRoundId(roundId).setName(name);
        return fetchHomeKeys(roundId)
                .thenCompose(ignored ->
                        verifyPledge(request.setTerms(pledge.getTerms()).build(), pledge));
    }

    private CompletableFuture<Round> verifyOutcome(String roundId, Round round) {
        return fetchHomeKeys(roundId)
                .thenCompose(ignored -> verifyOutcome(round, checker -> checker.checkOutcome(roundId, round)));
    }

    /** An agent gets no receipt that would show it other agents' terms. */
    private CompletableFuture<Round> verifyOutcome(Round round, Consumer<ReceiptChecker> check) {
        return isDecided(round)
                        && (round.hasReceipt()
                                || !round.getReceiptWithheld()
                                || round.getStatus() == RoundStatus.ROUND_STATUS_ABANDONED)
                ? verifyReceipt(check).thenApply(ignored -> round)
                : CompletableFuture.completedFuture(round);
    }

    /** A response that cannot be verified does not show that its write failed. */
    private static <R> CompletableFuture<R> reportFailureAsUnknown(CompletableFuture<R> verification) {
        return verification.exceptionally(failure -> {
            throw new UnknownResultException(CallErrors.extractError(failure));
        });
    }

    private <I extends Message, T> CompletableFuture<List<BatchResult<T>>> sendBatches(
            BatchMethod<I, T, ?, ?> method, List<I> items) {
        List<I> copy = List.copyOf(items);
        return CompletableFuture.supplyAsync(() -> awaitBatches(method, copy), Thread::startVirtualThread);
    }

    /** Blocks. One batch needs no other thread, so a runner at its limit on threads still answers. */
    <I extends Message, T> List<BatchResult<T>> awaitBatches(BatchMethod<I, T, ?, ?> method, List<I> items) {
        return new BatchCall<>(pool, token, timeout, method).sendItems(items);
    }

    <Q extends Message, R> CompletableFuture<R> read(MethodDescriptor<Q, R> method, Q request) {
        return readWithWait(method, 0, ignored -> request);
    }

    /** A retry asks only for the remainder of {@code waitMillis}, because a second full wait could exceed the timeout. */
    private <Q extends Message, R> CompletableFuture<R> readWithWait(
            MethodDescriptor<Q, R> method, long waitMillis, LongFunction<Q> createRequest) {
        long startNanos = System.nanoTime();
        Supplier<Q> requestSupplier = () -> {
            long elapsedMillis =
                    Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
            return createRequest.apply(waitMillis > 0 ? Math.max(0, waitMillis - elapsedMillis) : waitMillis);
        };
        return call(method, requestSupplier, RetryingCall.Policy.forRead(timeout, waitMillis));
    }

    <Q extends Message, R> CompletableFuture<R> write(
            MethodDescriptor<Q, R> method, Q request, FinalRefusals finalRefusals) {
        return write(method, request, finalRefusals, ignored -> false);
    }

    private <Q extends Message, R> CompletableFuture<R> write(
            MethodDescriptor<Q, R> method, Q request, FinalRefusals finalRefusals, Predicate<R> isProvisional) {
        return call(
                method,
                () -> request,
                RetryingCall.Policy.forWrite(finalRefusals, timeout, isProvisional, ignored -> false));
    }

    private <Q extends Message, R> CompletableFuture<R> call(
            MethodDescriptor<Q, R> method, Supplier<Q> requestSupplier, RetryingCall.Policy<R> policy) {
        return RetryingCall.start(pool, token, method, requestSupplier, policy).thenApply(List::getFirst);
    }
}
