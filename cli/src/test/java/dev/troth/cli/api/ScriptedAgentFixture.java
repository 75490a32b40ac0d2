package dev.troth.cli.api;

import dev.troth.ledger.key.MembershipChallenge;
import dev.troth.ledger.key.SigningKey;
import dev.troth.node.deployment.ConfigFiles;
import dev.troth.proto.Federation;
import dev.troth.proto.GetStatusRequest;
import dev.troth.proto.MembershipGrpc;
import dev.troth.proto.MembershipProof;
import dev.troth.proto.ProveMembershipRequest;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.TrothGrpc;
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
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** Runs the Java example agent against a replica that the subclass scripts. The federation has "own" and "lost". */
@Timeout(value = 3, unit = TimeUnit.MINUTES)
abstract class ScriptedAgentFixture extends TrothGrpc.TrothImplBase {
    private static final SigningKey KEY = SigningKey.generate(new Random(1));

    private Server server;
    private Process agent;

    void startAgent(Path directory) throws Exception {
        X509Bundle identity = new CertificateBuilder()
                .subject("CN=replica")
                .addSanIpAddress("127.0.0.1")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .sslContext(GrpcSslContexts.configure(SslContextBuilder.forServer(
                                identity.getKeyPair().getPrivate(), identity.getCertificatePath()))
                        .build())
                .addService(this)
                .addService(new MembershipService())
                .build()
                .start();
        var federation = Federation.newBuilder();
        federation.addOrganizationsBuilder().setId("lost");
        federation
                .addOrganizationsBuilder()
                .setId("own")
                .setCaCertificate(identity.getCertificatePEM())
                .getKeySetBuilder()
                .addMembersBuilder()
                .setPublicKey(KEY.getPublicKey())
                .setUrl("https://127.0.0.1:" + server.getPort());
        Path federationFile = directory.resolve("federation.json");
        ConfigFiles.writePublic(federationFile, federation);
        agent = ExampleAgentTest.startAgent(
                federationFile, "java", "own:battery", "secret", directory.resolve("cursor"));
    }

    @Override
    public void getStatus(GetStatusRequest request, StreamObserver<ReplicaStatus> response) {
        response.onNext(ReplicaStatus.newBuilder()
                .setReady(true)
                .setRulesVersion(4)
                .setClockTimeMillis(1)
                .build());
        response.onCompleted();
    }

    @AfterEach
    void stopAgent() throws InterruptedException {
        agent.destroyForcibly().waitFor();
        server.shutdownNow().awaitTermination();
    }

    /** The replica is its organization's only member. */
    private static final class MembershipService extends MembershipGrpc.MembershipImplBase {
        @Override
        public void proveMembership(ProveMembershipRequest request, StreamObserver<MembershipProof> response) {
            var proof = MembershipProof.newBuilder();
            proof.addAttestationsBuilder()
                    .getSignatureBuilder()
                    .setSignature(KEY.signAttestation(new MembershipChallenge("", "own", request.getNonce()), 0));
            response.onNext(proof.build());
            response.onCompleted();
        }
    }
}
