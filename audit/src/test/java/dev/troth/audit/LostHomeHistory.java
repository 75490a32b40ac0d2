package dev.troth.audit;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Command;
import dev.troth.proto.RetireOrganizationRequest;

/** Organization a finalizes a round with a pledge of b, which retires a before it has the outcome. */
public final class LostHomeHistory extends ScriptedHistory {
    static final String ABANDONED_ROUND = "a:peak";

    private LostHomeHistory() {
        super(Rules.VERSION_2, _ -> {});
    }

    public static LostHomeHistory run() {
        LostHomeHistory history = new LostHomeHistory();
        history.loseHome();
        return history;
    }

    private void loseHome() {
        for (ScriptedOrganization organization : organizations) {
            organization.start(getFederation(), timeMillis);
            execute(organization, createResource("plant"));
        }
        Command.Builder round = createRound(ABANDONED_ROUND, 10, 10_000);
        round.getOpenRoundBuilder().getTermsBuilder().setConfirmFirmPledges(false);
        execute(a, round, createRound("a:secret-round", 10, 60_000));
        execute(b, createRound("b:peak", 10, 60_000));
        deliverMessages();
        execute(a, createPledge("b:peak", "secret-of-same-name", createTerms("a:plant", 5)));
        execute(
                b,
                createPledge(ABANDONED_ROUND, "held", createTerms("b:plant", 30)),
                createPledge("a:secret-round", "secret-pledge", createTerms("b:plant", 5)));
        execute(c, createPledge(ABANDONED_ROUND, "secret-of-peer", createTerms("c:plant", 20)));
        deliverMessages();
        isolated.add(b);
        skipTo(10_000);
        execute(b, Command.newBuilder().setChangeKeySet(b.generateKeySet(1, 3)));
        execute(
                b,
                Command.newBuilder()
                        .setRetireOrganization(RetireOrganizationRequest.newBuilder()
                                .setId("a")
                                .setReason("flood")));
        skipTo(11_000);
    }
}
