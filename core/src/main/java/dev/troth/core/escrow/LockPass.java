package dev.troth.core.escrow;

import static dev.troth.proto.LockState.LOCK_STATE_LOCKED;
import static dev.troth.proto.LockState.LOCK_STATE_RECALLED;
import static dev.troth.proto.LockState.LOCK_STATE_SUBSCRIBED;
import static dev.troth.proto.LockState.LOCK_STATE_TAKEN;
import static dev.troth.proto.LockState.LOCK_STATE_UNLOCKED;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.LockChanged;
import dev.troth.proto.LockState;
import dev.troth.proto.Window;
import dev.troth.protocol.Mutation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a resource's lock queue, which decides the lock changes that its state allows (wound-wait). After a
 * complete pass, a second one would decide nothing more. A pass that reaches its limit stops, and the next one continues.
 */
final class LockPass {
    /** The first waiter for a window, with a copy of its round's priority. A round has one window, so no two are equal. */
    private record Head(long deadlineMillis, String roundId, OwnPledge waiter, LockQueue.Requests requests)
            implements Comparable<Head> {
        @Override
        public int compareTo(Head other) {
            int order = Long.compare(deadlineMillis, other.deadlineMillis);
            return order != 0 ? order : roundId.compareTo(other.roundId);
        }
    }

    /** A round that waits for the locks of later rounds in {@code span}. */
    private record Recaller(RoundPledges round, Window span) {}

    private final Holdings holdings;
    private final Capacity capacity;
    private final LockQueue queue;
    private final List<GrantDemand> grantDemands;

    /** How many of {@link #grantDemands} are in {@link #blockedWindows}. */
    private int blockingDemandCount;

    private final BiConsumer<OwnPledge, LockChanged> recorder;
    private final Rules blockRules;
    private final Predicate<RoundPledges> canRetry;
    private final long changeLimit;
    private final long takerVisitLimit;

    /** The first blocked waiter of each window that has one. Priority descends. */
    private final List<OwnPledge> blocked = new ArrayList<>();

    /** The spans of {@link #blocked}, and of the grant demands that precede the current waiter. */
    private final WindowUnion blockedWindows = new WindowUnion();
    /** Empty until a waiter is blocked. */
    private Map<Window, Window> scarceSpans = Map.of();
    /** A pass changes no commitment and no firm hold, so all requests for one window name the same rounds. */
    private final Map<Window, LockChanged> takenByWindow = new TreeMap<>(Windows.BY_END);

    /** A cache, because a pass does not change what an early request can attain. */
    private final Map<SharedClaim, Integer> firstExcessIndexes = new HashMap<>();

    /** Caches {@link #findFirstPartlyFittingRound}. */
    private @Nullable RoundPledges firstPartlyFittingRound;

    private boolean hasSearchedClaims;
    private boolean mayBeTaken;
    private long changeCount;
    private long visitCount;
    /** The most precommitted locks that were visited to name the rounds that took capacity. */
    private long takerVisitCount;

    /**
     * @param grantDemands by priority
     * @param canRetry whether a round's home can ask again after a TAKEN vote
     * @param workLimit the number of changes after which to stop. It is raised to the number of visits that the next
     *     pass has to repeat
     * @param takerVisitLimit the value of {@link #getTakerVisitCount} after which to stop
     * @param recorder must apply each event before it returns, because later decisions depend on it
     */
    LockPass(
            ResourceActor resource,
            List<GrantDemand> grantDemands,
            Rules blockRules,
            Predicate<RoundPledges> canRetry,
            long workLimit,
            long takerVisitLimit,
            BiConsumer<OwnPledge, LockChanged> recorder) {
        holdings = resource.getHoldings();
        capacity = holdings.getCapacity();
        queue = resource.getLockQueue();

        this.grantDemands = grantDemands;
        this.recorder = recorder;
        this.blockRules = blockRules;
        this.canRetry = canRetry;
        this.takerVisitLimit = takerVisitLimit;
        visitCount = (long) queue.getWindowCount() + queue.precommitted.size();
        changeLimit = Math.max(workLimit, visitCount);
    }

