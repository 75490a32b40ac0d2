package dev.troth.client;

import dev.troth.proto.ApiError;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the replica that takes new calls, and detects one that has stopped answering.
 *
 * <p>A slow call proves nothing: long polls and pledges to a distant home are slow by design. So when a replica with
 * open calls is silent, the pool runs a {@link LivenessProbe}. It abandons the replica only if that fails and another
 * replica answers ready. When all replicas are slow, calls stay where they are and add no retries to the overload.
 */
final class ReplicaPool implements AutoCloseable {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
    /** A firewall can silently discard an idle connection, so unused ones are closed. */
    private static final Duration STANDBY_IDLE_TIMEOUT = Duration.ofSeconds(3);

    /** A new process loads classes and makes its first handshakes slowly, which is no fault of a replica. */
    private static final Duration STARTUP_DURATION = Duration.ofSeconds(5);

    private static final Duration MIN_STARTUP_FAILOVER_TIMEOUT = Duration.ofMillis(400);

    private static final int MAX_BACKOFF_FACTOR = 16;
    private static final ScheduledThreadPoolExecutor TIMER = createTimer();

    private final ChannelFactory factory;
    private final @Nullable MembershipGuard guard;
    private final List<ReplicaChannel> channels;
    private final AtomicReference<ReplicaChannel> current;
    private final Set<ReplicaChannel> channelsUnderCheck = ConcurrentHashMap.newKeySet();
    private final Set<ReplicaChannel> channelsUnderRecoveryCheck = ConcurrentHashMap.newKeySet();
    private final Map<ReplicaChannel, Long> lastCheckNanosByChannel = new ConcurrentHashMap<>();

    /** The replicas that failed a probe and have not answered one since. */
    private final Set<ReplicaChannel> abandonedChannels = ConcurrentHashMap.newKeySet();

    private final String token;
    private final Duration failoverTimeout;
    private final Scheduler scheduler;
    private final long startNanos;
    private volatile boolean closed;

    // Guarded by this. The factor doubles with each failover that no response follows.
    private int backoffFactor = 1;
    private long lastFailoverNanos;

    /** @param guard null to send the token to any server that the CA certifies */
    ReplicaPool(
            List<URI> urls,
            ChannelFactory factory,
            @Nullable MembershipGuard guard,
            String token,
            Duration failoverTimeout) {
        this.factory = factory;
        this.guard = guard;
        this.channels = urls.stream()
                .map(url -> factory.createChannel(url, guard != null ? guard : ReplicaChannel.Guard.NONE))
                .toList();
        this.current = new AtomicReference<>(channels.getFirst());
        this.token = token;
        this.failoverTimeout = failoverTimeout;
        this.scheduler = factory.getScheduler();
        this.startNanos = scheduler.getNanos();
        this.lastFailoverNanos = startNanos;
        scheduler.runLater(this::checkSilentReplicas, CHECK_INTERVAL);
    }

