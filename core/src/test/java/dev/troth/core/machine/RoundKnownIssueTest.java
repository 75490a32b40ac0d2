package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.createWindowAtOffsets;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.AbortReason.ABORT_REASON_EXPIRED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Event;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.Window;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Open faults of pledges and their rounds. Each test passes only while its fault exists. */
@Tag("known-issue")
class RoundKnownIssueTest extends Scenario {
    private static final String ROUND = "home:peak";

    @BeforeEach
    void createResources() {
        putResources(100_000, "home:plant", "east:plant");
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

    /** Expected failure if {@code isExpired}: the home's unconditional pledge meets the target in every case. */
    @ParameterizedTest
    @CsvSource({"6000, true", "7900, true", "8100, false"})
    void expiresAShortRoundWhoseDeferredEffectRequiresASilentOrganization(long spanMillis, boolean isExpired) {
        openRound(
                ROUND,
                createRoundTerms(10)
                        .setWindow(Window.newBuilder().setStartMillis(DEADLINE).setEndMillis(DEADLINE + spanMillis)));
        submitAccepted(ROUND, "p", createFirm("home:plant", 10));
        submitAccepted(ROUND, "p", createFirm("east:plant", 1));
        submitAccepted(ROUND, "dependent", createFirm("home:plant", 1).setCondition(requirePledge("east:p")));
        federation.pause("east", DEADLINE + 20_000);

        federation.runUntil(DEADLINE + 30_000);

        assertThat(getRound(ROUND).getAbortReason() == ABORT_REASON_EXPIRED).isEqualTo(isExpired);
        assertThat(getPledge("home:p").getEffectIssued()).isEqualTo(!isExpired);
    }

    /** Expected failure if {@code isExpired}: the home's pledge meets the target, and east has had 60 s to vote. */
    @ParameterizedTest
    @CsvSource({"1000, false", "1100, true"})
    void restartsGraceUntilExpiryIfEveryBlockFollowsAGap(long blockIntervalMillis, boolean isExpired) {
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

        assertThat(hasRoundEvent(ROUND, RoundEvent::hasGraceRestarted)).isEqualTo(isExpired);
        assertThat(getRound(ROUND).getAbortReason() == ABORT_REASON_EXPIRED).isEqualTo(isExpired);
        assertThat(getPledge("home:p").getEffectIssued()).isEqualTo(!isExpired);
    }
}
