package dev.troth.client;

import static dev.troth.client.TrothClient.await;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.troth.proto.ApiError;
import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.ApiException;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** A client of two scripted replicas. Their responses have no receipts unless a test adds them. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class TwoReplicaFixture {
    static final Duration FAILOVER_TIMEOUT = Duration.ofMillis(480);
    static final Federation FEDERATION_WITHOUT_HOME = Federation.newBuilder()
            .addOrganizations(Organization.newBuilder().setId("org-02"))
            .build();

    X509Bundle authority;
    X509Bundle identity;
    FakeReplica first;
    FakeReplica second;
    TrothClient client;

    @BeforeEach
    void startReplicas() throws Exception {
        authority = createAuthority();
        identity = new CertificateBuilder()
                .subject("CN=replica")
                .addSanIpAddress("127.0.0.1")
                .buildIssuedBy(authority);
        first = new FakeReplica(identity);
        second = new FakeReplica(identity);
        client = newBuilder().build();
    }

    @AfterEach
    void stopReplicas() throws InterruptedException {
        client.close();
        first.kill();
        second.kill();
    }

    TrothClientBuilder newBuilder() {
        return newDefaultBuilder().disableReceiptVerification();
    }

    /** Replaces {@link #client} with one that leaves a silent replica. Only {@code first} answers until it is paused. */
    void enableFailover() {
        second.ready = () -> first.paused;
        client.close();
        client = newBuilder().setFailoverTimeout(FAILOVER_TIMEOUT).build();
    }

    /** Its client never takes a slow machine for a silent replica. */
    TrothClientBuilder newDefaultBuilder() {
        return newBuilderWithoutFederation()
                .setFederation(new FakeHome().createFederation())
                .setOrganization("org-01")
                .disableMembershipCheck();
    }

    TrothClientBuilder newBuilderWithoutFederation() {
        return TrothClient.newBuilder()
                .setUrls(List.of(first.getUrl(), second.getUrl()))
                .setCaCertificate(authority.getCertificatePEM())
                .setFailoverTimeout(Duration.ofHours(1))
                .setToken("secret");
    }

    static X509Bundle createAuthority() throws Exception {
        return new CertificateBuilder()
                .subject("CN=authority")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
    }

    static List<CompletableFuture<PledgeResponse>> submitPledges(PledgeStream stream, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> stream.submit(createPledge(index)))
                .toList();
    }

    static SubmitPledgeRequest createPledge(int index) {
        return SubmitPledgeRequest.newBuilder()
                .setRoundId("org-01:peak")
                .setName("p" + index)
                .build();
    }

    static ApiError catchError(CompletableFuture<?> future) {
        return catchThrowableOfType(ApiException.class, () -> await(future)).getError();
    }
}
