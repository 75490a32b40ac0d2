package dev.troth.audit;

import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.EffectState.EFFECT_STATE_ISSUED;
import static dev.troth.proto.EffectState.EFFECT_STATE_NOT_ISSUED;
import static dev.troth.proto.EffectState.EFFECT_STATE_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.troth.audit.bundle.BundleVerifier;
import dev.troth.audit.bundle.VerifiedRound;
import dev.troth.audit.explain.RoundExplainer;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.proto.Command;
import dev.troth.proto.EffectState;
import dev.troth.proto.Escrow;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import dev.troth.proto.PledgeExplanation;
import dev.troth.proto.RoundExplanation;
import dev.troth.protocol.Identifiers;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares what the audit states with what the pledges' owners logged. */
class ExplanationAccuracyTest {
    static Stream<ScriptedHistory> createHistories() {
        return Stream.concat(
                Stream.of(DeliveryHistory.runWithUpgrades(Rules.VERSION_1)),
                Stream.of(Rules.values())
                        .flatMap(rules -> Stream.of(
                                ClosingHistory.run(rules),
                                DeliveryHistory.run(rules, _ -> {}),
                                DeliveryHistory.run(
                                        rules,
                                        organization -> organization.rules =
                                                organization.getId().equals("a") ? rules : Rules.NEWEST))));
    }

    @ParameterizedTest
    @MethodSource("createHistories")
    void statesWhichEffectsWereIssued(ScriptedHistory history) throws Exception {
        List<Event> events = listEvents(history);
        List<String> issuedIds = listPledgeIds(events, EscrowEvent::hasEffectIssued);
        List<String> lostIds = listPledgeIds(events, EscrowEvent::hasConditionLost);
        List<String> deferredIds =
                listPledgeIds(events, event -> event.getResolved().getDetail().getDeferred());

        assertThat(ScriptedHistory.auditLogs(history.getOrganizations()).effectCount())
                .isPositive()
                .isEqualTo(issuedIds.size());
        for (Event opened :
                events.stream().filter(event -> event.getRound().hasOpened()).toList()) {
            boolean isVersion1 = Rules.decode(opened.getRound().getOpened().getRulesVersion()) == Rules.VERSION_1;
            for (PledgeExplanation pledge :
                    explainRound(history, opened.getActorId()).getPledgesList()) {
                if (pledge.getCommittedKw() > 0) {
                    EffectState expected =
                            issuedIds.contains(pledge.getId()) ? EFFECT_STATE_ISSUED : EFFECT_STATE_NOT_ISSUED;
                    // No message answers the Activate of a version 1 round.
                    boolean mayBeUnknown = isVersion1 && deferredIds.contains(pledge.getId());
                    assertThat(pledge.getEffectState())
                            .as("%s", pledge)
                            .isIn(expected, mayBeUnknown ? EFFECT_STATE_UNKNOWN : expected);
                    assertThat(pledge.getConditionLost()).isEqualTo(lostIds.contains(pledge.getId()));
                }
            }
        }
    }

    /** A cut bundle holds a prefix of the round's log. */
    @ParameterizedTest
    @MethodSource("createHistories")
    void statesOnlyWhatAPrefixOfTheLogProves(ScriptedHistory history) throws Exception {
        List<Event> events = listEvents(history);
        List<String> issuedIds = listPledgeIds(events, EscrowEvent::hasEffectIssued);
        for (Event opened :
                events.stream().filter(event -> event.getRound().hasOpened()).toList()) {
            var log = BundleVerifier.verify(history.getFederation(), history.exportRound(opened.getActorId()))
                    .events();
            for (int length = 1; length <= log.size(); length++) {
                RoundExplanation explanation =
                        RoundExplainer.explain(new VerifiedRound(opened.getActorId(), log.subList(0, length), 0));

                Event last = log.get(length - 1).event();
                assertThat(explanation.getCompleteBeforeHeight()).isEqualTo(last.getHeight());
                assertThat(explanation.getCompleteBeforeMillis()).isEqualTo(last.getTimeMillis());
                assertThat(explanation.getPledgesList())
                        .noneMatch(pledge -> pledge.getEffectState()
                                == (issuedIds.contains(pledge.getId())
                                        ? EFFECT_STATE_NOT_ISSUED
                                        : EFFECT_STATE_ISSUED));
            }
        }
    }

    @Test
    void mentionsTheConditionOfASurplusPledgeThatIsCheaperThanACalledOne() throws Exception {
        assertThat(explainRound(ClosingHistory.run(Rules.VERSION_2), ClosingHistory.CAPPED_ROUND)
                        .getPledges(0)
                        .getReason())
                .contains("power that its condition rests on")
                .doesNotContain("earlier in the merit order");
    }

    @Test
    void namesTheExpiryOfAnUpgradedOwnerInAVersion1Round() throws Exception {
        for (Rules ownerRules : List.of(Rules.VERSION_2, Rules.VERSION_3)) {
            ScriptedHistory history = DeliveryHistory.run(Rules.VERSION_1, organization -> {
                if (organization.getId().equals("b")) {
                    organization.rules = ownerRules;
                }
            });
            assertThat(explainRound(history, "a:too-late").getPledges(0).getReason())
                    .endsWith("its effect expired, and was never issued");
        }
    }

