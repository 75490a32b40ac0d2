package dev.troth.cli;

import java.util.concurrent.Semaphore;

/** A Java agent whose shutdown hook never ends, so that the JVM stays alive after its other hooks have run. */
public final class ExitBlockingAgent {
    private ExitBlockingAgent() {}

    public static void premain(String arguments) {
        Runtime.getRuntime().addShutdownHook(new Thread(new Semaphore(0)::acquireUninterruptibly));
    }
}
