package dev.troth.node.deployment;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Consecutive free loopback ports for a temporary cluster. They lie below the ephemeral range, so that no outgoing
 * connection takes one while its replica is down.
 *
 * <p>A range lies inside one aligned block and holds the block's first port until it is closed. That keeps concurrent
 * runs apart even before their replicas have bound anything.
 */
public final class PortRange implements AutoCloseable {
    private static final int FIRST_PORT = 10_000;
    private static final int END_PORT = 20_000;
    private static final int BLOCK_SIZE = 100;
    private static final int MAX_ATTEMPT_COUNT = 200;

    private final ServerSocket guard;

    private PortRange(ServerSocket guard) {
        this.guard = guard;
    }

    /** A range longer than a block covers the next blocks' first ports, which its replicas then hold. */
    public static PortRange reserve(int portCount) {
        int blockCount = (END_PORT - FIRST_PORT - portCount) / BLOCK_SIZE;
        for (int attempt = 0; blockCount > 0 && attempt < MAX_ATTEMPT_COUNT; attempt++) {
            int guardPort =
                    FIRST_PORT + BLOCK_SIZE * ThreadLocalRandom.current().nextInt(blockCount);
            try {
                for (int port = guardPort + 1; port <= guardPort + portCount; port++) {
                    bind(port).close();
                }
                return new PortRange(bind(guardPort));
            } catch (IOException _) {
                // The block is in use. Try another.
            }
        }
        throw new DeploymentException(
                "found no %d consecutive free ports from %d to %d".formatted(portCount, FIRST_PORT, END_PORT));
    }

    private static ServerSocket bind(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }

    public int getBasePort() {
        return guard.getLocalPort() + 1;
    }

    @Override
    public void close() {
        try {
            guard.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
