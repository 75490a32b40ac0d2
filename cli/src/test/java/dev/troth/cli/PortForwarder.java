package dev.troth.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Forwards the connections of one loopback port to another. Closing it ends them all. */
final class PortForwarder implements AutoCloseable {
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final ServerSocket server;

    PortForwarder(int listenPort, int targetPort) throws IOException {
        server = new ServerSocket(listenPort, 0, InetAddress.getLoopbackAddress());
        var _ = threads.submit(() -> {
            while (true) {
                Socket source = server.accept();
                var _ = threads.submit(() -> forwardConnection(source, targetPort));
            }
        });
    }

    private long forwardConnection(Socket source, int targetPort) throws IOException {
        try (source;
                var target = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
            var _ = threads.submit(() -> target.getInputStream().transferTo(source.getOutputStream()));
            return source.getInputStream().transferTo(target.getOutputStream());
        }
    }

    /** Interrupting a virtual thread closes the socket on which it blocks. */
    @Override
    public void close() throws IOException {
        threads.shutdownNow();
        threads.close();
        server.close();
    }
}
