package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.WarningReason.WARNING_REASON_CLEARED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Wrong answers after a decline. Each test passes only while its fault exists. */
@Tag("known-issue")
class DeclineKnownIssueTest extends Scenario {
    private static final String ROUND_ID = "home:peak";

    @BeforeEach
    void createResources() {
        putResources(100, "east:plant", "west:plant");
        openRound(ROUND_ID, createRoundTerms(60));
    }

    @Test
    void omitsTheWarningIfTheHomeAnswersOnlyOneProbeBetweenOutages() {
        finalizeAndAcknowledge(1_000);
        federation.runUntil(START + HOUR - 150_000);
        for (int index = 0; index < 2; index++) {
            federation.pause("home", federation.getTimeMillis() + 60_000);
            // A message takes 25 to 35 ms, so the answer arrives and the next probe does not.
            federation.runFor(60_040);
        }
        federation.pause("home", START + 2 * HOUR);

        sendResponse("east", "p", EFFECT_RESPONSE_DECLINED);
        federation.runUntil(START + HOUR);

        assertThat(federation.getOrganization("west").notices).isEmpty();
        assertThat(federation.getOrganization("west").warnings.getLast().getReason())
                .isEqualTo(WARNING_REASON_CLEARED);
    }

    @Test
    void countsAnOwnDeclineAsAssuredWhileTheHomeIsUnreachable() {
        finalizeAndAcknowledge(20_000);
        federation.pause("home", START + HOUR);

        sendResponse("east", "p", EFFECT_RESPONSE_DECLINED);
        federation.runFor(60_000);

        assertThat(federation.getOrganization("east").notices)
                .extracting(EffectNotice::getRemainingKw)
                .containsExactly(0L);
        assertThat(getRound("east", ROUND_ID).getHomeUnreachable()).isTrue();
        assertThat(getRound("east", ROUND_ID).getAssuredKw()).isEqualTo(60);
    }

    private void finalizeAndAcknowledge(long delayMillis) {
        submitAccepted(ROUND_ID, "p", createFirm("east:plant", 50));
        submitAccepted(ROUND_ID, "p", createFirm("west:plant", 10).setCondition(requirePledge("east:p")));
        federation.runUntil(DEADLINE + delayMillis);
        sendResponse("east", "p", EFFECT_RESPONSE_ACKNOWLEDGED);
        sendResponse("west", "p", EFFECT_RESPONSE_ACKNOWLEDGED);
        federation.runFor(1_000);
    }

    private void sendResponse(String ownerId, String name, EffectResponse response) {
        assertThat(getRefusal(federation.execute(ownerId, AGENT, createResponse(ownerId + ":" + name, response)))
                        .getMessage())
                .isEmpty();
    }
}
