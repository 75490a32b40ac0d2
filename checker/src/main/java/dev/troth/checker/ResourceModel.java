package dev.troth.checker;

import dev.troth.proto.CapacityStep;
import dev.troth.proto.EnergyBudget;
import dev.troth.proto.ResourcePut;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The capacity of one resource and the claims on it, as of the event that the checker has reached. */
final class ResourceModel {
    private static final BigInteger MILLIS_PER_HOUR = BigInteger.valueOf(3_600_000);

    final String id;
    /** The shared pledges that hold a lock which is not precommitted. */
    final Set<LocalPledge> locked = new LinkedHashSet<>();
    /** The shared pledges of rounds before version 4 that have asked for a lock, and are not resolved. */
    final Set<LocalPledge> lockRequests = new LinkedHashSet<>();

    /** By round id. */
    final Map<String, LocalClaim> claims = new HashMap<>();

    /** The claims that are between their first request and their outcome. */
    final Set<LocalClaim> grants = new LinkedHashSet<>();

    /** Since rules version 6, in place of {@link #grants}. */
    final Map<LocalPool.Key, LocalPool> pools = new HashMap<>();

    /** The claims with a pledge that was declined before the outcome. */
    final Set<LocalClaim> declinedClaims = new LinkedHashSet<>();

    /** The replacements that the home has not answered. */
    final List<LocalPledge> pendingReplacements = new ArrayList<>();

    /** They stay consumed, but do not prevent a lower capacity. */
    final List<LocalPledge> declined = new ArrayList<>();

    /** Rules version 1 may have discarded the commitments before this time, with their energy. */
    long discardedUntilMillis;

    /** What {@link #declined} and {@link #declinedClaims} held for rounds whose models are released. */
    private final Map<Window, Long> finalDeclinedKw = new HashMap<>();

    /** Each has a member. */
    private final Map<LocalGroup.Key, LocalGroup> groups = new HashMap<>(0);

    private boolean countsDeclined = true;

    private final StepFunction claimedKw = new StepFunction();
    private StepFunction scheduleOffsetKw = new StepFunction();
    private ResourceTerms terms = ResourceTerms.getDefaultInstance();
    private ResourceTerms ceiling = terms;

    /** Those of the terms and of the ceiling. */
    private List<EnergyBudget> budgets = List.of();

    ResourceModel(String id) {
        this.id = id;
    }

    void applyPut(ResourcePut put) {
        terms = put.getTerms();
        if (!put.getKeepsCeiling()) {
            ceiling = put.hasCeiling() ? put.getCeiling() : terms;
        }
        budgets = Stream.concat(terms.getEnergyBudgetsList().stream(), ceiling.getEnergyBudgetsList().stream())
                .distinct()
                .toList();
        scheduleOffsetKw = new StepFunction();
        for (CapacityStep step : terms.getScheduleList()) {
            scheduleOffsetKw.add(step.getWindow(), step.getCapacityKw() - terms.getCapacityKw());
        }
    }

    boolean exceedsCeiling() {
        StepFunction headroomKw = new StepFunction();
        ceiling.getScheduleList()
                .forEach(step -> headroomKw.add(step.getWindow(), step.getCapacityKw() - ceiling.getCapacityKw()));
        terms.getScheduleList()
                .forEach(step -> headroomKw.add(step.getWindow(), terms.getCapacityKw() - step.getCapacityKw()));
        for (long time = 0; time != Long.MAX_VALUE; time = headroomKw.getNextStepMillis(time)) {
            if (terms.getCapacityKw() > ceiling.getCapacityKw() + headroomKw.getValue(time)) {
                return true;
            }
        }
        return false;
    }

    /** Adds to the power that is committed, held firm, locked or granted. A negative amount releases. */
    void claim(Window window, long kw) {
        if (kw != 0) {
            claimedKw.add(window, kw);
        }
    }

    void addMember(LocalPledge pledge, LocalGroup.Key key, RoundTerms round) {
        pledge.groupKey = key;
        groups.computeIfAbsent(key, _ -> new LocalGroup(key.terms(), new DayIntervals(round)))
                .members
                .add(pledge);
    }

