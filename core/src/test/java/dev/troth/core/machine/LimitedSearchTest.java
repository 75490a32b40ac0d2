package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.RoundEvent;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class LimitedSearchTest extends Scenario {
    private static final String ROUND = "home:peak";
    private static final String RIVAL = "north:rival";

    /**
     * Beside the rival, east has 100 kW and west 31. After keeping east's 69 kW, the search spends its limit on subsets of
     * west's even amounts. Without west it finds east's 100 kW at once.
     */
    @Test
    void staysParkedIfTheSearchSucceedsOnlyWithoutAnOverdueOwner() {
        federation.disableJitter();
        putResources(169, "east:plant");
        putResources(60, "west:plant", "home:plant");
        openRound(
                RIVAL, createRoundTerms(98).setDeadlineMillis(DEADLINE - 1_000).setDecideByMillis(DEADLINE + 8_000));
        openRound(ROUND, createRoundTerms(100).setGraceMillis(2_480));
        submitAccepted(RIVAL, "rival", createShared("east:plant", 69));
        submitAccepted(RIVAL, "rival", createShared("west:plant", 29));
        submitAccepted(ROUND, "small", createShared("east:plant", 69));
        submitAccepted(ROUND, "large", createShared("east:plant", 100).setPricePerMwh(1));
        submitAccepted(ROUND, "declined", createFirm("home:plant", 2).setCondition(requirePledge("east:large")));
        for (int index = 0; index < 30; index++) {
            submitAccepted(ROUND, "even" + index, createShared("west:plant", 2).setPricePerMwh(2));
        }
        federation.runUntil(DEADLINE - 950);
        federation.pause("north", DEADLINE + 10_000);
        // West's report of the timeout has arrived, and its answer to the last probe has not.
        federation.runUntil(DEADLINE + 2_550);
        federation.isolate("west", DEADLINE + 10_000);
        federation.runUntil(DEADLINE + 5_000);

        federation.execute("home", AGENT, createResponse("home:declined", EFFECT_RESPONSE_DECLINED));

        assertThat(hasRoundEvent(ROUND, RoundEvent::hasParked)).isTrue();
        assertThat(hasRoundEvent(ROUND, event -> event.getAttemptStarted().getAttempt() > 1))
                .isFalse();
        federation.runFor(60_000);
        assertThat(getRound(ROUND).getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        assertThat(Promises.checkHistory(federation, UnaryOperator.identity()).violations())
                .isEmpty();
    }
}
