package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.AbortReason.ABORT_REASON_EXPIRED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.Window;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** North has not upgraded, so the round follows rules version 1 in the newest blocks of the others. */
class OldRoundTest extends Scenario {
    private static final String ROUND = "home:peak";
    private static final long END = DEADLINE + 20_000;

    OldRoundTest() {
        super(Rules.VERSION_1);
    }

    @AfterEach
    void checkPromises() throws VerificationException {
        federation.runUntil(END + 60_000);
        assertThat(getRound(ROUND).getRulesVersion()).isEqualTo(1);
        Promises.checkAll(federation);
    }

    @Test
    void reportsAnExpiredEffectAsDeclined() {
        openRoundWithPledges(40);
        federation.pause("east", END);
        federation.runUntil(END + 5_000);

        assertThat(listEffects("east")).isEmpty();
        assertThat(getRound(ROUND).getPledges(1).getEffectResponse()).isEqualTo(EFFECT_RESPONSE_DECLINED);
    }

    @Test
    void expiresInsteadOfFinalizingAfterTheWindow() {
        openRoundWithPledges(60);
        federation.pause("east", END);
        federation.runUntil(END + 5_000);

        assertThat(getRound(ROUND).getAbortReason()).isEqualTo(ABORT_REASON_EXPIRED);
    }

    @Test
    void declinesAnEffectThatRequiresTheOwnersDeclinedPledge() {
        declineRequiredPledge("east:plant");

        assertThat(listEffects("east")).isEmpty();
        assertThat(getRound(ROUND).getPledgesList().getLast().getEffectResponse())
                .isEqualTo(EFFECT_RESPONSE_DECLINED);
    }

    /** Version 1 has no message that cancels a deferred effect. This passes while the effect is issued without a notice. */
    @Test
    @Tag("known-issue")
    void activatesAnEffectThatRequiresAnotherOrganizationsDeclinedPledge() {
        declineRequiredPledge("home:plant");

        assertThat(getPledge("home:dependent").getEffectIssued()).isTrue();
        assertThat(federation.getOrganization("home").notices).isEmpty();
    }

    private void declineRequiredPledge(String dependentResourceId) {
        openRoundWithPledges(40);
        submitAccepted(ROUND, "dependent", createFirm(dependentResourceId, 10).setCondition(requirePledge("east:p")));
        federation.pause("west", DEADLINE + 5_000);
        federation.runUntil(DEADLINE + 4_000);
        federation.execute("east", AGENT, createResponse("east:p", EFFECT_RESPONSE_DECLINED));
        federation.runUntil(DEADLINE + 8_000);
        assertThat(getRound(ROUND).getPledges(1).getEffectResponse()).isEqualTo(EFFECT_RESPONSE_DECLINED);
    }

    private void openRoundWithPledges(long targetKw) {
        List.of("home", "east", "west").forEach(id -> federation.getOrganization(id).rules = Rules.NEWEST);
        putResources(80, "home:plant", "east:plant", "west:plant");
        openRound(
                ROUND,
                createRoundTerms(targetKw)
                        .setWindow(Window.newBuilder().setStartMillis(DEADLINE).setEndMillis(END)));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40));
        submitAccepted(ROUND, "p", createFirm("east:plant", 20).setCondition(requirePledge("west:p")));
        submitAccepted(ROUND, "p", createFirm("west:plant", 1));
    }
}
