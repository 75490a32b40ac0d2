package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createWindowAtOffsets;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.AbortReason.ABORT_REASON_EXPIRED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.Window;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Rounds that version 3 splits or lets expire, and that version 4 does not. */
@ParameterizedClass
@EnumSource(value = Rules.class, from = "VERSION_3")
class AvoidableOutcomeTest extends Scenario {
    private static final String ROUND = "home:peak";

    AvoidableOutcomeTest(Rules rules) {
        super(rules);
    }

    @BeforeEach
    void createResources() {
        putResources(600, "home:plant", "east:plant");
    }

    @AfterEach
    void checkPromises() throws VerificationException {
        federation.runFor(120_000);
        Promises.checkAll(federation);
    }

    /** An unneeded pledge waits for capacity that a stalled round has, so version 3 precommits the needed ones. */
    @Test
    void issuesNoEffectIfANeededOwnerStopsWhileTheRoundWaitsForCapacity() {
        Window window = createWindowAtOffsets(26_000, 34_000);
        putResources(1, "home:battery", "west:battery");
        openRound(
                ROUND,
                createRoundTerms(800)
                        .setWindow(window)
                        .setGraceMillis(12_000)
                        .setPriorityWaitMillis(usesPools() ? 12_000 : 0));
        openRound(
                "home:blocking",
                createRoundTerms(2)
                        .setWindow(window)
                        .setDeadlineMillis(DEADLINE - 2_000)
                        .setGraceMillis(60_000));
        submitAccepted(ROUND, "small", createShared("home:plant", 200));
        submitAccepted(ROUND, "large", createFirm("east:plant", 600));
        submitAccepted(ROUND, "unneeded", createShared("home:battery", 1));
        submitAccepted("home:blocking", "blocking", createShared("home:battery", 1));
        submitAccepted("home:blocking", "blocking", createShared("west:battery", 1));
        federation.pause("west", window.getEndMillis() + 1_000);
        federation.runUntil(DEADLINE + 2_000);

        federation.pause("east", window.getEndMillis() + 1_000);
        federation.runUntil(window.getEndMillis() + 2_000);

        assertThat(listEffects("east")).isEmpty();
        assertThat(listEffects("home")).hasSize(usesGrants() ? 0 : 1);
    }

    @ParameterizedTest
    @CsvSource({"7000, true", "7900, true", "8100, false"})
    void finalizesAShortRoundWhoseUnneededPledgeRequiresASilentOrganization(
            long spanMillis, boolean expiresInVersion3) {
        openRound(ROUND, createRoundTerms(10).setWindow(createWindowAtOffsets(10_000, 10_000 + spanMillis)));
        submitAccepted(ROUND, "p", createFirm("home:plant", 10));
        submitAccepted(ROUND, "p", createFirm("east:plant", 1));
        submitAccepted(ROUND, "dependent", createFirm("home:plant", 1).setCondition(requirePledge("east:p")));
        federation.pause("east", DEADLINE + 20_000);

        federation.runUntil(DEADLINE + 30_000);

        assertExpiry(expiresInVersion3 && !usesGrants());
        assertThat(getPledge("home:dependent").getEffectIssued()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"1000, false", "1100, true"})
    void endsGraceAlthoughEveryBlockFollowsAGap(long blockIntervalMillis, boolean expiresInVersion3) {
        Window window = createWindowAtOffsets(10_000, 70_000);
        openRound(ROUND, createRoundTerms(10).setWindow(window));
        submitAccepted(ROUND, "p", createFirm("home:plant", 10));
        submitAccepted(ROUND, "p", createShared("east:plant", 1));
        federation.pause("east", window.getEndMillis() + 10_000);

        federation.runUntil(DEADLINE);
        while (federation.getTimeMillis() <= window.getEndMillis()) {
            federation.delayTimers("home", federation.getTimeMillis() + blockIntervalMillis);
            federation.runFor(blockIntervalMillis);
        }

        boolean isExpired = expiresInVersion3 && !usesGrants();
        assertExpiry(isExpired);
        assertThat(hasRoundEvent(ROUND, RoundEvent::hasGraceRestarted)).isEqualTo(isExpired);
        assertThat(getRound(ROUND).getDecidedAtMillis() <= DEADLINE + 12 * blockIntervalMillis)
                .isEqualTo(!isExpired);
    }

    private void assertExpiry(boolean isExpired) {
        assertThat(getRound(ROUND).getAbortReason() == ABORT_REASON_EXPIRED).isEqualTo(isExpired);
        assertThat(getPledge("home:p").getEffectIssued()).isEqualTo(!isExpired);
    }
}
