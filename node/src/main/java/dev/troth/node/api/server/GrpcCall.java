package dev.troth.node.api.server;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.troth.node.api.Charge;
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
import io.vertx.grpc.common.GrpcStatus;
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
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One gRPC call. Apart from the {@link ResponseStream} methods, use it on its connection's event loop. */
final class GrpcCall<R> implements ResponseStream<R> {
    private static final String ERROR_TRAILER = "troth-error-bin";

    /** The message is sent twice, and clients refuse more than 8 KiB of trailers. */
    private static final int MAX_ERROR_MESSAGE_LENGTH = 1_500;

    private final TrothService service;
    private final GrpcServerRequest<Buffer, Buffer> request;
    private final GrpcServerResponse<Buffer, Buffer> response;
    private final Function<R, ByteBuffer> encoder;
    private final Context context = Vertx.currentContext();
    private final MeteredRequest input = MeteredRequest.getFromContext(context);
    private final ResponseQueue responses;
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
    private Consumer<R> writeListener = _ -> {};
    private @Nullable ToLongFunction<R> unchargedBytes;
    private UnaryOperator<ApiError> errorFilter = UnaryOperator.identity();
    private Consumer<ApiError> inputErrorHandler = this::endNow;
    private long deliveredBytes;
    private boolean inputEnded;
    private boolean headersSent;

    GrpcCall(TrothService service, GrpcServerRequest<Buffer, Buffer> request, Function<R, ByteBuffer> encoder) {
        this.service = service;
        this.request = request;
        this.encoder = encoder;
        this.response = request.response();
        this.responses = new ResponseQueue(service.getMemory(), input);
        input.setRefusalHandler(this::failInput);
        request.exceptionHandler(_ -> onConnectionFailure());
        response.exceptionHandler(_ -> onConnectionFailure());
        Futures.runFinally(responses.getClosed(), this::onConnectionFailure);
        request.invalidMessageHandler(
                _ -> failInput(InputErrors.create("malformed gRPC frame").getError()));
    }

    /** Passes this call to {@code handler}, unless its messages are in an unknown encoding. */
    void start(Consumer<GrpcCall<R>> handler) {
        String encoding = request.encoding();
        if (encoding == null || GrpcPayloads.ENCODINGS.contains(encoding)) {
            handler.accept(this);
        } else {
            response.trailers().set("grpc-accept-encoding", String.join(",", GrpcPayloads.ENCODINGS));
            endNow(
                    InputErrors.createMismatch("grpc-encoding", "one of " + GrpcPayloads.ENCODINGS, encoding)
                            .getError(),
                    GrpcStatus.UNIMPLEMENTED);
        }
    }

