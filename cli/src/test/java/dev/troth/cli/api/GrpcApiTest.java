package dev.troth.cli.api;

import static dev.troth.cli.api.SharedCluster.HOME;
import static dev.troth.cli.api.SharedCluster.PARTICIPANT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.UnknownFieldSet;
import dev.troth.ledger.stream.VerifiedBatch;
import dev.troth.node.deployment.Cluster;
import dev.troth.proto.ApiError;
import dev.troth.proto.BatchProof;
import dev.troth.proto.CancelRoundRequest;
import dev.troth.proto.Condition;
import dev.troth.proto.ConditionList;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ExportRoundRequest;
import dev.troth.proto.GetStatusRequest;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeBatch;
import dev.troth.proto.PledgeResult;
import dev.troth.proto.PledgeResultBatch;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RevokeTokenRequest;
import dev.troth.proto.Role;
import dev.troth.proto.RoundOutcome;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Token;
import dev.troth.proto.TrothGrpc;
import dev.troth.proto.WatchOutcomesRequest;
import dev.troth.proto.Window;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.TlsChannelCredentials;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** Uses plain gRPC stubs, as a client in another language would. */
@ExtendWith(SharedCluster.class)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
class GrpcApiTest {
    private static final Metadata.Key<ApiError> ERROR_KEY =
            Metadata.Key.of("troth-error-bin", ProtoUtils.metadataMarshaller(ApiError.getDefaultInstance()));

    private static final int MAX_ATTEMPT_COUNT = 200;
    /** Any call can get UNAVAILABLE during an election. */
    private static final Map<String, Object> RETRY_POLICY = Map.of(
            "maxAttempts",
            (double) MAX_ATTEMPT_COUNT,
            "initialBackoff",
            "0.1s",
            "maxBackoff",
            "1s",
            "backoffMultiplier",
            2.0,
            "retryableStatusCodes",
            List.of("UNAVAILABLE"));

    private final Cluster cluster;
    private final ManagedChannel homeChannel;
    private final ManagedChannel channel;
    private final TrothGrpc.TrothBlockingV2Stub home;
    private final TrothGrpc.TrothBlockingV2Stub participant;

    GrpcApiTest(Cluster cluster) throws Exception {
        this.cluster = cluster;
        homeChannel = connect(cluster, HOME);
        channel = connect(cluster, PARTICIPANT);
        home = createStub(homeChannel, cluster.getOrganization(HOME).adminToken());
        participant = createStub(channel, cluster.getOrganization(PARTICIPANT).adminToken());
        participant.putResource(PutResourceRequest.newBuilder()
                .setName("fleet")
                .setTerms(ResourceTerms.newBuilder().setCapacityKw(1_000_000))
                .build());
    }

    @AfterAll
    void disconnect() throws IOException {
        homeChannel.shutdownNow();
        channel.shutdownNow();
        SharedCluster.assertNoErrorLogged(cluster);
    }

    @Test
    void streamGivesEachPledgeOneResultAndEndsAfterTheLast() throws Exception {
        String roundId = openRound("streamed");
        int pledgeCount = 20_000; // More than the flow control window.
        List<Integer> numbers = IntStream.range(0, pledgeCount).boxed().toList();
        while (!numbers.isEmpty()) {
            try {
                numbers = streamPledges(roundId, numbers);
            } catch (StatusException exception) {
                // A replica that is starved of CPU loses its lease on the tokens. The whole stream is then repeated.
                assertThat(exception).hasMessageContainingAll("UNAVAILABLE", "read of the tokens did not end within");
            }
        }
    }

    /** Returns the numbers of the pledges that timed out, as any can on a slow machine. Any other UNAVAILABLE fails. */
    private List<Integer> streamPledges(String roundId, List<Integer> numbers) throws Exception {
        List<Integer> retryNumbers = new ArrayList<>();
        var stream = participant.streamPledges();
        for (List<Integer> batchNumbers : Lists.partition(numbers, 1_000)) {
            stream.write(PledgeBatch.newBuilder()
                    .addAllPledges(batchNumbers.stream()
                            .map(number -> createPledge(roundId, "s" + number, number % 100 == 0 ? 0 : 1))
                            .toList())
                    .build());
        }
        stream.halfClose();

        Set<Long> indexes = new HashSet<>();
        for (PledgeResultBatch batch = stream.read(); batch != null; batch = stream.read()) {
            List<VerifiedBatch> proofs = new ArrayList<>();
            for (BatchProof proof : batch.getBatchProofsList()) {
                proofs.add(VerifiedBatch.verify(cluster.getFederation(), proof));
            }
            for (PledgeResult result : batch.getResultsList()) {
                assertThat(indexes.add(result.getIndex())).isTrue();
                int number = numbers.get(Math.toIntExact(result.getIndex()));
                if (number % 100 == 0) {
                    assertThat(result.getError().getMessage()).startsWith("kw");
                } else if (result.getError().getCode() == ErrorCode.ERROR_CODE_UNAVAILABLE) {
                    // The timeouts of CommandRouter and Watchdog.
                    assertThat(result.getError().getMessage())
                            .containsPattern("(was not certified within|has been stalled for) \\d+ s");
                    retryNumbers.add(number);
                } else if (result.getStatus() != PledgeStatus.PLEDGE_STATUS_PENDING) {
                    assertThat(result.getStatus()).as("%s", result).isEqualTo(PledgeStatus.PLEDGE_STATUS_ACCEPTED);
                    StreamMessage answer = proofs.get(result.getBatchProofIndex())
                            .verifyMessage(result.getMessageProof())
                            .message();
                    assertThat(answer.getPledgeAnswer().getName()).isEqualTo("s" + number);
                }
            }
        }
        assertThat(indexes).hasSameSizeAs(numbers);
        return retryNumbers;
    }

