package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.Round;
import dev.troth.proto.RoundEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Irregular chains of one home's rounds, in which an outage or a cancellation can make a prediction wrong. */
@ParameterizedClass
@EnumSource(value = Rules.class, from = "VERSION_4")
class RandomChainTest {
    private static final int ROUND_COUNT = 14;
    private static final List<String> OWNER_IDS = List.of("home", "east", "west", "north");

    private static final class Workload extends Scenario {
        private final SplittableRandom random;
        private final List<String> roundIds = new ArrayList<>();

        Workload(long seed, Rules rules) {
            super(rules);
            random = new SplittableRandom(seed);
        }

        void openRounds() {
            List<String> resourceIds = new ArrayList<>();
            for (int index = 0; index < ROUND_COUNT + 2; index++) {
                resourceIds.add(pickOwner() + ":r" + index);
                putResources(random.nextInt(12) == 0 ? 20 : 10, resourceIds.getLast());
            }
            for (int index = 0; index < ROUND_COUNT; index++) {
                roundIds.add("home:c" + (100 + index));
                openRound(roundIds.getLast(), createRoundTerms(20).setGraceMillis(random.nextInt(500, 3_000)));
                for (int offset = random.nextInt(8) == 0 ? 2 : 1; offset >= 0; offset--) {
                    submitPledge(
                            roundIds.getLast(),
                            "p" + index + "-" + offset,
                            createShared(resourceIds.get(index + offset), 10));
                }
            }
        }

        void injectFault() {
            federation.runUntil(DEADLINE + random.nextInt(200));
            switch (random.nextInt(3)) {
                case 0 -> federation.pause(pickOwner(), federation.getTimeMillis() + random.nextInt(6_000));
                case 1 ->
                    federation.execute(
                            "home",
                            Requests.OPERATOR,
                            Requests.createCancel(roundIds.get(random.nextInt(ROUND_COUNT))));
                default -> {}
            }
        }

        private String pickOwner() {
            return OWNER_IDS.get(random.nextInt(OWNER_IDS.size()));
        }
    }

    private final Rules rules;

    RandomChainTest(Rules rules) {
        this.rules = rules;
    }

    @Test
    void keepsEveryPromiseWhileRoundsYield() {
        AtomicInteger yieldingRunCount = new AtomicInteger();
        Seeds.checkAll(30, seed -> {
            var workload = new Workload(seed, rules);
            workload.openRounds();
            workload.injectFault();
            workload.federation.runFor(60_000);

            assertThatCode(() -> Promises.checkAll(workload.federation)).doesNotThrowAnyException();
            assertThat(workload.roundIds)
                    .allMatch(id -> workload.getRound(id).getSettled())
                    .filteredOn(id -> workload.getRound(id).getStatus() == ROUND_STATUS_FINALIZED)
                    .hasSizeGreaterThan(ROUND_COUNT / 3);
            if (workload.roundIds.stream().anyMatch(id -> workload.hasRoundEvent(id, RoundEvent::hasGrantsYielded))) {
                yieldingRunCount.incrementAndGet();
            }
        });
        assertThat(yieldingRunCount.get()).isGreaterThanOrEqualTo(rules.has(Feature.POOLED_GRANTS) ? 0 : 11);
    }

    @ParameterizedTest
    @ValueSource(longs = {4_849, 5_269, 7_893})
    void resumesAParkedRoundInTheBlockOfAYieldAtTheHome(long seed) throws VerificationException {
        var workload = new Workload(seed, rules);
        workload.openRounds();
        workload.injectFault();
        workload.federation.runFor(60_000);

        Promises.checkAll(workload.federation);
    }

    /** The home predicts that a round of the silent owner finalizes, so its neighbors yield to the wrong rounds. */
    @Test
    void decidesEveryOtherRoundBesideASilentOwner() {
        AtomicInteger yieldingRunCount = new AtomicInteger();
        // Version 5 yields only in the runs whose chains would outlast grace, so it needs more runs for the same
        // coverage.
        Seeds.checkAll(rules == Rules.VERSION_4 ? 20 : 30, seed -> {
            var workload = new Workload(seed, rules);
            workload.openRounds();
            String silentId = OWNER_IDS.get(workload.random.nextInt(1, OWNER_IDS.size()));
            workload.federation.runUntil(DEADLINE + workload.random.nextInt(-100, 100));
            workload.federation.pause(silentId, DEADLINE + 60_000);
            workload.federation.runUntil(DEADLINE + 30_000);

            List<Round> rounds =
                    workload.roundIds.stream().map(workload::getRound).toList();
            Set<String> committedIds = rounds.stream()
                    .flatMap(round -> round.getPledgesList().stream())
                    .filter(Promises::isCommitted)
                    .map(pledge -> pledge.getTerms().getResource())
                    .collect(Collectors.toSet());
            assertThat(rounds)
                    .filteredOn(round -> round.getPledgesList().stream()
                                    .map(pledge -> pledge.getTerms().getResource())
                                    .filter(id -> !id.startsWith(silentId) && !committedIds.contains(id))
                                    .count()
                            >= 2)
                    .extracting(Round::getId)
                    .as("rounds with two uncommitted resources of running owners")
                    .isEmpty();
            if (workload.roundIds.stream().anyMatch(id -> workload.hasRoundEvent(id, RoundEvent::hasGrantsYielded))) {
                yieldingRunCount.incrementAndGet();
            }
            workload.federation.runUntil(DEADLINE + 120_000);
            Promises.checkAll(workload.federation);
        });
        assertThat(yieldingRunCount.get()).isGreaterThanOrEqualTo(rules.has(Feature.POOLED_GRANTS) ? 0 : 3);
    }
}
