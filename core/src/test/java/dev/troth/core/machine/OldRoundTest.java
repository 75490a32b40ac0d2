package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.AbortReason.ABORT_REASON_EXPIRED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.Window;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(strings = {"home", "west"})
    void declinesAnEffectThatRequiresAnotherOrganizationsDeclinedPledge(String ownerId) {
        declineRequiredPledge(ownerId + ":plant");

        assertThat(getPledge(ownerId + ":dependent").getEffectIssued()).isFalse();
        assertThat(federation.getOrganization(ownerId).notices)
                .extracting(EffectNotice::getEffectId)
                .containsExactly(ownerId + ":dependent");
        assertThat(getRound(ROUND).getSettled()).isTrue();
    }

    @Test
    void activatesALostEffectOfAVersion1OwnerOnlyAfterTheWindow() {
        declineRequiredPledge("north:plant");
        federation.runUntil(END + 4_999);

        assertThat(listEffects("north")).isEmpty();
    }

    /** Version 1 has no expiry. This passes while the delayed Activate issues the lost effect after its window. */
    @Test
    @Tag("known-issue")
    void issuesALostEffectOfAVersion1OwnerAfterTheWindow() {
        declineRequiredPledge("north:plant");
        federation.runUntil(END + 6_000);

        assertThat(getPledge("north:dependent").getEffectIssued()).isTrue();
        assertThat(federation.getOrganization("north").listEffects())
                .singleElement()
                .matches(Effect::getLate);
    }

    @Test
    void cancelsALostEffectOnceItsOwnerHasUpgraded() {
        declineRequiredPledge("north:plant");
        federation.getOrganization("north").rules = Rules.NEWEST;
        federation.storeCheckpoints();
        federation.runUntil(END);

        assertThat(getPledge("north:dependent").getEffectResponse()).isEqualTo(EFFECT_RESPONSE_DECLINED);
        assertThat(getRound(ROUND).getSettled()).isTrue();
    }

    /** Version 1 has no Notice. This passes while the dependent of a later decline gets none. */
    @Test
    @Tag("known-issue")
    void givesNoNoticeForADeclineThatFollowsTheDependentEffect() {
        openRoundWithPledges(60);
        submitAccepted(ROUND, "dependent", createFirm("home:plant", 10).setCondition(requirePledge("east:p")));
        federation.runUntil(DEADLINE + 1_000);
        federation.execute("east", AGENT, createResponse("east:p", EFFECT_RESPONSE_DECLINED));
        federation.runUntil(DEADLINE + 8_000);

        assertThat(getRound(ROUND).getPledges(1).getEffectResponse()).isEqualTo(EFFECT_RESPONSE_DECLINED);
        assertThat(getPledge("home:dependent").getEffectIssued()).isTrue();
        assertThat(federation.getOrganization("home").notices).isEmpty();
    }

    /** Version 1 has no Confirm. This passes while a vote counts although its sender has been cut off for 2.5 s. */
    @Test
    @Tag("known-issue")
    void finalizesOnAVoteThatIsAsOldAsTheGrace() {
        openRoundWithPledges(60);
        submitAccepted(ROUND, "p", createShared("north:plant", 1));
        federation.pause("north", END);
        federation.runUntil(DEADLINE + 500);
        federation.pause("east", END);
        federation.runUntil(DEADLINE + 3_000);

        assertThat(getRound(ROUND).getCommittedKw()).isEqualTo(61);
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
        runBeforeHomeHasVersion5(() -> {
            putResources(80, "home:plant", "east:plant", "west:plant", "north:plant");
            openRound(
                    ROUND,
                    createRoundTerms(targetKw)
                            .setWindow(
                                    Window.newBuilder().setStartMillis(DEADLINE).setEndMillis(END)));
        });
        submitAccepted(ROUND, "p", createFirm("home:plant", 40));
        submitAccepted(ROUND, "p", createFirm("east:plant", 20).setCondition(requirePledge("west:p")));
        submitAccepted(ROUND, "p", createFirm("west:plant", 1));
    }
}
