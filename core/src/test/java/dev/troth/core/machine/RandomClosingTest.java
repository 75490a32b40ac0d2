package dev.troth.core.machine;

import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.AbortReason;
import dev.troth.proto.Event;
import dev.troth.proto.GrantRequest;
import dev.troth.proto.RoundEvent;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** Checks the closing of rules version 4 against its specification. {@link Seeds} has the options for a longer run. */
class RandomClosingTest {
    private enum Coverage {
        BOUNDED_DECISION,
        RECALL,
        INTENT,
        EARLY_REQUEST,
        POOL_LIMIT,
        SECOND_ATTEMPT
    }

    @Test
    void decidesCorrectlyAndInTime() {
        checkSeeds(400, seed -> new ClosingWorkload(seed, EscrowLimits.DEFAULT));
    }

    @Test
    void decidesCorrectlyAndInTimeAtCommonDeadlines() {
        checkSeeds(100, seed -> {
            var workload = new ClosingWorkload(seed, TestFederation.BURST_LIMITS);
            // A checkpoint sends every postponed message.
            workload.federation.disableCheckpointsUntil(seed % 2 == 0 ? 0 : Requests.START + 26_000);
            return workload;
        });
    }

    @Test
    void decidesPostponedRoundsCorrectlyAndInTime() {
        checkSeeds(100, seed -> {
            var workload =
                    new ClosingWorkload(seed, seed % 2 == 0 ? EscrowLimits.DEFAULT : TestFederation.BURST_LIMITS);
            workload.federation.postponeRounds(seed);
            return workload;
        });
    }

    @Test
    void decidesCorrectlyAndInTimeWithTheIntentsOfVersion4() {
        assertThat(observeSeeds(100, seed -> new ClosingWorkload(seed, Rules.VERSION_4, EscrowLimits.DEFAULT)))
                .contains(Coverage.INTENT);
    }

    @Test
    void decidesCorrectlyAndInTimeWithTheGrantsOfVersion5() {
        assertThat(observeSeeds(150, seed -> new ClosingWorkload(seed, Rules.VERSION_5, EscrowLimits.DEFAULT)))
                .contains(Coverage.INTENT, Coverage.RECALL, Coverage.EARLY_REQUEST, Coverage.SECOND_ATTEMPT);
    }

    private static Set<Object> observeSeeds(int seedCount, LongFunction<ClosingWorkload> createWorkload) {
        Set<Object> observed = ConcurrentHashMap.newKeySet();
        Seeds.checkAll(seedCount, seed -> {
            ClosingWorkload workload = createWorkload.apply(seed);
            workload.run();
            Promises.checkAll(workload.federation);
            for (String roundId : workload.roundIds) {
                List<Event> events = workload.federation.getOwner(roundId).listRoundEvents(roundId);
                Rules rules =
                        Rules.decode(events.getFirst().getRound().getOpened().getRulesVersion());
                observed.add(rules);
                if (rules.has(Feature.GRANT_CLOSING)) {
                    if (new LivenessOracle(workload, roundId).checkFinalization()) {
                        observed.add(Coverage.BOUNDED_DECISION);
                    }
                    events.forEach(event -> observeEvent(event.getRound(), observed));
                }
            }
        });
        return observed;
    }

    private static void checkSeeds(int seedCount, LongFunction<ClosingWorkload> createWorkload) {
        assertThat(observeSeeds(seedCount, createWorkload))
                .contains(Coverage.BOUNDED_DECISION, Coverage.SECOND_ATTEMPT, Coverage.POOL_LIMIT)
                .containsAll(EnumSet.allOf(Rules.class))
                .containsAll(EnumSet.complementOf(EnumSet.of(AbortReason.UNRECOGNIZED)))
                .containsAll(EnumSet.range(DISPOSITION_COMMITTED, DISPOSITION_DECLINED))
                .contains(
                        RoundEvent.KindCase.ACTIVATED,
                        RoundEvent.KindCase.NOTICE_SENT,
                        RoundEvent.KindCase.WARNING_SENT);
    }

    private static void observeEvent(RoundEvent event, Set<Object> observed) {
        observed.add(event.getKindCase());
        observed.add(event.getDecided().getSummary().getAbortReason());
        observed.addAll(event.getDecided().getDispositions().getDispositionsList());
        List<GrantRequest> requests = event.getGrantsRequested().getRequestsList();
        Map.of(
                        Coverage.RECALL,
                        event.getGrantsReported().getReportsList().stream()
                                .anyMatch(report -> report.getKeepKw() < report.getGrantedKw()),
                        Coverage.INTENT,
                        requests.stream().anyMatch(request -> request.getIntendedKw() > 0),
                        Coverage.EARLY_REQUEST,
                        requests.stream().anyMatch(GrantRequest::getEarly),
                        Coverage.POOL_LIMIT,
                        event.getLimitsCount() > 0,
                        Coverage.SECOND_ATTEMPT,
                        event.getAttemptStarted().getAttempt() > 1)
                .forEach((coverage, isReached) -> {
                    if (isReached) {
                        observed.add(coverage);
                    }
                });
    }
}
