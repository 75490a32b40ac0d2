package dev.troth.cli.openadr;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.client.TrothClient;
import dev.troth.openadr.dispatch.Event;
import dev.troth.openadr.dispatch.SignalFormat;
import dev.troth.openadr.dispatch.VenSession;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.Federation;
import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.GetStatusRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.Organization;
import dev.troth.proto.Pledge;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.Resource;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.Round;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.TrothGrpc;
import dev.troth.proto.Window;
import io.grpc.Server;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OldReplicaProductTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void declinesADueEffectOfDoubtfulProductAndKeepsServing(boolean existsAtStart, @TempDir Path stateDirectory)
            throws Exception {
        X509Bundle identity = new CertificateBuilder()
                .subject("CN=replica")
                .addSanIpAddress("127.0.0.1")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        var replica = new OldReplica();
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .sslContext(GrpcSslContexts.configure(SslContextBuilder.forServer(identity.toKeyManagerFactory()))
                        .build())
                .addService(replica)
                .build()
                .start();
        try (TrothClient client = TrothClient.newBuilder()
                .setUrls(List.of("https://127.0.0.1:" + server.getPort()))
                .setCaCertificate(identity.getCertificatePEM())
                .setToken("secret")
                .setTimeout(Duration.ofMinutes(2))
                .setFederation(Federation.newBuilder()
                        .addOrganizations(Organization.newBuilder().setId("org-01"))
                        .build())
                .setOrganization("org-01")
                .disableMembershipCheck()
                .disableReceiptVerification()
                .build()) {
            var format = new SignalFormat("absorb", "positive", Set.of());
            var session = new VenSession(client, "org-01:battery", format, stateDirectory);
            if (!existsAtStart) {
                session.completePendingWork();
            }
            replica.hasEffect = true;
            // An effect that precedes the first read may have been sent.
            List<String> cancelledIds = existsAtStart ? List.of("org-01:p1") : List.of();

            assertThat(session.distributeEvents())
                    .allMatch(Event::cancelled)
                    .extracting(Event::id)
                    .isEqualTo(cancelledIds);
            assertThat(replica.pledge.getEffectResponse()).isEqualTo(EffectResponse.EFFECT_RESPONSE_DECLINED);
            assertThat(session.distributeEvents())
                    .allMatch(Event::cancelled)
                    .extracting(Event::id)
                    .isEqualTo(cancelledIds);
        } finally {
            server.shutdownNow().awaitTermination();
        }
    }

    /** Reports no pledge's product, like release 0.2.0. Its resource has changed to absorb during an effect of a shed round. */
    private static final class OldReplica extends TrothGrpc.TrothImplBase {
        volatile boolean hasEffect;
        volatile Pledge pledge = Pledge.newBuilder().setId("org-01:p1").build();

        @Override
        public void getStatus(GetStatusRequest request, StreamObserver<ReplicaStatus> observer) {
            sendResponse(
                    observer,
                    ReplicaStatus.newBuilder()
                            .setReady(true)
                            .setClockTimeMillis(1_000)
                            .build());
        }

        @Override
        public void listEffects(ListEffectsRequest request, StreamObserver<ListEffectsResponse> observer) {
            var effect = Effect.newBuilder()
                    .setId(pledge.getId())
                    .setRoundId("org-01:peak")
                    .setKw(1)
                    .setWindow(Window.newBuilder().setEndMillis(60_000));
            sendResponse(
                    observer,
                    hasEffect
                            ? ListEffectsResponse.newBuilder()
                                    .addEffects(effect)
                                    .build()
                            : ListEffectsResponse.getDefaultInstance());
        }

        @Override
        public void getRound(GetRoundRequest request, StreamObserver<Round> observer) {
            var terms = RoundTerms.newBuilder().setProduct("shed");
            sendResponse(
                    observer,
                    Round.newBuilder()
                            .setStatus(RoundStatus.ROUND_STATUS_FINALIZED)
                            .setTerms(terms)
                            .build());
        }

        @Override
        public void getResource(GetResourceRequest request, StreamObserver<Resource> observer) {
            var terms = ResourceTerms.newBuilder().setProduct("absorb");
            sendResponse(
                    observer,
                    Resource.newBuilder().setVersion(2).setTerms(terms).build());
        }

        @Override
        public void getPledge(GetPledgeRequest request, StreamObserver<Pledge> observer) {
            sendResponse(observer, pledge);
        }

        @Override
        public void respondToEffect(RespondToEffectRequest request, StreamObserver<Pledge> observer) {
            pledge = Pledge.newBuilder()
                    .setId(request.getEffectId())
                    .setEffectResponse(request.getResponse())
                    .build();
            sendResponse(observer, pledge);
        }

        private static <R> void sendResponse(StreamObserver<R> observer, R response) {
            observer.onNext(response);
            observer.onCompleted();
        }
    }
}
