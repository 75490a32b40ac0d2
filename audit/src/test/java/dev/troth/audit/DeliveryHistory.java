package dev.troth.audit;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.Condition;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.Escrow;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.Role;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.proto.WithdrawPledgeRequest;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A deterministic history in which plants fail to deliver. Each step has its own time, and asserts
 * no result, so that a build with a planted bug can write the history too.
 */
public final class DeliveryHistory extends ScriptedHistory {
    public static final String DECLINED_ROUND = "a:declined";
    public static final String STALE_ROUND = "a:stale";

    private DeliveryHistory(Rules initialRules, Consumer<ScriptedOrganization> afterBlock) {
        super(initialRules, afterBlock);
    }

    public static DeliveryHistory run() {
        return run(Rules.NEWEST);
    }

    public static DeliveryHistory run(Rules rules) {
        return run(rules, _ -> {});
    }

    /** Upgrades by one version. The home of most rounds, a, upgrades last, so the others have its rounds in newer blocks. */
    public static DeliveryHistory runWithUpgrades(Rules initialRules) {
        Map<String, Integer> upgradeHeights = Map.of("a", 80, "b", 3, "c", 8);
        return run(initialRules, organization -> {
            if (organization.getBlocks().size() >= upgradeHeights.get(organization.getId())) {
                organization.rules = initialRules.findNext();
            }
        });
    }

    public static DeliveryHistory run(Rules initialRules, Consumer<ScriptedOrganization> afterBlock) {
        DeliveryHistory history = new DeliveryHistory(initialRules, afterBlock);
        for (ScriptedOrganization organization : history.organizations) {
            organization.start(history.getFederation(), history.timeMillis);
            history.execute(organization, createResource("plant"));
        }
        history.declineAfterSettlement();
        history.declineWhileClosing();
        history.finalizeAfterStaleVote();
        history.declineDeferredEffects();
        history.outlastWindows();
        history.setBudgetAfterPruning();
        history.putAsAgent();
        history.askEarly();
        return history;
    }

    /** The decline of the line costs its dependent its condition, and the round its target. */
    private void declineAfterSettlement() {
        openRound(a, DECLINED_ROUND, createRoundTerms(50, 10_000, createWindow(2, 3)));
        submit(b, createPledge(DECLINED_ROUND, "line", createTerms("b:plant", 30)));
        submit(b, createPledge(DECLINED_ROUND, "large", createTerms("b:plant", 20)));
        submit(
                b,
                createPledge(DECLINED_ROUND, "shrunk", createTerms("b:plant", 1).setReplaces("b:large")));
        submit(c, createPledge(DECLINED_ROUND, "dependent", createDependent("c:plant", 20, "b:line")));
        submit(c, createPledge(DECLINED_ROUND, "unmet", createDependent("c:plant", 20, "b:large")));
        submit(a, createPledge(DECLINED_ROUND, "unconditional", createTerms("a:plant", 10)));
        skipTo(10_000);
        submit(b, createDecline("b:line"));
    }

    /** The round leaves the pledge out, and its capacity stays consumed. */
    private void declineWhileClosing() {
        openRound(
                a,
                "a:tripped",
                createRoundTerms(10, 20_000, createWindow(3, 4)).setCapKw(200).setGraceMillis(2_000));
        openRound(a, "a:after-trip", createRoundTerms(10, 22_000, createWindow(3, 4)));
        submit(b, createPledge("a:tripped", "tripped", createTerms("b:plant", 100)));
        submit(c, createPledge("a:tripped", "reserve", createTerms("c:plant", 10)));
        isolateUntil(b, 20_600);
        submit(b, createDecline("b:tripped"));
        submit(b, createPledge("a:after-trip", "after-trip", createTerms("b:plant", 100)));
        skipTo(22_000);
    }

    /** By the time that c votes, the vote of b is stale, and b lets the Confirm time out. */
    private void finalizeAfterStaleVote() {
        openRound(
                a, STALE_ROUND, createRoundTerms(20, 30_000, createWindow(4, 5)).setGraceMillis(20_000));
        submit(b, createPledge(STALE_ROUND, "early", createTerms("b:plant", 10)));
        submit(c, createPledge(STALE_ROUND, "slow", createDependent("c:plant", 10, "b:early")));
        isolateUntil(c, 44_000);
        isolateUntil(b, 70_000);
        skipTo(70_000);
    }

    /** Three effects wait for b. One is activated, one is declined, and one rests on the declined one. */
    private void declineDeferredEffects() {
        openRound(a, "a:deferred", createRoundTerms(10, 80_000, createWindow(5, 6)));
        submit(a, createPledge("a:deferred", "carrier", createTerms("a:plant", 10)));
        submit(b, createPledge("a:deferred", "absent", createTerms("b:plant", 10)));
        submit(c, createPledge("a:deferred", "activated", createDependent("c:plant", 10, "b:absent")));
        submit(c, createPledge("a:deferred", "waiting", createDependent("c:plant", 10, "b:absent")));
        submit(a, createPledge("a:deferred", "cancelled", createDependent("a:plant", 10, "c:waiting")));
        isolateUntil(b, 82_000);
        isolated.add(b);
        submit(c, createDecline("c:waiting"));
        isolated.clear();
        skipTo(83_000);
    }

