package dev.troth.node.api;

import dev.troth.core.view.PledgeView;
import dev.troth.proto.Pledge;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Decodes pledges. Terms that are only in the store are read on {@code bulkExecutor}, so that no other result waits. */
record PledgeDecoder(Executor bulkExecutor) {
    CompletableFuture<Pledge> decodePledge(PledgeView view) {
        return view.hasStoredTerms()
                ? CompletableFuture.supplyAsync(view::toProto, bulkExecutor)
                : CompletableFuture.completedFuture(view.toProto());
    }
}
