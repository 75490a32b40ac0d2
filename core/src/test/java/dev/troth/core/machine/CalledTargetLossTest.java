package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_STANDBY;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_TARGET_LOST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.troth.core.rules.Rules;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.Notice;
import dev.troth.proto.StandbyCall;
import dev.troth.proto.StreamMessage;
import org.junit.jupiter.api.Test;

class CalledTargetLossTest extends ScriptedHome {
    CalledTargetLossTest() {
        super(Rules.VERSION_5);
    }

    @Test
    void notifiesACalledPledgeIfTheTargetIsLostAgainBeforeTheCallsNotice() {
        announceRound(Rules.VERSION_5, createRoundTerms(100).setMaxKw(300).setStandbyKw(200));
        acceptPledge("first", createFirm("east:plant", 40));
        acceptPledge("standby", createFirm("east:plant", 50).setStandby(true));
        var outcome = createOutcome(DISPOSITION_COMMITTED, DISPOSITION_STANDBY);
        outcome.getSummaryBuilder().setCommittedKw(100);
        sendOutcome(outcome);
        sendRemainingKw(70);
        sendMessage(StreamMessage.newBuilder()
                .setStandbyCall(
                        StandbyCall.newBuilder().addNumbers(2).addCalledKw(50).setRemainingKw(120)));

        sendRemainingKw(90);

        assertThat(east.listInvalidMessageReasons()).isEmpty();
        assertThat(east.notices)
                .extracting(EffectNotice::getEffectId, EffectNotice::getReason, EffectNotice::getRemainingKw)
                .containsExactly(
                        tuple("east:first", NOTICE_REASON_TARGET_LOST, 70L),
                        tuple("east:standby", NOTICE_REASON_TARGET_LOST, 90L));
    }

    private void sendRemainingKw(long remainingKw) {
        sendMessage(StreamMessage.newBuilder().setNotice(Notice.newBuilder().setRemainingKw(remainingKw)));
    }
}
