package dev.troth.testkit.simulation.federation;

import dev.troth.checker.history.History;
import dev.troth.checker.history.Observation;
import dev.troth.node.api.EncodedResults;
import dev.troth.node.api.Futures;
import dev.troth.node.api.PledgeIntake;
import dev.troth.node.api.TrothService;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.CancelRoundRequest;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EndRoundRequest;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.OutcomeBatch;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeBatch;
import dev.troth.proto.PledgeResult;
import dev.troth.proto.PledgeResultBatch;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Receipt;
import dev.troth.proto.Resource;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.Role;
import dev.troth.proto.Round;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.WatchOutcomesRequest;
import dev.troth.proto.WithdrawPledgeRequest;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import dev.troth.testkit.simulation.Identities;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** The operators and agents of one organization. Records every answer that they receive. */
final class OrganizationClient {
    private static final Caller OPERATOR = createCaller("operator", Role.ROLE_OPERATOR);
    private static final Caller AGENT = createCaller(TermsGenerator.AGENT_NAME, Role.ROLE_AGENT);
    private static final int MAX_ATTEMPT_COUNT = 8;

    private final RunContext context;
    private final Choices choices;
    private final SimulatedOrganization organization;
    private final History history;
    private final ReadOrderChecker readOrder;
    private final List<ListEffectsResponse> feedPages = new ArrayList<>();
    private String effectCursor = "";

    OrganizationClient(RunContext context, SimulatedOrganization organization, History history) {
        this.context = context;
        this.choices = context.createChoices();
        this.organization = organization;
        this.history = history;
        this.readOrder = new ReadOrderChecker(context, organization.getId());
    }

    SimulatedOrganization getOrganization() {
        return organization;
    }

    String getOrganizationId() {
        return organization.getId();
    }

    /** Reads the resource's version and replaces its terms, and repeats both after a conflict. */
    void putResource(String name, ResourceTerms terms, Runnable onReply) {
        organization.callWithRetries(
                Integer.MAX_VALUE, service -> putAtCurrentVersion(service, Identities.ADMIN, name, terms), reply -> {
                    if (reply instanceof Reply.Failure<Resource>(ApiError error)
                            && error.getCode() == ErrorCode.ERROR_CODE_INVALID_STATE
                            && error.getMessage().startsWith("if_version")) {
                        putResource(name, terms, onReply);
                    } else {
                        onReply.run();
                    }
                });
    }

    void tryPutResource(String name, ResourceTerms terms) {
        organization.call(service -> putAtCurrentVersion(service, Identities.ADMIN, name, terms), _ -> {});
    }

    /** The terms may exceed the ceiling, and are then refused. */
    void tryPutResourceAsAgent(String name, ResourceTerms terms) {
        organization.call(service -> putAtCurrentVersion(service, AGENT, name, terms), _ -> {});
    }

    private static CompletableFuture<Resource> putAtCurrentVersion(
            TrothService service, Caller caller, String name, ResourceTerms terms) {
        var put = PutResourceRequest.newBuilder().setName(name).setTerms(terms);
        return service.getResource(
                        Identities.ADMIN,
                        GetResourceRequest.newBuilder().setName(name).build())
                .thenApply(Resource::getVersion)
                .exceptionallyCompose(failure -> Futures.toApiError(failure).getCode() == ErrorCode.ERROR_CODE_NOT_FOUND
                        ? CompletableFuture.completedFuture(0L)
                        : CompletableFuture.failedFuture(failure))
                .thenCompose(version ->
                        service.putResource(caller, put.setIfVersion(version).build()));
    }

    void openRound(String name, RoundTerms terms, Consumer<Reply<Round>> onReply) {
        var request =
                OpenRoundRequest.newBuilder().setName(name).setTerms(terms).build();
        send(service -> service.openRound(OPERATOR, request), reply -> {
            reply.ifSuccess(round -> history.record(new Observation.RoundOpened(round.getId(), terms)));
            reply.ifSuccess(this::recordRound);
            onReply.accept(reply);
        });
    }

    void cancelRound(String roundId) {
        var request = CancelRoundRequest.newBuilder().setRoundId(roundId).build();
        send(service -> service.cancelRound(OPERATOR, request), reply -> reply.ifSuccess(this::recordRound));
    }

