package dev.troth.client;

import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.PledgeBatch;
import dev.troth.proto.PledgeResult;
import dev.troth.proto.PledgeResultBatch;
import dev.troth.proto.Receipt;
import dev.troth.proto.TrothGrpc;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One streaming call of a {@link PledgeStream}, with the pledges that it has not answered. The stream's thread owns it. */
final class PledgeSession implements ReplicaChannel.Listener<PledgeResultBatch> {
    static final int MAX_BATCH_PLEDGES = 1000;
    private static final int MAX_BATCH_BYTES = 256 << 10;

    /** {@link #execute} may be called on any thread, and runs its task on the stream's. */
    interface Owner extends Executor {
        /** {@code superseded} says that the pledge has been hedged since this copy was sent. */
        void onResult(PendingPledge pledge, PledgeResponse response, boolean superseded);

        void onHedge(List<PendingPledge> pledges);

        /** The superseded copies have had their {@link #onResult}, and are not among {@code unanswered}. */
        void onClose(PledgeSession session, ApiError error, List<PendingPledge> unanswered);
    }

    final ReplicaChannel channel;
    private final ReplicaPool pool;
    private final Owner owner;
    private final ReplicaChannel.Call<PledgeBatch, PledgeResultBatch> call;
    private final SequencedMap<Long, PendingPledge> inFlight = new LinkedHashMap<>();
    private final SequencedMap<Long, PendingPledge> superseded = new LinkedHashMap<>();
    private long nextIndex;
    /** When the replica began to answer nothing but UNAVAILABLE. */
    private @Nullable Long unavailableSinceNanos;

    PledgeSession(ReplicaPool pool, String token, Owner owner) {
        this.pool = pool;
        this.owner = owner;
        this.channel = pool.getCurrent();
        this.call = channel.startDirectCall(TrothGrpc.getStreamPledgesMethod(), token, this);
    }

    boolean isReady() {
        return call.isReady();
    }

    boolean isDrained() {
        return inFlight.isEmpty() && superseded.isEmpty();
    }

    /** Sends one batch from the head of {@code unsent}, and returns its number of pledges. */
    int sendBatch(Deque<PendingPledge> unsent) {
        var batch = PledgeBatch.newBuilder();
        int batchBytes = 0;
        int firstCopyCount = 0;
        do {
            PendingPledge pledge = unsent.removeFirst();
            if (!pledge.decided) {
                firstCopyCount += pledge.sendCount == 0 ? 1 : 0;
                pledge.sendCount++;
                pledge.openCopyCount++;
                inFlight.put(nextIndex++, pledge);
                batch.addPledges(pledge.request);
                batchBytes += pledge.request.getSerializedSize();
            }
        } while (!unsent.isEmpty()
                && batch.getPledgesCount() < MAX_BATCH_PLEDGES
                && batchBytes + unsent.getFirst().request.getSerializedSize() <= MAX_BATCH_BYTES);
        if (batch.getPledgesCount() > 0) {
            call.send(batch.build());
        }
        pool.getHedgeBudget().recordRequests(firstCopyCount);
        return batch.getPledgesCount();
    }

    /** Checks only the oldest pledges. Their order is close enough to that of expiry. */
    void removeExpiredPledges(long nowNanos, Consumer<PendingPledge> onExpired) {
        for (var pledges : List.of(inFlight.sequencedValues(), superseded.sequencedValues())) {
            while (!pledges.isEmpty() && pledges.getFirst().isExpired(nowNanos)) {
                onExpired.accept(pledges.removeFirst());
            }
        }
    }

    /** Ends the call, and passes its unanswered pledges to {@code onUnanswered}. */
    void cancel(Consumer<PendingPledge> onUnanswered) {
        call.cancel("the stream no longer uses this call");
        inFlight.values().forEach(onUnanswered);
        superseded.values().forEach(onUnanswered);
    }

    @Override
    public void onMessage(PledgeResultBatch batch) {
        owner.execute(() -> handleResults(batch));
    }

    @Override
    public void onReady() {
        owner.execute(() -> {});
    }

    @Override
    public void onSlowReplica(ReplicaChannel target, boolean mayHedge) {
        owner.execute(() -> {
            if (mayHedge && !channel.equals(pool.getCurrent())) {
                pool.getHedgeBudget().recordHedges(inFlight.size());
                superseded.putAll(inFlight);
                owner.onHedge(removeInFlight());
            }
        });
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
        owner.execute(() -> {
            ApiError error = CallErrors.toApiError(channel.getUrl(), status, trailers);
            var unknown = PledgeResponse.ofError(CallErrors.toUnknownResult(error));
            superseded.values().forEach(pledge -> owner.onResult(pledge, unknown, true));
            superseded.clear();
            owner.onClose(this, error, removeInFlight());
        });
    }

    private List<PendingPledge> removeInFlight() {
        List<PendingPledge> pledges = List.copyOf(inFlight.values());
        inFlight.clear();
        return pledges;
    }

    private void handleResults(PledgeResultBatch batch) {
        long nowNanos = System.nanoTime();
        boolean serving = false;
        for (PledgeResult result : batch.getResultsList()) {
            serving |= result.getError().getCode() != ErrorCode.ERROR_CODE_UNAVAILABLE;
            PendingPledge newest = inFlight.remove(result.getIndex());
            PendingPledge pledge = newest != null ? newest : superseded.remove(result.getIndex());
            if (pledge != null) {
                owner.onResult(pledge, toResponse(result, batch), newest == null);
            }
        }
        if (serving) {
            unavailableSinceNanos = null;
        } else if (unavailableSinceNanos == null) {
            unavailableSinceNanos = nowNanos;
        } else if (nowNanos - unavailableSinceNanos > pool.getFailoverTimeout().toNanos()) {
            call.cancel("the replica answers only UNAVAILABLE");
        }
    }

    private static PledgeResponse toResponse(PledgeResult result, PledgeResultBatch batch) {
        Receipt receipt = null;
        int proofIndex = result.getBatchProofIndex();
        if (result.hasMessageProof() && proofIndex >= 0 && proofIndex < batch.getBatchProofsCount()) {
            receipt = Receipt.newBuilder()
                    .setMessage(result.getMessageProof())
                    .setBatch(batch.getBatchProofs(proofIndex))
                    .build();
        }
        return new PledgeResponse(
                result.getStatus(), result.getEscrow(), result.hasError() ? result.getError() : null, receipt);
    }
}
