package dev.troth.core.owner.effect;

import dev.troth.core.actor.BystanderSummaries;
import dev.troth.core.actor.ScannedOutcome;
import dev.troth.core.actor.TimerQueue;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/**
 * The summaries of rounds without a pledge of this organization that arrived in a burst. They cause no effect, so they wait
 * until the federation has issued its effects. A checkpoint's block applies them all, so they need no stored state.
 */
public final class PostponedSummaries {
    private static final long DELAY_MILLIS = 1_000;
    /** Applying a summary costs about this many units of timer work. */
    private static final long WORK_PER_SUMMARY = 4;

    private static final class Burst {
        final BystanderSummaries summaries;
        final long height;
        final long dueMillis;
        int appliedCount;

        Burst(BystanderSummaries summaries, long height, long dueMillis) {
            this.summaries = summaries;
            this.height = height;
            this.dueMillis = dueMillis;
        }
    }

    private final int maxImmediateCount;
    private final Deque<Burst> bursts = new ArrayDeque<>();
    private final Map<String, Integer> burstCountByHome = new HashMap<>();
    private long summaryCount;

    /** @param maxImmediateCount of the consecutive summaries that are no burst */
    public PostponedSummaries(int maxImmediateCount) {
        this.maxImmediateCount = maxImmediateCount;
    }

    /** In each method, {@code applier} gets a summary, and the height of the block that delivered it. */
    public void addSummaries(
            BystanderSummaries summaries, long height, long nowMillis, ObjLongConsumer<ScannedOutcome> applier) {
        summaryCount += summaries.indexes().size();
        if (summaries.indexes().size() > maxImmediateCount) {
            addBurst(new Burst(summaries, height, nowMillis + DELAY_MILLIS));
        } else if (burstCountByHome.containsKey(summaries.sender())) {
            // It keeps the home's order. With a later time, a steady load would keep the queue from emptying.
            addBurst(new Burst(summaries, height, bursts.getLast().dueMillis));
        } else {
            applyBurst(new Burst(summaries, height, nowMillis), Long.MAX_VALUE, applier);
        }
    }

    public boolean isEmpty() {
        return bursts.isEmpty();
    }

    public long getCount() {
        return summaryCount;
    }

    public long getNextDueMillis() {
        return bursts.isEmpty() ? TimerQueue.NEVER : bursts.getFirst().dueMillis;
    }

    /** Applies the oldest summaries that are due at {@code nowMillis}, as far as {@code timerWork} allows. */
    public void applyDue(long nowMillis, long timerWork, ObjLongConsumer<ScannedOutcome> applier) {
        long remainingCount = Math.ceilDiv(timerWork, WORK_PER_SUMMARY);
        while (remainingCount > 0 && !bursts.isEmpty() && getNextDueMillis() <= nowMillis) {
            Burst burst = bursts.getFirst();
            remainingCount -= applyBurst(burst, remainingCount, applier);
            if (burst.appliedCount == burst.summaries.indexes().size()) {
                bursts.removeFirst();
                burstCountByHome.computeIfPresent(
                        burst.summaries.sender(), (_, count) -> count == 1 ? null : count - 1);
            }
        }
    }

    public void applyAll(ObjLongConsumer<ScannedOutcome> applier) {
        applyDue(Long.MAX_VALUE, Long.MAX_VALUE, applier);
    }

    public void applyAllOfHome(String homeId, ObjLongConsumer<ScannedOutcome> applier) {
        if (burstCountByHome.remove(homeId) == null) {
            return;
        }
        List<Burst> ofHome = bursts.stream()
                .filter(burst -> burst.summaries.sender().equals(homeId))
                .toList();
        bursts.removeIf(burst -> burst.summaries.sender().equals(homeId));
        ofHome.forEach(burst -> applyBurst(burst, Long.MAX_VALUE, applier));
    }

    private void addBurst(Burst burst) {
        bursts.addLast(burst);
        burstCountByHome.merge(burst.summaries.sender(), 1, Integer::sum);
    }

    /** Returns the number of summaries that it applied. */
    private int applyBurst(Burst burst, long maxCount, ObjLongConsumer<ScannedOutcome> applier) {
        BystanderSummaries summaries = burst.summaries;
        ClosureScanner scanner = new ClosureScanner(summaries.sender());
        int count = (int) Math.min(maxCount, summaries.indexes().size() - burst.appliedCount);
        summaryCount -= count;
        for (int remaining = count; remaining > 0; remaining--) {
            int index = summaries.indexes().getInt(burst.appliedCount++);
            scanner.scanMessage(summaries.messages(), index);
            applier.accept(
                    new ScannedOutcome(
                            summaries.sender(),
                            summaries.firstSequence() + index,
                            scanner.getRoundId(),
                            scanner.getSummary(),
                            null),
                    burst.height);
        }
        return count;
    }
}
