package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createWindowAtOffsets;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.AbortReason;
import dev.troth.proto.Disposition;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.RoundStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Limits of the protocol, for which the journal gives the reasons. Each test passes only while its limit exists. */
@Tag("known-issue")
class ProtocolLimitKnownIssueTest extends Scenario {
    private static final String ROUND = "home:peak";

    @BeforeEach
    void createResources() {
        putResources(10, "home:plant", "east:plant");
    }

    @Test
    void keepsTheOutcomeIfAPlantDeclinesAfterItsDependentWasToldToAct() {
        openRound(ROUND, createRoundTerms(20));
        submitAccepted(ROUND, "p", createFirm("east:plant", 10));
        submitAccepted(ROUND, "p", createFirm("home:plant", 10).setCondition(requirePledge("east:p")));
        federation.runUntil(DEADLINE + 1_000);

        federation.execute("east", AGENT, createResponse("east:p", EFFECT_RESPONSE_DECLINED));
        federation.runFor(REPLY_MILLIS);

        assertThat(listEffects("home")).hasSize(1);
        assertThat(getRound(ROUND).getStatus()).isEqualTo(RoundStatus.ROUND_STATUS_FINALIZED);
        assertThat(getRound(ROUND).getRemainingKw()).isZero();
    }

    @Test
    void expiresARoundWhoseFirmPledgesMeetTheTargetIfAPartitionOutlastsItsWindow() {
        openRound(ROUND, createRoundTerms(10).setWindow(createWindowAtOffsets(10_000, 30_000)));
        submitAccepted(ROUND, "p", createFirm("east:plant", 10));

        federation.isolate("east", DEADLINE + 31_000);
        federation.runUntil(DEADLINE + 32_000);

        assertThat(getRound(ROUND).getAbortReason()).isEqualTo(AbortReason.ABORT_REASON_EXPIRED);
    }

    @Test
    void leavesOutAnAcknowledgedSharedPledgeWhoseOwnerIsUnreachable() {
        openRound(ROUND, createRoundTerms(10));
        submitAccepted(ROUND, "p", createFirm("home:plant", 10));
        submitAccepted(ROUND, "p", createShared("east:plant", 10));

        federation.isolate("east", DEADLINE + 10_000);
        federation.runUntil(DEADLINE + 11_000);

        assertThat(getRound(ROUND).getCommittedKw()).isEqualTo(10);
        assertThat(getPledge("east:p").getDisposition()).isEqualTo(Disposition.DISPOSITION_UNCONFIRMED);
    }

    @Test
    void keepsTheCapacityOfADeclinedPledgeAfterAnAbort() {
        openRound(ROUND, createRoundTerms(20));
        openRound("home:later", createRoundTerms(10).setDeadlineMillis(DEADLINE + 60_000));
        submitAccepted(ROUND, "p", createFirm("home:plant", 10));
        submitAccepted(ROUND, "p", createFirm("east:plant", 10));
        federation.isolate("east", DEADLINE + 2_000);
        federation.runUntil(DEADLINE + 1_000);

        federation.execute("home", AGENT, createResponse("home:p", EFFECT_RESPONSE_DECLINED));
        federation.runUntil(DEADLINE + 3_000);

        assertThat(getRound(ROUND).getStatus()).isEqualTo(RoundStatus.ROUND_STATUS_ABORTED);
        assertThat(getRefusal(submitPledge("home:later", "again", createFirm("home:plant", 10)))
                        .getCode())
                .isEqualTo(ErrorCode.ERROR_CODE_INSUFFICIENT_CAPACITY);
    }
}
