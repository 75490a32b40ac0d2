package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createCancel;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.core.machine.Requests.createWindowAtOffsets;
import static dev.troth.core.machine.Requests.createWithdraw;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.AbortReason.ABORT_REASON_EXPIRED;
import static dev.troth.proto.AbortReason.ABORT_REASON_TARGET_NOT_MET;
import static dev.troth.proto.Disposition.DISPOSITION_CAPACITY_TAKEN;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_CONDITION_UNMET;
import static dev.troth.proto.Disposition.DISPOSITION_WITHDRAWN;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_CLOSING;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.Condition;
import dev.troth.proto.EscrowHolder;
import dev.troth.proto.GrantRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundTerms;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A one-way trip takes 25 to 35 ms. An earlier round has given the home its round trips. */
@ParameterizedClass
@EnumSource(value = Rules.class, from = "VERSION_3")
class EarlyRequestTest extends Scenario {
    private static final String ROUND = "home:peak";
    private static final long HEAL = DEADLINE + 60_000;

    EarlyRequestTest(Rules rules) {
        super(rules);
    }

    @BeforeEach
    void closeAnEarlierRound() {
        putResources(40, "home:plant", "east:plant", "west:plant", "north:plant");
        openRound(
                "home:earlier",
                createRoundTerms(2).setDeadlineMillis(START + 1_000).setWindow(createWindow(5, 6)));
        submitAccepted("home:earlier", "e", createFirm("east:plant", 1));
        submitAccepted("home:earlier", "e", createFirm("west:plant", 1));
        federation.runUntil(START + 2_000);
    }

    @AfterEach
    void checkPromisesAfterHealing() throws VerificationException {
        federation.runUntil(HEAL + 600_000);
        assertThat(getRound(ROUND).getSettled()).isTrue();
        Promises.checkAll(federation);
    }

