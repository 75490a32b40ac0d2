package dev.troth.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.view.RoundChanges;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.ApiError;
import dev.troth.proto.OutcomeBatch;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.WatchOutcomesRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Test;

class OutcomeSubscriptionsTest {
    private final OutcomeSubscriptions subscriptions = new OutcomeSubscriptions(new DirectExecutor(), "org-01", 10);

    @Test
    void resumesWithTheOutcomesAboveTheGivenHeight() {
        publishOutcomes(11, 1);
        publishOutcomes(12, 0);
        publishOutcomes(13, 2);

        assertThat(subscribeAfter(11)).containsExactly("resumed at 11", "2 at 13");
        assertThat(subscribeAfter(10)).containsExactly("resumed at 10", "1 at 11", "2 at 13");
        assertThat(subscribeAfter(0)).containsExactly("0 at 13");
    }

    @Test
    void reportsAGapForBlocksThatItHasNotSeenOrHasEvicted() {
        assertThat(subscribeAfter(9)).containsExactly("0 at 10");

        publishOutcomes(11, 1);
        publishOutcomes(12, OutcomeSubscriptions.MAX_RETAINED_OUTCOMES);
        assertThat(subscribeAfter(10)).containsExactly("0 at 12");
        assertThat(subscribeAfter(11)).startsWith("resumed at 11");

        publishOutcomes(20, 1);
        assertThat(subscribeAfter(12)).containsExactly("0 at 20");
    }

    private void publishOutcomes(long height, int outcomeCount) {
        var outcome = new RoundChanges.AppliedOutcome("org-01:peak", OutcomeSummary.getDefaultInstance(), false);
        subscriptions.publish(height, Collections.nCopies(outcomeCount, outcome));
    }

    private List<String> subscribeAfter(long height) {
        List<String> batches = new ArrayList<>();
        var stream = new ResponseStream<OutcomeBatch>() {
            @Override
            public CompletionStage<?> write(OutcomeBatch batch) {
                batches.add((batch.getResumed() ? "resumed" : batch.getOutcomesCount()) + " at " + batch.getHeight());
                return CompletableFuture.allOf();
            }

            @Override
            public void end(ApiError error) {
                batches.add("ended");
            }

            @Override
            public CompletionStage<?> getClosed() {
                return new CompletableFuture<>();
            }
        };
        subscriptions.subscribe(
                WatchOutcomesRequest.newBuilder().setAfterHeight(height).build(), stream);
        return batches;
    }

    private static final class DirectExecutor implements SerialExecutor {
        @Override
        public void execute(Runnable task) {
            task.run();
        }

        @Override
        public ScheduledTask schedule(Duration delay, Runnable task) {
            throw new UnsupportedOperationException();
        }
    }
}
