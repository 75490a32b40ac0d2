package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.WarningReason.WARNING_REASON_CLEARED;
import static dev.troth.proto.WarningReason.WARNING_REASON_CONDITION_AT_RISK;
import static dev.troth.proto.WarningReason.WARNING_REASON_TARGET_AT_RISK;
import static dev.troth.proto.WarningReason.WARNING_REASON_UNACKNOWLEDGED;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.Command;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.StreamMessage;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** East's agent is a redundant pair that sends what {@code EffectRunner} sends. */
class AcknowledgementExpiryTest extends AcknowledgedRoundScenario {
    private static final long CLAIM_LEAD_MILLIS = 5_000;
    private static final long RENEWAL_INTERVAL_MILLIS = 5_000;
    private static final long VALIDITY_MILLIS = 15_000;

    AcknowledgementExpiryTest() {
        super(Rules.NEWEST);
    }

    @Test
    void warnsAfterTheClaimantHasDiedUntilItRestarts() throws VerificationException {
        claimEffect();

        federation.runUntil(WINDOW_START + 9_900);
        assertThat(listReasons("west")).isEmpty();
        federation.runFor(500);

        assertWarned();
        acknowledgeEffect(this, "a", VALIDITY_MILLIS);
        federation.runFor(500);
        assertThat(listReasons("west")).containsExactly(WARNING_REASON_CONDITION_AT_RISK, WARNING_REASON_CLEARED);
        assertThat(getRound(ROUND_ID).getAssuredKw()).isEqualTo(800);
        assertThat(getPledge("east:p").getAcknowledgementExpired()).isFalse();
        Promises.checkTimersEnd(federation);
        assertThat(getRound(ROUND_ID).getAssuredKw()).isEqualTo(200);
        Promises.checkAll(federation);
    }

    @Test
    void warnsAtTheStartIfNoInstanceClaims() throws VerificationException {
        finalizeAndAcknowledge(createRoundTerms(800));
        acknowledgeEffect(this, "", CLAIM_LEAD_MILLIS);

        federation.runUntil(WINDOW_START - 1);
        assertThat(listReasons("west")).isEmpty();
        federation.runFor(500);

        assertWarned();
        Promises.checkAll(federation);
    }

    @Test
    void takesNoRequestOfThePartnerAsARenewal() throws VerificationException {
        claimEffect();
        federation.runUntil(WINDOW_START + 9_000);

        acknowledgeEffect(this, "", 0);
        acknowledgeEffect(this, "", VALIDITY_MILLIS);
        assertThat(sendResponse(this, EFFECT_RESPONSE_ACKNOWLEDGED, "b", VALIDITY_MILLIS))
                .contains("is claimed by instance=a");
        federation.runFor(2_000);

        assertWarned();
        Promises.checkAll(federation);
    }

    @Test
    void neverExpiresAClaimWithoutValidFor() throws VerificationException {
        finalizeAndAcknowledge(createRoundTerms(800));
        acknowledgeEffect(this, "", CLAIM_LEAD_MILLIS);
        acknowledgeEffect(this, "a", 0);

        Promises.checkTimersEnd(federation);

        assertThat(listReasons("west")).isEmpty();
        Promises.checkAll(federation);
    }

    @Test
    void logsAndSendsNothingForRenewalsThatFailoversDelay() throws VerificationException {
        claimEffect();
        TestOrganization east = federation.getOrganization("east");
        int eventCount = east.events.size();

        for (int index = 0; index < 16; index++) {
            federation.runFor(RENEWAL_INTERVAL_MILLIS);
            if (index % 2 == 0) {
                federation.pause("east", federation.getTimeMillis() + 2_900);
                east.leaderTerm++;
                federation.runFor(2_900);
            }
            acknowledgeEffect(this, "a", VALIDITY_MILLIS);
        }

        assertThat(east.events).hasSize(eventCount);
        assertThat(east.sent.get("home")).noneMatch(StreamMessage::hasValidityReport);
        assertThat(federation.getOrganizations()).allMatch(organization -> organization.warnings.isEmpty());
        federation.runFor(REPLY_MILLIS);
        Promises.checkAll(federation);
    }

    @Test
    void keepsAnAcknowledgementThatIsValidUntilTheEnd() {
        finalizeAndAcknowledge(createRoundTerms(800));
        federation.runUntil(WINDOW_START + HOUR - VALIDITY_MILLIS);
        acknowledgeEffect(this, "a", VALIDITY_MILLIS);

        Promises.checkTimersEnd(federation);

        assertThat(getRound(ROUND_ID).getAssuredKw()).isEqualTo(800);
    }

    @Test
    void takesNoRenewalAfterTheEnd() throws VerificationException {
        claimEffect();
        federation.runUntil(WINDOW_START + HOUR);

        acknowledgeEffect(this, "a", VALIDITY_MILLIS);
        federation.runFor(20_000);

        assertWarned();
        Promises.checkAll(federation);
    }

    @Test
    void expiresNothingAfterADecline() throws VerificationException {
        claimEffect();

        assertThat(sendResponse(this, EFFECT_RESPONSE_DECLINED, "", 0)).isEmpty();
        federation.runFor(20_000);

        assertThat(hasRoundEvent(ROUND_ID, RoundEvent::hasValidityReported)).isFalse();
        Promises.checkAll(federation);
    }

