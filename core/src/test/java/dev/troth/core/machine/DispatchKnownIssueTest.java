package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRetire;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each test asserts a wrong result, and fails once that is fixed. */
@Tag("known-issue")
class DispatchKnownIssueTest extends Scenario {
    private static final String ROUND_ID = "home:peak";

    @Test
    void countsAPledgeThatItsOwnerRefusedWhenItRetiredTheHome() {
        putResources(60, "east:plant");
        openRound(ROUND_ID, createRoundTerms(60).setConfirmFirmPledges(false));
        submitPledge(ROUND_ID, "pending", createFirm("east:plant", 60));
        // The offer arrives, and its answer does not.
        federation.runFor(40);
        federation.isolate("east", DEADLINE + HOUR);

        federation.execute("east", ADMIN, createRetire("home"));
        federation.runUntil(DEADLINE + 1_000);

        assertThat(getPledge("east:pending").getRefusal().getCode()).isEqualTo(ERROR_CODE_INVALID_STATE);
        assertThat(getRound(ROUND_ID).getCommittedKw()).isEqualTo(60);
    }
}
