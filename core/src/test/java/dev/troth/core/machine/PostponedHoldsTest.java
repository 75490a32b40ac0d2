package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createCancel;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.ledger.VerificationException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One outcome has more pledges than a block accounts for. */
class PostponedHoldsTest extends Scenario {
    private static final String ROUND = "home:large";
    private static final String PLANT = "east:plant";
    private static final int PLEDGE_COUNT = 3_000;

    private final TestOrganization east = federation.getOrganization("east");

    @BeforeEach
    void fillRound() {
        putResources(PLEDGE_COUNT, PLANT);
        openRound(ROUND, createRoundTerms(1));
        openRound("home:other", createRoundTerms(1));
        federation.executeCommands(
                "east",
                AGENT,
                IntStream.range(0, PLEDGE_COUNT)
                        .mapToObj(index -> createSubmit(ROUND, "p" + index, createFirm(PLANT, 1)))
                        .toList());
        federation.runFor(REPLY_MILLIS);
    }

    @AfterEach
    void checkPromises() throws VerificationException {
        federation.runUntil(DEADLINE + 5_000);
        federation.storeCheckpoints();
        Promises.checkAll(federation);
    }

    @Test
    void issuesEveryEffectAtOnceAndEndsTheHoldsOverSeveralBlocks() {
        federation.runUntil(DEADLINE - 1);
        runUntilOutcome();

        assertThat(listEffects("east")).hasSize(PLEDGE_COUNT);
        assertThat(getResource(PLANT).getEscrow(0).getCommittedKw()).isEqualTo(PLEDGE_COUNT);
        assertThat(getResource(PLANT).getHoldersList()).singleElement().matches(holder -> holder.getCommitted());
        assertThat(east.endedHoldCounts).isEmpty();

        federation.execute("east", AGENT, createResponse("east:p2999", EFFECT_RESPONSE_DECLINED));
        federation.storeCheckpoints();
        federation.runFor(1_000);

        assertThat(east.endedHoldCounts).containsExactly(3L, 1_000L, 1_000L, 997L);
    }

    @Test
    void freesReleasedCapacityBeforeTheNextPledge() {
        federation.execute("home", OPERATOR, createCancel(ROUND));
        runUntilOutcome();

        assertThat(east.endedHoldCounts).isEmpty();
        assertThat(getResource(PLANT).getHoldersList()).isEmpty();
        submitAccepted("home:other", "next", createFirm(PLANT, PLEDGE_COUNT));
    }

    private void runUntilOutcome() {
        while (east.events.stream()
                .noneMatch(event -> event.getParticipation().hasOutcomeApplied()
                        && event.getActorId().equals(ROUND))) {
            assertThat(federation.getTimeMillis()).isLessThan(DEADLINE + 1_000);
            federation.runFor(5);
        }
    }
}
