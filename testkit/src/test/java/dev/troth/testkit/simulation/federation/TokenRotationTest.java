package dev.troth.testkit.simulation.federation;

import static dev.troth.proto.ErrorCode.ERROR_CODE_ID_CONFLICT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_OVERLOADED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_PERMISSION_DENIED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_UNAUTHENTICATED;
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
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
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

    @Test
    void expiredTokenDeclaresNoDiskWhileTheMajorityIsDown() {
        long nowMillis = simulation.getWallMillis();
        call(getReplica(0), createToken(ADMIN, "expired", "a", nowMillis + 120_000));
        call(getReplica(0), createToken(ADMIN, "valid", "b", nowMillis + 3_600_000));
        checkpointAndRestart();
        List<Runnable> restarts = participant.getReplicas().stream()
                .map(replica -> replica.beginOutage(SimulatedMachine::crash))
                .toList();
        simulation.runFor(Duration.ofMinutes(2));
        restarts.getFirst().run();
        simulation.runFor(Duration.ofSeconds(5));

        assertRefused(
                getReplica(0), service -> service.authenticateDeclaration(toSecret("a")), ERROR_CODE_UNAUTHENTICATED);
        assertThat(call(getReplica(0), service -> service.authenticateDeclaration(toSecret("b")))
                        .getTokenName())
                .isEqualTo("valid");
    }

    /** Expected: the token, which is valid for 58 more minutes, is accepted. */
    @Test
    @Tag("known-issue")
    void refusesAValidTokensDeclarationIfALoneReplicasClockIsAhead() {
        startLoneReplicaWithClockAhead();

        assertRefused(
                getReplica(0), service -> service.authenticateDeclaration(toSecret("a")), ERROR_CODE_UNAUTHENTICATED);
    }

    @Test
    void acceptsAValidTokensDeclarationDespiteItsClockOnceAMajorityAgreesOnTheTime() {
        List<Runnable> otherRestarts = startLoneReplicaWithClockAhead();
        assertThatThrownBy(() -> call(getReplica(0), service -> service.authenticateDeclaration(toSecret("a"))))
                .hasMessageContaining("correct its clock, or start a majority");

        otherRestarts.forEach(Runnable::run);
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(call(getReplica(0), service -> service.authenticateDeclaration(toSecret("a")))
                        .getTokenName())
                .isEqualTo("valid");
    }

    /** Returns the tasks that restart the other replicas. */
    private List<Runnable> startLoneReplicaWithClockAhead() {
        call(getReplica(0), createToken(ADMIN, "valid", "a", simulation.getWallMillis() + 3_600_000));
        checkpointAndRestart();
        List<Runnable> restarts = participant.getReplicas().stream()
                .map(replica -> replica.beginOutage(SimulatedMachine::crash))
                .toList();
        simulation.runFor(Duration.ofMinutes(2));
        getReplica(0).getMachine().setClockOffset(Duration.ofHours(1));
        restarts.getFirst().run();
        simulation.runFor(Duration.ofSeconds(5));
        return restarts.subList(1, restarts.size());
    }

    @Test
    void refusesAValidTokenBeyondTheLimitUntilAnotherHasEnded() {
        participant.getMachines().forEach(machine -> machine.setMaxHeapBytes(8 << 20));
        checkpointAndRestart();
        long expiresAtMillis = simulation.getWallMillis() + 60_000;
        call(getReplica(0), createToken(ADMIN, "expiring", "a", expiresAtMillis));
        // An eighth of the heap holds 1,365 tokens, of which two exist.
        for (int index = 2; index < 1_365; index++) {
            call(getReplica(0), createToken(ADMIN, "token-" + index, index + "-", 0));
        }

        assertRefused(getReplica(0), createToken(ADMIN, "first", "b", 0), ERROR_CODE_OVERLOADED);
        call(getReplica(0), createToken(ADMIN, "expiring", "a", expiresAtMillis));
        revokeToken("token-2");
        call(getReplica(0), createToken(ADMIN, "first", "b", 0));
        assertRefused(getReplica(0), createToken(ADMIN, "second", "c", 0), ERROR_CODE_OVERLOADED);
        simulation.runFor(Duration.ofSeconds(60));
        call(getReplica(0), createToken(ADMIN, "second", "c", 0));
        assertRefused(getReplica(0), createToken(ADMIN, "third", "d", 0), ERROR_CODE_OVERLOADED);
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
