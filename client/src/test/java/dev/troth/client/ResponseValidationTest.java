package dev.troth.client;

import static dev.troth.client.DefiniteResultTest.certifyAcceptance;
import static dev.troth.client.TrothClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Federation;
import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Round;
import dev.troth.proto.RoundStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResponseValidationTest extends TwoReplicaFixture {
    private final FakeHome home = new FakeHome();

    @Test
    void rejectsAPledgeThatContradictsItsValidReceipt() {
        Pledge valid = certifyAcceptance(home, createPledge(1));
        try (var verifying = newBuilder().setFederation(home.createFederation()).build()) {
            for (Pledge.Builder altered : List.of(
                    valid.toBuilder().setId("org-02:p1"),
                    valid.toBuilder().setRoundId("org-01:other"),
                    valid.toBuilder().setTerms(PledgeTerms.newBuilder().setKw(90_000)))) {
                first.pledgeHandler = _ -> altered.build();

                assertThatThrownBy(() -> await(verifying.submitPledge(createPledge(1))))
                        .isInstanceOf(UnknownResultException.class)
                        .hasMessageContaining("does not certify the reported");
            }
        }
    }

    @Test
    void verifiesTheOutcomeOfARepeatedOpen() {
        first.roundHandler = Round.newBuilder().setId("org-01:peak").setStatus(RoundStatus.ROUND_STATUS_ABORTED)::build;
        try (var verifying = newBuilder().setFederation(home.createFederation()).build()) {
            assertThatThrownBy(() -> await(verifying.openRound(
                            OpenRoundRequest.newBuilder().setName("peak").build())))
                    .isInstanceOf(UnknownResultException.class)
                    .hasMessageContaining("missing");
        }
    }

    @Test
    void rejectsAnotherOrganizationsPledgeOfTheSameName() {
        first.pledgeHandler = request -> certifyAcceptance(home, request);
        var request = GetPledgeRequest.newBuilder().setRoundId("org-01:peak").setName("p1");
        try (var verifying =
                newBuilder().setFederation(createFederation().build()).build()) {
            assertThat(catchError(verifying.getPledge(request.build())).getMessage())
                    .contains("a pledge of org-01, not of org-02");
        }
    }

    @Test
    void ignoresAnotherOrganizationsAuthorityInTheCaFile() throws Exception {
        String ownPem = createAuthority().getCertificatePEM();
        Federation.Builder federation = createFederation();
        federation.getOrganizationsBuilder(0).setCaCertificate(authority.getCertificatePEM());
        federation.getOrganizationsBuilder(1).setCaCertificate(ownPem);
        try (var verifying = newBuilder()
                .setCaCertificate(ownPem + authority.getCertificatePEM())
                .setFederation(federation.build())
                .build()) {
            assertThat(catchError(verifying.getStatus()).getMessage()).contains("no replica's certificate matches");
        }
    }

    @Test
    void refusesToReturnTheSecretOfARevokedToken() {
        first.tokenRevoked = true;

        assertThat(catchError(client.createToken(CreateTokenRequest.getDefaultInstance()))
                        .getCode())
                .isEqualTo(ErrorCode.ERROR_CODE_ID_CONFLICT);
    }

    /** Returns a federation in which the fixture's replicas belong to org-02. */
    private Federation.Builder createFederation() {
        Federation.Builder federation = home.createFederation().toBuilder();
        federation
                .addOrganizationsBuilder()
                .setId("org-02")
                .setCaCertificate(authority.getCertificatePEM())
                .getKeySetBuilder()
                .addMembersBuilder()
                .setUrl(first.getUrl());
        return federation;
    }
}
