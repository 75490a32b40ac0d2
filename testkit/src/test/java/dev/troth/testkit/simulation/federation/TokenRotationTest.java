package dev.troth.testkit.simulation.federation;

import static dev.troth.proto.ErrorCode.ERROR_CODE_ID_CONFLICT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_PERMISSION_DENIED;
import static dev.troth.testkit.simulation.Identities.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.troth.node.api.TrothService;
import dev.troth.proto.Caller;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.ListTokensRequest;
import dev.troth.proto.RevokeTokenRequest;
import dev.troth.proto.Role;
import dev.troth.proto.Token;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class TokenRotationTest extends AgentScenario {
    @Test
    void tokenOutlivesNoTokenThatCreatedIt() {
        long expiresAtMillis = simulation.getWallMillis() + 60_000;
        call(getReplica(0), createToken(ADMIN, "contractor", "a", expiresAtMillis));
        Caller contractor = call(getReplica(1), service -> service.authenticate(toSecret("a")));

        assertRefused(getReplica(1), createToken(contractor, "permanent", "b", 0), ERROR_CODE_PERMISSION_DENIED);
        assertRefused(
                getReplica(1),
                createToken(contractor, "later", "c", expiresAtMillis + 1),
                ERROR_CODE_PERMISSION_DENIED);
        assertThat(call(getReplica(1), createToken(contractor, "equal", "d", expiresAtMillis))
                        .getExpiresAtMillis())
                .isEqualTo(expiresAtMillis);
    }

    @Test
    void endedTokenKeepsItsNameSecretAndListingAfterItHasLeftMemory() {
        call(getReplica(0), createToken(ADMIN, "expired", "a", simulation.getWallMillis() + 5_000));
        call(getReplica(0), createToken(ADMIN, "revoked", "b", 0));
        revokeToken("revoked");
        checkpointAndRestart();
        call(getReplica(0), createToken(ADMIN, "new", "c", 0));

        assertThatThrownBy(() -> call(getReplica(1), service -> service.authenticate(toSecret("a"))))
                .hasMessageContaining("expired at");
        assertThatThrownBy(() -> call(getReplica(1), service -> service.authenticate(toSecret("b"))))
                .hasMessageContaining("is revoked");
        assertRefused(getReplica(1), createToken(ADMIN, "other", "a", 0), ERROR_CODE_ID_CONFLICT);
        assertRefused(getReplica(1), createToken(ADMIN, "revoked", "d", 0), ERROR_CODE_ID_CONFLICT);
        revokeToken("expired");
        assertThat(call(getReplica(1), service -> service.listTokens(ADMIN, ListTokensRequest.getDefaultInstance()))
                        .getTokensList())
                .extracting(Token::getName, Token::getExpired, Token::getRevoked)
                .containsExactly(
                        tuple("admin", false, false),
                        tuple("expired", true, true),
                        tuple("new", false, false),
                        tuple("revoked", false, true));
    }

    private void revokeToken(String name) {
        var request = RevokeTokenRequest.newBuilder().setName(name).build();
        call(getReplica(0), service -> service.revokeToken(ADMIN, request));
    }

    private static Function<TrothService, CompletableFuture<Token>> createToken(
            Caller caller, String name, String secretCharacter, long expiresAtMillis) {
        var request = CreateTokenRequest.newBuilder()
                .setName(name)
                .setRole(Role.ROLE_ADMIN)
                .setSecret(toSecret(secretCharacter));
        if (expiresAtMillis != 0) {
            request.setExpiresAtMillis(expiresAtMillis);
        }
        return service -> service.createToken(caller, request.build());
    }

    private static String toSecret(String character) {
        return character.repeat(32);
    }
}