    /** No message is read before its sender is authenticated. {@code continuation} may throw {@link ApiException}. */
    void authenticate(Function<String, CompletableFuture<Caller>> authenticator, Consumer<Caller> continuation) {
        CompletableFuture<Caller> caller =
                Requests.authenticate(authenticator, request.connection(), request.headers());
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

    /**
     * Passes each request message to {@code onMessage}, which may throw {@link ApiException}. No message follows one that
     * fails, and {@code onEnd} runs only if every byte of the request was in a message.
     */
    void readStream(Consumer<byte[]> onMessage, Runnable onEnd) {
        request.messageHandler(message -> handleInput(() -> {
            int frameBytes = GrpcFrameChecker.PREFIX_BYTES + message.payload().length();
            deliveredBytes += frameBytes;
            input.getAccount().removeBytes(frameBytes);
            onMessage.accept(GrpcPayloads.decompress(message));
        }));
        request.endHandler(_ -> handleInput(() -> {
            if (deliveredBytes != input.getReceivedBytes()) {
                throw InputErrors.create("the request ends inside a gRPC message");
            }
            onEnd.run();
            inputEnded = true;
        }));
    }

    /** Passes the call's one request message to {@code onRequest}, once the client has finished sending. */
    <T extends Message> void readSingle(Parser<T> parser, Consumer<T> onRequest) {
        readSingleBytes(bytes -> onRequest.accept(GrpcPayloads.parseRequest(parser, bytes)));
    }

    /** As {@link #readSingle}, for a caller that parses the message itself. */
    void readSingleBytes(Consumer<byte[]> onMessage) {
        List<byte[]> messages = new ArrayList<>(1);
        readStream(
                bytes -> {
                    if (!messages.isEmpty()) {
                        throw InputErrors.create(request.methodName() + " takes one request message, but got more");
                    }
                    // The message stays in memory, unparsed, until the client ends the call.
                    input.getAccount().addBytes(bytes.length);
                    messages.add(bytes);
                },
                () -> {
                    if (messages.isEmpty()) {
                        throw InputErrors.create(request.methodName() + " takes one request message, but got none");
                    }
                    input.getAccount().clear();
                    onMessage.accept(messages.removeFirst());
                });
    }

    ResponseQueue getResponses() {
        return responses;
    }

    /** Ends the call with one message, or with the error. */
    void reply(CompletionStage<ResponseQueue.Reserved<R>> result) {
        Requests.continueOn(
                context,
                result,
                reserved -> {
                    if (closed.isDone()) {
                        reserved.release();
                    }
                    runGuarded(() -> {
                        writeNow(reserved.message(), reserved.charge());
                        endNow(null);
                    });
                },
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

    /** For messages that another charge covers in part. By default, each write is charged for its size. */
    void setUnchargedBytes(ToLongFunction<R> function) {
        unchargedBytes = function;
    }

    /** {@code filter} is applied to the error that ends the call. */
    void setErrorFilter(UnaryOperator<ApiError> filter) {
        errorFilter = filter;
    }

    /** {@code handler} must end the call, but may first write more messages. By default, the call ends at once. */
    void setInputErrorHandler(Consumer<ApiError> handler) {
        inputErrorHandler = handler;
    }

    @Override
    public CompletionStage<?> write(R message) {
        return Requests.writeOn(context, closed, () -> writeNow(message, null));
    }

    @Override
    public void end(@Nullable ApiError error) {
        context.runOnContext(_ -> endNow(error));
    }

    @Override
    public CompletionStage<?> getClosed() {
        return closed;
    }

    private Future<Void> writeNow(R message, @Nullable Charge reservation) {
        addHeaders();
        ByteBuffer bytes = encoder.apply(message);
        long chargedBytes = unchargedBytes == null ? bytes.remaining() : unchargedBytes.applyAsLong(message);
        return responses
                .write(chargedBytes, reservation, () -> response.write(Requests.wrapBytes(bytes)))
                .onSuccess(_ -> writeListener.accept(message));
    }

    private void endNow(@Nullable ApiError error) {
        endNow(
                error,
                error == null ? GrpcStatus.OK : ErrorStatus.of(error.getCode()).grpc());
    }

    private void endNow(@Nullable ApiError error, GrpcStatus status) {
        if (!closed.complete(true)) {
            return;
        }
        addHeaders();
        input.discardInput();
        if (error == null) {
            response.end().onComplete(_ -> input.releaseInput());
            return;
        }
        ApiError filtered = errorFilter.apply(error);
        String message = filtered.getMessage();
        ApiError shortened = filtered.toBuilder()
                .setMessage(message.substring(0, Math.min(message.length(), MAX_ERROR_MESSAGE_LENGTH)))
                .build();
        response.status(status).statusMessage(shortened.getMessage());
        response.trailers()
                .set(ERROR_TRAILER, Base64.getEncoder().withoutPadding().encodeToString(shortened.toByteArray()));
        responses.write(3L * shortened.getSerializedSize(), null, response::end).onComplete(_ -> input.releaseInput());
    }

    private void handleInput(Runnable action) {
        try {
            if (!inputEnded && !closed.isDone()) {
                action.run();
            }
        } catch (RuntimeException e) {
            failInput(Futures.toApiError(e));
        }
    }

    private void failInput(ApiError error) {
        if (!inputEnded) {
            inputEnded = true;
            input.discardInput();
            inputErrorHandler.accept(error);
        }
    }

    private void onConnectionFailure() {
        closed.complete(true);
        input.discardInput();
        input.getAccount().clear();
    }

    private void continueAs(Caller caller, Consumer<Caller> continuation) {
        runGuarded(() -> {
            responses.setCaller(caller);
            input.getAccount().setCaller(caller);
            continuation.accept(caller);
        });
    }

    boolean hasRequestHeader(String name) {
        return request.headers().contains(name);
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
