package dev.troth.core.round;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The organizations that a round is announced to. A round refers to one by its index here. Immutable, so that the rounds
 * of a home share one instance, which then stays in the processor's cache.
 */
final class Audience {
    static final int ABSENT = -1;
    private static final String SEPARATOR = ",";

    /** Returns one instance for equal audiences. A home uses few, and most rounds have the whole federation. */
    static final class Cache {
        private static final int MAX_SIZE = 256;

        private final Map<String, Audience> audienceByEncoding = new HashMap<>();

        /** Requires ascending, distinct ids. */
        Audience getAudience(List<String> organizationIds) {
            return decodeAudience(String.join(SEPARATOR, organizationIds));
        }

        /** Takes a result of {@link Audience#getEncoded}. */
        Audience decodeAudience(String encoded) {
            if (audienceByEncoding.size() >= MAX_SIZE) {
                audienceByEncoding.clear();
            }
            return audienceByEncoding.computeIfAbsent(encoded, Audience::new);
        }
    }

    private final List<String> organizationIds;
    private final Map<String, Integer> indexById = new HashMap<>();
    private final String encoded;

    private Audience(String encoded) {
        this.encoded = encoded;
        // Interned like the senders of messages, so that a lookup compares references.
        organizationIds =
                Stream.of(encoded.split(SEPARATOR, -1)).map(String::intern).toList();
        organizationIds.forEach(id -> indexById.put(id, indexById.size()));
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
