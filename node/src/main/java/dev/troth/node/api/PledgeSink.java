package dev.troth.node.api;

import dev.troth.core.view.PledgeView;
import dev.troth.proto.ApiError;
import dev.troth.proto.Receipt;
import org.jspecify.annotations.Nullable;

/** Receives the results of the pledge calls of one request or stream, on the API executor. */
interface PledgeSink {
    /** The pledge may be PENDING or REFUSED. */
    void addResult(PledgeCall call, PledgeView pledge, @Nullable Receipt receipt);

    void addError(PledgeCall call, ApiError error);

    /** Follows each run of results, so that a stream can send them as one message. */
    default void flush() {}
}
