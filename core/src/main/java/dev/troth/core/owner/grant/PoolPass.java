package dev.troth.core.owner.grant;

import dev.troth.core.actor.Holders;
import dev.troth.core.owner.grant.PooledResource.Claim;
import dev.troth.core.pool.PoolLimits;
import dev.troth.core.pool.Profile;
import dev.troth.proto.EnergyLimit;
import dev.troth.proto.PoolLimit;
import dev.troth.proto.PoolReport;
import dev.troth.proto.Window;
import dev.troth.protocol.Mutation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a resource's pools, which divides its free capacity by priority and reports what has changed. It never
 * lowers a grant. After it, a second pass would report nothing.
 */
final class PoolPass {
    /** A claim and a boundary cost this fraction of a pool. */
    private static final int ELEMENTS_PER_VISIT = 16;

    /** A home's rounds before rules version 6 precede its pool of the same deadline. */
    private record Priority(PoolKey key, boolean isPooled) {
        static final Comparator<Priority> ORDER =
                Comparator.comparing(Priority::key).thenComparing(Priority::isPooled);
    }

    /** The rounds that have one priority. Apart from {@link #declined}, the profiles omit the declined kW. */
    private static final class Contender {
        final String homeId;
        final List<Claim> claims = new ArrayList<>(1);

        @Nullable
        Pool pool;

        Profile pledged = Profile.ZERO;
        Profile demand = Profile.ZERO;
        Profile held = Profile.ZERO;
        Profile declined = Profile.ZERO;

        /** Whether no rival can expect a release of {@link #held}. */
        boolean isStalled;

        Contender(Priority priority) {
            homeId = priority.key().homeId();
        }
    }

    /** Free power, and the free energy of each budget period. Neither is negative. */
    private record Headroom(Profile power, List<EnergyLimit> energy) {
        Headroom subtract(Profile taken) {
            return taken.isZero() ? this : new Headroom(power.getExcessOver(taken), mapEnergy(taken, -1));
        }

        Headroom raiseTo(Profile floor) {
            return floor.isZero() ? this : new Headroom(power.max(floor), mapEnergy(floor, 0));
        }

        PoolLimit toLimit(Profile committed, Profile ceiling) {
            return PoolLimits.createLimit(power.add(committed), mapEnergy(committed, 1), ceiling);
        }

        boolean hasEnergyFor(Profile needed) {
            return energy.stream().noneMatch(period -> PoolLimits.isExceeded(period, needed));
        }

        /** Adds the energy of {@code operand} if {@code sign} is 1, subtracts it if -1, and takes the maximum if 0. */
        private List<EnergyLimit> mapEnergy(Profile operand, int sign) {
            if (energy.isEmpty() || operand.isZero()) {
                return energy;
            }
            List<EnergyLimit> result = new ArrayList<>(energy.size());
            for (EnergyLimit period : energy) {
                long freeKwMillis = period.getKwMillis();
                long kwMillis = PoolLimits.integrate(operand, period);
                long mapped = switch (sign) {
                    case 1 -> freeKwMillis + Math.min(kwMillis, Long.MAX_VALUE - freeKwMillis);
                    case -1 -> Math.max(0, freeKwMillis - kwMillis);
                    default -> Math.max(freeKwMillis, kwMillis);
                };
                result.add(period.toBuilder().setKwMillis(mapped).build());
            }
            return result;
        }
    }

    private final PooledResource resource;
    private final Predicate<PoolKey> isBinding;
    private final Predicate<String> isOverdue;
    private final BiConsumer<Pool, PoolReport> recorder;

    /** By priority. */
    private final List<Contender> contenders = new ArrayList<>();

    private long elementCount;
    private long visitCount;

    /** @param recorder logs and applies a report */
    PoolPass(
            PooledResource resource,
            Predicate<PoolKey> isBinding,
            Predicate<String> isOverdue,
            BiConsumer<Pool, PoolReport> recorder) {
        this.resource = resource;
        this.isBinding = isBinding;
        this.isOverdue = isOverdue;
        this.recorder = recorder;
    }

