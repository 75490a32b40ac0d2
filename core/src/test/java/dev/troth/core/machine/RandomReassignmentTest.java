package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createPut;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.PledgeTerms;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Seeded rounds whose shared pledges no longer fit together, with caps, conditions, outages and declines. */
class RandomReassignmentTest {
    private static final int SEED_COUNT = Math.max(150, Integer.getInteger("troth.core.seeds", 0));
    private static final List<String> ORGANIZATION_IDS = List.of("a", "b", "c");
    private static final List<String> ROUND_IDS = List.of("a:first", "b:second");
    private static final int PLEDGE_COUNT = 16;

    @Test
    void keepsThePromises() {
        assertThat(LongStream.range(0, SEED_COUNT)
                        .filter(seed -> checkSeed(seed, Rules.VERSION_3))
                        .count())
                .as("seeds with a reassignment")
                .isGreaterThan(SEED_COUNT / 20);
    }

    @Test
    void keepsThePromisesWithoutReassignmentsInTheNewestVersion() {
        assertThat(LongStream.range(0, SEED_COUNT).filter(seed -> checkSeed(seed, Rules.NEWEST)))
                .isEmpty();
    }

    @Test
    void doesNotParkWhileAConfirmationIsAwaited() throws VerificationException {
        Promises.checkAll(runSeed(170, Rules.VERSION_3));
    }

    /** Returns whether a round reassigned a lock. */
    private static boolean checkSeed(long seed, Rules rules) {
        try {
            TestFederation federation = runSeed(seed, rules);
            Promises.checkAll(federation);
            return ROUND_IDS.stream()
                    .anyMatch(roundId -> federation.getOwner(roundId).listRoundEvents(roundId).stream()
                            .map(event -> event.getRound().getKindCase().name())
                            .collect(Collectors.joining(" "))
                            .contains("PARKED LOCKS_RELEASED VOTES_REQUESTED ATTEMPT_STARTED"));
        } catch (AssertionError | RuntimeException | VerificationException e) {
            throw new AssertionError("seed=" + seed, e);
        }
    }

    private static TestFederation runSeed(long seed, Rules rules) {
        SplittableRandom random = new SplittableRandom(seed);
        TestFederation federation = new TestFederation(seed, rules, ORGANIZATION_IDS.toArray(String[]::new));
        ORGANIZATION_IDS.forEach(id -> putPlant(federation, id, 1_000));
        for (String roundId : ROUND_IDS) {
            long targetKw = random.nextInt(1, 7);
            federation.openRound(roundId, createRoundTerms(targetKw).setCapKw(random.nextBoolean() ? targetKw : 0));
        }
        federation.runFor(100);
        for (int index = 0; index < PLEDGE_COUNT; index++) {
            String ownerId = ORGANIZATION_IDS.get(index % ORGANIZATION_IDS.size());
            federation.execute(
                    ownerId, AGENT, createSubmit(choose(random, ROUND_IDS), "p" + index, drawPledge(random, ownerId)));
        }
        ORGANIZATION_IDS.forEach(id -> putPlant(federation, id, random.nextInt(2, 7)));
        federation.runUntil(DEADLINE);
        for (int step = 0; step < 3; step++) {
            federation.pause(
                    choose(random, ORGANIZATION_IDS),
                    federation.getTimeMillis() + choose(random, List.of(0, 0, 4_000, 30_000)));
            federation.runFor(choose(random, List.of(0, 0, 3_000)) + random.nextLong(150));
            int index = random.nextInt(PLEDGE_COUNT);
            String ownerId = ORGANIZATION_IDS.get(index % ORGANIZATION_IDS.size());
            federation.execute(ownerId, AGENT, createResponse(ownerId + ":p" + index, EFFECT_RESPONSE_DECLINED));
        }
        federation.runFor(3 * HOUR);
        return federation;
    }

    private static PledgeTerms.Builder drawPledge(SplittableRandom random, String ownerId) {
        long kw = random.nextInt(1, 4);
        PledgeTerms.Builder terms =
                random.nextInt(8) == 0 ? createFirm(ownerId + ":plant", kw) : createShared(ownerId + ":plant", kw);
        if (random.nextInt(3) == 0) {
            terms.getConditionBuilder().setRequiresResource(choose(random, ORGANIZATION_IDS) + ":plant");
        } else if (random.nextInt(6) == 0) {
            terms.getConditionBuilder().setTotalAtLeastKw(random.nextInt(1, 10));
        }
        return terms.setPricePerMwh(random.nextInt(10));
    }

    private static void putPlant(TestFederation federation, String organizationId, long capacityKw) {
        federation.execute(
                organizationId, ADMIN, createPut(organizationId + ":plant", createResourceTerms(capacityKw)));
    }

    private static <T> T choose(SplittableRandom random, List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
