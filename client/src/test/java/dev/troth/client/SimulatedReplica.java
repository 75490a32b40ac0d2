package dev.troth.client;

import com.google.protobuf.MessageLite;
import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ListBlocksRequest;
import dev.troth.proto.ListBlocksResponse;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.SubmitPledgeRequest;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A replica in simulated time. Each of its connections delivers requests in order, at 400 KB/s. */
final class SimulatedReplica {
    private static final long NANOS_PER_BYTE = 2_500;
    private static final int HANDSHAKE_ROUND_TRIP_COUNT = 2;

    final List<SubmitPledgeRequest> receivedPledges = new ArrayList<>();
    Duration roundTripTime = Duration.ofMillis(20);
    Duration pledgeDuration = Duration.ZERO;
    int remainingRefusalCount;
    int connectionCount;
    boolean ready = true;
    boolean paused;
    int probeCount;
    String revokedToken;
    /** A page of blocks arrives in this many parts, one a second. */
    int pagePartCount;
    /** Follows the parts of a page. With null, the response stalls. */
    Status pageStatus = Status.OK;

    private final Scheduler scheduler;

    SimulatedReplica(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    ManagedChannel createConnection() {
        connectionCount++;
        return new Connection();
    }

    private final class Connection extends ManagedChannel {
        private ConnectivityState state = ConnectivityState.IDLE;
        private long busyUntilNanos;

        Duration enqueueRequest(int byteCount) {
            getState(true);
            busyUntilNanos = Math.max(busyUntilNanos, scheduler.getNanos()) + byteCount * NANOS_PER_BYTE;
            return Duration.ofNanos(busyUntilNanos - scheduler.getNanos());
        }

        @Override
        public ConnectivityState getState(boolean requestConnection) {
            if (requestConnection && state == ConnectivityState.IDLE) {
                state = ConnectivityState.READY;
                busyUntilNanos = scheduler.getNanos() + HANDSHAKE_ROUND_TRIP_COUNT * roundTripTime.toNanos();
            }
            return state;
        }

        @Override
        public void enterIdle() {
            state = ConnectivityState.IDLE;
        }

        @Override
        public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
            return new UnaryCall<>(this, method, options);
        }

        @Override
        public String authority() {
            return "replica";
        }

        @Override
        public ManagedChannel shutdown() {
            state = ConnectivityState.SHUTDOWN;
            return this;
        }

        @Override
        public ManagedChannel shutdownNow() {
            return shutdown();
        }

        @Override
        public boolean isShutdown() {
            return state == ConnectivityState.SHUTDOWN;
        }

        @Override
        public boolean isTerminated() {
            return isShutdown();
        }

        @Override
        public boolean awaitTermination(long timeout, TimeUnit unit) {
            return isShutdown();
        }
    }

    private final class UnaryCall<Q, R> extends ClientCall<Q, R> {
        private final Connection connection;
        private final MethodDescriptor<Q, R> method;
        private final CallOptions options;
        private final Metadata trailers = new Metadata();
        private Listener<R> listener;
        private String authorization;
        private boolean closed;

        UnaryCall(Connection connection, MethodDescriptor<Q, R> method, CallOptions options) {
            this.options = options;
            this.connection = connection;
            this.method = method;
        }

        @Override
        public void start(Listener<R> responseListener, Metadata headers) {
            listener = responseListener;
            authorization = headers.get(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER));
        }

        @Override
        public void sendMessage(Q request) {
            scheduler.runLater(
                    () -> handleRequest(request),
                    connection.enqueueRequest(((MessageLite) request).getSerializedSize()));
        }

        private void handleRequest(Q request) {
            if (paused) {
                return;
            }
            if (authorization.equals("Bearer " + revokedToken)) {
                trailers.put(
                        CallErrors.ERROR_TRAILER,
                        ApiError.newBuilder()
                                .setCode(ErrorCode.ERROR_CODE_UNAUTHENTICATED)
                                .build());
                scheduler.runLater(() -> closeCall(Status.UNAUTHENTICATED), roundTripTime);
            } else if (request instanceof ListBlocksRequest) {
                sendPageParts(pagePartCount);
            } else if (!(request instanceof SubmitPledgeRequest pledge)) {
                probeCount++;
                sendResponse(ReplicaStatus.newBuilder().setReady(ready).build(), roundTripTime);
            } else if (remainingRefusalCount > 0) {
                remainingRefusalCount--;
                scheduler.runLater(() -> closeCall(Status.UNAVAILABLE), roundTripTime);
            } else {
                receivedPledges.add(pledge);
                sendResponse(FakeReplica.ACCEPTED, pledgeDuration.plus(roundTripTime));
            }
        }

        private void sendPageParts(int remainingCount) {
            if (remainingCount > 0) {
                var info = ClientStreamTracer.StreamInfo.newBuilder().build();
                options.getStreamTracerFactories()
                        .forEach(factory -> factory.newClientStreamTracer(info, new Metadata())
                                .inboundWireSize(1));
                scheduler.runLater(() -> sendPageParts(remainingCount - 1), Duration.ofSeconds(1));
            } else if (Status.OK.equals(pageStatus)) {
                sendResponse(
                        ListBlocksResponse.newBuilder().setCertifiedHeight(1).build(), Duration.ZERO);
            } else if (pageStatus != null) {
                closeCall(pageStatus);
            }
        }

        private void sendResponse(MessageLite response, Duration delay) {
            scheduler.runLater(
                    () -> {
                        if (!closed) {
                            listener.onMessage(
                                    method.parseResponse(response.toByteString().newInput()));
                        }
                        closeCall(Status.OK);
                    },
                    delay);
        }

        private void closeCall(Status status) {
            if (!closed) {
                closed = true;
                listener.onClose(status, trailers);
            }
        }

        @Override
        public void cancel(String message, Throwable cause) {
            scheduler.runLater(() -> closeCall(Status.CANCELLED), Duration.ZERO);
        }

        @Override
        public void request(int messageCount) {}

        @Override
        public void halfClose() {}
    }
}
