package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_CONDITION_UNMET;
import static dev.troth.proto.Disposition.DISPOSITION_WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Condition;
import dev.troth.proto.ConditionList;
import dev.troth.proto.Outcome;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The scripted outcome commits 100 kW in all. */
class FalseOutcomeTest extends ScriptedHome {
    FalseOutcomeTest() {
        super(Rules.NEWEST);
    }

    @ParameterizedTest
    @EnumSource
    void refusesATotalThatMissesTheTarget(Rules roundRules) {
        announceRound(roundRules, createRoundTerms(101));
        acceptPledge("p", createFirm("east:plant", 40));

        assertRefused(createOutcome(DISPOSITION_COMMITTED), "misses target_kw=101");
    }

    @Test
    void refusesATotalThatMissesTheCondition() {
        announceRound(Rules.NEWEST, createRoundTerms(100));
        acceptPledge("p", createFirm("east:plant", 40).setCondition(requireTotal(101)));

        assertRefused(createOutcome(DISPOSITION_COMMITTED), "false condition");
    }

    @Test
    void refusesACommitmentWithoutTheOwnPledgeThatItRequires() {
        announceRound(Rules.NEWEST, createRoundTerms(100));
        acceptPledge("p", createFirm("east:plant", 40).setCondition(requirePledge("east:q")));
        acceptPledge("q", createFirm("east:plant", 40));

        assertRefused(createOutcome(DISPOSITION_COMMITTED, DISPOSITION_CONDITION_UNMET), "false condition");
    }

    @Test
    void refusesACommitmentThatRestsOnASmallerReplacement() {
        announceRound(Rules.NEWEST, createRoundTerms(100));
        acceptPledge("p", createFirm("east:plant", 40).setCondition(requirePledge("east:q")));
        acceptPledge("q", createFirm("east:plant", 40));
        acceptPledge("q2", createFirm("east:plant", 39).setReplaces("east:q"));

        assertRefused(
                createOutcome(DISPOSITION_COMMITTED, DISPOSITION_WITHDRAWN, DISPOSITION_COMMITTED), "false condition");
    }

    @Test
    void refusesAFinalizationBeforeTheDeadline() {
        announceRound(Rules.NEWEST, createRoundTerms(100));
        acceptPledge("p", createFirm("east:plant", 40));
        Outcome.Builder outcome = createOutcome(DISPOSITION_COMMITTED);
        outcome.getSummaryBuilder().setDecidedAtMillis(DEADLINE - 1);

        assertRefused(outcome, "before its deadline");
    }

    @Test
    void refusesATotalBelowItsOwnCommitments() {
        announceRound(Rules.NEWEST, createRoundTerms(10).setProduct("shed"));
        acceptPledge("p", createFirm("east:plant", 40));
        Outcome.Builder outcome = createOutcome(DISPOSITION_COMMITTED);
        outcome.getSummaryBuilder().setCommittedKw(39);

        assertRefused(outcome, "own 40 kW");
    }

    @Test
    void refusesAPartialCallWithoutACap() {
        announceRound(Rules.NEWEST, createRoundTerms(100));
        acceptPledge("p", createFirm("east:plant", 40).setMinKw(10));
        Outcome.Builder outcome = createOutcome(DISPOSITION_COMMITTED);
        outcome.getDispositionsBuilder().addDetailsBuilder().setNumber(1).setCommittedKw(20);

        assertRefused(outcome, "without a cap");
    }

    @Test
    void assumesThatWhatItCannotSeeHolds() {
        announceRound(Rules.NEWEST, createRoundTerms(100));
        Condition either = Condition.newBuilder()
                .setAnyOf(ConditionList.newBuilder()
                        .addConditions(requireTotal(101))
                        .addConditions(requirePledge("west:p")))
                .build();
        acceptPledge("p", createFirm("east:plant", 40).setCondition(either));

        sendOutcome(createOutcome(DISPOSITION_COMMITTED));

        assertThat(listEffects("east")).hasSize(1);
    }

    private void assertRefused(Outcome.Builder outcome, String reason) {
        sendOutcome(outcome);
        assertThat(east.listInvalidMessageReasons()).singleElement().asString().contains(reason);
        assertThat(listEffects("east")).isEmpty();
    }

    private static Condition requireTotal(long kw) {
        return Condition.newBuilder().setTotalAtLeastKw(kw).build();
    }
}
