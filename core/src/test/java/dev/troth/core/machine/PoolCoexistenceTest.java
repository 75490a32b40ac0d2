package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.protocol.Identifiers;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rounds of rules version 5 and 6 compete for the same resources, because version 6 is activated between their openings. */
class PoolCoexistenceTest extends Scenario {
    private static final List<String> RESOURCE_IDS = List.of("east:battery", "east:pump");

    PoolCoexistenceTest() {
        super(Rules.VERSION_5);
    }

    /** Both rounds need both resources. The later one is granted them first, and must release them. */
    @ParameterizedTest
    @CsvSource({"home:earlier, north:later", "north:later, home:earlier"})
    void givesTheCapacityToTheEarlierRoundOfEitherVersion(String oldId, String newId) throws VerificationException {
        openRounds(oldId, newId, 85);
        putResources(10, "west:plant");
        submitAccepted("home:earlier", "earlier", createFirm("west:plant", 5));
        submitAccepted("north:later", "later", createFirm("west:plant", 5));
        federation.pause("home", DEADLINE + 600);
        federation.pause("west", DEADLINE + 1_000);

        federation.runUntil(DEADLINE + 550);
        assertThat(getResource("east:battery").getEscrow(0).getLockedKw()).isEqualTo(40);
        federation.runUntil(DEADLINE + 30_000);

        assertThat(getRound("home:earlier").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        assertThat(getRound("north:later").getStatus()).isEqualTo(ROUND_STATUS_ABORTED);
        Promises.checkAll(federation);
    }

    @ParameterizedTest
    @CsvSource({"home:a, home:b", "home:b, home:a"})
    void givesTheCapacityToTheRoundOfVersion5IfBothHaveOneHomeAndDeadline(String oldId, String newId)
            throws VerificationException {
        openRounds(oldId, newId, 80);

        federation.runUntil(DEADLINE + 500);

        assertThat(getRound(oldId).getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        assertThat(getRound(newId).getStatus()).isEqualTo(ROUND_STATUS_ABORTED);
        federation.runUntil(DEADLINE + 30_000);
        Promises.checkAll(federation);
    }

    private void openRounds(String oldId, String newId, long targetKw) {
        RESOURCE_IDS.forEach(id -> putResources(40, id));
        federation.openRound(oldId, createRoundTerms(targetKw));
        federation.getOrganizations().forEach(organization -> organization.rules = Rules.VERSION_6);
        federation.storeCheckpoints();
        federation.runFor(2_000);
        federation.openRound(newId, createRoundTerms(targetKw));
        federation.runFor(REPLY_MILLIS);
        assertThat(getRound(oldId).getRulesVersion()).isEqualTo(5);
        assertThat(getRound(newId).getRulesVersion()).isEqualTo(6);
        for (String resourceId : RESOURCE_IDS) {
            submitAccepted(oldId, "old-" + Identifiers.getName(resourceId), createShared(resourceId, 40));
            submitAccepted(newId, "new-" + Identifiers.getName(resourceId), createShared(resourceId, 40));
        }
    }
}
