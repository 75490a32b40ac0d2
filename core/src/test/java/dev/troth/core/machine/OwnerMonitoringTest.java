package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRetire;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.core.machine.Requests.createWindowAtOffsets;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.WarningReason.WARNING_REASON_CLEARED;
import static dev.troth.proto.WarningReason.WARNING_REASON_CONDITION_AT_RISK;
import static dev.troth.proto.WarningReason.WARNING_REASON_TARGET_AT_RISK;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.troth.core.rules.Rules;
import dev.troth.core.state.Table;
import dev.troth.core.store.EncodedRow;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.Event;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.StreamMessage;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OwnerMonitoringTest extends AcknowledgedRoundScenario {
    OwnerMonitoringTest() {
        super(Rules.NEWEST);
    }

    @ParameterizedTest
    @ValueSource(longs = {-500_000, -13_000, 100, 1_800_000})
    void warnsWhileAnOwnerIsCutOff(long offsetMillis) throws VerificationException {
        finalizeAndAcknowledge(createRoundTerms(800));
        federation.runUntil(WINDOW_START + offsetMillis);

        federation.isolate("east", federation.getTimeMillis() + 60_000);
        federation.runFor(DETECTION_MILLIS);

        assertThat(listReasons("west")).containsExactly(WARNING_REASON_CONDITION_AT_RISK);
        assertThat(listReasons("home")).containsExactly(WARNING_REASON_TARGET_AT_RISK);
        assertThat(getRound(ROUND_ID).getAssuredKw()).isEqualTo(200);
        assertThat(getRound(ROUND_ID).getUnconfirmedOrganizationsList()).containsExactly("east");

        federation.runFor(51_000);

        assertThat(listReasons("west")).containsExactly(WARNING_REASON_CONDITION_AT_RISK, WARNING_REASON_CLEARED);
        assertThat(listReasons("east")).endsWith(WARNING_REASON_CLEARED);
        assertThat(getRound(ROUND_ID).getAssuredKw()).isEqualTo(800);
        assertThat(federation.getOrganizations()).allMatch(organization -> organization.notices.isEmpty());
        Promises.checkAll(federation);
    }

    @Test
    void readsTheRoundsOfAnOverdueOwnerBeforeItIsUnreachable() {
        finalizeAndAcknowledge(createRoundTerms(800));
        TestOrganization home = federation.getOrganization("home");
        long probeMillis = (WINDOW_START / 8_000 + 4) * 8_000;
        federation.runUntil(probeMillis - 100);
        home.heapBudgetBytes = 1L << 30;
        federation.isolate("east", probeMillis + 60_000);
        federation.runUntil(probeMillis + 2_000);
        // Only a block starts the reads. An organization with many rounds makes dozens a second.
        federation.execute("home", AGENT, createResponse("home:unknown", EFFECT_RESPONSE_DECLINED));
        assertThat(listChanges()).isEmpty();

        // The home warns only if it has read this row already.
        EncodedRow deletion = Table.ARCHIVED_ROUND.encodeDeletion(ROUND_ID);
        assertThat(home.store.get(deletion.key())).isNotNull();
        home.store.write(List.of(deletion));
        federation.runFor(2_000);

        assertThat(listReasons("west")).containsExactly(WARNING_REASON_CONDITION_AT_RISK);
    }

    @Test
    void neverClearsTheWarningOfAnOwnerThatDeclinedMeanwhile() throws VerificationException {
        cutOffEastInTheWindow();
        federation.execute("east", AGENT, createResponse("east:p", EFFECT_RESPONSE_DECLINED));

        federation.runFor(60_000);

        assertThat(listReasons("west")).containsExactly(WARNING_REASON_CONDITION_AT_RISK);
        assertThat(getPledge("west:p").getConditionLost()).isTrue();
        Promises.checkAll(federation);
    }

    @ParameterizedTest
    @ValueSource(strings = {"home", "east"})
    void warnsNobodyOfAFailoverAtAnyPhaseOfTheProbes(String organizationId) {
        finalizeAndAcknowledge(createRoundTerms(800));
        for (int index = 0; index < 40; index++) {
            // Probes are due at multiples of 8 s. The first failovers begin while one is in flight.
            long probeMillis = (WINDOW_START / 8_000 + 2L * index + 2) * 8_000;
            federation.runUntil(probeMillis + (index < 10 ? 10L * index - 20 : 200L * index));
            federation.pause(organizationId, federation.getTimeMillis() + 2_900);
            federation.getOrganization(organizationId).leaderTerm++;
        }
        federation.runFor(20_000);

        assertThat(listChanges()).isEmpty();
        assertThat(federation.getOrganizations()).allMatch(organization -> organization.warnings.isEmpty());
    }

    @Test
    void doesNotCountAnOutageOfTheHomeAgainstItsOwners() throws VerificationException {
        finalizeAndAcknowledge(createRoundTerms(800));
        federation.runUntil((WINDOW_START / 8_000 + 2) * 8_000 + 10);

        federation.pause("home", federation.getTimeMillis() + 60_000);
        federation.runFor(90_000);

        assertThat(listChanges()).isEmpty();
        Promises.checkAll(federation);
    }

    @Test
    void sendsNothingWhileTheTargetAndTheOtherConditionsAreAssured() throws VerificationException {
        finalizeAndAcknowledge(createRoundTerms(600));
        federation.runUntil(WINDOW_START);

        federation.isolate("west", WINDOW_START + 60_000);
        federation.runFor(DETECTION_MILLIS);

        assertThat(getRound(ROUND_ID).getAssuredKw()).isEqualTo(600);
        assertThat(hasRoundEvent(ROUND_ID, RoundEvent::hasWarningSent)).isFalse();
        federation.execute("home", AGENT, createResponse("home:p", EFFECT_RESPONSE_DECLINED));
        federation.runFor(1_000);
        assertThat(listReasons("east")).containsExactly(WARNING_REASON_TARGET_AT_RISK);
        federation.runFor(60_000);
        Promises.checkAll(federation);
    }

    @Test
    void probesFromTenMinutesBeforeTheStartUntilTheEnd() {
        finalizeAndAcknowledge(createRoundTerms(800).setWindow(createWindow(24, 25)));

        Promises.checkTimersEnd(federation);

        assertThat(federation.getOrganization("home").sent.get("east"))
                .filteredOn(StreamMessage::hasProbe)
                .extracting(message -> message.getProbe().getTimeMillis())
                .filteredOn(timeMillis -> timeMillis > DEADLINE + 1_000)
                .hasSizeBetween(525, 526)
                .allMatch(timeMillis -> timeMillis >= START + 24 * HOUR - 600_000 && timeMillis < START + 25 * HOUR);
        assertThat(federation.getOrganization("home").getChargedWarningBytes()).isZero();
    }

    @Test
    void warnsOnceIfEveryRoundTripExceedsTheTimeout() throws VerificationException {
        finalizeAndAcknowledge(createRoundTerms(800).setWindow(createWindowAtOffsets(300_000, 600_000)));

        federation.delayLinks("east", 2_600);
        federation.runUntil(START + 600_000);
        assertThat(listChanges()).containsExactly(List.of("east"));

        federation.runFor(60_000);
        assertThat(getRound(ROUND_ID).getAssuredKw()).isEqualTo(800);
        Promises.checkAll(federation);
    }

    @Test
    void warnsOfARetiredOwnerAtOnceAndPermanently() {
        finalizeAndAcknowledge(createRoundTerms(800).setWindow(createWindow(24, 25)));
        federation.runFor(60_000);
        federation.storeCheckpoints();

        federation.execute("home", ADMIN, createRetire("east"));
        federation.runFor(500);

        assertThat(listReasons("west")).containsExactly(WARNING_REASON_CONDITION_AT_RISK);
        federation.runUntil(START + 26 * HOUR);
        assertThat(listChanges()).containsExactly(List.of("east"));
        assertThat(getRound(ROUND_ID).getAssuredKw()).isEqualTo(200);
        assertThat(federation.getOrganization("home").getChargedWarningBytes()).isZero();
    }

    @Test
    void keepsTheAssuranceOfAnOwnerThatIsRetiredAfterTheWindow() {
        finalizeAndAcknowledge(createRoundTerms(800).setWindow(createWindowAtOffsets(60_000, 120_000)));
        federation.runUntil(START + 120_000);

        federation.execute("home", ADMIN, createRetire("east"));
        federation.runFor(20_000);

        assertThat(getRound(ROUND_ID).getAssuredKw()).isEqualTo(800);
    }

    @Test
    void sharesTheProbesAmongRoundsAndSpreadsTheirEventsOverBlocks() {
        List<String> names =
                IntStream.range(0, 1_000).mapToObj(index -> "r" + index).toList();
        RoundTerms.Builder terms = createRoundTerms(1).setWindow(createWindowAtOffsets(60_000, 600_000));
        putResources(names.size(), "east:plant");
        federation.executeCommands(
                "home",
                OPERATOR,
                names.stream().map(name -> createOpen("home:" + name, terms)).toList());
        federation.runFor(REPLY_MILLIS);
        federation.executeCommands(
                "east",
                AGENT,
                names.stream()
                        .map(name -> createSubmit("home:" + name, name, createFirm("east:plant", 1)))
                        .toList());
        federation.runUntil(START + 40_000);
        TestOrganization home = federation.getOrganization("home");
        int sentCount = home.sent.get("east").size();

        federation.runFor(80_000);
        assertThat(home.sent.get("east").stream().skip(sentCount))
                .filteredOn(StreamMessage::hasProbe)
                .hasSize(10);
        federation.pause("east", START + 600_000);
        federation.runFor(DETECTION_MILLIS);

        List<Long> heights = home.events.stream()
                .filter(event -> event.getRound().hasOwnerReachabilityChanged())
                .map(Event::getHeight)
                .toList();
        assertThat(heights).hasSize(names.size());
        assertThat(heights.stream().distinct()).hasSize(2);
    }

    /** Each organization also runs a machine that restarts at each checkpoint, and compares the two. */
    @Test
    void monitorsEachRoundThatIsDecidedAfterTheActivationAtAnyBlock() throws VerificationException {
        boolean[] observed = new boolean[2];
        for (long height = 2; height < 40; height++) {
            var scenario = new AcknowledgedRoundScenario(Rules.VERSION_4);
            for (TestOrganization organization : scenario.federation.getOrganizations()) {
                organization.upgradeHeights.put(
                        Rules.VERSION_5, organization.id.equals("west") ? Long.MAX_VALUE : height);
            }
            scenario.finalizeAndAcknowledge(createRoundTerms(800).setWindow(createWindowAtOffsets(40_000, 90_000)));
            scenario.federation.runUntil(START + 40_000);
            scenario.federation.isolate("east", START + 60_000);
            scenario.federation.runUntil(START + 100_000);

            TestOrganization home = scenario.federation.getOrganization("home");
            boolean isMonitored = home.events.stream()
                    .anyMatch(event -> event.getRound().hasDecided()
                            && home.rulesByHeight.get(event.getHeight()) == Rules.VERSION_5);
            assertThat(scenario.listReasons("west")).as("height=%d", height).hasSize(isMonitored ? 2 : 0);
            observed[isMonitored ? 1 : 0] = true;
            Promises.checkAll(scenario.federation);
        }
        assertThat(observed).containsOnly(true);
    }

    @Test
    void checkerRejectsALogThatNamesTheWrongOwner() {
        cutOffEastInTheWindow();
        for (int index = 0; index < 4; index++) {
            federation.runFor(1_000);
            federation.storeCheckpoints();
        }

        federation
                .getOrganization("home")
                .blocks
                .replaceEvents(
                        0,
                        events -> ByteString.copyFrom(
                                events.toString(ISO_8859_1)
                                        .replace(
                                                createChange("east")
                                                        .toByteString()
                                                        .toString(ISO_8859_1),
                                                createChange("west")
                                                        .toByteString()
                                                        .toString(ISO_8859_1)),
                                ISO_8859_1));

        assertThat(Promises.checkHistory(federation, UnaryOperator.identity())
                        .violations()
                        .toString())
                .contains("counted west as unreachable without a cause", "still counted on east");
    }

    @ParameterizedTest
    @ValueSource(strings = {"home", "north", "unknown"})
    void replayRejectsAnUnreachableOrganizationThatIsNoOtherOwner(String organizationId) {
        cutOffEastInTheWindow();
        TestOrganization home = federation.getOrganization("home");
        home.events.replaceAll(event -> event.getRound().hasOwnerReachabilityChanged()
                ? event.toBuilder().setRound(createChange(organizationId)).build()
                : event);

        assertThatThrownBy(() -> Promises.checkReplay(federation, home, ROUND_ID))
                .hasMessageContaining("kind=OWNER_REACHABILITY_CHANGED");
    }
}
