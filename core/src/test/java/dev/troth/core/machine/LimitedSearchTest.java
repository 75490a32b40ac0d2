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

import dev.troth.proto.Condition;
import dev.troth.proto.ConditionList;
import dev.troth.proto.RoundEvent;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class LimitedSearchTest extends Scenario {
    private static final String ROUND = "home:peak";
    private static final String RIVAL = "north:rival";
    private static final String PROBING_ROUND = "home:probing";
    private static final long UNIT_KW = 100_000;

    /**
     * Beside the rival, east has 100 units, and west 1 kW under 31. The search spends its limit on subsets of west's
     * multiples of 4 kW, which cannot fill that. Without west it finds east's 100 units at once.
     */
    @Test
    void staysParkedIfTheSearchSucceedsOnlyWithoutAnOverdueOwner() {
        federation.disableJitter();
        putResources(169 * UNIT_KW, "east:plant");
        putResources(100 * UNIT_KW, "west:plant", "west:spare", "home:plant");
        openRound(
                RIVAL,
                createRoundTerms(138 * UNIT_KW)
                        .setDeadlineMillis(DEADLINE - 1_000)
                        .setDecideByMillis(DEADLINE + 8_000));
        openRound(ROUND, createRoundTerms(100 * UNIT_KW).setGraceMillis(2_480));
        openRound(PROBING_ROUND, createRoundTerms(1).setDeadlineMillis(DEADLINE + 3_000));
        submitAccepted(PROBING_ROUND, "probed", createFirm("west:spare", 1));
        submitAccepted(RIVAL, "rival", createShared("east:plant", 69 * UNIT_KW));
        submitAccepted(RIVAL, "rival", createShared("west:plant", 69 * UNIT_KW + 1));
        submitAccepted(ROUND, "small", createShared("east:plant", 69 * UNIT_KW));
        submitAccepted(ROUND, "large", createShared("east:plant", 100 * UNIT_KW).setPricePerMwh(1));
        submitAccepted(ROUND, "declined", createFirm("home:plant", 1));
        Condition fillsWest = Condition.newBuilder()
                .setRequiresResource("west:plant")
                .setMinKw(31 * UNIT_KW - 1)
                .build();
        var both = ConditionList.newBuilder().addConditions(fillsWest).addConditions(requirePledge("east:small"));
        submitAccepted(
                ROUND,
                "odd",
                createShared("west:plant", 1)
                        .setCondition(Condition.newBuilder().setAllOf(both)));
        submitAccepted(ROUND, "dependent", createFirm("home:plant", 1).setCondition(requirePledge("west:odd")));
        var random = new SplittableRandom(1);
        for (int index = 0; index < 59; index++) {
            submitAccepted(
                    ROUND,
                    "even" + index,
                    createShared("west:plant", 4 * random.nextLong(1, UNIT_KW / 2))
                            .setPricePerMwh(2));
        }
        federation.runUntil(DEADLINE - 950);
        federation.pause("north", DEADLINE + 10_000);
        // West's report of the timeout has arrived. The probe of PROBING_ROUND then makes west overdue.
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
