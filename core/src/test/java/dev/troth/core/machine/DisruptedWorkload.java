package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createCancel;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createPut;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.core.machine.Requests.createWithdraw;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.Escrow.ESCROW_FIRM;
import static dev.troth.proto.Escrow.ESCROW_SHARED;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.Condition;
import dev.troth.proto.Event;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Seeded traffic in which plants fail to deliver. Pledges depend on each other's amounts and shrink, organizations stop
 * just after voting, windows end while their rounds close, pledges are declined in every phase, and energy budgets are
 * set for periods whose commitments have been pruned. Clocks differ, and pledges change after they were asked early.
 */
final class DisruptedWorkload {
    private static final List<String> ORGANIZATION_IDS = List.of("a", "b", "c", "d");

    /** One unit for one second is 1 kWh. */
    private static final long UNIT_KW = 3_600;

    static final long OPEN_MILLIS = 400;
    private static final long PRUNING_MILLIS = 180_000;

    /** Rules version 4 refuses a window that ends sooner after the deadline. */
    private static final long MIN_CLOSING_MILLIS = 7_000;

    private record PlannedPledge(String roundId, String id, String resourceId) {}

    final TestFederation federation;

    private final SplittableRandom random;
    private final int sharedPercent;
    private final int conditionPercent;
    private final int declinePercent;
    private final int outagePercent;
    private final List<String> resourceIds = new ArrayList<>();
    private final List<SubmitPledgeRequest> submissions = new ArrayList<>();
    private final Map<String, Integer> readEventCounts = new HashMap<>();
    private int nameCount;

    DisruptedWorkload(long seed, Rules initialRules) {
        random = new SplittableRandom(seed);
        federation = new TestFederation(random.nextLong(), initialRules, ORGANIZATION_IDS.toArray(String[]::new));
        sharedPercent = choose(List.of(0, 30, 80, 80));
        conditionPercent = choose(List.of(30, 60, 90));
        declinePercent = choose(List.of(2, 10, 25));
        outagePercent = choose(List.of(5, 20, 40));
        int maxOffsetMillis = choose(List.of(0, 120));
        federation
                .getOrganizations()
                .forEach(organization -> organization.clockOffsetMillis = random.nextInt(maxOffsetMillis + 1));
    }

    void run() {
        for (int index = random.nextInt(4, 9); index > 0; index--) {
            resourceIds.add(Identifiers.join(ORGANIZATION_IDS.get(index % ORGANIZATION_IDS.size()), "plant" + index));
            putResource(resourceIds.getLast(), ADMIN);
        }
        for (int cohort = 0; cohort < 3; cohort++) {
            runCohort();
            federation.runFor(choose(List.of(0L, PRUNING_MILLIS)));
            resourceIds.stream()
                    .filter(_ -> drawChance(40))
                    .toList()
                    .forEach(id -> putResource(id, choose(List.of(ADMIN, AGENT))));
        }
        federation.runFor(3 * HOUR);
    }

    private void runCohort() {
        long deadlineMillis = federation.getTimeMillis() + OPEN_MILLIS;
        List<PlannedPledge> planned = new ArrayList<>();
        for (int remaining = random.nextInt(1, 5); remaining > 0; remaining--) {
            String roundId = openRound(deadlineMillis + choose(List.of(0, 0, 25, 50, 140)));
            for (int pledgeCount = random.nextInt(3, 10); pledgeCount > 0; pledgeCount--) {
                String resourceId = choose(resourceIds);
                String pledgeId = Identifiers.join(Identifiers.getOrganizationId(resourceId), "p" + ++nameCount);
                planned.add(new PlannedPledge(roundId, pledgeId, resourceId));
            }
        }
        int firstIndex = submissions.size();
        federation.runFor(50);
        planned.forEach(
                pledge -> submit(pledge.roundId(), Identifiers.getName(pledge.id()), drawPledge(pledge, planned)));
        // Steps are short while the rounds close, and then grow until most outages have ended.
        for (long lateMillis = 0; lateMillis < 60_000; lateMillis = federation.getTimeMillis() - deadlineMillis) {
            federation.runFor(random.nextLong(Math.max(20, lateMillis / 4)));
            performStep(choose(submissions.subList(firstIndex, submissions.size())), deadlineMillis);
            ORGANIZATION_IDS.forEach(this::stopOrganizationsThatAnswered);
        }
    }

    private void performStep(SubmitPledgeRequest request, long deadlineMillis) {
        String organizationId = Identifiers.getOrganizationId(request.getTerms().getResource());
        String pledgeId = Identifiers.join(organizationId, request.getName());
        long lateMillis = federation.getTimeMillis() - deadlineMillis;
        if (drawChance(declinePercent)) {
            federation.execute(
                    organizationId,
                    choose(List.of(AGENT, OPERATOR, ADMIN)),
                    createResponse(pledgeId, EFFECT_RESPONSE_DECLINED));
        } else if (lateMillis > 0 && drawChance(10)) {
            federation.execute(organizationId, AGENT, createResponse(pledgeId, EFFECT_RESPONSE_ACKNOWLEDGED));
        } else if (lateMillis < 50 && drawChance(15)) {
            long kw = UNIT_KW * random.nextLong(1, request.getTerms().getKw() / UNIT_KW + 2);
            submit(
                    request.getRoundId(),
                    "p" + ++nameCount,
                    request.getTerms().toBuilder().setKw(kw).clearMinKw().setReplaces(pledgeId));
        } else if (lateMillis < 50 && drawChance(lateMillis < -150 ? 3 : 15)) {
            federation.execute(organizationId, AGENT, createWithdraw(request.getRoundId(), request.getName()));
        } else if (lateMillis > -150 && lateMillis < 0 && drawChance(15)) {
            submit(
                    request.getRoundId(),
                    "p" + ++nameCount,
                    request.getTerms().toBuilder().clearReplaces());
        } else if (Math.abs(lateMillis) < 60 && drawChance(2)) {
            federation.execute(
                    Identifiers.getOrganizationId(request.getRoundId()), OPERATOR, createCancel(request.getRoundId()));
        } else if (Math.abs(lateMillis) < 60 && drawChance(outagePercent / 3)) {
            stopOrganization(organizationId);
        } else if (drawChance(1)) {
            putResource(request.getTerms().getResource(), choose(List.of(ADMIN, AGENT)));
        }
    }

