package dev.troth.node.warmup;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.view.IssuedEffect;
import dev.troth.node.history.BlockListener;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.Condition;
import dev.troth.proto.ConditionList;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.Escrow;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.Role;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.proto.WithdrawPledgeRequest;
import dev.troth.protocol.Identifiers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Rounds that share a deadline, from their opening to their settlement, in a new {@link InMemoryFederation}. The JIT
 * compiler omits branches that have never been taken, and discards the compiled method when one is.
 * So the terms and the sizes vary, organizations pause, and pledges are repeated, withdrawn and late.
 */
final class SyntheticMarket {
    static final List<String> ORGANIZATION_IDS =
            IntStream.range(0, 4).mapToObj(index -> "synthetic-" + index).toList();

    private static final int RESOURCE_COUNT = 200;
    private static final int WINDOW_COUNT = 12;
    private static final long WINDOW_MILLIS = Duration.ofMinutes(15).toMillis();
    private static final Duration LINK_DELAY = Duration.ofMillis(20);
    private static final long PLEDGING_MILLIS = 2_400;
    private static final long PLEDGING_INTERVAL_MILLIS = 50;
    private static final long CLOSING_LEAD_MILLIS = 300;
    private static final long CLOSING_INTERVAL_MILLIS = 10;
    private static final long CLOSING_MILLIS = 2_500;
    private static final long SETTLING_MILLIS = 6_500;

    /** About two further pauses in a market. */
    private static final int BLOCKS_PER_PAUSE = 120;

    /** The longest makes an organization overdue. */
    private static final List<Long> PAUSES_MILLIS = List.of(30L, 60L, 150L, 300L, 1_300L);

    private static final int RESPONSES_PER_DECLINE = 16;
    private static final long FLUSH_INTERVAL_MILLIS = 250;

    private final Rules rules;
    private final RandomGenerator random;
    private final InMemoryFederation federation;
    private final List<String> resourceIds = new ArrayList<>();
    private final List<SubmitPledgeRequest> pledges = new ArrayList<>();
    private final List<IssuedEffect> unacknowledgedEffects = new ArrayList<>();
    private final long deadlineMillis;
    private long timeMillis;
    private long flushMillis;

    SyntheticMarket(Rules rules, long startMillis, RandomGenerator random, BlockListener listener) {
        this.rules = rules;
        this.random = random;
        federation = new InMemoryFederation(ORGANIZATION_IDS, rules, _ -> new MemoryStateStore(), LINK_DELAY, block -> {
            listener.onCertified(block);
            unacknowledgedEffects.addAll(block.output().effects());
        });
        timeMillis = startMillis;
        deadlineMillis = startMillis + PLEDGING_MILLIS + CLOSING_LEAD_MILLIS;
    }

    void clearRounds(int roundCount) {
        IntStream.range(0, RESOURCE_COUNT).forEach(this::createResource);
        IntStream.range(0, roundCount).forEach(this::openRound);
        executeBlocks(PLEDGING_INTERVAL_MILLIS);
        submitPledges();
        // Its answers are stale at the deadline, so the effects that rest on its pledges are deferred.
        federation.pauseOrganization(ORGANIZATION_IDS.getLast(), deadlineMillis + drawPauseMillis());
        while (timeMillis < deadlineMillis + SETTLING_MILLIS) {
            boolean isClosing = timeMillis < deadlineMillis + CLOSING_MILLIS;
            if (timeMillis < deadlineMillis + CLOSING_LEAD_MILLIS) {
                disturbClosing();
            }
            // An idle organization has no checkpoint, and so would neither store nor evict its rounds.
            if (timeMillis >= flushMillis) {
                createResource(resourceIds.size());
                acknowledgeEffects();
            }
            executeBlocks(isClosing ? CLOSING_INTERVAL_MILLIS : FLUSH_INTERVAL_MILLIS);
        }
    }

