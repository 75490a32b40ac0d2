package dev.troth.node.api;

import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.Pledge;
import dev.troth.protocol.ApiException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Admits single submissions and withdrawals. A stream keeps its order, and has flow control instead. */
record UnaryPledges(AccessControl access, PledgeLimiter limiter, PledgeDispatcher dispatcher) {
    /** Completing the result drops {@code command} if it still waits in the limiter. */
    CompletableFuture<Pledge> dispatch(Caller caller, String roundId, Command command) {
        String homeId = roundId.substring(0, Math.max(0, roundId.indexOf(':')));
        var sink = new UnaryPledgeSink();
        var response = new CompletableFuture<Pledge>();
        BooleanSupplier start = () -> {
            if (response.isDone()) {
                sink.fail(Futures.CANCELLED);
                return false;
            }
            Futures.runFinally(sink.getResult(), () -> limiter.finishCall(homeId));
            var group = new PledgeCall.Group(caller, sink);
            dispatcher.dispatch(group, List.of(group.add(command, 0, 0)));
            return true;
        };
        Futures.onCompletion(
                access.runCommand(caller, Permission.USE_RESOURCES, RequestCosts.estimateUnaryPledge(command), () -> {
                    limiter.startCall(homeId, caller.getTokenName(), start, sink::fail);
                    return sink.getResult();
                }),
                response::complete,
                error -> response.completeExceptionally(new ApiException(error)));
        return response;
    }
}