    @Test
    void issuesEffectsOneTripAfterTheDeadline() {
        openRound(ROUND, createRoundTerms(120));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40).setCondition(requirePledge("west:p")));
        submitAccepted(ROUND, "p", createShared("west:plant", 40).setCondition(requirePledge("east:p")));
        submitAccepted(ROUND, "p", createFirm("north:plant", 40));
        federation.runUntil(DEADLINE - 1);
        assertThat(getRound("west", ROUND).getStatus()).isEqualTo(ROUND_STATUS_OPEN);

        federation.runUntil(DEADLINE + 49);

        assertThat(getPledge("east:p").getEffectIssued()).isTrue();
        assertThat(getPledge("west:p").getEffectIssued()).isTrue();
        assertThat(getPledge("north:p").getEffectIssued())
                .as("an organization without a sample")
                .isTrue();
    }

    /** The other round has an earlier deadline and fits beside the dependent pledge, or has a later one and does not. */
    @ParameterizedTest
    @CsvSource({"-5, 8", "10, 24"})
    void commitsAPledgeWhoseConditionBecomesTrueInTheLastRoundTrip(long deadlineOffsetMillis, long otherKw) {
        openRound("home:other", createRoundTerms(otherKw).setDeadlineMillis(DEADLINE + deadlineOffsetMillis));
        openRound(ROUND, createRoundTerms(24));
        submitAccepted("home:other", "other", createShared("west:plant", otherKw));
        submitAccepted(ROUND, "dependent", createShared("west:plant", 24).setCondition(requirePledge("home:p")));
        submitAccepted(ROUND, "unconditional", createShared("west:plant", 12));
        federation.runUntil(DEADLINE - 25);

        federation.execute("home", AGENT, createSubmit(ROUND, "p", createFirm("home:plant", 1)));
        federation.runUntil(DEADLINE + 1_000);

        assertThat(getPledge("west:dependent").getDisposition()).isEqualTo(DISPOSITION_COMMITTED);
    }

    @Test
    void decidesAtTheDeadlineIfTheLastPledgeMeetsTheTarget() {
        federation.disableJitter();
        openRound(ROUND, createRoundTerms(80));
        submitAccepted(ROUND, "p", createShared("west:plant", 40));
        federation.runUntil(DEADLINE - 35);
        federation.execute("east", AGENT, createSubmit(ROUND, "p", createFirm("east:plant", 40)));

        federation.runUntil(DEADLINE + 200);

        assertThat(getRound(ROUND).getCommittedKw()).isEqualTo(80);
        assertThat(getRound(ROUND).getDecidedAtMillis() - DEADLINE).isEqualTo(usesGrants() ? 0 : 55);
    }

    @Test
    void asksForGrantsButNoVotesWhileTheTargetIsMissed() {
        openRound(ROUND, createRoundTerms(41));
        submitAccepted(ROUND, "p", createShared("west:plant", 40));

        federation.runUntil(DEADLINE);

        assertThat(hasRoundEvent(ROUND, event -> event.hasAskedEarly() || event.hasGrantsRequested())
                        || hasEarlyPoolRequest("home", "west"))
                .isEqualTo(usesGrants());
    }

    @Test
    void waitsForAnOrganizationThatDoesNotAnswerTheEarlyRequest() {
        openRound(ROUND, createRoundTerms(80));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40));
        federation.pause("east", HEAL);

        federation.runUntil(HEAL - 1);

        assertThat(getRound(ROUND).getStatus()).isEqualTo(ROUND_STATUS_CLOSING);
        federation.runUntil(HEAL + 500);
        assertThat(getRound(ROUND).getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
    }

    @Test
    void releasesTheLockOfAPledgeThatIsWithdrawnAfterItWasAsked() {
        openRound(ROUND, createRoundTerms(40));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40));
        submitAccepted(ROUND, "p", createShared("west:plant", 40));
        federation.runUntil(DEADLINE - 40);

        federation.execute("west", AGENT, createWithdraw(ROUND, "p"));
        federation.runUntil(DEADLINE + 100);

        assertThat(hasRoundEvent(
                                ROUND,
                                event -> event.getAskedEarly().getNumbersCount() == 1
                                        || event.getGrantsRequested().getRequestsList().stream()
                                                .anyMatch(GrantRequest::getEarly))
                        || hasEarlyPoolRequest("home", "west"))
                .isTrue();
        assertThat(getPledge("west:p").getDisposition()).isEqualTo(DISPOSITION_WITHDRAWN);
        assertThat(getHeldKw("west:plant")).isZero();
    }

    @Test
    void movesTheLockToAReplacement() {
        openRound(ROUND, createRoundTerms(30));
        submitAccepted(ROUND, "p", createShared("west:plant", 30));
        federation.runUntil(DEADLINE - 40);

        submitPledge(ROUND, "q", createShared("west:plant", 40).setReplaces("west:p"));
        federation.runUntil(DEADLINE + 150);

        assertThat(getPledge("west:q").getDisposition()).isEqualTo(DISPOSITION_COMMITTED);
        assertThat(getRound(ROUND).getCommittedKw()).isEqualTo(40);
    }

    @Test
    void releasesEarlyLocksWhenTheRoundIsCancelled() {
        openRound(ROUND, createRoundTerms(40));
        submitAccepted(ROUND, "p", createShared("west:plant", 40));
        federation.runUntil(DEADLINE - 1);
        assertThat(getResource("west:plant").getHoldersList()).anyMatch(EscrowHolder::getLocked);

        federation.execute("home", OPERATOR, createCancel(ROUND));
        federation.runFor(REPLY_MILLIS);

        assertThat(getResource("west:plant").getHoldersList()).noneMatch(EscrowHolder::getLocked);
    }

    @Test
    void givesNoCapacityToAPledgeWhoseConditionIsFalse() {
        assertUnconditionalPledgeCommits(800);
    }

    @Test
    void asksAgainForAPledgeThatTheLockOfItsOwnDependentExcluded() {
        assertUnconditionalPledgeCommits(100);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 8})
    void asksAgainForAPledgeThatEarlierRetriesExcluded(int conditionalCount) {
        putResources(1_000, "west:plant");
        openRound(ROUND, createRoundTerms(20));
        for (int index = 0; index < conditionalCount; index++) {
            submitAccepted(
                    ROUND,
                    "p" + index,
                    createShared("west:plant", 20)
                            .setCondition(Condition.newBuilder().setTotalAtLeastKw(40)));
        }
        submitAccepted(ROUND, "unconditional", createShared("west:plant", 20));
        putResources(20, "west:plant");

        federation.runUntil(DEADLINE + 2_900);

        assertThat(getPledge("west:unconditional").getDisposition()).isEqualTo(DISPOSITION_COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void asksAgainWhileParkedIfTheLockHolderNeedsAnUnreachableOrganization(boolean isShared) {
        closeWithALockThatNeedsEast(
                createRoundTerms(20), isShared ? createShared("east:plant", 1) : createFirm("east:plant", 1));

        assertThat(getPledge("west:unconditional").getEffectIssued()).isTrue();
    }

    @Test
    void asksAgainForAPledgeWhoseSiblingNeedsAnUnconfirmedPledge() {
        closeWithALockThatNeedsEast(createRoundTerms(20), createShared("east:plant", 1), createFirm("home:plant", 20));

        assertThat(getRound(ROUND).getCommittedKw()).isEqualTo(40);
        assertThat(getPledge("west:unconditional").getEffectIssued()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"10, west:second", "90, home:p"})
    void asksAgainForACheaperPledgeThatASurplusLockExcluded(long secondPrice, String calledId) {
        openRound(ROUND, createRoundTerms(20).setCapKw(20));
        submitAccepted(ROUND, "p", createFirm("home:plant", 20).setPricePerMwh(50));
        submitAccepted(ROUND, "first", createShared("west:plant", 20).setPricePerMwh(900));
        submitAccepted(ROUND, "second", createShared("west:plant", 20).setPricePerMwh(secondPrice));
        putResources(20, "west:plant");

        federation.runUntil(DEADLINE + 1_000);

        assertThat(getPledge(calledId).getDisposition()).isEqualTo(DISPOSITION_COMMITTED);
        assertThat(hasRoundEvent(ROUND, RoundEvent::hasParked)).isEqualTo(secondPrice < 50 && !usesGrants());
    }

    /** The dependent pledge is released, so the unconditional one fits. Version 3 leaves out both. */
    @Test
    void commitsAPledgeWhoseSiblingNeededAnUnconfirmedPledgeIfNoTimeIsLeft() {
        closeWithALockThatNeedsEast(
                createRoundTerms(20).setDecideByMillis(DEADLINE + 10_000),
                createShared("east:plant", 1),
                createFirm("home:plant", 20));

        assertThat(getRound(ROUND).getCommittedKw()).isEqualTo(usesGrants() ? 40 : 20);
        assertThat(getPledge("west:dependent").getDisposition())
                .isEqualTo(usesGrants() ? DISPOSITION_CAPACITY_TAKEN : DISPOSITION_CONDITION_UNMET);
        assertThat(getPledge("west:unconditional").getDisposition())
                .isEqualTo(usesGrants() ? DISPOSITION_COMMITTED : DISPOSITION_CAPACITY_TAKEN);
    }

    /** The pledge of 25 kW fits in the 30 kW and meets the target alone. Version 3 aborts if it comes second. */
    @ParameterizedTest
    @CsvSource({"10, 25, 0", "25, 10, 25"})
    void selectsTheSiblingThatMeetsTheTarget(long firstKw, long secondKw, long version3Kw) {
        long expectedCommittedKw = usesGrants() ? 25 : version3Kw;
        openRound(ROUND, createRoundTerms(15));
        submitAccepted(ROUND, "first", createShared("west:plant", firstKw));
        submitAccepted(ROUND, "second", createShared("west:plant", secondKw));
        putResources(30, "west:plant");

        federation.runUntil(DEADLINE + 1_000);

        assertThat(getRound(ROUND).getCommittedKw()).isEqualTo(expectedCommittedKw);
        assertThat(getRound(ROUND).getAbortReason() == ABORT_REASON_TARGET_NOT_MET)
                .isEqualTo(expectedCommittedKw == 0);
        assertThat(getPledge(secondKw == expectedCommittedKw ? "west:first" : "west:second")
                        .getDisposition())
                .isEqualTo(DISPOSITION_CAPACITY_TAKEN);
    }

    @Test
    void callsThePledgeThatACheaperSurplusSiblingExcluded() {
        putResources(50, "west:plant");
        openRound(ROUND, createRoundTerms(20).setCapKw(20));
        submitAccepted(ROUND, "p", createFirm("home:plant", 20).setPricePerMwh(50));
        submitAccepted(ROUND, "large", createShared("west:plant", 30).setPricePerMwh(10));
        submitAccepted(ROUND, "small", createShared("west:plant", 20).setPricePerMwh(20));
        putResources(30, "west:plant");

        federation.runUntil(DEADLINE + 1_000);

        assertThat(getPledge("west:small").getEffectIssued()).isTrue();
        assertThat(getRound(ROUND).getCommittedKw()).isEqualTo(20);
    }

    @Test
    void abortsIfTwoPledgesRequireEachOtherAndDoNotFitTogether() {
        openRound(ROUND, createRoundTerms(20));
        submitAccepted(ROUND, "p", createShared("west:plant", 20).setCondition(requirePledge("west:q")));
        submitAccepted(ROUND, "q", createShared("west:plant", 20).setCondition(requirePledge("west:p")));
        putResources(30, "west:plant");
        federation.runUntil(DEADLINE + 1_000);

        assertThat(getRound(ROUND).getAbortReason()).isEqualTo(ABORT_REASON_TARGET_NOT_MET);
    }

    @Test
    void locksTheFirstPledgesOfAClaimThatDoesNotFitAheadOfALaterRound() {
        closeBesideALaterRound(20, 20);

        assertThat(getPledge("west:first").getDisposition()).isEqualTo(DISPOSITION_COMMITTED);
    }

    @Test
    void keepsTheCapacityFromALaterRoundIfTheFirstPledgeDoesNotFit() {
        closeBesideALaterRound(30, 20);

        assertThat(getPledge("west:second").getDisposition()).isEqualTo(DISPOSITION_COMMITTED);
        assertThat(getPledge("west:competing").getTakenByList()).containsExactly(ROUND);
    }

    @Test
    void usesCapacityThatBecomesFreeAfterTheEarlyRequest() {
        openRound(ROUND, createRoundTerms(40));
        submitAccepted(ROUND, "p", createShared("west:plant", 40));
        putResources(10, "west:plant");
        federation.runUntil(DEADLINE - 1);
        putResources(40, "west:plant");
        federation.runUntil(DEADLINE + 1_000);

        assertThat(getPledge("west:p").getDisposition()).isEqualTo(DISPOSITION_COMMITTED);
    }

    @Test
    void keepsTheMeritOrderAfterAnOutageOfTheHome() {
        openRound(ROUND, createRoundTerms(40).setCapKw(40));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40).setPricePerMwh(900));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40).setPricePerMwh(10));
        federation.runUntil(DEADLINE - 40);
        federation.pause("home", DEADLINE + 4_000);
        federation.isolate("home", DEADLINE + 4_500);
        federation.runUntil(DEADLINE + 6_000);

        assertThat(getPledge("east:p").getDisposition()).isEqualTo(DISPOSITION_COMMITTED);
    }

    @Test
    void restartsTheTimeoutOfALaterConfirmAfterAnOutageOfTheHome() {
        openRound(ROUND, createRoundTerms(40).setCapKw(40));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40).setPricePerMwh(900));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40).setPricePerMwh(10));
        submitAccepted(ROUND, "p", createShared("west:plant", 1));
        federation.pause("west", HEAL);
        federation.runUntil(DEADLINE + 3_010);
        federation.pause("home", DEADLINE + 8_000);
        federation.isolate("home", DEADLINE + 8_500);
        federation.runUntil(DEADLINE + 10_000);

        assertThat(getPledge("east:p").getDisposition()).isEqualTo(DISPOSITION_COMMITTED);
    }

    @Test
    void activatesAnEffectWhileAnUnrelatedOrganizationIsAwaited() {
        openRound(ROUND, createRoundTerms(40).setGraceMillis(60_000));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40).setCondition(requirePledge("west:p")));
        submitAccepted(ROUND, "p", createFirm("west:plant", 40));
        submitAccepted(ROUND, "p", createFirm("north:plant", 1));
        federation.pause("east", DEADLINE + 2_000);
        federation.pause("west", DEADLINE + 2_000);
        federation.pause("north", HEAL);
        federation.runUntil(DEADLINE + 3_000);

        assertThat(getPledge("east:p").getEffectIssued()).isTrue();
    }

    @Test
    void finalizesACappedRoundInMeritOrderBeforeDecideBy() {
        openRound(ROUND, createRoundTerms(40).setCapKw(40).setDecideByMillis(DEADLINE + 2_000));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40).setPricePerMwh(50));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40).setPricePerMwh(10));
        submitAccepted(ROUND, "p", createFirm("west:plant", 1).setPricePerMwh(900));
        federation.pause("west", HEAL);
        federation.runUntil(DEADLINE + 2_100);

        assertThat(getPledge("east:p").getDisposition()).isEqualTo(DISPOSITION_COMMITTED);
    }

    @Test
    void callsTheHomesCheaperPledgeIfDecideByIsWithinOneRoundTrip() {
        openRound(ROUND, createRoundTerms(40).setCapKw(40).setDecideByMillis(DEADLINE + 50));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40).setPricePerMwh(10));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40).setPricePerMwh(900));
        federation.runUntil(DEADLINE + 1_000);

        assertThat(getPledge("home:p").getDisposition()).isEqualTo(DISPOSITION_COMMITTED);
    }

    @Test
    void countsNoUnconfirmedPledgeInAReason() {
        openRound(ROUND, createRoundTerms(40));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40));
        submitAccepted(ROUND, "p", createShared("west:plant", 40));
        submitAccepted(
                ROUND,
                "p",
                createFirm("east:plant", 10).setCondition(Condition.newBuilder().setTotalAtLeastKw(100)));
        federation.pause("west", HEAL);
        federation.runUntil(DEADLINE + 4_000);

        assertThat(getPledge("east:p").getReason()).isEqualTo("total_at_least_kw: 50 of 100 kW");
    }

    /** North is down and has half of the resource, beside which the unconditional pledge fits. Version 3 waits. */
    @ParameterizedTest
    @ValueSource(longs = {24, 36})
    void doesNotWaitForASiblingWithAFalseCondition(long unmetKw) {
        openRound("north:rival", createRoundTerms(20).setDeadlineMillis(DEADLINE - 500));
        openRound(ROUND, createRoundTerms(4).setDecideByMillis(DEADLINE + 2_000));
        submitAccepted("north:rival", "rival", createShared("west:plant", 20));
        submitAccepted(
                ROUND,
                "unmet",
                createShared("west:plant", unmetKw)
                        .setCondition(Condition.newBuilder().setTotalAtLeastKw(800)));
        submitAccepted(ROUND, "unconditional", createShared("west:plant", 4));
        federation.runUntil(DEADLINE - 460);
        federation.pause("north", HEAL);

        federation.runUntil(DEADLINE + 1_000);

        assertThat(getRound(ROUND).getStatus()).isEqualTo(usesGrants() ? ROUND_STATUS_FINALIZED : ROUND_STATUS_CLOSING);
    }

    /** The unconditional pledge fits beside the rival's. Version 3 waits for a grace period. */
    @Test
    void doesNotWaitForASiblingWhoseConditionBecomesFalseAfterItsEarlyRequest() {
        openRound("north:rival", createRoundTerms(20).setDeadlineMillis(DEADLINE - 500));
        openRound(ROUND, createRoundTerms(4));
        submitAccepted("north:rival", "rival", createShared("west:plant", 20));
        submitAccepted(ROUND, "p", createFirm("home:plant", 1));
        submitAccepted(ROUND, "dependent", createShared("west:plant", 24).setCondition(requirePledge("home:p")));
        submitAccepted(ROUND, "unconditional", createShared("west:plant", 4));
        federation.runUntil(DEADLINE - 460);
        federation.pause("north", HEAL);
        federation.runUntil(DEADLINE - 1);
        federation.execute("home", AGENT, createWithdraw(ROUND, "p"));

        federation.runUntil(DEADLINE + 2_900);

        assertThat(getRound(ROUND).getStatus()).isEqualTo(usesGrants() ? ROUND_STATUS_FINALIZED : ROUND_STATUS_CLOSING);
        federation.runUntil(DEADLINE + 10_000);
        assertThat(getPledge("west:unconditional").getEffectIssued()).isTrue();
    }

    @Test
    void locksAPledgeWithATrueConditionAheadOfALaterRound() {
        openRound(ROUND, createRoundTerms(28));
        openRound("home:second", createRoundTerms(20));
        submitAccepted(ROUND, "p", createFirm("home:plant", 1));
        submitAccepted(ROUND, "dependent", createShared("west:plant", 24).setCondition(requirePledge("home:p")));
        submitAccepted(ROUND, "unconditional", createShared("west:plant", 4));
        submitAccepted("home:second", "competing", createShared("west:plant", 20));

        federation.runUntil(DEADLINE + 1_000);

        assertThat(getPledge("west:dependent").getDisposition()).isEqualTo(DISPOSITION_COMMITTED);
    }

    /** North answers throughout the first attempt. With a sibling, version 3 starts another, and expires. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void selectsASiblingWithinTheFirstAttempt(boolean hasSibling) {
        boolean isExpired = hasSibling && !usesGrants();
        openRound(ROUND, createRoundTerms(40).setWindow(createWindowAtOffsets(10_000, 60_000)));
        submitAccepted(ROUND, "p", createFirm("north:plant", 40));
        submitAccepted(ROUND, "p", createShared("east:plant", 1));
        submitAccepted(ROUND, "dependent", createShared("west:plant", 20).setCondition(requirePledge("east:p")));
        if (hasSibling) {
            submitAccepted(ROUND, "unconditional", createShared("west:plant", 20));
        }
        putResources(20, "west:plant");
        federation.pause("east", HEAL);
        federation.runUntil(DEADLINE + 4_000);
        federation.pause("north", HEAL);

        federation.runUntil(HEAL + 1_000);

        assertThat(getRound(ROUND).getAbortReason() == ABORT_REASON_EXPIRED).isEqualTo(isExpired);
        assertThat(getPledge("north:p").getEffectIssued()).isEqualTo(!isExpired);
    }

    @Test
    void finalizesIfTheOwnerOfAReassignedLockFails() {
        openRound(ROUND, createRoundTerms(20).setCapKw(20));

        submitAccepted(ROUND, "p", createFirm("east:plant", 20).setPricePerMwh(50));
        submitAccepted(ROUND, "first", createShared("west:plant", 20).setPricePerMwh(900));
        submitAccepted(ROUND, "second", createShared("west:plant", 20).setPricePerMwh(10));
        putResources(20, "west:plant");
        federation.runUntil(DEADLINE);
        while (!usesGrants() && !hasRoundEvent(ROUND, RoundEvent::hasParked)) {
            assertThat(federation.getTimeMillis()).isLessThan(DEADLINE + 1_000);
            federation.runFor(1);
        }
        federation.pause("west", HEAL);

        federation.runUntil(DEADLINE + 8_000);

        assertThat(getRound(ROUND).getCommittedKw()).isEqualTo(20);
        // A pool covers the cheapest pledge before the deadline, so that round is decided before west fails.
        assertThat(getPledge("east:p").getEffectIssued()).isEqualTo(!usesPools());
    }

    private void closeWithALockThatNeedsEast(RoundTerms.Builder roundTerms, PledgeTerms.Builder... otherPledges) {
        openRound(ROUND, roundTerms);
        for (PledgeTerms.Builder terms : otherPledges) {
            submitAccepted(ROUND, "p", terms);
        }
        submitAccepted(ROUND, "dependent", createShared("west:plant", 20).setCondition(requirePledge("east:p")));
        submitAccepted(ROUND, "unconditional", createShared("west:plant", 20));
        putResources(20, "west:plant");
        federation.pause("east", HEAL);
        // A shared pledge of east is awaited for the grace of both attempts.
        federation.runUntil(DEADLINE + 10_000);
    }

    private void closeBesideALaterRound(long firstKw, long secondKw) {
        putResources(firstKw + secondKw, "west:plant");
        openRound(ROUND, createRoundTerms(20));
        openRound("home:second", createRoundTerms(20));
        submitAccepted(ROUND, "first", createShared("west:plant", firstKw));
        submitAccepted(ROUND, "second", createShared("west:plant", secondKw));
        submitAccepted("home:second", "competing", createShared("west:plant", 20));
        putResources(20, "west:plant");
        federation.runUntil(DEADLINE + 1_000);
    }

    private void assertUnconditionalPledgeCommits(long requiredTotalKw) {
        putResources(100, "west:plant");
        openRound(ROUND, createRoundTerms(40));
        submitAccepted(
                ROUND,
                "conditional",
                createShared("west:plant", 60)
                        .setCondition(Condition.newBuilder().setTotalAtLeastKw(requiredTotalKw)));
        submitAccepted(ROUND, "unconditional", createShared("west:plant", 40));
        putResources(60, "west:plant");
        federation.runUntil(DEADLINE + 1_000);

        assertThat(getPledge("west:unconditional").getDisposition()).isEqualTo(DISPOSITION_COMMITTED);
    }
}
