package dev.troth.core.machine;

import dev.troth.core.machine.EscrowOracle.Load;
import dev.troth.core.machine.EscrowOracle.PledgeModel;
import dev.troth.core.pool.Profile;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.PoolChanged;
import dev.troth.proto.PoolDebit;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Follows the pools of one resource for {@link EscrowOracle}, and checks that each grant fits and each debit is held. */
final class PoolOracle {
    private record Key(String homeId, long deadlineMillis) {}

    private static final class PoolModel {
        Profile requested = Profile.ZERO;
        Profile granted = Profile.ZERO;
        Profile released = Profile.ZERO;
        Profile held = Profile.ZERO;
        Profile declined = Profile.ZERO;
        Profile forfeited = Profile.ZERO;

        Profile getUsable() {
            return held.max(declined);
        }

        void forfeit(Profile kw) {
            declined = declined.subtract(kw);
            forfeited = forfeited.add(kw);
        }

        void debit(Profile kw, Profile declinedKw) {
            declined = declined.getExcessOver(declinedKw).min(getUsable().subtract(kw));
            held = held.subtract(kw);
        }
    }

    private final EscrowOracle escrow;
    private final Map<String, RoundTerms> termsByRound;
    private final Map<Key, PoolModel> pools = new HashMap<>();
    private final Map<String, Long> debitedKwByRound = new HashMap<>();

    PoolOracle(EscrowOracle escrow, Map<String, RoundTerms> termsByRound) {
        this.escrow = escrow;
        this.termsByRound = termsByRound;
    }

    boolean isJustified(PoolChanged event) {
        PoolModel pool = getPool(event);
        return switch (event.getKindCase()) {
            case REPORTED -> {
                Profile granted = Profile.fromProto(event.getReported().getGranted());
                List<Load> added = toLoads(granted.subtract(pool.granted));
                yield granted.covers(pool.granted)
                        && pool.requested.max(pool.granted).covers(granted)
                        && escrow.fitsBesideAll(added, toLoads(pool.held.subtract(pool.getUsable())));
            }
            case DEBITED -> pool.held.covers(toProfile(event.getDebited(), PoolDebit::getKw));
            default -> true;
        };
    }

    /** Returns what the event consumes. */
    List<Load> applyEvent(EscrowEvent logged) {
        PoolChanged event = logged.getPoolChanged();
        PoolModel pool = getPool(event);
        Profile consumed = Profile.ZERO;
        switch (event.getKindCase()) {
            case REQUESTED -> {
                Profile released = Profile.fromProto(event.getRequested().getReleased());
                pool.requested = Profile.fromProto(event.getRequested().getRequested());
                pool.held = pool.held.subtract(released.subtract(pool.released));
                pool.released = released;
                pool.forfeit(Profile.fromProto(event.getRequested().getForfeited()));
            }
            case RESTORED -> pool.forfeit(Profile.ZERO.subtract(Profile.fromProto(event.getRestored())));
            case REPORTED -> {
                Profile granted = Profile.fromProto(event.getReported().getGranted());
                pool.held = pool.held.add(granted.subtract(pool.granted));
                pool.granted = granted;
            }
            case DEBITED -> {
                pool.debit(
                        toProfile(event.getDebited(), PoolDebit::getKw),
                        toProfile(event.getDebited(), PoolDebit::getDeclinedKw));
                debitedKwByRound.put(logged.getRoundId(), event.getDebited().getKw());
            }
            case COMPLETED -> {
                Profile usable = pool.getUsable();
                pool.held = pool.held.getExcessOver(
                        event.getCompleted() ? pool.granted.getExcessOver(pool.requested) : pool.held);
                pool.forfeit(usable.subtract(pool.held).min(pool.declined));
                consumed = pool.forfeited;
                pool.forfeited = Profile.ZERO;
            }
            default -> {
                consumed = Profile.fromProto(event.getAbandoned());
                pool.debit(consumed, consumed);
            }
        }
        return toLoads(consumed);
    }

    /** Returns whether the debit of the pledge's round covers {@code kw} too. */
    boolean addCommitment(PledgeModel pledge, long kw) {
        return debitedKwByRound.merge(pledge.roundId, -kw, Long::sum) >= 0;
    }

    void addDecline(String roundId, long kw) {
        PoolModel pool = pools.get(getKey(roundId));
        if (pool != null) {
            pool.declined = pool.declined
                    .add(Profile.of(termsByRound.get(roundId).getWindow(), kw))
                    .min(pool.getUsable());
        }
    }

    boolean hasPool(String roundId) {
        return pools.containsKey(getKey(roundId));
    }

    boolean hasDecline(String roundId) {
        PoolModel pool = pools.get(getKey(roundId));
        return pool != null && !pool.declined.isZero();
    }

    /** Returns whether any pool has ever existed. */
    boolean wasUsed() {
        return !pools.isEmpty();
    }

    List<Load> listLoads() {
        return pools.values().stream()
                .flatMap(pool -> toLoads(pool.getUsable().add(pool.forfeited)).stream())
                .toList();
    }

    List<Load> listUndeclinedLoads() {
        List<Load> loads = new ArrayList<>();
        pools.forEach((key, pool) -> {
            Profile live = Profile.sum(termsByRound.keySet().stream()
                    .filter(roundId ->
                            !pool.declined.isZero() && getKey(roundId).equals(key))
                    .map(roundId -> Profile.of(
                            termsByRound.get(roundId).getWindow(), EscrowOracle.sumHeldKw(escrow.listClaim(roundId))))
                    .toList());
            loads.addAll(toLoads(pool.held.getExcessOver(pool.declined).max(live.min(pool.held))));
        });
        return loads;
    }

    private PoolModel getPool(PoolChanged event) {
        return pools.computeIfAbsent(new Key(event.getHomeId(), event.getDeadlineMillis()), _ -> new PoolModel());
    }

    private Key getKey(String roundId) {
        return new Key(
                Identifiers.getOrganizationId(roundId),
                termsByRound.get(roundId).getDeadlineMillis());
    }

    private static Profile toProfile(PoolDebit debit, Function<PoolDebit, Long> getKw) {
        return Profile.of(debit.getStartMillis(), debit.getEndMillis(), getKw.apply(debit));
    }

    private static List<Load> toLoads(Profile profile) {
        return profile.listSegments().stream()
                .map(step -> new Load(step.window(), step.kw()))
                .toList();
    }
}
