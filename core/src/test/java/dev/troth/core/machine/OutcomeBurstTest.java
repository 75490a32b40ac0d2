package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** East applies more outcomes at once than it accounts for in their block. Checkpoints compare it with actors that defer nothing. */
class OutcomeBurstTest extends Scenario {
    private static final int ROUND_COUNT = 40;
    private static final int RESOURCE_COUNT = 4;

    OutcomeBurstTest() {
        super(Rules.NEWEST, EscrowLimits.DEFAULT.withBurstThresholds(256, 1));
    }

    @BeforeEach
    void closeRounds() {
        for (int resource = 0; resource < RESOURCE_COUNT; resource++) {
            putResources(ROUND_COUNT, "east:plant-" + resource);
        }
        for (int round = 0; round < ROUND_COUNT; round++) {
            openRound("home:round-" + round, createRoundTerms(1));
            for (int resource = 0; resource < RESOURCE_COUNT; resource++) {
                String resourceId = "east:plant-" + resource;
                submitPledge(
                        "home:round-" + round,
                        "p-" + round + "-" + resource,
                        resource == 0 && round == 1 ? createShared(resourceId, 1) : createFirm(resourceId, 1));
            }
        }
        federation.runUntil(DEADLINE);
        while (listEffects("east").size() < ROUND_COUNT * RESOURCE_COUNT) {
            assertThat(federation.getTimeMillis()).isLessThan(DEADLINE + 1_000);
            federation.runFor(1);
        }
    }

    @AfterEach
    void checkPromises() throws VerificationException {
        federation.runFor(5_000);
        federation.storeCheckpoints();
        Promises.checkAll(federation);
    }

    @Test
    void answersTheLaterOutcomesOfABlockAfterADelay() {
        federation.runFor(3_000);

        assertThat(federation.getOrganization("home").events)
                .filteredOn(event -> event.getRound().hasApplied())
                .hasSize(ROUND_COUNT)
                .allMatch(event -> event.getRound().getApplied().getTimeMillis() < DEADLINE + 200)
                .anyMatch(event -> event.getTimeMillis() > DEADLINE + 500);
    }

    @Test
    void showsCommitmentsThatAreNotConvertedYet() {
        assertThat(getResource("east:plant-3").getEscrow(0).getCommittedKw()).isEqualTo(ROUND_COUNT);
        assertThat(getResource("east:plant-3").getEscrow(0).getFirmKw()).isZero();
    }

    @Test
    void lowersTheCapacityByADeclinedCommitmentThatIsNotConvertedYet() {
        federation.execute("east", AGENT, createResponse("east:p-9-3", EFFECT_RESPONSE_DECLINED));

        assertThat(getRefusal(putResource("east:plant-3", createResourceTerms(ROUND_COUNT - 1)))
                        .getMessage())
                .isEmpty();
    }
}
