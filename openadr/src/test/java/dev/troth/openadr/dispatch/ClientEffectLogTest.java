package dev.troth.openadr.dispatch;

import static dev.troth.openadr.dispatch.InMemoryEffectLog.toInstant;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.client.TrothClient;
import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Federation;
import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.GetStatusRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.Organization;
import dev.troth.proto.Pledge;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.Round;
import dev.troth.proto.TrothGrpc;
import dev.troth.protocol.ApiErrors;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.StreamObserver;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The expiry of an acknowledgement, against a scripted replica on loopback. */
class ClientEffectLogTest {
    private static final CertifiedEffect EFFECT =
            new CertifiedEffect("own:a", "own:round", 40, toInstant(60), toInstant(120), toInstant(10), "00");

    private static final Pledge ISSUED =
            Pledge.newBuilder().setEffectIssued(true).build();
    private static final String CURSOR = "1~7";

    private final List<RespondToEffectRequest> declines = new CopyOnWriteArrayList<>();
    private volatile String nextCursor = CURSOR;
    private volatile Instant windowEnd = EFFECT.end();
    private volatile Instant time = EFFECT.start();
    private volatile boolean isAgent = true;
    private volatile Map<String, Pledge> pledgesByName = Map.of();
    private Server server;
    private TrothClient client;
    private ClientEffectLog log;

    private final class ScriptedReplica extends TrothGrpc.TrothImplBase {
        @Override
        public void getStatus(GetStatusRequest request, StreamObserver<ReplicaStatus> response) {
            response.onNext(ReplicaStatus.newBuilder()
                    .setReady(true)
                    .setRulesVersion(5)
                    .setClockTimeMillis(time.toEpochMilli())
                    .build());
            response.onCompleted();
        }

        @Override
        public void respondToEffect(RespondToEffectRequest request, StreamObserver<Pledge> response) {
            if (request.getResponse() == EFFECT_RESPONSE_DECLINED) {
                declines.add(request);
            }
            if (isAgent) {
                response.onNext(Pledge.newBuilder()
                        .setId(request.getEffectId())
                        .setEffectResponse(request.getResponse())
                        .build());
                response.onCompleted();
            } else {
                sendError(response, Status.PERMISSION_DENIED, ErrorCode.ERROR_CODE_PERMISSION_DENIED);
            }
        }

        @Override
        public void getPledge(GetPledgeRequest request, StreamObserver<Pledge> response) {
            Pledge pledge = pledgesByName.get(request.getName());
            if (pledge != null && request.getRoundId().equals(EFFECT.roundId())) {
                response.onNext(pledge);
                response.onCompleted();
            } else {
                sendError(response, Status.NOT_FOUND, ErrorCode.ERROR_CODE_NOT_FOUND);
            }
        }

        @Override
        public void getRound(GetRoundRequest request, StreamObserver<Round> response) {
            Round.Builder round = Round.newBuilder().setId(request.getRoundId());
            round.getTermsBuilder()
                    .getWindowBuilder()
                    .setStartMillis(EFFECT.start().toEpochMilli())
                    .setEndMillis(windowEnd.toEpochMilli());
            response.onNext(round.build());
            response.onCompleted();
        }

        @Override
        public void listEffects(ListEffectsRequest request, StreamObserver<ListEffectsResponse> response) {
            response.onNext(
                    ListEffectsResponse.newBuilder().setNextCursor(nextCursor).build());
            response.onCompleted();
        }

        private static void sendError(StreamObserver<Pledge> response, Status status, ErrorCode code) {
            var trailers = new Metadata();
            trailers.put(
                    Metadata.Key.of("troth-error-bin", ProtoUtils.metadataMarshaller(ApiError.getDefaultInstance())),
                    ApiErrors.create(code, "scripted error"));
            response.onError(status.asRuntimeException(trailers));
        }
    }

