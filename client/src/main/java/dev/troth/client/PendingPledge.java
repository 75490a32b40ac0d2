package dev.troth.client;

import dev.troth.proto.ApiError;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.Identifiers;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A pledge of a {@link PledgeStream} that has no response yet. The stream's thread owns its mutable fields. */
final class PendingPledge {
    /** An estimate of the heap that a pending pledge uses beyond its encoded size. */
    private static final int OVERHEAD_BYTES = 400;

    final SubmitPledgeRequest request;
    /** Empty if the round id is malformed. */
    final String homeId;

    final CompletableFuture<PledgeResponse> response = new CompletableFuture<>();
    private final long expiresAtNanos;
    final long submittedAtNanos = System.nanoTime();

    int sendCount;
    long sentAtNanos;
    long resendAtNanos;

    @Nullable
    ApiError lastError;

    @Nullable
    PledgeResponse provisionalResponse;

    PendingPledge(SubmitPledgeRequest request, long expiresAtNanos) {
        this.request = request;
        this.homeId = request.getRoundId().contains(":") ? Identifiers.getOrganizationId(request.getRoundId()) : "";
        this.expiresAtNanos = expiresAtNanos;
    }

    long getHeapBytes() {
        return (long) request.getSerializedSize() + OVERHEAD_BYTES;
    }

    boolean isExpired(long nowNanos) {
        return nowNanos - expiresAtNanos >= 0;
    }
}
