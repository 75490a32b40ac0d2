package dev.troth.testkit.simulation.federation;

import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_ARGUMENT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.testkit.simulation.Identities.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.RevokeTokenRequest;
import dev.troth.proto.Role;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** The API refuses requests whose result could not be used or undone. */
class AdministrationTest extends AgentScenario {
    @Test
    void refusesAMalformedAdmissionAndAcceptsItsCorrection() {
        Organization valid = home.getDescription().toBuilder().setId("org-3").build();
        Organization.Builder withScheme = valid.toBuilder();
        withScheme.getKeySetBuilder().getMembersBuilder(2).setPeerAddress("https://replica-3.invalid:7001");

        for (Organization.Builder malformed :
                List.of(withScheme, valid.toBuilder().setCaCertificate("ca.pem"))) {
            assertRefused(
                    getReplica(0),
                    service -> service.addOrganization(ADMIN, malformed.build()),
                    ERROR_CODE_INVALID_ARGUMENT);
        }
        call(getReplica(0), service -> service.addOrganization(ADMIN, valid));

        assertThat(call(getReplica(0), service -> service.getFederation(ADMIN)).getOrganizationsList())
                .contains(valid);
    }

    @Test
    void reachesAnOrganizationWithWrongAdmittedAddressesAfterItsNextKeySet() {
        var added = new SimulatedOrganization(context, "org-3", 3, monitor, SimulatedOrganization.SMALL_LOG_OPTIONS);
        Federation file = call(getReplica(0), service -> service.getFederation(ADMIN)).toBuilder()
                .addOrganizations(added.getDescription())
                .build();
        added.getKeySet().getMembersList().forEach(member -> added.startReplica(member, file));
        waitUntilReady(added);
        Organization.Builder admitted = added.getDescription().toBuilder();
        admitted.getKeySetBuilder()
                .getMembersBuilderList()
                .forEach(member -> member.setPeerAddress("old." + member.getPeerAddress()));
        call(getReplica(0), service -> service.addOrganization(ADMIN, admitted.build()));
        BooleanSupplier isReachable = () -> getReplica(0).getStatus().getPeersList().stream()
                .anyMatch(peer -> peer.getOrganizationId().equals("org-3") && peer.getReachable());
        simulation.runFor(Duration.ofSeconds(15));
        assertThat(isReachable.getAsBoolean()).isFalse();

        call(
                added.getReplicas().getFirst(),
                service -> service.changeKeySet(
                        ADMIN, added.getKeySet().toBuilder().setEpoch(1).build()));

        simulation.runUntil("org-3 is reachable", isReachable, Duration.ofSeconds(60));
    }

    @Test
    void namesAMissingAdmissionToTheOpenerAndToTheMember() {
        var added = new SimulatedOrganization(context, "org-3", 3, monitor, SimulatedOrganization.SMALL_LOG_OPTIONS);
        Federation file = call(getReplica(0), service -> service.getFederation(ADMIN)).toBuilder()
                .addOrganizations(added.getDescription())
                .build();
        added.getKeySet().getMembersList().forEach(member -> added.startReplica(member, file));
        waitUntilReady(added);
        call(home.findLeader(), service -> service.addOrganization(ADMIN, added.getDescription()));
        simulation.runFor(Duration.ofSeconds(10));
        var opening = openRound("first", 1, Duration.ofMinutes(5));
        var pledge = submit("org-3:first", "p1", "org-2:plant");

        assertThat(call(added.findLeader(), opening).getUnreachableOrganizationsList())
                .containsExactly("org-2");
        assertThatThrownBy(() -> call(getReplica(0), pledge))
                .hasStackTraceContaining("org-2 has not admitted its home, org-3");

        call(getReplica(0), service -> service.addOrganization(ADMIN, added.getDescription()));
        simulation.runFor(Duration.ofSeconds(15));

        assertThat(call(added.findLeader(), opening).getUnreachableOrganizationsList())
                .isEmpty();
        assertThat(call(getReplica(0), pledge).getStatus()).isEqualTo(PledgeStatus.PLEDGE_STATUS_ACCEPTED);
    }

    @Test
    void revokesAnAdminTokenOnlyAtTheRequestOfAnother() {
        var creation = CreateTokenRequest.newBuilder()
                .setName("admin-2")
                .setRole(Role.ROLE_ADMIN)
                .build();
        String secret = call(getReplica(0), service -> service.createToken(ADMIN, creation))
                .getSecret();
        var revocation =
                RevokeTokenRequest.newBuilder().setName(ADMIN.getTokenName()).build();

        assertRefused(getReplica(0), service -> service.revokeToken(ADMIN, revocation), ERROR_CODE_INVALID_STATE);

        var successor = call(getReplica(0), service -> service.authenticate(secret));
        assertThat(call(getReplica(0), service -> service.revokeToken(successor, revocation))
                        .getRevoked())
                .isTrue();
    }

    @Test
    void refusesNamesThatAUrlPathCannotHold() {
        openRound(Duration.ofMinutes(1));
        simulation.runFor(Duration.ofSeconds(3));

        for (String name : List.of(".", "..")) {
            var creation = CreateTokenRequest.newBuilder()
                    .setName(name)
                    .setRole(Role.ROLE_AGENT)
                    .build();
            assertRefused(getReplica(0), service -> service.createToken(ADMIN, creation), ERROR_CODE_INVALID_ARGUMENT);
            assertRefused(getReplica(0), putResource(name), ERROR_CODE_INVALID_ARGUMENT);
            assertRefused(getReplica(0), submit(name), ERROR_CODE_INVALID_ARGUMENT);
        }
        assertThat(call(getReplica(0), submit("...")).getId()).isEqualTo("org-2:...");
    }
}
