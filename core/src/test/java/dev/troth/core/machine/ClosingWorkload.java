package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createBudget;
import static dev.troth.core.machine.Requests.createCancel;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createPut;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.core.machine.Requests.createWithdraw;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.Escrow.ESCROW_FIRM;
import static dev.troth.proto.Escrow.ESCROW_SHARED;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.Condition;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A few rounds that close together on a few resources, with several pledges of one round on one resource. Links can be slow,
 * windows short, and organizations stop at any time. Rounds that include an older organization have its rules version.
 */
final class ClosingWorkload {
    private static final List<String> NEWEST_IDS = List.of("a", "b", "c", "d");

    /** One unit for one second is 1 kWh. */
    private static final long UNIT_KW = 3_600;

    private static final long FIRST_DEADLINE_MILLIS = START + 20_000;

    record Outage(String organizationId, long startMillis, long endMillis) {}

    private record Step(long timeMillis, Runnable action) {}

    final TestFederation federation;
    final List<String> roundIds = new ArrayList<>();
    final List<Outage> outages = new ArrayList<>();
    final Map<String, ResourceTerms> resources = new TreeMap<>();

    private final SplittableRandom random;
    private final boolean hasOlderVersions;

    /** The organization at each index stays at that version plus 1. */
    private final List<String> olderIds;

    private final int sharedPercent;
    private final int conditionPercent;
    private final Map<String, Integer> linkDelaysMillis = new HashMap<>();
    private final List<Step> steps = new ArrayList<>();
    private final Rules newestRules;

    /** A home of rules version 5 opens no round with a member that lacks version 4, so these precede its activation. */
    private final List<Runnable> oldRoundOpenings = new ArrayList<>();

    private int pledgeCount;

    ClosingWorkload(long seed, EscrowLimits limits) {
        this(seed, Rules.NEWEST, limits);
    }

    ClosingWorkload(long seed, Rules newestRules, EscrowLimits limits) {
        this.newestRules = newestRules;
        random = new SplittableRandom(seed);
        hasOlderVersions = drawChance(30);
        olderIds = IntStream.range(1, newestRules.getVersion())
                .mapToObj(version -> "v" + version)
                .toList();
        sharedPercent = choose(List.of(30, 75, 100));
        conditionPercent = choose(List.of(0, 30, 60));
        federation = new TestFederation(
                random.nextLong(),
                hasOlderVersions ? Rules.VERSION_1 : newestRules,
                limits,
                Stream.concat(NEWEST_IDS.stream(), olderIds.stream().filter(_ -> hasOlderVersions))
                        .toArray(String[]::new));
        for (TestOrganization organization : federation.getOrganizations()) {
            int olderIndex = olderIds.indexOf(organization.id);
            organization.rules = olderIndex < 0
                    ? newestRules.limitTo(isActivationDeferred() ? 4 : newestRules.getVersion())
                    : Rules.decode(olderIndex + 1);
        }
    }

    private boolean isActivationDeferred() {
        return hasOlderVersions && newestRules.has(Feature.MINIMUM_ROUND_VERSION);
    }

    void run() {
        federation.storeCheckpoints();
        for (int index = random.nextInt(2, 7); index > 0; index--) {
            putResource(Identifiers.join(NEWEST_IDS.get(index % NEWEST_IDS.size()), "plant" + index));
        }
        federation.runFor(2_000);
        linkDelaysMillis.put(choose(NEWEST_IDS), choose(List.of(0, 0, 0, 100, 400, 900, 2_200)));
        for (int index = random.nextInt(1, 6); index > 0; index--) {
            planRound(Identifiers.join(choose(NEWEST_IDS), "round" + index));
        }
        for (int count = random.nextInt(4); count > 0; count--) {
            planOutage();
        }
        if (isActivationDeferred()) {
            oldRoundOpenings.forEach(Runnable::run);
            NEWEST_IDS.forEach(id -> federation.getOrganization(id).rules = newestRules);
            federation.storeCheckpoints();
            federation.runFor(2_000);
        }
        linkDelaysMillis.forEach(federation::delayLinks);
        steps.sort(Comparator.comparingLong(Step::timeMillis));
        for (Step step : steps) {
            federation.runUntil(step.timeMillis());
            step.action().run();
        }
        federation.runFor(HOUR);
    }

    long getMaxRoundTripMillis(String homeId, String ownerId) {
        return homeId.equals(ownerId)
                ? 0
                : 2L * (35 + linkDelaysMillis.getOrDefault(homeId, 0) + linkDelaysMillis.getOrDefault(ownerId, 0));
    }

    private void putResource(String resourceId) {
        ResourceTerms.Builder terms = createResourceTerms(UNIT_KW * choose(List.of(8, 12, 12, 20, 60)));
        if (drawChance(30)) {
            terms.addEnergyBudgets(createBudget(createWindow(0, 1), random.nextInt(150, 700)));
        }
        resources.put(resourceId, terms.build());
        federation.execute(Identifiers.getOrganizationId(resourceId), ADMIN, createPut(resourceId, terms));
    }

