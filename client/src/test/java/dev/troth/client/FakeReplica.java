package dev.troth.client;

import dev.troth.proto.ApiError;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.DeclareDiskIntactRequest;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectResponseResult;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Federation;
import dev.troth.proto.GetAdmissionRequest;
import dev.troth.proto.GetFederationRequest;
import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.GetStatusRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.ListRoundUpdatesRequest;
import dev.troth.proto.ListRoundUpdatesResponse;
import dev.troth.proto.MembershipGrpc;
import dev.troth.proto.MembershipProof;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.OutcomeBatch;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeBatch;
import dev.troth.proto.PledgeResult;
import dev.troth.proto.PledgeResultBatch;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.ProveMembershipRequest;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Receipt;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.Resource;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RespondToEffectsRequest;
import dev.troth.proto.RespondToEffectsResponse;
import dev.troth.proto.Round;
import dev.troth.proto.RoundOutcome;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Token;
import dev.troth.proto.TrothGrpc;
import dev.troth.proto.WatchOutcomesRequest;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** A scripted gRPC server on loopback. While it is paused it receives requests and answers none. */
final class FakeReplica extends TrothGrpc.TrothImplBase {
    /** A streamed pledge to this round gets no result. */
    static final String UNANSWERED_ROUND_ID = "paused:peak";

    static final Pledge ACCEPTED =
            Pledge.newBuilder().setStatus(PledgeStatus.PLEDGE_STATUS_ACCEPTED).build();

    final Queue<SubmitPledgeRequest> receivedPledges = new ConcurrentLinkedQueue<>();
    final Queue<String> receivedSecrets = new ConcurrentLinkedQueue<>();
    final Queue<ListRoundUpdatesRequest> receivedFeedRequests = new ConcurrentLinkedQueue<>();
    final Queue<Long> receivedWaitMillis = new ConcurrentLinkedQueue<>();
    final Queue<String> receivedAuthorizations = new ConcurrentLinkedQueue<>();
    volatile int rulesVersion = 3;
    volatile boolean paused;
    volatile BooleanSupplier ready = () -> true;
    volatile boolean tokenRevoked;
    volatile BiFunction<ListEffectsRequest, ListEffectsResponse, ListEffectsResponse> effectPageFilter =
            (_, page) -> page;
    /** Answers a pledge, or throws {@link ApiException}, or a {@link StatusRuntimeException} as a proxy would. */
    volatile Function<SubmitPledgeRequest, Pledge> pledgeHandler = _ -> ACCEPTED;

    volatile Function<PutResourceRequest, Resource> resourceHandler = _ -> Resource.getDefaultInstance();
    volatile Function<ProveMembershipRequest, MembershipProof> membershipHandler =
            _ -> MembershipProof.getDefaultInstance();
    volatile Pledge effectResponse = ACCEPTED;
    /** The default is that of release 0.5.0. */
    volatile Function<List<RespondToEffectRequest>, List<EffectResponseResult>> responseBatchHandler = _ -> {
        throw Status.UNIMPLEMENTED.asRuntimeException();
    };

    volatile Supplier<Round> roundHandler = Round::getDefaultInstance;
    volatile Supplier<Federation> federationHandler = Federation::getDefaultInstance;

    volatile List<EffectNotice> notices = List.of();
    volatile int outcomeBatchCount = 1;
    /** If false, it answers WatchOutcomes as release 0.5.0 does. */
    volatile boolean resumesOutcomes;

    final List<WatchOutcomesRequest> outcomeRequests = new CopyOnWriteArrayList<>();
    final CountDownLatch outcomesSent = new CountDownLatch(1);

    private final Server server;
    private final String url;