    @BeforeEach
    void acknowledgeEffect() throws Exception {
        X509Bundle authority = new CertificateBuilder()
                .subject("CN=authority")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        X509Bundle identity = new CertificateBuilder()
                .subject("CN=replica")
                .addSanIpAddress("127.0.0.1")
                .buildIssuedBy(authority);
        server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .sslContext(GrpcSslContexts.configure(SslContextBuilder.forServer(
                                identity.getKeyPair().getPrivate(), identity.getCertificatePath()))
                        .build())
                .addService(new ScriptedReplica())
                .build()
                .start();
        client = TrothClient.newBuilder()
                .setUrls(List.of("https://127.0.0.1:" + server.getPort()))
                .setCaCertificate(authority.getCertificatePEM())
                .setToken("secret")
                .setOrganization("own")
                .setFederation(Federation.newBuilder()
                        .addOrganizations(Organization.newBuilder().setId("own"))
                        .build())
                .disableReceiptVerification()
                .disableMembershipCheck()
                .build();
        log = new ClientEffectLog(client, "own:pump", "shed");
        log.recordResponse(EFFECT.id(), EFFECT_RESPONSE_ACKNOWLEDGED, "");
        var _ = log.readTime();
    }

    @AfterEach
    void stopReplica() throws InterruptedException {
        client.close();
        server.shutdownNow().awaitTermination();
    }

    @Test
    void repeatsARefusedExpiry() {
        isAgent = false;
        log.expireAcknowledgement(EFFECT);
        assertThat(log.hasExpiredAcknowledgement(EFFECT.id())).isFalse();

        isAgent = true;
        log.expireAcknowledgement(EFFECT);
        assertThat(log.hasExpiredAcknowledgement(EFFECT.id())).isTrue();
    }

    @Test
    void declinesAnEndedEffectThatNoSnapshotHasUnlessItsAcknowledgementExpired() {
        pledgesByName =
                Map.of("a", ISSUED.toBuilder().setAcknowledgementExpired(true).build());
        assertThat(log.declineEndedEffect(EFFECT, "")).isFalse();
        assertThat(declines).isEmpty();

        pledgesByName = Map.of("a", ISSUED);
        assertThat(log.declineEndedEffect(EFFECT, "")).isTrue();
        assertThat(declines).hasSize(1);
    }

    @Test
    void declinesNothingIfASiteRecoveryHasReusedTheIdOfAnEndedEffect() {
        // The name is in another round.
        assertThat(log.declineEndedEffect(EFFECT, "")).isFalse();

        pledgesByName = Map.of("a", Pledge.getDefaultInstance());
        assertThat(log.declineEndedEffect(EFFECT, "")).isFalse();

        pledgesByName = Map.of("a", ISSUED);
        windowEnd = toInstant(300);
        assertThat(log.declineEndedEffect(EFFECT, "")).isFalse();

        assertThat(declines).isEmpty();
    }

    @Test
    void detectsAnEffectThatASiteRecoveryHasLostBeforeTheFirstSnapshot() {
        assertThat(log.isLostInRecovery(EFFECT)).isTrue();

        // The round is being decided again.
        pledgesByName = Map.of("a", Pledge.getDefaultInstance());
        assertThat(log.isLostInRecovery(EFFECT)).isFalse();

        windowEnd = toInstant(300);
        assertThat(log.isLostInRecovery(EFFECT)).isTrue();
    }

    @Test
    void reportsNoLostEffectWithoutASiteRecovery() {
        nextCursor = "7";

        assertThat(log.isLostInRecovery(EFFECT)).isFalse();
    }

    @Test
    void sendsTheFeedCursorWithTheDeclineOfAnEndedEffect() {
        pledgesByName = Map.of("a", ISSUED);
        var _ = log.readSnapshot(time);

        assertThat(log.declineEndedEffect(EFFECT, "")).isTrue();

        assertThat(declines).extracting(RespondToEffectRequest::getIfCursor).containsExactly(CURSOR);
    }

    @Test
    void recordsNoExpiryThatIsAnsweredAfterTheEnd() {
        time = EFFECT.end();
        var _ = log.readTime();

        log.expireAcknowledgement(EFFECT);

        assertThat(log.hasExpiredAcknowledgement(EFFECT.id())).isFalse();
    }
}
