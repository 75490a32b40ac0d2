package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createWithdraw;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.hash.RoundHashes;
import dev.troth.proto.Announce;
import dev.troth.proto.ApiError;
import dev.troth.proto.Confirm;
import dev.troth.proto.Outcome;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.Prepare;
import dev.troth.proto.ReleaseLocks;
import dev.troth.proto.StreamMessage;
import org.junit.jupiter.api.Test;

/** What a participant answers to, and refuses of, the messages that rules version 2 adds or changes. */
class ParticipantMessagesTest extends ScriptedHome {
    ParticipantMessagesTest() {
        super(Rules.NEWEST);
    }

    @Test
    void certifiesTheTermsAndTheOutcome() {
        announceRound(Rules.NEWEST, createRoundTerms(80));
        acceptPledge("p", createFirm("east:plant", 40));
        Outcome.Builder outcome = createOutcome(DISPOSITION_COMMITTED);
        sendOutcome(outcome);

        assertThat(listSent().getFirst().getTermsHash())
                .isEqualTo(getTermsHash())
                .isNotEmpty();
        assertThat(listSent().getLast().getApplied().getOutcomeHash())
                .isEqualTo(RoundHashes.hashOutcome(getTermsHash(), outcome.getSummary(), LOG_HASH));
        assertThat(getRound("east", ROUND_ID).getRulesVersion()).isEqualTo(Rules.NEWEST.getVersion());
    }

    @Test
    void refusesAnAcceptanceUnderOtherTerms() {
        announceRound(Rules.NEWEST, createRoundTerms(80));
        submitPledge(ROUND_ID, "p", createFirm("east:plant", 40));

        sendMessage(createAcceptance()
                .setTermsHash(
                        RoundHashes.hashTerms(ROUND_ID, createRoundTerms(40).build())));

        assertThat(east.listInvalidMessageReasons()).singleElement().asString().contains("terms_hash");
        assertThat(getPledge("east:p").getStatus()).isEqualTo(PledgeStatus.PLEDGE_STATUS_PENDING);
    }

    @Test
    void refusesAnOutcomeWithoutTheHashOfItsLog() {
        announceRound(Rules.NEWEST, createRoundTerms(80));
        acceptPledge("p", createFirm("east:plant", 40));

        sendOutcome(createOutcome(DISPOSITION_COMMITTED).clearLogHash());

        assertThat(east.listInvalidMessageReasons()).containsExactly("log_hash has 0 bytes instead of 32");
        assertThat(east.listEffects()).isEmpty();
    }

    @Test
    void echoesThePreparesTimeOnlyInTheFirstVotes() {
        announceRound(Rules.VERSION_3, createRoundTerms(80));
        acceptPledge("p", createShared("east:plant", 40));

        sendPrepare(1);
        sendMessage(StreamMessage.newBuilder()
                .setReleaseLocks(ReleaseLocks.newBuilder().addNumbers(1).setRequeue(true)));

        assertThat(listSent())
                .filteredOn(StreamMessage::hasVotes)
                .extracting(message -> message.getVotes().getRequestTimeMillis())
                .containsExactly(DEADLINE, 0L);
    }

    @Test
    void answersConfirmWhileOpenAndAfterRetiring() {
        announceRound(Rules.VERSION_3, createRoundTerms(80));
        sendConfirm(7);
        acceptPledge("p", createFirm("east:plant", 40));
        sendOutcome(createOutcome(DISPOSITION_COMMITTED));
        federation.storeCheckpoints();
        assertThat(east.isInMemory(ROUND_ID)).isFalse();

        sendConfirm(8);

        assertThat(listSent())
                .filteredOn(StreamMessage::hasConfirmed)
                .extracting(message -> message.getConfirmed().getRequestTimeMillis())
                .containsExactly(7L, 8L);
    }

    @Test
    void acknowledgesActivateOnce() {
        announceRound(Rules.NEWEST, createRoundTerms(80));
        acceptPledge("p", createFirm("east:plant", 40));
        sendOutcome(createOutcome(DISPOSITION_COMMITTED), 1);
        assertThat(east.listEffects()).isEmpty();

        sendActivate(1);
        sendActivate(1);

        assertThat(east.listEffects()).hasSize(1);
        assertThat(listSent())
                .filteredOn(StreamMessage::hasActivated)
                .singleElement()
                .satisfies(message ->
                        assertThat(message.getActivated().getNumbersList()).containsExactly(1));
        assertThat(east.listInvalidMessageReasons()).containsExactly("pledge number=1 is not deferred");
    }

    @Test
    void sendsAndAcceptsNothingNewInARoundOfVersion1() {
        announceRound(Rules.VERSION_1, createRoundTerms(80));
        acceptPledge("p", createFirm("east:plant", 40));
        sendConfirm(7);
        sendMessage(StreamMessage.newBuilder()
                .setPrepare(Prepare.newBuilder().addNumbers(1).setGraceMillis(1).setTimeMillis(7)));
        sendOutcome(createOutcome(DISPOSITION_COMMITTED).setLogHash(LOG_HASH));
        sendPrepare(1);
        sendOutcome(createOutcome(DISPOSITION_COMMITTED), 1);
        sendNotice(0);
        sendActivate(1);

        assertThat(east.listInvalidMessageReasons()).hasSize(4);
        assertThat(listSent())
                .extracting(StreamMessage::getKindCase)
                .containsExactly(
                        StreamMessage.KindCase.OFFER, StreamMessage.KindCase.VOTES, StreamMessage.KindCase.APPLIED);
        assertThat(listSent())
                .allMatch(message -> message.getTermsHash().isEmpty()
                        && message.getVotes().getRequestTimeMillis() == 0
                        && message.getApplied().getOutcomeHash().isEmpty());
    }

    @Test
    void refusesAnAnnouncementOfAnUnknownVersion() {
        sendMessage(StreamMessage.newBuilder()
                .setAnnounce(Announce.newBuilder()
                        .setTerms(createRoundTerms(80))
                        .setRulesVersion(Rules.NEWEST.getVersion() + 1)));

        assertThat(east.listInvalidMessageReasons()).singleElement().asString().contains("rules_version=");
        assertThat(east.isInMemory(ROUND_ID)).isFalse();
    }

    @Test
    void refusesToWithdrawAReplacedPledge() {
        announceRound(Rules.NEWEST, createRoundTerms(80));
        acceptPledge("old", createFirm("east:plant", 30));
        acceptPledge("new", createFirm("east:plant", 40).setReplaces("east:old"));

        ApiError refusal = getRefusal(federation.execute("east", AGENT, createWithdraw(ROUND_ID, "old")));

        assertThat(refusal.getCode()).isEqualTo(ERROR_CODE_INVALID_STATE);
        assertThat(refusal.getMessage()).contains("replaced by east:new");
    }

    private void sendConfirm(long timeMillis) {
        sendMessage(StreamMessage.newBuilder().setConfirm(Confirm.newBuilder().setTimeMillis(timeMillis)));
    }
}
