package dev.troth.core.escrow;

import dev.troth.core.actor.Holders;
import dev.troth.core.actor.TimerQueue;
import dev.troth.core.owner.grant.Pool;
import dev.troth.core.owner.grant.ResourcePools;
import dev.troth.core.owner.resource.GroupEscrow;
import dev.troth.core.pool.Profile;
import dev.troth.core.state.Prefetcher;
import dev.troth.core.store.RowSource;
import dev.troth.proto.Commitment;
import dev.troth.proto.CommitmentRow;
import dev.troth.proto.CommitmentsPruned;
import dev.troth.proto.PeriodEnergy;
import dev.troth.proto.PledgeGroup;
import dev.troth.proto.PoolChanged;
import dev.troth.proto.PoolRow;
import dev.troth.proto.ResourceHeadRow;
import dev.troth.proto.ResourcePut;
import dev.troth.proto.ResourceRow;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What rounds have of one resource, by window and by round. Apart from commitments and grants, it derives from the live pledges. */
final class Holdings {
    /** Up to this many windows and schedule steps together, the usage fits in {@link UsageSteps}. */
    private static final int MAX_COMPACT_WINDOW_COUNT = UsageSteps.MAX_STEP_COUNT / 2 - 1;

    private final WindowMap<Reservation> reservations;
    private @Nullable List<Reservation> changedCommitments;
    private final SharedTables tables;
    private SharedClaims claims = SharedClaims.NONE;
    private int sharedPledgeCount;
    private Grants grants = Grants.NONE;
    private ResourcePools pools = ResourcePools.NONE;
    /** Null while there is no group. */
    private @Nullable GroupHolds groups;

    private final PruningState pruning;
    private ResourceLimits limits;
    private Capacity capacity;

    Holdings(ResourceRow row, ResourceHeadRow head, SharedTables tables) {
        reservations = new WindowMap<>(tables.reservationFactory);
        this.tables = tables;
        pruning = new PruningState(head);
        limits = new ResourceLimits(row.getTerms(), row.hasCeiling() ? row.getCeiling() : row.getTerms());
        capacity = new Capacity(limits, row.getPrunedEnergyList());
    }

    void applyPut(ResourcePut event) {
        ResourceTerms ceiling = switch (event.getCeilingChangeCase()) {
            case KEEPS_CEILING -> limits.ceiling();
            case CEILING -> event.getCeiling();
            case CEILINGCHANGE_NOT_SET -> event.getTerms();
        };
        limits = new ResourceLimits(event.getTerms(), ceiling);
        updateGroups();
        capacity = createCapacity(limits, event.getPrunedEnergyList(), /* withDeclined= */ true);
    }

    /** Returns what {@code newLimits} would leave beside the current holdings. */
    Capacity createCapacity(ResourceLimits newLimits, List<PeriodEnergy> prunedEnergy, boolean withDeclined) {
        Capacity result = new Capacity(newLimits, prunedEnergy);
        for (Reservation reservation : reservations) {
            long committedKw = reservation.committedKw - (withDeclined ? 0 : reservation.declinedKw);
            result.add(reservation.window, committedKw + reservation.firmKw, 0, 0);
        }
        listGroupEscrows(withDeclined).forEach(escrow -> result.addGroup(escrow, 1));
        for (WindowClaims claimed : claims.getWindows()) {
            result.add(claimed.getWindow(), 0, claimed.precommittedKw, claimed.lockedKw);
        }
        for (Grant grant : grants.listByPriority()) {
            result.add(grant.getWindow(), 0, 0, withDeclined ? grant.getHeldKw() : grant.getUndeclinedKw());
        }
        for (Pool pool : pools.listByPriority()) {
            result.add(withDeclined ? pool.getOccupied() : getUndeclined(pool), 0, 0, 1);
        }
        return result;
    }

    /** @param window equal to that of {@code row} */
    void restoreCommitment(CommitmentRow row, Window window) {
        reservations.getOrCreate(window).restoreCommitment(row);
        capacity.add(window, row.getCommittedKw(), 0, 0);
        pruning.restoreCommitment(window);
    }

