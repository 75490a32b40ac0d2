package dev.troth.node.api.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.core.block.ChainState;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.core.view.CommandResult;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.history.Projection;
import dev.troth.proto.Resource;
import dev.troth.proto.StoredGrant;
import dev.troth.proto.StoredGrants;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * When each agent was added to a resource that already existed. The agent's cursor may have passed that resource's
 * entries before then, so {@link FeedCursor} records which grants it has caught up with. A grant is kept while the
 * resource lists the agent. Thread-safe.
 *
 * <p>Release 0.1.0 stores no grants. A store that it may have written is incomplete until {@link #restoreGrants}.
 */
public final class AgentGrants implements Projection {
    /** Key: this byte, then the resource id. Value: {@code StoredGrants}. */
    private static final byte ROW_PREFIX = 0x64;

    private final Map<String, Map<String, Long>> heightsByResourceAndSubject = new HashMap<>();
    private final Map<String, NavigableMap<Long, Set<String>>> resourceIdsBySubjectAndHeight = new HashMap<>();
    private final StateReader store;
    private final Rules initialRules;
    private final Set<String> changedResourceIds = new LinkedHashSet<>();

    /** Whether every grant that can be known is present. */
    private boolean isRestored;
    /** Whether no grant can be missing. */
    private boolean isComplete;

    private long completeHeight;
    private long capturedCompleteHeight;

    /** @param chain the state of the checkpoint in {@code store}, or null if it has none */
    public AgentGrants(StateReader store, @Nullable ChainState chain, Rules initialRules) {
        this.store = store;
        this.initialRules = initialRules;
        loadGrants(chain);
    }

    @Override
    public synchronized void onStateInstalled(ChainState state) {
        heightsByResourceAndSubject.clear();
        resourceIdsBySubjectAndHeight.clear();
        changedResourceIds.clear();
        loadGrants(state);
        // If the source's grants are incomplete, the next start reads the archive.
        isRestored = true;
    }

    private void loadGrants(@Nullable ChainState chain) {
        completeHeight = initialRules.has(Feature.EFFECT_NOTICES) ? Long.MAX_VALUE : 0;
        for (EncodedRow row : store.scan(new byte[] {ROW_PREFIX}, new byte[] {ROW_PREFIX + 1}, Integer.MAX_VALUE)) {
            String resourceId = new String(row.key(), 1, row.key().length - 1, UTF_8);
            try {
                StoredGrants stored = StoredGrants.parseFrom(row.value());
                completeHeight = Math.max(completeHeight, stored.getCompleteHeight());
                stored.getGrantsList().forEach(grant -> addGrant(resourceId, grant.getSubject(), grant.getHeight()));
            } catch (InvalidProtocolBufferException e) {
                throw new UncheckedIOException("the stored grants of resource " + resourceId + " are corrupt", e);
            }
        }
        capturedCompleteHeight = completeHeight;
        isComplete = chain == null || completeHeight >= chain.getHeight();
        isRestored = isComplete;
    }

    public synchronized boolean isRestored() {
        return isRestored;
    }

    /**
     * Merges the grants of the archived blocks, as heights by resource id and subject.
     *
     * @param coversAllBlocks false if a block was unreadable, so that the next start reads the archive again
     */
    synchronized void restoreGrants(Map<String, Map<String, Long>> archivedHeights, boolean coversAllBlocks) {
        archivedHeights.forEach((resourceId, heights) -> heights.forEach((subject, height) -> {
            if (height > getHeight(resourceId, subject)) {
                addGrant(resourceId, subject, height);
                changedResourceIds.add(resourceId);
            }
        }));
        isRestored = true;
        isComplete = coversAllBlocks;
    }

    synchronized Set<String> listSubjects() {
        return new TreeSet<>(resourceIdsBySubjectAndHeight.keySet());
    }

    /** Returns the results of the block's successful puts, in order. */
    public static List<CommandResult.OfResource> listPuts(CertifiedBlock block) {
        List<CommandResult.OfResource> puts = new ArrayList<>();
        for (List<CommandResult> results : block.output().results()) {
            for (CommandResult result : results) {
                if (result instanceof CommandResult.OfResource put) {
                    puts.add(put);
                }
            }
        }
        return puts;
    }

    /** Returns the height of the agent's latest grant, or 0. It is 0 until {@link #isRestored}, so no cursor passes a missing one. */
    public synchronized long getLatestHeight(String subject) {
        NavigableMap<Long, Set<String>> grants = resourceIdsBySubjectAndHeight.get(subject);
        return grants == null || !isRestored ? 0 : grants.lastKey();
    }

    /** Returns the resources whose grant has a height in ({@code afterHeight}, {@code lastHeight}]. */
    public synchronized Set<String> listResourceIds(String subject, long afterHeight, long lastHeight) {
        Set<String> resourceIds = new TreeSet<>();
        resourceIdsBySubjectAndHeight
                .getOrDefault(subject, Collections.emptyNavigableMap())
                .subMap(afterHeight, false, lastHeight, true)
                .values()
                .forEach(resourceIds::addAll);
        return resourceIds;
    }

    @Override
    public void onCertified(CertifiedBlock block) {
        listPuts(block).forEach(put -> applyPut(block.height(), put));
        // Release 0.1.0 cannot continue from a block of later rules.
        boolean isFinal = block.sealed().getChainState().getRules().has(Feature.EFFECT_NOTICES);
        advanceCompleteHeight(isFinal ? Long.MAX_VALUE : block.height());
    }

    private synchronized void advanceCompleteHeight(long height) {
        if (isComplete) {
            completeHeight = height;
        }
    }

    synchronized void applyPut(long height, CommandResult.OfResource put) {
        Resource resource = put.resource();
        Map<String, Long> heights = heightsByResourceAndSubject.get(resource.getId());
        if (heights != null) {
            Set<String> removedSubjects = new TreeSet<>(heights.keySet());
            resource.getTerms().getAgentsList().forEach(removedSubjects::remove);
            removedSubjects.forEach(subject -> removeGrant(resource.getId(), subject));
        }
        // A new resource has no earlier entries.
        if (resource.getVersion() > 1 && !put.addedAgents().isEmpty()) {
            put.addedAgents().forEach(subject -> addGrant(resource.getId(), subject, height));
            changedResourceIds.add(resource.getId());
        }
    }

    @Override
    public synchronized RowSource captureChanges() {
        List<EncodedRow> rows = new ArrayList<>();
        changedResourceIds.forEach(resourceId -> rows.add(encodeRow(resourceId)));
        if (completeHeight != capturedCompleteHeight) {
            capturedCompleteHeight = completeHeight;
            StoredGrants marker =
                    StoredGrants.newBuilder().setCompleteHeight(completeHeight).build();
            rows.add(new EncodedRow(new byte[] {ROW_PREFIX}, marker.toByteArray()));
        }
        changedResourceIds.clear();
        return rows::forEach;
    }

    @Override
    public void onStored(long height) {}

    private long getHeight(String resourceId, String subject) {
        return heightsByResourceAndSubject.getOrDefault(resourceId, Map.of()).getOrDefault(subject, 0L);
    }

    private void addGrant(String resourceId, String subject, long height) {
        if (getHeight(resourceId, subject) != 0) {
            removeGrant(resourceId, subject);
        }
        heightsByResourceAndSubject
                .computeIfAbsent(resourceId, _ -> new TreeMap<>())
                .put(subject, height);
        resourceIdsBySubjectAndHeight
                .computeIfAbsent(subject, _ -> new TreeMap<>())
                .computeIfAbsent(height, _ -> new HashSet<>())
                .add(resourceId);
    }

    private void removeGrant(String resourceId, String subject) {
        Long height = Objects.requireNonNull(heightsByResourceAndSubject.get(resourceId))
                .remove(subject);
        resourceIdsBySubjectAndHeight.computeIfPresent(subject, (_, grants) -> {
            grants.computeIfPresent(height, (_, ids) -> ids.remove(resourceId) && ids.isEmpty() ? null : ids);
            return grants.isEmpty() ? null : grants;
        });
        changedResourceIds.add(resourceId);
    }

    private EncodedRow encodeRow(String resourceId) {
        StoredGrants.Builder grants = StoredGrants.newBuilder();
        heightsByResourceAndSubject
                .getOrDefault(resourceId, Map.of())
                .forEach((subject, height) -> grants.addGrants(
                        StoredGrant.newBuilder().setSubject(subject).setHeight(height)));
        byte[] id = resourceId.getBytes(UTF_8);
        return new EncodedRow(
                ByteBuffer.allocate(1 + id.length).put(ROW_PREFIX).put(id).array(),
                grants.getGrantsCount() == 0 ? null : grants.build().toByteArray());
    }
}
