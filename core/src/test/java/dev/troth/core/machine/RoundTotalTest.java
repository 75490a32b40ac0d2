package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createWithdraw;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.Round;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What an organization without a pledge knows of a round's total. */
class RoundTotalTest extends Scenario {
    private static final String ROUND = "home:peak";
    private static final long END = START + 100_000;

    RoundTotalTest() {
        super(Rules.VERSION_2);
    }

    @BeforeEach
    void openRoundWithTargetOf100() {
        putResources(1_000, "east:plant");
        openRound(ROUND, createRoundTerms(100).setDeadlineMillis(END));
    }

    @AfterEach
    void checkPromises() throws VerificationException {
        federation.runUntil(END + 600_000);
        Promises.checkAll(federation);
    }

    @Test
    void reportsOnlyWhenTheTotalCrossesAThreshold() {
        assertThat(pledgeAndWait("a", 49, 10_000).hasReportedKw()).isFalse();
        assertThat(pledgeAndWait("b", 1, 20_000).getReportedKw()).isEqualTo(50);
        assertThat(pledgeAndWait("c", 24, 30_000).getReportedKw()).isEqualTo(50);
        assertThat(pledgeAndWait("d", 2, 40_000).getReportedKw()).isEqualTo(76);
        assertThat(pledgeAndWait("e", 24, 50_000).getReportedKw()).isEqualTo(100);
        assertThat(pledgeAndWait("f", 500, 60_000).getReportedKw()).isEqualTo(100);
    }

    @Test
    void reportsInTheLast10SecondsOnlyWithPledgesForHalfTheAudience() {
        federation.runUntil(END - 10_000);

        assertThat(pledgeAndWait("a", 60, 93_000).hasReportedKw()).isFalse();
        assertThat(pledgeAndWait("b", 1, 96_000).getReportedKw()).isEqualTo(61);
    }

    @Test
    void reportsAWithdrawalOnceTheIntervalHasPassed() {
        federation.runUntil(START + 10_000);
        Round before = pledgeAndWait("a", 100, 10_400);

        federation.execute("east", AGENT, createWithdraw(ROUND, "a"));

        federation.runUntil(before.getReportedAtMillis() + 999);
        assertThat(getRound(ROUND).getPledgedKw()).isZero();
        assertThat(getRound(ROUND).getReportedKw()).isEqualTo(100);
        federation.runUntil(START + 20_000);
        assertThat(getRound("west", ROUND).hasReportedKw()).isTrue();
        assertThat(getRound("west", ROUND).getReportedKw()).isZero();
    }

    @Test
    void reportsNothingInTheLastSecond() {
        federation.runUntil(END - 1_000);

        assertThat(pledgeAndWait("a", 100, 110_000).hasReportedKw()).isFalse();
    }

    @Test
    void viewSaysWhosePledgesItCounts() {
        assertThat(pledgeAndWait("a", 60, 10_000).getPledgedBy()).isEqualTo("west");
        assertThat(getRound("west", ROUND).getPledgedKw()).isZero();
        assertThat(getRound(ROUND).getPledgedBy()).isEmpty();
    }

    private Round pledgeAndWait(String name, long kw, long untilOffsetMillis) {
        submitAccepted(ROUND, name, createFirm("east:plant", kw));
        federation.runUntil(START + untilOffsetMillis);
        return getRound("west", ROUND);
    }
}