    FakeReplica(X509Bundle identity) throws IOException {
        server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .sslContext(GrpcSslContexts.configure(SslContextBuilder.forServer(
                                identity.getKeyPair().getPrivate(), identity.getCertificatePath()))
                        .build())
                .addService(this)
                .addService(new MembershipGrpc.MembershipImplBase() {
                    @Override
                    public void proveMembership(
                            ProveMembershipRequest request, StreamObserver<MembershipProof> response) {
                        answer(response, () -> membershipHandler.apply(request));
                    }
                })
                .intercept(new ServerInterceptor() {
                    @Override
                    public <Q, R> ServerCall.Listener<Q> interceptCall(
                            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
                        Optional.ofNullable(
                                        headers.get(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER)))
                                .ifPresent(receivedAuthorizations::add);
                        return next.startCall(call, headers);
                    }
                })
                .build()
                .start();
        url = "https://127.0.0.1:" + server.getPort();
    }

    String getUrl() {
        return url;
    }

    void kill() throws InterruptedException {
        server.shutdownNow().awaitTermination();
    }

    @Override
    public void getStatus(GetStatusRequest request, StreamObserver<ReplicaStatus> response) {
        answer(
                response,
                () -> ReplicaStatus.newBuilder()
                        .setReady(ready.getAsBoolean())
                        .setRulesVersion(rulesVersion)
                        .build());
    }

    @Override
    public void submitPledge(SubmitPledgeRequest request, StreamObserver<Pledge> response) {
        receivedPledges.add(request);
        answer(response, () -> pledgeHandler.apply(request));
    }

    @Override
    public void getAdmission(GetAdmissionRequest request, StreamObserver<Receipt> response) {
        response.onError(toStatus(ApiErrors.create(ErrorCode.ERROR_CODE_NOT_FOUND, "not admitted")));
    }

    @Override
    public void putResource(PutResourceRequest request, StreamObserver<Resource> response) {
        answer(response, () -> resourceHandler.apply(request));
    }

    @Override
    public void getRound(GetRoundRequest request, StreamObserver<Round> response) {
        answer(response, roundHandler);
    }

    @Override
    public void openRound(OpenRoundRequest request, StreamObserver<Round> response) {
        answer(response, roundHandler);
    }

    @Override
    public void getPledge(GetPledgeRequest request, StreamObserver<Pledge> response) {
        var submission = SubmitPledgeRequest.newBuilder()
                .setRoundId(request.getRoundId())
                .setName(request.getName());
        answer(response, () -> pledgeHandler.apply(submission.build()));
    }

    @Override
    public void respondToEffect(RespondToEffectRequest request, StreamObserver<Pledge> response) {
        answer(response, () -> effectResponse);
    }

    @Override
    public void respondToEffects(RespondToEffectsRequest request, StreamObserver<RespondToEffectsResponse> response) {
        answer(
                response,
                () -> RespondToEffectsResponse.newBuilder()
                        .addAllResults(responseBatchHandler.apply(request.getResponsesList()))
                        .build());
    }

    @Override
    public void declareDiskIntact(DeclareDiskIntactRequest request, StreamObserver<ReplicaStatus> response) {
        response.onError(toStatus(ApiErrors.create(ErrorCode.ERROR_CODE_UNAVAILABLE, ApiErrors.UNLOGGED_DECLARATION)));
    }

    /** Serves an empty feed. */
    @Override
    public void listRoundUpdates(ListRoundUpdatesRequest request, StreamObserver<ListRoundUpdatesResponse> response) {
        receivedFeedRequests.add(request);
        answer(response, ListRoundUpdatesResponse.newBuilder().setNextCursor("end")::build);
    }

    @Override
    public void getFederation(GetFederationRequest request, StreamObserver<Federation> response) {
        answer(response, federationHandler);
    }

    @Override
    public void createToken(CreateTokenRequest request, StreamObserver<Token> response) {
        receivedSecrets.add(request.getSecret());
        answer(
                response,
                () -> Token.newBuilder()
                        .setName(request.getName())
                        .setRevoked(tokenRevoked)
                        .build());
    }

    /** Serves an endless feed in which the effect after cursor N has id N + 1, and a warning. */
    @Override
    public void listEffects(ListEffectsRequest request, StreamObserver<ListEffectsResponse> response) {
        receivedWaitMillis.add(request.getWaitMillis());
        String next = Integer.toString(request.getAfter().isEmpty() ? 1 : Integer.parseInt(request.getAfter()) + 1);
        answer(
                response,
                () -> effectPageFilter.apply(
                        request,
                        ListEffectsResponse.newBuilder()
                                .addEffects(Effect.newBuilder().setId(next))
                                .addAllNotices(notices)
                                .addAllWarnings(
                                        request.getIncludeWarnings()
                                                ? List.of(EffectWarning.newBuilder()
                                                        .setEffectId(next)
                                                        .build())
                                                : List.of())
                                .setNextCursor(next)
                                .build()));
    }

    /** Confirms the subscription, then sends batches of one outcome whose round id is this replica's URL. */
    @Override
    public void watchOutcomes(WatchOutcomesRequest request, StreamObserver<OutcomeBatch> response) {
        outcomeRequests.add(request);
        if (!resumesOutcomes && !request.equals(WatchOutcomesRequest.getDefaultInstance())) {
            response.onError(toStatus(ApiErrors.create(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, "unknown field")));
            return;
        }
        response.onNext(OutcomeBatch.getDefaultInstance());
        for (int index = 0; index < outcomeBatchCount; index++) {
            response.onNext(OutcomeBatch.newBuilder()
                    .setNextCursor(resumesOutcomes ? url : "")
                    .addOutcomes(RoundOutcome.newBuilder().setRoundId(url))
                    .build());
        }
        outcomesSent.countDown();
    }

    @Override
    public StreamObserver<PledgeBatch> streamPledges(StreamObserver<PledgeResultBatch> response) {
        return new StreamObserver<>() {
            private long nextIndex;

            @Override
            public void onNext(PledgeBatch batch) {
                receivedPledges.addAll(batch.getPledgesList());
                var results = PledgeResultBatch.newBuilder();
                try {
                    batch.getPledgesList().forEach(request -> {
                        PledgeResult result = execute(request, results);
                        if (!request.getRoundId().equals(UNANSWERED_ROUND_ID)) {
                            results.addResults(0, result);
                        }
                    });
                } catch (StatusRuntimeException e) {
                    response.onError(e);
                    return;
                }
                if (!paused) {
                    response.onNext(results.build());
                }
            }

            private PledgeResult execute(SubmitPledgeRequest request, PledgeResultBatch.Builder results) {
                var result = PledgeResult.newBuilder().setIndex(nextIndex++);
                try {
                    Pledge pledge = pledgeHandler.apply(request);
                    if (pledge.hasReceipt()) {
                        result.setMessageProof(pledge.getReceipt().getMessage())
                                .setBatchProofIndex(results.getBatchProofsCount());
                        results.addBatchProofs(pledge.getReceipt().getBatch());
                    }
                    return (pledge.hasRefusal()
                                    ? result.setError(pledge.getRefusal())
                                    : result.setStatus(pledge.getStatus()))
                            .build();
                } catch (ApiException e) {
                    return result.setError(e.getError()).build();
                }
            }

            @Override
            public void onError(Throwable error) {}

            @Override
            public void onCompleted() {
                response.onCompleted();
            }
        };
    }

    private <T> void answer(StreamObserver<T> response, Supplier<T> handler) {
        if (paused) {
            return;
        }
        try {
            response.onNext(handler.get());
            response.onCompleted();
        } catch (ApiException e) {
            response.onError(toStatus(e.getError()));
        } catch (StatusRuntimeException e) {
            response.onError(e);
        }
    }

    /** Returns what ends a whole call with a replica's error. */
    static StatusRuntimeException toStatus(ApiError error) {
        var trailers = new Metadata();
        trailers.put(CallErrors.ERROR_TRAILER, error);
        return Status.FAILED_PRECONDITION.asRuntimeException(trailers);
    }
}
