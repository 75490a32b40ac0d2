package dev.troth.node.api.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Context;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class FeedWriterTest {
    @Test
    void readsASocketBetweenQueuedWrites() throws IOException {
        Vertx vertx = Vertx.vertx();
        var writeCount = new AtomicInteger();
        var accepted = new CompletableFuture<Context>();
        var writeCountAtRead = new CompletableFuture<Integer>();
        var firstWriteStarted = new CompletableFuture<Boolean>();
        var requestSent = new CompletableFuture<Boolean>();
        int port = vertx.createNetServer()
                .connectHandler(socket -> {
                    socket.handler(_ -> writeCountAtRead.complete(writeCount.get()));
                    accepted.complete(vertx.getOrCreateContext());
                })
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
        try (var client = new Socket(InetAddress.getLoopbackAddress(), port)) {
            FeedWriter.runWrite(accepted.join(), () -> {
                firstWriteStarted.complete(true);
                requestSent.join();
            });
            firstWriteStarted.join();
            for (int index = 0; index < 200_000; index++) {
                FeedWriter.runWrite(accepted.join(), writeCount::incrementAndGet);
            }
            client.getOutputStream().write(1);
            requestSent.complete(true);

            assertThat(writeCountAtRead.join()).isLessThan(200_000);
        } finally {
            vertx.close().await();
        }
    }
}
