package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRetire;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.core.machine.Scenario.REPLY_MILLIS;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_CONDITION_LOST;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABANDONED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static dev.troth.proto.WarningReason.WARNING_REASON_PARTLY_ABANDONED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.Condition;
import dev.troth.proto.ConditionList;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.RoundTerms;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The home's outcome does not reach west, which then retires the home. */
class PartialOutcomeTest {
    private static final String ROUND = "home:peak";
    private static final long FOREVER = START + 1_000 * HOUR;
    private static final long RECONNECT_MILLIS = DEADLINE + 20_000;
    private static final Condition NEEDS_WEST = requirePledge("west:base");

    private static final class Run extends Scenario {
        Run(Rules rules, RoundTerms.Builder terms) {
            super(rules);
            putResources(100, "east:plant", "west:plant", "north:plant");
            openRound(ROUND, terms);
            submitAccepted(ROUND, "base", createFirm("west:plant", 30));
            submitAccepted(ROUND, "base", createFirm("north:plant", 30));
        }

        Run() {
            this(Rules.NEWEST, createRoundTerms(50));
        }

        void submitConditional(String organizationId, String name, Condition condition) {
            submitAccepted(
                    ROUND, name, createFirm(organizationId + ":plant", 10).setCondition(condition));
        }

        void runUntilFinalized() {
            federation.runUntil(DEADLINE - 1);
            while (getRound(ROUND).getStatus() != ROUND_STATUS_FINALIZED) {
                federation.runFor(1);
            }
        }

        void retireHomeAtWest() {
            federation.execute("west", ADMIN, createRetire("home"));
            federation.runUntil(RECONNECT_MILLIS + 10_000);
            assertThat(listEffects("west")).isEmpty();
        }

        void loseHomeAfterPartialOutcome() {
            runUntilFinalized();
            federation.isolate("west", RECONNECT_MILLIS);
            federation.runFor(REPLY_MILLIS);
            federation.isolate("home", FOREVER);
            federation.storeCheckpoints();
            retireHomeAtWest();
        }

        List<EffectNotice> listNotices(String organizationId) {
            return federation.getOrganization(organizationId).notices;
        }

        /** Lets the home's remaining messages arrive, and checks all logs. */
        void checkHistory() throws VerificationException {
            federation.runUntil(FOREVER + HOUR);
            assertThat(Promises.checkHistory(federation, UnaryOperator.identity())
                            .violations())
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 20})
    void notifiesExactlyTheEffectsThatNeedTheAbandoningMember(long standbyKw) throws VerificationException {
        var run = new Run(
                Rules.NEWEST, createRoundTerms(50).setStandbyKw(standbyKw).setCapKw(standbyKw == 0 ? 0 : 200));
        ConditionList both = ConditionList.newBuilder()
                .addConditions(NEEDS_WEST)
                .addConditions(requirePledge("north:base"))
                .build();
        run.submitConditional("east", "pledge", NEEDS_WEST);
        run.submitConditional(
                "east",
                "resource",
                Condition.newBuilder().setRequiresResource("west:plant").build());
        run.submitConditional(
                "east", "all", Condition.newBuilder().setAllOf(both).build());
        run.submitConditional(
                "east", "any", Condition.newBuilder().setAnyOf(both).build());
        run.submitConditional("east", "indirect", requirePledge("east:pledge"));
        run.submitConditional("east", "unrelated", requirePledge("north:base"));

        run.loseHomeAfterPartialOutcome();

        assertThat(run.listEffects("east")).hasSize(6);
        assertThat(run.listNotices("east"))
                .allMatch(notice -> notice.getReason() == NOTICE_REASON_CONDITION_LOST && notice.getRemainingKw() == 0)
                .extracting(EffectNotice::getEffectId)
                .containsExactly("east:pledge", "east:resource", "east:all", "east:indirect");
        assertThat(run.listNotices("north")).isEmpty();
        run.checkHistory();
    }

