package dev.troth.node.api.server;

import com.google.protobuf.Message;
import dev.troth.node.api.ApiMemory;
import dev.troth.node.api.Charge;
import dev.troth.node.api.RequestCosts;
import dev.troth.node.tls.SocketLimiter;
import dev.troth.proto.Caller;
import dev.troth.protocol.ApiException;
import io.netty.channel.Channel;
import io.vertx.core.Future;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.impl.ConnectionBase;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one call that have not left the process. The transport queues them without limit, so each is charged to
 * the caller until it is written or fails. Apart from {@link #reserve}, use it on the connection's event loop.
 */
final class ResponseQueue {
    /** A larger message is charged as soon as it exists, and a caller at its share gets OVERLOADED instead. */
    private static final int MAX_SMALL_MESSAGE_BYTES = 8 << 10;

    /** Headers, frames and promises. */
    private static final int WRITE_COST = 1 << 10;

    /** A write of at least this size has a timeout, and each further multiple adds a second to it. */
    private static final int MIN_TIMED_WRITE_BYTES = 64 << 10;

    private static final Duration BASE_WRITE_TIMEOUT = Duration.ofSeconds(60);

    /** A response, with its charge if it is large. */
    record Reserved<T>(T message, @Nullable Charge charge) {
        void release() {
            if (charge != null) {
                charge.release();
            }
        }
    }

    private final ApiMemory memory;
    private final HttpServerRequest request;
    private final LongFunction<Duration> writeTimeout;
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
    private volatile @Nullable String tokenName;

    ResponseQueue(ApiMemory memory, HttpServerRequest request) {
        this(memory, request, bytes -> BASE_WRITE_TIMEOUT.plusSeconds(bytes / MIN_TIMED_WRITE_BYTES));
    }

    ResponseQueue(ApiMemory memory, HttpServerRequest request, LongFunction<Duration> writeTimeout) {
        this.memory = memory;
        this.request = request;
        this.writeTimeout = writeTimeout;
        if (request.response().closed() || request.response().ended()) {
            closed.complete(true);
        } else {
            request.response().closeHandler(_ -> closed.complete(true));
        }
    }

    void setCaller(Caller caller) {
        tokenName = caller.getTokenName();
    }

    /** Returns a future that completes if the client resets the call or closes the connection. */
    CompletableFuture<Boolean> getClosed() {
        return closed;
    }

    /** Call it on the thread that built {@code message}. Throws {@link ApiException} with OVERLOADED. */
    <T extends Message> Reserved<T> reserve(T message) {

        return new Reserved<>(
                message,
                message.getSerializedSize() <= MAX_SMALL_MESSAGE_BYTES
                        ? null
                        : memory.chargeLargeResponse(getAccountName(), RequestCosts.estimateResponse(message)));
    }

    /**
     * Runs {@code write}, which queues {@code byteCount} bytes. Without {@code reservation} it is charged as a small
     * response. A caller at its share of those could not be sent a refusal either, so its connection is closed.
     */
    Future<Void> write(long byteCount, @Nullable Charge reservation, Supplier<Future<Void>> write) {
        Charge charge;
        try {
            charge = reservation != null
                    ? reservation
                    : memory.chargeSmallResponse(getAccountName(), WRITE_COST + byteCount);
        } catch (ApiException refusal) {
            closeConnection();
            return Future.failedFuture(refusal);
        }
        charge.reduceTo(WRITE_COST + byteCount);
        Future<Void> written;
        try {
            written = write.get();
        } catch (RuntimeException e) {
            charge.release();
            throw e;
        }
        if (byteCount >= MIN_TIMED_WRITE_BYTES) {
            var timeout = new WriteTimeout(
                    getChannel(),
                    () -> StreamWindowMonitor.watchStream(getChannel(), Math.toIntExact(request.streamId())),
                    writeTimeout.apply(byteCount));
            written.onComplete(_ -> timeout.cancel());
        }
        return written.onComplete(_ -> charge.release());
    }

    /** A caller without a token is charged by its address, so that it cannot starve another host's health checks. */
    private String getAccountName() {
        String name = tokenName;
        return name != null ? name : "host " + request.remoteAddress().hostAddress();
    }

    private void closeConnection() {
        SocketLimiter.closeSocket(getChannel());
    }

    private Channel getChannel() {
        return ((ConnectionBase) request.connection()).channel();
    }
}
