package dev.troth.openadr.dispatch;

import dev.troth.proto.ReplicaStatus;
import dev.troth.protocol.Identifiers;
import java.util.HashSet;
import java.util.Set;

/** Tells from the rules versions whether the home of a round warns of an expired acknowledgement. Not thread-safe. */
final class ExpirySupport {
    private static final int WARNINGS_RULES_VERSION = 4;
    private static final int EXPIRY_RULES_VERSION = 5;

    /** The homes that have the expiry. Empty until this organization has it too. An activation is permanent. */
    private final Set<String> homeIds = new HashSet<>();

    void recordStatus(ReplicaStatus status) {
        if (status.getRulesVersion() >= EXPIRY_RULES_VERSION) {
            homeIds.add(status.getOrganizationId());
            status.getPeersList().stream()
                    .filter(peer -> peer.getRulesVersion() >= EXPIRY_RULES_VERSION)
                    .forEach(peer -> homeIds.add(peer.getOrganizationId()));
        }
    }

    /** Returns whether this organization accepts {@code if_cursor}, which has the rules version of the expiry. */
    boolean supportsIfCursor() {
        return !homeIds.isEmpty();
    }

    boolean supportsRound(String roundId, int roundRulesVersion) {
        return roundRulesVersion >= EXPIRY_RULES_VERSION
                || (roundRulesVersion >= WARNINGS_RULES_VERSION
                        && homeIds.contains(Identifiers.getOrganizationId(roundId)));
    }
}
