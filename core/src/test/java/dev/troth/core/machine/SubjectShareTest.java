package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.ErrorCode.ERROR_CODE_OVERLOADED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_ROUND_FULL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.proto.ApiError;
import dev.troth.proto.PledgeAnswer;
import dev.troth.proto.StreamMessage;
import org.junit.jupiter.api.Test;

class SubjectShareTest extends ScriptedHome {
    SubjectShareTest() {
        super(Rules.NEWEST);
    }

    @Test
    void countsThePledgesThatTheirHomeRefusedUntilTheRoundRetires() {
        east.maxChargedBytes = 100_000;
        putResources(1, "east:other");
        announceRound(Rules.NEWEST, createRoundTerms(1));

        int count = 0;
        while (getRefusal(submitPledge(ROUND_ID, "p" + count, createFirm("east:plant", 1)))
                        .getCode()
                != ERROR_CODE_OVERLOADED) {
            assertThat(count).isLessThan(250);
            sendMessage(StreamMessage.newBuilder()
                    .setPledgeAnswer(PledgeAnswer.newBuilder()
                            .setName("p" + count++)
                            .setRefusal(ApiError.newBuilder().setCode(ERROR_CODE_ROUND_FULL))));
        }
        federation.storeCheckpoints();

        assertThat(count).isGreaterThan(200);
        assertThat(getRefusal(federation.execute(
                                "east", ADMIN, createSubmit(ROUND_ID, "other", createFirm("east:other", 1))))
                        .getMessage())
                .isEmpty();
    }
}