    private void planRound(String roundId) {
        long deadlineMillis = FIRST_DEADLINE_MILLIS + choose(List.of(0, 0, 0, 30, 100, 700, 4_000));
        long startMillis = deadlineMillis + choose(List.of(0, 0, 10_000));
        RoundTerms.Builder terms = createRoundTerms(UNIT_KW * random.nextInt(1, 14))
                .setDeadlineMillis(deadlineMillis)
                .setWindow(Window.newBuilder()
                        .setStartMillis(startMillis)
                        .setEndMillis(startMillis + choose(List.of(7_000, 8_500, 12_000, 30_000, 30_000))))
                .setGraceMillis(choose(List.of(40, 300, 3_000, 3_000, 30_000)))
                .setConfirmFirmPledges(!drawChance(10))
                .setDecideByMillis(drawChance(10) ? deadlineMillis + random.nextInt(1, 8_000) : 0)
                .addAllAudience(NEWEST_IDS);
        terms.setCapKw(drawChance(25) ? terms.getTargetKw() + UNIT_KW * random.nextInt(3) : 0);
        if (hasOlderVersions && drawChance(45)) {
            terms.addAudience(choose(olderIds));
        }
        roundIds.add(roundId);
        planCommand(federation.getTimeMillis(), roundId, createOpen(roundId, terms));
        // A round with "v5" opens after the activation, which gives it version 5 beside rounds of version 6.
        if (isActivationDeferred()
                && terms.getAudienceCount() > NEWEST_IDS.size()
                && !terms.getAudienceList().contains("v5")) {
            oldRoundOpenings.add(steps.removeLast().action());
        }
        if (drawChance(5)) {
            planCommand(drawTimeMillis(deadlineMillis), roundId, createCancel(roundId));
        }
        Map<String, String> resourceIdByPledge = new TreeMap<>();
        for (int count = random.nextInt(2, 9); count > 0; count--) {
            String resourceId = choose(List.copyOf(resources.keySet()));
            resourceIdByPledge.put(
                    Identifiers.join(Identifiers.getOrganizationId(resourceId), "p" + ++pledgeCount), resourceId);
        }
        resourceIdByPledge.forEach((pledgeId, resourceId) -> planPledge(
                roundId, pledgeId, drawPledge(resourceId, List.copyOf(resourceIdByPledge.keySet())), deadlineMillis));
    }

    private void planPledge(String roundId, String pledgeId, PledgeTerms.Builder terms, long deadlineMillis) {
        String name = Identifiers.getName(pledgeId);
        long submitMillis =
                drawChance(10) ? deadlineMillis - random.nextInt(200) : START + random.nextInt(6_000, 7_000);
        planCommand(submitMillis, pledgeId, createSubmit(roundId, name, terms));
        if (drawChance(5)) {
            planCommand(deadlineMillis - random.nextInt(150), pledgeId, createWithdraw(roundId, name));
        } else if (drawChance(8)) {
            terms.setKw(UNIT_KW * random.nextInt(1, 8)).clearMinKw().setReplaces(pledgeId);
            planCommand(deadlineMillis - random.nextInt(150), pledgeId, createSubmit(roundId, name + "-new", terms));
        }
        if (drawChance(8)) {
            planCommand(drawTimeMillis(deadlineMillis), pledgeId, createResponse(pledgeId, EFFECT_RESPONSE_DECLINED));
        } else if (drawChance(70)) {
            planCommand(
                    deadlineMillis + random.nextInt(8_000),
                    pledgeId,
                    createResponse(pledgeId, EFFECT_RESPONSE_ACKNOWLEDGED));
        }
    }

    private PledgeTerms.Builder drawPledge(String resourceId, List<String> pledgeIds) {
        int units = random.nextInt(1, 8);
        PledgeTerms.Builder terms = createFirm(resourceId, UNIT_KW * units)
                .setEscrow(drawChance(sharedPercent) ? ESCROW_SHARED : ESCROW_FIRM)
                .setMinKw(UNIT_KW * random.nextInt(units))
                .setPricePerMwh(random.nextInt(4));
        if (drawChance(conditionPercent)) {
            Condition.Builder condition = terms.getConditionBuilder();
            switch (random.nextInt(6)) {
                case 0 -> condition.setTotalAtLeastKw(UNIT_KW * random.nextInt(3, 18));
                case 1 -> condition.setParticipantsAtLeast(random.nextInt(2, 4));
                case 2 ->
                    condition
                            .setRequiresResource(choose(List.copyOf(resources.keySet())))
                            .setMinKw(UNIT_KW * random.nextInt(6));
                case 3 ->
                    condition
                            .getAnyOfBuilder()
                            .addConditions(requirePledge(choose(pledgeIds)))
                            .addConditions(requirePledge(choose(pledgeIds)));
                default -> condition.setRequiresPledge(choose(pledgeIds));
            }
        }
        return terms;
    }

    private void planOutage() {
        long startMillis = drawTimeMillis(FIRST_DEADLINE_MILLIS);
        var outage = new Outage(
                choose(NEWEST_IDS), startMillis, startMillis + choose(List.of(200, 1_200, 2_500, 6_000, 60_000)));
        outages.add(outage);
        steps.add(new Step(startMillis, () -> {
            switch (random.nextInt(5)) {
                case 0 -> federation.delayTimers(outage.organizationId(), outage.endMillis());
                case 1, 2 -> federation.pause(outage.organizationId(), outage.endMillis());
                default -> federation.isolate(outage.organizationId(), outage.endMillis());
            }
        }));
    }

    private void planCommand(long timeMillis, String objectId, Command command) {
        Caller caller = command.hasOpenRound() || command.hasCancelRound() ? OPERATOR : AGENT;
        steps.add(new Step(
                timeMillis, () -> federation.execute(Identifiers.getOrganizationId(objectId), caller, command)));
    }

    private long drawTimeMillis(long deadlineMillis) {
        return deadlineMillis + random.nextInt(-50, choose(List.of(100, 200, 400, 3_500, 10_000)));
    }

    private boolean drawChance(int percent) {
        return random.nextInt(100) < percent;
    }

    private <T> T choose(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
