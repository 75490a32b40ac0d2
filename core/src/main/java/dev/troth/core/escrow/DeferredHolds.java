package dev.troth.core.escrow;

import dev.troth.core.actor.TimerQueue;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.GrantEnded;
import dev.troth.proto.Window;
import dev.troth.protocol.Mutation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Decides when the holds end that a burst of outcomes has left at their resources. Such a hold only overcounts, so the
 * effects need not wait for it. It ends before any decision that reads it, and otherwise once the burst is over, within a
 * bound on each block's work. All state derives from the pledges and their rounds. journal/cohorts.md has the measurements.
 */
final class DeferredHolds {
    /** Logs and applies the events of a resource that repeat what a round's {@code outcome_applied} has stated. */
    interface Recorder {
        void recordGrantEnd(Participation round, ResourceActor resource, EscrowEvent event);

        void recordHoldEnd(Participation round, ResourceActor resource, OwnPledge pledge);

        Participation getRound(RoundPledges pledges);
    }

    /** A burst is over when no block has deferred a hold for this long. */
    private static final long QUIET_MILLIS = 500;
    /** A continuing burst delays no hold for longer. */
    private static final long MAX_DELAY_MILLIS = 1_500;

    /** A block may end as many further holds at once as it does without input, for each so many offers and commands. */
    private static final long INPUTS_PER_ALLOWANCE = 64;
    /** Ending a hold costs about this many units of timer work. */
    private static final long WORK_PER_HOLD = 4;
    /** A search that visits more undecided pledges ends all holds of the resource, so that it is not repeated. */
    private static final int MAX_FUTILE_VISIT_COUNT = 256;

    private static final int PREFETCHED_COUNT = 32;

    static final Window ALL_TIME = Windows.create(0, Long.MAX_VALUE);
    private static final Comparator<Participation> QUEUE_ORDER =
            Comparator.comparingLong(Participation::getOutcomeHeight).thenComparing(Participation::getId);

    private final Resources resources;
    private final Recorder recorder;

    /** Ascending by the height of the outcome. It may contain rounds whose holds have all ended. */
    private final Deque<Participation> queue = new ArrayDeque<>();
    /** The rounds of the heights up to this one are in {@link #QUEUE_ORDER}, which a restart reproduces. */
    private long sortedHeight;

    /** Of the outcome that is being applied. */
    private List<OwnPledge> urgent = new ArrayList<>();

    // Of the executing block.
    private long inputCount;
    private long immediateCount;

    DeferredHolds(Resources resources, Recorder recorder, List<Participation> liveRounds) {
        this.resources = resources;
        this.recorder = recorder;
        liveRounds.stream()
                .filter(round -> round.getPledges().hasDeferredHolds())
                .sorted(QUEUE_ORDER)
                .forEach(queue::add);
        for (Participation round : queue) {
            for (OwnPledge pledge : round.getPledges().listPledges()) {
                resources.getOwner(pledge).deferredHoldCount += pledge.isHoldDeferred() && pledge.isLive() ? 1 : 0;
            }
        }
    }

    /** Returns true only if no hold is deferred. */
    boolean isEmpty() {
        return queue.isEmpty();
    }

    /** Takes the number of the block's offers and commands, with which a steady load's outcomes grow. */
    void beginBlock(long blockInputCount) {
        inputCount = blockInputCount;
        immediateCount = 0;
    }

    /** Returns whether the outcome of {@code round} would leave its holds for later. */
    boolean defersHolds(Participation round) {
        return round.canDeferHolds()
                && immediateCount + round.getPledges().getAcceptedCount()
                        > resources.getLimits().getMaxImmediateHoldCount() * (1 + inputCount / INPUTS_PER_ALLOWANCE);
    }

    /** Charges the block for an outcome of {@code round} that ends its holds at once. */
    void chargeImmediateEnd(Participation round) {
        immediateCount += round.getPledges().getAcceptedCount();
    }

    /** Returns those of an outcome's {@code changes} that {@link #endHold} would not log. They are in the order of the grants. */
    static List<GrantChange> listUrgentChanges(RoundPledges round, List<GrantChange> changes) {
        if (changes.isEmpty()) {
            return changes;
        }
        List<GrantChange> urgent = new ArrayList<>(0);
        List<Grant> grants = round.listGrants();
        int grantIndex = 0;
        for (GrantChange change : changes) {
            if (!change.event().hasGrantEnded() || !canDeferEnd(grants.get(grantIndex++), change.event())) {
                urgent.add(change);
            }
        }
        return urgent;
    }

