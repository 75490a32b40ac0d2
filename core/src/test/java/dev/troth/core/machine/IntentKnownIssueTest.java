package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createCancel;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.proto.AbortReason.ABORT_REASON_TARGET_NOT_MET;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Expected failures: each test passes while a later round gets the capacity that an earlier one needs. */
@Tag("known-issue")
class IntentKnownIssueTest extends Scenario {
    IntentKnownIssueTest() {
        super(Rules.VERSION_5);
    }

    /** Round c precedes round d and no round commits r2, so c should finalize and d should abort. */
    @Test
    void abortsARoundThatParkedForTheIntentOfACancelledRound() {
        putResources(10, "east:r1", "east:r2", "east:r3", "west:factory");
        openRound("home:a", createRoundTerms(20));
        openRound("home:b", createRoundTerms(10));
        openRound("home:c", createRoundTerms(20));
        openRound("home:d", createRoundTerms(10));
        submitAccepted("home:a", "factory", createFirm("west:factory", 10));
        submitAccepted("home:a", "a1", createShared("east:r1", 10));
        submitAccepted("home:b", "b1", createShared("east:r1", 10));
        submitAccepted("home:b", "b2", createShared("east:r2", 10));
        submitAccepted("home:c", "c2", createShared("east:r2", 10));
        submitAccepted("home:c", "c3", createShared("east:r3", 10));
        submitAccepted("home:d", "d3", createShared("east:r3", 10));
        federation.pause("west", DEADLINE + 6_000);
        federation.runUntil(DEADLINE + 1_000);

        federation.execute("home", OPERATOR, createCancel("home:b"));
        federation.runUntil(DEADLINE + 10_000);

        assertThat(getRound("home:c").getAbortReason()).isEqualTo(ABORT_REASON_TARGET_NOT_MET);
        assertThat(getRound("home:d").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
    }

    /** The earlier round should have the battery. The owner does not await its request, because the later round could expire. */
    @Test
    void finalizesALaterRoundWithAShortDecideByWhoseRequestArrivesFirst() {
        putResources(10, "east:battery");
        openRound("home:earlier", createRoundTerms(10));
        openRound("north:later", createRoundTerms(10).setDecideByMillis(DEADLINE + 2_000));
        submitAccepted("home:earlier", "earlier", createShared("east:battery", 10));
        submitAccepted("north:later", "later", createShared("east:battery", 10));
        federation.pause("home", DEADLINE + 100);

        federation.runUntil(DEADLINE + 1_000);

        assertThat(getRound("home:earlier").getAbortReason()).isEqualTo(ABORT_REASON_TARGET_NOT_MET);
        assertThat(getRound("north:later").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
    }
}
