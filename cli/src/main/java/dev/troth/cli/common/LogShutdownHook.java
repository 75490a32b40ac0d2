package dev.troth.cli.common;

import ch.qos.logback.core.hook.ShutdownHookBase;
import dev.troth.node.Node;

/** Flushes and ends the log at exit, after the events of a replica's leadership transfer. */
public final class LogShutdownHook extends ShutdownHookBase {
    @Override
    public void run() {
        Node.waitForDrain();
        stop();
    }
}
