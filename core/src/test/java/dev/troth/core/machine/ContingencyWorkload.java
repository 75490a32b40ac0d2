package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createBudget;
import static dev.troth.core.machine.Requests.createEnd;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createPut;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.Escrow.ESCROW_FIRM;
import static dev.troth.proto.Escrow.ESCROW_SHARED;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Overlapping rounds with standby, stand-downs and hard limits, under declines, silent agents, outages and clock differences. */
final class ContingencyWorkload {
    private static final List<String> ORGANIZATION_IDS = List.of("a", "b", "c", "d");
    private static final long UNIT_KW = 3_600;

    private record Step(long timeMillis, Runnable action) {}

    final TestFederation federation;
    final List<String> roundIds = new ArrayList<>();

    private final SplittableRandom random;
    private final List<String> resourceIds = new ArrayList<>();
    private final List<Step> steps = new ArrayList<>();
    private int pledgeCount;

    ContingencyWorkload(long seed) {
        this(seed, EscrowLimits.DEFAULT);
    }

    ContingencyWorkload(long seed, EscrowLimits limits) {
        this(seed, Rules.NEWEST, limits);
    }

    ContingencyWorkload(long seed, Rules rules, EscrowLimits limits) {
        random = new SplittableRandom(seed);
        federation = new TestFederation(random.nextLong(), rules, limits, ORGANIZATION_IDS.toArray(String[]::new));
    }

    void run() {
        for (int index = random.nextInt(4, 9); index > 0; index--) {
            String resourceId = Identifiers.join(ORGANIZATION_IDS.get(index % 4), "plant" + index);
            ResourceTerms.Builder terms = createResourceTerms(UNIT_KW * choose(8, 12, 20, 60))
                    .setZone(choose("north", "north", "north", "south"));
            if (drawChance(25)) {
                terms.addEnergyBudgets(createBudget(createWindow(0, 1), random.nextInt(300, 900)));
            }
            resourceIds.add(resourceId);
            federation.execute(Identifiers.getOrganizationId(resourceId), ADMIN, createPut(resourceId, terms));
        }
        federation.delayLinks(drawOrganizationId(), choose(0, 0, 0, 100, 900));
        federation.getOrganization(drawOrganizationId()).clockOffsetMillis = choose(0, 0, 700, 7_000);
        for (int index = random.nextInt(1, 4); index > 0; index--) {
            planRound(Identifiers.join(drawOrganizationId(), "round" + index));
        }
        for (int count = random.nextInt(3); count > 0; count--) {
            long startMillis = drawTimeMillis(DEADLINE + 10_000);
            long endMillis = startMillis + choose(200, 2_500, 9_000, 25_000, 400_000);
            String organizationId = drawOrganizationId();
            steps.add(new Step(
                    startMillis,
                    drawChance(50)
                            ? () -> federation.pause(organizationId, endMillis)
                            : () -> federation.isolate(organizationId, endMillis)));
        }
        steps.sort(Comparator.comparingLong(Step::timeMillis));
        for (Step step : steps) {
            federation.runUntil(step.timeMillis());
            step.action().run();
        }
        federation.runFor(HOUR);
    }

    private void planRound(String roundId) {
        long deadlineMillis = DEADLINE + 10_000 + choose(0, 0, 100, 4_000);
        long leadMillis = choose(0, 10_000, 45_000, 45_000);
        long targetKw = UNIT_KW * random.nextInt(3, 12);
        RoundTerms.Builder terms = createRoundTerms(targetKw)
                .setDeadlineMillis(deadlineMillis)
                .setWindow(Window.newBuilder()
                        .setStartMillis(deadlineMillis + leadMillis)
                        .setEndMillis(deadlineMillis + leadMillis + choose(9_000, 30_000, 30_000)))
                .setCapKw(targetKw + UNIT_KW * random.nextInt(2))
                .setStandbyKw(UNIT_KW * choose(0, 1, 5, 10, 40))
                .setMaxKw(drawChance(35) ? targetKw + UNIT_KW * random.nextInt(1, 4) : 0)
                .setRequiredKw(leadMillis > 30_000 ? choose(0L, targetKw, targetKw / 2) : 0)
                .setAcknowledgeWithinMillis(choose(0, 0, 2_000, 6_000))
                .setGraceMillis(choose(300, 3_000))
                .addAllAudience(ORGANIZATION_IDS);
        if (drawChance(10)) {
            terms.setMaxPricePerMwh(2).addZones("north");
        }
        roundIds.add(roundId);
        planCommand(federation.getTimeMillis(), roundId, OPERATOR, createOpen(roundId, terms));
        for (int count = choose(0, 0, 1, 2); count > 0; count--) {
            long timeMillis = drawTimeMillis(deadlineMillis);
            planCommand(
                    timeMillis,
                    roundId,
                    OPERATOR,
                    createEnd(roundId, drawChance(40) ? 0 : timeMillis + random.nextInt(60_000)));
        }
        Map<String, String> resourceIdByPledge = new TreeMap<>();
        for (int count = random.nextInt(3, 12); count > 0; count--) {
            String resourceId = resourceIds.get(random.nextInt(resourceIds.size()));
            resourceIdByPledge.put(
                    Identifiers.join(Identifiers.getOrganizationId(resourceId), "p" + ++pledgeCount), resourceId);
        }
        resourceIdByPledge.forEach((pledgeId, resourceId) -> planPledge(
                roundId,
                pledgeId,
                drawPledge(resourceId, resourceIdByPledge.keySet().toArray(String[]::new), targetKw),
                deadlineMillis));
    }

