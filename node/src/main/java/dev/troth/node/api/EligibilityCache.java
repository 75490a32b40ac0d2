package dev.troth.node.api;

import dev.troth.core.block.ChainState;
import dev.troth.core.view.CommandResult;
import dev.troth.node.api.feed.AgentGrants;
import dev.troth.node.history.BlockListener;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.replica.ReplicaService;
import dev.troth.proto.Caller;
import dev.troth.proto.Resource;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Eligibility} of each subject that has asked for it. A put extends it in its own block, so no round that opens
 * later is missed. What a put takes away is noticed by the next request, which reads the subject's resources again. Register
 * it before the round feed. Thread-safe.
 */
final class EligibilityCache implements BlockListener {
    /** Stands for the roles that see every resource. No subject has this name. */
    private static final String ANY_SUBJECT = "";

    private static final int MAX_ENTRY_COUNT = 100_000;
    private static final int MAX_RESOURCES_PER_READ = 1_000;

    /** Guarded by the cache. */
    private static final class Entry {
        final CompletableFuture<Boolean> loaded = new CompletableFuture<>();
        Eligibility eligibility = Eligibility.NONE;
        boolean mayBeTooWide;
    }

    private final ReplicaService replica;
    private final Executor executor;
    private final Map<String, Entry> entriesBySubject = new HashMap<>();

    EligibilityCache(ReplicaService replica, Executor executor) {
        this.replica = replica;
        this.executor = executor;
    }

    static String getSubject(Caller caller) {
        return caller.getRole() == Role.ROLE_AGENT ? caller.getSubject() : ANY_SUBJECT;
    }

    /** Returns the terms that the block has put, by each subject that they concern. A subject can only have lost a resource. */
    static Map<String, List<ResourceTerms>> groupPuts(CertifiedBlock block) {
        Map<String, List<ResourceTerms>> termsBySubject = new LinkedHashMap<>();
        for (CommandResult.OfResource put : AgentGrants.listPuts(block)) {
            ResourceTerms terms = put.resource().getTerms();
            List<String> subjects = new ArrayList<>(terms.getAgentsList());
            subjects.add(ANY_SUBJECT);
            for (String subject : subjects) {
                List<ResourceTerms> subjectTerms = termsBySubject.computeIfAbsent(subject, _ -> new ArrayList<>());
                if (!put.resource().getDeleted()) {
                    subjectTerms.add(terms);
                }
            }
            put.removedAgents().forEach(subject -> termsBySubject.computeIfAbsent(subject, _ -> new ArrayList<>()));
        }
        return termsBySubject;
    }

    @Override
    public synchronized void onCertified(CertifiedBlock block) {
        if (entriesBySubject.isEmpty()) {
            return;
        }
        groupPuts(block).forEach((subject, terms) -> {
            Entry entry = entriesBySubject.get(subject);
            if (entry != null) {
                entry.eligibility = entry.eligibility.addResources(terms);
                entry.mayBeTooWide = true;
            }
        });
    }

    @Override
    public synchronized void onStateInstalled(ChainState state) {
        entriesBySubject.clear();
    }

    /** Returns null unless {@link #loadEligibility} has completed. The instance changes only if its content may have. */
    synchronized @Nullable Eligibility findEligibility(String subject) {
        Entry entry = entriesBySubject.get(subject);
        return entry != null && entry.loaded.isDone() ? entry.eligibility : null;
    }

    /** Call it at the start of a request. */
    synchronized void discardIfTooWide(String subject) {
        entriesBySubject.computeIfPresent(
                subject, (_, entry) -> entry.loaded.isDone() && entry.mayBeTooWide ? null : entry);
    }

    CompletableFuture<?> loadEligibility(String subject) {
        var entry = new Entry();
        synchronized (this) {
            if (entriesBySubject.size() >= MAX_ENTRY_COUNT) {
                entriesBySubject.clear();
            }
            Entry existing = entriesBySubject.putIfAbsent(subject, entry);
            if (existing != null) {
                return existing.loaded;
            }
        }
        var _ = readResources(subject, entry, "").whenComplete((_, failure) -> {
            if (failure == null) {
                entry.loaded.complete(true);
            } else {
                synchronized (this) {
                    entriesBySubject.remove(subject, entry);
                }
                entry.loaded.completeExceptionally(failure);
            }
        });
        return entry.loaded;
    }

    private CompletableFuture<Boolean> readResources(String subject, Entry entry, String after) {
        return replica.read(
                        /* stale= */ true,
                        queries -> subject.equals(ANY_SUBJECT)
                                ? queries.listResources(after, MAX_RESOURCES_PER_READ)
                                : queries.listResourcesOfAgent(subject, after, MAX_RESOURCES_PER_READ))
                .thenComposeAsync(
                        page -> {
                            synchronized (this) {
                                entry.eligibility = entry.eligibility.addResources(page.getResourcesList().stream()
                                        .map(Resource::getTerms)
                                        .toList());
                            }
                            return page.getNextCursor().isEmpty()
                                    ? CompletableFuture.completedFuture(true)
                                    : readResources(subject, entry, page.getNextCursor());
                        },
                        executor);
    }
}