    @Test
    void namesTheLostActivationOfAVersion1Round() throws Exception {
        ScriptedHistory history = DeliveryHistory.run(Rules.VERSION_1, organization -> {
            if (!organization.getId().equals("b")) {
                // From version 5, the default audience would omit b.
                organization.rules = Rules.VERSION_4;
            }
        });

        RoundExplanation explanation = explainRound(history, "a:deferred");

        assertThat(explanation.getPledgesList())
                .filteredOn(PledgeExplanation::getConditionLost)
                .extracting(PledgeExplanation::getId, PledgeExplanation::getEffectState)
                .containsExactly(tuple("a:cancelled", EFFECT_STATE_NOT_ISSUED));
        assertThat(explanation.toString())
                .contains("activated the deferred effects of c:activated, c:waiting;"
                        + " cancelled those of a:cancelled, which lost a condition");
        assertThat(ScriptedHistory.auditLogs(history.getOrganizations()).violations())
                .isEmpty();
    }

    @Test
    void explainsCapacityThatNoRoundTook() throws Exception {
        ScriptedHistory history = new ScriptedHistory(Rules.NEWEST, _ -> {}) {};
        history.organizations.forEach(organization -> organization.start(history.getFederation(), history.timeMillis));
        Command.Builder resource = ScriptedHistory.createResource("plant");
        history.execute(history.a, resource, ScriptedHistory.createRound("a:peak", 100, 10_000));
        history.execute(
                history.a,
                ScriptedHistory.createPledge(
                        "a:peak",
                        "shared",
                        ScriptedHistory.createTerms("a:plant", 100).setEscrow(Escrow.ESCROW_SHARED)));
        resource.getPutResourceBuilder().getTermsBuilder().setCapacityKw(50);
        history.execute(history.a, resource);
        history.skipTo(10_000);

        assertThat(explainRound(history, "a:peak").getPledges(0).getReason())
                .isEqualTo("it no longer fit within its resource's limits");
    }

    @Test
    void appliesTheDeclineOfAReplacedPledgeToItsReplacement() throws Exception {
        ScriptedHistory history = new ScriptedHistory(Rules.NEWEST, _ -> {}) {};
        history.organizations.forEach(organization -> organization.start(history.getFederation(), history.timeMillis));
        history.execute(history.b, ScriptedHistory.createResource("plant"));
        Command.Builder round = ScriptedHistory.createRound("a:peak", 10, 10_000);
        round.getOpenRoundBuilder().getTermsBuilder().setConfirmFirmPledges(false);
        history.execute(history.a, round);
        history.deliverMessages();
        var terms = ScriptedHistory.createTerms("b:plant", 10);
        history.execute(history.b, ScriptedHistory.createPledge("a:peak", "p", terms));
        history.deliverMessages();
        history.execute(history.b, ScriptedHistory.createPledge("a:peak", "q", terms.setReplaces("b:p")));
        deliverToHome(history);
        history.isolated.add(history.b);
        history.skipTo(10_200);
        Command.Builder decline = Command.newBuilder();
        decline.getRespondToEffectBuilder().setEffectId("b:q").setResponse(EFFECT_RESPONSE_DECLINED);
        history.execute(history.b, decline);
        deliverToHome(history);

        assertThat(explainRound(history, "a:peak").getPledges(1))
                .extracting(PledgeExplanation::getEffectState, PledgeExplanation::getEffectResponse)
                .containsExactly(EFFECT_STATE_NOT_ISSUED, EFFECT_RESPONSE_DECLINED);
        history.isolated.clear();
        history.deliverMessages();
        assertThat(listPledgeIds(listEvents(history), EscrowEvent::hasEffectIssued))
                .isEmpty();
    }

    private static void deliverToHome(ScriptedHistory history) throws VerificationException {
        var receivedCount = history.a.getChainState().getInboxState().getReceivedCount("b");
        assertThat(history.a.receiveSlices(history.b.buildSlices("a", receivedCount), history.timeMillis))
                .isTrue();
    }

    private static List<Event> listEvents(ScriptedHistory history) {
        return history.getOrganizations().stream()
                .flatMap(organization -> organization.getBlocks().stream())
                .flatMap(block -> BlockEvents.fromArchive(block).list().stream())
                .toList();
    }

    private static List<String> listPledgeIds(List<Event> events, Predicate<EscrowEvent> filter) {
        return events.stream()
                .filter(event -> filter.test(event.getEscrow()))
                .map(event -> Identifiers.join(
                        Identifiers.getOrganizationId(event.getActorId()),
                        event.getEscrow().getPledgeName()))
                .toList();
    }

    private static RoundExplanation explainRound(ScriptedHistory history, String roundId) throws VerificationException {
        return RoundExplainer.explain(BundleVerifier.verify(history.getFederation(), history.exportRound(roundId)));
    }
}
