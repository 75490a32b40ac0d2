package dev.troth.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.AppenderBase;
import ch.qos.logback.core.spi.FilterReply;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.slf4j.LoggerFactory;

@Timeout(60)
class LogOutputTest {
    private final Logger logger = (Logger) LoggerFactory.getLogger(LogOutputTest.class);

    @Test
    void dropsAndCountsEventsWhileTheOutputIsBlocked() throws InterruptedException {
        BlockingQueue<String> lines = new LinkedBlockingQueue<>();
        var resumed = new CompletableFuture<Boolean>();
        var output = new AppenderBase<ILoggingEvent>() {
            @Override
            protected void append(ILoggingEvent event) {
                lines.add(event.getFormattedMessage());
                resumed.join();
            }
        };
        output.start();
        var appender = new NonBlockingAppender();
        appender.setContext(logger.getLoggerContext());
        appender.setQueueSize(3);
        appender.addAppender(output);
        appender.start();
        appender.doAppend(createEvent(Level.INFO, "blocked", 0));
        assertThat(lines.take()).isEqualTo("blocked");

        for (int index = 0; index < 100; index++) {
            appender.doAppend(createEvent(Level.INFO, "event-" + index, 0));
        }
        resumed.complete(true);

        assertThat(lines.take()).isEqualTo("event-0");
        appender.doAppend(createEvent(Level.INFO, "later", 0));
        assertThat(lines.take()).endsWith("dropped_event_count=99");
        assertThat(lines.take()).isEqualTo("later");
        appender.stop();
    }

    @Test
    void passesAnIdenticalWarningOnceAnInterval() {
        var filter = new RepeatedWarningFilter();
        long intervalMillis = RepeatedWarningFilter.INTERVAL_MILLIS;

        assertThat(filter.decide(createEvent(Level.WARN, "first", 0))).isEqualTo(FilterReply.NEUTRAL);
        assertThat(filter.decide(createEvent(Level.WARN, "second", 1))).isEqualTo(FilterReply.NEUTRAL);
        assertThat(filter.decide(createEvent(Level.INFO, "first", 2))).isEqualTo(FilterReply.NEUTRAL);
        assertThat(filter.decide(createEvent(Level.WARN, "first", intervalMillis - 1)))
                .isEqualTo(FilterReply.DENY);
        assertThat(filter.decide(createEvent(Level.WARN, "first", intervalMillis)))
                .isEqualTo(FilterReply.NEUTRAL);
    }

    private LoggingEvent createEvent(Level level, String text, long timeMillis) {
        var event = new LoggingEvent(Logger.FQCN, logger, level, "{}", null, new Object[] {text});
        event.setTimeStamp(timeMillis);
        return event;
    }
}
