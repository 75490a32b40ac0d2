package dev.troth.audit;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Command;
import dev.troth.proto.Escrow;

/** A shared pledge is declined while it is granted. Its resource then commits to the next window. */
public final class DeclinedGrantHistory extends ScriptedHistory {
    public static final String NEXT_ROUND = "a:next";

    public DeclinedGrantHistory() {
        super(Rules.VERSION_4, _ -> {});
        for (ScriptedOrganization organization : organizations) {
            organization.start(getFederation(), timeMillis);
            execute(organization, createResource("plant"));
        }
        Command.Builder next = createRound(NEXT_ROUND, 10, 12_000);
        next.getOpenRoundBuilder().getTermsBuilder().setWindow(createWindow(3, 4));
        execute(a, createRound("a:tripped", 110, 10_000), next);
        deliverMessages();
        execute(
                b,
                createPledge("a:tripped", "tripped", createTerms("b:plant", 100).setEscrow(Escrow.ESCROW_SHARED)),
                createPledge(NEXT_ROUND, "next", createTerms("b:plant", 10)));
        execute(c, createPledge("a:tripped", "slow", createTerms("c:plant", 10)));
        deliverMessages();
        isolated.add(c);
        skipTo(10_000);
        execute(b, DeliveryHistory.createDecline("b:tripped"));
        isolated.clear();
        skipTo(12_000);
    }
}
