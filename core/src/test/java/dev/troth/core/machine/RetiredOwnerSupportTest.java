package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRetire;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Condition;
import dev.troth.proto.Pledge;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The home's effect needs west's and east's. While it waits for west, the home retires east, whose plant then trips. */
class RetiredOwnerSupportTest {
    private static final String ROUND = "home:peak";

    @Test
    void withholdsTheEffectInARoundOfVersion4() {
        assertThat(new Run(Rules.VERSION_4).runUntilWestReturns().getEffectIssued())
                .isFalse();
    }

    /** Expected failure: the effect should stay deferred, because the retired owner's decline cannot reach the home. */
    @ParameterizedTest
    @EnumSource(names = {"VERSION_1", "VERSION_2", "VERSION_3"})
    @Tag("known-issue")
    void issuesTheEffectInAnEarlierRound(Rules roundRules) {
        Pledge dependent = new Run(roundRules).runUntilWestReturns();

        assertThat(dependent.getEffectIssued()).isTrue();
        assertThat(dependent.getConditionLost()).isFalse();
    }

    private static final class Run extends Scenario {
        Run(Rules roundRules) {
            super(roundRules);
        }

        /** Returns the home's pledge. */
        Pledge runUntilWestReturns() {
            putResources(40, "home:plant", "east:plant", "west:plant");
            openRound(ROUND, createRoundTerms(10));
            federation.getOrganizations().forEach(organization -> organization.rules = Rules.NEWEST);
            federation.storeCheckpoints();
            submitAccepted(ROUND, "p", createFirm("east:plant", 10));
            submitAccepted(ROUND, "p", createFirm("west:plant", 10));
            submitAccepted(
                    ROUND,
                    "p",
                    createFirm("home:plant", 10)
                            .setCondition(Condition.newBuilder().setTotalAtLeastKw(30)));
            federation.isolate("west", DEADLINE + 30_000);
            federation.runUntil(DEADLINE + 10_000);
            assertThat(getRound(ROUND).getRulesVersion()).isEqualTo(initialRules.getVersion());
            assertThat(getPledge("home:p").getDeferred()).isTrue();
            federation.execute("east", AGENT, createResponse("east:p", EFFECT_RESPONSE_ACKNOWLEDGED));
            federation.runFor(REPLY_MILLIS);

            federation.execute("home", ADMIN, createRetire("east"));
            federation.execute("east", AGENT, createResponse("east:p", EFFECT_RESPONSE_DECLINED));
            federation.runUntil(DEADLINE + 40_000);

            assertThat(getRound(ROUND).getRetiredParticipantsList()).containsExactly("east");
            assertThat(getPledge("east:p").getEffectResponse()).isEqualTo(EFFECT_RESPONSE_DECLINED);
            return getPledge("home:p");
        }
    }
}
