package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.createWithdraw;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.AbortReason.ABORT_REASON_TARGET_NOT_MET;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.Command;
import dev.troth.proto.Condition;
import dev.troth.proto.EscrowHolder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** West's plant trips while the home is down, and has something pending. East requires that plant. */
@ParameterizedClass
@EnumSource(names = "VERSION_1", mode = EnumSource.Mode.EXCLUDE)
class PendingDeclineTest extends Scenario {
    private static final String ROUND = "home:peak";

    PendingDeclineTest(Rules roundRules) {
        super(roundRules);
    }

    @BeforeEach
    void openRoundWithDependent() {
        federation.getOrganization("west").rules = Rules.NEWEST;
        putResources(40, "east:plant", "west:plant");
        openRound(ROUND, createRoundTerms(50));
        submitAccepted(
                ROUND,
                "p",
                createFirm("east:plant", 40).setCondition(Condition.newBuilder().setRequiresResource("west:plant")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void declinesBehindAWithdrawal(boolean isAccepted) throws VerificationException {
        submitAccepted(ROUND, "p", createFirm("west:plant", 30));
        declineWhilePending(createWithdraw(ROUND, "p"), isAccepted, "west:p", 30);
    }

    @ParameterizedTest
    @CsvSource({"false, west:p, 30", "false, west:q, 30", "true, west:p, 40", "true, west:q, 40"})
    void declinesAPledgeTogetherWithItsPendingReplacement(boolean isAccepted, String pledgeId, long consumedKw)
            throws VerificationException {
        submitAccepted(ROUND, "p", createFirm("west:plant", 30));
        declineWhilePending(
                createSubmit(ROUND, "q", createFirm("west:plant", 40).setReplaces("west:p")),
                isAccepted,
                pledgeId,
                consumedKw);
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 30"})
    void declinesAPendingPledge(boolean isAccepted, long consumedKw) throws VerificationException {
        declineWhilePending(createSubmit(ROUND, "p", createFirm("west:plant", 30)), isAccepted, "west:p", consumedKw);
    }

    /** The partition delays the answer to {@code command}, and unless {@code isAccepted} its request too. */
    private void declineWhilePending(Command command, boolean isAccepted, String pledgeId, long consumedKw)
            throws VerificationException {
        federation.execute("west", AGENT, command);
        federation.runFor(isAccepted ? 40 : 0);
        federation.pause("home", DEADLINE + 7_000);
        federation.runUntil(DEADLINE);

        assertThat(getRefusal(federation.execute("west", AGENT, createResponse(pledgeId, EFFECT_RESPONSE_DECLINED)))
                        .getMessage())
                .isEmpty();
        federation.runUntil(DEADLINE + 60_000);

        assertThat(getRound(ROUND).getAbortReason()).isEqualTo(ABORT_REASON_TARGET_NOT_MET);
        assertThat(listEffects("east")).isEmpty();
        assertThat(getResource("west:plant").getHoldersList().stream()
                        .mapToLong(EscrowHolder::getKw)
                        .sum())
                .isEqualTo(consumedKw);
        Promises.checkAll(federation);
    }
}
