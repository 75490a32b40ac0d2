package dev.troth.core.escrow;

import dev.troth.core.actor.TimerQueue;
import dev.troth.core.store.RowSource;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The grants of one resource, by priority and by timeout. */
final class Grants {
    private static final Comparator<Grant> BY_PRIORITY =
            (first, second) -> RoundPledges.PRIORITY.compare(first.round, second.round);
    private static final Comparator<Grant> BY_TIMEOUT =
            Comparator.comparingLong(Grant::getUntilMillis).thenComparing(BY_PRIORITY);

    /** Above this number of unsatisfied grants, every change causes a pass. */
    private static final int MAX_INSPECTED_COUNT = 16;

    /** Shared by the resources that have no grant, and never changed. */
    static final Grants NONE = new Grants();

    private final NavigableMap<RoundPledges, Grant> byRound = new TreeMap<>(RoundPledges.PRIORITY);
    private final NavigableSet<Grant> waiting = new TreeSet<>(BY_TIMEOUT);
    private final Set<Grant> unsatisfied = new LinkedHashSet<>();
    private final List<Grant> changed = new ArrayList<>(1);

    @Nullable
    Grant find(RoundPledges round) {
        return byRound.get(round);
    }

    Grant getOrCreate(ResourceActor resource, RoundPledges round) {
        return byRound.computeIfAbsent(round, _ -> {
            Grant grant = new Grant(resource, round);
            round.addGrant(grant);
            return grant;
        });
    }

    void updateGrant(Grant grant, Consumer<Grant> change) {
        if (grant.isWaiting()) {
            waiting.remove(grant);
        }
        change.accept(grant);
        if (grant.isWaiting()) {
            waiting.add(grant);
        } else if (grant.hasEnded()) {
            byRound.remove(grant.round);
        }
        boolean isUnsatisfied = !grant.hasEnded() && !grant.isSatisfied();
        if (isUnsatisfied) {
            unsatisfied.add(grant);
        } else if (grant.isIndexedAsUnsatisfied) {
            unsatisfied.remove(grant);
        }
        grant.isIndexedAsUnsatisfied = isUnsatisfied;
    }

    /** Returns false if no change of the capacity in {@code window} can change a report. */
    boolean dependsOn(Window window, Capacity capacity) {
        if (unsatisfied.isEmpty() || unsatisfied.size() > MAX_INSPECTED_COUNT) {
            return !unsatisfied.isEmpty();
        }
        Window span = capacity.getConflictSpan(window);
        for (Grant grant : unsatisfied) {
            if (grant.isContending() || Windows.overlap(grant.getWindow(), span)) {
                return true;
            }
        }
        return false;
    }

    /** Returns, by priority, the unsatisfied grants and at least those that compete with them, directly or through others. */
    Collection<Grant> listUnsettled(Capacity capacity) {
        if (unsatisfied.size() > MAX_INSPECTED_COUNT || unsatisfied.size() == byRound.size()) {
            return byRound.values();
        }
        List<Window> spans = new ArrayList<>(unsatisfied.size());
        unsatisfied.forEach(grant -> spans.add(capacity.getConflictSpan(grant.getWindow())));
        List<Grant> grants = new ArrayList<>();
        for (Grant grant : byRound.values()) {
            boolean competes = false;
            boolean isContained = false;
            for (Window span : spans) {
                if (Windows.overlap(span, grant.getWindow())) {
                    competes = true;
                    isContained |= Windows.contains(span, capacity.getConflictSpan(grant.getWindow()));
                }
            }
            if (isContained) {
                grants.add(grant);
            } else if (competes) {
                return byRound.values();
            }
        }
        return grants;
    }

    void markChanged(Grant grant) {
        if (!grant.changed) {
            grant.changed = true;
            changed.add(grant);
        }
    }

    int size() {
        return byRound.size();
    }

    boolean isEmpty() {
        return byRound.isEmpty();
    }

    /** The caller must not change the collection. */
    Collection<Grant> listByPriority() {
        return byRound.values();
    }

    /** Visits every grant. */
    Stream<Grant> streamOverlapping(Window span) {
        return byRound.values().stream().filter(grant -> Windows.overlap(grant.getWindow(), span));
    }

    long getNextTimeoutMillis() {
        return waiting.isEmpty() ? TimerQueue.NEVER : waiting.first().getUntilMillis();
    }

    void captureChanges(List<RowSource> sources) {
        for (Grant grant : changed) {
            grant.changed = false;
            grant.captureRow(sources);
        }
        changed.clear();
    }
}
