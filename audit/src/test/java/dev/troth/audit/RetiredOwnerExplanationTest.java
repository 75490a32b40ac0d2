package dev.troth.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.audit.bundle.BundleVerifier;
import dev.troth.audit.explain.RoundExplainer;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Command;
import dev.troth.proto.Condition;
import dev.troth.proto.EffectState;
import dev.troth.proto.PledgeExplanation;
import dev.troth.proto.RetireOrganizationRequest;
import dev.troth.proto.RoundExplanation;
import org.junit.jupiter.api.Test;

class RetiredOwnerExplanationTest extends ScriptedHistory {
    private static final String ROUND_ID = "a:peak";

    RetiredOwnerExplanationTest() {
        super(Rules.VERSION_5, _ -> {});
    }

    @Test
    void explainsADeferredEffectOfARetiredOwnerAsNotIssued() throws Exception {
        for (ScriptedOrganization organization : organizations) {
            organization.start(getFederation(), timeMillis);
            execute(organization, createResource("plant"));
        }
        execute(a, createRound(ROUND_ID, 10, 10_000));
        deliverMessages();
        Condition.Builder condition = Condition.newBuilder().setRequiresPledge("c:line");
        execute(a, createPledge(ROUND_ID, "own", createTerms("a:plant", 10)));
        execute(
                b,
                createPledge(ROUND_ID, "dependent", createTerms("b:plant", 10).setCondition(condition)));
        execute(c, createPledge(ROUND_ID, "line", createTerms("c:plant", 10)));
        deliverMessages();
        isolated.add(c);
        for (long offsetMillis = 9_000; offsetMillis <= 20_000; offsetMillis += 250) {
            skipTo(offsetMillis);
        }
        execute(
                a,
                Command.newBuilder()
                        .setRetireOrganization(RetireOrganizationRequest.newBuilder()
                                .setId("b")
                                .setReason("lost")));
        isolated.clear();
        skipTo(21_000);
        skipTo(22_000);

        RoundExplanation explanation =
                RoundExplainer.explain(BundleVerifier.verify(getFederation(), exportRound(ROUND_ID)));

        assertThat(explanation.getSettled()).isTrue();
        assertThat(explanation.getPledgesList())
                .filteredOn(pledge -> pledge.getId().equals("b:dependent"))
                .map(PledgeExplanation::getEffectState)
                .containsExactly(EffectState.EFFECT_STATE_NOT_ISSUED);
    }
}
