package dev.troth.node.api;

import dev.troth.core.view.CommandResult;
import dev.troth.proto.Caller;
import dev.troth.proto.Role;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Agents' scopes and the existence of resources, as of the last certified block. With them the effect feed needs no query,
 * which would wait behind every block of a common deadline. The sets of ids are shared with the state. Thread-safe.
 */
final class ScopeCache {
    private static final int MAX_ENTRY_COUNT = 100_000;

    private final Map<String, ResourceScope> scopesBySubject = new HashMap<>();
    /** A deleted resource keeps its feed. */
    private final Set<String> existingResourceIds = new HashSet<>();

    private long height;
    /** The height of the last block that changed any scope. */
    private long changeHeight;

    ScopeCache(long certifiedHeight) {
        height = certifiedHeight;
    }

    synchronized void applyPuts(long blockHeight, List<CommandResult.OfResource> puts) {
        // An installed state skips blocks.
        if (blockHeight != height + 1) {
            scopesBySubject.clear();
            changeHeight = blockHeight;
        }
        height = blockHeight;
        for (CommandResult.OfResource put : puts) {
            if (!put.addedAgents().isEmpty() || !put.removedAgents().isEmpty()) {
                put.addedAgents().forEach(scopesBySubject::remove);
                put.removedAgents().forEach(scopesBySubject::remove);
                changeHeight = blockHeight;
            }
        }
    }

    /** Returns null unless the scope at {@code certifiedHeight} is known, and {@code resourceId} is empty or known to exist. */
    synchronized @Nullable ResourceScope findScope(Caller caller, String resourceId, long certifiedHeight) {
        if (certifiedHeight != height || !(resourceId.isEmpty() || existingResourceIds.contains(resourceId))) {
            return null;
        }
        return caller.getRole() == Role.ROLE_AGENT ? scopesBySubject.get(caller.getSubject()) : new ResourceScope(null);
    }

    /** Records the result of a query that observed a block from {@code earliestHeight} to the last certified one. */
    synchronized void addScope(Caller caller, ResourceScope scope, long earliestHeight) {
        if (caller.getRole() == Role.ROLE_AGENT && changeHeight <= earliestHeight) {
            evictIfFull(scopesBySubject.keySet());
            scopesBySubject.put(caller.getSubject(), scope);
        }
    }

    synchronized void addResource(String resourceId) {
        evictIfFull(existingResourceIds);
        existingResourceIds.add(resourceId);
    }

    private static void evictIfFull(Set<String> keys) {
        if (keys.size() == MAX_ENTRY_COUNT) {
            keys.clear();
        }
    }
}