    private void stopOrganizationsThatAnswered(String homeId) {
        List<Event> events = federation.getOrganization(homeId).events;
        for (Event event : events.subList(readEventCounts.getOrDefault(homeId, 0), events.size())) {
            RoundEvent round = event.getRound();
            String senderId = round.getCause().getSender();
            if ((round.hasVotesReceived() || round.hasGrantsReported() || round.hasConfirmed() || round.hasApplied())
                    && !senderId.equals(homeId)
                    && drawChance(outagePercent / 2)) {
                stopOrganization(senderId);
            }
        }
        readEventCounts.put(homeId, events.size());
    }

    private void stopOrganization(String organizationId) {
        federation.pause(
                organizationId, federation.getTimeMillis() + choose(List.of(150, 400, 2_000, 14_000, 14_000, 40_000)));
    }

    private void putResource(String resourceId, Caller caller) {
        ResourceTerms.Builder terms = createResourceTerms(UNIT_KW * choose(List.of(8, 12, 20, 60)));
        // Version 1 does not count pruned commitments toward a later budget.
        if (federation.getOwner(resourceId).rules.has(Feature.LOGGED_PRUNING) && random.nextBoolean()) {
            terms.addEnergyBudgetsBuilder()
                    .setPeriod(createWindow(0, random.nextInt(1, 3)))
                    .setEnergyKwh(choose(List.of(100, 400, 1_500)) + random.nextInt(200));
        }
        federation.execute(Identifiers.getOrganizationId(resourceId), caller, createPut(resourceId, terms));
    }

    private String openRound(long deadlineMillis) {
        String roundId = Identifiers.join(choose(ORGANIZATION_IDS), "round" + ++nameCount);
        long startMillis = deadlineMillis + choose(List.of(0, 0, 0, 20_000));
        long endMillis = startMillis + choose(List.of(80, 250, 3_000, 20_000, 60_000, 60_000));
        if (federation.getOwner(roundId).rules.has(Feature.GRANT_CLOSING)
                && endMillis < deadlineMillis + MIN_CLOSING_MILLIS) {
            endMillis += MIN_CLOSING_MILLIS;
        }
        RoundTerms.Builder terms = createRoundTerms(UNIT_KW * random.nextInt(1, 16))
                .setDeadlineMillis(deadlineMillis)
                .setWindow(Window.newBuilder().setStartMillis(startMillis).setEndMillis(endMillis))
                .setGraceMillis(choose(List.of(40, 120, 300, 3_000, 30_000)))
                .setConfirmFirmPledges(!drawChance(8))
                .setDecideByMillis(drawChance(5) ? deadlineMillis + random.nextInt(1, 4_000) : 0);
        terms.setCapKw(drawChance(20) ? terms.getTargetKw() + UNIT_KW * random.nextInt(3) : 0);
        federation.openRound(roundId, terms);
        return roundId;
    }

    private PledgeTerms.Builder drawPledge(PlannedPledge pledge, List<PlannedPledge> planned) {
        int units = random.nextInt(2, 9);
        PledgeTerms.Builder terms = createFirm(pledge.resourceId(), UNIT_KW * units)
                .setEscrow(drawChance(sharedPercent) ? ESCROW_SHARED : ESCROW_FIRM)
                .setMinKw(random.nextBoolean() ? 0 : UNIT_KW * random.nextInt(1, units))
                .setPricePerMwh(random.nextInt(4));
        List<PlannedPledge> neighbors =
                Promises.filter(planned, other -> other.roundId().equals(pledge.roundId()));
        return drawChance(conditionPercent) ? terms.setCondition(drawCondition(neighbors)) : terms;
    }

    private Condition drawCondition(List<PlannedPledge> neighbors) {
        Condition.Builder condition = Condition.newBuilder();
        long minKw = drawChance(35) ? UNIT_KW * random.nextInt(1, 7) + choose(List.of(0, 0, 1)) : 0;
        switch (random.nextInt(8)) {
            case 0 -> condition.setTotalAtLeastKw(UNIT_KW * random.nextInt(5, 25));
            case 1 ->
                condition
                        .getAnyOfBuilder()
                        .addConditions(drawCondition(neighbors))
                        .addConditions(drawCondition(neighbors));
            case 2, 3 ->
                condition.setRequiresResource(choose(neighbors).resourceId()).setMinKw(minKw);
            default -> condition.setRequiresPledge(choose(neighbors).id()).setMinKw(minKw);
        }
        return condition.build();
    }

    private void submit(String roundId, String name, PledgeTerms.Builder terms) {
        Command command = createSubmit(roundId, name, terms);
        submissions.add(command.getSubmitPledge());
        federation.execute(Identifiers.getOrganizationId(terms.getResource()), AGENT, command);
    }

    private boolean drawChance(int percent) {
        return random.nextInt(100) < percent;
    }

    private <T> T choose(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
