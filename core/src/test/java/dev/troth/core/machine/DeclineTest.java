package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_CONDITION_UNMET;
import static dev.troth.proto.Disposition.DISPOSITION_DECLINED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_CONDITION_LOST;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_DECLINED;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_TARGET_LOST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.Condition;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundEvent;
import dev.troth.protocol.Identifiers;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** East requires west's pledge, and west declines. */
class DeclineTest extends Scenario {
    private static final String ROUND = "home:peak";
    private static final long HEAL = DEADLINE + 60_000;

    DeclineTest() {
        super(Rules.NEWEST);
    }

    @BeforeEach
    void createResources() {
        putResources(40, "home:plant", "east:plant", "west:plant", "north:plant");
    }

    @AfterEach
    void checkSettlementAfterHealing() throws VerificationException {
        federation.runUntil(HEAL + 600_000);
        assertThat(getRound(ROUND).getSettled()).isTrue();
        Promises.checkAll(federation);
    }

    @Test
    void leavesOutAPledgeThatIsDeclinedWhileTheRoundCloses() {
        openRoundWithPledges(40);
        submitAccepted(ROUND, "p", createShared("north:plant", 1));
        federation.pause("north", HEAL);
        federation.runUntil(DEADLINE + 1_000);

        declineEffect("west:p");
        federation.runUntil(DEADLINE + 4_000);

        assertThat(getRound(ROUND).getPledgesList().subList(0, 3))
                .extracting(Pledge::getDisposition)
                .containsExactly(DISPOSITION_COMMITTED, DISPOSITION_CONDITION_UNMET, DISPOSITION_DECLINED);
        assertThat(getRound(ROUND).getCommittedKw()).isEqualTo(40);
        assertThat(listEffects("east")).isEmpty();
    }

    @Test
    void notifiesTheDependentsOfARoundThatHasLeftMemory() {
        openRoundWithPledges(80);
        federation.runUntil(DEADLINE + 5_000);
        federation.storeCheckpoints();
        assertThat(federation.getOrganization("home").isInMemory(ROUND)).isFalse();

        declineEffect("west:p");
        federation.runFor(REPLY_MILLIS);

        assertThat(federation.getOrganization("east").notices)
                .extracting(EffectNotice::getReason, EffectNotice::getIssued, EffectNotice::getRemainingKw)
                .containsExactly(tuple(NOTICE_REASON_CONDITION_LOST, true, 40L));
        assertThat(federation.getOrganization("home").notices)
                .extracting(EffectNotice::getReason)
                .containsExactly(NOTICE_REASON_TARGET_LOST);
        assertThat(getRound("north", ROUND).getRemainingKw()).isEqualTo(40);
        assertThat(getRound(ROUND).getPledgesList())
                .extracting(Pledge::getConditionLost)
                .containsExactly(false, true, false);
        federation.storeCheckpoints();
        assertThat(federation.getOrganization("home").isInMemory(ROUND)).isFalse();
    }

    @Test
    void neverActivatesAnEffectThatHasLostItsCondition() {
        openRoundWithPledges(40);
        federation.isolate("west", HEAL);
        federation.runUntil(DEADLINE + 1_000);
        assertThat(getPledge("east:p").getDeferred()).isTrue();

        declineEffect("west:p");
        federation.runUntil(HEAL + 5_000);

        assertThat(listEffects("east")).isEmpty();
        assertThat(listEffects("west")).isEmpty();
        assertThat(federation.getOrganization("east").notices)
                .extracting(EffectNotice::getReason, EffectNotice::getIssued)
                .containsExactly(tuple(NOTICE_REASON_CONDITION_LOST, false));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withholdsTheEffectsThatRestOnTheOwnersOwnDecline(boolean isDeferred) {
        openRound(ROUND, createRoundTerms(40));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40));
        submitAccepted(ROUND, "p", createFirm("west:plant", 10));
        Map.of(
                        "direct",
                        requirePledge("west:p"),
                        "indirect",
                        requirePledge("west:direct"),
                        "total",
                        Condition.newBuilder().setTotalAtLeastKw(90).build(),
                        "unaffected",
                        requirePledge("home:p"))
                .entrySet()
                .stream()
                .sorted(Map.Entry.comparingByKey())
                .forEach(entry -> {
                    PledgeTerms.Builder terms = createFirm("west:plant", 1);
                    terms.getConditionBuilder()
                            .getAllOfBuilder()
                            .addConditions(entry.getValue())
                            .addConditions(requirePledge(isDeferred ? "east:p" : "home:p"));
                    submitAccepted(ROUND, entry.getKey(), terms);
                });
        federation.runUntil(DEADLINE);
        while (!hasRoundEvent(ROUND, isDeferred ? RoundEvent::hasActivated : RoundEvent::hasDecided)) {
            federation.runFor(1);
        }
        declineEffect("west:p");
        federation.runFor(1_000);

        assertThat(listEffects("west"))
                .extracting(Effect::getId)
                .isEqualTo(isDeferred ? List.of("west:p", "west:unaffected") : List.of("west:unaffected"));
        assertThat(federation.getOrganization("west").notices)
                .filteredOn(notice -> notice.getReason() == NOTICE_REASON_CONDITION_LOST)
                .extracting(EffectNotice::getEffectId)
                .containsExactly("west:direct", "west:indirect", "west:total");
    }

    @ParameterizedTest
    @ValueSource(ints = {62, 63, 900})
    void notifiesTheOwnersIssuedDependentsWhileTheHomeIsDown(int unaffectedCount) {
        declineWhileTheHomeIsDown(unaffectedCount);

        assertThat(federation.getOrganization("west").notices)
                .extracting(EffectNotice::getEffectId, EffectNotice::getReason)
                .containsExactly(
                        tuple("west:p", NOTICE_REASON_DECLINED), tuple("west:dependent", NOTICE_REASON_CONDITION_LOST));
    }

    private void declineWhileTheHomeIsDown(int unaffectedCount) {
        putResources(10_000, "west:plant");
        openRoundWithPledges(80);
        // 900 of them have over 16 KiB of conditions.
        PledgeTerms.Builder unaffected = createFirm("west:plant", 1);
        unaffected
                .getConditionBuilder()
                .getAnyOfBuilder()
                .addConditions(requirePledge("home:p"))
                .addConditions(requirePledge("west:p"));
        federation.executeCommands(
                "west",
                AGENT,
                IntStream.range(0, unaffectedCount)
                        .mapToObj(index -> createSubmit(ROUND, "u" + index, unaffected))
                        .toList());
        submitAccepted(ROUND, "dependent", createFirm("west:plant", 1).setCondition(requirePledge("west:p")));
        federation.runUntil(DEADLINE + 1_000);
        assertThat(listEffects("west")).hasSize(unaffectedCount + 2);
        federation.storeCheckpoints();
        federation.pause("home", HEAL);
        declineEffect("west:p");
    }

    private void openRoundWithPledges(long targetKw) {
        openRound(ROUND, createRoundTerms(targetKw));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40).setCondition(requirePledge("west:p")));
        submitAccepted(ROUND, "p", createFirm("west:plant", 40));
    }

    private void declineEffect(String pledgeId) {
        assertThat(getRefusal(federation.execute(
                                Identifiers.getOrganizationId(pledgeId),
                                AGENT,
                                createResponse(pledgeId, EFFECT_RESPONSE_DECLINED)))
                        .getMessage())
                .isEmpty();
    }
}
