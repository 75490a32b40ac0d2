package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A round with locks and a round with grants share a resource. */
class MixedRulesPriorityTest extends Scenario {
    MixedRulesPriorityTest() {
        super(Rules.VERSION_3);
    }

    @Test
    void keepsAnEarlierRoundsGrantBesideALaterRoundOfVersion3() {
        activateRules(Rules.NEWEST, "home", "east", "west");
        putResources(100, "east:plant", "west:plant");
        openRound(
                "home:earlier",
                createRoundTerms(200).setGraceMillis(20_000).addAllAudience(List.of("east", "home", "west")));
        openRound("north:later", createRoundTerms(100).setGraceMillis(20_000).setDeadlineMillis(DEADLINE + 1_500));
        submitAccepted("home:earlier", "earlier", createShared("east:plant", 100));
        submitAccepted("home:earlier", "earlier", createShared("west:plant", 100));
        submitAccepted("north:later", "later", createShared("east:plant", 100));
        federation.pause("west", DEADLINE + 3_000);

        federation.runUntil(DEADLINE + 30_000);

        assertThat(getRound("home:earlier").getRulesVersion()).isEqualTo(Rules.NEWEST.getVersion());
        assertThat(getRound("home:earlier").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        assertThat(getPledge("east:later").getTakenByList()).containsExactly("home:earlier");
    }

    private void activateRules(Rules rules, String... organizationIds) {
        List.of(organizationIds).forEach(id -> federation.getOrganization(id).rules = rules);
        federation.storeCheckpoints();
        federation.runFor(1_000);
    }
}
