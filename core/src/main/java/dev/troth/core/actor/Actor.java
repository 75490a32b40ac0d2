package dev.troth.core.actor;

import com.google.protobuf.MessageLite;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.proto.LogHead;
import java.util.List;
import java.util.function.Function;

/**
 * An entity whose state is the fold of its own numbered event log. Code that decides reads an actor and returns events;
 * only a subclass's {@code applyEvent} changes it.
 */
public abstract class Actor {
    private final String id;

    // Maintained by EventLog.
    long lastSequence;

    long lastHeight;

    // Maintained by ActorTable.
    boolean changed;
    long capturedHeight;
    /** The first checkpoint that captured this instance as retired. */
    long retiredHeight = Long.MAX_VALUE;

    // False only if the last checkpoint lacks the row.
    boolean mayHaveLiveRow;
    private boolean mayHaveRetiredRow;

    // Maintained by TimerQueue.
    long timerMillis = TimerQueue.NEVER;
    boolean isTimerSuspendable;

    protected Actor(String id, LogHead log) {
        this.id = id;
        this.lastSequence = log.getSequence();

        this.lastHeight = log.getHeight();
        // An actor that can retire logs an event before its first checkpoint.
        mayHaveLiveRow = lastSequence > 0;
        mayHaveRetiredRow = lastSequence > 0;
    }

    public final String getId() {
        return id;
    }

    /** Returns the height of the block that holds the actor's last event, or 0. */
    public final long getLastHeight() {
        return lastHeight;
    }

    protected final LogHead captureLogHead() {
        return LogHead.newBuilder()
                .setSequence(lastSequence)
                .setHeight(lastHeight)
                .build();
    }

    /** Returns whether the actor may leave memory once it is stored. An actor with a timer is never retired. */
    public boolean isRetired() {
        return false;
    }

    /** Drops the large immutable parts of the state from the heap. The store must have the actor's rows as retired. */
    protected void releaseStoredBytes() {}

    /** Returns the block time until which inputs will probably need this actor although it has retired, or 0. */
    protected long getExpectedUseEndMillis() {
        return 0;
    }

    /** Returns the estimated heap size of a retired actor that has a {@link #getExpectedUseEndMillis}. */
    protected long estimateRetiredBytes() {
        return 0;
    }

    /** Adds immutable captures of the rows that changed since the previous call. */
    public abstract void captureChanges(List<RowSource> sources);

    /**
     * Captures the main row of an actor that can retire. A restart loads only {@code liveTable}.
     *
     * @param isLazy whether {@code rowFactory} reads released bytes, so that the checkpoint must not retain its result
     */
    protected final RowSource captureRow(
            Function<LogHead, MessageLite> rowFactory, boolean isLazy, Table liveTable, Table retiredTable) {
        LogHead log = captureLogHead();
        boolean isNewLiveKey = !mayHaveLiveRow;
        mayHaveLiveRow = !isRetired();
        if (mayHaveLiveRow) {
            return output -> output.accept(
                    liveTable.createRow(() -> rowFactory.apply(log), isLazy, id).withNewKey(isNewLiveKey));
        }
        boolean isNewRetiredKey = !mayHaveRetiredRow;
        mayHaveRetiredRow = true;
        return output -> {
            output.accept(liveTable.encodeDeletion(id).withNewKey(isNewLiveKey));
            output.accept(retiredTable
                    .createRow(() -> rowFactory.apply(log), isLazy, id)
                    .withNewKey(isNewRetiredKey));
        };
    }
}
