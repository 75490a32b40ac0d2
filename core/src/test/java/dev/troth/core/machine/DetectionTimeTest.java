package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.proto.WarningReason.WARNING_REASON_CONDITION_AT_RISK;
import static dev.troth.proto.WarningReason.WARNING_REASON_HOME_UNREACHABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each outage begins just after a probe was answered, which is the worst time, on links of each speed that is tolerated. */
class DetectionTimeTest extends AcknowledgedRoundScenario {
    private static final long BASE_DELAY_MILLIS = 30;
    private static final long PROBE_MILLIS = (WINDOW_START / 8_000 + 20) * 8_000;

    DetectionTimeTest() {
        super(Rules.NEWEST);
    }

    /** Without the home's kW, the target of 600 and west's condition still hold. */
    @ParameterizedTest
    @ValueSource(longs = {30, 390, 410, 1_000, 1_400})
    void warnsEachRunningParticipantOfASilentHomeWithin12Seconds(long oneWayMillis) {
        cutOffAfterAnAnswer("home", oneWayMillis);

        assertThat(listReasons("east")).containsExactly(WARNING_REASON_HOME_UNREACHABLE);
        assertThat(listReasons("west")).containsExactly(WARNING_REASON_HOME_UNREACHABLE);
    }

    @ParameterizedTest
    @ValueSource(longs = {30, 390, 410, 1_000, 1_400})
    void warnsOfASilentOwnerWithin12Seconds(long oneWayMillis) {
        cutOffAfterAnAnswer("east", oneWayMillis);

        assertThat(listReasons("west")).containsExactly(WARNING_REASON_CONDITION_AT_RISK);
    }

    private void cutOffAfterAnAnswer(String organizationId, long oneWayMillis) {
        federation.disableJitter();
        finalizeAndAcknowledge(createRoundTerms(600));
        federation.runFor(20_000);
        federation.delayLinks(organizationId, oneWayMillis - BASE_DELAY_MILLIS);
        // The last probe spends all of its round trip on the way back, and its answer arrives during the outage.
        federation.runUntil(PROBE_MILLIS - 1);
        federation.delayLinks(organizationId, 0);
        federation.runUntil(PROBE_MILLIS + 1);
        federation.delayLinks(organizationId, 2 * (oneWayMillis - BASE_DELAY_MILLIS));
        federation.runUntil(PROBE_MILLIS + BASE_DELAY_MILLIS + 1);
        assertThat(federation.getOrganizations()).allMatch(organization -> organization.warnings.isEmpty());

        federation.delayLinks(organizationId, 60_000);
        federation.runFor(DETECTION_MILLIS);
    }
}
