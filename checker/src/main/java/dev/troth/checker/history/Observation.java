package dev.troth.checker.history;

import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.Receipt;
import dev.troth.proto.Round;
import dev.troth.proto.RoundOutcome;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One answer that a client received. {@code organizationId} is the organization that gave it. */
public sealed interface Observation {
    /** The home acknowledged an OpenRound request with these terms. */
    record RoundOpened(String roundId, RoundTerms terms) implements Observation {}

    /**
     * The answer to a submission: either {@code status} or {@code errorCode} is specified.
     *
     * @param receipt null if there was none, or if the client did not keep it
     */
    record PledgeReply(
            String organizationId,
            SubmitPledgeRequest request,
            PledgeStatus status,
            ErrorCode errorCode,
            @Nullable Receipt receipt)
            implements Observation {
        public static PledgeReply of(String organizationId, SubmitPledgeRequest request, Pledge reply) {
            return new PledgeReply(
                    organizationId,
                    request,
                    reply.getStatus(),
                    reply.getRefusal().getCode(),
                    reply.hasReceipt() ? reply.getReceipt() : null);
        }

        public static PledgeReply of(String organizationId, SubmitPledgeRequest request, ApiError error) {
            return new PledgeReply(
                    organizationId, request, PledgeStatus.PLEDGE_STATUS_UNSPECIFIED, error.getCode(), null);
        }
    }

    /** The answer to GetPledge, WithdrawPledge or RespondToEffect. */
    record PledgeRead(String organizationId, Pledge pledge) implements Observation {}

    /** The answer to GetRound or CancelRound. */
    record RoundRead(String organizationId, Round round) implements Observation {}

    /** One element of a WatchOutcomes stream. */
    record OutcomeReport(String organizationId, RoundOutcome outcome) implements Observation {}

    /**
     * Consecutive pages of the effect feed.
     *
     * @param completeHeight the pages hold the unfiltered feed from its start through at least this block, or 0
     * @param includesWarnings the client asked for warnings
     */
    record EffectFeedRead(
            String organizationId, List<ListEffectsResponse> pages, long completeHeight, boolean includesWarnings)
            implements Observation {
        /** The {@code completeHeight} of a feed that was read after its last entry. */
        public static final long FINAL_HEIGHT = Long.MAX_VALUE - 1;
    }
}
