package dev.troth.core.escrow;

import dev.troth.core.actor.ActorTable;
import dev.troth.core.state.Prefetcher;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.proto.CommitmentRow;
import dev.troth.proto.ResourceHeadRow;
import dev.troth.proto.ResourcePut;
import dev.troth.proto.ResourceRow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The resources of one organization, by id and by number. A resource is never removed. */
public final class Resources {
    /** How long a commitment stays in memory after its window has ended. */
    private static final long HISTORY_MILLIS = 60_000;

    private final PledgeLinks links = new PledgeLinks();
    private final ActorTable<ResourceActor> table = new ActorTable<>(_ -> null);
    private final NavigableMap<String, ResourceActor> sorted = new TreeMap<>();
    private final List<ResourceActor> byNumber = new ArrayList<>();
    private final Map<String, SortedSet<String>> idsByAgent = new TreeMap<>();

    /** Loads the resources with their commitments. Their holds and locks are restored from the pledges. */
    public Resources(StateReader store) {
        List<ResourceRow> rows = new ArrayList<>();
        Table.RESOURCE.scanRows(store, ResourceRow.parser(), rows::add);
        rows.sort(Comparator.comparingInt(ResourceRow::getNumber));
        for (ResourceRow row : rows) {
            add(row, Table.RESOURCE_HEAD.getRow(store, ResourceHeadRow.parser(), row.getId()));
        }
        Table.COMMITMENT.scanRows(
                store,
                CommitmentRow.parser(),
                row -> Objects.requireNonNull(find(row.getResourceId()))
                        .getHoldings()
                        .restoreCommitment(row));
    }

    /** Adds a resource without terms. */
    ResourceActor create(String resourceId) {
        return add(
                ResourceRow.newBuilder()
                        .setId(resourceId)
                        .setNumber(byNumber.size())
                        .build(),
                ResourceHeadRow.getDefaultInstance());
    }

    @Nullable
    ResourceActor find(String resourceId) {
        return table.peek(resourceId);
    }

    List<@Nullable ResourceActor> prefetchActors(String[] resourceIds, Prefetcher prefetcher) {
        return table.prefetchActors(resourceIds, prefetcher);
    }

    ResourceActor get(int number) {
        return byNumber.get(number);
    }

    /** The caller must not change the map. */
    NavigableMap<String, ResourceActor> getSorted() {
        return sorted;
    }

    /** Returns the ids of the resources that list the agent {@code subject}, ascending. */
    List<String> listIdsOfAgent(String subject) {
        return List.copyOf(idsByAgent.getOrDefault(subject, Collections.emptySortedSet()));
    }

    void applyPut(ResourceActor resource, ResourcePut event) {
        for (String subject : resource.getTerms().getAgentsList()) {
            idsByAgent.computeIfPresent(
                    subject, (_, ids) -> ids.remove(resource.getId()) && ids.isEmpty() ? null : ids);
        }
        resource.applyPut(event);
        indexAgents(resource);
    }

    void markChanged(ResourceActor resource) {
        table.markChanged(resource);
    }

    /** Prunes past commitments first. Checkpoints are marked in the log, so every replica prunes at the same blocks. */
    void captureChanges(long height, long nowMillis, List<RowSource> sources) {
        for (ResourceActor resource : byNumber) {
            if (resource.getHoldings().pruneCommitments(nowMillis - HISTORY_MILLIS)) {
                table.markChanged(resource);
            }
        }
        table.captureChanges(height, sources);
    }

    private ResourceActor add(ResourceRow row, ResourceHeadRow head) {
        ResourceActor resource = new ResourceActor(row, head, links);
        table.add(resource);
        sorted.put(resource.getId(), resource);
        byNumber.add(resource);
        indexAgents(resource);
        return resource;
    }

    private void indexAgents(ResourceActor resource) {
        for (String subject : resource.getTerms().getAgentsList()) {
            idsByAgent.computeIfAbsent(subject, _ -> new TreeSet<>()).add(resource.getId());
        }
    }
}
