package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createBudget;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createStep;
import static dev.troth.core.machine.Requests.createWindow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.GrantReport;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Homes of every version send arbitrary requests and outcomes to one resource, whose limits and pledges keep changing. */
class RandomGrantTest {
    private static final int SEED_COUNT = Math.max(30, Integer.getInteger("troth.core.seeds", 0));

    static final class Workload extends ScriptedGrants {
        private final SplittableRandom random;
        private final List<ScriptedRound> rounds = new ArrayList<>();
        private int roundCount;

        Workload(long seed) {
            random = new SplittableRandom(seed);
        }

        void runAndCheck() {
            putRandomTerms();
            for (int step = 0; step < 120; step++) {
                while (rounds.size() < 5) {
                    addRound();
                }
                runStep(rounds.get(random.nextInt(rounds.size())));
                federation.runFor(random.nextInt(200));
            }
            rounds.forEach(ScriptedRound::sendOutcome);
            federation.storeCheckpoints();

            EscrowOracle.checkResources(east);
            assertThat(getHeldKw(PLANT)).isZero();
            assertThat(getResource(PLANT).getEscrowList()).allMatch(interval -> interval.getLockedKw() == 0);
        }

        private void addRound() {
            int startHour = random.nextInt(1, 5);
            ScriptedRound round = announceRound(
                    "round-" + roundCount++,
                    Rules.decode(Math.min(4, random.nextInt(1, 13))),
                    createRoundTerms(1)
                            .setDeadlineMillis(DEADLINE + 5_000L * random.nextInt(3))
                            .setWindow(createWindow(startHour, startHour + random.nextLong(1, 3))));
            rounds.add(round);
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                round.tryPledge(createShared(PLANT, random.nextInt(1, 50)));
            }
        }

        private void runStep(ScriptedRound round) {
            int number = random.nextInt(Math.max(1, round.termsByNumber.size())) + 1;
            switch (round.termsByNumber.isEmpty() ? 0 : random.nextInt(16)) {
                case 0 -> sendRandomOutcome(round);
                case 1 -> putRandomTerms();
                case 2 -> round.tryPledge(createFirm(PLANT, random.nextInt(1, 15)));
                case 3 -> round.tryPledge(createShared(PLANT, random.nextInt(1, 50)));
                case 4 -> round.declinePledge(number);
                case 5 -> round.withdrawPledge(number);
                case 6 ->
                    round.tryPledge(round.termsByNumber.get(number).toBuilder()
                            .setKw(random.nextInt(1, 50))
                            .setReplaces(round.getPledgeId(number)));
                default -> sendRandomRequest(round, number);
            }
        }

        /** East refuses the outcomes that exceed a grant or lack a lock. */
        private void sendRandomOutcome(ScriptedRound round) {
            round.sendOutcome(round.termsByNumber.keySet().stream()
                    .filter(_ -> random.nextBoolean())
                    .toArray(Integer[]::new));
            if (getRound("east", round.id).getStatus() == RoundStatus.ROUND_STATUS_FINALIZED) {
                rounds.remove(round);
            }
        }

        private void sendRandomRequest(ScriptedRound round, int number) {
            if (round.rules.has(Feature.GRANT_CLOSING)) {
                GrantReport report = round.getLastReport();
                long keepKw = random.nextBoolean() ? report.getKeepKw() : random.nextLong(report.getGrantedKw() + 2);
                round.sendRequests(
                        round.createRequest(keepKw, random.nextInt(4) == 0 ? keepKw : keepKw + random.nextInt(90))
                                .setIntendedKw(random.nextInt(4) == 0 ? random.nextLong(keepKw + 1) : 0)
                                .setEarly(federation.getTimeMillis() < DEADLINE + 1_000 && random.nextInt(12) > 0));
            } else if (random.nextInt(4) == 0) {
                round.sendPrecommit(number);
            } else {
                round.sendPrepare(number);
            }
        }

        private void putRandomTerms() {
            ResourceTerms.Builder terms = createResourceTerms(random.nextInt(50, 130));
            if (random.nextBoolean()) {
                terms.addEnergyBudgets(createBudget(createWindow(0, 3), random.nextInt(50, 250)))
                        .addEnergyBudgets(createBudget(createWindow(3, 6), random.nextInt(50, 350)));
            }
            if (random.nextBoolean()) {
                terms.addSchedule(createStep(createWindow(2, 4), random.nextInt(30, 130)));
            }
            putResource(PLANT, terms);
        }
    }

    @Test
    void recallsNothingFromAnOverdrawnWindowForAClaimThatHasItsShare() {
        new Workload(185).runAndCheck();
    }

    @Test
    void followsTheGrantRulesWhateverHomesSend() {
        List<EscrowEvent> events = new ArrayList<>();
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            Workload workload = new Workload(seed);
            assertThatCode(workload::runAndCheck).as("seed=%d", seed).doesNotThrowAnyException();
            workload.east.events.forEach(event -> events.add(event.getEscrow()));
        }
        assertThat(events)
                .as("the workloads reach recalls, intents and consumed declines")
                .anyMatch(event -> event.getGrantReported().getKeepKw()
                        < event.getGrantReported().getGrantedKw())
                .anyMatch(event -> event.getGrantRequested().getRequest().getIntendedKw() > 0)
                .anyMatch(event -> event.getGrantRequested().getConsumedKw() > 0)
                .anyMatch(EscrowEvent::hasGrantRestoredKw)
                .anyMatch(event -> event.getGrantEnded().getConsumedKw() > 0);
    }
}