    /** One round needs b and expires. The other finalizes without it, and its effect at b expires. */
    private void outlastWindows() {
        openRound(a, "a:expired", createRoundTerms(10, 90_000, createShortWindow(90_000, 98_000)));
        openRound(a, "a:too-late", createRoundTerms(10, 90_000, createShortWindow(90_000, 98_000)));
        submit(b, createPledge("a:expired", "needed", createTerms("b:plant", 10)));
        submit(b, createPledge("a:too-late", "expired", createTerms("b:plant", 10)));
        submit(c, createPledge("a:too-late", "punctual", createTerms("c:plant", 10)));
        isolateUntil(b, 99_000);
        skipTo(99_000);
    }

    /** The first commitment is 100 kWh, so the budget of 120 kWh leaves no room for the second. */
    private void setBudgetAfterPruning() {
        Command.Builder storage = createResource("storage");
        ResourceTerms.Builder terms =
                storage.getPutResourceBuilder().getTermsBuilder().setCapacityKw(36_000);
        submit(c, storage);
        openRound(a, "a:first-use", createRoundTerms(1, 100_000, createShortWindow(101_000, 111_000)));
        submit(c, createPledge("a:first-use", "first-use", createTerms("c:storage", 36_000)));
        skipTo(100_000);
        skipTo(300_000);
        terms.addEnergyBudgetsBuilder().setPeriod(createWindow(0, 1)).setEnergyKwh(120);
        submit(c, storage);
        openRound(a, "a:second-use", createRoundTerms(1, 310_000, createShortWindow(311_000, 321_000)));
        submit(c, createPledge("a:second-use", "second-use", createTerms("c:storage", 36_000)));
        skipTo(310_000);
    }

    /** The first put lowers the capacity, and the second exceeds the ceiling. */
    private void putAsAgent() {
        Caller agent = Caller.newBuilder()
                .setTokenName("agent")
                .setSubject("agent")
                .setRole(Role.ROLE_AGENT)
                .build();
        Command.Builder fleet = createResource("fleet");
        ResourceTerms.Builder terms =
                fleet.getPutResourceBuilder().getTermsBuilder().addAgents(agent.getSubject());
        submit(b, fleet);
        for (long capacityKw : List.of(50L, 200L)) {
            terms.setCapacityKw(capacityKw);
            b.executeCommands(agent, List.of(fleet.build()), timeMillis);
        }
    }

    /**
     * A slow answer gives c a lead of about 1 s. In its next round, a withdraws a pledge that is locked already and pledges
     * that capacity again, and b answers the early request only after the deadline.
     */
    private void askEarly() {
        openRound(c, "c:slow", createRoundTerms(10, 320_000, createWindow(6, 7)).setGraceMillis(3_000));
        submit(b, createPledge("c:slow", "slow-answer", createTerms("b:plant", 10)));
        isolated.add(b);
        skipTo(320_000);
        isolated.clear();
        skipTo(320_800);
        openRound(
                c, "c:early", createRoundTerms(10, 330_000, createWindow(7, 8)).setGraceMillis(3_000));
        openRound(c, "c:out-of-reach", createRoundTerms(1_000, 330_000, createWindow(7, 8)));
        submit(b, createPledge("c:early", "unanswered", createTerms("b:plant", 10)));
        submit(a, createPledge("c:early", "locked", createTerms("a:plant", 10).setEscrow(Escrow.ESCROW_SHARED)));
        isolated.add(b);
        skipTo(329_200);
        submit(
                a,
                Command.newBuilder()
                        .setWithdrawPledge(WithdrawPledgeRequest.newBuilder()
                                .setRoundId("c:early")
                                .setName("locked")));
        submit(a, createPledge("c:out-of-reach", "after-lock", createTerms("a:plant", 100)));
        isolateUntil(b, 331_000);
        skipTo(331_000);
    }

    /** Small steps keep the home from taking the wait for its own outage. It delivers nothing after the last. */
    private void isolateUntil(ScriptedOrganization absent, long offsetMillis) {
        isolated.add(absent);
        while (timeMillis + 500 < START_MILLIS + offsetMillis) {
            skipTo(timeMillis + 400 - START_MILLIS);
        }
        isolated.clear();
    }

    private void submit(ScriptedOrganization organization, Command.Builder command) {
        timeMillis += 10;
        organization.executeCommands(List.of(command.build()), timeMillis);
        deliverMessages();
    }

    private static RoundTerms.Builder createRoundTerms(long targetKw, long deadlineOffsetMillis, Window window) {
        return RoundTerms.newBuilder()
                .setTargetKw(targetKw)
                .setDeadlineMillis(START_MILLIS + deadlineOffsetMillis)
                .setGraceMillis(300)
                .setWindow(window);
    }

    private static Window createShortWindow(long startOffsetMillis, long endOffsetMillis) {
        return Window.newBuilder()
                .setStartMillis(START_MILLIS + startOffsetMillis)
                .setEndMillis(START_MILLIS + endOffsetMillis)
                .build();
    }

    private static PledgeTerms.Builder createDependent(String resourceId, long kw, String requiredId) {
        return createTerms(resourceId, kw).setCondition(Condition.newBuilder().setRequiresPledge(requiredId));
    }

    static Command.Builder createDecline(String pledgeId) {
        return Command.newBuilder()
                .setRespondToEffect(RespondToEffectRequest.newBuilder()
                        .setEffectId(pledgeId)
                        .setResponse(EffectResponse.EFFECT_RESPONSE_DECLINED));
    }
}
