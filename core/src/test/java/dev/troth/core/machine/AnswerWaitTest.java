package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.Event;
import dev.troth.proto.RoundEvent;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every deadline is common. Three of four owners meet the target, and a's pledge requires d's. A one-way trip takes 30 ms. */
class AnswerWaitTest extends Scenario {
    private static final List<String> OWNER_IDS = List.of("a", "b", "c", "d");

    AnswerWaitTest() {
        super(Rules.NEWEST, TestFederation.BURST_LIMITS, "home", "a", "b", "c", "d");
    }

    @BeforeEach
    void openRounds() {
        federation.disableJitter();
        putResources(1_000, "a:plant", "b:plant", "c:plant", "d:plant");
        openRound("home:r", createRoundTerms(20));
        submitAccepted("home:r", "p", createFirm("a:plant", 10).setCondition(requirePledge("d:p")));
        for (String ownerId : OWNER_IDS.subList(1, OWNER_IDS.size())) {
            submitAccepted("home:r", "p", createFirm(ownerId + ":plant", 10));
        }
    }

    @AfterEach
    void checkPromises() throws VerificationException {
        federation.runUntil(DEADLINE + 30_000);
        Promises.checkAll(federation);
    }

    @Test
    void defersNoEffectForAnAnswerThatIsSlightlyLate() {
        pauseOwners(List.of("d"), 100);

        federation.runUntil(DEADLINE + 199);

        assertThat(getRound("home:r").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        assertThat(getRound("home:r").getDecidedAtMillis()).isGreaterThan(DEADLINE + 100);
        assertThat(listClosingKinds())
                .containsExactly(RoundEvent.KindCase.ATTEMPT_STARTED, RoundEvent.KindCase.DECIDED);
        assertThat(hasDeferredEffect()).isFalse();
    }

    @Test
    void waitsAtMost200MillisecondsForOneFailedOwner() {
        pauseOwners(List.of("d"), 10_000);

        federation.runUntil(DEADLINE + 200);

        assertThat(getRound("home:r").getDecidedAtMillis()).isEqualTo(DEADLINE + 200);
        assertThat(hasDeferredEffect()).isTrue();
    }

    @Test
    void doesNotWaitForAnOverdueOwner() {
        openRound("home:earlier", createRoundTerms(1).setDeadlineMillis(DEADLINE - 2_000));
        submitAccepted("home:earlier", "q", createFirm("d:plant", 10));
        federation.runUntil(DEADLINE - 4_000);
        federation.pause("d", DEADLINE + 10_000);

        federation.runUntil(DEADLINE);

        assertThat(getRound("home:r").getDecidedAtMillis()).isEqualTo(DEADLINE);
    }

    @Test
    void logsNothingWhileMostPeersAreStaleAndKeepsWaitingAfterARestart() {
        pauseOwners(OWNER_IDS, 3_500);

        federation.runUntil(DEADLINE + 2_000);
        federation.storeCheckpoints();
        federation.runUntil(DEADLINE + 3_500);
        assertThat(listClosingKinds()).isEmpty();

        federation.runUntil(DEADLINE + 3_700);
        assertThat(getRound("home:r").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        assertThat(listClosingKinds())
                .containsExactly(RoundEvent.KindCase.ATTEMPT_STARTED, RoundEvent.KindCase.DECIDED);
        assertThat(hasDeferredEffect()).isFalse();
    }

    @Test
    void startsItsAttemptAfterFiveSecondsAndFinalizesOnNoStaleAnswer() {
        pauseOwners(OWNER_IDS, 20_000);

        federation.runUntil(DEADLINE + 4_999);
        assertThat(listClosingKinds()).isEmpty();

        federation.runUntil(DEADLINE + 19_000);
        assertThat(listClosingKinds()).contains(RoundEvent.KindCase.PARKED).doesNotContain(RoundEvent.KindCase.DECIDED);
    }

    @Test
    void keepsWaitingWhileStaleAnswersArrive() {
        pauseOwners(OWNER_IDS, 3_000);
        federation.runUntil(DEADLINE + 3_040);
        OWNER_IDS.forEach(id -> federation.pause(id, DEADLINE + 7_000));

        federation.runUntil(DEADLINE + 7_000);
        assertThat(listClosingKinds()).isEmpty();

        federation.runUntil(DEADLINE + 7_200);
        assertThat(listClosingKinds())
                .containsExactly(RoundEvent.KindCase.ATTEMPT_STARTED, RoundEvent.KindCase.DECIDED);
    }

    @Test
    void decidesBehindAStallAsSoonAsTheAnswersArrive() {
        pauseOwners(OWNER_IDS, 400);
        federation.runUntil(DEADLINE + 1);
        runStallBlocks(600);

        assertThat(getRound("home:r").getDecidedAtMillis()).isEqualTo(DEADLINE + 430);
        assertThat(hasDeferredEffect()).isFalse();
    }

    @Test
    void endsNoWaitBehindAStall() {
        pauseOwners(List.of("a", "b", "c"), 50);
        federation.pause("d", DEADLINE + 700);
        federation.runUntil(DEADLINE + 1);
        federation.pause("b", DEADLINE + 60);
        federation.pause("c", DEADLINE + 550);
        runStallBlocks(600);

        assertThat(listClosingKinds()).isEmpty();
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("seeds", 12));
    }

    /** The promises are checked afterward. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void decidesContendedRoundsUnderRandomPausesAndStalls(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int index = 0; index < 4; index++) {
            openRound("home:s" + index, createRoundTerms(random.nextInt(300, 1_200)));
            for (String ownerId : OWNER_IDS) {
                submitAccepted(
                        "home:s" + index, "s" + index, createShared(ownerId + ":plant", random.nextInt(100, 500)));
            }
        }
        for (String ownerId : OWNER_IDS) {
            for (long startMillis = DEADLINE - random.nextInt(1_200); startMillis < DEADLINE + 3_000; ) {
                long endMillis = startMillis + random.nextInt(1_500);
                federation.scheduleAction(startMillis, () -> federation.pause(ownerId, endMillis));
                startMillis = endMillis + 1 + random.nextInt(1_500);
            }
        }
        federation.getOrganization("home").blockCustomizer = block -> block.setTimerWork(random.nextInt(1, 100))
                .setCommonDeadlineWork(random.nextInt(100))
                .setBehindStall(random.nextBoolean());
        federation.runUntil(DEADLINE + 3_000);
        // After grace, the oracle expects each block to evaluate every due round.
        federation.getOrganization("home").blockCustomizer = _ -> {};

        federation.runUntil(DEADLINE + 15_000);

        assertThat(federation.getOrganization("home").events)
                .filteredOn(event -> event.getRound().hasDecided())
                .hasSize(5);
    }

    /** The home's blocks are behind a stall until that offset, and come only with an input. */
    private void runStallBlocks(long endOffsetMillis) {
        TestOrganization home = federation.getOrganization("home");
        var previous = home.blockCustomizer;
        federation.delayTimers("home", DEADLINE + endOffsetMillis + 1);
        home.blockCustomizer = block -> block.setBehindStall(true).setCommonDeadlineWork(1_000);
        federation.runUntil(DEADLINE + endOffsetMillis);
        federation.executeCommands("home", Requests.ADMIN, List.of());
        home.blockCustomizer = previous;
    }

    @Test
    void probesEveryOwnerIfTheHomeMissedItsLastProbe() {
        federation.runUntil(DEADLINE - 500);
        federation.pause("home", DEADLINE + 300);

        federation.runUntil(DEADLINE + 360);

        assertThat(getRound("home:r").getDecidedAtMillis()).isEqualTo(DEADLINE + 360);
        assertThat(hasDeferredEffect()).isFalse();
    }

    @Test
    void leavesThreeQuartersOfTheTimeUntilDecideBy() {
        openRound("home:short", createRoundTerms(10).setDecideByMillis(DEADLINE + 400));
        submitAccepted("home:short", "q", createFirm("c:plant", 10));
        submitAccepted("home:short", "q", createFirm("d:plant", 10));
        pauseOwners(List.of("d"), 10_000);

        federation.runUntil(DEADLINE + 100);

        assertThat(getRound("home:short").getDecidedAtMillis()).isEqualTo(DEADLINE + 100);
    }

    @Test
    void abortsWithoutWaiting() {
        openRound("home:unmet", createRoundTerms(11));
        submitAccepted("home:unmet", "q", createFirm("d:plant", 10));
        pauseOwners(List.of("d"), 10_000);

        federation.runUntil(DEADLINE);

        assertThat(getRound("home:unmet").getStatus()).isEqualTo(ROUND_STATUS_ABORTED);
    }

    @Test
    void statesTheFreshnessOnceForEachBlockThatFinalizes() {
        openRound("home:same", createRoundTerms(10));
        openRound("home:later", createRoundTerms(10).setDeadlineMillis(DEADLINE + 2_000));
        submitAccepted("home:same", "q", createFirm("c:plant", 10));
        submitAccepted("home:later", "s", createFirm("c:plant", 10));

        federation.runUntil(DEADLINE + 2_000);

        TestOrganization home = federation.getOrganization("home");
        assertThat(home.sent.get("home"))
                .filteredOn(message -> message.getFreshnessCount() > 0)
                .hasSize(2);
        assertThat(home.events)
                .filteredOn(event -> event.getRound().hasDecided())
                .allMatch(event -> event.getRound().getFreshnessCount() == 0)
                .extracting(event -> home.listFreshness(event.getRound()).stream()
                        .map(peer -> peer.getOrganizationId())
                        .toList())
                .containsExactly(OWNER_IDS, List.of("c"), List.of("c"));
    }

    /** The owners miss the last probe before the deadline. */
    private void pauseOwners(List<String> ownerIds, long endOffsetMillis) {
        federation.runUntil(DEADLINE - 500);
        ownerIds.forEach(id -> federation.pause(id, DEADLINE + endOffsetMillis));
    }

    private boolean hasDeferredEffect() {
        return hasRoundEvent(
                "home:r",
                event -> event.getDecided().getDispositions().getDetailsList().stream()
                        .anyMatch(detail -> detail.getDeferred()));
    }

    private List<RoundEvent.KindCase> listClosingKinds() {
        return federation.getOrganization("home").listRoundEvents("home:r").stream()
                .filter(event -> event.getTimeMillis() >= DEADLINE)
                .map(Event::getRound)
                .filter(event -> !event.hasApplied() && !event.hasSettled())
                .map(RoundEvent::getKindCase)
                .toList();
    }
}
