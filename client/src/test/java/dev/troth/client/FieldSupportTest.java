package dev.troth.client;

import static dev.troth.client.TrothClient.await;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.MemberStatus;
import dev.troth.proto.ReplicaStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class FieldSupportTest extends TwoReplicaFixture {
    private static final ListEffectsRequest ACTIVE =
            ListEffectsRequest.newBuilder().setActive(true).build();

    private final FieldSupport support = new FieldSupport();

    @Test
    void fieldThatTheReplicasWouldIgnoreIsNotSent() {
        first.rulesVersion = 3;
        second.rulesVersion = 3;
        var token = CreateTokenRequest.newBuilder().setName("contractor");

        assertThat(List.<CompletableFuture<?>>of(
                        client.createToken(token.clone().setExpiresAtMillis(1).build()),
                        client.listEffects(ACTIVE),
                        client.getResource(
                                GetResourceRequest.newBuilder().setHistory(true).build())))
                .extracting(TwoReplicaFixture::catchError)
                .allSatisfy(error -> {
                    assertThat(error.getCode()).isEqualTo(ErrorCode.ERROR_CODE_INVALID_STATE);
                    assertThat(error.getMessage()).contains("needs rules version 4", "was not sent");
                });
        assertThat(first.receivedSecrets).isEmpty();
        assertThat(second.receivedSecrets).isEmpty();
    }

    @Test
    void beforeTheActivationEveryMemberMustKnowTheFieldEachTime() {
        assertThat(sendRequest(3, "0.4.0", "0.5.0")).isTrue();

        assertThatThrownBy(() -> sendRequest(3, "0.4.0", "0.3.0")).hasMessageContaining("field active needs");
        assertThatThrownBy(() -> sendRequest(3, "0.4.0", "")).hasMessageContaining("field active needs");
    }

    @Test
    void activationIsRemembered() {
        assertThat(sendRequest(4)).isTrue();

        assertThat(sendRequest(3)).isTrue();
    }

    private boolean sendRequest(int rulesVersion, String... releases) {
        var status = ReplicaStatus.newBuilder().setRulesVersion(rulesVersion);
        for (String release : releases) {
            status.addMembers(MemberStatus.newBuilder().setRelease(release));
        }
        return await(
                support.sendIfSupported(ACTIVE, () -> completedFuture(status.build()), () -> completedFuture(true)));
    }
}