    private static ScheduledThreadPoolExecutor createTimer() {
        var timer = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name("troth-client-timer").daemon().factory());
        timer.setRemoveOnCancelPolicy(true);
        return timer;
    }

    /** Runs {@code task} on a thread of its own, because it may complete a future that runs the caller's code. */
    static Future<?> schedule(Runnable task, long delayMillis) {
        return TIMER.schedule(() -> Thread.startVirtualThread(task), delayMillis, TimeUnit.MILLISECONDS);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Starting a thread returns nothing to check.
    static void runLater(Runnable task, long delayMillis) {
        schedule(task, delayMillis);
    }

    @SuppressWarnings("NullAway") // The reference never holds null.
    ReplicaChannel getCurrent() {
        return current.get();
    }

    CompletableFuture<MembershipView> fetchMembership() {
        if (guard == null) {
            throw new IllegalStateException("the client was built with disableMembershipCheck");
        }
        return guard.fetchView(getCurrent()).copy();
    }

    /** Also names a missing majority, which {@code lastError} lacks if its replica is down or its call is still held back. */
    ApiError createTimeoutError(Duration timeout, @Nullable ApiError lastError) {
        ApiError error = CallErrors.createTimeoutError(timeout, lastError);
        String reason = guard == null ? "" : guard.describeWait();
        return reason.isEmpty() || error.getMessage().contains(reason)
                ? error
                : error.toBuilder()
                        .setMessage(error.getMessage() + "; no majority confirms the members: " + reason)
                        .build();
    }

    Scheduler getScheduler() {
        return scheduler;
    }

    int getReplicaCount() {
        return channels.size();
    }

    Duration getFailoverTimeout() {
        return scheduler.getNanos() - startNanos < STARTUP_DURATION.toNanos()
                ? Collections.max(List.of(failoverTimeout, MIN_STARTUP_FAILOVER_TIMEOUT))
                : failoverTimeout;
    }

    boolean isClosed() {
        return closed;
    }

    /** Moves new calls to the next replica that is not abandoned, unless another failure has already moved them. */
    void reportFailure(ReplicaChannel failed) {
        ReplicaChannel next = getSuccessor(failed);
        while (!next.equals(failed) && abandonedChannels.contains(next)) {
            if (channelsUnderRecoveryCheck.add(next)) {
                checkRecovery(next);
            }
            next = getSuccessor(next);
        }
        current.compareAndSet(failed, next);
    }

    private ReplicaChannel getSuccessor(ReplicaChannel channel) {
        return channels.get((channels.indexOf(channel) + 1) % channels.size());
    }

    private void checkSilentReplicas() {
        if (closed) {
            return;
        }
        Duration delay = LivenessProbe.getTimeUntilSilence(getCurrent(), getFailoverTimeout());
        scheduler.runLater(
                this::checkSilentReplicas,
                delay.isPositive() && delay.compareTo(CHECK_INTERVAL) < 0 ? delay : CHECK_INTERVAL);
        long nowNanos = scheduler.getNanos();
        for (ReplicaChannel channel : channels) {
            long silenceNanos = nowNanos - channel.getLastProgressNanos();
            if (channel.hasOpenCalls()) {
                long uncheckedNanos = nowNanos - lastCheckNanosByChannel.computeIfAbsent(channel, ignored -> nowNanos);
                if ((LivenessProbe.isSilent(channel, getFailoverTimeout())
                                || uncheckedNanos > failoverTimeout.toNanos())
                        && channelsUnderCheck.add(channel)) {
                    lastCheckNanosByChannel.put(channel, nowNanos);
                    checkReplica(channel);
                }
            } else if (silenceNanos > STANDBY_IDLE_TIMEOUT.toNanos()
                    && !channel.equals(getCurrent())
                    && channelsUnderCheck.isEmpty()) {
                channel.dropConnection();
            }
        }
    }

    private void checkReplica(ReplicaChannel suspect) {
        // The pool's token may have been revoked, and a refusal does not say whether a replica is ready.
        String probeToken = suspect.findOpenCallToken().orElse(token);
        var check = new LivenessProbe(channels, suspect, probeToken, getFailoverTimeout(), updateBackoffFactor());
        pollUntil(check::pollProbes, () -> {
            try (check) {
                ReplicaChannel replacement = check.getReplacement();
                if (replacement != null) {
                    failOver(suspect, replacement);
                }
            } finally {
                channelsUnderCheck.remove(suspect);
            }
        });
    }

    /** Any answer, and a refused connection, shows that calls to {@code abandoned} no longer hang. */
    private void checkRecovery(ReplicaChannel abandoned) {
        long deadlineNanos = scheduler.getNanos()
                + LivenessProbe.NEW_CONNECTION_TIMEOUT.plus(failoverTimeout).toNanos();
        ReplicaChannel copy = abandoned.createCopy();
        var probe = new ReplicaProbe(copy, token);
        probe.sendRequestIfDue();
        pollUntil(() -> probe.isReady() || probe.hasFailed() || scheduler.getNanos() - deadlineNanos >= 0, () -> {
            if (probe.isReady() || probe.hasFailed()) {
                abandonedChannels.remove(abandoned);
            }
            probe.close();
            copy.close();
            channelsUnderRecoveryCheck.remove(abandoned);
        });
    }

    /** Runs {@code completion} once {@code condition} holds or throws, or the pool is closed. */
    private void pollUntil(BooleanSupplier condition, Runnable completion) {
        boolean hasEnded = true;
        try {
            hasEnded = closed || condition.getAsBoolean();
        } finally {
            if (hasEnded) {
                completion.run();
            } else {
                scheduler.runLater(() -> pollUntil(condition, completion), POLL_INTERVAL);
            }
        }
    }

    private synchronized int updateBackoffFactor() {
        if (channels.stream().anyMatch(channel -> channel.hasRespondedSince(lastFailoverNanos))) {
            backoffFactor = 1;
        }
        return backoffFactor;
    }

    private synchronized void failOver(ReplicaChannel suspect, ReplicaChannel replacement) {
        lastFailoverNanos = scheduler.getNanos();
        backoffFactor = Math.min(2 * backoffFactor, MAX_BACKOFF_FACTOR);
        abandonedChannels.add(suspect);
        abandonedChannels.remove(replacement);
        current.compareAndSet(suspect, replacement);
        // In this order, no call can start on the old connection and escape the cancellation.
        suspect.dropConnection();
        suspect.cancelOpenCalls("the replica failed a status probe");
    }

    @Override
    public void close() {
        closed = true;
        if (guard != null) {
            guard.close();
        }
        factory.close();
    }
}
