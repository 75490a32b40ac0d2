package dev.troth.node.api;

import dev.troth.node.api.PledgeCall.Submission;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.protocol.CongestionWindow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Starts pledges while their home's {@link CongestionWindow} allows it. The excess waits here, where tokens take turns, and
 * a token below an equal share of the window does not wait. See journal/overload.md.
 */
final class PledgeScheduler {
    /** After the answer timeout a pledge leaves the window once it is logged, so a finite burst drains without a refusal. */
    private static final Duration MAX_WAIT = ApiLimits.ANSWER_TIMEOUT.plusSeconds(2);

    private static final Duration SWEEP_INTERVAL = Duration.ofMillis(250);
    private static final int MAX_WAITING_BATCH_SIZE = 64;

    /** Pledges of one token and one home that start together. */
    static final class Batch {
        private final Home home;
        private final String tokenName;
        private List<Submission> submissions;
        /** Of its arrival while it waits, and then of its start. */
        private long timeNanos;

        // These belong to the executor, and count the calls that have finished since the last flush.
        private int finishedCount;
        private int answeredCount;

        private Batch(Home home, String tokenName, List<Submission> submissions, long nowNanos) {
            this.home = home;
            this.tokenName = tokenName;
            this.submissions = submissions;
            timeNanos = nowNanos;
        }
    }

    private static final class Home {
        final CongestionWindow window = new CongestionWindow();
        final FairQueue<Batch> waiting = new FairQueue<>();
        final Map<String, Integer> startedCountsByToken = new HashMap<>();
        int startedCount;

        int countStartable(String tokenName) {
            int tokenCount = startedCountsByToken.getOrDefault(tokenName, 0);
            int share = window.getLimit() / (startedCountsByToken.size() + (tokenCount == 0 ? 1 : 0));
            return waiting.containsKey(tokenName)
                    ? 0
                    : Math.max(share - tokenCount, waiting.isEmpty() ? window.getLimit() - startedCount : 0);
        }

        void addStarted(String tokenName, int count) {
            startedCount += count;
            startedCountsByToken.merge(tokenName, count, (old, added) -> old + added == 0 ? null : old + added);
        }
    }

    private final LongSupplier nanoClock;
    private final SerialExecutor executor;
    private final Consumer<List<Submission>> onStart;
    private final Consumer<List<Submission>> onExpiry;
    private final List<Batch> unflushedBatches = new ArrayList<>();

    // Guarded by this.
    private final Map<String, Home> homes = new LinkedHashMap<>();
    private boolean isSweepScheduled;

    /**
     * @param onStart gets submissions of one token. {@link #finishCall} must follow for each
     * @param onExpiry gets, on {@code executor}, the submissions that have waited for {@link #MAX_WAIT}
     */
    PledgeScheduler(
            LongSupplier nanoClock,
            SerialExecutor executor,
            Consumer<List<Submission>> onStart,
            Consumer<List<Submission>> onExpiry) {
        this.nanoClock = nanoClock;
        this.executor = executor;
        this.onStart = onStart;
        this.onExpiry = onExpiry;
    }

    /** Takes valid submissions of one token, on any thread. */
    void schedulePledges(List<Submission> submissions) {
        Map<String, List<Submission>> submissionsByHome = new LinkedHashMap<>();
        for (Submission submission : submissions) {
            submissionsByHome
                    .computeIfAbsent(submission.getHomeId(), _ -> new ArrayList<>())
                    .add(submission);
        }
        List<Submission> started = new ArrayList<>(submissions.size());
        synchronized (this) {
            submissionsByHome.forEach(this::startOrEnqueue);
            for (Submission submission : submissions) {
                if (submission.call().batch != null) {
                    started.add(submission);
                }
            }
        }
        onStart.accept(started);
    }

    /** Call it on the executor. {@code isAnswered} says that the home has just answered the call. */
    void finishCall(PledgeCall call, boolean isAnswered) {
        Batch batch = call.batch;
        if (batch != null) {
            if (batch.finishedCount++ == 0) {
                unflushedBatches.add(batch);
            }
            batch.answeredCount += isAnswered ? 1 : 0;
        }
    }

    /** Starts the pledges for which finished calls have freed capacity. Call it on the executor. */
    void flushFinishedCalls() {
        if (!unflushedBatches.isEmpty()) {
            takeStartable().values().forEach(onStart);
        }
    }

    private void startOrEnqueue(String homeId, List<Submission> submissions) {
        long nowNanos = nanoClock.getAsLong();
        Home home = homes.computeIfAbsent(homeId, _ -> new Home());
        String tokenName = submissions.getFirst().call().group.caller.getTokenName();
        int count = Math.clamp(home.countStartable(tokenName), 0, submissions.size());
        if (count > 0) {
            startBatch(new Batch(home, tokenName, submissions.subList(0, count), nowNanos), nowNanos);
        }
        for (int start = count; start < submissions.size(); start += MAX_WAITING_BATCH_SIZE) {
            int end = Math.min(submissions.size(), start + MAX_WAITING_BATCH_SIZE);
            home.waiting.addElement(
                    tokenName, new Batch(home, tokenName, List.copyOf(submissions.subList(start, end)), nowNanos));
        }
        scheduleSweep();
    }

    private static void startBatch(Batch batch, long nowNanos) {
        batch.home.addStarted(batch.tokenName, batch.submissions.size());
        batch.submissions.forEach(submission -> submission.call().batch = batch);
        batch.submissions = List.of();
        batch.timeNanos = nowNanos;
    }

    /** Returns the started submissions by token. */
    private synchronized Map<String, List<Submission>> takeStartable() {
        long nowNanos = nanoClock.getAsLong();
        Map<String, List<Submission>> started = new LinkedHashMap<>();
        for (Batch finished : unflushedBatches) {
            Home home = finished.home;
            if (finished.answeredCount > 0) {
                home.window.recordAnswers(finished.answeredCount, home.startedCount, finished.timeNanos, nowNanos);
            }
            home.addStarted(finished.tokenName, -finished.finishedCount);
            finished.finishedCount = 0;
            finished.answeredCount = 0;
            while (!home.waiting.isEmpty() && home.startedCount < home.window.getLimit()) {
                Batch next = home.waiting.removeNext(
                        oldest -> nowNanos - oldest.timeNanos >= CongestionWindow.MAX_ORDERED_WAIT_NANOS);
                started.computeIfAbsent(next.tokenName, _ -> new ArrayList<>()).addAll(next.submissions);
                startBatch(next, nowNanos);
            }
        }
        unflushedBatches.clear();
        return started;
    }

    private void scheduleSweep() {
        if (!isSweepScheduled && !homes.isEmpty()) {
            isSweepScheduled = true;
            executor.schedule(SWEEP_INTERVAL, () -> onExpiry.accept(sweepHomes()));
        }
    }

    /** Discards idle homes, and returns the expired submissions. */
    private synchronized List<Submission> sweepHomes() {
        long nowNanos = nanoClock.getAsLong();
        List<Submission> expired = new ArrayList<>();
        for (Home home : homes.values()) {
            home.waiting.removeWhile(
                    batch -> nowNanos - batch.timeNanos >= MAX_WAIT.toNanos(),
                    batch -> expired.addAll(batch.submissions));
        }
        homes.values().removeIf(home -> home.startedCount == 0 && home.window.isIdle(nowNanos));
        isSweepScheduled = false;
        scheduleSweep();
        return expired;
    }
}
