package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.Window;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** East returns from an outage around the window's end, and has no fault afterwards. Its clock is ahead of the home's. */
@ParameterizedClass
@EnumSource(value = Rules.class, from = "VERSION_3")
class WindowEndTest extends Scenario {
    private static final String ROUND = "home:peak";
    private static final long END = DEADLINE + 20_000;
    private static final Window WINDOW =
            Window.newBuilder().setStartMillis(DEADLINE).setEndMillis(END).build();

    static LongStream streamReturnOffsets() {
        return LongStream.of(-8_000, -5_200, -5_100, -5_000, -3_000, -1_600, -1_000, -150, -100, 0, 1_000);
    }

    WindowEndTest(Rules rules) {
        super(rules);
    }

    @ParameterizedTest
    @MethodSource("streamReturnOffsets")
    void finalizedRoundHasEveryEffect(long returnOffsetMillis) throws VerificationException {
        closeRound(120, returnOffsetMillis);

        boolean isFinalized = getRound(ROUND).getStatus() == ROUND_STATUS_FINALIZED;
        assertThat(isFinalized || returnOffsetMillis > -5_200).isTrue();
        assertThat(hasRoundEvent(ROUND, event -> event.getDecided().getSummary().getDecidedAtMillis() == END))
                .as("expired at the window's end")
                .isEqualTo(!isFinalized);
        assertThat(getPledge("home:p").getEffectIssued()).isEqualTo(isFinalized);
        assertThat(getPledge("east:p").getEffectIssued()).isEqualTo(isFinalized);
    }

    @ParameterizedTest
    @MethodSource("streamReturnOffsets")
    void deferredEffectsThatRequireEachOtherAreIssuedTogether(long returnOffsetMillis) throws VerificationException {
        closeRound(40, returnOffsetMillis);

        boolean isIssued = getPledge("home:p").getEffectIssued();
        assertThat(isIssued || returnOffsetMillis > -5_200).isTrue();
        assertThat(getPledge("east:p").getEffectIssued()).isEqualTo(isIssued);
    }