    @Test
    void withholdsTheEffectIfTheAbandonmentPrecedesTheOutcome() throws VerificationException {
        var run = new Run();
        run.submitConditional("east", "dependent", NEEDS_WEST);
        run.runUntilFinalized();
        run.federation.isolate("home", RECONNECT_MILLIS);
        run.federation.execute("west", ADMIN, createRetire("home"));
        run.federation.runFor(1_000);
        assertThat(run.getRound("east", ROUND).getAbandonedByList()).containsExactly("west");
        run.federation.storeCheckpoints();

        run.federation.runUntil(RECONNECT_MILLIS + 10_000);

        assertThat(run.listEffects("east")).isEmpty();
        assertThat(run.listNotices("east"))
                .extracting(EffectNotice::getReason, EffectNotice::getIssued)
                .containsExactly(tuple(NOTICE_REASON_CONDITION_LOST, false));
        run.checkHistory();
    }

    @Test
    void keepsTheConditionIfTheAbandoningMemberHasTheOutcome() throws VerificationException {
        var run = new Run(Rules.NEWEST, createRoundTerms(50).setStandbyKw(20).setCapKw(70));
        run.submitConditional("east", "dependent", NEEDS_WEST);
        run.submitAccepted(
                ROUND, "spare", createFirm("west:plant", 20).setStandby(true).setPricePerMwh(900));
        run.runUntilFinalized();
        run.federation.runFor(REPLY_MILLIS);
        run.federation.isolate("home", FOREVER);

        run.federation.execute("west", ADMIN, createRetire("home"));
        run.federation.runFor(1_000);

        assertThat(run.listEffects("west")).hasSize(1);
        assertOnlyWarned(run, "east");
        run.checkHistory();
    }

    @Test
    void onlyWarnsInBlocksOfVersion4() throws VerificationException {
        var run = new Run(Rules.VERSION_4, createRoundTerms(50));
        run.submitConditional("east", "dependent", NEEDS_WEST);

        run.loseHomeAfterPartialOutcome();

        assertOnlyWarned(run, "east");
        run.checkHistory();
    }

    @Test
    @Tag("known-issue")
    void onlyWarnsAnEffectThatNeedsTheAbandoningMemberThroughATotalOrAThirdMember() {
        var run = new Run();
        run.submitConditional("east", "dependent", NEEDS_WEST);
        run.submitConditional("north", "indirect", requirePledge("east:dependent"));
        run.submitConditional(
                "north", "total", Condition.newBuilder().setTotalAtLeastKw(80).build());

        run.loseHomeAfterPartialOutcome();

        assertThat(run.listEffects("north")).hasSize(3);
        assertOnlyWarned(run, "north");
    }

    @Test
    @Tag("known-issue")
    void reportsAbandonedAlthoughAnotherMemberHasTheOutcome() {
        var run = new Run();

        run.loseHomeAfterPartialOutcome();

        assertThat(run.getRound("north", ROUND).getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        assertThat(run.listEffects("north")).hasSize(1);
        assertThat(run.getRound("west", ROUND).getStatus()).isEqualTo(ROUND_STATUS_ABANDONED);
    }

    @Test
    @Tag("known-issue")
    void onlyWarnsAnEffectWhoseOtherAlternativeWasNeverCommitted() {
        var run = new Run();
        ConditionList.Builder alternatives =
                ConditionList.newBuilder().addConditions(NEEDS_WEST).addConditions(requirePledge("north:absent"));
        run.submitConditional(
                "east", "any", Condition.newBuilder().setAnyOf(alternatives).build());

        run.loseHomeAfterPartialOutcome();

        assertThat(run.listEffects("east")).hasSize(1);
        assertOnlyWarned(run, "east");
    }

    private static void assertOnlyWarned(Run run, String organizationId) {
        assertThat(run.listNotices(organizationId)).isEmpty();
        assertThat(run.federation
                        .getOrganization(organizationId)
                        .warnings
                        .getLast()
                        .getReason())
                .isEqualTo(WARNING_REASON_PARTLY_ABANDONED);
    }
}
