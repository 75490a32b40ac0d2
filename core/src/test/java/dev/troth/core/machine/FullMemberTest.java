package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.ErrorCode.ERROR_CODE_UNKNOWN_ROUND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.core.view.CommandResult;
import org.junit.jupiter.api.Test;

class FullMemberTest extends FlowScenario {
    FullMemberTest() {
        super(Rules.NEWEST);
    }

    @Test
    void tellsTheOpenerWhichMemberCannotPledge() {
        putResources(10, "east:plant", "west:plant");
        setBudget("east");
        for (int batch = 0; batch < 6; batch++) {
            countAdmitted("home", OPERATOR, 500, () -> createOpen("home:" + createName(), createRoundTerms(1)));
            federation.runFor(REPLY_MILLIS);
        }

        var opened = (CommandResult.OfRound)
                federation.execute("home", OPERATOR, createOpen("home:last", createRoundTerms(1)));
        federation.runFor(5_000);

        submitAccepted("home:last", "p", createFirm("west:plant", 1));
        assertThat(opened.round().toProto().getUnannouncedOrganizationsList()).contains("east");
        assertThat(getRound("home:last").getUnannouncedOrganizationsList())
                .contains("east")
                .doesNotContain("west");
        assertThat(getRefusal(submitPledge("home:last", "p", createFirm("east:plant", 1)))
                        .getCode())
                .isEqualTo(ERROR_CODE_UNKNOWN_ROUND);
    }
}
