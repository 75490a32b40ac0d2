package dev.troth.node.replica.request;

import com.google.protobuf.ByteString;
import dev.troth.core.view.CommandResult;
import dev.troth.node.history.CertifiedBlock;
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
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends this replica's commands to the leader, and finds their results in the certified blocks.
 *
 * <p>A batch is forwarded for one term, and the leader puts it only into a block of that term. Once a block of a later
 * term is certified without the batch having appeared, the batch can never execute, so forwarding it again cannot
 * duplicate it. A leader change therefore costs a client time, but no error.
 *
 * <p>{@link #submit} is thread-safe, and forwards on the caller's thread. Everything else runs on the publish executor,
 * which completes the results outside the lock.
 */
public final class CommandRouter {
    private static final Duration MIN_TIMEOUT = Duration.ofSeconds(3);
    /** Twice what a command needs: forwarding, a clock sample, the commit and the signatures. */
    private static final int TIMEOUT_ROUND_TRIP_COUNT = 8;

    private static final long MAX_PENDING_BYTES = 32 << 20;
    private static final long MAX_FORWARD_BYTES = 1 << 20;
    private static final long NOT_FORWARDED = -1;

    /** About 10,000 commands a second. */
    private static final long FULL_LOAD_BYTES_PER_SECOND = 1 << 20;

    /** A frame costs as much CPU as tens of commands, so under load they wait this long to share one. */
    private static final long FULL_LOAD_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();

    private final LongSupplier nanoClock;
    private final SerialExecutor executor;
    private final String replicaId;
    private final BiConsumer<String, ForwardedBatches> forwarder;
    private final long origin;
    private final AtomicLong nextRequestNumber = new AtomicLong();

    // Guarded by this.
    private final SequencedMap<Long, Request> requests = new LinkedHashMap<>();
    private final SequencedSet<Request> unforwardedRequests = new LinkedHashSet<>();
    private final LoadMeter meter;
    private long pendingBytes;
    private long nextForwardNanos;
    private boolean forwardScheduled;
    private long term;
    private long certifiedTerm;
    private @Nullable String leaderId;

    private static final class Request {
        final long number;
        final ByteString batch;
        final long startNanos;
        final CompletableFuture<List<CommandResult>> result;
        long forwardedTerm = NOT_FORWARDED;

        Request(long number, ByteString batch, long startNanos, CompletableFuture<List<CommandResult>> result) {
            this.number = number;
            this.batch = batch;
            this.startNanos = startNanos;
            this.result = result;
        }
    }

    /**
     * @param origin random, so that it tells this process's batches from all others
     * @param forwarder delivers batches to the replica with the given id, which may be this one
     */
    public CommandRouter(
            LongSupplier nanoClock,
            long origin,
            SerialExecutor executor,
            String replicaId,
            BiConsumer<String, ForwardedBatches> forwarder) {
        this.nanoClock = nanoClock;
        this.executor = executor;
        this.forwarder = forwarder;
        this.replicaId = replicaId;
        this.origin = origin;
        this.nextForwardNanos = nanoClock.getAsLong();
        this.meter = new LoadMeter(FULL_LOAD_BYTES_PER_SECOND, nextForwardNanos);
    }

    public void submit(Caller caller, List<Command> commands, CompletableFuture<List<CommandResult>> result) {
        long number = nextRequestNumber.getAndIncrement();
        ByteString batch = CommandBatch.newBuilder()
                .setOrigin(origin)
                .setRequestNumber(number)
                .setCaller(caller)
                .addAllCommands(commands)
                .build()
                .toByteString();
        if (!tryAddRequest(number, batch, result)) {
            result.completeExceptionally(ApiErrors.createException(
                    ErrorCode.ERROR_CODE_OVERLOADED,
                    "this replica has reached its limit of " + MAX_PENDING_BYTES + " bytes of commands in progress"));
        }
    }

    public synchronized void onLeaderChanged(long newTerm, @Nullable String newLeaderId) {
        term = newTerm;
        leaderId = newLeaderId;
        forwardRequests();
    }

    public void onCertified(CertifiedBlock certified) {
        Block block = certified.sealed().getBlock();
        for (int index = 0; index < block.getCommandBatchesCount(); index++) {
            CommandBatch batch = block.getCommandBatches(index);
            Request request = batch.getOrigin() == origin ? removeRequest(batch.getRequestNumber()) : null;
            if (request != null) {
                request.result.complete(certified.output().results().get(index));
            }
        }
        advanceCertifiedTerm(block.getLeaderTerm());
    }

    public void onRefused(RefusedBatches refused) {
        if (refused.getOrigin() == origin) {
            for (long number : refused.getRequestNumbersList()) {
                failRequest(number, ErrorCode.ERROR_CODE_OVERLOADED, "the leader's command queue is full");
            }
        }
    }

    public void expireRequests(Duration roundTrip) {
        Duration timeout = Collections.max(List.of(MIN_TIMEOUT, roundTrip.multipliedBy(TIMEOUT_ROUND_TRIP_COUNT)));
        for (Request expired; (expired = findExpiredRequest(timeout)) != null; ) {
            failRequest(
                    expired.number,
                    ErrorCode.ERROR_CODE_UNAVAILABLE,
                    "the command was not certified within " + timeout.toSeconds() + " s and may still take effect"
                            + (isLeaderKnown() ? "" : "; this replica knows of no leader"));
        }
    }

    private synchronized boolean tryAddRequest(
            long number, ByteString batch, CompletableFuture<List<CommandResult>> result) {
        if (pendingBytes >= MAX_PENDING_BYTES) {
            return false;
        }
        long nowNanos = nanoClock.getAsLong();
        Request request = new Request(number, batch, nowNanos, result);
        pendingBytes += batch.size();
        requests.put(number, request);
        unforwardedRequests.add(request);
        long delayNanos = nextForwardNanos - nowNanos;
        if (delayNanos <= 0 || replicaId.equals(leaderId)) {
            forwardRequests();
        } else if (!forwardScheduled) {
            forwardScheduled = true;
            executor.schedule(Duration.ofNanos(delayNanos), this::forwardAfterDelay);
        }
        return true;
    }

    private synchronized void advanceCertifiedTerm(long blockTerm) {
        if (blockTerm <= certifiedTerm) {
            return;
        }
        certifiedTerm = blockTerm;
        for (Request request : requests.values()) {
            if (request.forwardedTerm != NOT_FORWARDED && request.forwardedTerm < certifiedTerm) {
                request.forwardedTerm = NOT_FORWARDED;
                unforwardedRequests.add(request);
            }
        }
        forwardRequests();
    }

    private synchronized @Nullable Request findExpiredRequest(Duration timeout) {
        Request oldest = requests.isEmpty() ? null : requests.firstEntry().getValue();
        return oldest != null && nanoClock.getAsLong() - oldest.startNanos >= timeout.toNanos() ? oldest : null;
    }

    private synchronized boolean isLeaderKnown() {
        return leaderId != null;
    }

    private synchronized void forwardAfterDelay() {
        forwardScheduled = false;
        forwardRequests();
    }

    private void forwardRequests() {
        String leader = leaderId;
        if (leader == null || term < certifiedTerm) {
            return;
        }
        while (!unforwardedRequests.isEmpty()) {
            ForwardedBatches.Builder message =
                    ForwardedBatches.newBuilder().setTerm(term).setOrigin(origin);
            long byteCount = 0;
            while (!unforwardedRequests.isEmpty() && byteCount < MAX_FORWARD_BYTES) {
                Request request = unforwardedRequests.removeFirst();
                request.forwardedTerm = term;
                message.addRequestNumbers(request.number).addBatches(request.batch);
                byteCount += request.batch.size();
            }
            long nowNanos = nanoClock.getAsLong();
            nextForwardNanos = nowNanos + (long) (FULL_LOAD_INTERVAL_NANOS * meter.recordBatch(nowNanos, byteCount));
            forwarder.accept(leader, message.build());
        }
    }

    private void failRequest(long number, ErrorCode code, String message) {
        Request request = removeRequest(number);
        if (request != null) {
            request.result.completeExceptionally(ApiErrors.createException(code, message));
        }
    }

    private synchronized @Nullable Request removeRequest(long number) {
        Request request = requests.remove(number);
        if (request != null) {
            pendingBytes -= request.batch.size();
            unforwardedRequests.remove(request);
        }
        return request;
    }
}
