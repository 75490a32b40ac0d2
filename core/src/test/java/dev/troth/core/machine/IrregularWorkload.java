package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createCancel;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createPut;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.createWithdraw;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.Escrow.ESCROW_FIRM;
import static dev.troth.proto.Escrow.ESCROW_SHARED;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.validation.Limits;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.Condition;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Seeded traffic over several energy periods, so that commitments are declined and forgotten between cohorts of rounds.
 * It has unaligned windows, every kind of condition, several commands in a block, and in some runs amounts and
 * durations at their limits.
 */
final class IrregularWorkload {
    private static final List<String> ORGANIZATION_IDS = List.of("a", "b", "c");
    private static final List<String> ZONES = List.of("north", "south");

    /** The largest pledge, in units of {@link #unitKw}. */
    private static final int MAX_PLEDGE_UNITS = 10;

    /** The longest energy period, in units of {@link #unitMillis}. */
    private static final int MAX_PERIOD_UNITS = 4;

    final TestFederation federation;

    private final SplittableRandom random;
    private final long unitKw;
    private final long unitMillis;
    private final int sharedPercent;
    private final List<String> resourceIds = new ArrayList<>();
    private final Map<String, List<Window>> periodsByResource = new HashMap<>();
    private final List<SubmitPledgeRequest> submissions = new ArrayList<>();
    private int roundCount;

    IrregularWorkload(long seed) {
        this(seed, Rules.VERSION_1);
    }

    IrregularWorkload(long seed, Rules initialRules) {
        random = new SplittableRandom(seed);
        federation = new TestFederation(random.nextLong(), initialRules, ORGANIZATION_IDS.toArray(String[]::new));
        unitKw = choose(List.of(1L, 1_000L, Limits.MAX_PLEDGE_KW / MAX_PLEDGE_UNITS));
        unitMillis = choose(List.of(HOUR / 4, HOUR, Limits.MAX_ENERGY_PERIOD_MILLIS / MAX_PERIOD_UNITS));
        sharedPercent = choose(List.of(10, 50, 90));
    }

    void run() {
        for (int index = random.nextInt(3, 7); index > 0; index--) {
            String resourceId =
                    Identifiers.join(ORGANIZATION_IDS.get(index % ORGANIZATION_IDS.size()), "plant" + index);
            resourceIds.add(resourceId);
            periodsByResource.put(resourceId, drawDisjointWindows(random.nextInt(3) == 0 ? 0 : 6));
            putResource(resourceId);
        }
        for (int cohort = 0; cohort < 4; cohort++) {
            long startMillis = federation.getTimeMillis();
            List<String> roundIds = Stream.generate(() -> openRound(startMillis + choose(List.of(500, 500, 520, 700))))
                    .limit(random.nextInt(1, 5))
                    .toList();
            while (federation.getTimeMillis() < startMillis + 1_000) {
                federation.runFor(random.nextInt(60));
                performStep(roundIds, federation.getTimeMillis() - startMillis);
            }
            federation.runFor(random.nextInt(3) * unitMillis);
        }
        federation.runFor(4 * unitMillis);
    }

    private void performStep(List<String> roundIds, long elapsedMillis) {
        String resourceId = choose(resourceIds);
        String organizationId = Identifiers.getOrganizationId(resourceId);
        List<Command> commands = new ArrayList<>();
        for (int remaining = elapsedMillis < 600 ? random.nextInt(1, 4) : 0; remaining > 0; remaining--) {
            String roundId = choose(roundIds);
            commands.add(recordSubmission(roundId, drawPledge(roundId, resourceId)));
        }
        List<SubmitPledgeRequest> earlier = Promises.filter(
                submissions, other -> other.getTerms().getResource().equals(resourceId));
        if (!earlier.isEmpty()) {
            commands.add(drawChange(
                    choose(earlier.subList(Math.max(0, earlier.size() - 8), earlier.size())), elapsedMillis));
        }
        federation.executeCommands(organizationId, AGENT, commands);
        int choice = random.nextInt(100);
        if (choice < 15) {
            putResource(resourceId);
        } else if (choice < 16) {
            String roundId = choose(roundIds);
            federation.execute(Identifiers.getOrganizationId(roundId), OPERATOR, createCancel(roundId));
        } else if (choice < 18) {
            federation.getOrganization(organizationId).leaderTerm++;
        } else if (choice < 38 && elapsedMillis > 400 && elapsedMillis < 600) {
            federation.isolate(
                    organizationId, federation.getTimeMillis() + choose(List.of(100L, 400L, 400L, 3 * unitMillis)));
        }
    }

