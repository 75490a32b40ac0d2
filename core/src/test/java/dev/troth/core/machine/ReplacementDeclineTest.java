package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.Disposition.DISPOSITION_DECLINED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.ledger.VerificationException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The home has accepted west's replacement, but its answer takes 20 s. East requires that pledge. */
class ReplacementDeclineTest extends Scenario {
    private static final String ROUND = "home:peak";

    @BeforeEach
    void replacePledgeWithADelayedAnswer() {
        putResources(40, "east:plant", "west:plant");
        openRound(ROUND, createRoundTerms(50).setConfirmFirmPledges(false));
        submitAccepted(ROUND, "p", createFirm("west:plant", 30));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40).setCondition(requirePledge("west:p")));
        submitPledge(ROUND, "q", createFirm("west:plant", 40).setReplaces("west:p"));
        federation.delayLinks("west", 20_000);
        federation.runFor(REPLY_MILLIS);
        federation.delayLinks("west", 0);
    }

    @AfterEach
    void checkPromisesAfterTheAnswer() throws VerificationException {
        federation.runUntil(DEADLINE + 60_000);
        assertThat(getRound(ROUND).getSettled()).isTrue();
        Promises.checkAll(federation);
    }

    @Test
    void decidesWithoutTheReplacementOfADeclinedPledge() {
        federation.delayTimers("home", DEADLINE + 200);

        declineReplacement(DEADLINE);

        assertThat(listEffects("east")).isEmpty();
        assertThat(getRound(ROUND).getPledges(2).getDisposition()).isEqualTo(DISPOSITION_DECLINED);
    }

    @Test
    void notifiesTheDependentsOfTheReplacementOfADeclinedPledge() {
        declineReplacement(DEADLINE + 200);

        assertThat(getPledge("east:p").getConditionLost()).isTrue();
    }

    private void declineReplacement(long timeMillis) {
        federation.runUntil(timeMillis);
        federation.execute("west", AGENT, createResponse("west:q", EFFECT_RESPONSE_DECLINED));
        federation.runFor(1_000);
    }
}
