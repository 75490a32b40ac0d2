package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.ErrorCode.ERROR_CODE_UNKNOWN_ROUND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** It passes only while its fault exists. */
@Tag("known-issue")
class FullMemberKnownIssueTest extends FlowScenario {
    FullMemberKnownIssueTest() {
        super(Rules.NEWEST);
    }

    @Test
    void opensARoundToWhichAMemberWithAFullWindowCannotPledge() {
        putResources(10, "east:plant", "west:plant");
        setBudget("east");
        for (int batch = 0; batch < 6; batch++) {
            countAdmitted("home", OPERATOR, 500, () -> createOpen("home:" + createName(), createRoundTerms(1)));
            federation.runFor(REPLY_MILLIS);
        }

        openRound("home:last", createRoundTerms(1));
        federation.runFor(5_000);

        submitAccepted("home:last", "p", createFirm("west:plant", 1));
        // Expected failure: east should be able to pledge, or the opener should have got an error.
        assertThat(getRefusal(submitPledge("home:last", "p", createFirm("east:plant", 1)))
                        .getCode())
                .isEqualTo(ERROR_CODE_UNKNOWN_ROUND);
    }
}