    private void disturbClosing() {
        for (String organizationId : ORGANIZATION_IDS) {
            if (random.nextInt(BLOCKS_PER_PAUSE) == 0) {
                federation.pauseOrganization(organizationId, timeMillis + drawPauseMillis());
            }
        }
        SubmitPledgeRequest pledge = pledges.get(random.nextInt(pledges.size()));
        Command.Builder command = Command.newBuilder();
        switch (random.nextInt(4)) {
            case 0 -> command.setSubmitPledge(pledge);
            case 1 ->
                command.setWithdrawPledge(WithdrawPledgeRequest.newBuilder()
                        .setRoundId(pledge.getRoundId())
                        .setName(pledge.getName()));
            default -> command.setSubmitPledge(pledge.toBuilder().setName("last-" + timeMillis));
        }
        federation.addCommand(
                Identifiers.getOrganizationId(pledge.getTerms().getResource()), InMemoryFederation.ADMIN, command);
    }

    /** A few declines call standby. The other effects stay unacknowledged, so that their rounds keep a timer for the warning. */
    private void acknowledgeEffects() {
        for (IssuedEffect effect : unacknowledgedEffects.subList(0, unacknowledgedEffects.size() / 4)) {
            federation.addCommand(
                    Identifiers.getOrganizationId(effect.resourceId()),
                    InMemoryFederation.ADMIN,
                    Command.newBuilder()
                            .setRespondToEffect(RespondToEffectRequest.newBuilder()
                                    .setEffectId(effect.toProto().getId())
                                    .setResponse(
                                            random.nextInt(RESPONSES_PER_DECLINE) == 0
                                                    ? EffectResponse.EFFECT_RESPONSE_DECLINED
                                                    : EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED)));
        }
        unacknowledgedEffects.clear();
    }

    private void executeBlocks(long intervalMillis) {
        boolean flush = timeMillis >= flushMillis;
        if (flush) {
            flushMillis = timeMillis + FLUSH_INTERVAL_MILLIS;
        }
        federation.executeBlocks(timeMillis, flush);
        timeMillis += intervalMillis;
    }

    private void createResource(int index) {
        String ownerId = drawOrganizationId();
        String name = "resource-" + index;
        resourceIds.add(Identifiers.join(ownerId, name));
        var terms = ResourceTerms.newBuilder()
                .setCapacityKw(random.nextLong(5_000, 100_000))
                .setZone("zone-" + index % 4)
                .addAgents(name);
        if (index % 16 == 0) {
            terms.addScheduleBuilder().setWindow(createWindow(0, 2)).setCapacityKw(20_000);
        } else if (index % 16 == 1) {
            terms.addEnergyBudgetsBuilder()
                    .setPeriod(createWindow(0, WINDOW_COUNT))
                    .setEnergyKwh(50_000);
        }
        federation.addCommand(
                ownerId,
                InMemoryFederation.ADMIN,
                Command.newBuilder()
                        .setPutResource(PutResourceRequest.newBuilder()
                                .setIfVersion(0)
                                .setName(name)
                                .setTerms(terms)));
    }

    private void openRound(int index) {
        String homeId = drawOrganizationId();
        String name = "round-" + index;
        int firstIndex = pledges.size();
        int pledgeCount = 2 + 300 / random.nextInt(1, 400);
        while (pledges.size() < firstIndex + pledgeCount) {
            planPledges(Identifiers.join(homeId, name));
        }
        long offeredKw = pledges.subList(firstIndex, pledges.size()).stream()
                .mapToLong(pledge -> pledge.getTerms().getKw())
                .sum();
        var terms = RoundTerms.newBuilder()
                .setTargetKw(1 + offeredKw * random.nextInt(50, 110) / 100)
                .setDeadlineMillis(deadlineMillis + (index % 16 == 0 ? random.nextInt(-500, 500) : 0))
                .setWindow(createWindow(random.nextInt(WINDOW_COUNT), 1));
        if (index % 4 == 1) {
            addMarketTerms(terms, pledges.subList(firstIndex, pledges.size()));
        }
        federation.addCommand(
                homeId,
                InMemoryFederation.ADMIN,
                Command.newBuilder()
                        .setOpenRound(
                                OpenRoundRequest.newBuilder().setName(name).setTerms(terms)));
    }

