package dev.troth.audit;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Command;
import dev.troth.proto.Escrow;
import dev.troth.proto.RetireOrganizationRequest;

/**
 * The home {@code a} finalizes a round while {@code b} is cut off, and {@code b} retires it. The outcome reaches {@code b}
 * afterward. Its resource then commits to the next window.
 */
public final class RetirementHistory extends ScriptedHistory {
    public static final String ABANDONED_ROUND = "a:abandoned";
    public static final String APPLIED_ROUND = "a:applied";
    public static final String NEXT_ROUND = "c:next";

    public RetirementHistory() {
        super(Rules.VERSION_4, _ -> {});
        for (ScriptedOrganization organization : organizations) {
            organization.start(getFederation(), timeMillis);
            execute(organization, createResource("plant"), createResource("battery"));
        }
        Command.Builder next = createRound(NEXT_ROUND, 50, 20_000);
        next.getOpenRoundBuilder().getTermsBuilder().setWindow(createWindow(3, 4));
        Command.Builder abandoned = createRound(ABANDONED_ROUND, 70, 10_000);
        abandoned.getOpenRoundBuilder().getTermsBuilder().setConfirmFirmPledges(false);
        execute(a, abandoned, createRound(APPLIED_ROUND, 10, 5_000));
        execute(c, next);
        deliverMessages();
        execute(
                b,
                createPledge(
                        APPLIED_ROUND, "applied", createTerms("b:battery", 10).setEscrow(Escrow.ESCROW_SHARED)),
                createPledge(ABANDONED_ROUND, "held", createTerms("b:plant", 60)),
                createPledge(NEXT_ROUND, "next", createTerms("b:plant", 50)));
        execute(c, createPledge(ABANDONED_ROUND, "bystander", createTerms("c:plant", 10)));
        deliverMessages();
        skipTo(5_000);
        isolated.add(b);
        execute(b, createPledge(ABANDONED_ROUND, "unanswered", createTerms("b:battery", 5)));
        skipTo(10_000);
        execute(
                b,
                Command.newBuilder()
                        .setRetireOrganization(RetireOrganizationRequest.newBuilder()
                                .setId("a")
                                .setReason("lost")));
        isolated.clear();
        deliverMessages();
        skipTo(20_000);
    }
}
