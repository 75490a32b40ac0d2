package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createCancel;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.Disposition.DISPOSITION_CAPACITY_TAKEN;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INSUFFICIENT_CAPACITY;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.ApiError;
import dev.troth.proto.Condition;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundStatus;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Open faults in which round gets a resource. Each test passes only while its fault exists. */
@Tag("known-issue")
class GrantKnownIssueTest extends Scenario {
    private static final String BATTERY = "east:battery";

    @Test
    void refusesAFirmPledgeBesideTheEarlyGrantsOfRoundsThatAbort() {
        putResources(100, BATTERY);
        List<String> roundIds =
                IntStream.range(0, 260).mapToObj(index -> "home:r" + index).toList();
        federation.executeCommands(
                "home",
                OPERATOR,
                roundIds.stream()
                        .map(id -> createOpen(id, createRoundTerms(50)))
                        .toList());
        federation.runFor(REPLY_MILLIS);
        for (int index = 0; index < 2; index++) {
            submitAccepted(
                    roundIds.get(index),
                    "p" + index,
                    createShared(BATTERY, 50)
                            .setCondition(Condition.newBuilder().setTotalAtLeastKw(500)));
        }
        federation.runUntil(DEADLINE - 400);

        ApiError refusal = getRefusal(submitPledge(roundIds.get(2), "firm", createFirm(BATTERY, 50)));
        federation.runUntil(DEADLINE + 5_000);

        // Expected failure: 50 kW fit beside either claim, so the pledge should be accepted, or its refusal retryable.
        assertThat(refusal.getCode()).isEqualTo(ERROR_CODE_INSUFFICIENT_CAPACITY);
        assertThat(refusal.getRetryable()).isFalse();
        assertThat(getResource(BATTERY).getHoldersList()).isEmpty();
    }

    @Test
    void marksAPledgeAsTakenByARoundThatIsThenCancelled() {
        putResources(400, BATTERY, "east:pump", "east:plant", "west:factory");
        openRound("home:blocked", createRoundTerms(800).setGraceMillis(30_000));
        openRound("home:rival", createRoundTerms(400).setGraceMillis(30_000).setDeadlineMillis(DEADLINE + 1_000));
        openRound("home:later", createRoundTerms(400).setGraceMillis(30_000).setDeadlineMillis(DEADLINE + 2_000));
        submitAccepted("home:blocked", "factory", createFirm("west:factory", 400));
        submitAccepted("home:blocked", "blocked-pump", createShared("east:pump", 400));
        submitAccepted("home:rival", "rival-pump", createShared("east:pump", 400));
        submitAccepted("home:rival", "rival-battery", createShared(BATTERY, 400));
        submitAccepted("home:later", "later-battery", createShared(BATTERY, 400));
        submitAccepted("home:later", "plant", createFirm("east:plant", 400));
        federation.pause("west", DEADLINE + 6_000);
        federation.runUntil(DEADLINE + 5_000);

        federation.execute("home", OPERATOR, createCancel("home:rival"));
        federation.runUntil(DEADLINE + 10_000);

        // Expected failure: the battery became free within the later round's grace, so its pledge should be committed.
        assertThat(getPledge("east:later-battery").getDisposition()).isEqualTo(DISPOSITION_CAPACITY_TAKEN);
        assertThat(getPledge("east:later-battery").getTakenByList()).containsExactly("home:rival");
        assertThat(getResource(BATTERY).getHoldersList()).isEmpty();
    }

    @Test
    void finalizesTheLaterRoundOfAChainAfterAWrongPrediction() {
        List<String> roundIds = openChain(7, /* alternatesHomes= */ false);
        while (federation.getTimeMillis() < DEADLINE + 1_000
                && !hasRoundEvent(roundIds.getFirst(), RoundEvent::hasDecided)) {
            federation.runUntil(Math.max(DEADLINE, federation.getTimeMillis() + 1));
        }

        federation.execute("home", OPERATOR, createCancel(roundIds.get(2)));
        federation.runUntil(DEADLINE + 60_000);

        // Expected failure: round 3 precedes round 4, and should have the resource that they share.
        assertThat(getRound(roundIds.get(3)).getStatus()).isEqualTo(ROUND_STATUS_ABORTED);
        assertThat(getRound(roundIds.get(4)).getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
    }

    @Test
    void finalizesTheLaterRoundOfAChainOfAlternatingHomes() {
        List<String> roundIds = openChain(40, /* alternatesHomes= */ true);

        federation.runUntil(DEADLINE + 60_000);

        // Expected failure: by priority every second round finalizes, so no two neighbors should abort.
        List<RoundStatus> statuses =
                roundIds.stream().map(id -> getRound(id).getStatus()).toList();
        assertThat(statuses).containsSequence(ROUND_STATUS_ABORTED, ROUND_STATUS_ABORTED, ROUND_STATUS_FINALIZED);
    }

    /** Each round needs two resources, and shares one with either neighbor. The priorities follow the indexes. */
    private List<String> openChain(int roundCount, boolean alternatesHomes) {
        List<String> roundIds = IntStream.range(0, roundCount)
                .mapToObj(index -> (alternatesHomes && index % 2 == 1 ? "north:c" : "home:c") + (100 + index))
                .toList();
        IntStream.rangeClosed(0, roundCount).forEach(index -> putResources(10, "east:r" + index));
        for (int index = 0; index < roundCount; index++) {
            String roundId = roundIds.get(index);
            openRound(roundId, createRoundTerms(20).setDeadlineMillis(DEADLINE + (alternatesHomes ? index : 0)));
            submitPledge(roundId, "a" + index, createShared("east:r" + index, 10));
            submitPledge(roundId, "b" + index, createShared("east:r" + (index + 1), 10));
        }
        return roundIds;
    }
}