    /** Gives the round a cap and its pledges prices. Most such rounds also have {@code max_kw} and standby. */
    private void addMarketTerms(RoundTerms.Builder terms, List<SubmitPledgeRequest> roundPledges) {
        long capKw = 1 + terms.getTargetKw() / 2;
        terms.setTargetKw(capKw).setCapKw(capKw);
        boolean hasStandby = rules.has(Feature.CONTINGENCIES) && random.nextInt(4) > 0;
        if (hasStandby) {
            terms.setMaxKw(capKw + capKw / 20).setStandbyKw(1 + capKw / 5);
        }
        roundPledges.replaceAll(pledge -> {
            PledgeTerms.Builder bid = pledge.getTerms().toBuilder();
            bid.setPricePerMwh(random.nextLong(20, 400))
                    .setMinKw(random.nextBoolean() ? 1 + bid.getKw() / 4 : 0)
                    .setStandby(hasStandby && random.nextInt(8) > 0);
            return pledge.toBuilder().setTerms(bid).build();
        });
    }

    /** Plans one pledge, or two that require each other. */
    private void planPledges(String roundId) {
        String resourceId = drawResourceId();
        switch (random.nextInt(10)) {
            case 0, 1 -> {
                String neighborId = drawResourceId();
                planPledge(roundId, drawTerms(resourceId).setCondition(drawNeighborCondition(neighborId)));
                planPledge(roundId, drawTerms(neighborId).setCondition(drawNeighborCondition(resourceId)));
            }
            case 2 -> planPledge(roundId, drawTerms(resourceId).setCondition(drawTotalCondition()));
            default -> planPledge(roundId, drawTerms(resourceId));
        }
    }

    private void planPledge(String roundId, PledgeTerms.Builder terms) {
        pledges.add(SubmitPledgeRequest.newBuilder()
                .setRoundId(roundId)
                .setName("pledge-" + pledges.size())
                .setTerms(terms)
                .build());
    }

    private void submitPledges() {
        Collections.shuffle(pledges, random);
        long countPerInterval = Math.ceilDiv(pledges.size() * PLEDGING_INTERVAL_MILLIS, PLEDGING_MILLIS);
        for (int index = 0; index < pledges.size(); index++) {
            String resourceId = pledges.get(index).getTerms().getResource();
            Caller agent = Caller.newBuilder()
                    .setTokenName(Identifiers.getName(resourceId))
                    .setSubject(Identifiers.getName(resourceId))
                    .setRole(Role.ROLE_AGENT)
                    .build();
            // Half of an interval's pledges form large batches, as those of a stream do.
            federation.addCommand(
                    Identifiers.getOrganizationId(resourceId),
                    index % countPerInterval < countPerInterval / 2 ? agent : InMemoryFederation.ADMIN,
                    Command.newBuilder().setSubmitPledge(pledges.get(index)));
            if ((index + 1) % countPerInterval == 0) {
                executeBlocks(PLEDGING_INTERVAL_MILLIS);
            }
        }
    }

    private PledgeTerms.Builder drawTerms(String resourceId) {
        return PledgeTerms.newBuilder()
                .setResource(resourceId)
                .setKw(random.nextLong(10, 8_000))
                .setEscrow(random.nextInt(8) == 0 ? Escrow.ESCROW_SHARED : Escrow.ESCROW_FIRM);
    }

    private Condition.Builder drawNeighborCondition(String neighborId) {
        return Condition.newBuilder()
                .setAllOf(ConditionList.newBuilder()
                        .addConditions(drawTotalCondition())
                        .addConditions(Condition.newBuilder().setRequiresResource(neighborId)));
    }

    private Condition.Builder drawTotalCondition() {
        return Condition.newBuilder().setTotalAtLeastKw(random.nextLong(1, 30_000));
    }

    /** Skewed toward the first organization. */
    private String drawOrganizationId() {
        return ORGANIZATION_IDS.get(random.nextInt(1 + random.nextInt(ORGANIZATION_IDS.size())));
    }

    private long drawPauseMillis() {
        return PAUSES_MILLIS.get(random.nextInt(PAUSES_MILLIS.size()));
    }

    private String drawResourceId() {
        return resourceIds.get(random.nextInt(resourceIds.size()));
    }

    private Window.Builder createWindow(int firstIndex, int count) {
        long startMillis = deadlineMillis + (1 + firstIndex) * WINDOW_MILLIS;
        return Window.newBuilder().setStartMillis(startMillis).setEndMillis(startMillis + count * WINDOW_MILLIS);
    }
}