    @Test
    void watchReportsAnOutcomeUntilTheTokenIsRevoked() throws Exception {
        Token token = participant.createToken(CreateTokenRequest.newBuilder()
                .setName("watcher")
                .setRole(Role.ROLE_AGENT)
                .build());
        var agent = createStub(channel, token.getSecret());
        var pledges = agent.streamPledges();
        var outcomes = agent.watchOutcomes(WatchOutcomesRequest.getDefaultInstance());
        assertThat(outcomes.read().getOutcomesList()).isEmpty();

        home.cancelRound(
                CancelRoundRequest.newBuilder().setRoundId(openRound("watched")).build());
        assertThat(outcomes.read().getOutcomesList())
                .extracting(RoundOutcome::getRoundId)
                .contains("org-01:watched");

        participant.revokeToken(
                RevokeTokenRequest.newBuilder().setName("watcher").build());
        assertRefused(outcomes::read, Status.Code.UNAUTHENTICATED, "watcher is revoked");
        assertRefused(pledges::read, Status.Code.UNAUTHENTICATED, "watcher is revoked");
    }

    @Test
    void closedConnectionReleasesItsStreams() throws Exception {
        ManagedChannel shortLived = connect(cluster, PARTICIPANT);
        var auditor =
                createStub(shortLived, cluster.getOrganization(PARTICIPANT).adminToken());
        auditor.watchOutcomes(WatchOutcomesRequest.getDefaultInstance()).read();
        auditor.streamPledges().write(PledgeBatch.getDefaultInstance());
        HttpTestClient http = HttpTestClient.connect(cluster, PARTICIPANT, 0, HttpClient.Version.HTTP_2);
        // A scrape counts itself.
        String idle = "troth_admitted_bytes 8192.0";
        assertThat(http.get("/metrics").getText()).doesNotContain(idle);

        shortLived.shutdownNow();

        while (!http.get("/metrics").getText().contains(idle)) {
            Thread.sleep(50);
        }
    }

    @Test
    void refusalCarriesItsApiError() throws Exception {
        String roundId = openRound("refusing");
        SubmitPledgeRequest.Builder unknownField = createPledge(roundId, "unknown-field", 1).toBuilder();
        unknownField
                .getTermsBuilder()
                .setUnknownFields(UnknownFieldSet.newBuilder()
                        .addField(
                                99,
                                UnknownFieldSet.Field.newBuilder().addVarint(1).build())
                        .build());
        SubmitPledgeRequest.Builder deep = createPledge(roundId, "deep", 1).toBuilder();
        Condition condition = Condition.newBuilder().setTotalAtLeastKw(1).build();
        for (int depth = 0; depth < 200; depth++) {
            condition = Condition.newBuilder()
                    .setAllOf(ConditionList.newBuilder().addConditions(condition))
                    .build();
        }
        deep.getTermsBuilder().setCondition(condition);
        var crowded = participant.streamPledges();
        crowded.write(PledgeBatch.newBuilder()
                .addAllPledges(Collections.nCopies(10_001, SubmitPledgeRequest.getDefaultInstance()))
                .build());

        assertRefused(crowded::read, Status.Code.INVALID_ARGUMENT, "the limit is 10000");
        assertRefused(() -> participant.submitPledge(unknownField.build()), Status.Code.INVALID_ARGUMENT, "99");
        assertRefused(() -> participant.submitPledge(deep.build()), Status.Code.INVALID_ARGUMENT, "nesting");
        assertRefused(
                () -> participant.submitPledge(createPledge(roundId, "x".repeat(5 << 20), 1)),
                Status.Code.INVALID_ARGUMENT,
                "4194304 bytes");
        assertRefused(
                () -> participant.submitPledge(createPledge(roundId, "above-capacity", 2_000_000)),
                Status.Code.FAILED_PRECONDITION,
                "org-02:fleet");
        assertRefused(
                () -> createStub(channel, "unknown").getStatus(GetStatusRequest.getDefaultInstance()),
                Status.Code.UNAUTHENTICATED,
                "unknown");
        assertRefused(
                () -> TrothGrpc.newBlockingV2Stub(channel).streamPledges().read(),
                Status.Code.UNAUTHENTICATED,
                "Authorization");
        assertRefused(
                () -> home.exportRound(ExportRoundRequest.newBuilder()
                                .setRoundId("org-01:missing")
                                .build())
                        .read(),
                Status.Code.NOT_FOUND,
                "org-01:missing");
        Pledge valid;
        do {
            valid = participant.submitPledge(createPledge(roundId, "valid", 1));
        } while (valid.getStatus() == PledgeStatus.PLEDGE_STATUS_PENDING);
        assertThat(valid.hasReceipt()).isTrue();
    }

