package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.createWindowAtOffsets;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Event;
import dev.troth.proto.Window;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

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
}
