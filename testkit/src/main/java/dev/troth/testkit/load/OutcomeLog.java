package dev.troth.testkit.load;

import dev.troth.checker.history.History;
import dev.troth.checker.history.Observation;
import dev.troth.client.OutcomeSubscription;
import dev.troth.client.TrothClient;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.RoundOutcome;
import dev.troth.testkit.workload.Workload;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Watches every organization, and records when the driver learned that it had applied each round's outcome. That is
 * an upper bound on the time of its certified effects, and needs no synchronized clocks among the participants.
 */
final class OutcomeLog {
    private final Workload workload;
    private final List<String> roundIds;
    private final ClusterClients clients;
    private final History history;
    private final RunClock clock;
    private final Map<String, Integer> roundIndexes = new HashMap<>();
    private final AtomicLongArray appliedNanos;
    private final AtomicReferenceArray<OutcomeSummary> summaries;
    private final LongAdder appliedCount = new LongAdder();
    private final List<Watcher> watchers;

    OutcomeLog(Workload workload, List<String> roundIds, ClusterClients clients, History history, RunClock clock) {
        this.workload = workload;
        this.roundIds = roundIds;
        this.clients = clients;
        this.history = history;
        this.clock = clock;
        roundIds.forEach(roundId -> roundIndexes.put(roundId, roundIndexes.size()));
        this.appliedNanos = new AtomicLongArray(roundIds.size() * clients.getOrganizationCount());
        this.summaries = new AtomicReferenceArray<>(roundIds.size());
        this.watchers = IntStream.range(0, clients.getOrganizationCount())
                .mapToObj(Watcher::new)
                .toList();
    }

    /** The subscriptions end when the clients are closed. */
    void subscribe() {
        RequestPipeline.sendAll(
                clients.getOrganizationCount(),
                index -> clients.getClient(index, 0).watchOutcomes(watchers.get(index)));
    }

    /** Moves the reported outcomes to the history, whose lock would delay thousands that arrive at once. */
    void flushReports() {
        for (Watcher watcher : watchers) {
            Stream.generate(watcher.reports::poll).takeWhile(Objects::nonNull).forEachOrdered(history::record);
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

    /** Returns the default instance if no organization has reported the outcome. */
    OutcomeSummary getSummary(int roundIndex) {
        return Objects.requireNonNullElse(summaries.get(roundIndex), OutcomeSummary.getDefaultInstance());
    }

    private int getSlot(int roundIndex, int organizationIndex) {
        return roundIndex * clients.getOrganizationCount() + organizationIndex;
    }

    private final class Watcher implements OutcomeSubscription.Listener {
        private final int organizationIndex;
        private final String organizationId;
        private final Queue<Observation> reports = new ConcurrentLinkedQueue<>();

        Watcher(int organizationIndex) {
            this.organizationIndex = organizationIndex;
            this.organizationId = clients.getOrganizationId(organizationIndex);
        }

        @Override
        public void onOutcome(RoundOutcome outcome) {
            Integer roundIndex = roundIndexes.get(outcome.getRoundId());
            if (roundIndex != null) {
                record(roundIndex, outcome.getSummary());
                reports.add(new Observation.OutcomeReport(organizationId, outcome));
            }
        }

        /** Reads the rounds whose outcome may have been applied between the two subscriptions. */
        @Override
        public void onResubscribed() {
            long nowNanos = clock.getNanos();
            Thread.startVirtualThread(() -> {
                int[] missing = IntStream.range(0, roundIds.size())
                        .filter(index -> workload.rounds().get(index).deadlineNanos() <= nowNanos
                                && appliedNanos.get(getSlot(index, organizationIndex)) == 0)
                        .toArray();
                RequestPipeline.sendAll(missing.length, position -> readRound(missing[position]));
            });
        }

        private CompletableFuture<?> readRound(int roundIndex) {
            GetRoundRequest request = GetRoundRequest.newBuilder()
                    .setRoundId(roundIds.get(roundIndex))
                    .setLimit(1)
                    .build();
            return clients.getClient(organizationIndex, 0).getRound(request).thenAccept(round -> {
                if (TrothClient.isDecided(round)) {
                    record(
                            roundIndex,
                            OutcomeSummary.newBuilder()
                                    .setStatus(round.getStatus())
                                    .setCommittedKw(round.getCommittedKw())
                                    .setDecidedAtMillis(round.getDecidedAtMillis())
                                    .build());
                }
                history.record(new Observation.RoundRead(organizationId, round));
            });
        }

        private void record(int roundIndex, OutcomeSummary summary) {
            summaries.set(roundIndex, summary);
            if (appliedNanos.compareAndSet(getSlot(roundIndex, organizationIndex), 0, clock.getNanos())) {
                appliedCount.increment();
            }
        }
    }
}
