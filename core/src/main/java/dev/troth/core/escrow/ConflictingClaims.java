package dev.troth.core.escrow;

import dev.troth.core.actor.Holders;
import dev.troth.proto.Window;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Names the rounds that have the capacity which a claim lacks. It serves one {@link GrantPass}, and indexes on demand. */
final class ConflictingClaims {
    private static final class WindowRounds extends WindowMap.Node<WindowRounds> {
        final Set<RoundPledges> rounds = new LinkedHashSet<>();

        WindowRounds(Window window) {
            super(window);
        }
    }

    private final ResourceActor resource;
    private final boolean honoursIntents;
    private @Nullable WindowMap<WindowRounds> intending;
    private @Nullable WindowMap<WindowRounds> holding;

    ConflictingClaims(ResourceActor resource, boolean honoursIntents) {
        this.honoursIntents = honoursIntents;
        this.resource = resource;
    }

    /** @param omitsRecallable whether to omit the rounds that only hold a grant or a lock, which they can still release */
    List<String> listTakerIds(RoundPledges round, boolean omitsRecallable) {
        Holdings holdings = resource.getHoldings();
        Window span = holdings.getCapacity().getConflictSpan(round.getWindow());
        return holdings.listHolderIds(
                span,
                (omitsRecallable ? getIntending() : getHolding())
                        .streamOverlapping(span)
                        .flatMap(entry -> entry.rounds.stream())
                        .filter(rival -> !rival.equals(round)));
    }

    private WindowMap<WindowRounds> getIntending() {
        if (intending == null) {
            intending = indexRounds(
                    resource.getLockQueue().precommitted.stream(),
                    grant -> (honoursIntents && grant.getRequest().getIntendedKw() > 0) || grant.getDeclinedKw() > 0);
        }
        return intending;
    }

    private WindowMap<WindowRounds> getHolding() {
        if (holding == null) {
            LockQueue queue = resource.getLockQueue();
            holding = indexRounds(
                    Stream.concat(queue.precommitted.stream(), queue.recallable.stream()),
                    grant -> grant.getHeldKw() > 0);
        }
        return holding;
    }

    private WindowMap<WindowRounds> indexRounds(Stream<OwnPledge> locks, Predicate<Grant> filter) {
        WindowMap<WindowRounds> index = new WindowMap<>(WindowRounds::new);
        Stream<Grant> grants = resource.getHoldings().getGrants().listByPriority().stream();
        Stream.concat(locks.map(OwnPledge::getRound), grants.filter(filter).map(grant -> grant.round))
                .forEach(round -> {
                    Set<RoundPledges> rounds = index.getOrCreate(round.getWindow()).rounds;
                    // One more than are named, because a claim omits its own round.
                    if (rounds.size() <= Holders.MAX_NAMED_ROUNDS) {
                        rounds.add(round);
                    }
                });
        return index;
    }
}
