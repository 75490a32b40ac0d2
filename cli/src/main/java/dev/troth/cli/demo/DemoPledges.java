package dev.troth.cli.demo;

import dev.troth.grid.GridData;
import dev.troth.grid.GridResource;
import dev.troth.proto.Condition;
import dev.troth.proto.ConditionList;
import dev.troth.proto.PledgeTerms;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Derives the demo's pledges from the grid data set. */
final class DemoPledges {
    static final long PEAK_TARGET_KW = 800_000;
    static final long SHARED_KW = 40_000;
    private static final long MAX_PLEDGE_KW = 40_000;

    private final GridData grid;

    DemoPledges(GridData grid) {
        this.grid = grid;
    }

    /**
     * Returns pairs of neighbors on both sides of an organization's border. Each pledges only if the other does and the
     * total reaches the target, so no pledge holds alone. The last pledge names a neighbor that stays out.
     */
    List<PledgeTerms> createPeakPledges() {
        List<PledgeTerms> pledges = new ArrayList<>();
        Set<GridResource> used = new HashSet<>();
        long totalKw = 0;
        for (GridResource resource : grid.getResources()) {
            GridResource neighbor = grid.getNeighbors(resource).stream()
                    .filter(other -> !other.organizationId().equals(resource.organizationId()) && !used.contains(other))
                    .findFirst()
                    .orElse(null);
            if (neighbor == null || !used.add(resource)) {
                continue;
            }
            used.add(neighbor);
            pledges.add(createConditionalPledge(resource, neighbor));
            if (totalKw >= PEAK_TARGET_KW) {
                break;
            }
            pledges.add(createConditionalPledge(neighbor, resource));
            totalKw += getOfferKw(resource) + getOfferKw(neighbor);
        }
        return pledges;
    }

    /** Returns the largest battery, which can offer {@link #SHARED_KW}. */
    GridResource findSharedBattery() {
        return grid.getResources().stream()
                .filter(resource -> resource.kind().equals("battery"))
                .max(Comparator.comparingLong(GridResource::capacityKw))
                .orElseThrow();
    }

    /** Returns one unconditional pledge from each organization, which together fall far short of the peak target. */
    List<PledgeTerms> createInsufficientPledges() {
        Set<String> organizationIds = new HashSet<>();
        List<PledgeTerms> pledges = new ArrayList<>();
        for (GridResource resource : grid.getResources()) {
            if (organizationIds.add(resource.organizationId())) {
                pledges.add(createPledge(resource).build());
            }
        }
        return pledges;
    }

    /** Returns one pledge of {@link #SHARED_KW} from each organization. Each consents to standby, and needs twice its amount. */
    List<PledgeTerms> createStandbyPledges() {
        Set<String> organizationIds = new HashSet<>();
        List<PledgeTerms> pledges = new ArrayList<>();
        for (GridResource resource : grid.getResources()) {
            if (resource.capacityKw() >= SHARED_KW && organizationIds.add(resource.organizationId())) {
                pledges.add(createPledge(resource)
                        .setKw(SHARED_KW)
                        .setPricePerMwh(1_000L * organizationIds.size())
                        .setStandby(true)
                        .setCondition(Condition.newBuilder().setTotalAtLeastKw(2 * SHARED_KW))
                        .build());
            }
        }
        return pledges;
    }

    private static PledgeTerms createConditionalPledge(GridResource resource, GridResource neighbor) {
        return createPledge(resource)
                .setCondition(Condition.newBuilder()
                        .setAllOf(ConditionList.newBuilder()
                                .addConditions(Condition.newBuilder().setTotalAtLeastKw(PEAK_TARGET_KW))
                                .addConditions(Condition.newBuilder().setRequiresResource(neighbor.getId()))))
                .build();
    }

    private static PledgeTerms.Builder createPledge(GridResource resource) {
        return PledgeTerms.newBuilder().setResource(resource.getId()).setKw(getOfferKw(resource));
    }

    private static long getOfferKw(GridResource resource) {
        return Math.min(resource.capacityKw(), MAX_PLEDGE_KW);
    }
}
