package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createWithdraw;
import static dev.troth.core.machine.Requests.requirePledge;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Round;
import dev.troth.proto.RoundEvent;
import dev.troth.protocol.Identifiers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Early requests change when a round is decided, and not what is decided. */
class EarlyRequestOutcomeTest {
    private static final int SEED_COUNT = Math.max(400, Integer.getInteger("troth.core.seeds", 0));

    @ParameterizedTest
    @EnumSource(from = "VERSION_3")
    void randomRoundHasTheSameOutcomeWithAndWithoutEarlyRequests(Rules rules) {
        assertThat(listDifferingSeeds(rules)).isEmpty();
    }

    @Test
    void comparisonFailsInVersion2() {
        assertThat(listDifferingSeeds(Rules.VERSION_2)).isNotEmpty();
    }

    private static long[] listDifferingSeeds(Rules rules) {
        return LongStream.range(0, SEED_COUNT)
                .parallel()
                .filter(seed -> !new RandomRound(rules, seed)
                        .runRound(/* asksEarly= */ true)
                        .equals(new RandomRound(rules, seed).runRound(/* asksEarly= */ false)))
                .toArray();
    }

    /** Its shared pledges compete for too little capacity, which changes between the early request and the deadline. */
    private static final class RandomRound extends Scenario {
        private static final String ROUND = "home:peak";
        private static final List<String> RESOURCE_IDS = List.of("east:plant", "west:plant");

        private final SplittableRandom random;
        private final Map<String, PledgeTerms.Builder> termsById = new LinkedHashMap<>();

        RandomRound(Rules rules, long seed) {
            super(rules);
            random = new SplittableRandom(seed);
        }

        List<Object> runRound(boolean asksEarly) {
            putResources(1_000, "east:plant", "west:plant", "north:plant");
            // A home asks early only once an earlier round has measured a round trip.
            String earlierId = asksEarly ? "home:earlier" : "east:earlier";
            openRound(earlierId, createRoundTerms(1).setDeadlineMillis(START + 1_000));
            submitAccepted(earlierId, "e", createFirm("north:plant", 1));
            federation.runUntil(START + 2_000);

            long targetKw = drawKw(10);
            openRound(ROUND, createRoundTerms(targetKw).setCapKw(random.nextInt(4) == 0 ? targetKw : 0));
            submitPledges();
            RESOURCE_IDS.forEach(id -> putResource(id, createResourceTerms(drawKw(12))));
            federation.runUntil(DEADLINE - 40);
            termsById.forEach(this::changePledge);
            federation.runUntil(DEADLINE - 1);
            RESOURCE_IDS.stream().filter(_ -> random.nextInt(4) == 0).forEach(id -> putResources(1_000, id));
            federation.runUntil(DEADLINE + 60_000);

            assertThatCode(() -> Promises.checkAll(federation)).doesNotThrowAnyException();
            assertThat(hasRoundEvent(ROUND, RoundEvent::hasAskedEarly) && !asksEarly)
                    .isFalse();
            Round round = getRound(ROUND);
            // The disposition of a pledge that neither fits nor holds depends on which of the two the home learns
            // first.
            return List.of(
                    round.getStatus(),
                    round.getPledgesList().stream().collect(Collectors.toMap(Pledge::getId, Pledge::getCommittedKw)));
        }

        private void submitPledges() {
            for (int count = random.nextInt(2, 8); count > 0; count--) {
                String resourceId = RESOURCE_IDS.get(random.nextInt(RESOURCE_IDS.size()));
                termsById.put(
                        Identifiers.join(Identifiers.getOrganizationId(resourceId), "p" + count),
                        (random.nextInt(8) == 0 ? createFirm(resourceId, 10) : createShared(resourceId, drawKw(6)))
                                .setPricePerMwh(count));
            }
            List<String> ids = List.copyOf(termsById.keySet());
            termsById.forEach((id, terms) -> {
                switch (random.nextInt(4)) {
                    case 0 -> terms.getConditionBuilder().setTotalAtLeastKw(drawKw(30));
                    case 1 -> terms.setCondition(requirePledge(ids.get(random.nextInt(ids.size()))));
                    default -> {}
                }
                submitAccepted(ROUND, Identifiers.getName(id), terms);
            });
        }

        private void changePledge(String id, PledgeTerms.Builder terms) {
            String name = Identifiers.getName(id);
            switch (random.nextInt(8)) {
                case 0 -> federation.execute(Identifiers.getOrganizationId(id), AGENT, createWithdraw(ROUND, name));
                case 1 ->
                    submitPledge(
                            ROUND,
                            name + "-lower",
                            terms.clone().setKw(terms.getKw() / 2).setReplaces(id));
                default -> {}
            }
        }

        private long drawKw(int maxTens) {
            return 10L * random.nextInt(1, maxTens + 1);
        }
    }
}
