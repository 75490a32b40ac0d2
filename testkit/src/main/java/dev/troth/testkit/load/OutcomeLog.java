package dev.troth.testkit.load;

import dev.troth.checker.history.History;
import dev.troth.checker.history.Observation;
import dev.troth.client.OutcomeSubscription;
import dev.troth.client.TrothClient;
import dev.troth.core.view.RoundUpdates;
import dev.troth.proto.ApiError;
import dev.troth.proto.ListRoundUpdatesRequest;
import dev.troth.proto.ListRoundUpdatesResponse;
import dev.troth.proto.OutcomeBatch;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.RoundOutcome;
import dev.troth.proto.RoundUpdateKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Watches every organization, and records when the driver learned that it had applied each round's outcome. That is
 * an upper bound on the time of its certified effects, and needs no synchronized clocks among the participants.
 */
final class OutcomeLog implements AutoCloseable {
    private static final int FEED_PAGE_SIZE = 10_000;

    private final Consumer<String> progress;
    private final List<String> roundIds;
    private final ClusterClients clients;
    private final History history;
    private final RunClock clock;
    private final Map<String, Integer> roundIndexes = new HashMap<>();
    private final AtomicLongArray appliedNanos;
    private final AtomicLongArray certifiedMillis;
    private final AtomicReferenceArray<@Nullable RoundOutcome> outcomes;
    private final LongAdder interruptionCount = new LongAdder();
    private final LongAdder appliedCount = new LongAdder();
    private final List<Watcher> watchers;

    private List<OutcomeSubscription> subscriptions = List.of();

    OutcomeLog(
            List<String> roundIds, ClusterClients clients, History history, RunClock clock, Consumer<String> progress) {
        this.progress = progress;
        this.roundIds = roundIds;
        this.clients = clients;
        this.history = history;
        this.clock = clock;
        roundIds.forEach(roundId -> roundIndexes.put(roundId, roundIndexes.size()));
        this.appliedNanos = new AtomicLongArray(roundIds.size() * clients.getOrganizationCount());
        this.certifiedMillis = new AtomicLongArray(appliedNanos.length());
        this.outcomes = new AtomicReferenceArray<>(roundIds.size());
        this.watchers = IntStream.range(0, clients.getOrganizationCount())
                .mapToObj(Watcher::new)
                .toList();
    }

    void subscribe() {
        subscriptions = watchers.stream()
                .map(watcher -> CompletableFuture.supplyAsync(watcher::subscribe, Thread::startVirtualThread))
                .toList()
                .stream()
                .map(TrothClient::await)
                .toList();
    }

    @Override
    public void close() {
        subscriptions.forEach(OutcomeSubscription::close);
    }

    long getInterruptionCount() {
        return interruptionCount.sum();
    }

    /** Moves the reported outcomes to the history, whose lock would delay thousands that arrive at once. */
    void flushReports() {
        for (Watcher watcher : watchers) {
            Stream.generate(watcher.reports::poll)
                    .takeWhile(Objects::nonNull)
                    .forEachOrdered(
                            outcome -> history.record(new Observation.OutcomeReport(watcher.organizationId, outcome)));
        }
    }

    boolean isComplete() {
        return appliedCount.sum() == appliedNanos.length();
    }

    /** Returns {@code nowNanos} if the organization has not reported the outcome. */
    long getAppliedNanos(int roundIndex, int organizationIndex, long nowNanos) {
        long nanos = appliedNanos.get(getSlot(roundIndex, organizationIndex));
        return nanos == 0 ? nowNanos : nanos;
    }

    /** Returns the time of the outcome's certificate by a replica's clock, or 0 if the replica did not report it. */
    long getCertifiedMillis(int roundIndex, int organizationIndex) {
        return certifiedMillis.get(getSlot(roundIndex, organizationIndex));
    }

    /** Returns the default instance if no organization has reported the outcome. */
    OutcomeSummary getSummary(int roundIndex) {
        return Objects.requireNonNullElse(outcomes.get(roundIndex), RoundOutcome.getDefaultInstance())
                .getSummary();
    }

    private int getSlot(int roundIndex, int organizationIndex) {
        // Threads that record different organizations then share no cache line.
        return organizationIndex * roundIds.size() + roundIndex;
    }

    private final class Watcher implements OutcomeSubscription.Listener {
        private final int organizationIndex;
        private final String organizationId;
        private final TrothClient client;
        private final Queue<RoundOutcome> reports = new ConcurrentLinkedQueue<>();
        private final ListRoundUpdatesRequest.Builder feedRequest = ListRoundUpdatesRequest.newBuilder()
                .setKind(RoundUpdateKind.ROUND_UPDATE_KIND_OUTCOME)
                .setLimit(FEED_PAGE_SIZE)
                .setAfter("now");

        Watcher(int organizationIndex) {
            this.organizationIndex = organizationIndex;
            this.organizationId = clients.getOrganizationId(organizationIndex);
            this.client = clients.getClient(organizationIndex, 0);
        }

        OutcomeSubscription subscribe() {
            readRoundFeed();
            return TrothClient.await(client.watchOutcomes(this));
        }

        @Override
        public void onBatch(OutcomeBatch batch) {
            long nanos = clock.getNanos();
            batch.getOutcomesList().forEach(outcome -> record(outcome, nanos, batch.getCertifiedAtMillis()));
        }

        @Override
        public void onOutcome(RoundOutcome outcome) {
            record(outcome, clock.getNanos(), 0);
        }

        @Override
        public void onInterrupted(ApiError error) {
            interruptionCount.increment();
            progress.accept("the outcome stream of " + organizationId + " was interrupted: " + error.getMessage());
        }

        /** A replica of release 0.5.0 cannot resume a stream, but its round feed has the missed outcomes. */
        @Override
        public void onResubscribed() {
            Thread.startVirtualThread(this::readRoundFeed);
        }

        private synchronized void readRoundFeed() {
            ListRoundUpdatesResponse page;
            do {
                page = TrothClient.await(client.listRoundUpdates(feedRequest.build()));
                page.getUpdatesList().forEach(update -> onOutcome(RoundUpdates.toOutcome(update)));
                feedRequest.setAfter(page.getNextCursor());
            } while (page.getHasMore());
        }

        private void record(RoundOutcome outcome, long nanos, long certifiedAtMillis) {
            Integer roundIndex = roundIndexes.get(outcome.getRoundId());
            if (roundIndex == null) {
                return;
            }
            // All organizations share one copy of a summary, so that the heap holds no copy for each.
            RoundOutcome first = outcomes.compareAndExchange(roundIndex, null, outcome);
            reports.add(outcome.equals(first) ? first : outcome);
            int slot = getSlot(roundIndex, organizationIndex);
            if (appliedNanos.compareAndSet(slot, 0, nanos)) {
                certifiedMillis.set(slot, certifiedAtMillis);
                appliedCount.increment();
            }
        }
    }
}
