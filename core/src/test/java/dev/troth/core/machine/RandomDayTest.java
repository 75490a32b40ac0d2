package dev.troth.core.machine;

import static dev.troth.core.machine.DayScenario.SOLVER;
import static dev.troth.core.machine.DayScenario.createWindow;
import static dev.troth.core.machine.DayScenario.getMillis;
import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import dev.troth.core.day.DayVerifier;
import dev.troth.core.day.MarketDay;
import dev.troth.core.day.Multipliers;
import dev.troth.core.home.day.DayTask;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.Command;
import dev.troth.proto.Condition;
import dev.troth.proto.DayProposal;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.Escrow;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Days, rounds with zone limits and ordinary rounds compete for a few resources, under partitions and pauses. */
final class RandomDayTest {
    private static final long FIRST_SEED = Long.getLong("troth.day.first_seed", 1);
    private static final int SEED_COUNT = Integer.getInteger("troth.day.count", 12);

    private static final List<String> ORGANIZATIONS = List.of("home", "east", "west");
    private static final List<String> ZONES = List.of("a", "b");
    private static final int INTERVAL_COUNT = 3;

    @Test
    void keepsEveryPromise() {
        Set<String> reached = new HashSet<>();
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
            var run = new Run(seed);
            try {
                run.runRounds();
                DayScenario.checkPromises(run.federation);
            } catch (AssertionError | RuntimeException | VerificationException e) {
                throw new AssertionError("seed=" + seed + ": " + e.getMessage(), e);
            }
            run.federation.getOrganizations().stream()
                    .flatMap(organization -> organization.events.stream())
                    .forEach(event -> reached.add(event.getRound().getKindCase().name()));
        }
        assertThat(reached).contains("DAY_PROPOSAL_REJECTED", "NOTICE_SENT", "WARNING_SENT", "STANDBY_CALLED");
    }

    private static final class Run {
        private record Offered(String roundId, String id, PledgeTerms terms) {}

        final TestFederation federation;
        private final SplittableRandom random;
        private final List<String> resourceIds = new ArrayList<>();
        private final List<String> roundIds = new ArrayList<>();
        private final List<Offered> pledges = new ArrayList<>();

        Run(long seed) {
            federation = new TestFederation(seed, Rules.NEWEST, ORGANIZATIONS.toArray(String[]::new));
            random = new SplittableRandom(seed);
        }

        void runRounds() {
            for (int index = 0; index < 5; index++) {
                resourceIds.add(ORGANIZATIONS.get(index % ORGANIZATIONS.size()) + ":r" + index);
                putResource(index);
            }
            for (int index = 0; index < 3; index++) {
                openRound(drawElement(ORGANIZATIONS) + ":round-" + index, index == 2 && drawChance(0.7));
            }
            while (federation.getTimeMillis() < getMillis(1 + INTERVAL_COUNT)) {
                runStep();
                federation.runFor(
                        federation.getTimeMillis() < DEADLINE + 3_000
                                ? random.nextInt(20, 900)
                                : random.nextInt(50, 9_000));
                federation
                        .getOrganizations()
                        .forEach(home -> home.listDayTasks().forEach(task -> runSolver(home, task)));
            }
        }

        private void putResource(int index) {
            ResourceTerms.Builder terms = Requests.createResourceTerms(100L * random.nextInt(5, 16))
                    .setZone(ZONES.get(index % 2))
                    .setProduct(index == 4 ? "line" : "");
            if (index == 0) {
                terms.addZones("b");
            }
            if (drawChance(0.4)) {
                terms.addEnergyBudgets(
                        Requests.createBudget(createWindow(0, random.nextInt(3, 6)), random.nextInt(5, 25)));
            }
            String id = resourceIds.get(index);
            federation.execute(Identifiers.getOrganizationId(id), ADMIN, Requests.createPut(id, terms));
        }

        private void openRound(String roundId, boolean isOrdinary) {
            RoundTerms.Builder terms = isOrdinary || drawChance(0.25)
                    ? DayScenario.createOrdinaryTerms(100L * random.nextInt(1, 5))
                            .setWindow(createWindow(1, 3))
                    : drawDay();
            if (!isOrdinary) {
                addOptions(terms);
            }
            roundIds.add(roundId);
            federation.execute(Identifiers.getOrganizationId(roundId), OPERATOR, Requests.createOpen(roundId, terms));
            federation.runFor(Scenario.REPLY_MILLIS);
            for (int count = random.nextInt(4, 8); count > 0; count--) {
                PledgeTerms.Builder pledge = drawPledge(roundId, terms);
                submitPledge(roundId, isOrdinary && drawChance(0.6) ? pledge.setEscrow(Escrow.ESCROW_SHARED) : pledge);
            }
        }

        private RoundTerms.Builder drawDay() {
            long[] targetsKw = LongStream.range(0, INTERVAL_COUNT)
                    .map(interval -> 100L * random.nextInt(interval == 0 ? 1 : 0, 4))
                    .toArray();
            RoundTerms.Builder terms = DayScenario.createDayTerms(targetsKw);
            if (drawChance(0.3)) {
                LongStream.of(targetsKw)
                        .forEach(kw -> terms.getIntervalsBuilder().addMaxKw(kw + 100L * random.nextInt(5)));
            }
            if (drawChance(0.4)) {
                terms.getIntervalsBuilder().getShortfallBuilder().setPricePerMwh(random.nextInt(3, 20));
            }
            return terms;
        }

        private void addOptions(RoundTerms.Builder terms) {
            terms.setGraceMillis(drawChance(0.8) ? 3_000 : 0);
            if (drawChance(0.15)) {
                terms.addZoneLimitsBuilder().setZone("b").setResource(resourceIds.get(4));
            } else if (!terms.hasIntervals() || drawChance(0.4)) {
                terms.addZoneLimits(DayScenario.createLimit(drawElement(ZONES), 100L * random.nextInt(1, 6)));
            }
            if (!terms.hasIntervals() && drawChance(0.7)) {
                terms.setMaxKw(terms.getTargetKw() + 100L * random.nextInt(3));
            }
            terms.setStandbyKw(drawChance(0.7) ? 100L * random.nextInt(1, 9) : 0)
                    .setRequiredKw(drawChance(0.2) ? 100 : 0)
                    .setAcknowledgeWithinMillis(drawChance(0.15) ? 20_000 : 0)
                    .setConfirmFirmPledges(drawChance(0.85));
        }

        private PledgeTerms.Builder drawPledge(String roundId, RoundTerms.Builder round) {
            PledgeTerms.Builder terms = Requests.createFirm(drawElement(resourceIds), 100L * random.nextInt(1, 6))
                    .setMinKw(drawChance(0.5) ? 50 : 0)
                    .setPricePerMwh(random.nextInt(-1, 9));
            if (drawChance(0.3)) {
                terms.setCondition(drawCondition(roundId));
            } else {
                terms.setStandby(drawChance(0.8));
            }
            if (round.hasIntervals() && drawChance(0.7)) {
                int start = random.nextInt(1, 1 + INTERVAL_COUNT);
                terms.setWindow(createWindow(start, random.nextInt(start + 1, 2 + INTERVAL_COUNT)));
            }
            if (round.hasIntervals() && drawChance(0.6)) {
                int variant =
                        Math.floorMod(roundId.hashCode() + terms.getResource().hashCode(), 6);
                terms.setGroup(DayScenario.createGroup(variant % 3, variant < 3 ? 0 : 9));
            }
            return terms;
        }

        private Condition.Builder drawCondition(String roundId) {
            Condition.Builder condition = Condition.newBuilder();
            List<Offered> siblings = pledges.stream()
                    .filter(pledge -> pledge.roundId.equals(roundId))
                    .toList();
            switch (random.nextInt(siblings.isEmpty() ? 4 : 5)) {
                case 0 -> condition.setTotalAtLeastKw(100L * random.nextInt(1, 7));
                case 1 ->
                    condition
                            .getZoneTotalAtLeastBuilder()
                            .setZone(drawElement(ZONES))
                            .setKw(200);
                case 2 -> condition.setParticipantsAtLeast(2);
                case 3 -> condition.setRequiresResource(drawElement(resourceIds));
                default -> condition.setRequiresPledge(drawElement(siblings).id);
            }
            return condition;
        }

        private void submitPledge(String roundId, PledgeTerms.Builder terms) {
            String name = "p" + pledges.size();
            String ownerId = Identifiers.getOrganizationId(terms.getResource());
            pledges.add(new Offered(roundId, Identifiers.join(ownerId, name), terms.build()));
            federation.execute(ownerId, AGENT, Requests.createSubmit(roundId, name, terms));
        }

        private void runStep() {
            Offered pledge = drawElement(pledges);
            String ownerId = Identifiers.getOrganizationId(pledge.id);
            long untilMillis = federation.getTimeMillis() + random.nextInt(100, drawChance(0.1) ? 120_000 : 8_000);
            switch (random.nextInt(40)) {
                case 0, 1 -> federation.isolate(drawElement(ORGANIZATIONS), untilMillis);
                case 2 -> putResource(random.nextInt(resourceIds.size()));
                case 3 ->
                    federation.execute(
                            ownerId, AGENT, Requests.createWithdraw(pledge.roundId, Identifiers.getName(pledge.id)));
                case 4, 5, 6 ->
                    submitPledge(
                            pledge.roundId,
                            pledge.terms.toBuilder()
                                    .setKw(100L * random.nextInt(1, 6))
                                    .setReplaces(pledge.id));
                case 7 ->
                    federation.execute(
                            Identifiers.getOrganizationId(pledge.roundId),
                            OPERATOR,
                            Requests.createEnd(
                                    pledge.roundId, drawChance(0.3) ? 0 : getMillis(random.nextInt(1, 4)) + 9_000));
                case 8, 9, 10, 11, 12, 13, 14, 15, 16 -> respond(pledge, EffectResponse.EFFECT_RESPONSE_DECLINED);
                case 17, 18, 19, 20, 21, 22, 23, 24 ->
                    pledges.stream()
                            .filter(_ -> drawChance(0.5))
                            .forEach(other -> respond(other, EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED));
                case 25 -> {
                    String homeId = Identifiers.getOrganizationId(pledge.roundId);
                    if (!homeId.equals(ownerId) && drawChance(0.3)) {
                        federation.execute(ownerId, ADMIN, Requests.createRetire(homeId));
                    }
                }
                default -> {}
            }
        }

        private void respond(Offered pledge, EffectResponse response) {
            federation.execute(
                    Identifiers.getOrganizationId(pledge.id), AGENT, Requests.createResponse(pledge.id, response));
        }

        /** Proposes the cheapest selection of whole and minimal amounts, and sometimes an invalid one. */
        private void runSolver(TestOrganization home, DayTask task) {
            Command command = task.createSearchEnd(/* followsProposal= */ false);
            if (!task.review().hasProposal() && drawChance(0.8)) {
                DayVerifier verifier = task.review().getAttempt().getVerifier();
                DayProposal.Builder proposal = DayProposal.newBuilder().setCandidatesHash(verifier.hashCandidates());
                long[] calledKw =
                        findCheapest(verifier, new long[verifier.getDay().getPledgeCount()], 0);
                if (calledKw != null) {
                    calledKw[0] += drawChance(0.15) ? 1_000 : 0;
                    proposal.addAllCalledKw(Longs.asList(calledKw))
                            .setPrices(
                                    Multipliers.createZero(verifier.getDay(), 1).encode());
                }
                command = task.createProposal(proposal.build());
            }
            federation.execute(home.id, SOLVER, command);
        }

        private static long[] findCheapest(DayVerifier verifier, long[] calledKw, int index) {
            MarketDay day = verifier.getDay();
            if (index == calledKw.length) {
                return calledKw.length > 0 && verifier.findViolation(calledKw) == null ? calledKw.clone() : null;
            }
            long[] best = null;
            LongStream amountsKw = verifier.copyCallable().get(index)
                    ? LongStream.of(day.getMinKw(index), day.getPledgedKw(index), 0)
                            .distinct()
                    : LongStream.of(0);
            for (long kw : amountsKw.toArray()) {
                calledKw[index] = kw;
                long[] found = findCheapest(verifier, calledKw, index + 1);
                if (found != null
                        && (best == null || verifier.computeCost(found).compareTo(verifier.computeCost(best)) < 0)) {
                    best = found;
                }
            }
            return best;
        }

        private boolean drawChance(double probability) {
            return random.nextDouble() < probability;
        }

        private <T> T drawElement(List<T> elements) {
            return elements.get(random.nextInt(elements.size()));
        }
    }
}