    /** An {@code atMillis} of 0 ends the round at once. */
    void endRound(String roundId, long atMillis) {
        var request = EndRoundRequest.newBuilder()
                .setRoundId(roundId)
                .setAtMillis(atMillis)
                .setReason("simulated")
                .build();
        send(service -> service.endRound(OPERATOR, request), reply -> reply.ifSuccess(this::recordRound));
    }

    void readRound(String roundId, Consumer<Reply<Round>> onReply) {
        var request = GetRoundRequest.newBuilder()
                .setRoundId(roundId)
                .setStale(choices.drawChance(0.2))
                .setWaitMillis(choices.drawChance(0.2) ? 1_000 : 0)
                .build();
        Consumer<Reply<Round>> checkOrder = readOrder.beginRead(roundId, ReadOrderChecker::getRank);
        send(service -> service.getRound(OPERATOR, request), reply -> {
            if (!request.getStale()) {
                checkOrder.accept(reply);
            }
            reply.ifSuccess(this::recordRound);
            onReply.accept(reply);
        });
    }

    void submitPledge(SubmitPledgeRequest request, Consumer<Reply<Pledge>> onReply) {
        send(service -> service.submitPledge(AGENT, request), reply -> {
            history.record(
                    switch (reply) {
                        case Reply.Success(Pledge pledge) ->
                            Observation.PledgeReply.of(getOrganizationId(), request, pledge);
                        case Reply.Failure(ApiError error) ->
                            Observation.PledgeReply.of(getOrganizationId(), request, error);
                    });
            reply.ifSuccess(this::recordPledge);
            onReply.accept(reply);
        });
    }

    /** Submits {@code requests} as one batch of a streaming call, and resends it if any result is unknown. */
    void streamPledges(List<SubmitPledgeRequest> requests) {
        Function<TrothService, CompletableFuture<Boolean>> call = service -> callStream(service, requests);
        send(
                call,
                reply -> reply.ifSuccess(complete -> {
                    if (!complete) {
                        send(call, _ -> {});
                    }
                }));
    }

    void withdrawPledge(String roundId, String name) {
        var request = WithdrawPledgeRequest.newBuilder()
                .setRoundId(roundId)
                .setName(name)
                .build();
        send(service -> service.withdrawPledge(AGENT, request), reply -> reply.ifSuccess(this::recordPledge));
    }

    void readPledge(String roundId, String name) {
        var request =
                GetPledgeRequest.newBuilder().setRoundId(roundId).setName(name).build();
        Consumer<Reply<Pledge>> checkOrder =
                readOrder.beginRead(Identifiers.join(getOrganizationId(), name), ReadOrderChecker::getRank);
        send(
                service -> service.getPledge(AGENT, request),
                checkOrder.andThen(reply -> reply.ifSuccess(this::recordPledge)));
    }

    /** Subscribes to outcomes at one replica, for as long as its process lives. */
    void watchOutcomes() {
        var stream = new RecordingStream<OutcomeBatch>(batch -> batch.getOutcomesList()
                .forEach(outcome -> history.record(new Observation.OutcomeReport(getOrganizationId(), outcome))));
        choices.drawElement(organization.getReplicas()).execute(service -> {
            var _ = stream.open(
                    output -> service.watchOutcomes(OPERATOR, WatchOutcomesRequest.getDefaultInstance(), output));
        });
    }

    /** Reads the effect feed from the cursor to its end, in small pages, each from any replica. */
    void readEffects(boolean responds, Runnable onEnd) {
        var request = ListEffectsRequest.newBuilder()
                .setAfter(effectCursor)
                .setIncludeWarnings(true)
                .setLimit(choices.drawInt(1, 8))
                .build();
        organization.callUntilAccepted(service -> service.listEffects(AGENT, request), page -> {
            // Another read may have advanced the cursor meanwhile.
            if (request.getAfter().equals(effectCursor)) {
                effectCursor = page.getNextCursor();
                feedPages.add(page);
                choices.drawSubset(page.getEffectsList(), responds ? 0.3 : 0).forEach(this::respondToEffect);
            }
            if (page.getEffectsCount() + page.getNoticesCount() + page.getWarningsCount() == 0) {
                onEnd.run();
            } else {
                readEffects(responds, onEnd);
            }
        });
    }

