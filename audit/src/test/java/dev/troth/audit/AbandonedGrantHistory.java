package dev.troth.audit;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Command;
import dev.troth.proto.Escrow;
import dev.troth.proto.RetireOrganizationRequest;

/** {@code b} retires a home that has its grant and waits for {@code c}. Its resource then commits to the next window. */
public final class AbandonedGrantHistory extends ScriptedHistory {
    public static final String NEXT_ROUND = "b:next";

    public AbandonedGrantHistory() {
        super(Rules.VERSION_4, _ -> {});
        for (ScriptedOrganization organization : organizations) {
            organization.start(getFederation(), timeMillis);
            execute(organization, createResource("plant"));
        }
        Command.Builder next = createRound(NEXT_ROUND, 50, 12_000);
        next.getOpenRoundBuilder().getTermsBuilder().setWindow(createWindow(3, 4));
        execute(a, createRound("a:abandoned", 70, 10_000));
        execute(b, next);
        deliverMessages();
        execute(
                b,
                createPledge(
                        "a:abandoned", "granted", createTerms("b:plant", 60).setEscrow(Escrow.ESCROW_SHARED)),
                createPledge(NEXT_ROUND, "next", createTerms("b:plant", 50)));
        execute(c, createPledge("a:abandoned", "slow", createTerms("c:plant", 10)));
        deliverMessages();
        isolated.add(c);
        skipTo(10_000);
        execute(
                b,
                Command.newBuilder()
                        .setRetireOrganization(RetireOrganizationRequest.newBuilder()
                                .setId("a")
                                .setReason("lost")));
        isolated.clear();
        skipTo(12_000);
    }
}
