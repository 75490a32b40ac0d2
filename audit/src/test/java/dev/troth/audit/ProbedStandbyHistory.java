package dev.troth.audit;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Command;

/** A plant trips long after the decision, so the home probes the standby's owner before the call and the notice. */
public final class ProbedStandbyHistory extends ScriptedHistory {
    public ProbedStandbyHistory() {
        this(/* hasSpareStandby= */ false);
    }

    /** @param hasSpareStandby whether a second standby pledge stays callable until the history ends */
    public ProbedStandbyHistory(boolean hasSpareStandby) {
        super(Rules.VERSION_4, _ -> {});
        for (ScriptedOrganization organization : organizations) {
            organization.start(getFederation(), timeMillis);
            execute(organization, createResource("plant"));
        }
        Command.Builder round = createRound("a:peak", 40, 10_000);
        round.getOpenRoundBuilder().getTermsBuilder().setMaxKw(50).setStandbyKw(hasSpareStandby ? 80 : 40);
        execute(a, round);
        deliverMessages();
        execute(b, createPledge("a:peak", "tripped", createTerms("b:plant", 40)));
        execute(
                c,
                createPledge(
                        "a:peak",
                        "standby",
                        createTerms("c:plant", 40).setPricePerMwh(9).setStandby(true)));
        if (hasSpareStandby) {
            execute(
                    a,
                    createPledge(
                            "a:peak",
                            "spare",
                            createTerms("a:plant", 40).setPricePerMwh(20).setStandby(true)));
        }
        deliverMessages();
        skipTo(10_000);
        skipTo(16_000);
        execute(b, DeliveryHistory.createDecline("b:tripped"));
        deliverMessages();
    }
}
