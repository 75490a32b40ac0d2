package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createBudget;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createPut;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.core.machine.Requests.createWindowAtOffsets;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_CAPACITY_IN_USE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Rules;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.AbortReason;
import dev.troth.proto.ApiError;
import dev.troth.proto.Command;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Round;
import dev.troth.proto.RoundStatus;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Open faults of resource terms and energy budgets. Each test passes only while its fault exists. */
@Tag("known-issue")
class ResourceKnownIssueTest extends ResourceScenario {
    ResourceKnownIssueTest() {
        super(Rules.NEWEST, EscrowLimits.DEFAULT);
    }

    @Test
    void acceptsAStaleAdminPutThatChangesNothing() {
        putAccepted(ADMIN, createResourceTerms(100));
        putAccepted(AGENT, createResourceTerms(10));
        Command.Builder put = createPut(BATTERY, createResourceTerms(100)).toBuilder();
        put.getPutResourceBuilder().setIfVersion(1);

        CommandResult result = federation.execute("east", ADMIN, put.build());

        // Expected failure: the result should be INVALID_STATE, or capacity_kw should be 100.
        assertThat(result).isInstanceOf(CommandResult.OfResource.class);
        assertThat(getResource(BATTERY).getTerms().getCapacityKw()).isEqualTo(10);
    }

    @Test
    void refusesUnchangedLimitsOnceADeclinedCommitmentIsPruned() {
        putAccepted(ADMIN, createDailyTerms(80));
        commitPower(createWindow(1, 2), 40);
        commitPower(createWindow(5, 6), 40);
        federation.execute("east", AGENT, createResponse("east:pledge-1", EFFECT_RESPONSE_DECLINED));
        putAccepted(ADMIN, createDailyTerms(40));
        federation.runUntil(START + 3 * HOUR);

        ApiError refusal = tryPut(ADMIN, createDailyTerms(40).clearAgents());

        // Expected failure: the put should succeed, as the same limits did before the pruning.
        assertThat(refusal.getCode()).isEqualTo(ERROR_CODE_CAPACITY_IN_USE);
    }

    @Test
    void acceptsABudgetBelowACommitmentWhoseWindowHasEnded() {
        putAccepted(ADMIN, createDailyTerms(100));
        commitPower(createWindow(1, 2), 40);
        assertThat(tryPut(ADMIN, createDailyTerms(20)).getCode()).isEqualTo(ERROR_CODE_CAPACITY_IN_USE);
        federation.runUntil(START + 2 * HOUR + 1_000);

        // Expected failure: the result should still be CAPACITY_IN_USE, because the period has 40 kWh committed.
        assertThat(putResource(BATTERY, createDailyTerms(20))).isInstanceOf(CommandResult.OfResource.class);
    }

    @ParameterizedTest
    @CsvSource({
        "false, ROUND_STATUS_FINALIZED, ABORT_REASON_UNSPECIFIED",
        "true, ROUND_STATUS_ABORTED, ABORT_REASON_EXPIRED"
    })
    void expiresAnUnrelatedRoundBecauseOfAnUnusedBudget(boolean hasBudget, RoundStatus status, AbortReason reason) {
        putAccepted(ADMIN, hasBudget ? createDailyTerms(100_000) : createTerms());
        putResources(2, "north:plant");
        for (String name : List.of("locked", "queued")) {
            String roundId = "west:" + name;
            openRound(
                    roundId, createRoundTerms(41).setWindow(createWindow(5, 6)).setGraceMillis(60_000));
            submitAccepted(roundId, name, createShared(BATTERY, 40));
            submitAccepted(roundId, name, createFirm("north:plant", 1));
        }
        openRound(
                "home:unrelated",
                createRoundTerms(40)
                        .setDeadlineMillis(DEADLINE + 2_000)
                        .setWindow(createWindowAtOffsets(15_000, 25_000)));
        submitAccepted("home:unrelated", "unrelated", createShared(BATTERY, 40));

        // West's rounds stay undecided until its own pause, because they wait for north.
        federation.pause("north", DEADLINE + 2_000);
        federation.runUntil(DEADLINE + 1_000);
        federation.pause("west", DEADLINE + 60_000);
        federation.runUntil(DEADLINE + 20_000);

        // Expected failure: the round should also be FINALIZED with hasBudget=true.
        assertThat(getRound("home:unrelated"))
                .extracting(Round::getStatus, Round::getAbortReason)
                .containsExactly(status, reason);
    }

    private static ResourceTerms.Builder createDailyTerms(long energyKwh) {
        return createTerms(createBudget(createWindow(0, 24), energyKwh));
    }
}
