package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.Window;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A precommitted round needs east, which is distant, and south's vote starts a refresh shortly before the last one. */
@ParameterizedClass
@EnumSource(value = Rules.class, from = "VERSION_3")
class LastRefreshTest extends Scenario {
    private static final String ROUND = "home:peak";

    LastRefreshTest(Rules rules) {
        super(rules, EscrowLimits.DEFAULT, "home", "east", "west", "north", "south", "other", "spare");
    }

    /** Version 3 lets all three effects expire at the longer round trips. */
    @ParameterizedTest
    @CsvSource({
        "1200, 37000, true, 3",
        "2500, 37000, false, 3",
        "3900, 36500, false, 0",
        "3900, 38000, true, 0",
        "4500, 36000, false, 0",
        "4500, 37000, false, 0",
        "4500, 37000, true, 0"
    })
    void issuesEveryEffectAfterALateAnswer(
            long roundTripMillis, long voteOffsetMillis, boolean hasPausedOwner, long version3Count)
            throws VerificationException {
        closeRound(roundTripMillis, voteOffsetMillis, hasPausedOwner);

        assertThat(countIssuedEffects()).isEqualTo(usesGrants() ? 3 : version3Count);
    }

    private long countIssuedEffects() {
        return Stream.of("home:unconditional", "home:p", "east:p")
                .filter(id -> getPledge(id).getEffectIssued())
                .count();
    }

    private void closeRound(long roundTripMillis, long voteOffsetMillis, boolean hasPausedOwner)
            throws VerificationException {
        Window window = Window.newBuilder()
                .setStartMillis(DEADLINE)
                .setEndMillis(DEADLINE + 50_000)
                .build();
        putResources(80, "home:plant", "east:plant", "west:plant", "west:other", "south:plant", "spare:plant");
        openRound("north:rival", createRoundTerms(80).setWindow(window).setDeadlineMillis(DEADLINE - 500));
        openRound("other:rival", createRoundTerms(80).setWindow(window).setDeadlineMillis(DEADLINE - 500));
        openRound(ROUND, createRoundTerms(100).setWindow(window).setGraceMillis(60_000));
        submitAccepted("north:rival", "rival", createShared("west:plant", 80));
        submitAccepted(ROUND, "unconditional", createShared("home:plant", 10));
        submitAccepted(ROUND, "p", createFirm("home:plant", 45).setCondition(requirePledge("east:p")));
        submitAccepted(ROUND, "p", createFirm("east:plant", 45).setCondition(requirePledge("home:p")));
        submitAccepted(ROUND, "p", createShared("west:plant", 1));
        submitAccepted(ROUND, "near", createFirm("west:other", 1));
        submitAccepted("other:rival", "rival", createShared("south:plant", 80));
        submitAccepted(ROUND, "p", createShared("south:plant", 1));
        if (hasPausedOwner) {
            submitAccepted(ROUND, "p", createFirm("spare:plant", 1));
        }
        federation.runUntil(DEADLINE - 460);
        federation.pause("north", DEADLINE + 80_000);
        federation.pause("other", DEADLINE + voteOffsetMillis);
        federation.delayLinks("east", roundTripMillis / 2 - 30);
        federation.runUntil(DEADLINE + 22_000);
        if (hasPausedOwner) {
            federation.pause("spare", DEADLINE + 80_000);
        }
        federation.runUntil(DEADLINE + 120_000);

        assertThat(hasRoundEvent(ROUND, RoundEvent::hasPrecommitted)).isEqualTo(!usesGrants());
        assertThat(getRound(ROUND).getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        Promises.checkAll(federation);
    }
}
