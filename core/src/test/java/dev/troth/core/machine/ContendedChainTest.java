package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.RoundEvent;
import java.util.List;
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

        assertThat(roundIds).anyMatch(id -> hasRoundEvent(id, RoundEvent::hasParked));
        federation.runFor(60_000);
        Promises.checkAll(federation);
    }
}
