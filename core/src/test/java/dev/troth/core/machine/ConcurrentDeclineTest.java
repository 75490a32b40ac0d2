package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.createWithdraw;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.AbortReason.ABORT_REASON_TARGET_NOT_MET;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_CONDITION_LOST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.Condition;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EscrowHolder;
import dev.troth.proto.Event;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundEvent;
import dev.troth.protocol.Identifiers;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** West declines while it cannot reach the home, so its report is concurrent with the decision. */
class ConcurrentDeclineTest extends Scenario {
    private static final String ROUND = "home:peak";
    private static final long HEAL = DEADLINE + 8_000;

    private Rules homeRules = Rules.NEWEST;

    ConcurrentDeclineTest() {
        super(Rules.VERSION_2);
    }

    @ParameterizedTest
    @ValueSource(longs = {20, 40})
    void commitsADeclinedReplacementWithinTheConsumedCapacity(long replacementKw) throws VerificationException {
        openRoundWithPledge(Rules.NEWEST, /* confirmsFirmPledges= */ false);
        federation.execute(
                "west",
                AGENT,
                createSubmit(ROUND, "q", createFirm("west:plant", replacementKw).setReplaces("west:p")));
        federation.runFor(40);
        declineDuringPartition();

        assertThat(getPledge("west:q").getCommittedKw()).isEqualTo(replacementKw);
        assertThat(getPledge("west:q").getEffectIssued()).isFalse();
        assertThat(getResource("west:plant").getHoldersList().stream()
                        .mapToLong(EscrowHolder::getKw)
                        .sum())
                .isEqualTo(Math.max(30, replacementKw));
        Promises.checkAll(federation);
    }

    /** The predecessor has consumed 30 kW, which must not justify more than the replacement pledged. */
    @Test
    void escrowOracleRejectsACommitmentAboveTheDeclinedReplacement() throws VerificationException {
        commitsADeclinedReplacementWithinTheConsumedCapacity(20);
        TestOrganization west = federation.getOrganization("west");
        west.events.replaceAll(event -> {
            Event.Builder changed = event.toBuilder();
            if (event.getEscrow().getResolved().getCommittedKw() == 20) {
                changed.getEscrowBuilder().getResolvedBuilder().setCommittedKw(21);
            }
            return changed.build();
        });

        assertThatThrownBy(() -> EscrowOracle.checkResources(west)).hasMessageContaining("committed_kw: 21");
    }

    @ParameterizedTest
    @EnumSource(names = "VERSION_1", mode = EnumSource.Mode.EXCLUDE)
    void withholdsAnEffectOnlyIfItsOwnerDeclinedTheLastCommittedAlternative(Rules roundRules)
            throws VerificationException {
        openRoundWithPledge(roundRules, /* confirmsFirmPledges= */ false);
        submitAccepted(ROUND, "p", createFirm("east:plant", 10));
        submitAccepted(
                ROUND, "lost", createFirm("west:battery", 1).setCondition(requireAnyOf("west:p", "east:absent")));
        submitAccepted(
                ROUND,
                "holding",
                createFirm("west:battery", 1).setCondition(requireAnyOf("east:absent", "west:p", "east:p")));

        declineDuringPartition();

        assertOnlyTheHoldingEffectIsIssued();
    }

    @Test
    void withholdsADeferredEffectWhoseActivateCrossesTheDecline() throws VerificationException {
        openRoundWithPledge(Rules.NEWEST, /* confirmsFirmPledges= */ true);
        submitAccepted(ROUND, "p", createFirm("east:plant", 10));
        PledgeTerms.Builder lost = createFirm("west:battery", 1);
        lost.getConditionBuilder()
                .getAllOfBuilder()
                .addConditions(requirePledge("east:p"))
                .addConditions(requireAnyOf("west:p", "east:absent"));
        submitAccepted(ROUND, "lost", lost);
        submitAccepted(ROUND, "holding", createFirm("west:battery", 1).setCondition(requirePledge("east:p")));
        federation.pause("east", HEAL);
        federation.runUntil(HEAL - 1);
        assertThat(getPledge("west:lost").getDeferred()).isTrue();
        federation.storeCheckpoints();
        while (!hasRoundEvent(ROUND, RoundEvent::hasActivated) && federation.getTimeMillis() < HEAL + 5_000) {
            federation.runFor(1);
        }

        federation.execute("west", AGENT, createResponse("west:p", EFFECT_RESPONSE_DECLINED));
        federation.runFor(60_000);

        assertOnlyTheHoldingEffectIsIssued();
    }

    @Test
    void withholdsAnEffectWhoseParticipantCountItsOwnersDeclineHasLowered() throws VerificationException {
        openRoundWithPledge(Rules.NEWEST, /* confirmsFirmPledges= */ false);
        submitAccepted(ROUND, "p", createFirm("east:plant", 10));
        submitAccepted(ROUND, "p", createFirm("north:plant", 10));
        submitAccepted(
                ROUND,
                "lost",
                createFirm("west:battery", 1)
                        .setCondition(Condition.newBuilder().setParticipantsAtLeast(4)));
        submitAccepted(
                ROUND,
                "holding",
                createFirm("west:battery", 1)
                        .setCondition(Condition.newBuilder().setParticipantsAtLeast(3)));

        declineDuringPartition();

        assertOnlyTheHoldingEffectIsIssued();
    }

