package dev.troth.cli.common;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import dev.troth.node.process.ProcessEnvironment;
import java.util.List;
import org.slf4j.Marker;

/**
 * Writes the log on its own thread. While the reader of the output stalls and the queue is full, it drops events, and later
 * logs their count. An event with {@link ProcessEnvironment#LAST_EVENT} ends the log, and waits up to {@code maxFlushTime} for its output.
 */
public final class NonBlockingAppender extends AsyncAppender {
    /** For the count of dropped events, and for the last event. */
    private static final int RESERVED_CAPACITY = 2;

    // Guarded by this.
    private long droppedCount;
    private boolean ended;

    public NonBlockingAppender() {
        setNeverBlock(true);
        setDiscardingThreshold(0);
    }

    @Override
    protected void append(ILoggingEvent event) {
        List<Marker> markers = event.getMarkerList();
        boolean isLast = markers != null && markers.contains(ProcessEnvironment.LAST_EVENT);
        enqueueEvent(event, isLast);
        if (isLast) {
            stop();
        }
    }

    private synchronized void enqueueEvent(ILoggingEvent event, boolean isLast) {
        if (ended || (!isLast && getRemainingCapacity() <= RESERVED_CAPACITY)) {
            droppedCount++;
            return;
        }
        if (droppedCount > 0 && getRemainingCapacity() >= RESERVED_CAPACITY) {
            super.append(new LoggingEvent(
                    getClass().getName(),
                    ((LoggerContext) getContext()).getLogger(getClass()),
                    Level.WARN,
                    "The reader of the log output was too slow: dropped_event_count=" + droppedCount,
                    null,
                    null));
            droppedCount = 0;
        }
        super.append(event);
        ended = isLast;
    }
}
