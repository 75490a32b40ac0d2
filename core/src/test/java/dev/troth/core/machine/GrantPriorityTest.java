package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createCancel;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.AbortReason.ABORT_REASON_EXPIRED;
import static dev.troth.proto.AbortReason.ABORT_REASON_TARGET_NOT_MET;
import static dev.troth.proto.Disposition.DISPOSITION_CAPACITY_TAKEN;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_UNCONFIRMED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.ApiError;
import dev.troth.proto.Condition;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.RoundTerms;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which round gets a contended resource, and what the others are told. */
@ParameterizedClass
@EnumSource(value = Rules.class, from = "VERSION_5")
class GrantPriorityTest extends Scenario {
    private static final String BATTERY = "east:battery";

    GrantPriorityTest(Rules rules) {
        super(rules);
    }

    @Test
    void acceptsTheRetryOfAFirmPledgeThatOnlyEarlyGrantsExcluded() {
        putResources(100, BATTERY);
        List<String> roundIds =
                IntStream.range(0, 260).mapToObj(index -> "home:r" + index).toList();
        federation.executeCommands(
                "home",
                OPERATOR,
                roundIds.stream()
                        .map(id -> createOpen(id, createRoundTerms(50)))
                        .toList());
        federation.runFor(REPLY_MILLIS);
        for (int index = 0; index < 2; index++) {
            // A pool holds only what its rounds select, so their conditions must hold.
            submitAccepted(
                    roundIds.get(index),
                    "p" + index,
                    createShared(BATTERY, 50)
                            .setCondition(Condition.newBuilder().setTotalAtLeastKw(usesPools() ? 50 : 500)));
        }
        openRound("home:later", createRoundTerms(50).setDeadlineMillis(DEADLINE + 10_000));
        federation.runUntil(DEADLINE - 400);

        ApiError refusal = getRefusal(submitPledge("home:later", "firm", createFirm(BATTERY, 50)));
        if (usesPools()) {
            federation.execute("home", OPERATOR, createCancel(roundIds.getFirst()));
        }
        federation.runUntil(DEADLINE + 5_000);

        assertThat(refusal.getRetryable()).isTrue();
        assertThat(refusal.getMessage()).contains("the grants of undecided rounds leave 0 kW");
        submitAccepted("home:later", "firm", createFirm(BATTERY, 50));
    }

    @Test
    void commitsAPledgeWhoseRivalIsCancelledWithinGrace() {
        putResources(400, BATTERY, "east:pump", "east:plant", "west:factory");
        openRound("home:blocked", createRoundTerms(800).setGraceMillis(30_000));
        openRound(
                "home:rival",
                setPriorityWait(createRoundTerms(400), 30_000)
                        .setGraceMillis(30_000)
                        .setDeadlineMillis(DEADLINE + 1_000));
        openRound(
                "home:later",
                setPriorityWait(createRoundTerms(400), 30_000)
                        .setGraceMillis(30_000)
                        .setDeadlineMillis(DEADLINE + 2_000));
        submitAccepted("home:blocked", "factory", createFirm("west:factory", 400));
        submitAccepted("home:blocked", "blocked-pump", createShared("east:pump", 400));
        submitAccepted("home:rival", "rival-pump", createShared("east:pump", 400));
        submitAccepted("home:rival", "rival-battery", createShared(BATTERY, 400));
        submitAccepted("home:later", "later-battery", createShared(BATTERY, 400));
        submitAccepted("home:later", "plant", createFirm("east:plant", 400));
        federation.pause("west", DEADLINE + 6_000);
        federation.runUntil(DEADLINE + 5_000);

        federation.execute("home", OPERATOR, createCancel("home:rival"));
        federation.runUntil(DEADLINE + 10_000);

        assertThat(getPledge("east:later-battery").getDisposition()).isEqualTo(DISPOSITION_COMMITTED);
    }