    @Test
    void refusesAnInvalidValidFor() {
        finalizeAndAcknowledge(createRoundTerms(800));

        assertThat(sendResponse(this, EFFECT_RESPONSE_DECLINED, "", 1)).contains("valid_for", "ACKNOWLEDGED");
        assertThat(sendResponse(this, EFFECT_RESPONSE_ACKNOWLEDGED, "", -1)).contains("valid_for");
        assertThat(sendResponse(this, EFFECT_RESPONSE_ACKNOWLEDGED, "", Long.MAX_VALUE))
                .contains("valid_for");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsAnExpiryInARoundOfVersion4OnlyToAHomeOfVersion5(boolean isHomeUpgraded) throws VerificationException {
        var scenario = new AcknowledgedRoundScenario(Rules.VERSION_4);
        scenario.finalizeAndAcknowledge(createRoundTerms(800));
        for (String id : isHomeUpgraded ? List.of("home", "east") : List.of("east")) {
            scenario.federation.getOrganization(id).upgradeHeights.put(Rules.VERSION_5, 0L);
        }
        scenario.federation.runUntil(WINDOW_START - CLAIM_LEAD_MILLIS);

        acknowledgeEffect(scenario, "a", VALIDITY_MILLIS);
        scenario.federation.runFor(20_000);

        assertThat(scenario.getPledge("east:p").getAcknowledgementExpired()).isTrue();
        assertThat(scenario.listReasons("west")).hasSize(isHomeUpgraded ? 1 : 0);
        Promises.checkAll(scenario.federation);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsAnExpiryThatPrecedesTheUpgradeOfTheHomeUnlessItIsRenewed(boolean isRenewed)
            throws VerificationException {
        var scenario = new AcknowledgedRoundScenario(Rules.VERSION_4);
        scenario.finalizeAndAcknowledge(createRoundTerms(800));
        TestOrganization owner = scenario.federation.getOrganization("east");
        owner.upgradeHeights.put(Rules.VERSION_5, 0L);
        scenario.federation.runUntil(WINDOW_START - CLAIM_LEAD_MILLIS);
        acknowledgeEffect(scenario, "a", VALIDITY_MILLIS);
        scenario.federation.runFor(60_000);
        if (isRenewed) {
            acknowledgeEffect(scenario, "a", /* validForMillis= */ 0);
        }
        scenario.federation.storeCheckpoints();

        scenario.federation.getOrganization("home").upgradeHeights.put(Rules.VERSION_5, 0L);
        scenario.federation.runFor(15_000);

        assertThat(scenario.listReasons("west")).hasSize(isRenewed ? 0 : 1);
        assertThat(scenario.getRound(ROUND_ID).getAssuredKw() == 800).isEqualTo(isRenewed);
        scenario.federation.runFor(60_000);
        assertThat(owner.sent.get("home"))
                .filteredOn(StreamMessage::hasValidityReport)
                .hasSize(isRenewed ? 0 : 1);
        Promises.checkAll(scenario.federation);
    }

    @Test
    void checkerRejectsALogWithoutTheExpiry() {
        claimEffect();
        federation.runFor(20_000);

        federation
                .getOrganization("east")
                .blocks
                .replaceEvents(
                        0,
                        events -> ByteString.copyFrom(
                                events.toString(ISO_8859_1).replace(encodeChange(true), encodeChange(false)),
                                ISO_8859_1));

        assertThat(Promises.checkHistory(federation, UnaryOperator.identity())
                        .violations()
                        .toString())
                .contains("was renewed without a request", "did not expire");
    }

    private static String encodeChange(boolean isExpired) {
        return EscrowEvent.newBuilder()
                .setAcknowledgementExpired(isExpired)
                .build()
                .toByteString()
                .toString(ISO_8859_1);
    }

    void claimEffect() {
        finalizeAndAcknowledge(createRoundTerms(800));
        acknowledgeEffect(this, "", CLAIM_LEAD_MILLIS);
        federation.runUntil(WINDOW_START - CLAIM_LEAD_MILLIS);
        acknowledgeEffect(this, "a", VALIDITY_MILLIS);
    }

    private static void acknowledgeEffect(Scenario scenario, String instance, long validForMillis) {
        assertThat(sendResponse(scenario, EFFECT_RESPONSE_ACKNOWLEDGED, instance, validForMillis))
                .isEmpty();
    }

    /** Returns the refusal's message, which is empty after a success. */
    private static String sendResponse(
            Scenario scenario, EffectResponse response, String instance, long validForMillis) {
        Command.Builder command = createResponse("east:p", response).toBuilder();
        command.getRespondToEffectBuilder().setInstance(instance).setValidForMillis(validForMillis);
        return getRefusal(scenario.federation.execute("east", AGENT, command.build()))
                .getMessage();
    }

    private void assertWarned() {
        assertThat(listReasons("west")).containsExactly(WARNING_REASON_CONDITION_AT_RISK);
        assertThat(listReasons("home")).containsExactly(WARNING_REASON_TARGET_AT_RISK);
        assertThat(listReasons("east")).containsExactly(WARNING_REASON_UNACKNOWLEDGED);
        assertThat(getRound(ROUND_ID).getAssuredKw()).isEqualTo(200);
        assertThat(getPledge("east:p").getAcknowledgementExpired()).isTrue();
        assertThat(getPledge("east:p").getEffectResponse()).isEqualTo(EFFECT_RESPONSE_ACKNOWLEDGED);
        assertThat(federation.getOrganizations()).allMatch(organization -> organization.notices.isEmpty());
    }
}