    /** Accounts for a change to {@code pledge}, and returns whether it changed anything here. */
    boolean updatePledge(OwnPledge pledge, OwnPledge.Contribution before, OwnPledge.Contribution after) {
        long heldKw = after.heldKw() - before.heldKw();
        long lockedKw = after.lockedKw() - before.lockedKw();
        long precommittedKw = after.precommittedKw() - before.precommittedKw();
        if (before.live() == after.live() && heldKw == 0 && lockedKw == 0 && precommittedKw == 0) {
            return false;
        }
        // Only a live pledge consumes capacity, by the change that ends its life.
        long committedKw = pledge.getConsumedKw();
        if (pledge.isShared()) {
            if (committedKw != 0) {
                addCommitment(
                        reservations.getOrCreate(pledge.getWindow()),
                        pledge.getRound().getId(),
                        committedKw);
            }
            int liveCount = (after.live() ? 1 : 0) - (before.live() ? 1 : 0);
            sharedPledgeCount += liveCount;
            if (claims.equals(SharedClaims.NONE)) {
                claims = new SharedClaims(tables.links);
            }
            claims.updatePledge(pledge, liveCount, heldKw, lockedKw, precommittedKw);
            capacity.add(pledge.getWindow(), committedKw, precommittedKw, lockedKw);
            Grant grant = pledge.getRound().hasGrants() ? grants.find(pledge.getRound()) : null;
            if (grant != null) {
                grants.updateGrant(grant, Grant::findClaim);
            }
        } else {
            Reservation reservation = reservations.getOrCreate(pledge.getWindow());
            if (committedKw != 0) {
                addCommitment(reservation, pledge.getRound().getId(), committedKw);
            }
            PledgeGroup group = pledge.findGroup();
            if (group != null) {
                if (before.live() != after.live()) {
                    groups = Objects.requireNonNullElseGet(groups, GroupHolds::new);
                    groups.setMembership(pledge, group, reservation.window, after.live(), capacity);
                }
                reservation.groupedKw += heldKw;
                heldKw = 0;
            }
            updateFirmHold(reservation, pledge, after.live(), heldKw);
            capacity.add(reservation.window, committedKw + heldKw, 0, 0);
        }
        if (!after.live()) {
            pruning.endLivePledge(pledge.getWindow());
        }

        return true;
    }

    Grant getOrCreateGrant(ResourceActor resource, RoundPledges round) {
        if (grants.equals(Grants.NONE)) {
            grants = new Grants();
        }
        return grants.getOrCreate(resource, round);
    }

    /** Applies {@code change} to {@code grant}, and accounts for it. */
    void updateGrant(Grant grant, Consumer<Grant> change) {
        long previousKw = grant.getHeldKw();
        grants.updateGrant(grant, change);
        capacity.add(grant.getWindow(), 0, 0, grant.getHeldKw() - previousKw);
        if (grant.hasEnded()) {
            pruning.endLivePledge(grant.getWindow());
        }
    }

    void restorePool(PoolRow row) {
        capacity.add(getOrCreatePools().restoreRow(row), 0, 0, 1);
    }

    /** @param roundId that of the event, if it has one */
    void applyPoolEvent(PoolChanged event, String roundId) {
        ResourcePools.Change change = getOrCreatePools().applyEvent(event, roundId);
        for (Profile.Segment step : change.addedKw().listSegments()) {
            capacity.add(step.window(), 0, 0, step.kw());
            if (step.kw() < 0) {
                pruning.endLivePledge(step.window());
            }
        }
        for (Profile.Segment step : change.consumed().listSegments()) {
            addDeclinedCommitment(change.roundId(), step.window(), step.kw());
        }
    }

    /** Returns the part of what {@code pool} holds that prevents lower limits. */
    Profile getUndeclined(Pool pool) {
        return pool.getDeclined().isZero() ? pool.getHeld() : pool.getUndeclined(sumPledges(pool));
    }

    /** Returns the live pledges of the rounds of {@code pool} that can use what it occupies. */
    Profile sumPledges(Pool pool) {
        List<Profile> pledged = new ArrayList<>();
        streamClaims(pool).forEach(claim -> pledged.add(Profile.of(claim.round.getWindow(), claim.sharedKw)));
        return Profile.sum(pledged);
    }

    /** Returns the claims of the pool's rounds that can use what it holds, by priority. */
    Stream<SharedClaim> streamClaims(Pool pool) {
        List<SharedClaim> own = new ArrayList<>();
        if (!pool.getOccupied().isZero()) {
            claims.streamOverlapping(pool.getOccupied().getSpan())
                    .forEach(claimed -> claimed.visitClaims(claim -> {
                        if (claim.round.getPoolKey().equals(pool.getKey())
                                && grants.find(claim.round) == null
                                && !claim.round.hasDeferredHolds()) {
                            own.add(claim);
                        }
                    }));
        }
        return own.stream().sorted(Comparator.comparing(claim -> claim.round, RoundPledges.PRIORITY));
    }

    /** Returns the steps of what the pools occupy. */
    Stream<Profile.Segment> streamPooledKw() {
        return pools.listByPriority().stream().flatMap(pool -> pool.getOccupied().listSegments().stream());
    }

    ResourcePools getPools() {
        return pools;
    }

