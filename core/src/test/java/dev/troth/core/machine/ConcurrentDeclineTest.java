package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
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

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EscrowHolder;
import dev.troth.proto.PledgeTerms;
import dev.troth.protocol.Identifiers;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** West declines while it cannot reach the home, so its report is concurrent with the decision. */
class ConcurrentDeclineTest extends Scenario {
    private static final String ROUND = "home:peak";
    private static final long HEAL = DEADLINE + 8_000;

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

    /** An outcome omits other organizations' pledges, so west assumes that "east:absent" is committed. */
    @Test
    @Tag("known-issue")
    void issuesAnEffectWhoseOnlyCommittedAlternativeItsOwnerDeclined() {
        openRoundWithPledge(Rules.NEWEST, /* confirmsFirmPledges= */ false);
        PledgeTerms.Builder terms = createFirm("west:plant", 10);
        terms.getConditionBuilder()
                .getAnyOfBuilder()
                .addConditions(requirePledge("west:p"))
                .addConditions(requirePledge("east:absent"));
        submitAccepted(ROUND, "dependent", terms);
        declineDuringPartition();

        assertEffectIsIssuedWithoutCondition("west:dependent");
    }

    @Test
    void reportsADeclineBehindAWithdrawalBeforeConfirming() throws VerificationException {
        withdrawAndDeclineAfterEarlyRequest(Rules.NEWEST);

        assertThat(getRound(ROUND).getAbortReason()).isEqualTo(ABORT_REASON_TARGET_NOT_MET);
        Promises.checkAll(federation);
    }

    /** In a version 2 round the report waits for the withdrawal's answer, and the Confirmed does not. */
    @Test
    @Tag("known-issue")
    void confirmsBeforeReportingADeclineInAVersion2Round() {
        withdrawAndDeclineAfterEarlyRequest(Rules.VERSION_2);

        assertEffectIsIssuedWithoutCondition("home:dependent");
    }

    private void withdrawAndDeclineAfterEarlyRequest(Rules roundRules) {
        openRoundWithPledge(roundRules, /* confirmsFirmPledges= */ true);
        submitAccepted(ROUND, "dependent", createFirm("home:plant", 10).setCondition(requirePledge("west:p")));
        federation.runUntil(DEADLINE - 1);
        federation.pause("home", HEAL - 500);
        federation.execute("west", AGENT, createWithdraw(ROUND, "p"));
        declineDuringPartition();
    }

    /** Only north may lack the newest rules. The earlier round gives the home each version and round trip. */
    private void openRoundWithPledge(Rules roundRules, boolean confirmsFirmPledges) {
        List.of("home", "east", "west").forEach(id -> federation.getOrganization(id).rules = Rules.NEWEST);
        federation.getOrganization("north").rules = roundRules;
        putResources(40, "home:plant", "east:plant", "west:plant", "west:battery", "north:plant");
        openRound("home:earlier", createRoundTerms(3).setDeadlineMillis(START + 1_000));
        List.of("east:plant", "west:battery", "north:plant")
                .forEach(id -> submitAccepted("home:earlier", "e", createFirm(id, 1)));
        // The longer round trip makes the answer to the next early request arrive before the deadline.
        federation.isolate("west", START + 1_300);
        federation.runUntil(START + 2_000);
        federation.openRound(ROUND, createRoundTerms(20).setConfirmFirmPledges(confirmsFirmPledges));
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
