package dev.troth.node.replica;

import com.google.protobuf.ByteString;
import dev.troth.core.view.CommandResult;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.Block;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.CommandBatch;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ForwardedBatches;
import dev.troth.proto.RefusedBatches;
import dev.troth.protocol.ApiErrors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends this replica's commands to the leader, and finds their results in the certified blocks.
 *
 * <p>A batch is forwarded for one term, and the leader puts it only into a block of that term. Once a block of a later
 * term is certified without the batch having appeared, the batch can never execute, so forwarding it again cannot
 * duplicate it. A leader change therefore costs a client time, but no error.
 *
 * <p>{@link #submit} is thread-safe; everything else runs on the publish executor.
 */
final class CommandRouter {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final long MAX_PENDING_BYTES = 32 << 20;
    private static final long MAX_FORWARD_BYTES = 1 << 20;
    private static final long NOT_FORWARDED = -1;

    private final Environment environment;
    private final SerialExecutor executor;
    private final BiConsumer<String, ForwardedBatches> forwarder;
    private final long origin;
    private final AtomicLong nextRequestNumber = new AtomicLong();
    private final AtomicLong pendingBytes = new AtomicLong();
    private final SequencedMap<Long, Request> requests = new LinkedHashMap<>();
    private final List<Request> unforwardedRequests = new ArrayList<>();
    private boolean forwardScheduled;
    private long term;
    private long certifiedTerm;
    private @Nullable String leaderId;

    private static final class Request {
        final long number;
        final ByteString batch;
        final long deadlineNanos;
        final CompletableFuture<List<CommandResult>> result = new CompletableFuture<>();
        long forwardedTerm = NOT_FORWARDED;

        Request(long number, ByteString batch, long deadlineNanos) {
            this.number = number;
            this.batch = batch;
            this.deadlineNanos = deadlineNanos;
        }
    }

    /** {@code forwarder} delivers batches to the replica with the given id, which may be this one. */
    CommandRouter(Environment environment, SerialExecutor executor, BiConsumer<String, ForwardedBatches> forwarder) {
        this.environment = environment;
        this.executor = executor;
        this.forwarder = forwarder;
        this.origin = environment.getRandom().nextLong();
    }

    CompletableFuture<List<CommandResult>> submit(Caller caller, List<Command> commands) {
        if (pendingBytes.get() >= MAX_PENDING_BYTES) {
            return CompletableFuture.failedFuture(ApiErrors.createException(
                    ErrorCode.ERROR_CODE_OVERLOADED,
                    "this replica has reached its limit of " + MAX_PENDING_BYTES + " bytes of commands in progress"));
        }
        long number = nextRequestNumber.getAndIncrement();
        ByteString batch = CommandBatch.newBuilder()
                .setOrigin(origin)
                .setRequestNumber(number)
                .setCaller(caller)
                .addAllCommands(commands)
                .build()
                .toByteString();
        Request request = new Request(number, batch, environment.getMonotonicNanos() + TIMEOUT.toNanos());
        pendingBytes.addAndGet(batch.size());
        executor.execute(() -> {
            requests.put(number, request);
            scheduleForward(request);
        });
        return request.result;
    }

    void onLeaderChanged(long newTerm, @Nullable String newLeaderId) {
        term = newTerm;
        leaderId = newLeaderId;
        forwardRequests();
    }

    void onCertified(CertifiedBlock certified) {
        Block block = certified.sealed().getBlock();
        for (int index = 0; index < block.getCommandBatchesCount(); index++) {
            CommandBatch batch = block.getCommandBatches(index);
            Request request = batch.getOrigin() == origin ? removeRequest(batch.getRequestNumber()) : null;
            if (request != null) {
                request.result.complete(certified.output().results().get(index));
            }
        }
        if (block.getLeaderTerm() > certifiedTerm) {
            certifiedTerm = block.getLeaderTerm();
            for (Request request : requests.values()) {
                if (request.forwardedTerm != NOT_FORWARDED && request.forwardedTerm < certifiedTerm) {
                    request.forwardedTerm = NOT_FORWARDED;
                    scheduleForward(request);
                }
            }
        }
    }

    void onRefused(RefusedBatches refused) {
        if (refused.getOrigin() == origin) {
            for (long number : refused.getRequestNumbersList()) {
                failRequest(number, ErrorCode.ERROR_CODE_OVERLOADED, "the leader's command queue is full");
            }
        }
    }

    void expireRequests() {
        long nowNanos = environment.getMonotonicNanos();
        for (Map.Entry<Long, Request> oldest = requests.firstEntry();
                oldest != null && nowNanos - oldest.getValue().deadlineNanos >= 0;
                oldest = requests.firstEntry()) {
            failRequest(
                    oldest.getKey(),
                    ErrorCode.ERROR_CODE_UNAVAILABLE,
                    "the command was not certified within " + TIMEOUT.toSeconds() + " s and may still take effect"
                            + (leaderId == null ? "; this replica knows of no leader" : ""));
        }
        unforwardedRequests.removeIf(request -> request.result.isDone());
    }

    /** Defers the forward behind the tasks that are already queued, so that concurrent requests share one message. */
    private void scheduleForward(Request request) {
        unforwardedRequests.add(request);
        if (!forwardScheduled) {
            forwardScheduled = true;
            executor.execute(() -> {
                forwardScheduled = false;
                forwardRequests();
            });
        }
    }

    private void forwardRequests() {
        String leader = leaderId;
        if (leader == null || term < certifiedTerm) {
            return;
        }
        int index = 0;
        while (index < unforwardedRequests.size()) {
            ForwardedBatches.Builder message =
                    ForwardedBatches.newBuilder().setTerm(term).setOrigin(origin);
            for (long bytes = 0; index < unforwardedRequests.size() && bytes < MAX_FORWARD_BYTES; index++) {
                Request request = unforwardedRequests.get(index);
                request.forwardedTerm = term;
                message.addRequestNumbers(request.number).addBatches(request.batch);
                bytes += request.batch.size();
            }
            forwarder.accept(leader, message.build());
        }
        unforwardedRequests.clear();
    }

    private void failRequest(long number, ErrorCode code, String message) {
        Request request = removeRequest(number);
        if (request != null) {
            request.result.completeExceptionally(ApiErrors.createException(code, message));
        }
    }

    private @Nullable Request removeRequest(long number) {
        Request request = requests.remove(number);
        if (request != null) {
            pendingBytes.addAndGet(-request.batch.size());
        }
        return request;
    }
}
