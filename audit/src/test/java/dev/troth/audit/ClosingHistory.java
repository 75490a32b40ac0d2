package dev.troth.audit;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Command;
import dev.troth.proto.Condition;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.Escrow;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RoundTerms;
import java.util.List;

/**
 * A deterministic history of three organizations that depends on the energy rule, on the later passes of the cap
 * selection, and on every state of a closing round. Each step has its own hours of delivery.
 */
final class ClosingHistory extends ScriptedHistory {
    static final String CAPPED_ROUND = "a:capped";
    static final String PARKED_ROUND = "b:parked";

    private static final long TICK_MILLIS = 400;

    private ClosingHistory(Rules rules) {
        super(rules, _ -> {});
    }

    static ClosingHistory run(Rules rules) {
        ClosingHistory history = new ClosingHistory(rules);
        for (ScriptedOrganization organization : history.organizations) {
            organization.start(history.getFederation(), history.timeMillis);
            history.execute(organization, createResource("battery"));
        }
        history.competeForEnergy();
        history.lowerEnergyBudget();
        history.clearCappedRound();
        history.breakDeadlock();
        history.closeDuringPartition();
        return history;
    }

    /** The windows are disjoint, so only the energy of the first round's lock makes the second wait. */
    private void competeForEnergy() {
        execute(c, createStorage(100));
        openRound(a, "a:energy", createRoundTerms(70, 10_000, 2, 3));
        openRound(b, "b:energy", createRoundTerms(70, 10_000, 3, 4));
        openRound(a, "a:two-periods", createRoundTerms(10, 11_000, 3, 6));
        execute(
                c,
                createPledge("a:energy", "locked-energy", createShared("c:storage", 70)),
                createPledge("b:energy", "taken-energy", createShared("c:storage", 70)),
                createPledge("a:two-periods", "above-second-budget", createTerms("c:storage", 11)),
                createPledge("a:two-periods", "at-second-budget", createTerms("c:storage", 10)));
        deliverMessages();
        skipTo(11_000);
    }

    /** The first put is refused. No result is asserted, so that a build with a planted bug can write the history too. */
    private void lowerEnergyBudget() {
        c.executeCommands(List.of(createStorage(79).build()), timeMillis);
        Command decline = Command.newBuilder()
                .setRespondToEffect(RespondToEffectRequest.newBuilder()
                        .setEffectId("c:locked-energy")
                        .setResponse(EffectResponse.EFFECT_RESPONSE_DECLINED))
                .build();
        timeMillis += 10;
        c.executeCommands(List.of(decline, createStorage(10).build()), timeMillis);
    }

    /**
     * The first pass ends above the cap, because a cheap pledge requires 120 kW. The second releases that pledge. The one that
     * requires the line is deferred, because the line's organization is isolated.
     */
    private void clearCappedRound() {
        Command.Builder line = createResource("line");
        line.getPutResourceBuilder().getTermsBuilder().setProduct("line");
        execute(c, line);
        openRound(a, CAPPED_ROUND, createRoundTerms(85, 20_000, 6, 7).setCapKw(90));
        execute(c, createPledge(CAPPED_ROUND, "line", createTerms("c:line", 50)));
        execute(
                a,
                createPledge(
                        CAPPED_ROUND,
                        "above-cap",
                        createTerms("a:battery", 40)
                                .setPricePerMwh(-5)
                                .setCondition(Condition.newBuilder().setTotalAtLeastKw(120))),
                createPledge(
                        CAPPED_ROUND,
                        "deferred",
                        createTerms("a:battery", 5)
                                .setPricePerMwh(-9)
                                .setCondition(Condition.newBuilder().setRequiresResource("c:line"))));
        execute(
                b,
                createPledge(
                        CAPPED_ROUND,
                        "divisible",
                        createShared("b:battery", 100).setMinKw(10).setPricePerMwh(30)));
        closeWithout(c, 20_000);
    }

    /** Each home locks its own battery before the other's request arrives. */
    private void breakDeadlock() {
        for (ScriptedOrganization home : List.of(a, b)) {
            String roundId = home.getId() + ":deadlock";
            openRound(home, roundId, createRoundTerms(200, 30_000, 7, 8).setGraceMillis(5_000));
            execute(a, createPledge(roundId, "deadlock-" + home.getId(), createShared("a:battery", 100)));
            execute(b, createPledge(roundId, "deadlock-" + home.getId(), createShared("b:battery", 100)));
        }
        closeWithout(a, 30_000);
    }

    /** The first round holds a lock until it parks. Of those that queue behind it, one precommits and one subscribes. */
    private void closeDuringPartition() {
        openRound(b, PARKED_ROUND, createRoundTerms(110, 40_000, 8, 9).setGraceMillis(1_500));
        openRound(b, "b:precommitted", createRoundTerms(10, 40_001, 8, 9));
        openRound(b, "b:subscribed", createRoundTerms(100, 40_002, 8, 9));
        openRound(a, "a:expired", createRoundTerms(10, 40_000, 8, 9).setDecideByMillis(START_MILLIS + 42_000));
        execute(a, createPledge("b:precommitted", "precommitted", createShared("a:battery", 10)));
        execute(
                b,
                createPledge(PARKED_ROUND, "released", createShared("b:battery", 100)),
                createPledge("b:precommitted", "unconfirmed", createShared("b:battery", 100)),
                createPledge("b:subscribed", "subscribed", createShared("b:battery", 100)));
        execute(
                c,
                createPledge(PARKED_ROUND, "isolated", createTerms("c:battery", 10)),
                createPledge("a:expired", "expired", createTerms("c:battery", 10)));
        closeWithout(c, 40_002);
    }

    /** Isolates {@code absent} for 4 s from the deadline. The first 1.1 s have no block, which restarts grace. */
    private void closeWithout(ScriptedOrganization absent, long deadlineOffsetMillis) {
        deliverMessages();
        isolated.add(absent);
        skipTo(deadlineOffsetMillis);
        for (long elapsedMillis = 1_100; elapsedMillis < 4_000; elapsedMillis += TICK_MILLIS) {
            skipTo(deadlineOffsetMillis + elapsedMillis);
        }
        isolated.clear();
        skipTo(deadlineOffsetMillis + 4_000);
    }

    private static RoundTerms.Builder createRoundTerms(
            long targetKw, long deadlineOffsetMillis, int startHour, int endHour) {
        return RoundTerms.newBuilder()
                .setTargetKw(targetKw)
                .setDeadlineMillis(START_MILLIS + deadlineOffsetMillis)
                .setGraceMillis(300)
                .setWindow(createWindow(startHour, endHour));
    }

    private static Command.Builder createStorage(long firstBudgetKwh) {
        Command.Builder storage = createResource("storage");
        ResourceTerms.Builder terms = storage.getPutResourceBuilder().getTermsBuilder();
        terms.addEnergyBudgetsBuilder().setPeriod(createWindow(2, 4)).setEnergyKwh(firstBudgetKwh);
        terms.addEnergyBudgetsBuilder().setPeriod(createWindow(4, 6)).setEnergyKwh(20);
        return storage;
    }

    private static PledgeTerms.Builder createShared(String resourceId, long kw) {
        return createTerms(resourceId, kw).setEscrow(Escrow.ESCROW_SHARED);
    }
}
