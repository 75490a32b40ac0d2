package dev.troth.cli.resource;

import dev.troth.proto.ResourceTerms;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The terms that an agent can lower. An admin's put of any of them replaces the agent's values of all of them. */
enum LimitKind {
    CAPACITY("--capacity", ResourceTerms::getCapacityKw),
    STEPS("--step or --clear steps", ResourceTerms::getScheduleList),
    BUDGETS("--energy-budget or --clear budgets", ResourceTerms::getEnergyBudgetsList);

    private final String options;

    @SuppressWarnings("ImmutableEnumChecker") // A method reference has no state.
    private final Function<ResourceTerms, Object> getValue;

    LimitKind(String options, Function<ResourceTerms, Object> getValue) {
        this.options = options;
        this.getValue = getValue;
    }

    /** Throws if a put of {@code givenKinds}, based on {@code editable}, would also change another limit in force. */
    static void requireOthersKept(Set<LimitKind> givenKinds, ResourceTerms editable, ResourceTerms inForce) {
        String missingOptions = EnumSet.allOf(LimitKind.class).stream()
                .filter(kind -> !givenKinds.contains(kind)
                        && !kind.getValue.apply(editable).equals(kind.getValue.apply(inForce)))
                .map(kind -> kind.options)
                .collect(Collectors.joining(", and "));
        if (!givenKinds.isEmpty() && !missingOptions.isEmpty()) {
            throw new IllegalArgumentException("this change would also lift limits that an agent has set;"
                    + " state them in `troth resource put` with " + missingOptions);
        }
    }

    /** Throws if the put has given limits that would not take effect, because it changes only other terms of the ceiling. */
    static void requireGivenApplied(
            Set<LimitKind> givenKinds, ResourceTerms editable, ResourceTerms edited, ResourceTerms inForce) {
        if (!givenKinds.isEmpty()
                && !edited.equals(editable)
                && hasSameLimits(edited, editable)
                && !hasSameLimits(edited, inForce)) {
            throw new IllegalArgumentException(
                    "a change of the product, zone or agents keeps the limits that an agent has set;"
                            + " to restore the ceiling's limits too, use separate commands");
        }
    }

    /** Returns {@code target} with the limits of {@code source}. */
    static ResourceTerms copyLimits(ResourceTerms source, ResourceTerms target) {
        return target.toBuilder()
                .setCapacityKw(source.getCapacityKw())
                .clearSchedule()
                .addAllSchedule(source.getScheduleList())
                .clearEnergyBudgets()
                .addAllEnergyBudgets(source.getEnergyBudgetsList())
                .build();
    }

    private static boolean hasSameLimits(ResourceTerms first, ResourceTerms second) {
        return EnumSet.allOf(LimitKind.class).stream()
                .allMatch(kind -> kind.getValue.apply(first).equals(kind.getValue.apply(second)));
    }
}
