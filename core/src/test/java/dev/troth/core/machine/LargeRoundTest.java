package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createCancel;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.ledger.VerificationException;
import dev.troth.proto.AbortReason;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundTerms;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A round of three pledges, in blocks whose {@code max_round_work} is 2. */
class LargeRoundTest extends Scenario {
    private static final String ROUND = "home:large";

    @AfterEach
    void checkPromises() throws VerificationException {
        federation.runFor(60_000);
        Promises.checkAll(federation);
    }

    @Test
    void decidesOtherRoundsMeanwhileAndThisOneInTheFirstBlockThatAdmitsIt() {
        openLargeRound(createRoundTerms(20));
        openRound("home:small", createRoundTerms(10));
        submitAccepted("home:small", "small", createFirm("east:plant", 10));
        federation.runUntil(DEADLINE + 100);
        submitPledge(ROUND, "late", createFirm("east:plant", 10));
        federation.runUntil(DEADLINE + 2_005);
        assertThat(getPledge("east:small").getEffectIssued()).isTrue();
        assertThat(getPledge("east:late").getStatus()).isEqualTo(PledgeStatus.PLEDGE_STATUS_REFUSED);
        assertThat(hasRoundEvent(ROUND, RoundEvent::hasAttemptStarted)).isFalse();

        setMaxRoundWork(3);
        federation.runFor(REPLY_MILLIS);

        assertThat(getRound(ROUND).getDecidedAtMillis()).isEqualTo(DEADLINE + 2_010);
        assertThat(getRound(ROUND).getCommittedKw()).isEqualTo(60);
    }

    @ParameterizedTest
    @CsvSource({"2000, 500", "600000, 10000"})
    void boundsTheDelayWhateverTheLeaderLogs(long decideByOffsetMillis, long expectedDelayMillis) {
        openLargeRound(createRoundTerms(20).setDecideByMillis(DEADLINE + decideByOffsetMillis));

        federation.runUntil(DEADLINE + 11_000);

        assertThat(getRound(ROUND).getDecidedAtMillis()).isEqualTo(DEADLINE + expectedDelayMillis);
        assertThat(getRound(ROUND).getCommittedKw()).isEqualTo(60);
    }

    @Test
    void omitsAPledgeThatIsDeclinedWhileTheRoundIsSolved() {
        openLargeRound(createRoundTerms(20));
        federation.runUntil(DEADLINE + 100);

        declineRequiredPledge();
        federation.runFor(11_000);

        assertThat(getRound(ROUND).getCommittedKw()).isEqualTo(30);
    }

    @Test
    void solvesALaterDeclineWithTheRetainedConditions() {
        openLargeRound(createRoundTerms(20));
        federation.runUntil(DEADLINE + 60_000);
        federation.storeCheckpoints();

        declineRequiredPledge();
        federation.runFor(REPLY_MILLIS);

        assertThat(federation.getOrganization("west").notices)
                .extracting(EffectNotice::getEffectId)
                .containsExactly("west:dependent");
    }

    @Test
    void cancelsARoundThatIsBeingSolved() {
        openLargeRound(createRoundTerms(20));
        federation.runUntil(DEADLINE + 100);

        federation.execute("home", OPERATOR, createCancel(ROUND));

        assertThat(getRound(ROUND).getAbortReason()).isEqualTo(AbortReason.ABORT_REASON_CANCELLED);
    }

    private void openLargeRound(RoundTerms.Builder terms) {
        setMaxRoundWork(2);
        putResources(100, "home:plant", "east:plant", "west:plant");
        openRound(ROUND, terms);
        submitAccepted(ROUND, "required", createFirm("east:plant", 10));
        submitAccepted(ROUND, "dependent", createFirm("west:plant", 20).setCondition(requirePledge("east:required")));
        submitAccepted(ROUND, "plain", createShared("home:plant", 30));
    }

    private void declineRequiredPledge() {
        federation.execute("east", AGENT, createResponse("east:required", EFFECT_RESPONSE_DECLINED));
    }

    private void setMaxRoundWork(int work) {
        federation.getOrganization("home").blockCustomizer = block -> block.setMaxRoundWork(work);
    }
}
