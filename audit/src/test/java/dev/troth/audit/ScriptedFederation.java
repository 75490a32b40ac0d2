package dev.troth.audit;

import dev.troth.core.view.PledgeView;
import dev.troth.proto.CancelRoundRequest;
import dev.troth.proto.Command;
import dev.troth.proto.Condition;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.Escrow;
import dev.troth.proto.Pledge;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.WithdrawPledgeRequest;
import java.util.function.Consumer;

/**
 * A deterministic history of four organizations. It has a finalized round with every kind of pledge, a round that loses
 * shared capacity to it, a cancelled round, a capped round, an exhausted energy budget, a round that is not settled,
 * two key rotations and a new organization.
 */
public final class ScriptedFederation extends ScriptedHistory {
    public static final String FINALIZED_ROUND = "a:evening-peak";
    public static final String ABORTED_ROUND = "b:rival-round";
    public static final String CANCELLED_ROUND = "a:cancelled-round";
    public static final String CAPPED_ROUND = "b:capped-round";
    public static final String OPEN_ROUND = "a:tomorrow";

    public final ScriptedOrganization d = new ScriptedOrganization("d", 3);

    private ScriptedFederation(Consumer<ScriptedOrganization> afterBlock) {
        super(afterBlock);
    }

    public static ScriptedFederation run() {
        return run(_ -> {});
    }

    public static ScriptedFederation run(Consumer<ScriptedOrganization> afterBlock) {
        ScriptedFederation federation = new ScriptedFederation(afterBlock);
        federation.openRounds();
        federation.submitPledges();
        federation.closeRounds();
        federation.clearCappedRound();
        return federation;
    }

    /** Returns what the API answers for a pledge of {@code owner}. */
    public static Pledge getPledgeResponse(ScriptedOrganization owner, String name) {
        PledgeView pledge = owner.getQueries().getPledge(name);
        return pledge.toProto().toBuilder()
                .setReceipt(owner.getReceipt(pledge.getAnswerLocation()))
                .build();
    }

    private void openRounds() {
        organizations.forEach(organization -> organization.start(getFederation(), timeMillis));
        execute(b, Command.newBuilder().setChangeKeySet(b.generateKeySet(1, 3)));
        for (ScriptedOrganization organization : organizations) {
            execute(organization, Command.newBuilder().setAddOrganization(d.getPublicPart()));
        }
        organizations.add(d);
        d.start(getFederation(), timeMillis);
        for (ScriptedOrganization organization : organizations) {
            execute(organization, createResource("battery"), createResource("plant"));
        }
        execute(
                a,
                createRound(FINALIZED_ROUND, 100, 60_000),
                createRound(CANCELLED_ROUND, 10, 60_000),
                createRound(OPEN_ROUND, 10, HOUR_MILLIS));
        execute(b, createRound(ABORTED_ROUND, 70, 61_000));
        deliverMessages();
    }

    private void submitPledges() {
        Condition total = Condition.newBuilder().setTotalAtLeastKw(100).build();
        execute(a, createPledge(FINALIZED_ROUND, "own", createTerms("a:battery", 10)));
        execute(
                b,
                createPledge(
                        FINALIZED_ROUND, "first", createTerms("b:battery", 20).setCondition(total)),
                createPledge(OPEN_ROUND, "neighbor-in-batch", createTerms("b:plant", 7)),
                createPledge(FINALIZED_ROUND, "regretted", createTerms("b:plant", 5)));
        execute(
                c,
                createPledge(
                        FINALIZED_ROUND, "shared", createTerms("c:battery", 70).setEscrow(Escrow.ESCROW_SHARED)),
                createPledge(
                        ABORTED_ROUND,
                        "shared-again",
                        createTerms("c:battery", 70).setEscrow(Escrow.ESCROW_SHARED)),
                createPledge(CANCELLED_ROUND, "released", createTerms("c:plant", 10)));
        execute(
                d,
                createPledge(
                        FINALIZED_ROUND,
                        "unmet",
                        createTerms("d:battery", 40)
                                .setCondition(Condition.newBuilder().setRequiresResource("c:plant"))));
        deliverMessages();
        execute(a, Command.newBuilder().setChangeKeySet(a.generateKeySet(1, 5)));
        execute(
                b,
                createPledge(
                        FINALIZED_ROUND,
                        "second",
                        createTerms("b:battery", 30).setCondition(total).setReplaces("b:first")),
                Command.newBuilder()
                        .setWithdrawPledge(WithdrawPledgeRequest.newBuilder()
                                .setRoundId(FINALIZED_ROUND)
                                .setName("regretted")));
        execute(
                a,
                Command.newBuilder()
                        .setCancelRound(CancelRoundRequest.newBuilder().setRoundId(CANCELLED_ROUND)));
        deliverMessages();
    }

    private void closeRounds() {
        // The offer leaves before the deadline, and reaches the home after it.
        timeMillis = START_MILLIS + 59_000;
        execute(d, createPledge(FINALIZED_ROUND, "late", createTerms("d:plant", 15)));
        timeMillis = START_MILLIS + 60_000;
        deliverMessages();
        timeMillis = START_MILLIS + 61_000;
        deliverMessages();
        execute(
                c,
                Command.newBuilder()
                        .setRespondToEffect(RespondToEffectRequest.newBuilder()
                                .setEffectId("c:shared")
                                .setResponse(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED)));
        deliverMessages();
    }

    /** The merit order calls 20 kW of the cheap pledge and 10 kW of the divisible one. */
    private void clearCappedRound() {
        Command.Builder round = createRound(CAPPED_ROUND, 30, 70_000);
        RoundTerms.Builder terms = round.getOpenRoundBuilder().getTermsBuilder().setCapKw(30);
        Command.Builder storage = createResource("storage");
        storage.getPutResourceBuilder()
                .getTermsBuilder()
                .addEnergyBudgetsBuilder()
                .setPeriod(terms.getWindow())
                .setEnergyKwh(25);
        execute(d, storage);
        execute(b, round);
        deliverMessages();
        execute(
                a,
                createPledge(CAPPED_ROUND, "cheap", createTerms("a:plant", 20).setPricePerMwh(-5)));
        execute(
                c,
                createPledge(
                        CAPPED_ROUND, "expensive", createTerms("c:plant", 20).setPricePerMwh(90)));
        execute(
                d,
                createPledge(
                        CAPPED_ROUND,
                        "divisible",
                        createTerms("d:storage", 25).setMinKw(5).setPricePerMwh(30)),
                createPledge(CAPPED_ROUND, "above-budget", createTerms("d:storage", 1)));
        deliverMessages();
        timeMillis = START_MILLIS + 70_000;
        deliverMessages();
    }
}
