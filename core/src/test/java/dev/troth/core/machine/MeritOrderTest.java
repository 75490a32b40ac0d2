package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.proto.AbortReason.ABORT_REASON_TARGET_NOT_MET;
import static dev.troth.proto.Disposition.DISPOSITION_CAPACITY_TAKEN;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Condition;
import dev.troth.proto.Event;
import dev.troth.proto.Pledge;
import dev.troth.proto.Round;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MeritOrderTest {
    private static final String ROUND = "home:peak";

    @Test
    void callsTheCheaperOfTwoPledgesThatCompleteTheCap() {
        var scenario = new Rounds(Rules.NEWEST);

        scenario.submitFirm(100, 60, 70, 40, 40);

        assertThat(scenario.decideRound()).containsExactly(60L, 0L, 40L, 0L);
    }

    @Test
    void version4CallsTheDearerOne() {
        var scenario = new Rounds(Rules.VERSION_4);

        scenario.submitFirm(100, 60, 70, 40, 40);

        assertThat(scenario.decideRound()).containsExactly(60L, 0L, 0L, 40L);
    }

    @Test
    void callsTheCheapestOfManySmallPledges() {
        var scenario = new Rounds(Rules.NEWEST);

        scenario.submitFirm(100, 60, 70, 10, 10, 10, 10, 10, 10);

        assertThat(scenario.decideRound()).containsExactly(0L, 70L, 10L, 10L, 10L, 0L, 0L, 0L);
    }

    @Test
    void findsTheSharedPledgesThatFitTheirClaimAndTheMaximum() {
        var scenario = new Rounds(Rules.NEWEST);

        scenario.submitContested();

        assertThat(scenario.decideRound()).containsExactly(25L, 5L, 0L, 5L, 15L);
    }

    @Test
    void callsTheCheaperPledgeOfAContestedClaimIfTheCapExceedsTheTarget() {
        var scenario = new Rounds(Rules.NEWEST);
        scenario.putResources(110, "west:plant", "east:battery");
        scenario.openRound(ROUND, createRoundTerms(70).setCapKw(130));
        scenario.submitAccepted(ROUND, "cheap", createShared("east:battery", 50));
        scenario.submitAccepted(ROUND, "dear", createShared("east:battery", 60).setPricePerMwh(1));
        scenario.submitAccepted(ROUND, "small", createFirm("west:plant", 10).setPricePerMwh(2));
        scenario.submitAccepted(ROUND, "large", createFirm("west:plant", 60).setPricePerMwh(9));
        scenario.submitRival(30);

        assertThat(scenario.decideRound()).containsExactly(50L, 0L, 10L, 60L);
    }

    @Test
    void abortNamesTheRivalOfAConditionalPledge() {
        var scenario = new Rounds(Rules.NEWEST);
        scenario.putResources(100, "east:battery");
        scenario.openRound(ROUND, createRoundTerms(100));
        for (String name : List.of("first", "second")) {
            scenario.submitAccepted(
                    ROUND,
                    name,
                    createShared("east:battery", 50)
                            .setCondition(Condition.newBuilder().setTotalAtLeastKw(100)));
        }
        scenario.submitRival(50);

        scenario.decideRound();

        assertThat(scenario.getRound(ROUND).getAbortReason()).isEqualTo(ABORT_REASON_TARGET_NOT_MET);
        assertThat(scenario.getPledge("east:first").getReason()).isEqualTo("total_at_least_kw: 50 of 100 kW");
        assertThat(scenario.getPledge("east:second"))
                .returns(DISPOSITION_CAPACITY_TAKEN, Pledge::getDisposition)
                .returns(List.of("home:earlier"), Pledge::getTakenByList);
    }

    @Test
    void abortCountsTheLargestAttainableTotal() {
        var scenario = new Rounds(Rules.NEWEST);
        scenario.putResources(100, "east:battery");
        scenario.openRound(ROUND, createRoundTerms(70));
        scenario.submitAccepted(ROUND, "cheap", createShared("east:battery", 30));
        scenario.submitAccepted(ROUND, "large", createShared("east:battery", 45).setPricePerMwh(1));
        scenario.submitRival(50);

        scenario.decideRound();

        assertThat(scenario.getRound(ROUND).getShortfallKw()).isEqualTo(25);
    }

    /** 20 of the pledges have less than the target, and 21 more. No search can show that within its steps. */
    @Test
    void abortAtTheStepLimitSaysSoAndClaimsNoShortfall() {
        var scenario = new Rounds(Rules.NEWEST);
        scenario.putResources(10_000_000_000L, "east:plant");
        scenario.openRound(ROUND, createRoundTerms(2_050_000_000L).setMaxKw(2_050_000_000L));
        var random = new SplittableRandom(1);
        for (int index = 0; index < 40; index++) {
            scenario.submitAccepted(
                    ROUND, "firm-" + index, createFirm("east:plant", 100_000_000 + random.nextInt(1_000_000)));
        }

        scenario.decideRound();

        assertThat(List.of(
                        scenario.getRound(ROUND), scenario.getRound("east", ROUND), scenario.getRound("west", ROUND)))
                .allSatisfy(round -> assertThat(round)
                        .returns(ABORT_REASON_TARGET_NOT_MET, Round::getAbortReason)
                        .returns(true, Round::getSearchLimited)
                        .returns(0L, Round::getShortfallKw));
    }

    @Test
    void capExpiresNoRoundThatFinalizesWithoutIt() {
        assertThat(listDelaysThatExpireOnlyWithCap(Rules.NEWEST)).isEmpty();
    }

    @Test
    void capExpiresSuchRoundsInVersion4() {
        assertThat(listDelaysThatExpireOnlyWithCap(Rules.VERSION_4)).isNotEmpty();
    }

    /** Pairs of rounds need east, whose round trip is 300 ms, and have a pledge of the paused north. A probe from the deadline on takes longer. */
    private static List<Long> listDelaysThatExpireOnlyWithCap(Rules rules) {
        var scenario = new Rounds(rules);
        scenario.putResources(10_000, "east:plant", "north:plant");
        scenario.federation.delayLinks("east", 120);
        List<Long> delaysMillis =
                LongStream.range(0, 16).map(step -> 400 + 15 * step).boxed().toList();
        long deadlineMillis = DEADLINE + 60_000;
        for (long delayMillis : delaysMillis) {
            deadlineMillis += 3_000;
            scenario.federation.scheduleAction(deadlineMillis, () -> scenario.federation.delayLinks("east", 300));
            scenario.federation.scheduleAction(
                    deadlineMillis + 1_000, () -> scenario.federation.delayLinks("east", 120));
            for (long capKw : List.of(0L, 100L)) {
                String name = "round-" + delayMillis + "-" + capKw;
                scenario.openRound(
                        "home:" + name,
                        createRoundTerms(100)
                                .setCapKw(capKw)
                                .setDeadlineMillis(deadlineMillis)
                                .setDecideByMillis(deadlineMillis + delayMillis));
                scenario.federation.runFor(200);
                scenario.submitPledge("home:" + name, name, createFirm("east:plant", 100));
                scenario.submitPledge(
                        "home:" + name, name, createFirm("north:plant", 100).setPricePerMwh(5));
            }
        }
        scenario.federation.runFor(1_000);
        scenario.federation.pause("north", deadlineMillis + 5_000);
        scenario.federation.runUntil(deadlineMillis + 4_000);
        Predicate<String> isFinalized =
                name -> scenario.getRound("home:round-" + name).getStatus() == ROUND_STATUS_FINALIZED;
        assertThat(delaysMillis).anyMatch(delayMillis -> isFinalized.test(delayMillis + "-0"));
        return delaysMillis.stream()
                .filter(delayMillis -> isFinalized.test(delayMillis + "-0") && !isFinalized.test(delayMillis + "-100"))
                .toList();
    }

    /**
     * Version 4 finds a selection only with the pledge of a paused owner, so the round is undecided for many blocks, and
     * has cached results. Each block also runs on a machine that was loaded at the last checkpoint, with equal output.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicasAgreeWhicheverBlockActivatesVersion5(boolean restarts) {
        Set<List<Long>> results = new HashSet<>();
        boolean isActivatedBeforeDecision = true;
        for (long height = 2; isActivatedBeforeDecision; height++) {
            var scenario = new Rounds(Rules.VERSION_4);
            TestOrganization home = scenario.federation.getOrganization("home");
            home.upgradeHeights.put(Rules.VERSION_5, height);
            scenario.federation.disableCheckpointsUntil(restarts ? 0 : Long.MAX_VALUE);
            scenario.submitContested();
            scenario.putResources(50, "north:peaker");
            scenario.submitAccepted(
                    ROUND, "peaker", createFirm("north:peaker", 25).setPricePerMwh(-1));
            scenario.federation.pause("north", DEADLINE + 6_000);
            for (long timeMillis = DEADLINE; restarts && timeMillis < DEADLINE + 6_000; timeMillis += 700) {
                scenario.federation.scheduleAction(timeMillis, scenario.federation::storeCheckpoints);
            }

            results.add(scenario.decideRound());

            assertThat(scenario.getRound(ROUND))
                    .as("activation at height %d", height)
                    .returns(ROUND_STATUS_FINALIZED, Round::getStatus)
                    .returns(50L, Round::getCommittedKw);
            Event decision = home.listRoundEvents(ROUND).stream()
                    .filter(event -> event.getRound().hasDecided())
                    .findFirst()
                    .orElseThrow();
            isActivatedBeforeDecision = height <= decision.getHeight();
        }
        assertThat(results)
                .containsExactlyInAnyOrder(List.of(25L, 5L, 0L, 5L, 15L, 0L), List.of(25L, 0L, 0L, 0L, 0L, 25L));
    }

    private static final class Rounds extends Scenario {
        Rounds(Rules rules) {
            super(rules);
        }

        /** The prices ascend. */
        void submitFirm(long capKw, long... amountsKw) {
            putResources(1_000, "east:plant");
            openRound(ROUND, createRoundTerms(capKw).setCapKw(capKw));
            for (int index = 0; index < amountsKw.length; index++) {
                submitAccepted(
                        ROUND,
                        "firm-" + index,
                        createFirm("east:plant", amountsKw[index]).setPricePerMwh(index));
            }
        }

        /** Only the firm pledge and the shared ones of 5, 5 and 15 kW fit both the maximum and the battery. */
        void submitContested() {
            putResources(60, "west:plant", "east:battery");
            openRound(ROUND, createRoundTerms(50).setMaxKw(50));
            submitAccepted(ROUND, "firm", createFirm("west:plant", 25));
            long[] amountsKw = {5, 35, 5, 15};
            for (int index = 0; index < amountsKw.length; index++) {
                submitAccepted(
                        ROUND,
                        "shared-" + index,
                        createShared("east:battery", amountsKw[index]).setPricePerMwh(10 + index));
            }
            submitRival(15);
        }

        void submitRival(long kw) {
            openRound("home:earlier", createRoundTerms(kw).setDeadlineMillis(DEADLINE - 2_000));
            submitAccepted("home:earlier", "rival", createShared("east:battery", kw));
        }

        /** Version 4 can miss a selection that fits {@code max_kw}, which the history checker reports. */
        private boolean hasParkedInVersion4() {
            TestOrganization home = federation.getOrganization("home");
            return home.listRoundEvents(ROUND).stream()
                    .anyMatch(event -> event.getRound().hasParked()
                            && home.rulesByHeight.get(event.getHeight()) == Rules.VERSION_4);
        }

        /** Returns the committed kW of each pledge. */
        List<Long> decideRound() {
            federation.runUntil(DEADLINE + 10_000);
            assertThat(Promises.checkHistory(federation, UnaryOperator.identity())
                            .violations())
                    .filteredOn(violation ->
                            !(hasParkedInVersion4() && violation.toString().contains("parked although")))
                    .isEmpty();
            return getRound(ROUND).getPledgesList().stream()
                    .map(Pledge::getCommittedKw)
                    .toList();
        }
    }
}
