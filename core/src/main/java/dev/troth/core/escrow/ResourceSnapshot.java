package dev.troth.core.escrow;

import dev.troth.core.owner.grant.Pool;
import dev.troth.core.owner.resource.GroupEscrow;
import dev.troth.core.pool.Profile;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.validation.Limits;
import dev.troth.core.view.ResourceView;
import dev.troth.proto.CapacityStep;
import dev.troth.proto.Escrow;
import dev.troth.proto.EscrowHolder;
import dev.troth.proto.EscrowInterval;
import dev.troth.proto.PeriodEnergy;
import dev.troth.proto.PledgeGroup;
import dev.troth.proto.Resource;
import dev.troth.proto.RoundCommitment;
import dev.troth.proto.Window;
import dev.troth.protocol.Mutation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a resource's amounts by window. The fold only copies them; the intervals, each of which applies the admission
 * rule to every shared claim, are computed by the reader's thread.
 */
final class ResourceSnapshot implements ResourceView {
    /** Bounds the intervals and the holders of one view. */
    static final int MAX_ENTRY_COUNT = 1_000;
    /** One more holder shows that the list is truncated. */
    private static final int MAX_COPIED_HOLDER_COUNT = MAX_ENTRY_COUNT + 1;
    /** An interval visits every window that has a shared pledge, so with many of those a view has fewer intervals. */
    private static final int MAX_VISIT_COUNT = 500_000;

    private static final int MAX_SMALL_ENTRY_COUNT = 200;

    /** Amounts in a window, their increments at an instant, or the running sums of those. */
    private record Amounts(long capacityKw, long committedKw, long firmKw, long lockedKw) {
        static final Amounts ZERO = new Amounts(0, 0, 0, 0);

        Amounts add(Amounts other, int sign) {
            return new Amounts(
                    capacityKw + sign * other.capacityKw,
                    committedKw + sign * other.committedKw,
                    firmKw + sign * other.firmKw,
                    lockedKw + sign * other.lockedKw);
        }
    }

    private record Reserved(Window window, long committedKw, long firmKw) {}

    /** @param heldKwByClaim for each round, what each of its pledges holds */
    private record Claimed(Window window, long lockedKw, List<long[]> heldKwByClaim) {}

    /** The largest claim in a window, without the pledges that can no longer fit. */
    private record Fitting(Window window, long kw) {}

    private final Resource summary;
    private final ResourceLimits limits;
    private final List<PeriodEnergy> prunedEnergy;
    private final List<Reserved> reservations;
    private final List<GroupEscrow> groups;
    private final List<Claimed> claims;
    private final Map<Window, Long> grantedKwByWindow = new TreeMap<>(Windows.BY_END);
    private final List<EscrowHolder> holders;
    private final Rules rules;
    private final long prunedUntilMillis;
    private final long blockMillis;
    private final int entryCount;
    private final long lastEventHeight;
    private final boolean hasDeferredHolds;

    ResourceSnapshot(ResourceActor resource, long nowMillis, Rules rules) {
        Holdings holdings = resource.getHoldings();
        summary = ResourceViews.summarize(resource);
        limits = holdings.getLimits();
        prunedEnergy = listPrunedEnergy(holdings, rules);
        DeferredReleases releases = new DeferredReleases(resource);
        reservations = listReservations(holdings, releases);
        groups = holdings.listGroupEscrows(/* withDeclined= */ true);
        claims = holdings.getClaims().getWindows().stream()
                .map(ResourceSnapshot::copyClaims)
                .filter(claimed -> !claimed.heldKwByClaim.isEmpty())
                .toList();
        for (Grant grant : holdings.getGrants().listByPriority()) {
            if (grant.getHeldKw() > 0 && !grant.round.hasDeferredHolds()) {
                grantedKwByWindow.merge(grant.getWindow(), grant.getHeldKw(), Long::sum);
            }
        }
        holdings.streamPooledKw().forEach(step -> grantedKwByWindow.merge(step.window(), step.kw(), Long::sum));
        entryCount = holdings.getWindowCount()
                + grantedKwByWindow.size()
                + holdings.getSharedPledgeCount()
                + limits.countEntries();
        holders = releases.addCommitments(listHolders(holdings, nowMillis));
        blockMillis = nowMillis;
        this.rules = rules;
        prunedUntilMillis = holdings.getPruning().getPrunedUntilMillis();
        lastEventHeight = resource.getLastHeight();
        hasDeferredHolds = resource.deferredHoldCount > 0;
    }

