package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_ARGUMENT;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_CLOSING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.hash.RoundHashes;
import dev.troth.proto.ApiError;
import dev.troth.proto.Event;
import dev.troth.proto.GrantReport;
import dev.troth.proto.GrantReports;
import dev.troth.proto.Offer;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The home's rules that only version 4 has. */
@ParameterizedClass
@EnumSource(value = Rules.class, from = "VERSION_5")
class GrantClosingTest extends Scenario {
    private static final String ROUND = "home:peak";
    private static final long HEAL = DEADLINE + 60_000;

    GrantClosingTest(Rules rules) {
        super(rules);
    }

    @BeforeEach
    void createResources() {
        putResources(40, "home:plant", "east:plant", "west:plant");
    }

    @ParameterizedTest
    @ValueSource(longs = {200, 4_500, 5_040, 6_999})
    void refusesARoundThatLeavesOtherOrganizationsNoTime(long spanMillis) {
        ApiError refusal =
                getRefusal(federation.execute("home", OPERATOR, createOpen(ROUND, createShortTerms(spanMillis))));

        assertThat(refusal.getCode()).isEqualTo(ERROR_CODE_INVALID_ARGUMENT);
        assertThat(refusal.getMessage())
                .contains("must be " + Instant.ofEpochMilli(DEADLINE + 7_000) + " or later", "audience=[home]");
    }

