package dev.troth.audit;

import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.audit.bundle.BundleVerifier;
import dev.troth.audit.explain.RoundExplainer;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.Command;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RoundExplanation;
import dev.troth.proto.TimelineEntry;
import org.junit.jupiter.api.Test;

class ExpiryAuditTest extends ScriptedHistory {
    private static final String ROUND_ID = "a:peak";

    ExpiryAuditTest() {
        super(Rules.NEWEST, _ -> {});
    }

    @Test
    void explainsAnExpiredAcknowledgementUntilItIsRenewed() throws VerificationException {
        for (ScriptedOrganization organization : organizations) {
            organization.start(getFederation(), timeMillis);
            execute(organization, createResource("plant"));
        }
        execute(a, createRound(ROUND_ID, 30, 10_000));
        deliverMessages();
        execute(b, createPledge(ROUND_ID, "line", createTerms("b:plant", 30)));
        deliverMessages();
        skipTo(10_000);
        acknowledgeEffect();
        skipTo(2 * HOUR_MILLIS);
        skipTo(2 * HOUR_MILLIS + 1_000);

        RoundExplanation expired = explainRound();
        assertThat(expired.getAssuredKw()).isZero();
        assertThat(expired.getPledges(0).getReason()).endsWith("the home warned that its acknowledgement had expired");

        acknowledgeEffect();
        skipTo(2 * HOUR_MILLIS + 2_000);

        RoundExplanation renewed = explainRound();
        assertThat(renewed.getAssuredKw()).isEqualTo(30);
        assertThat(renewed.getTimelineList())
                .extracting(TimelineEntry::getDescription)
                .containsSubsequence(
                        "reported that the acknowledgement of b:line has expired",
                        "reported that the acknowledgement of b:line was renewed");
        assertThat(auditLogs(organizations).violations()).isEmpty();
    }

    @Test
    void acceptsANoticeThatWaitedForARenewal() throws VerificationException {
        for (ScriptedOrganization organization : organizations) {
            organization.start(getFederation(), timeMillis);
            execute(organization, createResource("plant"));
        }
        Command.Builder round = createRound(ROUND_ID, 40, 10_000);
        round.getOpenRoundBuilder().getTermsBuilder().setCapKw(40).setStandbyKw(30);
        execute(a, round);
        deliverMessages();
        execute(b, createPledge(ROUND_ID, "line", createTerms("b:plant", 10)));
        execute(b, createPledge(ROUND_ID, "tripped", createTerms("b:plant", 30)));
        var standby = createTerms("c:plant", 30).setPricePerMwh(9).setStandby(true);
        standby.getConditionBuilder().setRequiresPledge("b:line");
        execute(c, createPledge(ROUND_ID, "standby", standby));
        deliverMessages();
        skipTo(10_000);
        acknowledgeEffect();
        execute(
                b,
                Command.newBuilder()
                        .setRespondToEffect(RespondToEffectRequest.newBuilder()
                                .setEffectId("b:tripped")
                                .setResponse(EFFECT_RESPONSE_ACKNOWLEDGED)));
        deliverMessages();
        skipTo(2 * HOUR_MILLIS);

        execute(b, DeliveryHistory.createDecline("b:tripped"));
        deliverMessages();
        skipTo(2 * HOUR_MILLIS + 500);
        skipTo(2 * HOUR_MILLIS + 1_000);
        acknowledgeEffect();
        skipTo(2 * HOUR_MILLIS + 2_000);

        assertThat(explainRound().getAssuredKw()).isEqualTo(10);
        assertThat(auditLogs(organizations).violations()).isEmpty();
    }

    private void acknowledgeEffect() {
        execute(
                b,
                Command.newBuilder()
                        .setRespondToEffect(RespondToEffectRequest.newBuilder()
                                .setEffectId("b:line")
                                .setResponse(EFFECT_RESPONSE_ACKNOWLEDGED)
                                .setValidForMillis(12_000)));
        deliverMessages();
    }

    private RoundExplanation explainRound() throws VerificationException {
        return RoundExplainer.explain(BundleVerifier.verify(getFederation(), exportRound(ROUND_ID)));
    }
}