    @Override
    public boolean isLarge() {
        return entryCount > MAX_SMALL_ENTRY_COUNT;
    }

    @Override
    public boolean hasDeferredHolds() {
        return hasDeferredHolds;
    }

    @Override
    public long getLastEventHeight() {
        return lastEventHeight;
    }

    @Override
    public long computeFreeKw(Window window) {
        if (window.getStartMillis() < prunedUntilMillis) {
            return 0;
        }
        Capacity capacity = createCapacity();
        return describeInterval(capacity, listFittingClaims(capacity), window, Amounts.ZERO)
                .getFreeKw();
    }

    @Override
    public long computeFreeSharedKw(Window window) {
        return window.getStartMillis() < prunedUntilMillis
                ? 0
                : Math.clamp(createCapacity().getUnreservedKw(window), 0, Limits.MAX_CAPACITY_KW);
    }

    private Capacity createCapacity() {
        Capacity capacity = new Capacity(limits, prunedEnergy);
        reservations.forEach(reserved -> capacity.add(reserved.window, reserved.committedKw + reserved.firmKw, 0, 0));
        groups.forEach(escrow -> capacity.addGroup(escrow, 1));
        claims.forEach(claimed -> capacity.add(claimed.window, 0, 0, claimed.lockedKw));
        grantedKwByWindow.forEach((window, kw) -> capacity.add(window, 0, 0, kw));
        return capacity;
    }

    @Override
    public Resource toProto(long clockMillis) {
        long nowMillis = Math.max(blockMillis, clockMillis);
        Capacity capacity = createCapacity();
        int maxIntervalCount = Math.clamp(MAX_VISIT_COUNT / Math.max(1, claims.size()), 1, MAX_ENTRY_COUNT);
        List<EscrowInterval> intervals = listIntervals(capacity, nowMillis, maxIntervalCount + 1);
        return summary.toBuilder()
                .addAllEscrow(intervals.subList(0, Math.min(intervals.size(), maxIntervalCount)))
                .setEscrowTruncated(intervals.size() > maxIntervalCount)
                .setHoldersTruncated(holders.size() > MAX_ENTRY_COUNT)
                .addAllHolders(holders.stream()
                        .limit(MAX_ENTRY_COUNT)
                        .filter(holder ->
                                !holder.getCommitted() || holder.getWindow().getEndMillis() > nowMillis)
                        .map(holder -> markExcess(holder, capacity))
                        .toList())
                .addAllEnergyBalances(capacity.listEnergyBalances(nowMillis))
                .build();
    }

    /** Returns consecutive intervals, from the first to the last step or holding, without the time that has passed. */
    private List<EscrowInterval> listIntervals(Capacity capacity, long nowMillis, int maxIntervalCount) {
        NavigableMap<Long, Amounts> increments = collectIncrements();
        List<Fitting> fittingClaims = listFittingClaims(capacity);
        List<EscrowInterval> intervals = new ArrayList<>();
        Amounts amounts = new Amounts(limits.terms().getCapacityKw(), 0, 0, 0);
        for (Map.Entry<Long, Amounts> step : increments.entrySet()) {
            amounts = amounts.add(step.getValue(), 1);
            Long endMillis = increments.higherKey(step.getKey());
            if (endMillis == null || intervals.size() == maxIntervalCount) {
                break;
            }
            if (endMillis > nowMillis) {
                Window window = Windows.create(Math.max(step.getKey(), blockMillis), endMillis);
                intervals.add(describeInterval(capacity, fittingClaims, window, amounts));
            }
        }
        return intervals;
    }