    /** Removes those members of the pledge's group that pass {@code filter}. Returns whether some remain. */
    boolean removeMembers(LocalPledge pledge, Predicate<LocalPledge> filter) {
        LocalGroup group = pledge.groupKey == null ? null : groups.get(pledge.groupKey);
        if (group != null && group.members.removeIf(filter) && group.members.isEmpty()) {
            groups.remove(pledge.groupKey);
        }
        return group != null && !group.members.isEmpty();
    }

    private StepFunction computeGroupKw() {
        var groupKw = new StepFunction();
        groups.values().forEach(group -> group.addPower(groupKw, countsDeclined));
        return groupKw;
    }

    boolean exceedsCapacity(Window window) {
        StepFunction groupKw = computeGroupKw();
        for (long time = window.getStartMillis();
                time < window.getEndMillis();
                time = Math.min(
                        groupKw.getNextStepMillis(time),
                        Math.min(claimedKw.getNextStepMillis(time), scheduleOffsetKw.getNextStepMillis(time)))) {
            if (claimedKw.getValue(time) + groupKw.getValue(time)
                    > terms.getCapacityKw() + scheduleOffsetKw.getValue(time)) {
                return true;
            }
        }
        return false;
    }

    /** Tests each budget whose period has a claim within {@code window}. A budget may be set below what is already spent. */
    boolean exceedsEnergy(Window window) {
        for (EnergyBudget budget : budgets) {
            Window period = budget.getPeriod();
            BigInteger limit = BigInteger.valueOf(budget.getEnergyKwh()).multiply(MILLIS_PER_HOUR);
            for (LocalGroup group : groups.values()) {
                limit = limit.subtract(BigInteger.valueOf(group.computeEnergy(period, countsDeclined)));
            }
            if (isClaimed(period, window) && claimedKw.integrate(period).compareTo(limit) > 0) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the resource cannot know what remains of a budget that overlaps {@code window}. */
    boolean hasUnknownEnergy(Window window) {
        return budgets.stream()
                .map(EnergyBudget::getPeriod)
                .anyMatch(period -> period.getStartMillis() < Math.min(discardedUntilMillis, window.getEndMillis())
                        && period.getEndMillis() > Math.max(discardedUntilMillis, window.getStartMillis()));
    }

    boolean hasAgent(String subject) {
        return terms.getAgentsList().contains(subject);
    }

    private boolean isClaimed(Window period, Window window) {
        Window overlap = Window.newBuilder()
                .setStartMillis(Math.max(period.getStartMillis(), window.getStartMillis()))
                .setEndMillis(Math.min(period.getEndMillis(), window.getEndMillis()))
                .build();
        return claimedKw.integrate(overlap).signum() > 0
                || computeGroupKw().integrate(overlap).signum() > 0;
    }

    /** Returns whether {@code pledge} would fit if every other round released its locks and grants. */
    boolean fitsWithoutOtherLocks(LocalPledge pledge) {
        return fitsIf(pledge.window, sign -> applyHypothesis(pledge, sign));
    }

    /** Returns whether {@code own} could have {@code kw}, if the other grants and the locks had the given amounts. */
    boolean fitsBeside(
            LocalClaim own, long kw, ToLongFunction<LocalClaim> grantKw, ToLongFunction<LocalPledge> lockKw) {
        return fitsBeside(own, kw, grantKw, lockKw, LocalPool::getUnreleasable);
    }

    /** As above, with {@code poolKw} for each pool. */
    boolean fitsBeside(
            LocalClaim own,
            long kw,
            ToLongFunction<LocalClaim> grantKw,
            ToLongFunction<LocalPledge> lockKw,
            Function<LocalPool, PowerCurve> poolKw) {
        return fitsIf(own.window, sign -> {
            pools.values()
                    .forEach(pool -> poolKw.apply(pool)
                            .subtract(pool.getOccupied())
                            .visitSteps((window, stepKw) -> claim(window, sign * stepKw)));
            claim(own.window, sign * kw);
            for (LocalClaim other : grants) {
                long otherKw = other.equals(own) ? 0 : Math.max(other.declinedKw, grantKw.applyAsLong(other));
                claim(other.window, sign * (otherKw - other.getClaimedKw()));
            }
            for (LocalPledge other : lockRequests) {
                if (!other.precommitted && !other.isCancelled()) {
                    claim(other.window, sign * (lockKw.applyAsLong(other) - other.claimedKw));
                }
            }
        });
    }

    /** Adds what declined pledges consume if {@code sign} is 1, and removes it if -1. */
    void claimDeclined(int sign) {
        countsDeclined = sign > 0;
        declined.forEach(pledge -> claim(pledge.window, sign * pledge.claimedKw));
        declinedClaims.forEach(claim -> claim(claim.window, sign * claim.getUnusableKw()));
        finalDeclinedKw.forEach((window, kw) -> claim(window, sign * kw));
        pools.values().forEach(pool -> pool.getUnusable().visitSteps((window, kw) -> claim(window, sign * kw)));
    }

    /** Adds a commitment that does not prevent a lower capacity. */
    void consumeDeclined(Window window, long kw) {
        claim(window, kw);
        finalDeclinedKw.merge(window, kw, Long::sum);
    }

    /** Runs {@code test} as if {@code own} held {@code kw}, and every other pool, grant and lock only its declined kW. */
    boolean testAlone(LocalPool own, PowerCurve kw, BooleanSupplier test) {
        IntConsumer change = sign -> {
            kw.visitSteps((window, stepKw) -> claim(window, sign * stepKw));
            for (LocalPool pool : pools.values()) {
                PowerCurve removed =
                        pool.equals(own) ? pool.getUsable() : pool.getUsable().subtract(pool.declined);
                removed.visitSteps((window, stepKw) -> claim(window, -sign * stepKw));
            }
            grants.forEach(grant -> claim(grant.window, sign * (grant.declinedKw - grant.getClaimedKw())));
            locked.forEach(holder -> claim(holder.window, -sign * holder.claimedKw));
            claimReplacements(sign);
        };
        change.accept(1);
        boolean result = test.getAsBoolean();
        change.accept(-1);
        return result;
    }

    /** Returns whether every budget with this {@code period} has more than {@code kwMillis} left. */
    boolean hasMoreEnergy(Window period, BigInteger kwMillis) {
        BigInteger needed = claimedKw.integrate(period).add(kwMillis);
        return budgets.stream()
                .filter(budget -> budget.getPeriod().equals(period))
                .allMatch(budget -> BigInteger.valueOf(budget.getEnergyKwh())
                                .multiply(MILLIS_PER_HOUR)
                                .compareTo(needed)
                        > 0);
    }

    /** Keeps only the amounts of the declines in {@code roundIds}, which no later event changes. */
    void releaseDeclines(Set<String> roundIds) {
        Predicate<LocalPledge> isFinalPledge = pledge -> roundIds.contains(pledge.roundId);
        declined.stream()
                .filter(isFinalPledge)
                .forEach(pledge -> finalDeclinedKw.merge(pledge.window, pledge.claimedKw, Long::sum));
        declined.removeIf(isFinalPledge);
        Predicate<LocalClaim> isFinalClaim = claim -> roundIds.contains(claim.roundId);
        declinedClaims.stream()
                .filter(isFinalClaim)
                .forEach(claim -> finalDeclinedKw.merge(claim.window, claim.getUnusableKw(), Long::sum));
        declinedClaims.removeIf(isFinalClaim);
    }

    /** {@code hypothesis} changes the claims if its argument is 1, and restores them if -1. */
    private boolean fitsIf(Window window, IntConsumer hypothesis) {
        IntConsumer change = hypothesis.andThen(this::claimReplacements);
        change.accept(1);
        boolean fits = !exceedsCapacity(window) && !exceedsEnergy(window);
        change.accept(-1);
        return fits;
    }

    private void applyHypothesis(LocalPledge pledge, int sign) {
        claim(pledge.window, sign * (pledge.kw - pledge.claimedKw));
        for (LocalPledge holder : locked) {
            if (!holder.roundId.equals(pledge.roundId)) {
                claim(holder.window, -sign * holder.claimedKw);
            }
        }
        grants.forEach(grant -> claim(grant.window, -sign * grant.getClaimedKw()));
        pools.values().forEach(pool -> pool.getOccupied().visitSteps((window, kw) -> claim(window, -sign * kw)));
    }

    /** The model claims only a replacement's increase, but the resource may hold up to all of it. */
    private void claimReplacements(int sign) {
        for (LocalPledge replacement : pendingReplacements) {
            claim(replacement.window, sign * (replacement.kw - replacement.claimedKw));
        }
    }
}