    private void planPledge(String roundId, String pledgeId, PledgeTerms.Builder terms, long deadlineMillis) {
        String name = Identifiers.getName(pledgeId);
        planCommand(START + random.nextInt(6_000, 7_000), pledgeId, AGENT, createSubmit(roundId, name, terms));
        if (drawChance(8)) {
            terms.setKw(UNIT_KW * random.nextInt(1, 6)).clearMinKw().setReplaces(pledgeId);
            planCommand(
                    deadlineMillis - random.nextInt(150), pledgeId, AGENT, createSubmit(roundId, name + "-new", terms));
        }
        if (drawChance(25)) {
            planCommand(
                    drawTimeMillis(deadlineMillis),
                    pledgeId,
                    AGENT,
                    createResponse(pledgeId, EFFECT_RESPONSE_DECLINED));
        }
        for (int version = choose(0, 2, 2, 2); version < 2; version++) {
            Command.Builder report = Command.newBuilder();
            report.getReportDeliveryBuilder()
                    .setEffectId(pledgeId)
                    .setDeliveredKwh(random.nextInt(3))
                    .setIfVersion(version);
            planCommand(drawTimeMillis(deadlineMillis) + 60_000L * (version + 1), pledgeId, AGENT, report.build());
            Command.Builder claim = createResponse(pledgeId, EFFECT_RESPONSE_ACKNOWLEDGED).toBuilder();
            claim.getRespondToEffectBuilder().setInstance("instance" + version);
            planCommand(drawTimeMillis(deadlineMillis), pledgeId, AGENT, claim.build());
        }
        // An acknowledgement that precedes the effect is refused.
        for (int count = choose(0, 3, 6, 6); count > 0; count--) {
            planCommand(
                    drawTimeMillis(deadlineMillis + 300),
                    pledgeId,
                    AGENT,
                    createResponse(pledgeId, EFFECT_RESPONSE_ACKNOWLEDGED));
        }
    }

    private PledgeTerms.Builder drawPledge(String resourceId, String[] pledgeIds, long targetKw) {
        int units = random.nextInt(1, 7);
        PledgeTerms.Builder terms = createFirm(resourceId, UNIT_KW * units)
                .setEscrow(choose(ESCROW_SHARED, ESCROW_FIRM))
                .setMinKw(drawChance(50) ? 0 : UNIT_KW * random.nextInt(units))
                .setPricePerMwh(random.nextInt(4))
                .setStandby(drawChance(80));
        switch (random.nextInt(14)) {
            case 0, 1 -> terms.getConditionBuilder().setTotalAtLeastKw(targetKw + UNIT_KW * random.nextInt(-1, 2));
            case 2 -> terms.getConditionBuilder().setParticipantsAtLeast(random.nextInt(2, 4));
            case 3 ->
                terms.getConditionBuilder()
                        .getZoneTotalAtLeastBuilder()
                        .setZone("north")
                        .setKw(targetKw / 2);
            case 4 ->
                terms.getConditionBuilder()
                        .getAnyOfBuilder()
                        .addConditions(requirePledge(choose(pledgeIds)))
                        .addConditions(requirePledge(choose(pledgeIds)));
            case 5, 6 -> terms.setCondition(requirePledge(choose(pledgeIds)));
            default -> {}
        }
        return terms;
    }

    private void planCommand(long timeMillis, String objectId, Caller caller, Command command) {
        steps.add(new Step(
                timeMillis, () -> federation.execute(Identifiers.getOrganizationId(objectId), caller, command)));
    }

    private long drawTimeMillis(long deadlineMillis) {
        return deadlineMillis + random.nextInt(-50, choose(150, 400, 2_000, 8_000, 25_000, 70_000));
    }

    private String drawOrganizationId() {
        return ORGANIZATION_IDS.get(random.nextInt(ORGANIZATION_IDS.size()));
    }

    private boolean drawChance(int percent) {
        return random.nextInt(100) < percent;
    }

    @SafeVarargs
    private <T> T choose(T... options) {
        return options[random.nextInt(options.length)];
    }
}
