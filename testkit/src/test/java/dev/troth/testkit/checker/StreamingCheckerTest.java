package dev.troth.testkit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.checker.Check;
import dev.troth.checker.CheckReport;
import dev.troth.checker.Violation;
import dev.troth.core.rules.Rules;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Plants bugs that relate a late block to a round that a streaming check would otherwise have released. */
class StreamingCheckerTest extends CheckerScenario {
    StreamingCheckerTest() {
        super(Rules.NEWEST);
        run.recordSeries();
    }

    @Test
    void releasesEachRoundOfASeriesBeforeTheLaterOnes() {
        run.recordFeed("east", List::of);

        CheckReport report = checkByStreaming();

        assertThat(report.violations()).isEmpty();
        assertThat(report.maxRetainedPledgeCount()).isLessThanOrEqualTo(report.pledgeCount() - 10);
    }

    @Test
    void countsTheCommitmentsOfReleasedRounds() {
        setCapacity(100, 99);

        assertThat(checkByStreaming().violations())
                .containsExactly(new Violation(
                        Check.NO_DOUBLE_COUNT, "the escrow on east:series exceeds its capacity after series9"));
    }

    @Test
    void exemptsOnlyTheDeclinesOfReleasedRoundsFromALowerCapacity() {
        setCapacity(90, 89);

        assertThat(checkByStreaming().violations())
                .containsExactly(new Violation(
                        Check.NO_DOUBLE_COUNT,
                        "the escrow on east:series exceeds its capacity after a change of terms"));
    }

    @Test
    void catchesANameThatIsBoundAgainMuchLater() {
        run.editEvents(
                "east",
                matchEscrow("series9", _ -> true),
                event -> event.getEscrowBuilder().setPledgeName("series1"));

        assertThat(checkByStreaming().violations())
                .contains(new Violation(Check.EXACTLY_ONCE, "pledge east:series1 was recorded twice"));
    }

    @Test
    void catchesAnEffectThatIsIssuedAgainMuchLater() {
        Event first = run.findEvent("east", matchEscrow("series1", EscrowEvent::hasEffectIssued));
        run.replaceEvent("east", matchEscrow("series9", EscrowEvent::hasEffectIssued), last -> List.of(last, first));

        assertThat(checkByStreaming().violations())
                .containsExactly(new Violation(Check.EXACTLY_ONCE, "the effect of east:series1 was issued twice"));
    }

    @Test
    void catchesAFeedThatHasNoEntryOfAnEpoch() {
        run.recordPages(
                "east",
                page -> page.getEffectsList().stream()
                                .anyMatch(effect -> effect.getId().equals("east:series5"))
                        ? page.toBuilder().clearEffects().build()
                        : page);

        assertThat(checkByStreaming().violations())
                .containsExactly(new Violation(
                        Check.EFFECTS_MATCH_OUTCOME, "the feed of east has 0 effects, but its log has 1"));
    }

    private void setCapacity(long loggedKw, long plantedKw) {
        run.editEvent(
                "east",
                event -> event.getActorId().equals("east:series")
                        && event.getEscrow().getResourcePut().getTerms().getCapacityKw() == loggedKw,
                event -> event.getEscrowBuilder()
                        .getResourcePutBuilder()
                        .getTermsBuilder()
                        .setCapacityKw(plantedKw));
    }

    private CheckReport checkByStreaming() {
        return run.createChecker().withStreaming(/* epochBytes= */ 1).check(run.history, run.getLogs());
    }
}