    @Test
    void finalizesAChainBehindTheRivalOfAStalledRoundBeforeDecideBy() {
        List<String> roundIds =
                openChain(20, /* alternatesHomes= */ false, createRoundTerms(10).setDecideByMillis(DEADLINE + 1_000));
        openRivalOfAStalledRound();

        federation.runUntil(DEADLINE + 1_000);

        assertThat(roundIds).allMatch(id -> getRound(id).getStatus() == ROUND_STATUS_FINALIZED);
        // With pools, the rival finalizes after its priority wait.
        assertThat(getPledge("east:a0").getDisposition())
                .isEqualTo(usesPools() ? DISPOSITION_CAPACITY_TAKEN : DISPOSITION_UNCONFIRMED);
    }

    /** The first round of the chain parks. If it kept its priority for r1, the last one would wait behind the second and third. */
    @Test
    void finalizesTheOnlyRoundOfAChainThatHasDecideByBehindAParkedRound() {
        openChain(3, /* alternatesHomes= */ false, createRoundTerms(20));
        openRound("home:d", createRoundTerms(10).setDecideByMillis(DEADLINE + 1_000));
        submitAccepted("home:d", "last", createShared("east:r3", 10));
        openRivalOfAStalledRound();

        federation.runUntil(DEADLINE + 1_000);

        assertThat(getRound("home:d").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
    }

    @Test
    void commitsAPledgeWhoseStalledRivalIsCancelledAfterTheCutoffButWithinGrace() {
        assumeFalse(usesPools());
        putResources(10, BATTERY, "east:plant", "west:factory");
        openRound("home:a-stalled", createRoundTerms(20).setGraceMillis(30_000));
        openRound("home:later", createRoundTerms(10).setDecideByMillis(DEADLINE + 4_000));
        submitAccepted("home:a-stalled", "factory", createFirm("west:factory", 10));
        submitAccepted("home:a-stalled", "stalled", createShared(BATTERY, 10));
        submitAccepted("home:later", "later-battery", createShared(BATTERY, 10));
        submitAccepted("home:later", "plant", createFirm("east:plant", 10));
        federation.pause("west", DEADLINE + 6_000);
        federation.runUntil(DEADLINE + 2_500);

        federation.execute("home", OPERATOR, createCancel("home:a-stalled"));
        federation.runUntil(DEADLINE + 4_000);

        assertThat(getPledge("east:later-battery").getDisposition()).isEqualTo(DISPOSITION_COMMITTED);
    }

    /** Round c needs what round b intends to commit, and must not keep the resource of round d while b waits. */
    @Test
    void finalizesARoundThatIsThreeLinksBehindAStalledRoundBeforeDecideBy() {
        putResources(10, "east:r1", "east:r2", "east:r3", "west:factory");
        openRound("home:a", createRoundTerms(20));
        openRound("home:b", createRoundTerms(10));
        openRound("home:c", createRoundTerms(20));
        openRound("home:d", createRoundTerms(10).setDecideByMillis(DEADLINE + 1_000));
        submitAccepted("home:a", "factory", createFirm("west:factory", 10));
        submitAccepted("home:a", "a1", createShared("east:r1", 10));
        submitAccepted("home:b", "b1", createShared("east:r1", 10));
        submitAccepted("home:b", "b2", createShared("east:r2", 10));
        submitAccepted("home:c", "c2", createShared("east:r2", 10));
        submitAccepted("home:c", "c3", createShared("east:r3", 10));
        submitAccepted("home:d", "d3", createShared("east:r3", 10));
        federation.pause("west", DEADLINE + 6_000);

        federation.runUntil(DEADLINE + 1_000);

        assertThat(getRound("home:d").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
    }

    @Test
    void finalizesTheEarlierRoundOfAChainAfterACancellation() {
        List<String> roundIds = cancelThirdRoundOfChain(setPriorityWait(createRoundTerms(20), 3_000));

        // With pools, one block decides a home's whole chain, so the cancellation is too late.
        assertThat(IntStream.range(0, 7)
                        .filter(index -> getRound(roundIds.get(index)).getStatus() == ROUND_STATUS_FINALIZED))
                .isEqualTo(usesPools() ? List.of(0, 2, 4, 6) : List.of(0, 3, 5));
    }

    /** Expected failure: round 3 precedes round 4, and should have the resource that they share. */
    @Test
    @Tag("known-issue")
    void finalizesTheLaterRoundAfterAWrongPredictionIfTheChainCouldReachDecideBy() {
        assumeFalse(usesPools());
        List<String> roundIds = cancelThirdRoundOfChain(createRoundTerms(20).setDecideByMillis(DEADLINE + 2_000));

        assertThat(getRound(roundIds.get(3)).getStatus()).isEqualTo(ROUND_STATUS_ABORTED);
        assertThat(getRound(roundIds.get(4)).getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
    }

    @Test
    void finalizesEverySecondRoundOfAChainOfAlternatingHomes() {
        List<String> roundIds =
                openChain(40, /* alternatesHomes= */ true, setPriorityWait(createRoundTerms(20), 3_000));

        federation.runUntil(DEADLINE + 60_000);

        assertThat(roundIds)
                .extracting(id -> getRound(id).getStatus())
                .isEqualTo(IntStream.range(0, 40)
                        .mapToObj(index -> index % 2 == 0 ? ROUND_STATUS_FINALIZED : ROUND_STATUS_ABORTED)
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 20})
    void finalizesEverySecondRoundOfAChainThatWouldOutlastGrace(long capKw) {
        assertThat(listFinalizedIndexesOfLongChain(
                        /* alternatesHomes= */ false, createRoundTerms(20).setCapKw(capKw)))
                .isEqualTo(IntStream.range(0, 30).mapToObj(index -> 2 * index).toList());
    }

    /** Expected failure: no home can predict the chain, so requests time out, and later rounds precede the parked ones. */
    @Test
    @Tag("known-issue")
    void finalizesLaterRoundsOfAChainOfAlternatingHomesThatOutlastsGrace() {
        assumeFalse(usesPools());
        assertThat(listFinalizedIndexesOfLongChain(/* alternatesHomes= */ true, createRoundTerms(20)))
                .anyMatch(index -> index % 2 == 1);
    }

    /** The home owns every third resource, and requests it later than the others, so the requests time out at different times. */
    private List<Integer> listFinalizedIndexesOfLongChain(boolean alternatesHomes, RoundTerms.Builder terms) {
        List<String> resourceIds = IntStream.rangeClosed(0, 60)
                .mapToObj(index -> (index % 3 == 0 ? "home:r" : "east:r") + index)
                .toList();
        resourceIds.forEach(id -> putResources(10, id));
        List<String> roundIds = listChainRoundIds(60, alternatesHomes);
        for (int index = 0; index < 60; index++) {
            terms.setGraceMillis(1_000).setDeadlineMillis(DEADLINE + (alternatesHomes ? index : 0));
            federation.openRound(roundIds.get(index), terms);
        }
        federation.runFor(REPLY_MILLIS);
        for (int index = 0; index < 60; index++) {
            submitPledge(roundIds.get(index), "a" + index, createShared(resourceIds.get(index), 10));
            submitPledge(roundIds.get(index), "b" + index, createShared(resourceIds.get(index + 1), 10));
        }
        federation.runUntil(DEADLINE + 60_000);
        return IntStream.range(0, 60)
                .filter(index -> getRound(roundIds.get(index)).getStatus() == ROUND_STATUS_FINALIZED)
                .boxed()
                .toList();
    }

    @Test
    void stopsAwaitingTheRequestOfAnUnreachableHome() {
        List<String> roundIds = openChain(2, /* alternatesHomes= */ true, createRoundTerms(20));
        federation.pause("home", DEADLINE + 60_000);

        federation.runUntil(DEADLINE + 500);

        assertThat(getRound(roundIds.getLast()).getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
    }

    @Test
    void awaitsNoRequestOfAnUnreachableHomeIfALaterRoundCouldExpire() {
        putResources(10, BATTERY);
        openRound("home:earlier", createRoundTerms(10));
        openRound("north:later", createRoundTerms(10).setDecideByMillis(DEADLINE + 200));
        submitAccepted("home:earlier", "earlier", createShared(BATTERY, 10));
        submitAccepted("north:later", "later", createShared(BATTERY, 10));
        federation.pause("home", DEADLINE + 60_000);

        federation.runUntil(DEADLINE + 1_000);

        assertThat(getRound("north:later").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
    }

    @Test
    void finalizesWithoutTheIntendedGrantOfAnUnreachableLaterRoundBeforeDecideBy() throws VerificationException {
        assumeFalse(usesPools());
        putResources(10, BATTERY, "east:plant", "east:pump", "west:factory");
        openRound("home:earlier", createRoundTerms(10).setDecideByMillis(DEADLINE + 2_500));
        openRound("north:later", createRoundTerms(10));
        submitAccepted("home:earlier", "plant", createFirm("east:plant", 10));
        submitAccepted("home:earlier", "earlier", createShared(BATTERY, 10));
        submitAccepted("north:later", "later-battery", createShared(BATTERY, 10));
        submitAccepted("north:later", "later-pump", createShared("east:pump", 10));
        openRound("east:stalled", createRoundTerms(20));
        submitAccepted("east:stalled", "factory", createFirm("west:factory", 10));
        submitAccepted("east:stalled", "stalled", createShared("east:pump", 10));
        federation.pause("west", DEADLINE + 60_000);
        federation.pause("home", DEADLINE + 700);
        federation.runUntil(DEADLINE + 600);
        assertThat(hasRoundEvent(
                        "north:later",
                        event -> event.getGrantsRequested().getRequestsList().stream()
                                .anyMatch(request -> request.getIntendedKw() == 10)))
                .isTrue();

        federation.pause("north", DEADLINE + 60_000);
        federation.runUntil(DEADLINE + 3_000);

        assertThat(getRound("home:earlier").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        assertThat(getPledge("east:earlier").getDisposition()).isEqualTo(DISPOSITION_UNCONFIRMED);
        federation.runUntil(DEADLINE + 80_000);
        Promises.checkAll(federation);
    }

    /** The earlier round would hold the battery for all of its grace, while it waits for the factory. */
    @ParameterizedTest
    @CsvSource({"4900, ROUND_STATUS_FINALIZED", "5000, ROUND_STATUS_ABORTED"})
    void awaitsAnEarlierRequestOnlyIfTheLaterRoundCanOutlastItsGrace(long decideByMillis, RoundStatus expectedStatus) {
        assumeFalse(usesPools());
        putResources(10, BATTERY, "west:factory");
        openRound("home:earlier", createRoundTerms(20));
        openRound("north:later", createRoundTerms(10).setDecideByMillis(DEADLINE + decideByMillis));
        submitAccepted("home:earlier", "factory", createFirm("west:factory", 10));
        submitAccepted("home:earlier", "earlier", createShared(BATTERY, 10));
        submitAccepted("north:later", "later", createShared(BATTERY, 10));
        federation.pause("home", DEADLINE + 100);
        federation.pause("west", DEADLINE + 2_000);

        federation.runUntil(DEADLINE + 4_000);

        assertThat(getRound("north:later").getStatus()).isEqualTo(expectedStatus);
    }

    /** The rival intends to commit east:r0, and waits for a resource of a round whose other owner is paused. */
    private void openRivalOfAStalledRound() {
        openRound("home:a-stalled", createRoundTerms(20));
        putResources(10, "west:factory");
        submitAccepted("home:a-stalled", "factory", createFirm("west:factory", 10));
        putResources(10, "east:pump");
        submitAccepted("home:a-stalled", "stalled", createShared("east:pump", 10));
        openRound("home:b-rival", createRoundTerms(10));
        submitAccepted("home:b-rival", "rival-pump", createShared("east:pump", 10));
        submitAccepted("home:b-rival", "rival", createShared("east:r0", 10));
        federation.pause("west", DEADLINE + 6_000);
    }

    /** The round with {@code decide_by} waits in another window, or precedes both rivals, so neither can delay it. */
    @ParameterizedTest
    @CsvSource({"30, 31, -400", "30, 31, 1", "1, 3, -400"})
    void awaitsAnEarlierRequestBesideAShortDecideByThatItCannotDelay(
            long startHour, long endHour, long deadlineOffsetMillis) throws VerificationException {
        putResources(10, BATTERY, "west:factory");
        openRound("home:earlier", createRoundTerms(10));
        openRound("north:later", createRoundTerms(10));
        openRound(
                "east:stalled",
                createRoundTerms(20)
                        .setWindow(createWindow(endHour - 1, endHour))
                        .setDeadlineMillis(DEADLINE - 500));
        openRound(
                "east:waiting",
                createRoundTerms(10)
                        .setWindow(createWindow(startHour, endHour))
                        .setDeadlineMillis(DEADLINE + deadlineOffsetMillis)
                        .setDecideByMillis(DEADLINE + 4_000));
        submitAccepted("home:earlier", "earlier", createShared(BATTERY, 10));
        submitAccepted("north:later", "later", createShared(BATTERY, 10));
        submitAccepted("east:stalled", "stalled", createShared(BATTERY, 10));
        submitAccepted("east:stalled", "factory", createFirm("west:factory", 10));
        submitAccepted("east:waiting", "waiting", createShared(BATTERY, 10));
        federation.pause("home", DEADLINE + 100);
        federation.pause("west", DEADLINE + 2_000);

        federation.runUntil(DEADLINE + 10_000);

        Promises.checkAll(federation);
        assertThat(getRound("home:earlier").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        assertThat(getRound("north:later").getStatus()).isEqualTo(ROUND_STATUS_ABORTED);
    }

    /** The last round does not overlap the first, but waits behind one that overlaps both. */
    @Test
    void awaitsNoRequestThatCouldExpireARoundTransitively() throws VerificationException {
        putResources(10, BATTERY);
        openRound("home:a", createRoundTerms(10));
        openRound("north:b", createRoundTerms(10).setWindow(createWindow(1, 3)));
        openRound("north:c", createRoundTerms(10).setWindow(createWindow(2, 3)).setDecideByMillis(DEADLINE + 200));
        submitAccepted("home:a", "a", createShared(BATTERY, 10));
        submitAccepted("north:b", "b", createShared(BATTERY, 10));
        submitAccepted("north:c", "c", createShared(BATTERY, 10));
        federation.pause("home", DEADLINE + 1_000);

        federation.runUntil(DEADLINE + 10_000);

        // With pools, round b takes the battery only after its priority wait, and until then justifies no abort.
        assertThat(getRound("north:b").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        assertThat(getRound("north:c").getAbortReason())
                .isEqualTo(usesPools() ? ABORT_REASON_EXPIRED : ABORT_REASON_TARGET_NOT_MET);
        Promises.checkAll(federation);
    }

    /** Before pooled grants, {@code grace} is the wait for a rival. */
    private RoundTerms.Builder setPriorityWait(RoundTerms.Builder terms, long graceMillis) {
        return terms.setPriorityWaitMillis(usesPools() ? graceMillis : 0);
    }

    private List<String> cancelThirdRoundOfChain(RoundTerms.Builder terms) {
        List<String> roundIds = openChain(7, /* alternatesHomes= */ false, terms);
        while (federation.getTimeMillis() < DEADLINE + 1_000
                && !hasRoundEvent(roundIds.getFirst(), RoundEvent::hasDecided)) {
            federation.runUntil(Math.max(DEADLINE, federation.getTimeMillis() + 1));
        }
        federation.execute("home", OPERATOR, createCancel(roundIds.get(2)));
        federation.runUntil(DEADLINE + 60_000);
        return roundIds;
    }

    /** Each round has two resources of 10 kW, and shares one with either neighbor. The priorities follow the indexes. */
    private List<String> openChain(int roundCount, boolean alternatesHomes, RoundTerms.Builder terms) {
        List<String> roundIds = listChainRoundIds(roundCount, alternatesHomes);
        IntStream.rangeClosed(0, roundCount).forEach(index -> putResources(10, "east:r" + index));
        for (int index = 0; index < roundCount; index++) {
            String roundId = roundIds.get(index);
            openRound(roundId, terms.setDeadlineMillis(DEADLINE + (alternatesHomes ? index : 0)));
            submitPledge(roundId, "a" + index, createShared("east:r" + index, 10));
            submitPledge(roundId, "b" + index, createShared("east:r" + (index + 1), 10));
        }
        return roundIds;
    }

    private static List<String> listChainRoundIds(int roundCount, boolean alternatesHomes) {
        return IntStream.range(0, roundCount)
                .mapToObj(index -> (alternatesHomes && index % 2 == 1 ? "north:c" : "home:c") + (100 + index))
                .toList();
    }
}
