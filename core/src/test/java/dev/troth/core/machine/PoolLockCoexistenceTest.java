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
import dev.troth.proto.StreamMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A round of rules version 6 needs kW that is locked for a home which still runs version 3. */
class PoolLockCoexistenceTest extends Scenario {
    private static final List<String> UPGRADED_IDS = List.of("east", "west", "north");

    PoolLockCoexistenceTest() {
        super(Rules.VERSION_3);
    }

    @Test
    void sendsNoProbeToAHomeOfVersion3() throws VerificationException {
        putResources(40, "east:battery");
        putResources(10, "west:plant");
        federation.openRound("home:earlier", createRoundTerms(45));
        UPGRADED_IDS.forEach(id -> federation.getOrganization(id).rules = Rules.VERSION_6);
        federation.storeCheckpoints();
        federation.runFor(2_000);
        openRound("north:later", createRoundTerms(40).addAllAudience(UPGRADED_IDS));
        assertThat(getRound("home:earlier").getRulesVersion()).isEqualTo(3);
        assertThat(getRound("north:later").getRulesVersion()).isEqualTo(6);
        submitAccepted("home:earlier", "old", createShared("east:battery", 40));
        submitAccepted("home:earlier", "firm", createFirm("west:plant", 5));
        submitAccepted("north:later", "new", createShared("east:battery", 40));
        federation.pause("north", DEADLINE + 300);
        federation.pause("west", DEADLINE + 1_000);
        federation.scheduleAction(DEADLINE + 200, () -> federation.pause("home", DEADLINE + 1_500));

        federation.runUntil(DEADLINE + 30_000);

        assertThat(federation.getOrganization("east").sent.get("home")).noneMatch(StreamMessage::hasProbe);
        assertThat(getRound("home:earlier").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        assertThat(getRound("north:later").getStatus()).isEqualTo(ROUND_STATUS_ABORTED);
        Promises.checkAll(federation);
    }
}
