package dev.troth.core.closing;

import dev.troth.core.rules.Rules;

/** The rules that a home shares with each organization. They can be newer than those of a round's whole audience. */
@FunctionalInterface
public interface PeerRules {
    /** Returns the newest rules that the home's block has and {@code organizationId} has certified. */
    Rules getCommonRules(String organizationId);
}