    /** Call it after {@link #readEffects} has passed the block at {@code completeHeight}. */
    void recordCompleteFeed(long completeHeight) {
        history.record(new Observation.EffectFeedRead(
                getOrganizationId(), List.copyOf(feedPages), completeHeight, /* includesWarnings= */ true));
    }

    /** Declines whether or not the pledge has an effect yet. */
    void declinePledge(String pledgeId) {
        var request = RespondToEffectRequest.newBuilder()
                .setEffectId(pledgeId)
                .setResponse(EffectResponse.EFFECT_RESPONSE_DECLINED)
                .build();
        Caller caller = choices.drawElement(List.of(AGENT, OPERATOR));
        send(service -> service.respondToEffect(caller, request), reply -> reply.ifSuccess(this::recordPledge));
    }

    private void respondToEffect(Effect effect) {
        var builder = RespondToEffectRequest.newBuilder()
                .setEffectId(effect.getId())
                .setResponse(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED);
        if (choices.drawChance(0.3)) {
            builder.setResponse(EffectResponse.EFFECT_RESPONSE_DECLINED);
        } else if (choices.drawChance(0.4)) {
            // It is never renewed. An organization that lacks rules version 5 refuses it.
            builder.setValidForMillis(choices.drawDuration(20, 5_000).toMillis());
        }
        var request = builder.build();
        send(service -> service.respondToEffect(AGENT, request), reply -> reply.ifSuccess(this::recordPledge));
    }

    /** Some clients give up early, which leaves requests whose result nobody learns. */
    private <T> void send(Function<TrothService, CompletableFuture<T>> request, Consumer<Reply<T>> onReply) {
        context.incrementCounter("request");
        organization.callWithRetries(choices.drawInt(1, MAX_ATTEMPT_COUNT), request, onReply);
    }

    private void recordRound(Round round) {
        history.record(new Observation.RoundRead(getOrganizationId(), round));
        readOrder.observeRank(round.getId(), ReadOrderChecker.getRank(round));
    }

    private void recordPledge(Pledge pledge) {
        history.record(new Observation.PledgeRead(getOrganizationId(), pledge));
        readOrder.observeRank(pledge.getId(), ReadOrderChecker.getRank(pledge));
    }

    /**
     * Returns whether every result is known. The call fails only if some are unknown and no pledge has a status, so
     * that each status is subject to the check that its replica has caught up.
     */
    private CompletableFuture<Boolean> callStream(TrothService service, List<SubmitPledgeRequest> requests) {
        List<PledgeResult> results = new ArrayList<>();
        var stream = new RecordingStream<EncodedResults>(encoded -> {
            PledgeResultBatch batch = encoded.parseBatch();
            recordResults(requests, batch);
            results.addAll(batch.getResultsList());
        });
        return stream.open(output -> {
                    PledgeIntake intake = service.streamPledges(AGENT, output);
                    intake.submit(
                            PledgeBatch.newBuilder().addAllPledges(requests).build());
                    intake.finish();
                })
                .thenApply(_ -> {
                    Optional<ApiError> retryableError = results.stream()
                            .map(PledgeResult::getError)
                            .filter(ApiError::getRetryable)
                            .findFirst();
                    if (retryableError.isPresent() && results.stream().allMatch(PledgeResult::hasError)) {
                        throw new ApiException(retryableError.get());
                    }
                    return retryableError.isEmpty();
                });
    }

    private void recordResults(List<SubmitPledgeRequest> requests, PledgeResultBatch results) {
        for (PledgeResult result : results.getResultsList()) {
            Receipt receipt = result.hasMessageProof()
                    ? Receipt.newBuilder()
                            .setMessage(result.getMessageProof())
                            .setBatch(results.getBatchProofs(result.getBatchProofIndex()))
                            .build()
                    : null;
            history.record(new Observation.PledgeReply(
                    getOrganizationId(),
                    requests.get((int) result.getIndex()),
                    result.getStatus(),
                    result.getError().getCode(),
                    receipt));
        }
    }

    private static Caller createCaller(String name, Role role) {
        return Caller.newBuilder()
                .setTokenName(name)
                .setSubject(name)
                .setRole(role)
                .build();
    }
}