    /** Turns {@code kw} that a grant has just freed into a declined commitment. */
    void addDeclinedCommitment(RoundPledges round, long kw) {
        addDeclinedCommitment(round.getId(), round.getWindow(), kw);
    }

    void addDeclinedCommitment(RoundPledges round, Window window, long kw) {
        addDeclinedCommitment(round.getId(), window, kw);
    }

    private void addDeclinedCommitment(String roundId, Window window, long kw) {
        if (kw > 0) {
            addCommitment(reservations.getOrCreate(window), roundId, kw);
            capacity.add(window, kw, 0, 0);
            declineCommitment(window, kw);
        }
    }

    private ResourcePools getOrCreatePools() {
        if (pools.equals(ResourcePools.NONE)) {
            pools = new ResourcePools();
        }
        return pools;
    }

    /** Reverses {@link #addDeclinedCommitment}. The round's grant keeps the commitment from being pruned. */
    void removeDeclinedCommitment(RoundPledges round, long kw) {
        Reservation reservation = Objects.requireNonNull(getReservations().find(round.getWindow()));
        reservation.removeDeclinedCommitment(round.getId(), kw);
        capacity.add(reservation.window, -kw, 0, 0);
        markChanged(reservation);
        if (reservation.committedKw == 0 && !reservation.hasPledges()) {
            removeCommitment(reservation);
        }
        pruning.removeCommitment(findFirstEndMillis());
    }

    /** A declined commitment stays consumed for other rounds; it only stops preventing a lower capacity. */
    void declineCommitment(Window window, long kw) {

        Reservation reservation = reservations.find(window);
        if (reservation != null && reservation.committedKw > 0) {
            reservation.declinedKw += kw;
            markChanged(reservation);
        }
    }

    /** Returns the pruned commitments, without their rounds. */
    List<Commitment> applyPruned(CommitmentsPruned event) {
        List<Commitment> commitments = new ArrayList<>();
        for (Window window : event.getWindowsList()) {
            Reservation reservation = Objects.requireNonNull(getReservations().find(window));
            commitments.add(Commitment.newBuilder()
                    .setWindow(window)
                    .setCommittedKw(reservation.committedKw)
                    .setDeclinedKw(event.getRecordsDeclines() ? reservation.declinedKw : 0)
                    .build());
            capacity.pruneCommitment(window, reservation.committedKw);
            if (event.getBudgetsRecordDeclines()) {
                capacity.declinePruned(window, reservation.declinedKw);
            }
            removeCommitment(reservation);
        }
        pruning.applyEvent(event);
        return commitments;
    }

    /** Removes commitments and their energy, without an event, as a checkpoint of rules version 1 does. */
    void discardCommitments(List<Reservation> discarded) {
        long untilMillis = 0;
        for (Reservation reservation : discarded) {
            capacity.add(reservation.window, -reservation.committedKw, 0, 0);
            removeCommitment(reservation);
            untilMillis = Math.max(
                    untilMillis, capacity.getConflictSpan(reservation.window).getEndMillis());
        }
        pruning.discardUntil(untilMillis, findFirstEndMillis());
    }

    private long findFirstEndMillis() {
        return reservations.stream()
                .filter(reservation -> reservation.committedKw > 0)
                .mapToLong(reservation -> reservation.window.getEndMillis())
                .findFirst()
                .orElse(TimerQueue.NEVER);
    }

    void captureCommitments(String resourceId, List<RowSource> sources) {
        if (changedCommitments == null) {
            return;
        }
        Set<Window> deletedWindows = new HashSet<>();
        for (Reservation reservation : changedCommitments) {
            reservation.changed = false;
            // A window whose commitment was removed can have another reservation by now.
            Reservation current = reservation.committedKw > 0 ? null : reservations.find(reservation.window);
            if (reservation.committedKw > 0
                    || ((current == null || current.committedKw == 0) && deletedWindows.add(reservation.window))) {
                sources.add(reservation.captureCommitment(resourceId));
            }
        }
        changedCommitments = null;
    }

    /** Frees what only earlier holdings needed. It changes no answer. */
    void releaseUnusedMemory() {
        updateGroups();
        if (!hasClaims()) {
            claims = SharedClaims.NONE;
        }
        if (!capacity.isCompact() && isCompact() && grants.isEmpty() && pools.isEmpty()) {
            capacity = createCapacity(limits, capacity.listPrunedEnergy(), /* withDeclined= */ true);
        }
    }

    /** Returns whether the resource has so few windows and steps that it needs no {@link UsageTree}. */
    boolean isCompact() {
        return getWindowCount() + limits.terms().getScheduleCount() <= MAX_COMPACT_WINDOW_COUNT;
    }

