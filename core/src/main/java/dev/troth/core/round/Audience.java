package dev.troth.core.round;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The organizations that a round is announced to. A round refers to one by its index here. Immutable, so that the rounds
 * of a home share one instance, which then stays in the processor's cache.
 */
final class Audience {
    static final int ABSENT = -1;
    private static final String SEPARATOR = ",";

    /** Returns the previous instance for an equal audience. Nearly all rounds have the same one: the whole federation. */
    static final class Cache {
        private Audience last = new Audience(List.of());

        /** Requires ascending, distinct ids. */
        Audience getAudience(List<String> organizationIds) {
            if (!last.organizationIds.equals(organizationIds)) {
                last = new Audience(organizationIds);
            }
            return last;
        }

        /** Takes a result of {@link Audience#getEncoded}. */
        Audience decodeAudience(String encoded) {
            return last.encoded.equals(encoded) ? last : getAudience(List.of(encoded.split(SEPARATOR, -1)));
        }
    }

    private final List<String> organizationIds;
    private final Map<String, Integer> indexById = new HashMap<>();
    private final String encoded;

    private Audience(List<String> organizationIds) {
        this.organizationIds = List.copyOf(organizationIds);
        organizationIds.forEach(id -> indexById.put(id, indexById.size()));
        encoded = String.join(SEPARATOR, organizationIds);
    }

    int size() {
        return organizationIds.size();
    }

    String getOrganizationId(int index) {
        return organizationIds.get(index);
    }

    /** Returns the organization's index, or {@link #ABSENT}. */
    int findIndex(String organizationId) {
        return indexById.getOrDefault(organizationId, ABSENT);
    }

    /** Returns the ids in ascending order. */
    List<String> getOrganizationIds() {
        return organizationIds;
    }

    String getEncoded() {
        return encoded;
    }
}
