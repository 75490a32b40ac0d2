package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.AbortReason.ABORT_REASON_EXPIRED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_CLOSING;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.core.validation.Defaults;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.Window;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** A round must not act on the word of an organization that may have stopped since. */
@ParameterizedClass
@EnumSource(value = Rules.class, from = "VERSION_3")
class FreshConfirmationTest extends Scenario {
    private static final String ROUND = "home:peak";
    private static final long GRACE = Defaults.GRACE_MILLIS;
    private static final long HEAL = DEADLINE + 60_000;

    FreshConfirmationTest(Rules rules) {
        super(rules);
    }

    @BeforeEach
    void createResources() {
        putResources(40, "home:plant", "east:plant", "west:plant", "north:plant");
    }

    @AfterEach
    void checkPromisesAfterHealing() throws VerificationException {
        federation.runUntil(HEAL + 600_000);
        assertThat(getRound(ROUND).getSettled()).isTrue();
        Promises.checkAll(federation);
    }

    @Test
    void asksNobodyTwiceInAHealthyRound() {
        openRound(ROUND, createRoundTerms(80));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40).setCondition(requirePledge("west:p")));
        submitAccepted(ROUND, "p", createShared("west:plant", 40).setCondition(requirePledge("east:p")));

        federation.runUntil(DEADLINE + 110);

        assertThat(listEffects("east")).hasSize(1);
        assertThat(listEffects("west")).hasSize(1);
        assertThat(hasRoundEvent(ROUND, RoundEvent::hasConfirmationRequested)).isFalse();
    }

    @Test
    void waitsForAnOrganizationThatStoppedAfterItsVote() {
        openRound(ROUND, createRoundTerms(80));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40).setCondition(requirePledge("east:p")));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40));
        delayUntilGraceEnds();
        stopAt(DEADLINE + 1_000, "east");

        federation.runUntil(HEAL - 1);

        assertThat(getRound(ROUND).getStatus()).isEqualTo(ROUND_STATUS_CLOSING);
        assertThat(getRound(ROUND).getWaitingForList()).contains("east");
        assertThat(listEffects("home")).isEmpty();
        federation.runUntil(HEAL + 1_000);
        assertThat(listEffects("home")).hasSize(1);
    }

    @Test
    void needsOneMoreRoundTripAfterGraceIfTheOthersAreStillThere() {
        openRound(ROUND, createRoundTerms(40));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40));
        delayUntilGraceEnds();

        federation.runUntil(DEADLINE + GRACE + 70);

        assertThat(getRound(ROUND).getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        assertThat(hasRoundEvent(
                        ROUND,
                        event -> event.hasConfirmed()
                                || event.getReadinessChanged().getReady()))
                .isTrue();
    }

    @Test
    void doesNotTakeAnOutageForASlowLink() {
        openRound(ROUND, createRoundTerms(80).setGraceMillis(20_000));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40));
        submitAccepted(ROUND, "p", createFirm("west:plant", 40));
        federation.pause("west", DEADLINE + 14_000);
        stopAt(DEADLINE + 1_000, "east");

        federation.runUntil(HEAL - 1);

        assertThat(getRound(ROUND).getStatus()).isEqualTo(ROUND_STATUS_CLOSING);
    }

    @Test
    void finalizesWithoutASilentOrganizationAndDefersWhatRestsOnIt() {
        openRound(ROUND, createRoundTerms(40));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40).setCondition(requirePledge("east:p")));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40));
        submitAccepted(ROUND, "p", createFirm("west:plant", 40));
        delayUntilGraceEnds();
        stopAt(DEADLINE + 1_000, "east");

        federation.runUntil(DEADLINE + 2 * GRACE + 200);

        assertThat(getRound(ROUND).getCommittedKw()).isEqualTo(120);
        assertThat(listEffects("west")).hasSize(1);
        assertThat(getPledge("home:p").getDeferred()).isTrue();
        federation.runUntil(HEAL + 1_000);
        assertThat(listEffects("home")).hasSize(1);
    }

    @Test
    void decidesOverLinksThatAreSlowerThanTheFirstBoundAndTheGrace() {
        openRound(ROUND, createRoundTerms(80).setGraceMillis(500));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40));
        submitAccepted(ROUND, "p", createShared("west:plant", 40));

        // Each one-way trip of west takes 2.5 s.
        for (long time = DEADLINE; time < HEAL; time += 2_500) {
            federation.runUntil(time - 1);
            federation.isolate("west", time);
            federation.runUntil(time);
            federation.isolate("west", time + 2_500);
        }

        assertThat(getRound(ROUND).getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
    }

    @Test
    void activatesNeitherOfTwoDependentEffectsWhileOneOrganizationIsSilent() {
        openRound(ROUND, createRoundTerms(40));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40).setCondition(requirePledge("west:p")));
        submitAccepted(ROUND, "p", createFirm("west:plant", 40).setCondition(requirePledge("east:p")));
        federation.pause("west", DEADLINE + 5_000);
        stopAt(DEADLINE + 1_000, "east");

        federation.runUntil(HEAL - 1);

        assertThat(getRound(ROUND).getAppliedByList()).contains("east", "west");
        assertThat(getRound(ROUND).getWaitingForList()).containsExactly("east");
        assertThat(listEffects("west")).isEmpty();
        federation.runUntil(HEAL + 1_000);
        assertThat(listEffects("east")).hasSize(1);
        assertThat(listEffects("west")).hasSize(1);
    }

    @Test
    void settlesOnlyWhenTheActivationIsAnswered() {
        openRound(ROUND, createRoundTerms(40));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40).setCondition(requirePledge("west:p")));
        submitAccepted(ROUND, "p", createFirm("west:plant", 40));
        while (!hasRoundEvent(ROUND, RoundEvent::hasActivated)) {
            federation.runFor(federation.getTimeMillis() < DEADLINE - 100 ? 100 : 1);
        }
        federation.pause("east", HEAL);

        federation.runUntil(HEAL - 1);

        assertThat(getRound(ROUND).getSettled()).isFalse();
        assertThat(getRound(ROUND).getWaitingForList()).containsExactly("east");
    }

    @Test
    void expiresWhenTheWindowEndsAndReleasesTheHolds() {
        Window window = Window.newBuilder()
                .setStartMillis(DEADLINE + 1_000)
                .setEndMillis(DEADLINE + 11_000)
                .build();
        openRound(ROUND, createRoundTerms(80).setWindow(window));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40));
        federation.pause("east", HEAL);
        federation.runUntil(window.getEndMillis() - 1);
        assertThat(getRound(ROUND).getStatus()).isEqualTo(ROUND_STATUS_CLOSING);

        federation.runUntil(window.getEndMillis());

        assertThat(getRound(ROUND).getAbortReason()).isEqualTo(ABORT_REASON_EXPIRED);
        assertThat(getHeldKw("home:plant")).isZero();
    }

    @Test
    void doesNotTrustAnOldAnswerAfterManyConfirms() {
        openRound(ROUND, createRoundTerms(80).setGraceMillis(60_000));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40));
        submitAccepted(ROUND, "p", createFirm("west:plant", 40));
        // The pauses overlap, and each doubles the bound.
        for (int count = 0; count < 8; count++) {
            federation.runUntil(DEADLINE + 5_000L * count - 100);
            federation.pause(count % 2 == 0 ? "east" : "west", DEADLINE + 5_000L * (count + 1));
        }
        stopAt(DEADLINE + 36_000, "east");
        federation.runUntil(HEAL - 1);

        assertThat(getRound(ROUND).getStatus()).isEqualTo(ROUND_STATUS_CLOSING);
    }

    @Test
    void decidesOverSlowLinksWithDifferentRoundTrips() {
        openRound(ROUND, createRoundTerms(120).setGraceMillis(60_000));
        List.of("east", "west", "north").forEach(id -> submitAccepted(ROUND, "p", createFirm(id + ":plant", 40)));
        for (long time = DEADLINE; time < DEADLINE + 300_000; time += 1_500) {
            federation.runUntil(time);
            federation.isolate("east", time + 1_500);
            if ((time - DEADLINE) % 4_500 == 0) {
                federation.isolate("west", time + 4_500);
            }
        }

        assertThat(getRound(ROUND).getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
    }

    /** A shared pledge of an unreachable organization makes the round wait for its grace. */
    private void delayUntilGraceEnds() {
        submitAccepted(ROUND, "p", createShared("north:plant", 1));
        federation.pause("north", HEAL);
    }

    private void stopAt(long timeMillis, String organizationId) {
        federation.runUntil(timeMillis);
        federation.pause(organizationId, HEAL);
    }
}
