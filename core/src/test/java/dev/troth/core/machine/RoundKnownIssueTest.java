package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createCaller;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.createWindowAtOffsets;
import static dev.troth.core.machine.Requests.createWithdraw;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_NOT_FOUND;
import static dev.troth.proto.ErrorCode.ERROR_CODE_PERMISSION_DENIED;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_ACCEPTED;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_WITHDRAWN;
import static dev.troth.proto.Role.ROLE_AGENT;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.troth.proto.Caller;
import dev.troth.proto.Event;
import dev.troth.proto.Window;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Open faults of pledges and their rounds. Each test passes only while its fault exists. */
@Tag("known-issue")
class RoundKnownIssueTest extends Scenario {
    private static final String ROUND = "home:peak";

    @BeforeEach
    void createResources() {
        putResources(100_000, "home:plant", "east:plant");
    }

    @Test
    void disclosesWhetherAnotherAgentsPledgeHasAnEffect() {
        openRound(ROUND, createRoundTerms(10).setCapKw(10));
        submitAccepted(ROUND, "first", createFirm("home:plant", 10));
        submitAccepted(ROUND, "second", createFirm("home:plant", 10));
        federation.runUntil(DEADLINE + 1_000);
        Caller otherAgent = createCaller("other", ROLE_AGENT);

        // Expected failure: both acknowledgements should get the same error code.
        assertThat(List.of("home:first", "home:second"))
                .extracting(
                        id -> getPledge(id).getEffectIssued(),
                        id -> getRefusal(federation.execute(
                                        "home", otherAgent, createResponse(id, EFFECT_RESPONSE_ACKNOWLEDGED)))
                                .getCode())
                .containsExactlyInAnyOrder(
                        tuple(true, ERROR_CODE_PERMISSION_DENIED), tuple(false, ERROR_CODE_NOT_FOUND));
    }

    @Test
    void acceptsAConditionOnAPledgeWhoseReplacementWasWithdrawn() {
        openRound(ROUND, createRoundTerms(10));
        submitAccepted(ROUND, "original", createFirm("home:plant", 10));
        submitAccepted(ROUND, "replacement", createFirm("home:plant", 20).setReplaces("home:original"));
        federation.execute("home", AGENT, createWithdraw(ROUND, "replacement"));
        federation.runFor(REPLY_MILLIS);
        assertThat(getPledge("home:replacement").getStatus()).isEqualTo(PLEDGE_STATUS_WITHDRAWN);

        submitPledge(ROUND, "dependent", createFirm("home:plant", 10).setCondition(requirePledge("home:original")));
        federation.runFor(REPLY_MILLIS);

        // Expected failure: the pledge should be refused, because its condition can never hold.
        assertThat(getPledge("home:dependent").getStatus()).isEqualTo(PLEDGE_STATUS_ACCEPTED);
    }

    @Test
    void issuesAllEffectsOfALargeRoundInOneBlock() {
        int pledgeCount = 20_000;
        openRound(ROUND, createRoundTerms(pledgeCount));
        federation.executeCommands(
                "home",
                AGENT,
                IntStream.range(0, pledgeCount)
                        .mapToObj(index -> createSubmit(ROUND, "p" + index, createFirm("home:plant", 1)))
                        .toList());

        federation.runUntil(DEADLINE + 1_000);

        // Expected failure: a block's work should be bounded, so these effects should have several heights.
        Map<Long, Long> effectCountsByHeight = federation.getOrganization("home").events.stream()
                .filter(event -> event.getEscrow().hasEffectIssued())
                .collect(Collectors.groupingBy(Event::getHeight, Collectors.counting()));
        assertThat(effectCountsByHeight.values()).containsExactly((long) pledgeCount);
    }

    @Test
    void issuesOnlyTheHomesEffectIfTheOutcomeArrivesAfterTheWindow() {
        Window window = createWindowAtOffsets(10_000, 30_000);
        openRound(ROUND, createRoundTerms(20).setWindow(window).setCapKw(20));
        submitAccepted(ROUND, "p", createFirm("home:plant", 10));
        submitAccepted(ROUND, "p", createFirm("east:plant", 10));
        federation.runUntil(DEADLINE - 1);
        while (getRound(ROUND).getStatus() != ROUND_STATUS_FINALIZED
                && federation.getTimeMillis() < window.getEndMillis()) {
            federation.runFor(1);
        }

        federation.isolate("east", window.getEndMillis() + 1);
        federation.runUntil(window.getEndMillis() + 5_000);

        // Expected failure: both organizations should issue an effect, or neither.
        assertThat(getRound("east", ROUND).getCommittedKw()).isEqualTo(20);
        assertThat(listEffects("home")).hasSize(1);
        assertThat(listEffects("east")).isEmpty();
    }
}