    @Test
    void withholdsAnEffectWhoseZoneTotalItsOwnersDeclineHasLowered() throws VerificationException {
        openRoundWithPledge(Rules.NEWEST, /* confirmsFirmPledges= */ false);
        submitAccepted(ROUND, "p", createFirm("east:plant", 10));
        submitAccepted(ROUND, "p", createFirm("north:plant", 30));
        submitAccepted(ROUND, "q", createFirm("west:plant", 5));
        PledgeTerms.Builder terms = createFirm("west:battery", 1);
        terms.getConditionBuilder()
                .getZoneTotalAtLeastBuilder()
                .setZone("coast")
                .setKw(16);
        submitAccepted(ROUND, "lost", terms);
        terms.getConditionBuilder().getZoneTotalAtLeastBuilder().setKw(15);
        submitAccepted(ROUND, "holding", terms);

        declineDuringPartition();

        assertOnlyTheHoldingEffectIsIssued();
    }

    /** A home at version 2 sends no condition inputs, so west assumes that "east:absent" is committed. */
    @Test
    @Tag("known-issue")
    void issuesAnEffectWithoutACommittedAlternativeIfTheHomeHasVersion2() {
        homeRules = Rules.VERSION_2;
        openRoundWithPledge(Rules.VERSION_2, /* confirmsFirmPledges= */ false);
        submitAccepted(
                ROUND, "dependent", createFirm("west:plant", 10).setCondition(requireAnyOf("west:p", "east:absent")));

        declineDuringPartition();

        assertEffectIsIssuedWithoutCondition("west:dependent");
    }

    @Test
    void reportsADeclineBehindAWithdrawalBeforeConfirming() throws VerificationException {
        withdrawAndDeclineAfterEarlyRequest(Rules.NEWEST);

        assertThat(getRound(ROUND).getAbortReason()).isEqualTo(ABORT_REASON_TARGET_NOT_MET);
        Promises.checkAll(federation);
    }

    @ParameterizedTest
    @EnumSource(names = "VERSION_1", mode = EnumSource.Mode.EXCLUDE)
    void reportsADeclineBeforeConfirmingInAVersion2Round(Rules rules) throws VerificationException {
        homeRules = rules;
        withdrawAndDeclineAfterEarlyRequest(Rules.VERSION_2);

        assertThat(getRound(ROUND).getAbortReason()).isEqualTo(ABORT_REASON_TARGET_NOT_MET);
        Promises.checkAll(federation);
    }

    private static Condition requireAnyOf(String... pledgeIds) {
        Condition.Builder condition = Condition.newBuilder();
        for (String pledgeId : pledgeIds) {
            condition.getAnyOfBuilder().addConditions(requirePledge(pledgeId));
        }
        return condition.build();
    }

    private void assertOnlyTheHoldingEffectIsIssued() throws VerificationException {
        assertThat(getPledge("west:holding").getEffectIssued()).isTrue();
        assertThat(federation.getOrganization("west").notices)
                .filteredOn(notice -> notice.getReason() == NOTICE_REASON_CONDITION_LOST)
                .extracting(EffectNotice::getEffectId, EffectNotice::getIssued)
                .containsExactly(tuple("west:lost", false));
        Promises.checkAll(federation);
    }

    private void withdrawAndDeclineAfterEarlyRequest(Rules roundRules) {
        openRoundWithPledge(roundRules, /* confirmsFirmPledges= */ true);
        submitAccepted(ROUND, "dependent", createFirm("home:plant", 10).setCondition(requirePledge("west:p")));
        federation.runUntil(DEADLINE - 1);
        federation.pause("home", HEAL - 500);
        federation.execute("west", AGENT, createWithdraw(ROUND, "p"));
        declineDuringPartition();
    }

    /** Only north and the home may lack the newest rules. The earlier round gives the home each version and round trip. */
    private void openRoundWithPledge(Rules roundRules, boolean confirmsFirmPledges) {
        List.of("home", "east", "west").forEach(id -> federation.getOrganization(id).rules = Rules.NEWEST);
        federation.getOrganization("north").rules = roundRules;
        federation.getOrganization("home").rules = homeRules;
        runBeforeHomeHasVersion5(() -> {
            putResources(40, "home:plant", "east:plant", "west:plant", "west:battery", "north:plant");
            List.of("east:plant", "west:plant")
                    .forEach(id -> putResource(id, createResourceTerms(40).setZone("coast")));
            openRound("home:earlier", createRoundTerms(3).setDeadlineMillis(START + 1_000));
            List.of("east:plant", "west:battery", "north:plant")
                    .forEach(id -> submitAccepted("home:earlier", "e", createFirm(id, 1)));
            // The longer round trip makes the answer to the next early request arrive before the deadline.
            federation.isolate("west", START + 1_300);
            federation.runUntil(START + 2_000);
        });
        Runnable openRound =
                () -> federation.openRound(ROUND, createRoundTerms(20).setConfirmFirmPledges(confirmsFirmPledges));
        if (roundRules.has(Feature.WARNINGS)) {
            openRound.run();
        } else {
            runBeforeHomeHasVersion5(openRound);
        }
        federation.runFor(100);
        assertThat(getRound(ROUND).getRulesVersion()).isEqualTo(roundRules.getVersion());
        submitAccepted(ROUND, "p", createFirm("west:plant", 30));
    }

    private void declineDuringPartition() {
        federation.isolate("home", HEAL);
        federation.runUntil(DEADLINE + 1_000);
        assertThat(getRefusal(federation.execute("west", AGENT, createResponse("west:p", EFFECT_RESPONSE_DECLINED)))
                        .getMessage())
                .isEmpty();
        federation.runUntil(HEAL + 60_000);
    }

    private void assertEffectIsIssuedWithoutCondition(String pledgeId) {
        assertThat(getPledge(pledgeId).getEffectIssued()).isTrue();
        assertThat(federation.getOrganization(Identifiers.getOrganizationId(pledgeId)).notices)
                .filteredOn(notice -> notice.getReason() == NOTICE_REASON_CONDITION_LOST)
                .extracting(EffectNotice::getEffectId)
                .containsExactly(pledgeId);
    }
}
