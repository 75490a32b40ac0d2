package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.Condition;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundTerms;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Rounds with one deadline form a chain: each shares a resource with the next, and needs both of its resources. */
@ParameterizedClass
@EnumSource(value = Rules.class, from = "VERSION_3")
class ContendedChainTest extends Scenario {
    private static final int ROUND_COUNT = 40;
    private static final long GRACE_MILLIS = 500;

    ContendedChainTest(Rules rules) {
        super(rules);
    }

    @Test
    void decidesAChainThatOutlastsTheGraceWithoutAnAvoidableAbort() throws VerificationException {
        for (int index = 0; index <= ROUND_COUNT; index++) {
            putResources(10, "east:r" + index);
        }
        List<String> roundIds = IntStream.range(0, ROUND_COUNT)
                .mapToObj(index -> "home:c" + (100 + index))
                .toList();
        roundIds.forEach(id -> federation.openRound(id, createRoundTerms(20).setGraceMillis(GRACE_MILLIS)));
        federation.runFor(REPLY_MILLIS);
        for (int index = 0; index < ROUND_COUNT; index++) {
            submitPledge(roundIds.get(index), "a" + index, createShared("east:r" + index, 10));
            submitPledge(roundIds.get(index), "b" + index, createShared("east:r" + (index + 1), 10));
        }

        federation.runUntil(DEADLINE + ROUND_COUNT * REPLY_MILLIS);

        assertThat(roundIds)
                .extracting(id -> getRound(id).getStatus())
                .isEqualTo(IntStream.range(0, ROUND_COUNT)
                        .mapToObj(index -> index % 2 == 0 ? ROUND_STATUS_FINALIZED : ROUND_STATUS_ABORTED)
                        .toList());

        if (usesGrants()) {
            assertThat(roundIds).allMatch(id -> getRound(id).getDecidedAtMillis() < DEADLINE + 4 * REPLY_MILLIS);
        } else {
            assertThat(roundIds).anyMatch(id -> hasRoundEvent(id, RoundEvent::hasParked));
        }
        federation.runFor(60_000);
        Promises.checkAll(federation);
    }

    @Test
    void decidesAChainAtOnceIfWaitingWouldReachDecideBy() throws VerificationException {
        assumeTrue(usesGrants());
        List<String> roundIds =
                openChain(ROUND_COUNT, _ -> "home", createRoundTerms(20).setDecideByMillis(DEADLINE + 1_000));

        federation.runUntil(DEADLINE + 60_000);

        assertThat(listFinalized(roundIds)).hasSize(ROUND_COUNT / 2);
        assertThat(roundIds).allMatch(id -> getRound(id).getDecidedAtMillis() < DEADLINE + 4 * REPLY_MILLIS);
        Promises.checkAll(federation);
    }

    /** No home sees two neighbors, so none can predict an outcome. */
    @Test
    void decidesAChainOfAlternatingHomesWithoutAnAvoidableAbort() throws VerificationException {
        List<String> roundIds =
                openChain(ROUND_COUNT, index -> index % 2 == 0 ? "home" : "north", createRoundTerms(20));

        federation.runUntil(DEADLINE + 60_000);

        for (int index = 0; index < ROUND_COUNT; index++) {
            assertThat(listFinalized(roundIds.subList(Math.max(0, index - 1), Math.min(ROUND_COUNT, index + 2))))
                    .as("round %d or a neighbor", index)
                    .isNotEmpty();
        }
        Promises.checkAll(federation);
    }

    /** A cap makes a round's commitments unpredictable. From rules version 5, that takes pledges beyond the target. */
    @Test
    void parksAndResumesAChainOfCappedRounds() throws VerificationException {
        List<String> roundIds = openChain(
                ROUND_COUNT, _ -> "home", createRoundTerms(20).setCapKw(20).setGraceMillis(GRACE_MILLIS));
        if (initialRules.includes(Rules.VERSION_5)) {
            putResources(10 * ROUND_COUNT, "east:spare");
            Condition unmet = Condition.newBuilder().setTotalAtLeastKw(1_000).build();
            for (int index = 0; index < ROUND_COUNT; index++) {
                submitPledge(
                        roundIds.get(index),
                        "spare" + index,
                        createFirm("east:spare", 10).setCondition(unmet));
            }
        }

        federation.runUntil(DEADLINE + 60_000);

        assertThat(listFinalized(roundIds)).hasSize(ROUND_COUNT / 2);
        assertThat(roundIds.stream().anyMatch(id -> hasRoundEvent(id, RoundEvent::hasParked)))
                .isEqualTo(!usesPools());
        Promises.checkAll(federation);
    }

    @Test
    void usesTheCapacityOfARoundThatFailsAgainstThePrediction() throws VerificationException {
        assumeFalse(usesPools());
        // From rules version 5, a chain this short yields only if waiting could reach decide_by.
        long decideByMillis = initialRules.includes(Rules.VERSION_5) ? DEADLINE + 2_000 : 0;
        List<String> roundIds = openChain(7, _ -> "home", createRoundTerms(20).setDecideByMillis(decideByMillis));
        while (federation.getTimeMillis() < DEADLINE + 1_000
                && !hasRoundEvent(roundIds.getFirst(), RoundEvent::hasDecided)) {
            federation.runUntil(Math.max(DEADLINE, federation.getTimeMillis() + 1));
        }

        // Round 3 has yielded to round 4, because it expects to lose to round 2.
        for (int index : new int[] {2, 4}) {
            federation.execute("home", Requests.OPERATOR, Requests.createCancel(roundIds.get(index)));
        }
        federation.runFor(10 * REPLY_MILLIS);

        assertThat(hasRoundEvent(roundIds.get(3), RoundEvent::hasGrantsYielded)).isEqualTo(usesGrants());
        assertThat(listFinalized(roundIds)).hasSize(3).contains(roundIds.get(3));
        federation.runFor(60_000);
        Promises.checkAll(federation);
    }

    private List<String> listFinalized(List<String> roundIds) {
        return roundIds.stream()
                .filter(id -> getRound(id).getStatus() == ROUND_STATUS_FINALIZED)
                .toList();
    }

    /** Each change of the home adds a millisecond to the deadline, which keeps the priorities in order. */
    private List<String> openChain(int roundCount, IntFunction<String> homeIds, RoundTerms.Builder terms) {
        List<String> roundIds = new ArrayList<>();
        long deadlineMillis = DEADLINE;
        putResources(10, "east:r0");
        for (int index = 0; index < roundCount; index++) {
            putResources(10, "east:r" + (index + 1));
            roundIds.add(homeIds.apply(index) + ":c" + (100 + index));
            federation.openRound(roundIds.getLast(), terms.setDeadlineMillis(deadlineMillis));
            deadlineMillis += homeIds.apply(index).equals(homeIds.apply(index + 1)) ? 0 : 1;
        }
        federation.runFor(REPLY_MILLIS);
        for (int index = 0; index < roundCount; index++) {
            submitPledge(roundIds.get(index), "a" + index, createShared("east:r" + index, 10));
            submitPledge(roundIds.get(index), "b" + index, createShared("east:r" + (index + 1), 10));
        }
        return roundIds;
    }
}