    /** An unknown amount exceeds every budget. */
    private static List<PeriodEnergy> listPrunedEnergy(Holdings holdings, Rules rules) {
        List<PeriodEnergy> recorded = holdings.getCapacity().listPrunedEnergy();
        PruningState pruning = holdings.getPruning();
        if (pruning.getDiscardedUntilMillis() == 0 || !rules.has(Feature.DISCARDED_ENERGY_OVERDRAWS)) {
            return recorded;
        }
        Stream<PeriodEnergy> unknown = holdings.getLimits().listBudgetLayers().stream()
                .flatMap(List::stream)
                .filter(budget -> pruning.omitsEnergy(budget.getPeriod()))
                .map(budget -> PeriodEnergy.newBuilder()
                        .setPeriod(budget.getPeriod())
                        .setKwMillis(Long.MAX_VALUE)
                        .build());
        return Stream.concat(recorded.stream().filter(energy -> !pruning.omitsEnergy(energy.getPeriod())), unknown)
                .toList();
    }

    private static List<Reserved> listReservations(Holdings holdings, DeferredReleases releases) {
        Map<Window, DeferredReleases.Amounts> changes = new TreeMap<>(Windows.BY_END);
        if (!Mutation.VIEW_COUNTS_DEFERRED_HOLD.isActive()) {
            changes.putAll(releases.getAmountsByWindow());
        }
        List<Reserved> reserved = new ArrayList<>();
        for (Reservation reservation : holdings.getReservations()) {
            DeferredReleases.Amounts change = changes.remove(reservation.window);
            long committedKw = reservation.committedKw + (change == null ? 0 : change.committedKw());
            long firmKw = reservation.firmKw + (change == null ? 0 : change.firmKw());
            if (change == null || committedKw + firmKw > 0) {
                reserved.add(new Reserved(reservation.window, committedKw, firmKw));
            }
        }
        changes.forEach((window, change) -> {
            if (change.committedKw() + change.firmKw() > 0) {
                reserved.add(new Reserved(window, change.committedKw(), change.firmKw()));
            }
        });
        return reserved;
    }

    private static Claimed copyClaims(WindowClaims claimed) {
        List<long[]> heldKwByClaim = new ArrayList<>();
        for (SharedClaim claim : claimed.listLargestFirst()) {
            long[] heldKw = claim.round.hasDeferredHolds()
                    ? claim.streamPledges()
                            .filter(pledge -> !pledge.isHoldDeferred())
                            .mapToLong(OwnPledge::getHeldKw)
                            .toArray()
                    : claim.listHeldKw();
            if (heldKw.length > 0) {
                heldKwByClaim.add(heldKw);
            }
        }
        return new Claimed(claimed.getWindow(), claimed.lockedKw, heldKwByClaim);
    }

    private List<Fitting> listFittingClaims(Capacity capacity) {
        return claims.stream().map(claimed -> findFitting(capacity, claimed)).toList();
    }

    private Fitting findFitting(Capacity capacity, Claimed claimed) {
        long unreservedKw = capacity.getUnreservedKw(claimed.window);
        return new Fitting(
                claimed.window,
                claimed.heldKwByClaim.stream()
                        .mapToLong(heldKw -> ProtectedClaims.computeKw(heldKw, unreservedKw, rules))
                        .max()
                        .orElse(0));
    }

    private static EscrowInterval describeInterval(
            Capacity capacity, List<Fitting> fittingClaims, Window window, Amounts amounts) {
        Window span = capacity.getConflictSpan(window);
        long freeKw = Math.min(Limits.MAX_CAPACITY_KW, capacity.getUnlockedKw(window));
        long sharedKw = 0;
        for (Fitting claimed : fittingClaims) {
            if (Windows.overlap(claimed.window, span)) {
                freeKw = Math.min(freeKw, Admission.getFirmLimitKwBeside(capacity, window, claimed.window, claimed.kw));
            }
            if (Windows.overlap(claimed.window, window)) {
                sharedKw = Math.max(sharedKw, claimed.kw);
            }
        }
        return EscrowInterval.newBuilder()
                .setWindow(window)
                .setCapacityKw(amounts.capacityKw)
                .setCommittedKw(amounts.committedKw)
                .setFirmKw(amounts.firmKw)
                .setLockedKw(amounts.lockedKw)
                .setSharedKw(sharedKw)
                .setFreeKw(Math.max(0, freeKw))
                .build();
    }

