package dev.troth.client;

import dev.troth.proto.KeySet;
import java.util.Set;

/**
 * The latest certified members of a client's organization that it has learned of.
 *
 * @param formerMemberIds the members of earlier epochs that {@code keySet} does not list
 * @param unconfirmedReason empty if a majority of {@code keySet} has recently attested that it is the latest
 */
public record MembershipView(KeySet keySet, Set<String> formerMemberIds, String unconfirmedReason) {
    public boolean isConfirmed() {
        return unconfirmedReason.isEmpty();
    }
}
