package dev.troth.testkit.simulation.federation;

import dev.troth.proto.CapacityStep;
import dev.troth.proto.Condition;
import dev.troth.proto.ConditionList;
import dev.troth.proto.ConditionThreshold;
import dev.troth.proto.EnergyBudget;
import dev.troth.proto.Escrow;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.proto.ZoneTotal;
import dev.troth.protocol.Identifiers;
import dev.troth.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Draws resources, rounds and pledges from small ranges, so that they compete for capacity and refer to each other. */
final class TermsGenerator {
    static final String AGENT_NAME = "agent";
    static final ResourceTerms LARGE_RESOURCE = ResourceTerms.newBuilder()
            .setCapacityKw(1_000_000)
            .addAgents(AGENT_NAME)
            .build();

    private static final long SLOT_MILLIS = Duration.ofMinutes(30).toMillis();
    private static final long FIRST_SLOT_MILLIS = Simulation.START_MILLIS + 8 * SLOT_MILLIS;
    private static final int SLOT_COUNT = 48;
    private static final List<String> ZONES = List.of("east", "west");
    private static final long MIN_CLOSING_MILLIS = 7_000;
    private static final int MAX_CONDITION_DEPTH = 2;

    private final Choices choices;
    private final double sharedProbability;
    private final double conditionProbability;

    /** Mostly firm pledges that name each other, in rounds that can finalize without some, so that effects are deferred. */
    private final boolean interdependent;

    TermsGenerator(Choices choices) {
        this.choices = choices;
        this.interdependent = choices.drawChance(0.3);
        this.sharedProbability = interdependent ? 0.1 : choices.drawElement(List.of(0.1, 0.5, 0.9, 1.0));
        this.conditionProbability = interdependent ? 0.6 : choices.drawElement(List.of(0.1, 0.3, 0.6));
    }

    /** {@code index} fixes the product and the zone, so a later draw for it is an update of the capacity. */
    ResourceTerms drawResource(int index) {
        ResourceTerms.Builder terms = ResourceTerms.newBuilder()
                .setCapacityKw(10L * choices.drawInt(4, 12))
                .setProduct(index % 7 == 6 ? "line" : "")
                .setZone(ZONES.get(index % ZONES.size()))
                .addAgents(AGENT_NAME);
        if (choices.drawChance(0.3)) {
            terms.addSchedule(CapacityStep.newBuilder()
                    .setWindow(createWindow(drawSlot(), choices.drawInt(1, 12)))
                    .setCapacityKw(10L * choices.drawInt(0, 12)));
        }
        if (choices.drawChance(0.3)) {
            terms.addEnergyBudgets(EnergyBudget.newBuilder()
                    .setPeriod(createWindow(drawSlot() / 2, SLOT_COUNT / 2))
                    .setEnergyKwh(choices.drawInt(20, 200)));
        }
        return terms.build();
    }

    int drawSlot() {
        return choices.drawInt(0, SLOT_COUNT - 1);
    }

    /** Rounds that are drawn for one {@code slot} have windows that usually overlap. */
    RoundTerms drawRound(long deadlineMillis, int slot, String homeId, List<String> organizationIds) {
        RoundTerms.Builder terms = RoundTerms.newBuilder()
                .setTargetKw(10L * choices.drawInt(1, interdependent || choices.drawChance(0.5) ? 4 : 12))
                .setDeadlineMillis(deadlineMillis)
                .setWindow(createWindow(slot + choices.drawInt(0, 1), choices.drawInt(1, 3)));
        if (choices.drawChance(0.1)) {
            // The window begins at once, so that effects are late.
            terms.setWindow(Window.newBuilder().setStartMillis(deadlineMillis).setEndMillis(deadlineMillis + 2_000));
        }
        if (choices.drawChance(0.1)) {
            // The window ends while the round closes, or while its outcome is on the way.
            terms.getWindowBuilder()
                    .setStartMillis(deadlineMillis)
                    .setEndMillis(
                            deadlineMillis + choices.drawDuration(20, 3_000).toMillis());
        }
        if (choices.drawChance(0.85)) {
            terms.setGraceMillis(
                    choices.drawDuration(interdependent ? 20 : 100, 1_000).toMillis());
        }
        if (choices.drawChance(0.15)) {
            terms.setDecideByMillis(
                    deadlineMillis + choices.drawDuration(20, 5_000).toMillis());
        }
        if (choices.drawChance(0.2)) {
            terms.setConfirmFirmPledges(false);
        }
        if (choices.drawChance(0.25)) {
            terms.setCapKw(terms.getTargetKw() + 10L * choices.drawInt(0, 3));
        }
        if (choices.drawChance(0.15)) {
            terms.addAllAudience(choices.drawSubset(organizationIds, 0.6));
        }
        if (terms.getWindow().getStartMillis() == deadlineMillis) {
            // From rules version 4, a short round opens only for its home alone. Some stay short for earlier versions.
            switch (choices.drawInt(0, 3)) {
                case 0 -> terms.clearAudience().addAudience(homeId);
                case 1, 2 ->
                    terms.getWindowBuilder().setEndMillis(terms.getWindow().getEndMillis() + MIN_CLOSING_MILLIS);
                default -> {}
            }
        }
        return terms.build();
    }

