package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createCaller;
import static dev.troth.core.machine.Requests.createPut;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.getRefusal;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.view.CommandResult;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Organization;
import dev.troth.proto.RegisterToken;
import dev.troth.proto.RevokeTokenRequest;
import dev.troth.proto.Role;
import org.junit.jupiter.api.Test;

class TokenExpiryTest extends Scenario {
    private static final Caller CONTRACTOR = createCaller("contractor", Role.ROLE_ADMIN);

    @Test
    void refusesCommandsFromTheExpiryOn() {
        register(START + HOUR);
        federation.storeCheckpoints();
        federation.runUntil(START + HOUR - 1);
        assertThat(putAsContractor()).isInstanceOf(CommandResult.OfResource.class);

        federation.runUntil(START + HOUR);

        assertThat(getRefusal(putAsContractor()).getCode()).isEqualTo(ErrorCode.ERROR_CODE_UNAUTHENTICATED);
    }

    @Test
    void keepsOneAdminTokenThatNeverExpires() {
        register(START + HOUR);
        Command revocation = Command.newBuilder()
                .setRevokeToken(RevokeTokenRequest.newBuilder().setName("admin"))
                .build();

        assertThat(getRefusal(federation.execute("home", CONTRACTOR, revocation))
                        .getMessage())
                .contains("without expires_at");
        assertThat(getRefusal(federation.execute("home", ADMIN, revocation)).getMessage())
                .contains("last admin token");
    }

    @Test
    void admitsNoOrganizationWithAnExpiredToken() {
        register(START + HOUR);
        federation.runUntil(START + HOUR);
        Command admission = Command.newBuilder()
                .setAddOrganization(
                        Organization.newBuilder().setId("south").setKeySet(OrganizationTest.createKeySet(0)))
                .build();

        assertThat(getRefusal(federation.execute("home", CONTRACTOR, admission)).getMessage())
                .contains("expired at");
        assertThat(federation.getOrganization("home").events)
                .noneMatch(event -> event.getOrganization().hasOrganizationAdded());
    }

    @Test
    void refusesAnExpiryThatHasPassed() {
        assertThat(getRefusal(register(START)).getMessage()).contains("expires_at=", "must be after");
    }

    private CommandResult putAsContractor() {
        return federation.execute("home", CONTRACTOR, createPut("home:plant", createResourceTerms(1)));
    }

    private CommandResult register(long expiresAtMillis) {
        return federation.execute(
                "home",
                ADMIN,
                Command.newBuilder()
                        .setRegisterToken(RegisterToken.newBuilder()
                                .setHolder(CONTRACTOR)
                                .setSecretHash(Hashes.sha256(CONTRACTOR.toByteString()))
                                .setExpiresAtMillis(expiresAtMillis))
                        .build());
    }
}