    private Command drawChange(SubmitPledgeRequest request, long elapsedMillis) {
        PledgeTerms terms = request.getTerms();
        if (elapsedMillis >= 600) {
            return createResponse(getPledgeId(request), EFFECT_RESPONSE_DECLINED);
        }
        return random.nextInt(4) == 0
                ? createWithdraw(request.getRoundId(), request.getName())
                : recordSubmission(
                        request.getRoundId(),
                        drawPledge(request.getRoundId(), terms.getResource())
                                .setEscrow(terms.getEscrow())
                                .setReplaces(getPledgeId(request)));
    }

    private Command recordSubmission(String roundId, PledgeTerms.Builder terms) {
        Command command = createSubmit(roundId, "p" + submissions.size(), terms);
        submissions.add(command.getSubmitPledge());
        return command;
    }

    private void putResource(String resourceId) {
        Rules rules = federation.getOwner(resourceId).rules;
        if (rules.has(Feature.LOGGED_PRUNING) && random.nextInt(4) == 0) {
            periodsByResource.put(resourceId, drawDisjointWindows(random.nextInt(7)));
        }
        Caller caller =
                rules.has(Feature.RESOURCE_CEILING) && !submissions.isEmpty() && random.nextBoolean() ? AGENT : ADMIN;
        ResourceTerms.Builder terms = createResourceTerms(drawKw(4 * MAX_PLEDGE_UNITS, Limits.MAX_PLEDGE_KW))
                .setProduct(random.nextInt(6) == 0 ? "line" : "")
                .setZone(choose(ZONES));
        for (Window window : drawDisjointWindows(random.nextInt(4))) {
            terms.addScheduleBuilder()
                    .setWindow(window)
                    .setCapacityKw(drawKw(4 * MAX_PLEDGE_UNITS, Limits.MAX_PLEDGE_KW) - 1);
        }
        for (Window period : periodsByResource.get(resourceId)) {
            terms.addEnergyBudgetsBuilder()
                    .setPeriod(period)
                    .setEnergyKwh(Math.min(Limits.MAX_ENERGY_KWH, random.nextInt(50) * unitKw * unitMillis / HOUR));
        }
        if (caller.equals(AGENT)) {
            ResourceTerms current = federation
                    .getOwner(resourceId)
                    .query(queries ->
                            queries.getResource(Identifiers.getName(resourceId)).toProto())
                    .getTerms();
            terms.setProduct(current.getProduct()).setZone(current.getZone());
        }
        federation.execute(Identifiers.getOrganizationId(resourceId), caller, createPut(resourceId, terms));
    }

    private String openRound(long deadlineMillis) {
        String roundId = Identifiers.join(choose(ORGANIZATION_IDS), "round" + roundCount++);
        long startMillis = deadlineMillis - (deadlineMillis - START) % unitMillis + drawMillis(0, 4);
        long lengthMillis = random.nextInt(10) == 0 ? Limits.MAX_WINDOW_MILLIS : drawMillis(1, 3);
        RoundTerms.Builder terms = createRoundTerms(drawKw(2 * MAX_PLEDGE_UNITS, Limits.MAX_TOTAL_KW))
                .setDeadlineMillis(deadlineMillis)
                .setWindow(Window.newBuilder().setStartMillis(startMillis).setEndMillis(startMillis + lengthMillis))
                .setGraceMillis(choose(List.of(1, 80, 150, 3_000)))
                .setConfirmFirmPledges(random.nextInt(8) != 0)
                .setDecideByMillis(random.nextInt(6) == 0 ? deadlineMillis + random.nextInt(1, 400) : 0);
        terms.setCapKw(random.nextBoolean() ? terms.getTargetKw() + random.nextInt(3) * unitKw : 0);
        federation.openRound(roundId, terms);
        return roundId;
    }

