package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.ledger.VerificationException;
import dev.troth.proto.RoundTerms;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** East is down at three deadlines in succession, and healthy between them. */
class RepeatedOutageTest extends Scenario {
    private static final String ROUND_ID = "home:peak";

    @BeforeEach
    void createResources() {
        putResources(100, "home:plant", "east:plant", "west:plant");
    }

    @AfterEach
    void checkPromises() throws VerificationException {
        federation.runFor(120_000);
        Promises.checkAll(federation);
    }

    @Test
    void finalizesACappedRoundWhenGraceEnds() {
        RoundTerms.Builder terms = runTwoOutages();
        openCappedRound(ROUND_ID, "peak", terms);
        federation.runUntil(terms.getDeadlineMillis() + 4_000);

        assertThat(getRound(ROUND_ID).getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
    }

    @Test
    void releasesTheGrantsOfARoundThatNeedsTheOwner() {
        RoundTerms.Builder terms = runTwoOutages();
        openRound(ROUND_ID, terms.setTargetKw(110));
        openRound("north:rival", terms.setTargetKw(100));
        submitAccepted(ROUND_ID, "peak", createShared("west:plant", 100));
        submitAccepted(ROUND_ID, "peak", createFirm("east:plant", 10));
        submitAccepted("north:rival", "rival", createShared("west:plant", 100));
        federation.pause("east", terms.getDeadlineMillis() + 60_000);
        federation.runUntil(terms.getDeadlineMillis() + 4_000);

        assertThat(getRound("north:rival").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
    }

    /** Returns the terms of the next round. */
    private RoundTerms.Builder runTwoOutages() {
        for (int index = 0; index < 2; index++) {
            openCappedRound("home:earlier" + index, "earlier" + index, createNextTerms());
            federation.runFor(600_000);
        }
        return createNextTerms();
    }

    private RoundTerms.Builder createNextTerms() {
        return createRoundTerms(1).setDeadlineMillis(federation.getTimeMillis() + 10_000);
    }

    /** East pledges, and is then down until a minute after the deadline. */
    private void openCappedRound(String roundId, String pledgeName, RoundTerms.Builder terms) {
        openRound(roundId, terms.setCapKw(5));
        submitAccepted(roundId, pledgeName, createFirm("home:plant", 1));
        submitAccepted(roundId, pledgeName, createFirm("east:plant", 1));
        federation.pause("east", terms.getDeadlineMillis() + 60_000);
    }
}