    /** Returns whether the pass was complete. */
    boolean run(long nowMillis) {
        if (Mutation.LOCK_RELEASED_ON_TIMEOUT.isActive()) {
            List.copyOf(queue.recallable).stream()
                    .filter(holder -> holder.getRound().getDeadlineMillis() + 1_000 <= nowMillis)
                    .forEach(holder -> changeState(holder, LOCK_STATE_UNLOCKED));
        }
        while (canChange() && queue.getDueMillis() <= nowMillis) {
            // Its round has parked, or its home is unreachable. Either way it must not block or take capacity.
            changeState(queue.getFirstToExpire(), LOCK_STATE_SUBSCRIBED);
        }

        List<LockQueue.Requests> windows = queue.listRequests();
        mayBeTaken = mayAnyBeTaken(windows);
        grantLocks(windows);
        holdings.getClaims().listPartlyLocked().forEach(this::refuseRestOfClaim);
        for (LockQueue.Requests requests : windows) {
            refuseLargest(requests.waitersByKw);
            refuseLargest(requests.subscribersByKw);
            NavigableSet<OwnPledge> subscribers = requests.subscribersByKw;
            while (canChange() && !subscribers.isEmpty() && isFree(subscribers.first())) {
                changeState(subscribers.first(), LOCK_STATE_UNLOCKED);
            }
        }

        if (canChange() && hasOutdatedSpan()) {
            return false;
        }
        recallLocks();
        return canChange();
    }

    long getChangeCount() {
        return changeCount;
    }

    /** Returns the number of steps that the next pass may have to repeat. It is the same on every replica. */
    long getVisitCount() {
        return visitCount;
    }

    long getTakerVisitCount() {
        return takerVisitCount;
    }

    /** Serves the waiters in priority order. Those behind a blocked one for the same window are blocked as well. */
    private void grantLocks(List<LockQueue.Requests> windows) {

        Queue<Head> unblocked = new PriorityQueue<>();
        windows.forEach(requests -> addHead(unblocked, requests));
        while (canChange() && !unblocked.isEmpty()) {
            Head head = unblocked.remove();
            OwnPledge waiter = head.waiter();
            while (blockingDemandCount < grantDemands.size()
                    && RoundPledges.PRIORITY.compare(
                                    grantDemands.get(blockingDemandCount).round(), waiter.getRound())
                            < 0) {
                blockedWindows.add(grantDemands.get(blockingDemandCount++).span());
            }
            if (isTaken(waiter)) {
                recordTaken(waiter);
            } else if (isFree(waiter)) {
                changeState(waiter, LOCK_STATE_LOCKED);
            } else {
                blocked.add(waiter);
                blockedWindows.add(getBlockedSpan(waiter));
                continue;
            }
            addHead(unblocked, head.requests());
        }
    }

    /**
     * Returns the span that overlaps exactly the windows that compete with {@code waiter}. Granting a lock never
     * makes a period scarce, or a request could pass, be recalled and pass again.
     */
    private Window getBlockedSpan(OwnPledge waiter) {
        if (!capacity.hasEnergyBudget() || !blockRules.has(Feature.SCARCE_ENERGY_CONFLICTS)) {
            return capacity.getConflictSpan(waiter.getWindow());
        }
        if (scarceSpans.isEmpty()) {
            scarceSpans = mapScarceSpans();
        }
        return Objects.requireNonNull(scarceSpans.get(waiter.getWindow()));
    }

    /** Returns whether the requests that this pass answered have ended the scarcity behind a waiter that is still blocked. */
    private boolean hasOutdatedSpan() {
        if (scarceSpans.isEmpty() || changeCount == 0) {
            return false;
        }
        Map<Window, Window> currentSpans = mapScarceSpans();
        return blocked.stream()
                .anyMatch(waiter -> !getBlockedSpan(waiter).equals(currentSpans.get(waiter.getWindow())));
    }

    private Map<Window, Window> mapScarceSpans() {
        visitCount += queue.getWindowCount();
        return capacity.mapScarceSpans(queue.listRequests().stream()
                .map(requests ->
                        Objects.requireNonNull(holdings.getClaims().getWindows().find(requests.window)))
                .toList());
    }

    private static void addHead(Queue<Head> heads, LockQueue.Requests requests) {
        if (!requests.waiters.isEmpty()) {
            OwnPledge waiter = requests.waiters.first();
            heads.add(new Head(
                    waiter.getRound().getDeadlineMillis(), waiter.getRound().getId(), waiter, requests));
        }
    }

