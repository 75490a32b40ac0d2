package dev.troth.client;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Determines whether a silent channel is slow, has a dead connection, or leads to a failed replica. A channel that
 * is not silent is left only if its replica reports that it is not ready.
 *
 * <p>A probe on the channel itself queues behind its uploads. If that probe is late, every replica is probed on a new
 * connection, so that the suspect and its alternatives are compared under equal conditions. Polls run one at a time.
 */
final class LivenessProbe implements AutoCloseable {
    /** About as long as a group needs to replace a paused leader. journal/client-hedging.md has the options. */
    static final Duration DEFAULT_FAILOVER_TIMEOUT = Duration.ofMillis(200);

    /** Covers the TCP handshake, the TLS handshake and a request at a round-trip time of 1 s. */
    static final Duration NEW_CONNECTION_TIMEOUT = Duration.ofSeconds(5);

    /** A long poll is silent by design, so a replica that has answered a probe is probed less often than one that has just stopped. */
    private static final Duration REPEATED_PROBE_INTERVAL = Duration.ofMillis(160);

    private static final int STALL_TIMEOUT_FACTOR = 6;
    private static final long MIN_UPLOAD_BYTES_PER_SECOND = 16_000;

    private final List<ReplicaChannel> channels;
    private final ReplicaChannel suspect;
    private final String token;
    private final Duration failoverTimeout;
    private final int backoffFactor;
    private final boolean isSilent;
    private final long startNanos;
    private final ReplicaProbe channelProbe;
    private List<ReplicaChannel> newChannels = List.of();
    private List<ReplicaProbe> newProbes = List.of();
    private Duration comparisonStart = Duration.ZERO;
    private @Nullable ReplicaChannel replacement;

    /** @param backoffFactor multiplies the timeouts after which the calls of {@code suspect} are cancelled */
    LivenessProbe(
            List<ReplicaChannel> channels,
            ReplicaChannel suspect,
            String token,
            Duration failoverTimeout,
            int backoffFactor) {
        this.channels = channels;
        this.suspect = suspect;
        this.token = token;
        this.failoverTimeout = failoverTimeout;
        this.backoffFactor = backoffFactor;
        this.isSilent = isSilent(suspect, failoverTimeout);
        this.startNanos = suspect.getNanos();
        this.channelProbe = new ReplicaProbe(suspect, token);
    }

    static boolean isSilent(ReplicaChannel channel, Duration failoverTimeout) {
        return !getTimeUntilSilence(channel, failoverTimeout).isPositive();
    }

    static Duration getTimeUntilSilence(ReplicaChannel channel, Duration failoverTimeout) {
        Duration timeout = failoverTimeout.dividedBy(2);
        if (channel.wasLastProgressAProbe() && failoverTimeout.compareTo(REPEATED_PROBE_INTERVAL) > 0) {
            timeout = Collections.max(List.of(timeout, REPEATED_PROBE_INTERVAL));
        }
        return timeout.minusNanos(channel.getNanos() - channel.getLastProgressNanos());
    }

    /** Sends the probes that are due, and returns whether the check has ended. */
    boolean pollProbes() {
        channelProbe.sendRequestIfDue();
        if (channelProbe.isReady()) {
            suspect.recordProbeLatency(channelProbe.getLatency());
            return true;
        }
        if (isSilent && suspect.hasRespondedSince(startNanos)) {
            suspect.raiseProbeLatency(Duration.ofNanos(suspect.getNanos() - startNanos));
            return true;
        }
        if (!isSilent && !channelProbe.hasFailed()) {
            // Silence ends this check, so that the pool starts one with timeouts.
            return isSilent(suspect, failoverTimeout);
        }
        Duration elapsed = Duration.ofNanos(suspect.getNanos() - startNanos);
        if (newProbes.isEmpty()) {
            Duration probeTimeout =
                    Collections.min(List.of(getProbeTimeout(suspect.getProbeLatency()), getStallTimeout()));
            if (!channelProbe.hasFailed() && elapsed.compareTo(probeTimeout) < 0) {
                return false;
            }
            comparisonStart = elapsed;
            // The TLS handshake of a possible failover overlaps the probes.
            channels.forEach(ReplicaChannel::connect);
            newChannels = channels.stream().map(ReplicaChannel::createCopy).toList();
            newProbes = newChannels.stream()
                    .map(channel -> new ReplicaProbe(channel, token))
                    .toList();
        }
        newProbes.forEach(ReplicaProbe::sendRequestIfDue);
        return compareReplicas(elapsed.minus(comparisonStart));
    }

    /** Returns the channel that takes over: the suspect itself if only its connection is dead, or null for no change. */
    @Nullable
    ReplicaChannel getReplacement() {
        return replacement;
    }

    private boolean compareReplicas(Duration elapsed) {
        ReplicaProbe suspectProbe = newProbes.get(channels.indexOf(suspect));
        if (suspectProbe.isReady() && !channelProbe.hasFailed()) {
            Duration timeout = getStallTimeout()
                    .plus(suspectProbe.getLatency())
                    .plusSeconds(suspect.estimateUploadBytes() / MIN_UPLOAD_BYTES_PER_SECOND);
            return replaceAfterTimeout(suspect, elapsed, timeout);
        }
        for (int index = 0; index < channels.size(); index++) {
            ReplicaProbe probe = newProbes.get(index);
            if (probe.isReady() && !probe.equals(suspectProbe)) {
                boolean failed = channelProbe.hasFailed() || suspectProbe.hasFailed();
                return replaceAfterTimeout(
                        channels.get(index),
                        elapsed,
                        failed ? Duration.ZERO : getComparisonTimeout(probe.getLatency()));
            }
        }
        return elapsed.compareTo(NEW_CONNECTION_TIMEOUT.plus(failoverTimeout)) >= 0;
    }

    private boolean replaceAfterTimeout(ReplicaChannel candidate, Duration elapsed, Duration timeout) {
        if (elapsed.compareTo(timeout.multipliedBy(backoffFactor)) >= 0) {
            replacement = candidate;
        }
        return replacement != null;
    }

    private Duration getProbeTimeout(Duration expectedLatency) {
        return Collections.max(List.of(failoverTimeout.dividedBy(4), expectedLatency.multipliedBy(2)));
    }

    /** The suspect has already had one probe's timeout. */
    private Duration getComparisonTimeout(Duration alternativeLatency) {
        return Collections.max(List.of(failoverTimeout.dividedBy(8), alternativeLatency.multipliedBy(2)));
    }

    private Duration getStallTimeout() {
        return failoverTimeout.multipliedBy(STALL_TIMEOUT_FACTOR);
    }

    @Override
    public void close() {
        channelProbe.close();
        newChannels.forEach(ReplicaChannel::close);
    }
}
