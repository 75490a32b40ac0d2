package dev.troth.core.escrow;

import dev.troth.core.actor.TimerQueue;
import dev.troth.core.store.RowSource;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The grants of one resource, by priority and by timeout. */
final class Grants {
    private static final Comparator<Grant> BY_TIMEOUT =
            Comparator.comparingLong(Grant::getUntilMillis).thenComparing(grant -> grant.round, RoundPledges.PRIORITY);

    /** Shared by the resources that have no grant, and never changed. */
    static final Grants NONE = new Grants();

    private final NavigableMap<RoundPledges, Grant> byRound = new TreeMap<>(RoundPledges.PRIORITY);
    private final NavigableSet<Grant> waiting = new TreeSet<>(BY_TIMEOUT);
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