    /** Finds the requests that do not fit beside their own round's locks, which the order by kW does not reveal. */
    private void refuseRestOfClaim(SharedClaim claim) {
        visitCount++;
        if (canChange() && claim.sharedKw > getAttainableKw(claim.round.getWindow())) {
            visitCount += claim.pledgeCount;
            claim.streamPledges()
                    .filter(pledge -> pledge.isRequestingLock() && isTaken(pledge))
                    .limit(changeLimit - changeCount)
                    .toList()
                    .forEach(this::recordTaken);
        }
    }

    private void refuseLargest(NavigableSet<OwnPledge> requestsByKw) {
        while (mayBeTaken && canChange() && !requestsByKw.isEmpty() && isTaken(requestsByKw.last())) {
            recordTaken(requestsByKw.last());
        }
    }

    /** Recalls each lock that competes with a blocked round of higher priority. */
    private void recallLocks() {
        List<Recaller> recallers = new ArrayList<>();
        grantDemands.stream()
                .filter(GrantDemand::recallsLocks)
                .forEach(demand -> recallers.add(new Recaller(demand.round(), demand.span())));
        OwnPledge firstHolder = null;
        if (!recallers.isEmpty() && !queue.recallable.isEmpty()) {
            firstHolder = queue.recallable.first();
        } else if (!blocked.isEmpty()) {
            firstHolder = queue.recallable.higher(blocked.getFirst());
        }
        blocked.forEach(waiter -> recallers.add(new Recaller(waiter.getRound(), getBlockedSpan(waiter))));
        recallers.sort(Comparator.comparing(Recaller::round, RoundPledges.PRIORITY));
        WindowUnion conflictingWindows = new WindowUnion();
        int conflictingCount = 0;
        for (OwnPledge holder = firstHolder; holder != null && canChange(); holder = queue.recallable.higher(holder)) {
            visitCount++;
            while (conflictingCount < recallers.size()
                    && RoundPledges.PRIORITY.compare(
                                    recallers.get(conflictingCount).round(), holder.getRound())
                            < 0) {
                conflictingWindows.add(recallers.get(conflictingCount++).span());
            }
            if (conflictingWindows.overlaps(holder.getWindow())) {
                changeState(holder, LOCK_STATE_RECALLED);
            }
        }
    }

    /** Returns false if every claim fits throughout all the windows, which avoids a search of each. */
    private boolean mayAnyBeTaken(List<LockQueue.Requests> windows) {
        if (windows.size() <= 1 || capacity.hasEnergyBudget()) {
            return true;
        }
        long startMillis = windows.stream()
                .mapToLong(requests -> requests.window.getStartMillis())
                .min()
                .orElseThrow();
        Window allWindows = Windows.create(startMillis, windows.getLast().window.getEndMillis());
        return holdings.getClaims().getUpperBoundKw() > capacity.getAttainableKw(allWindows);
    }

    private boolean isTaken(OwnPledge request) {
        if (isProvisional(request) && mayPassPartlyFittingClaim(request)) {
            return true;
        }
        if (!mayBeTaken) {
            return false;
        }
        SharedClaim claim = Objects.requireNonNull(holdings.getClaims().find(request.getRound()));
        long attainableKw = getAttainableKw(request.getWindow()) + claim.precommittedKw;
        if (!isProvisional(request)) {
            return request.getKw() + claim.lockedKw > attainableKw;
        }
        return claim.sharedKw > attainableKw
                && request.getIndex()
                        >= firstExcessIndexes.computeIfAbsent(claim, _ -> findFirstExcessIndex(claim, attainableKw));
    }

    /**
     * A pledge behind one that does not fit leaves the queue until its round closes. A later round must not get that
     * capacity early, so its early requests answer IDLE as well.
     */
    private boolean mayPassPartlyFittingClaim(OwnPledge request) {
        if (!hasSearchedClaims) {
            hasSearchedClaims = true;
            firstPartlyFittingRound = findFirstPartlyFittingRound();
        }
        return firstPartlyFittingRound != null
                && RoundPledges.PRIORITY.compare(firstPartlyFittingRound, request.getRound()) < 0;
    }

