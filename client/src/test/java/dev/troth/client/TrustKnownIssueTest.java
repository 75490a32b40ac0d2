package dev.troth.client;

import static dev.troth.client.DefiniteResultTest.certifyAcceptance;
import static dev.troth.client.TrothClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Federation;
import dev.troth.proto.PledgeStatus;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each test passes only while its fault exists. See journal/sdk-trust-anchors.md. */
@Tag("known-issue")
class TrustKnownIssueTest extends TwoReplicaFixture {
    private final FakeHome home = new FakeHome();

    @Test
    void acceptsAReceiptUnderKeysThatItsOnlyReplicaReports() {
        first.federationHandler = home::createFederation;
        first.pledgeHandler = request -> certifyAcceptance(home, request);
        try (var verifying =
                newDefaultBuilder().setUrls(List.of(first.getUrl())).build()) {
            assertThat(await(verifying.submitPledge(createPledge(1))).getStatus())
                    .isEqualTo(PledgeStatus.PLEDGE_STATUS_ACCEPTED);
        }
    }

    @Test
    void trustsTheCertificateOfAServerThatIsNotAMember() {
        Federation.Builder federation = home.createFederation().toBuilder();
        federation.getOrganizationsBuilder(0).setCaCertificate(authority.getCertificatePEM());
        try (var verifying = newBuilder().setFederation(federation.build()).build()) {
            assertThat(await(verifying.getStatus()).getReady()).isTrue();
        }
    }
}
