package dev.troth.openadr.dispatch;

import static dev.troth.client.TrothClient.await;

import dev.troth.client.TrothClient;
import dev.troth.proto.EffectHistoryEntry;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.Resource;
import dev.troth.protocol.Identifiers;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Caches the order and the reasons of one resource's effects and responses. Not thread-safe. */
final class EffectHistory {
    /** An effect has each response at most once. An unspecified {@code response} denotes its issue. */
    record Key(String effectId, EffectResponse response) {}

    private final TrothClient client;
    private final String resourceId;
    private final Map<Key, EffectHistoryEntry> entriesByKey = new HashMap<>();

    EffectHistory(TrothClient client, String resourceId) {
        this.client = client;
        this.resourceId = resourceId;
    }

    /** Reads the history backwards until it has an entry for each of {@code keys}. */
    void loadEntries(Collection<Key> keys) {
        Set<Key> missingKeys = new HashSet<>(keys);
        missingKeys.removeIf(entriesByKey::containsKey);
        var request = GetResourceRequest.newBuilder()
                .setName(Identifiers.getName(resourceId))
                .setHistory(true);
        while (!missingKeys.isEmpty()) {
            Resource page = await(client.getResource(request.build()));
            for (EffectHistoryEntry entry : page.getHistoryList()) {
                var key = new Key(entry.getEffectId(), entry.getResponse());
                if (missingKeys.remove(key)) {
                    entriesByKey.put(key, entry);
                }
            }
            if (page.getNextCursor().isEmpty()) {
                return;
            }
            request.setAfter(page.getNextCursor());
        }
    }

    /** Returns the default instance unless {@link #loadEntries} has found {@code key}. */
    EffectHistoryEntry getEntry(Key key) {
        return entriesByKey.getOrDefault(key, EffectHistoryEntry.getDefaultInstance());
    }

    void retainEffects(Set<String> effectIds) {
        entriesByKey.keySet().removeIf(key -> !effectIds.contains(key.effectId()));
    }
}