    /** Searches the claims that may compete with a request. */
    private @Nullable RoundPledges findFirstPartlyFittingRound() {
        Window requested = queue.listRequests().stream()
                .map(requests -> requests.window)
                .reduce(Windows::enclose)
                .orElseThrow();
        RoundPledges first = null;
        for (WindowClaims claimed : holdings.getClaims()
                .streamOverlapping(capacity.getConflictSpan(requested))
                .toList()) {
            visitCount++;
            long attainableKw = claimed.hasDivisibleClaim() ? getAttainableKw(claimed.getWindow()) : 0;
            if (attainableKw <= 0) {
                continue;
            }
            for (SharedClaim claim : claimed.listDivisibleAbove(attainableKw)) {
                visitCount += claim.estimateFittingWork();
                if (claim.getFittingKw(attainableKw) > 0
                        && (first == null || RoundPledges.PRIORITY.compare(claim.round, first) < 0)) {
                    first = claim.round;
                }
            }
        }
        return first;
    }

    /** Returns -1, as for an overdrawn budget, if the remaining energy of a budget in {@code window} is unknown. */
    private long getAttainableKw(Window window) {
        PruningState pruning = holdings.getPruning();
        return pruning.getDiscardedUntilMillis() > 0
                        && blockRules.has(Feature.DISCARDED_ENERGY_OVERDRAWS)
                        && pruning.omitsEnergy(capacity.getConflictSpan(window))
                ? -1
                : capacity.getAttainableKw(window);
    }

    /** Returns the index of the first pledge that exceeds {@code attainableKw} together with the earlier ones of its claim. */
    private int findFirstExcessIndex(SharedClaim claim, long attainableKw) {
        visitCount += claim.estimateFittingWork();
        long sumKw = 0;
        for (OwnPledge pledge : claim.streamPledges().toList()) {
            sumKw += pledge.getHeldKw();
            if (sumKw > attainableKw) {
                return pledge.getIndex();
            }
        }
        return Integer.MAX_VALUE;
    }

    /**
     * Until the deadline, capacity can become free, and the home does not know which pledges of a claim it needs. So an
     * early request gets a lock only if it fits beside all earlier pledges of its claim, and otherwise answers IDLE.
     */
    private boolean isProvisional(OwnPledge request) {
        return blockRules.has(Feature.PROVISIONAL_EARLY_LOCKS)
                && !request.getRound().isClosing();
    }

    /** A request that passed a blocked, conflicting one would be recalled for it, and then granted again, forever. */
    private boolean isFree(OwnPledge request) {
        return !blockedWindows.overlaps(request.getWindow())
                && request.getKw() <= capacity.getUnlockedKw(request.getWindow());
    }

    private boolean canChange() {
        return changeCount < changeLimit && takerVisitCount < takerVisitLimit;
    }

    private void recordTaken(OwnPledge request) {
        if (isProvisional(request)) {
            changeState(request, LOCK_STATE_UNLOCKED);
            return;
        }
        LockChanged taken = takenByWindow.computeIfAbsent(
                request.getWindow(),
                window -> LockChanged.newBuilder()
                        .setState(LOCK_STATE_TAKEN)
                        .addAllTakenBy(listTakerIds(capacity.getConflictSpan(window)))
                        .build());
        SharedClaim claim = Objects.requireNonNull(holdings.getClaims().find(request.getRound()));
        if (claim.lockedKw > claim.precommittedKw && canRetry.test(request.getRound())) {
            long attainableKw = getAttainableKw(request.getWindow());
            if (request.getKw() <= attainableKw) {
                // The pledge stays live, because the home may release those locks and ask again.
                taken = taken.toBuilder()
                        .setState(LOCK_STATE_UNLOCKED)
                        .setAttainableKw(attainableKw + claim.precommittedKw)
                        .build();
            }
        }
        recordChange(request, taken);
    }

    private List<String> listTakerIds(Window span) {
        takerVisitCount += queue.precommitted.size();
        return holdings.listHolderIds(
                span,
                queue.precommitted.stream()
                        .map(OwnPledge::getRound)
                        .filter(round -> Windows.overlap(round.getWindow(), span)));
    }

    private void changeState(OwnPledge pledge, LockState state) {
        recordChange(pledge, LockChanged.newBuilder().setState(state).build());
    }

    private void recordChange(OwnPledge pledge, LockChanged change) {
        changeCount++;
        recorder.accept(pledge, change);
    }
}