    @Test
    void healthAndReflectionNeedNoToken() throws Exception {
        assertThat(HealthGrpc.newBlockingV2Stub(channel)
                        .check(HealthCheckRequest.getDefaultInstance())
                        .getStatus())
                .isEqualTo(HealthCheckResponse.ServingStatus.SERVING);

        var reflection = ServerReflectionGrpc.newBlockingV2Stub(channel).serverReflectionInfo();
        reflection.write(
                ServerReflectionRequest.newBuilder().setListServices("").build());
        reflection.write(ServerReflectionRequest.newBuilder()
                .setFileContainingSymbol("troth.v1.Troth.OpenRound")
                .build());
        reflection.halfClose();

        assertThat(reflection.read().getListServicesResponse().getService(0).getName())
                .isEqualTo("troth.v1.Troth");
        assertThat(FileDescriptorProto.parseFrom(
                                reflection.read().getFileDescriptorResponse().getFileDescriptorProto(0))
                        .getName())
                .isEqualTo("troth/v1/api.proto");
        assertThat(reflection.read()).isNull();
    }

    private String openRound(String name) throws Exception {
        long deadlineMillis = System.currentTimeMillis() + 3_600_000;
        RoundTerms.Builder terms = RoundTerms.newBuilder()
                .setTargetKw(1)
                .setDeadlineMillis(deadlineMillis)
                .setWindow(Window.newBuilder().setStartMillis(deadlineMillis).setEndMillis(deadlineMillis + 900_000));
        return home.openRound(OpenRoundRequest.newBuilder()
                        .setName(name)
                        .setTerms(terms)
                        .build())
                .getId();
    }

    private static SubmitPledgeRequest createPledge(String roundId, String name, long kw) {
        return SubmitPledgeRequest.newBuilder()
                .setRoundId(roundId)
                .setName(name)
                .setTerms(PledgeTerms.newBuilder().setResource("org-02:fleet").setKw(kw))
                .build();
    }

    private static void assertRefused(ThrowingCallable call, Status.Code expectedCode, String messagePart) {
        Throwable failure = Assertions.catchThrowable(call);
        assertThat(Status.fromThrowable(failure).getCode()).as("%s", failure).isEqualTo(expectedCode);
        assertThat(Status.trailersFromThrowable(failure).get(ERROR_KEY).getMessage())
                .contains(messagePart);
    }

    private static ManagedChannel connect(Cluster cluster, String organizationId) throws IOException {
        URI url = URI.create(cluster.getOrganization(organizationId).getUrls().getFirst());
        return Grpc.newChannelBuilderForAddress(
                        url.getHost(),
                        url.getPort(),
                        TlsChannelCredentials.newBuilder()
                                .trustManager(cluster.getCaFile().toFile())
                                .build())
                .defaultServiceConfig(
                        Map.of("methodConfig", List.of(Map.of("name", List.of(Map.of()), "retryPolicy", RETRY_POLICY))))
                .maxRetryAttempts(MAX_ATTEMPT_COUNT)
                .build();
    }

    @Test
    void givesAProbeOnlyTheReadiness() throws Exception {
        Metadata headers = new Metadata();
        headers.put(Metadata.Key.of("troth-readiness-only", Metadata.ASCII_STRING_MARSHALLER), "true");
        var probe = participant.withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));

        assertThat(participant.getStatus(GetStatusRequest.getDefaultInstance()).getPeersList())
                .isNotEmpty();
        assertThat(probe.getStatus(GetStatusRequest.getDefaultInstance()).toBuilder()
                        .clearReady()
                        .build()
                        .getSerializedSize())
                .isZero();
    }

    private static TrothGrpc.TrothBlockingV2Stub createStub(Channel channel, String token) {
        Metadata headers = new Metadata();
        headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
        return TrothGrpc.newBlockingV2Stub(
                ClientInterceptors.intercept(channel, MetadataUtils.newAttachHeadersInterceptor(headers)));
    }
}