    void captureGrants(String resourceId, List<RowSource> sources) {
        if (!pools.equals(ResourcePools.NONE)) {
            pools.captureChanges(resourceId, sources);
            pools = pools.isEmpty() ? ResourcePools.NONE : pools;
        }
        if (!grants.equals(Grants.NONE)) {
            grants.captureChanges(sources);
            grants = grants.isEmpty() ? Grants.NONE : grants;
        }
    }

    Grants getGrants() {
        return grants;
    }

    PruningState getPruning() {
        return pruning;
    }

    ResourceLimits getLimits() {
        return limits;
    }

    Capacity getCapacity() {
        updateGroups();
        return capacity;
    }

    /** Returns the live members of a group, or null if there is none. */
    GroupHolds.@Nullable Group findGroup(RoundPledges round, String name) {
        updateGroups();
        return groups == null ? null : groups.findGroup(round, name);
    }

    List<GroupEscrow> listGroupEscrows(boolean withDeclined) {
        updateGroups();
        return groups == null ? List.of() : groups.listEscrows(withDeclined);
    }

    private void updateGroups() {
        if (groups != null) {
            groups.updateCapacity(capacity);
            groups = groups.isEmpty() ? null : groups;
        }
    }

    /** The caller must not change the map. */
    WindowMap<Reservation> getReservations() {

        return reservations;
    }

    boolean hasReservation(Window window) {
        return reservations.find(window) != null;
    }

    /** Counts a window twice if it has both a reservation and a claim. */
    int getWindowCount() {
        // Without a shared pledge there is no claim, and reading the claims would cost two cache misses.
        return reservations.size() + (hasClaims() ? claims.getWindows().size() : 0);
    }

    /** Returns whether a live pledge, a grant, or a commitment that is not pruned, overlaps {@code span}. */
    boolean overlaps(Window span) {
        return reservations.streamOverlapping(span).findAny().isPresent()
                || claims.streamOverlapping(span).findAny().isPresent()
                || grants.streamOverlapping(span).findAny().isPresent()
                || streamPooledKw().anyMatch(step -> Windows.overlap(step.window(), span));
    }

    /** Prefetches the objects that every change reads, and through which {@link #prefetchWindow} reaches the arrays. */
    void prefetchHeaders(Prefetcher prefetcher) {
        prefetcher.touch(reservations.size());
        prefetcher.touch(pruning.getNextEndMillis());
        prefetcher.touch(capacity.hasEnergyBudget() ? 1 : 0);
    }

    /** Prefetches what a change to a firm pledge in {@code window} reads. */
    void prefetchWindow(Window window, Prefetcher prefetcher) {
        reservations.prefetch(window, prefetcher);
        capacity.prefetchWindow(window, prefetcher);
    }

    int getSharedPledgeCount() {
        return sharedPledgeCount;
    }

    boolean hasClaims() {
        return sharedPledgeCount > 0;
    }

    SharedClaims getClaims() {
        return claims;
    }

    /** Returns the ids of a few rounds that have committed or firm capacity in {@code span}, and then of {@code others}. */
    List<String> listHolderIds(Window span, Stream<RoundPledges> others) {
        Set<String> roundIds = new LinkedHashSet<>();
        Iterator<Reservation> overlapping =
                getReservations().streamOverlapping(span).iterator();
        while (roundIds.size() < Holders.MAX_NAMED_ROUNDS && overlapping.hasNext()) {
            overlapping.next().collectRoundIds(roundIds);
        }
        if (roundIds.size() < Holders.MAX_NAMED_ROUNDS) {
            others.map(RoundPledges::getId)
                    .distinct()
                    .limit(Holders.MAX_NAMED_ROUNDS)
                    .forEach(roundIds::add);
        }
        List<String> found = List.copyOf(roundIds);
        return found.subList(0, Math.min(found.size(), Holders.MAX_NAMED_ROUNDS));
    }

    private void removeCommitment(Reservation reservation) {
        reservations.remove(reservation.window);
        reservation.removeCommitment();
        markChanged(reservation);
    }

    private void addCommitment(Reservation reservation, String roundId, long kw) {
        reservation.addCommitment(roundId, kw);
        pruning.addCommitment(reservation.window);
        markChanged(reservation);
    }

    private void updateFirmHold(Reservation reservation, OwnPledge pledge, boolean isLive, long heldKw) {
        reservation.firmKw += heldKw;
        reservation.setMembership(pledge, isLive);
        if (!reservation.hasPledges() && reservation.committedKw == 0) {
            reservations.remove(reservation.window);
        }
    }

    private void markChanged(Reservation reservation) {
        if (!reservation.changed) {
            reservation.changed = true;
            if (changedCommitments == null) {
                changedCommitments = new ArrayList<>(2);
            }
            changedCommitments.add(reservation);
        }
    }
}
