package dev.troth.core.actor;

import java.util.List;

/**
 * The federation as one organization knows it at the start of a block. Each list is ascending.
 *
 * @param activeIds this organization, and the peers that it has not retired
 * @param retiredIds the peers whose messages it ignores
 * @param retiringIds those of {@code retiredIds} for which a round may still wait
 * @param leaving whether this organization refuses new rounds and pledges
 */
public record Membership(List<String> activeIds, List<String> retiredIds, List<String> retiringIds, boolean leaving) {
    /** Never decreases, so organizations that retire a peer at different times still agree on each home's limits. */
    public int countAdmitted() {
        return activeIds.size() + retiredIds.size();
    }
}