    private NavigableMap<Long, Amounts> collectIncrements() {
        NavigableMap<Long, Amounts> increments = new TreeMap<>();
        for (CapacityStep step : limits.terms().getScheduleList()) {
            long differenceKw = step.getCapacityKw() - limits.terms().getCapacityKw();
            addAtBounds(increments, step.getWindow(), new Amounts(differenceKw, 0, 0, 0));
        }
        for (Reserved reserved : reservations) {
            addAtBounds(increments, reserved.window, new Amounts(0, reserved.committedKw, reserved.firmKw, 0));
        }
        groups.stream()
                .flatMap(escrow -> escrow.getPower().stream())
                .forEach(step -> addAtBounds(increments, step.getWindow(), new Amounts(0, 0, step.getCapacityKw(), 0)));
        for (Claimed claimed : claims) {
            addAtBounds(increments, claimed.window, new Amounts(0, 0, 0, claimed.lockedKw));
        }
        grantedKwByWindow.forEach((window, kw) -> addAtBounds(increments, window, new Amounts(0, 0, 0, kw)));
        return increments;
    }

    private static void addAtBounds(Map<Long, Amounts> increments, Window window, Amounts amounts) {
        increments.merge(window.getStartMillis(), amounts, (sum, added) -> sum.add(added, 1));
        increments.merge(window.getEndMillis(), Amounts.ZERO.add(amounts, -1), (sum, added) -> sum.add(added, 1));
    }

    private static List<EscrowHolder> listHolders(Holdings holdings, long nowMillis) {
        Map<SharedClaim, Long> pooledKwByClaim = new HashMap<>();
        List<EscrowHolder> unassigned = new ArrayList<>();
        holdings.getPools().listByPriority().forEach(pool -> dividePool(holdings, pool, pooledKwByClaim, unassigned));
        // Stream.concat buffers a whole inner stream of a flatMap, so each operand needs its own limit.
        Stream<EscrowHolder> live = Stream.concat(
                holdings.getReservations().stream()
                        .filter(Reservation::hasPledges)
                        .flatMap(Reservation::streamPledges)
                        .filter(pledge -> !DeferredReleases.isReleased(pledge))
                        .map(pledge -> describeHolder(pledge, /* isLocked= */ false))
                        .limit(MAX_COPIED_HOLDER_COUNT),
                holdings.getClaims().getWindows().stream()
                        .flatMap(claimed -> claimed.listLargestFirst().stream())
                        .flatMap(claim -> describeClaim(
                                claim, holdings.getGrants().find(claim.round), pooledKwByClaim.getOrDefault(claim, 0L))
                                .stream())
                        .limit(MAX_COPIED_HOLDER_COUNT));
        Stream<EscrowHolder> withoutPledges = holdings.getGrants().listByPriority().stream()
                .filter(grant -> grant.getHeldKw() > 0 && holdings.getClaims().find(grant.round) == null)
                .map(ResourceSnapshot::describeGrant);
        Stream<EscrowHolder> committed = holdings.getReservations()
                .streamEndingAfter(nowMillis)
                .filter(reservation -> reservation.committedKw > 0)
                .flatMap(reservation -> describeCommitments(reservation).stream());
        return Stream.concat(Stream.concat(live, Stream.concat(withoutPledges, unassigned.stream())), committed)
                .limit(MAX_COPIED_HOLDER_COUNT)
                .toList();
    }

