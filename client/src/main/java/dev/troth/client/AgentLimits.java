package dev.troth.client;

import dev.troth.proto.Resource;
import dev.troth.proto.ResourceTerms;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** The terms that an agent can lower. An admin's put replaces all of them, unless it changes only other terms. */
final class AgentLimits {
    private record Limit(String name, Function<ResourceTerms, Object> getValue) {
        boolean isEqual(ResourceTerms first, ResourceTerms second) {
            return getValue.apply(first).equals(getValue.apply(second));
        }
    }

    private static final List<Limit> LIMITS = List.of(
            new Limit("capacity_kw", ResourceTerms::getCapacityKw),
            new Limit("schedule", terms -> Set.copyOf(terms.getScheduleList())),
            new Limit("energy_budgets", terms -> Set.copyOf(terms.getEnergyBudgetsList())));

    private AgentLimits() {}

    /** Throws if a put of {@code edited} would replace a limit in force that the edit of {@code editable} has not changed. */
    static void requireKept(Resource resource, ResourceTerms editable, ResourceTerms edited) {
        if (changesOtherTerms(editable, edited) && LIMITS.stream().allMatch(limit -> limit.isEqual(edited, editable))) {
            return;
        }
        List<String> liftedNames = LIMITS.stream()
                .filter(limit -> limit.isEqual(edited, editable) && !limit.isEqual(edited, resource.getTerms()))
                .map(Limit::name)
                .toList();
        if (!liftedNames.isEmpty()) {
            throw new IllegalArgumentException("this update of " + resource.getId() + " would also lift its agent's "
                    + String.join(" and ", liftedNames) + "; to lift that, pass the whole terms to putResource");
        }
    }

    /** The server sorts the agents and gives an empty product its default, so neither is a sure change. */
    private static boolean changesOtherTerms(ResourceTerms editable, ResourceTerms edited) {
        return !edited.getZone().equals(editable.getZone())
                || (!edited.getProduct().isEmpty() && !edited.getProduct().equals(editable.getProduct()))
                || !Set.copyOf(edited.getZonesList()).equals(Set.copyOf(editable.getZonesList()))
                || !Set.copyOf(edited.getAgentsList()).equals(Set.copyOf(editable.getAgentsList()));
    }
}
