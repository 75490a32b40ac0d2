package dev.troth.testkit.simulation.federation;

import dev.troth.proto.Disposition;
import dev.troth.proto.Pledge;
import dev.troth.proto.Round;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Checks that reads of one organization are linearizable. A round and a pledge each move through ranked states in one
 * direction, so a read must return at least the rank that any answer had shown before the read began.
 */
final class ReadOrderChecker {
    private static final int ABSENT = 0;

    private final RunContext context;
    private final String organizationId;
    private final Map<String, Integer> ranksById = new HashMap<>();

    ReadOrderChecker(RunContext context, String organizationId) {
        this.context = context;
        this.organizationId = organizationId;
    }

    static int getRank(Round round) {
        return switch (round.getStatus()) {
            case ROUND_STATUS_OPEN -> 1;
            case ROUND_STATUS_CLOSING -> 2;
            case ROUND_STATUS_FINALIZED, ROUND_STATUS_ABORTED, ROUND_STATUS_ABANDONED -> 3;
            case ROUND_STATUS_UNSPECIFIED, UNRECOGNIZED -> ABSENT;
        };
    }

    static int getRank(Pledge pledge) {
        int statusRank = switch (pledge.getStatus()) {
            case PLEDGE_STATUS_PENDING -> 1;
            case PLEDGE_STATUS_ACCEPTED -> 2;
            case PLEDGE_STATUS_WITHDRAWN, PLEDGE_STATUS_REFUSED -> 3;
            case PLEDGE_STATUS_UNSPECIFIED, UNRECOGNIZED -> ABSENT;
        };
        return statusRank + (pledge.getDisposition() == Disposition.DISPOSITION_UNSPECIFIED ? 0 : 1);
    }

    void observeRank(String id, int rank) {
        ranksById.merge(id, rank, Math::max);
    }

    /** Call it when a read begins, and give the read's reply to the result. */
    <T> Consumer<Reply<T>> beginRead(String id, Function<T, Integer> getRank) {
        int requiredRank = ranksById.getOrDefault(id, ABSENT);
        return reply -> {
            int rank = reply instanceof Reply.Success<T>(T value) ? getRank.apply(value) : ABSENT;
            if (rank < requiredRank && !reply.isRetryable()) {
                throw context.createFailure("a linearizable read of " + id + " at " + organizationId + " returned rank="
                        + rank + " after an answer with rank=" + requiredRank + ": " + reply);
            }
        };
    }
}
