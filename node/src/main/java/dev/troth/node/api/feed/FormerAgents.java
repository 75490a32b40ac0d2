package dev.troth.node.api.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.core.block.ChainState;
import dev.troth.core.rules.Feature;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.core.view.CommandResult;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.history.Projection;
import dev.troth.proto.StoredFormerAgent;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The agents that a put or a deletion has removed from a resource with reservations. Such an agent may still drive a
 * device, so it must be able to learn that an effect is cancelled until the last of those windows has ended. Thread-safe.
 */
public final class FormerAgents implements Projection {
    /** Key: this byte, the subject, a space and the resource id. Value: {@code StoredFormerAgent}. */
    private static final byte ROW_PREFIX = 0x66;

    /** After the last window's end. It covers a device whose clock is behind. */
    private static final Duration RETENTION = Duration.ofHours(1);

    private static final long ENTRY_BYTES = 640;

    private final StateReader store;
    private final EffectFeed feed;
    private final Map<String, Map<String, StoredFormerAgent>> entriesBySubjectAndResource = new HashMap<>();
    /** Immutable copies, each made by the first read after a change. */
    private final Map<String, Map<String, StoredFormerAgent>> capturedEntries = new HashMap<>();

    private final NavigableSet<StoredFormerAgent> entriesByExpiry =
            new TreeSet<>(Comparator.comparingLong(StoredFormerAgent::getExpiresAtMillis)
                    .thenComparing(StoredFormerAgent::getSubject)
                    .thenComparing(StoredFormerAgent::getResourceId));
    private final Map<String, EncodedRow> changedRowsById = new TreeMap<>();

    /** {@code feed} must see each block first. */
    public FormerAgents(StateReader store, EffectFeed feed) {
        this.store = store;
        this.feed = feed;
        loadEntries();
    }

    /** Returns an immutable map by resource id. */
    public synchronized Map<String, StoredFormerAgent> getEntries(String subject) {
        Map<String, StoredFormerAgent> entries = entriesBySubjectAndResource.get(subject);
        return entries == null ? Map.of() : capturedEntries.computeIfAbsent(subject, _ -> Map.copyOf(entries));
    }

    public synchronized long getChargedBytes() {
        return entriesByExpiry.size() * ENTRY_BYTES;
    }

    @Override
    public synchronized void onCertified(CertifiedBlock block) {
        ChainState chain = block.sealed().getChainState();
        if (!chain.getRules().has(Feature.FORMER_AGENTS)) {
            return;
        }
        AgentGrants.listPuts(block).forEach(put -> applyPut(block.height(), put));
        while (!entriesByExpiry.isEmpty() && entriesByExpiry.first().getExpiresAtMillis() <= chain.getTimeMillis()) {
            removeEntry(
                    entriesByExpiry.first().getSubject(),
                    entriesByExpiry.first().getResourceId());
        }
    }

    @Override
    public synchronized RowSource captureChanges() {
        List<EncodedRow> rows = new ArrayList<>(changedRowsById.values());
        changedRowsById.clear();
        return rows::forEach;
    }

    @Override
    public void onStored(long height) {}

    @Override
    public synchronized void onStateInstalled(ChainState state) {
        entriesBySubjectAndResource.clear();
        capturedEntries.clear();
        entriesByExpiry.clear();
        changedRowsById.clear();
        loadEntries();
    }

    private void applyPut(long height, CommandResult.OfResource put) {
        String resourceId = put.resource().getId();
        put.addedAgents().forEach(subject -> removeEntry(subject, resourceId));
        if (put.reservedUntilMillis() == 0) {
            return;
        }
        for (String subject : put.removedAgents()) {
            StoredFormerAgent entry = StoredFormerAgent.newBuilder()
                    .setResourceId(resourceId)
                    .setSubject(subject)
                    .setHeight(height)
                    .setFeedPosition(feed.getCount())
                    .setExpiresAtMillis(put.reservedUntilMillis() + RETENTION.toMillis())
                    .build();
            addEntry(entry);
            recordChange(subject, resourceId, entry.toByteArray());
        }
    }

    private void loadEntries() {
        store.visitRows(new byte[] {ROW_PREFIX}, new byte[] {ROW_PREFIX + 1}, row -> {
            try {
                addEntry(StoredFormerAgent.parseFrom(Objects.requireNonNull(row.value())));
            } catch (InvalidProtocolBufferException e) {
                throw new UncheckedIOException("a stored former agent is corrupt", e);
            }
        });
    }

    private void addEntry(StoredFormerAgent entry) {
        entriesBySubjectAndResource
                .computeIfAbsent(entry.getSubject(), _ -> new HashMap<>())
                .put(entry.getResourceId(), entry);
        capturedEntries.remove(entry.getSubject());
        entriesByExpiry.add(entry);
    }

    private void removeEntry(String subject, String resourceId) {
        Map<String, StoredFormerAgent> entries = entriesBySubjectAndResource.get(subject);
        if (entries == null || !entries.containsKey(resourceId)) {
            return;
        }
        entriesByExpiry.remove(entries.remove(resourceId));
        if (entries.isEmpty()) {
            entriesBySubjectAndResource.remove(subject);
        }
        capturedEntries.remove(subject);
        recordChange(subject, resourceId, null);
    }

    private void recordChange(String subject, String resourceId, byte @Nullable [] value) {
        String id = subject + ' ' + resourceId;
        byte[] idBytes = id.getBytes(UTF_8);
        byte[] key = ByteBuffer.allocate(1 + idBytes.length)
                .put(ROW_PREFIX)
                .put(idBytes)
                .array();
        changedRowsById.put(id, new EncodedRow(key, value));
    }
}
