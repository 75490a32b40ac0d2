package dev.troth.cli.common;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.IThrowableProxy;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Passes identical warnings and errors once a minute. Logback's own filter compares only the format, and never forgets one. */
public final class RepeatedWarningFilter extends Filter<ILoggingEvent> {
    static final long INTERVAL_MILLIS = 60_000;

    private static final int MAX_TEXT_COUNT = 1_024;

    private final SequencedMap<String, Long> loggedMillisByText = new LinkedHashMap<>();

    @Override
    public synchronized FilterReply decide(ILoggingEvent event) {
        if (!event.getLevel().isGreaterOrEqual(Level.WARN)) {
            return FilterReply.NEUTRAL;
        }
        IThrowableProxy cause = event.getThrowableProxy();
        String text = event.getFormattedMessage() + (cause == null ? "" : cause.getClassName() + cause.getMessage());
        Long loggedMillis = loggedMillisByText.get(text);
        // The wall clock can step backward.
        if (loggedMillis != null && Math.abs(event.getTimeStamp() - loggedMillis) < INTERVAL_MILLIS) {
            return FilterReply.DENY;
        }
        loggedMillisByText.putLast(text, event.getTimeStamp());
        if (loggedMillisByText.size() > MAX_TEXT_COUNT) {
            loggedMillisByText.pollFirstEntry();
        }
        return FilterReply.NEUTRAL;
    }
}
