package dev.troth.node.replica;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;

/** Times the stages that an input and its block pass, for an operator's metrics. Thread-safe. */
public final class StageTimer {
    /** journal/closing-trace.md defines each. */
    public enum Stage {
        SLICE_TRANSIT,
        WAIT,
        COMMIT,
        EXECUTE,
        CERTIFY
    }

    private static final long NONE = Long.MIN_VALUE;

    private record Progress(Stage stage, long startNanos) {}

    private final LongSupplier monotonicNanos;
    /** A block is here from its proposal or execution until its certificate, so the pipeline's limits bound it. */
    private final Map<Long, Progress> progressByHeight = new HashMap<>();

    private ObjLongConsumer<Stage> listener = (_, _) -> {};
    private long oldestInputNanos = NONE;

    StageTimer(LongSupplier monotonicNanos) {
        this.monotonicNanos = monotonicNanos;
    }

    /** {@code newListener} receives each duration in nanoseconds, on the pipeline's threads. It must not block. */
    public synchronized void setListener(ObjLongConsumer<Stage> newListener) {
        listener = newListener;
    }

    /** Clock offsets can make {@code transitNanos} negative, which counts as 0. */
    synchronized void onSliceReceived(long transitNanos) {
        listener.accept(Stage.SLICE_TRANSIT, Math.max(0, transitNanos));
    }

    synchronized void onInputQueued() {
        if (oldestInputNanos == NONE) {
            oldestInputNanos = monotonicNanos.getAsLong();
        }
    }

    /** Another leader's blocks may replace this replica's uncommitted proposals. */
    synchronized void onLeaderChanged() {
        oldestInputNanos = NONE;
        progressByHeight.values().removeIf(progress -> progress.stage() == Stage.COMMIT);
    }

    /** Call it before the block takes its inputs. */
    synchronized void onProposing(long height) {
        long nowNanos = monotonicNanos.getAsLong();
        if (oldestInputNanos != NONE) {
            listener.accept(Stage.WAIT, nowNanos - oldestInputNanos);
            oldestInputNanos = NONE;
        }
        progressByHeight.putIfAbsent(height, new Progress(Stage.COMMIT, nowNanos));
    }

    /** Ends the block's current stage, if it has one. */
    synchronized void startStage(long height, Stage stage) {
        endStage(height);
        progressByHeight.put(height, new Progress(stage, monotonicNanos.getAsLong()));
    }

    synchronized void endStage(long height) {
        Progress ended = progressByHeight.remove(height);
        if (ended != null) {
            listener.accept(ended.stage(), monotonicNanos.getAsLong() - ended.startNanos());
        }
    }
}
