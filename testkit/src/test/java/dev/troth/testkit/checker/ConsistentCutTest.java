package dev.troth.testkit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.checker.Check;
import dev.troth.checker.CheckReport;
import dev.troth.checker.HistoryChecker;
import dev.troth.checker.Violation;
import dev.troth.checker.history.Observation;
import dev.troth.checker.history.ReplicaLog;
import dev.troth.core.rules.Rules;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.ListEffectsResponse;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks a correct run whose logs and feeds are read at different times, as beside other traffic. */
class ConsistentCutTest extends CheckerScenario {
    ConsistentCutTest() {
        super(Rules.NEWEST);
    }

    @Test
    void namesALogThatLacksWhatItsPeerHasReceived() {
        CheckReport report = createChecker().checkBothWays(run.history, cutLog("east", findOfferHeight() - 1));

        assertThat(report.violations())
                .contains(new Violation(Check.NO_DOUBLE_COUNT, "round home:main counts east:a, which has no escrow"))
                .anyMatch(violation -> violation.detail().startsWith("the log of east ends at height"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"home", "east"})
    void passesWhereverTheFirstReadOfALogEnds(String organizationId) {
        for (int height = 1; height <= run.getBlocks(organizationId).size(); height++) {
            assertThat(checkWithLaterBlocks(cutLog(organizationId, height)).violations())
                    .as("height=%d", height)
                    .isEmpty();
        }
    }

    @Test
    void catchesADoubleCountInALaterBlock() {
        run.editEvent(
                "east",
                matchEscrow("stored", EscrowEvent::hasRecorded),
                event -> event.getEscrowBuilder()
                        .getRecordedBuilder()
                        .getTermsBuilder()
                        .setKw(101));

        assertThat(checkWithLaterBlocks(cutLog("east", 1)).violations())
                .contains(new Violation(
                        Check.NO_DOUBLE_COUNT, "the escrow on east:battery exceeds its capacity after stored"));
    }

    @Test
    void requiresTheFeedOnlyThroughItsCompleteHeight() {
        int height = (int) run.findEvent("east", event -> event.getEscrow().hasEffectIssued())
                .getHeight();
        List<ListEffectsResponse> earlierPages = run.listFeedPages("east").subList(0, height - 1);

        run.history.record(
                new Observation.EffectFeedRead("east", earlierPages, height - 1, /* includesWarnings= */ true));
        assertThat(createChecker().checkBothWays(run.history, run.getLogs()).violations())
                .isEmpty();

        run.history.record(new Observation.EffectFeedRead("east", earlierPages, height, /* includesWarnings= */ true));
        assertViolation(Check.EFFECTS_MATCH_OUTCOME, "the feed of east has 0 effects");
    }

    private HistoryChecker createChecker() {
        return run.createChecker().withSettledBy(RecordedRun.START_MILLIS - 1).withoutCertificates();
    }

    private CheckReport checkWithLaterBlocks(List<ReplicaLog> logs) {
        return createChecker()
                .withLaterBlocks((id, height) -> run.getBlocks(id).listIterator((int) height - 1))
                .checkBothWays(run.history, logs);
    }

    private int findOfferHeight() {
        return (int) run.findEvent("east", matchEscrow("a", EscrowEvent::hasRecorded))
                .getHeight();
    }

    private List<ReplicaLog> cutLog(String organizationId, int height) {
        return run.getLogs().stream()
                .map(log -> log.organizationId().equals(organizationId)
                        ? new ReplicaLog(
                                organizationId,
                                log.replicaId(),
                                run.getBlocks(organizationId).subList(0, height))
                        : log)
                .toList();
    }
}
