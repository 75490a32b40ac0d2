package dev.troth.core.escrow;

import static dev.troth.proto.LockState.LOCK_STATE_LOCKED;
import static dev.troth.proto.LockState.LOCK_STATE_RECALLED;
import static dev.troth.proto.LockState.LOCK_STATE_SUBSCRIBED;
import static dev.troth.proto.LockState.LOCK_STATE_TAKEN;
import static dev.troth.proto.LockState.LOCK_STATE_UNLOCKED;

import dev.troth.proto.LockChanged;
import dev.troth.proto.LockState;
import dev.troth.proto.Window;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a resource's lock queue, which decides every lock change that its state allows (wound-wait). A second
 * pass would decide nothing more.
 */
final class LockPass {
    private final Holdings holdings;
    private final LockQueue queue;
    private final BiConsumer<OwnPledge, LockChanged> recorder;
    /** For each window that has a blocked waiter, the round of the first one. Priority descends. */
    private final Map<Window, Participation> blocked = new LinkedHashMap<>();

    /** The part of each round's locks that is precommitted. */
    private final Map<Participation, Long> precommittedKwByRound = new HashMap<>();

    /** @param recorder must apply each event before it returns, because later decisions depend on it */
    LockPass(ResourceActor resource, BiConsumer<OwnPledge, LockChanged> recorder) {
        this.holdings = resource.getHoldings();
        this.queue = resource.getLockQueue();
        this.recorder = recorder;
    }

    void run(long nowMillis) {
        countPrecommittedAsReserved(1);
        for (OwnPledge waiter : List.copyOf(queue.waiters)) {
            if (waiter.getQueuedUntilMillis() <= nowMillis) {
                // Its round has parked, or its home is unreachable. Either way it must not block or take capacity.
                changeState(waiter, LOCK_STATE_SUBSCRIBED);
            } else if (!tryAnswer(waiter, LOCK_STATE_LOCKED)) {
                blocked.putIfAbsent(waiter.getWindow(), waiter.getRound());
            }
        }
        for (OwnPledge subscriber : List.copyOf(queue.subscribers)) {
            tryAnswer(subscriber, LOCK_STATE_UNLOCKED);
        }
        countPrecommittedAsReserved(-1);
        if (blocked.isEmpty()) {
            return;
        }
        for (OwnPledge holder : List.copyOf(queue.recallable)) {
            Participation rival = findBlockedRival(holder);
            if (rival != null && Participation.PRIORITY.compare(rival, holder.getRound()) < 0) {
                changeState(holder, LOCK_STATE_RECALLED);
            }
        }
    }

    /** A precommitted lock is as good as a commitment to the requests behind it, and is a lock for every other purpose. */
    private void countPrecommittedAsReserved(int sign) {
        for (OwnPledge holder : queue.precommitted) {
            long kw = sign * holder.getKw();
            holdings.getCapacity().add(holder.getWindow(), kw, -kw);
            precommittedKwByRound.merge(holder.getRound(), kw, Long::sum);
        }
    }

    private List<String> listTakerIds(Window span) {
        Stream<String> precommitting = queue.precommitted.stream()
                .filter(holder -> Windows.overlap(holder.getWindow(), span))
                .map(holder -> holder.getRound().getId());
        return holdings.listHolderIds(span, precommitting);
    }

    /** Moves a request to TAKEN or to {@code stateIfFree}. Returns false if it must keep waiting. */
    private boolean tryAnswer(OwnPledge request, LockState stateIfFree) {
        Capacity capacity = holdings.getCapacity();
        Window window = request.getWindow();
        long kw = request.getKw();
        long ownLockedKw = Objects.requireNonNull(holdings.findClaim(request.getRound())).lockedKw
                - precommittedKwByRound.getOrDefault(request.getRound(), 0L);
        if (kw + ownLockedKw > capacity.getUnreservedKw(window)) {
            List<String> takenBy = listTakerIds(capacity.getConflictSpan(window));
            recorder.accept(
                    request,
                    LockChanged.newBuilder()
                            .setState(LOCK_STATE_TAKEN)
                            .addAllTakenBy(takenBy)
                            .build());
            return true;
        }
        // A request that passed a blocked rival would be recalled for it, and then granted again, forever.
        if (findBlockedRival(request) != null || kw > capacity.getUnlockedKw(window)) {
            return false;
        }
        changeState(request, stateIfFree);
        return true;
    }

    /** Returns the blocked round of highest priority that competes with {@code pledge}. */
    private @Nullable Participation findBlockedRival(OwnPledge pledge) {
        Window span = holdings.getCapacity().getConflictSpan(pledge.getWindow());
        for (Participation round : blocked.values()) {
            if (Windows.overlap(round.getWindow(), span)) {
                return round;
            }
        }
        return null;
    }

    private void changeState(OwnPledge pledge, LockState state) {
        recorder.accept(pledge, LockChanged.newBuilder().setState(state).build());
    }
}