    /** Only the home knows which of its rounds a pool is for. The view gives it to them by priority, and the rest to none. */
    private static void dividePool(
            Holdings holdings, Pool pool, Map<SharedClaim, Long> kwByClaim, List<EscrowHolder> unassigned) {
        Profile remaining = pool.getHeld();
        for (SharedClaim claim : holdings.streamClaims(pool).toList()) {
            long kw = Math.min(claim.sharedKw, remaining.getMinKw(claim.round.getWindow()));
            if (kw >= claim.getSmallestKw()) {
                kwByClaim.put(claim, kw);
                remaining = remaining.subtract(Profile.of(claim.round.getWindow(), kw));
            }
        }
        for (Profile.Segment step :
                remaining.add(pool.getOccupied()).subtract(pool.getHeld()).listSegments()) {
            unassigned.add(EscrowHolder.newBuilder()
                    .setKw(step.kw())
                    .setWindow(step.window())
                    .setEscrow(Escrow.ESCROW_SHARED)
                    .setLocked(true)
                    .build());
        }
    }

    /** The home chooses among the pledges of a partial grant. The view shows the earliest that fit as locked. */
    private static List<EscrowHolder> describeClaim(SharedClaim claim, @Nullable Grant grant, long pooledKw) {
        List<EscrowHolder> holders = new ArrayList<>();
        long remainingKw = claim.round.hasDeferredHolds() ? 0 : grant == null ? pooledKw : grant.getGrantedKw();
        for (OwnPledge pledge : claim.streamPledges()
                .filter(live -> !DeferredReleases.isReleased(live))
                .limit(MAX_COPIED_HOLDER_COUNT)
                .toList()) {
            boolean isGranted = !pledge.isPending() && pledge.getHeldKw() <= remainingKw;
            remainingKw -= isGranted ? pledge.getHeldKw() : 0;
            holders.add(describeHolder(pledge, isGranted || pledge.isLocked()));
        }
        return holders;
    }

    private static EscrowHolder describeGrant(Grant grant) {
        return EscrowHolder.newBuilder()
                .setRoundId(grant.round.getId())
                .setKw(grant.getHeldKw())
                .setWindow(grant.getWindow())
                .setEscrow(Escrow.ESCROW_SHARED)
                .setLocked(true)
                .build();
    }

    private static EscrowHolder describeHolder(OwnPledge pledge, boolean isLocked) {
        PledgeGroup group = pledge.findGroup();
        return EscrowHolder.newBuilder()
                .setGroup(group == null ? "" : group.getName())
                .setRoundId(pledge.getRound().getId())
                .setPledgeId(pledge.getId())
                .setKw(pledge.getHeldKw())
                .setWindow(pledge.getWindow())
                .setEscrow(pledge.getEscrow())
                .setLocked(isLocked)
                .setPending(pledge.isPending())
                .build();
    }

    /** Each shared pledge is tested alone, because the home may select it in place of its siblings. */
    private static EscrowHolder markExcess(EscrowHolder holder, Capacity capacity) {
        return holder.getEscrow() == Escrow.ESCROW_SHARED
                        && !holder.getLocked()
                        && holder.getKw() > capacity.getUnreservedKw(holder.getWindow())
                ? holder.toBuilder().setExceedsCapacity(true).build()
                : holder;
    }

    /** Returns one holder per named round, and one without a round id for all the others. */
    private static List<EscrowHolder> describeCommitments(Reservation reservation) {
        List<EscrowHolder> holders = new ArrayList<>();
        EscrowHolder.Builder holder =
                EscrowHolder.newBuilder().setWindow(reservation.window).setCommitted(true);
        long unnamedKw = reservation.committedKw;
        for (RoundCommitment round : reservation.getNamedRounds()) {
            holders.add(
                    holder.setRoundId(round.getRoundId()).setKw(round.getKw()).build());
            unnamedKw -= round.getKw();
        }
        if (unnamedKw > 0) {
            holders.add(holder.clearRoundId().setKw(unnamedKw).build());
        }
        return holders;
    }
}
