package dev.troth.cli.common;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import org.slf4j.LoggerFactory;

/** Controls the log of a command that runs replicas in its own process. */
public final class Logging {
    private Logging() {}

    public static void disableLoggers() {
        var loggers = (LoggerContext) LoggerFactory.getILoggerFactory();
        loggers.getLoggerList().forEach(logger -> logger.setLevel(Level.OFF));
    }
}
