package dev.troth.client;

import static dev.troth.client.DefiniteResultTest.certifyAcceptance;
import static dev.troth.client.TrothClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.proto.ApiError;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Federation;
import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeAnswer;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.Round;
import dev.troth.proto.RoundStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResponseValidationTest extends TwoReplicaFixture {
    private final FakeHome home = new FakeHome();

    @Test
    void rejectsAPledgeThatContradictsItsValidReceipt() {
        Pledge valid = certifyAcceptance(home, createPledge(1));
        try (var verifying =
                newDefaultBuilder().setFederation(home.createFederation()).build()) {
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
        try (var verifying =
                newDefaultBuilder().setFederation(home.createFederation()).build()) {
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
        try (var verifying = newBuilderWithoutFederation()
                .disableMembershipCheck()
                .setFederation(createFederation().build())
                .build()) {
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
        try (var verifying = newBuilderWithoutFederation()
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

    @Test
    void returnsOnlyVerifiedTermsOfADeclinedPledge() {
        Pledge valid = certifyAcceptance(home, createPledge(1)).toBuilder()
                .setEffectResponse(EffectResponse.EFFECT_RESPONSE_DECLINED)
                .build();
        first.pledgeHandler = _ -> valid;
        var request = RespondToEffectRequest.newBuilder()
                .setEffectId("org-01:p1")
                .setResponse(EffectResponse.EFFECT_RESPONSE_DECLINED)
                .build();
        try (var verifying = newDefaultBuilder()
                        .setFederation(home.createFederation())
                        .build();
                var withoutKeys = newDefaultBuilder()
                        .setFederation(FEDERATION_WITHOUT_HOME)
                        .setOrganization("org-02")
                        .build()) {
            first.effectResponse = valid.toBuilder().clearReceipt().build();
            assertThat(await(verifying.respondToEffect(request))).isEqualTo(valid);

            first.effectResponse = valid.toBuilder()
                    .setTerms(PledgeTerms.newBuilder().setKw(90_000))
                    .build();

            assertThat(List.of(await(verifying.respondToEffect(request)), await(withoutKeys.respondToEffect(request))))
                    .containsOnly(valid.toBuilder().clearReceipt().clearTerms().build());
        }
    }

    @Test
    void rejectsADeclineWhosePledgeIsNotDeclined() {
        var request = RespondToEffectRequest.newBuilder()
                .setEffectId("org-01:p1")
                .setResponse(EffectResponse.EFFECT_RESPONSE_DECLINED)
                .build();
        Pledge.Builder pledge = Pledge.newBuilder().setId("org-01:p1");
        first.effectResponse = pledge.setEffectResponse(request.getResponse()).build();
        assertThat(await(client.respondToEffect(request))).isEqualTo(first.effectResponse);

        first.effectResponse = pledge.setEffectResponse(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED)
                .build();

        assertThatThrownBy(() -> await(client.respondToEffect(request)))
                .isInstanceOf(UnknownResultException.class)
                .hasMessageContaining("effect_response=EFFECT_RESPONSE_ACKNOWLEDGED");
    }

    @Test
    void verifiesThePledgeThatAnAcknowledgementReturns() {
        Pledge valid = certifyAcceptance(home, createPledge(1));
        first.pledgeHandler = _ -> valid;
        var request = RespondToEffectRequest.newBuilder()
                .setEffectId("org-01:p1")
                .setResponse(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED)
                .build();
        try (var verifying =
                newDefaultBuilder().setFederation(home.createFederation()).build()) {
            first.effectResponse = valid.toBuilder().clearReceipt().build();
            assertThat(await(verifying.respondToEffect(request))).isEqualTo(valid);

            for (Pledge.Builder altered : List.of(
                    valid.toBuilder().setId("org-01:p2"),
                    valid.toBuilder().setRoundId("org-01:other"),
                    valid.toBuilder().setTerms(PledgeTerms.newBuilder().setKw(90_000)))) {
                first.effectResponse = altered.clearReceipt().build();

                assertThatThrownBy(() -> await(verifying.respondToEffect(request)))
                        .isInstanceOf(UnknownResultException.class);
            }
        }
    }

    @Test
    void verifiesTheReceiptsOfWithdrawnAndRefusedPledges() {
        ApiError refusal = ApiError.newBuilder()
                .setCode(ErrorCode.ERROR_CODE_DEADLINE_PASSED)
                .build();
        Pledge withdrawn = certifyAcceptance(home, createPledge(1)).toBuilder()
                .setStatus(PledgeStatus.PLEDGE_STATUS_WITHDRAWN)
                .build();
        Pledge refused = withdrawn.toBuilder()
                .setStatus(PledgeStatus.PLEDGE_STATUS_REFUSED)
                .setRefusal(refusal)
                .setReceipt(home.certify(PledgeAnswer.newBuilder()
                        .setName("p1")
                        .setRefusal(refusal)
                        .build()))
                .build();
        try (var verifying = newDefaultBuilder()
                        .setFederation(home.createFederation())
                        .build();
                PledgeStream stream = verifying.openPledgeStream()) {
            for (Pledge valid : List.of(withdrawn, refused)) {
                first.pledgeHandler = _ -> valid;
                assertThat(await(verifying.submitPledge(createPledge(1)))).isEqualTo(valid);
                assertThat(stream.submit(createPledge(1)).join().isUnknown()).isFalse();

                Pledge other = valid.equals(withdrawn) ? refused : withdrawn;
                first.pledgeHandler =
                        _ -> valid.toBuilder().setReceipt(other.getReceipt()).build();
                assertThatThrownBy(() -> await(verifying.submitPledge(createPledge(1))))
                        .hasMessageContaining("is invalid");
                assertThat(stream.submit(createPledge(1)).join().isUnknown()).isTrue();
            }
        }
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