    @Test
    void cappedRoundWaitsForASharedPledgeUntilDecideBy() throws VerificationException {
        putResources(80, "home:plant", "east:plant");
        openRound(ROUND, createRoundTerms(40).setCapKw(80).setDecideByMillis(DEADLINE + 2_000));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40));
        submitAccepted(ROUND, "p", createShared("east:plant", 40));
        federation.pause("east", DEADLINE + 1_500);
        federation.runUntil(END);

        assertThat(getRound(ROUND).getCommittedKw()).isEqualTo(80);
        Promises.checkAll(federation);
    }

    /** East's return lets the round finalize, and the other two answer only after that. */
    @ParameterizedTest
    @ValueSource(longs = {-8_000, -6_600, -6_400, -5_400, -5_200, -5_150, -5_100})
    void finalizesOnlyIfDeferredEffectsCanStillBeActivated(long returnOffsetMillis) throws VerificationException {
        putResources(80, "east:plant", "west:plant", "north:plant");
        openRound(ROUND, createRoundTerms(40).setWindow(WINDOW));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40));
        submitAccepted(ROUND, "p", createFirm("west:plant", 1).setCondition(requirePledge("north:p")));
        submitAccepted(ROUND, "p", createFirm("north:plant", 1).setCondition(requirePledge("west:p")));
        federation.delayLinks("north", 100);
        federation.pause("east", END + returnOffsetMillis);
        federation.runUntil(END + 60_000);

        boolean isFinalized = getRound(ROUND).getStatus() == ROUND_STATUS_FINALIZED;
        assertThat(isFinalized || returnOffsetMillis > -6_400).isTrue();
        assertThat(List.of("east:p", "west:p", "north:p"))
                .allMatch(id -> getPledge(id).getEffectIssued() == isFinalized);
        Promises.checkAll(federation);
    }

    /** The round precommits, because one of its pledges queues behind a round of north, which is down. */
    @ParameterizedTest
    @CsvSource({"-9000, true", "-6000, true", "-4000, false", "-1000, false", "-10, false", "1000, false", "6000, false"
    })
    void precommittedRoundHasAllEffectsOrNoneAfterAnOutageOfTheHome(long returnOffsetMillis, boolean isIssued)
            throws VerificationException {
        federation.getOrganization("east").clockOffsetMillis = 1_500;
        putResources(40, "home:plant", "east:plant", "west:plant");
        openRound("north:rival", createRoundTerms(40).setWindow(WINDOW).setDeadlineMillis(DEADLINE - 500));
        openRound(ROUND, createRoundTerms(80).setWindow(WINDOW).setPriorityWaitMillis(usesPools() ? 3_000 : 0));
        submitAccepted("north:rival", "rival", createShared("west:plant", 40));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40));
        submitAccepted(ROUND, "p", createShared("east:plant", 40));
        submitAccepted(ROUND, "p", createShared("west:plant", 40));
        federation.runUntil(DEADLINE - 460);
        federation.pause("north", END + 30_000);
        federation.runUntil(DEADLINE + 1_000);
        assertThat(hasRoundEvent(ROUND, RoundEvent::hasPrecommitted)).isEqualTo(!usesGrants());
        federation.pause("home", END + returnOffsetMillis);
        federation.runUntil(END + 7_000);

        assertThat(getRound(ROUND).getSettled()).isTrue();
        assertThat(List.of("home:p", "east:p")).allMatch(id -> getPledge(id).getEffectIssued() == isIssued);
        federation.runUntil(END + 60_000);
        Promises.checkAll(federation);
    }

    /** The round precommits, and its grace outlasts the window. Only west's unneeded pledge does not vote. */
    @ParameterizedTest
    @ValueSource(longs = {100, 600, 900, 1_200, 1_800, 2_500, 3_500})
    void precommittedRoundIssuesEveryEffectOverASlowLink(long roundTripMillis) throws VerificationException {
        Window window = WINDOW.toBuilder().setEndMillis(DEADLINE + 50_000).build();
        putResources(80, "home:plant", "east:plant", "west:plant");
        openRound("north:rival", createRoundTerms(80).setWindow(window).setDeadlineMillis(DEADLINE - 500));
        openRound(ROUND, createRoundTerms(100).setWindow(window).setGraceMillis(60_000));
        submitAccepted("north:rival", "rival", createShared("west:plant", 80));
        submitAccepted(ROUND, "unconditional", createShared("home:plant", 10));
        submitAccepted(ROUND, "p", createFirm("home:plant", 45).setCondition(requirePledge("east:p")));
        submitAccepted(ROUND, "p", createFirm("east:plant", 45).setCondition(requirePledge("home:p")));
        submitAccepted(ROUND, "p", createShared("west:plant", 1));
        federation.runUntil(DEADLINE - 460);
        federation.pause("north", DEADLINE + 80_000);
        federation.delayLinks("east", roundTripMillis / 2 - 30);
        federation.runUntil(DEADLINE + 120_000);

        assertThat(hasRoundEvent(ROUND, RoundEvent::hasPrecommitted)).isEqualTo(!usesGrants());
        assertThat(List.of("home:unconditional", "home:p", "east:p"))
                .allMatch(id -> getPledge(id).getEffectIssued());
        Promises.checkAll(federation);
    }

    @ParameterizedTest
    @CsvSource({"1200, 2600, true", "1200, 2600, false", "1100, 2300, true", "1800, 4000, true", "2500, 6000, false"})
    void cappedRoundFinalizesWithoutAnUnneededSlowParticipant(
            long roundTripMillis, long closingMillis, boolean hasDecideBy) throws VerificationException {
        putResources(80, "home:plant", "east:plant");
        var terms = createRoundTerms(40).setCapKw(40);
        long limitMillis = DEADLINE + closingMillis;
        openRound(
                ROUND,
                hasDecideBy
                        ? terms.setDecideByMillis(limitMillis)
                        : terms.setWindow(WINDOW.toBuilder().setEndMillis(limitMillis + 5_000)));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40).setPricePerMwh(10));
        submitAccepted(ROUND, "p", createFirm("east:plant", 1).setPricePerMwh(900));
        federation.delayLinks("east", roundTripMillis / 2 - 30);
        federation.runUntil(END);

        assertThat(getRound(ROUND).getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        Promises.checkAll(federation);
    }

    /** No other pledge rests on west's firm pledge. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void issuesEveryEffectOverASlowLinkWhileAnUnneededOrganizationIsAwaited(boolean hasUnneededPledge)
            throws VerificationException {
        Window window = WINDOW.toBuilder().setEndMillis(DEADLINE + 50_000).build();
        putResources(80, "home:plant", "east:plant", "west:plant", "north:plant");
        openRound("north:rival", createRoundTerms(80).setWindow(window).setDeadlineMillis(DEADLINE - 500));
        openRound(ROUND, createRoundTerms(100).setWindow(window).setGraceMillis(60_000));
        submitAccepted("north:rival", "rival", createShared("west:plant", 80));
        submitAccepted(ROUND, "unconditional", createShared("home:plant", 10));
        submitAccepted(ROUND, "p", createFirm("home:plant", 45).setCondition(requirePledge("east:p")));
        submitAccepted(ROUND, "p", createFirm("east:plant", 45).setCondition(requirePledge("home:p")));
        submitAccepted(ROUND, "p", createShared("west:plant", 1));
        if (hasUnneededPledge) {
            putResources(1, "west:other");
            submitAccepted(ROUND, "unneeded", createFirm("west:other", 1));
        }
        federation.runUntil(DEADLINE - 460);
        federation.pause("north", DEADLINE + 80_000);
        federation.delayLinks("east", 1_220);
        federation.runUntil(DEADLINE + 15_000);
        federation.pause("west", DEADLINE + 80_000);
        federation.runUntil(DEADLINE + 120_000);

        assertThat(getRound(ROUND).getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        assertThat(List.of("home:unconditional", "home:p", "east:p"))
                .map(id -> getPledge(id).getEffectIssued())
                .containsOnly(true);
        Promises.checkAll(federation);
    }

    @Test
    void activatesAnEffectWithoutAnAnswerOfItsOwner() throws VerificationException {
        putResources(80, "home:plant", "east:plant", "west:plant");
        openRound(ROUND, createRoundTerms(40).setWindow(WINDOW));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40).setCondition(requirePledge("west:p")));
        submitAccepted(ROUND, "p", createFirm("west:plant", 40));
        federation.pause("west", DEADLINE + 2_000);
        federation.pause("east", DEADLINE + 10_000);
        federation.runUntil(DEADLINE + 1_900);
        assertThat(hasRoundEvent(ROUND, RoundEvent::hasActivated)).isFalse();

        federation.runUntil(DEADLINE + 3_000);

        assertThat(hasRoundEvent(ROUND, RoundEvent::hasActivated)).isTrue();
        federation.runUntil(END);
        assertThat(getPledge("east:p").getEffectIssued()).isTrue();
        Promises.checkAll(federation);
    }

    private void closeRound(long targetKw, long returnOffsetMillis) throws VerificationException {
        federation.getOrganization("east").clockOffsetMillis = 1_500;
        putResources(80, "home:plant", "east:plant");
        openRound(ROUND, createRoundTerms(targetKw).setWindow(WINDOW));
        submitAccepted(ROUND, "unconditional", createFirm("home:plant", 40));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40).setCondition(requirePledge("east:p")));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40).setCondition(requirePledge("home:p")));
        federation.pause("east", END + returnOffsetMillis);
        federation.runUntil(END + 60_000);
        Promises.checkAll(federation);
    }
}