    private PledgeTerms.Builder drawPledge(String roundId, String resourceId) {
        long kw = drawKw(MAX_PLEDGE_UNITS, Limits.MAX_PLEDGE_KW);
        PledgeTerms.Builder terms = createFirm(resourceId, kw)
                .setEscrow(random.nextInt(100) < sharedPercent ? ESCROW_SHARED : ESCROW_FIRM)
                .setMinKw(random.nextBoolean() ? 0 : random.nextLong(kw) + 1)
                .setPricePerMwh(choose(List.of(-Limits.MAX_PRICE_PER_MWH, -1L, 0L, 1L, Limits.MAX_PRICE_PER_MWH)));
        return random.nextBoolean() ? terms.setCondition(drawCondition(roundId, 2)) : terms;
    }

    private Condition drawCondition(String roundId, int depth) {
        int kind = random.nextInt(depth == 0 ? 5 : 8);
        List<Condition> children = Stream.generate(() -> drawCondition(roundId, depth - 1))
                .limit(kind < 5 ? 0 : random.nextInt(2, 4))
                .toList();
        Condition.Builder condition = Condition.newBuilder();
        switch (kind) {
            case 0 -> condition.setTotalAtLeastKw(drawKw(3 * MAX_PLEDGE_UNITS, Limits.MAX_TOTAL_KW));
            case 1 ->
                condition
                        .getZoneTotalAtLeastBuilder()
                        .setZone(choose(ZONES))
                        .setKw(drawKw(MAX_PLEDGE_UNITS, Limits.MAX_TOTAL_KW));
            case 2 -> condition.setParticipantsAtLeast(random.nextInt(1, 4));
            case 3 -> condition.setRequiresResource(choose(resourceIds));
            case 4 -> {
                List<SubmitPledgeRequest> others =
                        Promises.filter(submissions, other -> other.getRoundId().equals(roundId));
                condition.setRequiresPledge(
                        others.isEmpty() ? "a:p" + (submissions.size() + 1) : getPledgeId(choose(others)));
            }
            case 5 -> condition.getAllOfBuilder().addAllConditions(children);
            case 6 -> condition.getAnyOfBuilder().addAllConditions(children);
            default -> condition.getAtLeastBuilder().setCount(2).addAllConditions(children);
        }
        return condition.build();
    }

    /** Most are adjacent. */
    private List<Window> drawDisjointWindows(int count) {
        List<Window> windows = new ArrayList<>();
        for (long endMillis = START; windows.size() < count; ) {
            long startMillis = endMillis + (random.nextInt(4) == 0 ? unitMillis : 0);
            endMillis = startMillis + Math.min(Limits.MAX_ENERGY_PERIOD_MILLIS, drawMillis(1, MAX_PERIOD_UNITS));
            windows.add(Window.newBuilder()
                    .setStartMillis(startMillis)
                    .setEndMillis(endMillis)
                    .build());
        }
        return windows;
    }

    /** Whole units make exact fits common, and an offset of 1 tests the other side of each boundary. */
    private long drawKw(int maxUnits, long maxKw) {
        return Math.min(maxKw, random.nextInt(1, maxUnits + 1) * unitKw + choose(List.of(0, 0, 0, 1)));
    }

    private long drawMillis(int minUnits, int maxUnits) {
        return random.nextInt(minUnits, maxUnits + 1) * unitMillis + choose(List.of(0L, 0L, 0L, 1L, unitMillis / 7));
    }

    private static String getPledgeId(SubmitPledgeRequest request) {
        return Identifiers.join(Identifiers.getOrganizationId(request.getTerms().getResource()), request.getName());
    }

    private <T> T choose(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