    private static boolean canDeferEnd(Grant grant, EscrowEvent event) {
        RoundPledges round = grant.round;
        SharedClaim claim =
                event.getGrantEnded().getConsumedKw() != 0 || grant.getDeclinedKw() != 0 ? null : grant.getClaim();
        return claim != null
                && (round.getAnsweredCount() == round.getOfferedCount()
                        || claim.streamPledges().anyMatch(OwnPledge::wasAccepted));
    }

    /** Takes a pledge whose hold an outcome has just deferred. {@link #addRound} must follow the round's last. */
    void addPledge(OwnPledge pledge) {
        ResourceActor resource = resources.getOwner(pledge);
        resource.deferredHoldCount += pledge.isLive() ? 1 : 0;
        // A declined pledge can turn granted kW into a commitment.
        if (pledge.isDeclined()
                || (resource.awaitsCapacity(pledge.getWindow()) && !Mutation.HOLD_DEFERRED_FOR_WAITER.isActive())) {
            urgent.add(pledge);
        }
    }

    /**
     * Ends the round's holds that cannot wait, and queues the others.
     *
     * @param recordedChanges the changes of its grants that were not deferred
     */
    void addRound(Participation round, List<GrantChange> recordedChanges) {
        queue.addLast(round);
        for (GrantChange change : recordedChanges) {
            endClaim(round, change.resource());
        }
        if (!urgent.isEmpty()) {
            urgent.forEach(pledge -> endHold(round, pledge));
            urgent = new ArrayList<>();
        }
    }

    /** Does nothing unless the hold of {@code pledge} is deferred. A grant and the holds that it covers end together. */
    void endHold(Participation round, OwnPledge pledge) {
        if (!pledge.isHoldDeferred()) {
            return;
        }
        ResourceActor resource = resources.getOwner(pledge);
        RoundPledges pledges = round.getPledges();
        if (pledge.isShared()
                && pledges.hasGrants()
                && resource.getHoldings().getGrants().find(pledges) != null) {
            recorder.recordGrantEnd(
                    round,
                    resource,
                    EscrowEvent.newBuilder()
                            .setRoundId(round.getId())
                            .setGrantEnded(GrantEnded.getDefaultInstance())
                            .setOutcomeTimeMillis(round.getHoldsDeferredAtMillis())
                            .build());
            if (!Mutation.GRANT_ENDS_BEFORE_ITS_HOLDS.isActive()) {
                endClaim(round, resource);
            }
        }
        recordIfDeferred(round, resource, pledge);
    }

    /** Call it before a decision that reads any capacity of {@code resource}. */
    void endHolds(ResourceActor resource) {
        endHolds(resource, ALL_TIME);
    }

    /** Call it before a decision that reads the capacity of {@code resource} only in {@code span}. */
    void endHolds(ResourceActor resource, Window span) {
        if (resource.deferredHoldCount == 0 || Mutation.DECISION_READS_DEFERRED_HOLD.isActive()) {
            return;
        }
        List<OwnPledge> deferred = new ArrayList<>();
        long visitCount = visitDeferred(resource.getHoldings(), span, deferred::add);
        if (visitCount - deferred.size() > MAX_FUTILE_VISIT_COUNT && !span.equals(ALL_TIME)) {
            endHolds(resource);
            return;
        }
        deferred.sort(OwnPledge.PRIORITY);
        deferred.forEach(pledge -> endHold(recorder.getRound(pledge.getRound()), pledge));
    }

    /** Call it before deciding a pledge in {@code window}, which must also leave intact the claims that it overlaps. */
    void endHoldsBeforeAdmission(ResourceActor resource, Window window) {
        if (resource.deferredHoldCount > 0) {
            Capacity capacity = resource.getHoldings().getCapacity();
            Window span = capacity.getConflictSpan(window);
            endHolds(
                    resource,
                    resource.getHoldings()
                            .getClaims()
                            .streamOverlapping(span)
                            .map(claimed -> capacity.getConflictSpan(claimed.getWindow()))
                            .reduce(span, Windows::enclose));
        }
    }

    /** Call it before a pass over the locks and grants of {@code resource}. */
    void endHoldsBeforePass(ResourceActor resource) {
        if (resource.deferredHoldCount == 0) {
            return;
        }
        Holdings holdings = resource.getHoldings();
        if (resource.hasLockRequests() || resource.hasPools()) {
            endHolds(resource);
        } else {
            List<Window> spans = holdings.getGrants().listUnsettled(holdings.getCapacity()).stream()
                    .map(grant -> holdings.getCapacity().getConflictSpan(grant.getWindow()))
                    .distinct()
                    .toList();
            spans.forEach(span -> endHolds(resource, span));
        }
    }