    /** Returns the work done, in visits of a pool. */
    long run() {
        for (Pool pool : resource.getPools().listUnsatisfied()) {
            visitCount++;
            if (!tryGrantUncontended(pool)) {
                allocateByPriority();
                break;
            }
        }
        return visitCount + elementCount / ELEMENTS_PER_VISIT;
    }

    /** Grants a whole request, binding or not, if every pledge that could soon compete with it fits too. */
    private boolean tryGrantUncontended(Pool pool) {
        Profile lacking = pool.getRequested().getExcessOver(pool.getGranted());
        boolean hasSeenRival =
                pool.getReport().getSerializedSize() > 0 && (!pool.getReport().getFinal() || !pool.isUnlimited());
        if (lacking.isZero()
                || hasSeenRival
                || pool.hasDeclines()
                || isOverdue.test(pool.getKey().homeId())) {
            return false;
        }
        Profile demand = pool.getDemand();
        for (Profile.Segment segment : demand.listSegments()) {
            if (!isUncontended(pool.getKey(), segment)) {
                return false;
            }
        }
        if (!fits(lacking, lacking.getSpan(), /* excludesGrants= */ true)) {
            return false;
        }
        recorder.accept(
                pool,
                PoolReport.newBuilder()
                        .setGranted(pool.getGranted().add(lacking).toProto())
                        .setFinal(true)
                        .build());
        return true;
    }

    private boolean isUncontended(PoolKey key, Profile.Segment demand) {
        List<Profile> own = new ArrayList<>(1);
        List<Profile> all = new ArrayList<>(1);
        for (Claim claim : resource.listClaims(resource.getConflictSpan(demand.window()))) {
            elementCount++;
            if (claim.key().deadlineMillis() <= key.deadlineMillis() + OwnerPools.MAX_LEAD_MILLIS) {
                all.add(Profile.of(claim.window(), claim.pledgedKw()));
                if (claim.isPooled() && claim.key().equals(key)) {
                    own.add(all.getLast());
                }
            }
        }
        return Profile.sum(own).getMinKw(demand.window()) >= demand.kw()
                && fits(Profile.sum(all), demand.window(), /* excludesGrants= */ false);
    }

    /** Tests the power of {@code needed}, and its energy in the budget periods that {@code span} overlaps. */
    private boolean fits(Profile needed, Window span, boolean excludesGrants) {
        for (Profile.Segment segment : needed.listSegments()) {
            if (resource.getFreePowerKw(segment.window(), excludesGrants) < segment.kw()) {
                return false;
            }
        }
        for (EnergyLimit period : resource.listFreeEnergy(span, excludesGrants)) {
            if (PoolLimits.isExceeded(period, needed)) {
                return false;
            }
        }
        return true;
    }

    private void allocateByPriority() {
        collectContenders();
        List<Profile> pooledParts = new ArrayList<>();
        Profile declined = Profile.ZERO;
        Profile stalled = Profile.ZERO;
        Profile occupied = Profile.ZERO;
        for (Contender contender : contenders) {
            if (contender.pool != null) {
                pooledParts.add(contender.pledged.add(contender.pool.getHeld()));
            }
            declined = declined.add(contender.declined);
            occupied = occupied.add(contender.held).add(contender.declined);
            stalled = contender.isStalled ? stalled.add(contender.held) : stalled;
        }
        Profile pooled = Profile.sum(pooledParts);
        long[] boundaries = listBoundaries();
        Headroom unreserved = new Headroom(
                Profile.sample(
                        boundaries,
                        pooled,
                        window -> Math.max(0, resource.getFreePowerKw(window, /* excludesGrants= */ false))),
                pooled.isZero() ? List.of() : resource.listFreeEnergy(pooled.getSpan(), /* excludesGrants= */ false));
        Profile earlierDemand = Profile.ZERO;
        Profile earlierPledged = Profile.ZERO;
        for (Contender contender : contenders) {
            Pool pool = contender.pool;
            if (pool != null && !pool.isComplete()) {
                visitCount++;
                elementCount += boundaries.length + unreserved.energy().size();
                Headroom attainable = unreserved
                        .subtract(declined.subtract(pool.getDeclined()))
                        .raiseTo(pool.getHeld());
                Headroom responsive =
                        attainable.subtract(contender.isStalled ? stalled.subtract(contender.held) : stalled);
                Headroom available = responsive.subtract(earlierDemand);
                Profile increase = Profile.ZERO;
                if (!contender.isStalled && isBinding.test(pool.getKey())) {
                    increase = computeIncrease(
                            contender, pool, available, unreserved.subtract(occupied.subtract(pool.getUsable())));
                    occupied = occupied.add(pool.getHeld().add(increase).getExcessOver(pool.getUsable()));
                }
                // The home withdraws what exceeds this, so no later pool has to yield to it.
                contender.demand = contender.demand.min(available.power());
                reportChange(contender, pool, increase, attainable, available, responsive.subtract(earlierPledged));
            }
            if (!contender.isStalled) {
                earlierDemand = earlierDemand.add(contender.demand);
                earlierPledged = earlierPledged.add(contender.pledged.max(contender.demand));
            }
        }
    }

