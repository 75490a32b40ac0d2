package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createRetire;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.core.machine.Scenario.REPLY_MILLIS;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_CONDITION_LOST;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_TARGET_LOST;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABANDONED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static dev.troth.proto.WarningReason.WARNING_REASON_PARTLY_ABANDONED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Rules;
import dev.troth.core.view.CommandResult;
import dev.troth.core.view.UnforwardedOutcome;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.Caller;
import dev.troth.proto.Certificate;
import dev.troth.proto.Command;
import dev.troth.proto.Condition;
import dev.troth.proto.ConditionList;
import dev.troth.proto.Disposition;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.ForwardOutcome;
import dev.troth.proto.ForwardedOutcome;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.NoticeReason;
import dev.troth.proto.Outcome;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Role;
import dev.troth.proto.Round;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.StreamMessage;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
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

        void forwardToWest(ByteString receipt) {
            federation.deliverScripted(
                    "west",
                    StreamMessage.newBuilder()
                            .setRoundName("peak")
                            .setForwardedOutcome(ForwardedOutcome.newBuilder()
                                    .setHomeId("home")
                                    .setReceipt(receipt))
                            .build()
                            .toByteString());
        }

        List<EffectNotice> listNotices(String organizationId) {
            return federation.getOrganization(organizationId).notices;
        }

        List<String> listNotified(String organizationId, NoticeReason reason) {
            return listNotices(organizationId).stream()
                    .filter(notice -> notice.getReason() == reason)
                    .map(EffectNotice::getEffectId)
                    .toList();
        }

        void runUntilWindowStart() {
            federation.runUntil(START + HOUR);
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

    /** The target waits for every owner's answer, so no effect is deferred. */
    @Test
    void notifiesAnEffectThatNeedsTheAbandoningMemberThroughAThirdMember() throws VerificationException {
        var run = new Run(Rules.NEWEST, createRoundTerms(110));
        run.submitConditional("east", "dependent", NEEDS_WEST);
        run.submitConditional("north", "indirect", requirePledge("east:dependent"));
        run.submitConditional("east", "returning", requirePledge("north:indirect"));
        run.submitConditional(
                "north",
                "resource",
                Condition.newBuilder().setRequiresResource("east:plant").build());
        run.submitConditional("north", "met", requireTotal(40));

        run.loseHomeAfterPartialOutcome();
        run.runUntilWindowStart();

        assertThat(run.listNotified("east", NOTICE_REASON_CONDITION_LOST))
                .containsExactly("east:dependent", "east:returning");
        assertThat(run.listNotified("north", NOTICE_REASON_CONDITION_LOST))
                .containsExactlyInAnyOrder("north:indirect", "north:resource");
        assertThat(run.listEffects("east")).hasSize(2);
        run.checkHistory();
    }

    @Test
    @Tag("known-issue")
    void onlyWarnsAnEffectThatNeedsTheAbandoningMemberThroughATotal() throws VerificationException {
        var run = new Run(Rules.NEWEST, createRoundTerms(1));
        for (String organizationId : List.of("west", "east")) {
            run.putResource(organizationId + ":zoned", createResourceTerms(100).setZone("coast"));
            run.submitAccepted(ROUND, "zoned", createFirm(organizationId + ":zoned", 5));
        }
        run.submitConditional("east", "total", requireTotal(100));
        run.submitConditional("east", "zone", requireZone("coast", 10));
        run.submitConditional(
                "east",
                "count",
                Condition.newBuilder().setParticipantsAtLeast(5).build());

        run.loseHomeAfterPartialOutcome();
        run.runUntilWindowStart();

        assertThat(run.listEffects("east")).hasSize(4);
        assertOnlyWarned(run, "east");
        run.checkHistory();
    }

    @Test
    @Tag("known-issue")
    void onlyWarnsOfATargetThatNeedsTheAbandoningMember() throws VerificationException {
        var run = new Run(Rules.NEWEST, createRoundTerms(31));

        run.loseHomeAfterPartialOutcome();
        run.runUntilWindowStart();

        assertThat(run.listEffects("north")).hasSize(1);
        assertOnlyWarned(run, "north");
        run.checkHistory();
    }

    @Test
    void keepsTheEffectsOfACappedRoundThatLeftOutTheAbandoningMember() throws VerificationException {
        var run = new Run(Rules.NEWEST, createRoundTerms(70).setCapKw(70));
        run.submitAccepted(ROUND, "surplus", createFirm("west:plant", 60).setPricePerMwh(900));
        run.submitConditional("east", "total", requireTotal(40));

        run.loseHomeAfterPartialOutcome();
        run.runUntilWindowStart();

        assertThat(run.listEffects("east")).hasSize(1);
        assertOnlyWarned(run, "east");
        run.checkHistory();
    }

    @Test
    void keepsAConditionOnAZoneInWhichItsOwnerHasNoPledge() throws VerificationException {
        var run = new Run(Rules.NEWEST, createRoundTerms(1));
        for (String organizationId : List.of("west", "north")) {
            run.putResource(organizationId + ":zoned", createResourceTerms(100).setZone("coast"));
            run.submitAccepted(ROUND, "zoned", createFirm(organizationId + ":zoned", 20));
        }
        run.submitConditional("east", "zone", requireZone("coast", 20));

        run.loseHomeAfterPartialOutcome();
        run.runUntilWindowStart();

        assertThat(run.listEffects("east")).hasSize(1);
        assertOnlyWarned(run, "east");
        run.checkHistory();
    }

    /** West's pledge is firm, unconditional and accepted, and the round has no cap. */
    @Test
    void keepsATotalThatTheHomeReachedAfterTheAbandonment() throws VerificationException {
        var run = new Run(Rules.NEWEST, createRoundTerms(40));
        run.submitConditional("east", "total", requireTotal(40));
        run.federation.execute("west", ADMIN, createRetire("home"));
        run.runUntilFinalized();
        run.federation.runFor(REPLY_MILLIS);
        assertThat(run.getRound("east", ROUND).getCommittedKw()).isEqualTo(40);

        run.federation.isolate("home", FOREVER);
        run.runUntilWindowStart();

        assertThat(run.listEffects("east")).hasSize(1);
        assertThat(run.listNotices("east")).isEmpty();
        assertThat(run.listNotices("north")).isEmpty();
        run.checkHistory();
    }

    @Test
    void notifiesAnEffectWhoseOtherAlternativeWasNeverCommitted() throws VerificationException {
        var run = new Run();
        ConditionList.Builder alternatives =
                ConditionList.newBuilder().addConditions(NEEDS_WEST).addConditions(requirePledge("north:absent"));
        run.submitConditional(
                "east", "any", Condition.newBuilder().setAnyOf(alternatives).build());

        run.loseHomeAfterPartialOutcome();

        assertThat(run.listNotified("east", NOTICE_REASON_CONDITION_LOST)).containsExactly("east:any");
        run.checkHistory();
    }

    @Test
    void passesALaterDeclineToTheOtherMembers() throws VerificationException {
        var run = new Run(Rules.NEWEST, createRoundTerms(1));
        run.submitConditional("east", "dependent", requirePledge("north:base"));
        run.loseHomeAfterPartialOutcome();
        run.runUntilWindowStart();
        assertThat(run.listNotices("east")).isEmpty();

        run.federation.execute(
                "north", AGENT, Requests.createResponse("north:base", EffectResponse.EFFECT_RESPONSE_DECLINED));
        run.federation.runFor(REPLY_MILLIS);

        assertThat(run.listNotified("east", NOTICE_REASON_CONDITION_LOST)).containsExactly("east:dependent");
        assertThat(run.getPledge("east:dependent").getEffectResponse())
                .isEqualTo(EffectResponse.EFFECT_RESPONSE_UNSPECIFIED);
        run.checkHistory();
    }

    /** West's abandonment starts the reports. North then retires the home, so its decline reaches only east. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tellsTheHomeOfAnEffectThatAReportCancelledAfterItsSenderRetiredTheHome(boolean isHomeIsolated)
            throws VerificationException {
        var run = new Run(Rules.NEWEST, createRoundTerms(30));
        run.putResources(100, "home:plant");
        run.submitConditional("east", "dependent", requirePledge("north:base"));
        run.submitConditional("east", "indirect", requirePledge("east:dependent"));
        run.submitConditional("home", "indirect", requirePledge("east:indirect"));
        run.submitConditional("east", "total", requireTotal(60));
        run.runUntilFinalized();
        run.federation.isolate("west", RECONNECT_MILLIS);
        run.federation.runFor(REPLY_MILLIS);
        run.federation.execute(
                "north", AGENT, Requests.createResponse("north:base", EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED));
        run.federation.runFor(3_000);
        if (isHomeIsolated) {
            run.federation.isolate("home", RECONNECT_MILLIS + 30_000);
        }
        run.retireHomeAtWest();
        run.federation.execute("north", ADMIN, createRetire("home"));
        run.federation.runFor(1_000);

        run.federation.execute(
                "north", AGENT, Requests.createResponse("north:base", EffectResponse.EFFECT_RESPONSE_DECLINED));
        run.federation.runUntil(RECONNECT_MILLIS + 40_000);

        assertThat(run.listNotified("east", NOTICE_REASON_CONDITION_LOST))
                .containsExactly("east:dependent", "east:indirect", "east:total");
        assertThat(run.listNotified("home", NOTICE_REASON_CONDITION_LOST)).containsExactly("home:indirect");
        assertThat(run.listNotified("east", NoticeReason.NOTICE_REASON_DECLINED))
                .containsExactly("east:dependent");
        // A retired owner's acknowledged effect counts, and is not assured.
        assertThat(run.getRound(ROUND).getRemainingKw()).isEqualTo(30);
        run.checkHistory();
    }

    @Test
    void tellsTheHomeOfAnEffectThatAReportWithheldBeforeTheOutcome() throws VerificationException {
        var run = new Run(Rules.NEWEST, createRoundTerms(70));
        run.putResources(100, "home:plant");
        run.submitConditional("east", "dependent", requirePledge("north:base"));
        run.submitConditional("home", "indirect", requirePledge("east:dependent"));
        run.runUntilFinalized();
        run.federation.isolate("west", RECONNECT_MILLIS);
        run.federation.isolate("east", RECONNECT_MILLIS);
        run.federation.runFor(REPLY_MILLIS);
        run.federation.execute(
                "north", AGENT, Requests.createResponse("north:base", EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED));
        run.federation.runFor(3_000);
        run.federation.isolate("home", RECONNECT_MILLIS + 30_000);
        run.retireHomeAtWest();
        run.federation.execute("north", ADMIN, createRetire("home"));
        run.federation.execute(
                "north", AGENT, Requests.createResponse("north:base", EffectResponse.EFFECT_RESPONSE_DECLINED));
        run.federation.runFor(1_000);
        run.federation.storeCheckpoints();

        run.federation.runUntil(RECONNECT_MILLIS + 40_000);

        assertThat(run.listEffects("east")).isEmpty();
        assertThat(run.listNotified("east", NoticeReason.NOTICE_REASON_DECLINED))
                .containsExactly("east:dependent");
        assertThat(run.listNotified("home", NOTICE_REASON_CONDITION_LOST)).containsExactly("home:indirect");
        run.checkHistory();
    }

    /** 70 kW remain after the decline, and 40 kW without west. */
    @ParameterizedTest
    @ValueSource(strings = {"home", "east", "north"})
    void keepsATotalAfterADeclineThatTheHomeHasAnnounced(String ownerId) throws VerificationException {
        var run = new Run(Rules.NEWEST, createRoundTerms(40));
        run.putResources(100, ownerId + ":early");
        run.submitAccepted(ROUND, "early", createFirm(ownerId + ":early", 20));
        run.submitConditional("east", "met", requireTotal(40));
        run.runUntilFinalized();
        run.federation.isolate("west", RECONNECT_MILLIS);
        run.federation.runFor(REPLY_MILLIS);
        run.federation.execute(
                ownerId, AGENT, Requests.createResponse(ownerId + ":early", EffectResponse.EFFECT_RESPONSE_DECLINED));
        run.federation.runFor(REPLY_MILLIS);
        assertThat(run.getRound("east", ROUND).getRemainingKw()).isEqualTo(70);
        run.federation.isolate("home", FOREVER);
        run.federation.storeCheckpoints();

        run.retireHomeAtWest();
        run.runUntilWindowStart();

        assertThat(run.listNotified("east", NOTICE_REASON_CONDITION_LOST)).isEmpty();
        assertThat(run.listNotified("north", NOTICE_REASON_TARGET_LOST)).isEmpty();
        run.checkHistory();
    }

    @Test
    void keepsATotalAfterAnAbandonmentThatTheHomeHasAnnounced() throws VerificationException {
        var run = new Run(Rules.NEWEST, createRoundTerms(40));
        run.submitConditional("east", "total", requireTotal(40));
        run.runUntilFinalized();
        run.federation.isolate("west", RECONNECT_MILLIS);
        run.retireHomeAtWest();
        assertThat(run.getRound("east", ROUND).getRemainingKw()).isEqualTo(40);

        run.federation.isolate("home", FOREVER);
        run.runUntilWindowStart();

        assertThat(run.getRound("east", ROUND).getHomeUnreachable()).isTrue();
        assertThat(run.listNotices("east")).isEmpty();
        assertThat(run.listNotices("north")).isEmpty();
        run.checkHistory();
    }

    @Test
    @Tag("known-issue")
    void onlyWarnsAnEffectThatNeedsTheAbandoningMemberThroughAPledgeOfTheHome() {
        var run = new Run(Rules.NEWEST, createRoundTerms(50));
        run.putResources(100, "home:plant");
        run.submitConditional("home", "dependent", NEEDS_WEST);
        run.submitConditional("east", "indirect", requirePledge("home:dependent"));

        run.loseHomeAfterPartialOutcome();
        run.runUntilWindowStart();

        assertThat(run.listEffects("east")).hasSize(1);
        assertOnlyWarned(run, "east");
    }

    @Test
    @Tag("known-issue")
    void onlyWarnsACalledPledgeWhoseOtherAlternativeWasNeverCommitted() {
        var run = new Run(Rules.NEWEST, createRoundTerms(60).setCapKw(60).setStandbyKw(45));
        ConditionList.Builder alternatives =
                ConditionList.newBuilder().addConditions(NEEDS_WEST).addConditions(requirePledge("north:absent"));
        PledgeTerms.Builder spare =
                createFirm("east:plant", 15).setStandby(true).setPricePerMwh(900);
        run.submitAccepted(ROUND, "named", spare.clone().setCondition(NEEDS_WEST));
        run.submitAccepted(
                ROUND, "any", spare.clone().setCondition(Condition.newBuilder().setAnyOf(alternatives)));
        run.submitAccepted(
                ROUND,
                "uncalled",
                createFirm("north:plant", 15).setStandby(true).setPricePerMwh(999));
        run.runUntilFinalized();
        run.federation.runFor(REPLY_MILLIS);
        run.federation.execute(
                "north", AGENT, Requests.createResponse("north:base", EffectResponse.EFFECT_RESPONSE_DECLINED));
        run.federation.runFor(1_000);
        assertThat(run.listEffects("east")).hasSize(2);
        run.federation.isolate("home", FOREVER);

        run.federation.execute(
                "west", AGENT, Requests.createResponse("west:base", EffectResponse.EFFECT_RESPONSE_DECLINED));
        run.federation.execute("north", ADMIN, createRetire("home"));
        run.runUntilWindowStart();

        assertThat(run.listNotified("east", NOTICE_REASON_CONDITION_LOST)).containsExactly("east:named");
    }

    @Test
    void keepsAConditionOnAResourceThatACallOfStandbyCanRestore() throws VerificationException {
        var run = new Run(Rules.NEWEST, createRoundTerms(70).setCapKw(70).setStandbyKw(30));
        run.submitAccepted(
                ROUND, "spare", createFirm("north:plant", 30).setStandby(true).setPricePerMwh(900));
        run.submitConditional(
                "east",
                "resource",
                Condition.newBuilder().setRequiresResource("north:plant").build());
        run.loseHomeAfterPartialOutcome();

        run.federation.execute(
                "north", AGENT, Requests.createResponse("north:base", EffectResponse.EFFECT_RESPONSE_DECLINED));
        run.runUntilWindowStart();

        assertThat(run.listEffects("east")).hasSize(1);
        assertOnlyWarned(run, "east");
        run.checkHistory();
    }

    @Test
    void leavesTheTotalsToAHomeThatIsReachable() throws VerificationException {
        var run = new Run(Rules.NEWEST, createRoundTerms(30));
        run.submitConditional("west", "unmet", requirePledge("north:absent"));
        run.submitConditional("east", "total", requireTotal(40));
        run.runUntilFinalized();
        run.federation.isolate("west", RECONNECT_MILLIS);

        run.retireHomeAtWest();
        run.runUntilWindowStart();

        assertThat(run.listNotices("east")).isEmpty();
        run.checkHistory();
    }

    @Test
    void keepsATotalThatHoldsWithoutAnUncommittedOffer() throws VerificationException {
        var run = new Run(Rules.NEWEST, createRoundTerms(30));
        run.submitConditional("west", "unmet", requirePledge("north:absent"));
        run.submitConditional("east", "total", requireTotal(40));

        run.loseHomeAfterPartialOutcome();
        run.runUntilWindowStart();

        assertOnlyWarned(run, "east");
        run.checkHistory();
        assertThat(run.getRound(ROUND).getRemainingKw()).isEqualTo(40);
    }

    @Test
    void declinesNothingIfTheAbandonmentFollowsTheWindow() throws VerificationException {
        var run = new Run();
        run.submitConditional("east", "total", requireTotal(70));
        run.runUntilFinalized();
        run.federation.isolate("west", RECONNECT_MILLIS);
        run.federation.runFor(REPLY_MILLIS);
        run.federation.isolate("home", FOREVER);
        run.runUntilWindowStart();
        assertThat(run.federation.getOrganization("east").warnings).isNotEmpty();
        run.federation.runUntil(START + 2 * HOUR);

        run.federation.execute("west", ADMIN, createRetire("home"));
        run.federation.runFor(1_000);

        assertThat(run.listNotices("east")).isEmpty();
        assertThat(run.getRound("west", ROUND).getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        run.checkHistory();
    }

    @Test
    void reportsTheOutcomeThatAnotherMemberHas() throws VerificationException {
        var run = new Run();

        run.loseHomeAfterPartialOutcome();

        Round learned = run.getRound("west", ROUND);
        assertThat(learned.getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        assertThat(learned.getCommittedKw()).isEqualTo(60);
        assertThat(learned.getDecidedAtMillis()).isEqualTo(run.getRound(ROUND).getDecidedAtMillis());
        assertThat(learned.getAbandonedByList()).containsExactly("west");
        assertThat(run.getPledge("west:base").getDisposition()).isEqualTo(Disposition.DISPOSITION_ABANDONED);
        assertThat(run.federation.getOrganization("west").listInvalidMessageReasons())
                .isEmpty();
        run.checkHistory();
    }

    @Test
    void forwardsAnAbortThatArrivesAfterTheRequestToAMemberWithoutPledges() throws VerificationException {
        var run = new Run(Rules.NEWEST, createRoundTerms(1_000));
        run.federation.isolate("home", RECONNECT_MILLIS);
        run.federation.execute("east", ADMIN, createRetire("home"));
        run.federation.runFor(1_000);
        run.federation.storeCheckpoints();
        assertThat(run.getRound("east", ROUND).getStatus()).isEqualTo(ROUND_STATUS_ABANDONED);

        run.runUntilWindowStart();

        assertThat(run.getRound("east", ROUND).getStatus()).isEqualTo(ROUND_STATUS_ABORTED);
        run.checkHistory();
    }

    @Test
    void keepsARequestUntilALeaderSubmitsTheReceipt() throws VerificationException {
        var run = new Run();
        run.federation.forwardsOutcomes = false;
        run.loseHomeAfterPartialOutcome();
        run.federation.storeCheckpoints();
        assertThat(Promises.checkHistory(run.federation, UnaryOperator.identity())
                        .violations())
                .anyMatch(violation -> violation.toString().contains("west lacks the outcome of home:peak"));

        run.federation.forwardsOutcomes = true;
        run.federation.storeCheckpoints();
        run.federation.runFor(REPLY_MILLIS);

        assertThat(run.getRound("west", ROUND).getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        run.checkHistory();
    }

    @Test
    void rejectsAForwardedOutcomeThatTheHomeDidNotCertifyForTheRound() {
        var run = new Run();
        run.federation.forwardsOutcomes = false;
        run.loseHomeAfterPartialOutcome();
        StreamMessage aborted = createOutcome(ROUND_STATUS_ABORTED, 0);
        List<ByteString> receipts = List.of(
                ByteString.copyFromUtf8("malformed"),
                TestReceipts.createReceipt("east", "west", aborted),
                TestReceipts.createReceipt(
                        "home",
                        "east",
                        aborted.toBuilder().setRoundName("other").build()),
                TestReceipts.createReceipt(
                        "home", "east", aborted.toBuilder().clearOutcome().build()));

        receipts.forEach(run::forwardToWest);

        assertThat(run.federation.getOrganization("west").listInvalidMessageReasons())
                .hasSameSizeAs(receipts)
                .allMatch(reason -> reason.startsWith("receipt does not"));
        assertThat(run.getRound("west", ROUND).getStatus()).isEqualTo(ROUND_STATUS_ABANDONED);
    }

    /** West knows epoch 1 when it retires the home, and learns of epoch 2 from messages that it discards. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void rejectsAnOutcomeThatRetiredKeysForgedAndAcceptsALaterEpoch(int outcomeEpoch) {
        var run = new Run();
        List<Certificate> keyHistory = TestReceipts.createKeyHistory("home", "first", "second", "third");
        TestOrganization west = run.federation.getOrganization("west");
        west.setKeyHistory("home", keyHistory.subList(0, 1));
        run.federation.forwardsOutcomes = false;
        run.loseHomeAfterPartialOutcome();
        west.setKeyHistory("home", keyHistory.subList(0, 2));
        run.federation.storeCheckpoints();
        run.federation.execute("west", ADMIN, createRetire("north"));

        for (List<Certificate> forgedHistory : List.of(
                List.<Certificate>of(),
                TestReceipts.createKeyHistory("home", "forged"),
                TestReceipts.createKeyHistory("home", "first", "forged", "third"))) {
            run.forwardToWest(
                    TestReceipts.createReceipt("home", "east", createOutcome(ROUND_STATUS_ABORTED, 0), forgedHistory));
        }
        run.forwardToWest(TestReceipts.createReceipt(
                "home", "east", createOutcome(ROUND_STATUS_FINALIZED, 60), keyHistory.subList(0, outcomeEpoch)));

        assertThat(run.getRound("west", ROUND).getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        assertThat(west.listInvalidMessageReasons())
                .containsExactly(
                        "receipt has key_epoch=0, but home had reached key_epoch=1 without that outcome",
                        "receipt has another end of key_epoch=0 than the stream from home",
                        "receipt has another end of key_epoch=1 than the stream from home");
    }

    @Test
    void answersARequestWithACertifiedSummaryThatTheRequesterRejects() {
        var run = new Run();
        run.federation.forwardsOutcomes = false;
        run.loseHomeAfterPartialOutcome();
        UnknownFieldSet unknownFields = UnknownFieldSet.newBuilder()
                .addField(999, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
                .build();
        StreamMessage outcome = StreamMessage.newBuilder()
                .setRoundName("peak")
                .setOutcome(Outcome.newBuilder()
                        .setSummary(OutcomeSummary.newBuilder()
                                .setStatus(ROUND_STATUS_FINALIZED)
                                .setCommittedKw(60)
                                .setUnknownFields(unknownFields)))
                .build();

        CommandResult result = run.federation.execute(
                "east",
                Caller.newBuilder().setRole(Role.ROLE_OPERATOR).build(),
                Command.newBuilder()
                        .setForwardOutcome(ForwardOutcome.newBuilder()
                                .setRoundId(ROUND)
                                .setReceipt(TestReceipts.createReceipt("home", "east", outcome)))
                        .build());
        run.federation.runFor(REPLY_MILLIS);

        assertThat(result).isInstanceOf(CommandResult.OfRound.class);
        assertThat(run.federation.getOrganization("west").listInvalidMessageReasons())
                .containsExactly("the summary in receipt has an unknown field");
        assertThat(run.getRound("west", ROUND).getStatus()).isEqualTo(ROUND_STATUS_ABANDONED);
    }

    @ParameterizedTest
    @CsvSource({"4095, ROUND_STATUS_FINALIZED", "4096, ROUND_STATUS_ABANDONED"})
    @Tag("known-issue")
    void forwardsNoReceiptAboveFourMebibytes(int detailKibibytes, RoundStatus expectedStatus) {
        var run = new Run();
        run.federation.forwardsOutcomes = false;
        run.loseHomeAfterPartialOutcome();
        StreamMessage.Builder outcome = createOutcome(ROUND_STATUS_FINALIZED, 60).toBuilder();
        outcome.getOutcomeBuilder()
                .getDispositionsBuilder()
                .addDetailsBuilder()
                .setReason("x".repeat(detailKibibytes << 10));

        CommandResult result = run.federation.execute(
                "east",
                Caller.newBuilder().setRole(Role.ROLE_OPERATOR).build(),
                new UnforwardedOutcome(ROUND, MessageLocation.getDefaultInstance(), false)
                        .createCommand(TestReceipts.createReceipt("home", "east", outcome.build())));
        run.federation.runFor(REPLY_MILLIS);

        assertThat(result).isInstanceOf(CommandResult.OfRound.class);
        assertThat(run.getRound("west", ROUND).getStatus()).isEqualTo(expectedStatus);
    }

    @ParameterizedTest
    @CsvSource({"true, ROUND_STATUS_FINALIZED", "false, ROUND_STATUS_ABANDONED"})
    @Tag("known-issue")
    void ignoresAnOutcomeRequestThatPrecedesTheAnnouncement(boolean isAnnouncedToEast, RoundStatus expectedStatus) {
        var run = new Scenario(Rules.NEWEST, EscrowLimits.DEFAULT, "home", "east", "west") {};
        run.putResources(100, "home:plant", "west:plant");
        long reconnectMillis = run.federation.getTimeMillis() + 2_000;
        if (!isAnnouncedToEast) {
            run.federation.isolate("east", reconnectMillis);
        }
        run.openRound(ROUND, createRoundTerms(30));
        run.submitAccepted(ROUND, "base", createFirm("home:plant", 30));
        run.submitAccepted(ROUND, "base", createFirm("west:plant", 30));
        run.federation.isolate("home", reconnectMillis + 2_000);
        run.federation.runUntil(reconnectMillis + REPLY_MILLIS);

        run.federation.execute("west", ADMIN, createRetire("home"));
        run.federation.runUntil(RECONNECT_MILLIS);

        assertThat(run.getRound("east", ROUND).getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        assertThat(run.getRound("west", ROUND).getStatus()).isEqualTo(expectedStatus);
    }

    @Test
    void sendsNoNewMessageToAMemberOfVersion4() throws VerificationException {
        var run = new Run(Rules.VERSION_4, createRoundTerms(50));
        run.federation.getOrganization("west").rules = Rules.NEWEST;
        run.federation.getOrganization("north").rules = Rules.NEWEST;
        run.federation.storeCheckpoints();
        run.submitConditional("east", "total", requireTotal(70));

        run.loseHomeAfterPartialOutcome();
        run.runUntilWindowStart();

        assertThat(run.getRound("west", ROUND).getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        assertThat(run.federation.getOrganization("east").listInvalidMessageReasons())
                .isEmpty();
        assertOnlyWarned(run, "east");
        run.checkHistory();
    }

    /** East has one committed pledge, so a home of version 4 sends it no condition inputs. */
    @ParameterizedTest
    @MethodSource("listConditionsThatHoldWithoutWest")
    void keepsAConditionThatHoldsInARoundOfVersion4(Condition condition) throws VerificationException {
        var run = new Run(Rules.VERSION_4, createRoundTerms(1));
        for (String organizationId : List.of("east", "west", "north")) {
            run.federation.getOrganization(organizationId).rules = Rules.NEWEST;
        }
        run.federation.storeCheckpoints();
        for (String organizationId : List.of("west", "north")) {
            run.putResource(organizationId + ":zoned", createResourceTerms(100).setZone("coast"));
            run.submitAccepted(ROUND, "zoned", createFirm(organizationId + ":zoned", 20));
        }
        run.submitConditional("east", "dependent", condition);
        run.runUntilFinalized();
        run.federation.isolate("west", RECONNECT_MILLIS);
        run.federation.runFor(REPLY_MILLIS);
        run.federation.execute(
                "north", AGENT, Requests.createResponse("north:base", EffectResponse.EFFECT_RESPONSE_DECLINED));
        run.federation.runFor(REPLY_MILLIS);
        run.federation.isolate("home", FOREVER);

        run.retireHomeAtWest();
        run.runUntilWindowStart();

        assertThat(run.listEffects("east")).hasSize(1);
        assertThat(run.listNotices("east")).isEmpty();
        run.checkHistory();
    }

    private static List<Condition> listConditionsThatHoldWithoutWest() {
        return List.of(
                requireTotal(30),
                requireZone("coast", 20),
                Condition.newBuilder().setParticipantsAtLeast(2).build());
    }

    private static StreamMessage createOutcome(RoundStatus status, long committedKw) {
        return StreamMessage.newBuilder()
                .setRoundName("peak")
                .setOutcome(Outcome.newBuilder()
                        .setSummary(
                                OutcomeSummary.newBuilder().setStatus(status).setCommittedKw(committedKw)))
                .build();
    }

    private static Condition requireTotal(long kw) {
        return Condition.newBuilder().setTotalAtLeastKw(kw).build();
    }

    private static Condition requireZone(String zone, long kw) {
        Condition.Builder condition = Condition.newBuilder();
        condition.getZoneTotalAtLeastBuilder().setZone(zone).setKw(kw);
        return condition.build();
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