    @ParameterizedTest
    @ValueSource(longs = {60, 500, 960})
    void countsAnUnneededSharedPledgeInTheShortestRound(long roundTripMillis) throws VerificationException {
        openRound(ROUND, createShortTerms(7_000));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40));
        submitAccepted(ROUND, "p", createShared("east:plant", 40));
        federation.delayLinks("east", roundTripMillis / 2 - 30);

        federation.runUntil(HEAL);

        assertThat(getPledge("east:p").getEffectIssued()).isTrue();
        Promises.checkAll(federation);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 200, 4_500})
    void finalizesAShortRoundOfTheHomeAlone(long spanMillis) {
        openRound(ROUND, createShortTerms(spanMillis).setTargetKw(20).addAudience("home"));
        submitAccepted(ROUND, "firm", createFirm("home:plant", 20));
        submitAccepted(ROUND, "shared", createShared("home:plant", 20));

        federation.runUntil(DEADLINE);

        assertThat(listEffects("home")).hasSize(2);
    }

    @Test
    void asksForGrantsIfTheHomeReturnsShortlyBeforeTheLimit() {
        openRound(ROUND, createShortTerms(20_000));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40));
        submitAccepted(ROUND, "p", createShared("east:plant", 40));
        federation.pause("home", DEADLINE + 14_000);

        federation.runUntil(HEAL);

        assertThat(getPledge("east:p").getEffectIssued()).isTrue();
    }

    @Test
    void releasesTheGrantsOfARoundWithoutConfirmationWhileANeededOwnerIsSilent() {
        openRound(ROUND, createRoundTerms(80).setConfirmFirmPledges(false));
        openRound("north:later", createRoundTerms(40).setDeadlineMillis(DEADLINE + 100));
        submitAccepted(ROUND, "p", createShared("east:plant", 40));
        submitAccepted(ROUND, "p", createShared("west:plant", 40));
        submitAccepted("north:later", "later", createShared("west:plant", 40));
        federation.pause("east", HEAL);

        federation.runUntil(DEADLINE + 2_900);
        assertThat(getRound(ROUND).getWaitingForList()).containsExactly("east");
        assertThat(getRound(ROUND).getHoldingKw()).isEqualTo(80);
        federation.runUntil(DEADLINE + 3_500);

        assertThat(getPledge("west:later").getEffectIssued()).isTrue();
    }

    @Test
    void recallsAGrantThatALaterRoundTookWhileTheRoundWasParked() throws VerificationException {
        putResources(40, "north:plant");
        openRound(ROUND, createRoundTerms(80));
        openRound(
                "home:later",
                createRoundTerms(80).setDeadlineMillis(DEADLINE + 1_000).setGraceMillis(120_000));
        submitAccepted(ROUND, "p", createShared("east:plant", 40));
        submitAccepted(ROUND, "p", createFirm("west:plant", 40));
        submitAccepted("home:later", "later", createShared("east:plant", 40));
        submitAccepted("home:later", "later", createFirm("north:plant", 40));
        federation.pause("west", DEADLINE + 5_000);
        federation.pause("north", HEAL);
        federation.runUntil(DEADLINE + 6_000);

        assertThat(getPledge("east:p").getEffectIssued()).isTrue();
        federation.runUntil(HEAL + 60_000);
        Promises.checkAll(federation);
    }

    @Test
    void selectsALargePledgeBehindManySmallSiblings() {
        putResources(1_000, "home:plant");
        openRound(ROUND, createRoundTerms(350));
        for (int index = 0; index < 30; index++) {
            submitAccepted(ROUND, "small" + index, createShared("home:plant", 10));
        }
        submitAccepted(ROUND, "large", createShared("home:plant", 395));
        putResources(400, "home:plant");

        federation.runUntil(DEADLINE);

        assertThat(getRound(ROUND).getCommittedKw()).isEqualTo(395);
    }

    /** No subset of the 40 even amounts meets the odd target, and they come first. */
    @Test
    void findsTheOnlySufficientPledge() {
        putResources(10_000, "home:plant");
        openRound(ROUND, createRoundTerms(401));
        for (int kw = 2; kw <= 80; kw += 2) {
            submitAccepted(ROUND, "p" + kw, createShared("home:plant", kw));
        }
        submitAccepted(ROUND, "sufficient", createShared("home:plant", 401));
        putResources(401, "home:plant");

        federation.runUntil(DEADLINE);

        assertThat(getRound(ROUND).getCommittedKw()).isEqualTo(401);
    }

    /** Every sum is 0 or 1 modulo 4, the target and the capacity are 3, and no bound shows that. */
    @Test
    void chargesALimitedSearchToItsBlock() {
        List<String> roundIds = List.of("home:first", "home:second");
        var random = new SplittableRandom(1);
        putResources(10_000_000_000L, "home:plant");
        for (String roundId : roundIds) {
            openRound(roundId, createRoundTerms(999_999_999));
            federation.executeCommands(
                    "home",
                    AGENT,
                    IntStream.range(0, 60)
                            .mapToObj(index -> createSubmit(
                                    roundId,
                                    Identifiers.getName(roundId) + index,
                                    createShared("home:plant", index == 0 ? 1 : 4 * random.nextLong(1, 15_000_000))))
                            .toList());
        }
        putResources(999_999_999, "home:plant");

        federation.runUntil(DEADLINE);

        List<Event> decisions = federation.getOrganization("home").events.stream()
                .filter(event -> event.getRound().hasDecided())
                .toList();
        assertThat(decisions)
                .hasSize(2)
                .allMatch(event -> event.getRound().getDecided().getSearchLimited());
        assertThat(decisions).extracting(Event::getHeight).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource({
        "east:plant, 1, 40, no shared pledge of the sender",
        "scripted:other, 1, 40, no shared pledge of the sender",
        "scripted:plant, 0, 40, sequence=0",
        "scripted:plant, 2, 40, sequence=2",
        "scripted:plant, 1, 41, keep_kw above granted_kw",
        "scripted:plant, 1, -1, negative amount"
    })
    void refusesAnInvalidReport(String resourceId, int sequence, long keepKw, String reason) {
        assumeFalse(usesPools());
        openRound(ROUND, createRoundTerms(80));
        submitAccepted(ROUND, "p", createShared("east:plant", 40));
        sendScripted(StreamMessage.newBuilder()
                .setTermsHash(RoundHashes.hashTerms(ROUND, getRound(ROUND).getTerms()))
                .setOffer(Offer.newBuilder()
                        .setName("p")
                        .setProduct("shed")
                        .setTerms(createShared("scripted:plant", 40))));
        federation.runUntil(DEADLINE + REPLY_MILLIS);

        sendScripted(StreamMessage.newBuilder()
                .setGrantReports(GrantReports.newBuilder()
                        .addReports(GrantReport.newBuilder()
                                .setResource(resourceId)
                                .setSequence(sequence)
                                .setGrantedKw(40)
                                .setKeepKw(keepKw))));

        assertThat(federation.getOrganization("home").listInvalidMessageReasons())
                .singleElement()
                .asString()
                .contains(reason);
        assertThat(getRound(ROUND).getStatus()).isEqualTo(ROUND_STATUS_CLOSING);
    }

    private void sendScripted(StreamMessage.Builder message) {
        federation.deliverScripted("home", message.setRoundName("peak").build().toByteString());
    }

    private static RoundTerms.Builder createShortTerms(long spanMillis) {
        return createRoundTerms(40)
                .setWindow(Window.newBuilder().setStartMillis(DEADLINE).setEndMillis(DEADLINE + spanMillis));
    }
}