    /** @param ungranted what is free beside all that the other contenders occupy */
    private static Profile computeIncrease(Contender contender, Pool pool, Headroom available, Headroom ungranted) {
        Profile share =
                pool.getDemand().min(contender.pledged.add(pool.getDeclined())).min(available.power());
        if (Mutation.GRANT_IGNORES_RIVALS.isActive()) {
            return share.getExcessOver(pool.getHeld());
        }
        Profile held = share.min(ungranted.power()).max(pool.getHeld());
        // A part of the energy would help no round, and the home requests only what is available.
        return ungranted.hasEnergyFor(held) && available.hasEnergyFor(held)
                ? held.subtract(pool.getHeld())
                : Profile.ZERO;
    }

    /** @param guaranteed what remains if every responsive round that has priority commits all of its pledges */
    private void reportChange(
            Contender contender,
            Pool pool,
            Profile increase,
            Headroom attainable,
            Headroom available,
            Headroom guaranteed) {
        Profile committed = pool.getCommitted();
        // An outcome in flight can commit a pledge that is no longer live here.
        Profile ceiling = committed.add(
                pool.hasDeclines() ? contender.pledged.add(pool.getHeld()) : contender.pledged.max(pool.getHeld()));
        PoolLimit attainableLimit = attainable.toLimit(committed, ceiling);
        PoolLimit availableLimit = available.toLimit(committed, ceiling);
        boolean isFinal = guaranteed.toLimit(committed, ceiling).equals(attainableLimit);
        PoolReport previous = pool.getReport();
        // A limit that has only become irrelevant, because rounds were decided, is no change.
        if (increase.isZero()
                && (isFinal == previous.getFinal() || contender.pledged.isZero())
                && isEquivalent(previous.getAttainable(), attainableLimit, ceiling)
                && isEquivalent(previous.getAvailable(), availableLimit, ceiling)) {
            return;
        }
        PoolReport.Builder report = PoolReport.newBuilder().setFinal(isFinal);
        Profile granted = pool.getGranted().add(increase);
        if (!granted.isZero()) {
            report.setGranted(granted.toProto());
        }
        if (!PoolLimits.isUnlimited(availableLimit)) {
            report.setAvailable(availableLimit);
        }
        if (!PoolLimits.isUnlimited(attainableLimit)) {
            report.setAttainable(attainableLimit).addAllTakenBy(resource.listTakerIds(getSpan(attainableLimit)));
        }
        boolean lacksGrant = !granted.covers(pool.getRequested());
        if (lacksGrant || !availableLimit.equals(attainableLimit)) {
            report.addAllHolderIds(listHolderIds(contender, lacksGrant));
        }
        recorder.accept(pool, report.build());
    }

    private static boolean isEquivalent(PoolLimit previous, PoolLimit current, Profile ceiling) {
        return previous.equals(current)
                || PoolLimits.retainExceeded(previous, ceiling).equals(current);
    }

    private static Window getSpan(PoolLimit limit) {
        long startMillis = Long.MAX_VALUE;
        long endMillis = 0;
        if (limit.getPowerCount() > 0) {
            startMillis = limit.getPower(0).getStartMillis();
            endMillis = limit.getPowerList().getLast().getEndMillis();
        }
        for (EnergyLimit period : limit.getEnergyList()) {
            startMillis = Math.min(startMillis, period.getStartMillis());
            endMillis = Math.max(endMillis, period.getEndMillis());
        }
        return Profile.createWindow(startMillis, endMillis);
    }

