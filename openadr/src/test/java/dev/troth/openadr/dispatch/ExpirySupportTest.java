package dev.troth.openadr.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.PeerStatus;
import dev.troth.proto.ReplicaStatus;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpirySupportTest {
    @ParameterizedTest
    @CsvSource({
        "home:round,5,5,5,true",
        "home:round,4,5,5,true",
        "home:round,4,5,4,false",
        "home:round,4,4,5,false",
        "home:round,3,5,5,false",
        "own:round,4,5,4,true",
        "own:round,4,4,5,false"
    })
    void needsWarningsInTheRoundAndTheExpiryAtTheOwnerAndTheHome(
            String roundId, int roundVersion, int ownVersion, int peerVersion, boolean expected) {
        var support = new ExpirySupport();

        support.recordStatus(ReplicaStatus.newBuilder()
                .setOrganizationId("own")
                .setRulesVersion(ownVersion)
                .addPeers(PeerStatus.newBuilder().setOrganizationId("home").setRulesVersion(peerVersion))
                .build());

        assertThat(support.supportsRound(roundId, roundVersion)).isEqualTo(expected);
    }
}