    /** Ends the holds that are due, oldest first, as far as {@code timerWork} and the block's inputs allow. */
    void endDueHolds(long nowMillis, long timerWork, EscrowPrefetcher prefetcher) {
        long remainingCount = Math.ceilDiv(timerWork, WORK_PER_HOLD) + inputCount;
        int prefetchedCount = 0;
        while (remainingCount > 0 && getNextDueMillis() <= nowMillis) {
            sortFirstHeight();
            Participation round = queue.getFirst();
            RoundPledges pledges = round.getPledges();
            while (remainingCount > 0 && pledges.hasDeferredHolds()) {
                if (--prefetchedCount <= 0) {
                    List<OwnPledge> next = listNextPledges();
                    prefetcher.prefetchHoldEnds(next);
                    prefetchedCount = next.size();
                }
                int previousCount = pledges.getDeferredHoldCount();
                endHold(round, pledges.getPledge(pledges.nextHoldIndex++));
                remainingCount -= previousCount - pledges.getDeferredHoldCount();
            }
        }
    }

    long getNextDueMillis() {
        while (!queue.isEmpty() && !queue.getFirst().getPledges().hasDeferredHolds()) {
            queue.removeFirst();
        }
        while (!queue.isEmpty() && !queue.getLast().getPledges().hasDeferredHolds()) {
            queue.removeLast();
        }
        return queue.isEmpty()
                ? TimerQueue.NEVER
                : Math.min(
                        queue.getFirst().getHoldsDeferredAtMillis() + MAX_DELAY_MILLIS,
                        queue.getLast().getHoldsDeferredAtMillis() + QUIET_MILLIS);
    }

    /** Passes the live pledges in {@code span} whose hold is deferred to {@code visitor}. Returns the number of visits. */
    static long visitDeferred(Holdings holdings, Window span, Consumer<OwnPledge> visitor) {
        long[] visitCount = {0};
        Consumer<OwnPledge> filter = pledge -> {
            visitCount[0]++;
            if (pledge.isHoldDeferred()) {
                visitor.accept(pledge);
            }
        };
        holdings.getReservations()
                .streamOverlapping(span)
                .flatMap(Reservation::streamPledges)
                .forEach(filter);
        holdings.getClaims()
                .streamOverlapping(span)
                .flatMap(claimed -> claimed.listLargestFirst().stream())
                .flatMap(SharedClaim::streamPledges)
                .forEach(filter);
        return visitCount[0];
    }

    private void endClaim(Participation round, ResourceActor resource) {
        SharedClaim claim = resource.getHoldings().getClaims().find(round.getPledges());
        if (claim != null) {
            claim.streamPledges().toList().forEach(pledge -> recordIfDeferred(round, resource, pledge));
        }
    }

    private void recordIfDeferred(Participation round, ResourceActor resource, OwnPledge pledge) {
        if (pledge.isHoldDeferred()) {
            resource.deferredHoldCount -= pledge.isLive() ? 1 : 0;
            round.getPledges().removeDeferredHold();
            recorder.recordHoldEnd(round, resource, pledge);
        }
    }

    /** Returns the pledges that {@link #endDueHolds} will probably visit next. */
    private List<OwnPledge> listNextPledges() {
        List<OwnPledge> next = new ArrayList<>(PREFETCHED_COUNT);
        Iterator<Participation> rounds = queue.iterator();
        for (int roundCount = 0; roundCount < PREFETCHED_COUNT && rounds.hasNext(); roundCount++) {
            RoundPledges pledges = rounds.next().getPledges();
            for (int index = pledges.nextHoldIndex;
                    pledges.hasDeferredHolds() && index < pledges.getOfferedCount();
                    index++) {
                if (next.size() == PREFETCHED_COUNT) {
                    return next;
                }
                next.add(pledges.getPledge(index));
            }
        }
        return next;
    }

    private void sortFirstHeight() {
        long height = queue.getFirst().getOutcomeHeight();
        if (height > sortedHeight) {
            sortedHeight = height;
            List<Participation> rounds = new ArrayList<>();
            while (!queue.isEmpty() && queue.getFirst().getOutcomeHeight() == height) {
                rounds.add(queue.removeFirst());
            }
            rounds.removeIf(round -> !round.getPledges().hasDeferredHolds());
            rounds.sort(QUEUE_ORDER);
            rounds.reversed().forEach(queue::addFirst);
        }
    }
}