    private SortedSet<String> listHolderIds(Contender own, boolean includesLaterHolders) {
        SortedSet<String> homeIds = new TreeSet<>();
        if (own.pledged.isZero()) {
            return homeIds;
        }
        Window span = resource.getConflictSpan(own.pledged.getSpan());
        boolean isEarlier = true;
        for (Contender rival : contenders) {
            elementCount++;
            if (rival.equals(own)) {
                isEarlier = false;
                continue;
            }
            Profile blocking = isEarlier && !rival.isStalled
                    ? rival.demand
                    : rival.isStalled || includesLaterHolders ? rival.held : Profile.ZERO;
            if (blocking.getMaxKw(span.getStartMillis(), span.getEndMillis()) > 0
                    && homeIds.add(rival.homeId)
                    && homeIds.size() == Holders.MAX_NAMED_ROUNDS) {
                break;
            }
        }
        return homeIds;
    }

    private void collectContenders() {
        Map<Priority, Contender> byPriority = new TreeMap<>(Priority.ORDER);
        long lastDeadlineMillis = 0;
        for (Pool pool : resource.getPools().listByPriority()) {
            byPriority.computeIfAbsent(new Priority(pool.getKey(), true), Contender::new).pool = pool;
            lastDeadlineMillis = pool.getKey().deadlineMillis();
        }
        for (Claim claim : resource.listClaimsUntil(lastDeadlineMillis)) {
            elementCount++;
            byPriority
                    .computeIfAbsent(new Priority(claim.key(), claim.isPooled()), Contender::new)
                    .claims
                    .add(claim);
        }
        for (Contender contender : byPriority.values()) {
            contender.pledged = sumClaims(contender.claims, Claim::pledgedKw);
            contender.isStalled = isOverdue.test(contender.homeId);
            Pool pool = contender.pool;
            if (pool != null) {
                contender.declined = pool.getUnreleasable();
                contender.held = pool.getHeld().getExcessOver(pool.getDeclined());
                contender.demand = pool.getDemand()
                        .min(contender.pledged.max(pool.getHeld()))
                        .getExcessOver(pool.getDeclined());
                contender.isStalled |= pool.isComplete();
            } else if (!contender.claims.getFirst().isPooled()) {
                contender.declined = sumClaims(contender.claims, Claim::declinedKw);
                contender.held = sumClaims(contender.claims, claim -> claim.heldKw() - claim.declinedKw());
                contender.demand = sumClaims(contender.claims, claim -> claim.demandKw() - claim.declinedKw());
                contender.isStalled |= contender.claims.stream().anyMatch(Claim::isRecallOverdue);
            }
            contenders.add(contender);
        }
    }

    private static Profile sumClaims(List<Claim> claims, ToLongFunction<Claim> getKw) {
        List<Profile> parts = new ArrayList<>(claims.size());
        claims.forEach(claim -> parts.add(Profile.of(claim.window(), getKw.applyAsLong(claim))));
        return Profile.sum(parts);
    }

    /** Every amount is constant between two of them, so the least free power there gives exact limits. */
    private long[] listBoundaries() {
        LongStream.Builder boundaries = LongStream.builder();
        for (Contender contender : contenders) {
            Window previous = null;
            for (Claim claim : contender.claims) {
                if (!claim.window().equals(previous)) {
                    previous = claim.window();
                    boundaries.add(previous.getStartMillis()).add(previous.getEndMillis());
                }
            }
            Pool pool = contender.pool;
            if (pool != null) {
                for (Profile counter :
                        List.of(pool.getHeld(), pool.getCommitted(), pool.getDeclined(), pool.getForfeited())) {
                    for (int index = 0; index < counter.getBoundaryCount(); index++) {
                        boundaries.add(counter.getBoundaryMillis(index));
                    }
                }
            }
        }
        long[] sorted = boundaries.build().toArray();
        Arrays.sort(sorted);
        int count = 0;
        for (long timeMillis : sorted) {
            if (count == 0 || sorted[count - 1] != timeMillis) {
                sorted[count++] = timeMillis;
            }
        }
        return Arrays.copyOf(sorted, count);
    }
}