    /** A condition may name any of {@code plannedPledges}, including those that arrive later or never. */
    PledgeTerms drawPledge(String resourceId, List<PlannedPledge> plannedPledges) {
        PledgeTerms.Builder terms = PledgeTerms.newBuilder()
                .setResource(resourceId)
                .setKw(10L * choices.drawInt(1, 6))
                .setEscrow(choices.drawChance(sharedProbability) ? Escrow.ESCROW_SHARED : Escrow.ESCROW_FIRM);
        if (choices.drawChance(conditionProbability)) {
            terms.setCondition(drawCondition(plannedPledges, MAX_CONDITION_DEPTH));
        }
        if (choices.drawChance(0.4)) {
            terms.setMinKw(choices.drawInt(1, (int) terms.getKw())).setPricePerMwh(choices.drawInt(-2, 5));
        }
        return terms.build();
    }

    private Condition drawCondition(List<PlannedPledge> pledges, int depth) {
        Condition.Builder condition = Condition.newBuilder();
        switch (interdependent ? choices.drawInt(3, 5) : choices.drawInt(0, depth == 0 ? 5 : 8)) {
            case 0 -> condition.setTotalAtLeastKw(10L * choices.drawInt(1, 15));
            case 1 ->
                condition.setZoneTotalAtLeast(ZoneTotal.newBuilder()
                        .setZone(choices.drawElement(ZONES))
                        .setKw(10L * choices.drawInt(1, 8)));
            case 2 -> condition.setParticipantsAtLeast(choices.drawInt(1, 4));
            case 3, 4 ->
                condition.setRequiresPledge(choices.drawElement(pledges).getId());
            case 5 -> condition.setRequiresResource(choices.drawElement(pledges).resourceId());
            case 6 ->
                condition.setAllOf(ConditionList.newBuilder().addAllConditions(drawConditions(pledges, depth, 2)));
            case 7 ->
                condition.setAnyOf(ConditionList.newBuilder().addAllConditions(drawConditions(pledges, depth, 2)));
            default ->
                condition.setAtLeast(ConditionThreshold.newBuilder()
                        .setCount(2)
                        .addAllConditions(drawConditions(pledges, depth, 3)));
        }
        if ((condition.hasRequiresPledge() || condition.hasRequiresResource()) && choices.drawChance(0.3)) {
            condition.setMinKw(5L * choices.drawInt(1, 10));
        }
        return condition.build();
    }

    private List<Condition> drawConditions(List<PlannedPledge> pledges, int parentDepth, int count) {
        return Stream.generate(() -> drawCondition(pledges, parentDepth - 1))
                .limit(count)
                .toList();
    }

    static Window createWindow(int firstSlot, int slotCount) {
        long startMillis = FIRST_SLOT_MILLIS + firstSlot * SLOT_MILLIS;
        return Window.newBuilder()
                .setStartMillis(startMillis)
                .setEndMillis(startMillis + slotCount * SLOT_MILLIS)
                .build();
    }

    /** A pledge whose name and resource are chosen before its terms. */
    record PlannedPledge(OrganizationClient client, String name, String resourceId) {
        String getId() {
            return Identifiers.join(client.getOrganizationId(), name);
        }
    }
}
