package dev.troth.node.api.server;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.troth.node.api.Futures;
import dev.troth.node.api.ResponseStream;
import dev.troth.node.api.TrothService;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.InputErrors;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.grpc.common.MessageSizeOverflowException;
import io.vertx.grpc.server.GrpcServerRequest;
import io.vertx.grpc.server.GrpcServerResponse;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One gRPC call. Apart from the {@link ResponseStream} methods, use it on its connection's event loop. */
final class GrpcCall<R> implements ResponseStream<R> {
    private static final String ERROR_TRAILER = "troth-error-bin";

    /** The message is sent twice, and clients refuse more than 8 KiB of trailers. */
    private static final int MAX_ERROR_MESSAGE_LENGTH = 1_500;

    /** The compression flag and the length that precede each message. */
    private static final int MESSAGE_PREFIX_BYTES = 5;

    private final TrothService service;
    private final GrpcServerRequest<Buffer, Buffer> request;
    private final GrpcServerResponse<Buffer, Buffer> response;
    private final Function<R, ByteBuffer> encoder;
    private final Context context = Vertx.currentContext();
    private final MeteredRequest input = MeteredRequest.getFromContext(context);
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
    private Consumer<R> writeListener = _ -> {};
    private boolean headersSent;

    GrpcCall(TrothService service, GrpcServerRequest<Buffer, Buffer> request, Function<R, ByteBuffer> encoder) {
        this.service = service;
        this.request = request;
        this.encoder = encoder;
        this.response = request.response();
        input.setRefusalHandler(this::endNow);
        request.exceptionHandler(_ -> onConnectionFailure());
        response.exceptionHandler(_ -> onConnectionFailure());
        request.invalidMessageHandler(cause -> endNow(
                cause instanceof MessageSizeOverflowException
                        ? Requests.createTooLargeError()
                        : InputErrors.create("malformed gRPC frame").getError()));
    }

    /** No message is read before its sender is authenticated. {@code continuation} may throw {@link ApiException}. */
    void authenticate(Consumer<Caller> continuation) {
        CompletableFuture<Caller> caller = Requests.authenticate(service, request.headers());
        if (caller.state() == CompletableFuture.State.SUCCESS) {
            continueAs(caller.resultNow(), continuation);
            return;
        }
        request.pause();
        Requests.continueOn(
                context,
                caller,
                authenticated -> {
                    continueAs(authenticated, continuation);
                    request.resume();
                },
                this::endNow);
    }

    /** Passes each request message to {@code onMessage}, which may throw {@link ApiException}. */
    <T> void readStream(Parser<T> parser, Consumer<T> onMessage, Runnable onEnd) {
        request.handler(buffer -> runGuarded(() -> {
            input.getAccount().removeBytes(MESSAGE_PREFIX_BYTES + buffer.length());
            try {
                onMessage.accept(parser.parseFrom(buffer.getBytes()));
            } catch (InvalidProtocolBufferException e) {
                throw InputErrors.create("malformed protobuf request: " + e.getMessage());
            }
        }));
        request.endHandler(_ -> runGuarded(onEnd));
    }

    /** Passes the call's one request message to {@code onRequest}, once the client has finished sending. */
    <T extends Message> void readSingle(Parser<T> parser, Consumer<T> onRequest) {
        List<T> messages = new ArrayList<>(1);
        readStream(
                parser,
                message -> {
                    if (!messages.isEmpty()) {
                        throw InputErrors.create(request.methodName() + " takes one request message, but got more");
                    }
                    // The message stays in memory until the client ends the call.
                    input.getAccount().addBytes(message.getSerializedSize());
                    messages.add(message);
                },
                () -> {
                    if (messages.isEmpty()) {
                        throw InputErrors.create(request.methodName() + " takes one request message, but got none");
                    }
                    input.getAccount().clear();
                    onRequest.accept(messages.getFirst());
                });
    }

    /** Ends the call with one message, or with the error. */
    void reply(CompletionStage<? extends R> result) {
        Requests.continueOn(
                context,
                result,
                message -> runGuarded(() -> {
                    writeNow(message);
                    endNow(null);
                }),
                this::endNow);
    }

    void setReading(boolean reading) {
        if (reading) {
            request.resume();
        } else {
            request.pause();
        }
    }

    /** {@code listener} is called with each message that has left this process. */
    void setWriteListener(Consumer<R> listener) {
        writeListener = listener;
    }

    @Override
    public CompletionStage<?> write(R message) {
        return Requests.writeOn(context, closed, () -> writeNow(message));
    }

    @Override
    public void end(@Nullable ApiError error) {
        context.runOnContext(_ -> endNow(error));
    }

    @Override
    public CompletionStage<?> getClosed() {
        return closed;
    }

    private Future<Void> writeNow(R message) {
        addHeaders();
        return response.write(Requests.wrapBytes(encoder.apply(message))).onSuccess(_ -> writeListener.accept(message));
    }

    private void endNow(@Nullable ApiError error) {
        if (!closed.complete(true)) {
            return;
        }
        addHeaders();
        if (error != null) {
            String message = error.getMessage();
            ApiError shortened = error.toBuilder()
                    .setMessage(message.substring(0, Math.min(message.length(), MAX_ERROR_MESSAGE_LENGTH)))
                    .build();
            response.status(ErrorStatus.of(error.getCode()).grpc()).statusMessage(shortened.getMessage());
            response.trailers()
                    .set(ERROR_TRAILER, Base64.getEncoder().withoutPadding().encodeToString(shortened.toByteArray()));
        }
        input.discardInput();
        response.end().onComplete(_ -> input.releaseInput());
    }

    private void onConnectionFailure() {
        closed.complete(true);
        input.discardInput();
        input.getAccount().clear();
    }

    private void continueAs(Caller caller, Consumer<Caller> continuation) {
        runGuarded(() -> {
            input.getAccount().setCaller(caller);
            continuation.accept(caller);
        });
    }

    private void addHeaders() {
        if (!headersSent) {
            headersSent = true;
            Requests.addBlockTime(service, response.headers());
        }
    }

    private void runGuarded(Runnable action) {
        try {
            if (!closed.isDone()) {
                action.run();
            }
        } catch (RuntimeException e) {
            endNow(Futures.toApiError(e));
        }
    }
}
