package dev.troth.node.peer;

import dev.troth.node.peer.Subscription.RouteKind;
import dev.troth.proto.Member;
import dev.troth.proto.Reachability;
import dev.troth.protocol.Mutation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the route of one incoming stream. Runs on the receiving executor.
 *
 * <p>One subscription is active. While it is silent, stale or named in a {@link FailureNotices failure notice}, the selector also subscribes to the sender's other
 * replicas, through this organization's other replicas (proxies) and, after a second, through relays. The first to report
 * a current replica becomes active, and those of the same or a worse {@link RouteKind} are cancelled. The old subscription
 * stays in that race, so a false suspicion costs only duplicate slices. Better kinds are probed until one works.
 * A relay then stays as the {@link FallbackRelay}.
 *
 * <p>A slow route is not a failed one. Any received byte is progress, and only the active subscription fetches a backlog,
 * because the routes may share one narrow link. In case they do not, a congested stream tries a standby at growing intervals,
 * or a {@link HedgedRelayRequest} if it is relayed.
 *
 * <p>A light stream over a long distance also has a standby: a second subscription that delivers the same slices, if
 * possible through a proxy. A lost packet, a slow link of this replica or a pause of the sender's then delays nothing.
 * So has a light stream on whose route a queue grows, because the narrow link may be one machine's, and a busy stream while its
 * heartbeat is overdue.
 *
 * <p>Durations are sums of ticks, so a pause of this replica does not count as the peer's silence.
 */
final class RouteSelector {
    private static final long SILENCE_MARGIN_MILLIS = 200;
    private static final long RELAY_DELAY_MILLIS = 1_000;
    private static final long PROBE_INTERVAL_MILLIS = 400;
    /** For a standby or a relay. It covers two hops and the relay's TLS handshake with the sender, on slow links too. */
    private static final long CONNECT_TIMEOUT_MILLIS = 2_000;
    /** Every fourth attempt to relay waits twice as long, every sixteenth four times, and so on up to this power of two. */
    private static final int MAX_CONNECT_BACKOFF_EXPONENT = 3;
    /** Lets a light stream change its route without another round trip, and repeats little of a backlog. */
    private static final long PROBE_BYTES = 16 << 10;
    /** On a congested route, a standby stays only while it is the first to deliver a slice this often. */
    private static final long STANDBY_TRIAL_MILLIS = 1_000;

    /** The relay repeats a failed connection meanwhile, so this does not delay the end of a partition. */
    private static final long MAX_HANDSHAKE_DELAY_MILLIS = 15_000;

    private static final int MAX_PROBE_BACKOFF_EXPONENT = 5;
    private static final long MIN_TRIAL_INTERVAL_MILLIS = 2_000;
    private static final long MAX_TRIAL_INTERVAL_MILLIS = 60_000;
    /** Longer than a switch to another replica of the sender, which should not show in the status. */
    private static final long UNKNOWN_DELAY_MILLIS = 1_000;

    /** Longer than a failover, so that losing one replica refuses no pledge. */
    private static final long UNREACHABLE_DELAY_MILLIS = 3_000;

    private static final long REJECTION_DELAY_MILLIS = 1_000;
    private static final long STANDBY_RETRY_MILLIS = 1_000;

    /** A proxied route stays as the standby for this long after a direct one returns, in case that one is intermittent. */
    private static final long PROXY_HOLD_MILLIS = 5_000;

    /** A light stream keeps a standby for this long after a queue has last grown on its route. */
    private static final long QUEUED_HOLD_MILLIS = 3_000;

    /** For TCP, TLS and the first request. */
    private static final int CONNECT_ROUND_TRIPS = 3;

    private final StreamReceiver receiver;
    private final ReceivedStream stream;
    private final String sender;
    private final List<Subscription> subscriptions = new ArrayList<>();
    private final SenderLinks links;
    private final Map<String, Integer> attemptCountsByProxy = new HashMap<>();
    private final Map<ReplicaLink, Integer> attemptCountsByRelay = new HashMap<>();
    private final CongestionEstimator congestion = new CongestionEstimator();
    private final SilenceDetector silence = new SilenceDetector();
    private final StallDetector stalls = new StallDetector();
    private final FallbackRelay fallback = new FallbackRelay();
    private @Nullable Subscription active;
    private @Nullable Subscription standby;
    private @Nullable Subscription lastWorking;
    private @Nullable HedgedRelayRequest hedgedRelayRequest;
    private long standbyDelayMillis;
    private long standbyHoldMillis;
    private long queuedHoldMillis;
    private int standbyFailureCount;
    private long unhealthyMillis;
    private long proxiedMillis;
    private long proxyProbeDelayMillis;
    private long relayProbeDelayMillis;
    /** The probes beside a working relay since the last change of route. */
    private int relayProbeCount;

    private long congestedMillis;
    /** Whether the active route has had a heartbeat since the last tick. */
    private boolean receivedHeartbeat;

    RouteSelector(StreamReceiver receiver, ReceivedStream stream, String sender) {
        this.receiver = receiver;
        this.stream = stream;
        this.sender = sender;
        links = new SenderLinks(receiver, sender);
    }

    void setMembers(List<Member> members) {
        links.setMembers(members);
    }

    void start() {
        active = subscribe(links.getLink(null, 0), null);
    }

    void onTick(long elapsedMillis) {
        links.onTick(elapsedMillis, stream.getMinTimeoutMillis(), congestion.getMarginMillis());
        measureProgress(elapsedMillis);
        for (Subscription subscription : List.copyOf(subscriptions)) {
            subscription.onTick(elapsedMillis);
            if (isRelayProbe(subscription) && isOverdue(subscription)) {
                cancel(subscription);
            } else if (subscription.requestAgeMillis >= getRenewalIntervalMillis(subscription)) {
                stream.sendRequest(subscription);
            }
        }
        long intervalMillis = receiver.getContext().getSettings().getHeartbeatIntervalMillis();
        silence.onTick(
                elapsedMillis, active == null || !active.hasHeartbeat() ? 0 : active.silentMillis - intervalMillis);
        Subscription expired = fallback.pollExpiry(elapsedMillis);
        if (expired != null) {
            cancel(expired);
        }
        unhealthyMillis = isHealthy() ? 0 : unhealthyMillis + elapsedMillis;
        if (!isHealthy()) {
            relayProbeDelayMillis = Math.min(relayProbeDelayMillis, PROBE_INTERVAL_MILLIS);
        }
        relayProbeDelayMillis -= elapsedMillis;
        proxiedMillis = active != null && active.getKind() == RouteKind.PROXIED ? proxiedMillis + elapsedMillis : 0;
        queuedHoldMillis -= elapsedMillis;
        proxyProbeDelayMillis -= elapsedMillis;
        standbyDelayMillis -= elapsedMillis;
        standbyHoldMillis -= elapsedMillis;
        probeRoutes();
        updateStandby();
        updateHedgedRelayRequest(elapsedMillis);
        if (unhealthyMillis >= RELAY_DELAY_MILLIS || (hasOverdueRelay() && hedgedRelayRequest == null)) {
            probeRelay();
        }
    }

    /** Subscribes to the routes that could be better than the active one. */
    void probeRoutes() {
        probeDirectRoutes();
        if (!Mutation.NO_PROXY_ROUTES.isActive()) {
            probeProxies();
        }
    }

    private boolean needsReplacement(Subscription subscription) {
        return stalls.isStalled(subscription) || isReportedAsFailed(subscription);
    }

    private boolean isReportedAsFailed(Subscription subscription) {
        return !subscription.relayed
                && receiver.getContext()
                        .getFailureNotices()
                        .hasFailed(sender, subscription.link.getMember().getId());
    }

    private boolean hasOverdueRelay() {
        return active != null && active.relayed && isOverdue(active);
    }

    private boolean isRelayProbe(Subscription subscription) {
        return subscription.relayed
                && !subscription.equals(active)
                && !isOnTrial(subscription)
                && !fallback.usesSubscription(subscription);
    }

    private boolean isOnTrial(Subscription subscription) {
        return hedgedRelayRequest != null && subscription.equals(hedgedRelayRequest.getCandidate());
    }

    /** Leaving {@code overdue} during a transfer would discard it, and {@code candidate} may be no faster. */
    private void replaceOverdueRelay(Subscription overdue, Subscription candidate) {
        if (!candidate.relayed || !overdue.isTransferring() || !stream.hasBacklog(candidate)) {
            activateRoute(candidate);
        } else if (hedgedRelayRequest == null && !candidate.equals(overdue)) {
            hedgedRelayRequest = new HedgedRelayRequest(
                    candidate, stalls.applyBackoff(STANDBY_TRIAL_MILLIS) + 2 * candidate.firstAnswerMillis);
            subscriptions.stream().filter(this::isRelayProbe).toList().forEach(this::cancel);
            stream.sendRequest(candidate);
        }
    }

    private void updateHedgedRelayRequest(long elapsedMillis) {
        HedgedRelayRequest trial = hedgedRelayRequest;
        if (trial == null || (hasOverdueRelay() && !trial.pollExpiry(elapsedMillis))) {
            return;
        }
        hedgedRelayRequest = null;
        cancel(trial.getCandidate());
        stalls.doubleTimeouts();
    }

    void onFragmentReceived(Subscription subscription, int byteCount) {
        fallback.onFragmentReceived(subscription, subscription.equals(active), byteCount);
    }

    /** Call it after a fragment of {@code subscription} has been processed. */
    void onFragmentProcessed(Subscription subscription, boolean advancedCursor) {
        if (!isOnTrial(subscription) || !subscriptions.contains(subscription)) {
            return;
        }
        if (advancedCursor) {
            activateRoute(subscription);
        }
        stream.sendRequest(subscription);
    }

    private void measureProgress(long elapsedMillis) {
        if (active != null) {
            if (receivedHeartbeat && !active.isTransferring()) {
                congestion.onIdle();
            }
            boolean isWaiting = !active.relayed
                    && stream.hasBacklog(active)
                    && active.limitBytes > active.receivedBytes
                    && !active.awaitingFrame;
            // Data follows the answer that opens the window, so the wait for an answer is no stall.
            active.stalledMillis = isWaiting ? active.stalledMillis + (active.awaitingAnswer ? 0 : elapsedMillis) : 0;
            stalls.onTick(active);
        }
        receivedHeartbeat = false;
        if (!receiver.hasCongestedStream()) {
            congestion.clearSharedMargin();
        }
        congestedMillis = congestion.isCongested() ? congestedMillis + elapsedMillis : 0;
    }

    /** Call it before a fragment of {@code subscription} is processed, and while the bytes before a frame arrive. */
    void onBytesReceived(Subscription subscription, boolean completesFrame) {
        if (subscription.equals(active) && subscription.isTransferring()) {
            congestion.onTransferProgress(subscription.silentMillis);
        }
        subscription.silentMillis = 0;
        subscription.awaitingFrame = !completesFrame;
        if (!completesFrame) {
            subscription.unansweredMillis = 0;
        }
    }

    /** Call it when the link of {@code subscription} is receiving bytes, which may belong to another stream. */
    void onLinkProgress(Subscription subscription) {
        if (!subscription.hasLostSender()) {
            onBytesReceived(subscription, false);
        }
    }

    /** Returns how many more bytes {@code subscription} may fetch in its present role. */
    long getAllowedBytes(Subscription subscription) {
        if (subscription.equals(active) || subscription.equals(standby) || fallback.usesSubscription(subscription)) {
            return Long.MAX_VALUE;
        }
        if (hedgedRelayRequest != null && isOnTrial(subscription)) {
            return hedgedRelayRequest.getWindowBytes();
        }
        boolean mayHaveBacklog = congestion.isCongested() || unhealthyMillis >= UNREACHABLE_DELAY_MILLIS;
        return mayHaveBacklog ? 0 : PROBE_BYTES - subscription.receivedBytes;
    }

    /** Call it after {@code subscription} has taken a heartbeat. */
    void onHeartbeat(Subscription subscription) {
        // A slice before the heartbeat may have removed this route's replica from the key set. As the active route, an
        // ended subscription would get no ticks, and so never count as silent.
        if (!subscriptions.contains(subscription)) {
            return;
        }
        if (subscription.equals(active)) {
            receivedHeartbeat = true;
            if (!stream.hasBacklog(subscription)) {
                stalls.onBacklogDrained();
            }
        } else if ((stalls.hasFailed(subscription) && unhealthyMillis < RELAY_DELAY_MILLIS)
                || (isReportedAsFailed(subscription) && active != null && isHealthy() && !stalls.isStalled(active))) {
            return;
        }
        if (!isWorking(subscription)) {
            // While no replica is current, one that has certified messages still delivers them.
            if (stream.hasBacklog(subscription) && !isHealthy() && !isFetching()) {
                activateRoute(subscription);
            }
            probeDirectRoutes();
            return;
        }
        if (active == null || !isHealthy() || needsReplacement(active)) {
            activateRoute(subscription);
        } else if (hasOverdueRelay()) {
            replaceOverdueRelay(active, subscription);
        } else if (subscription.isPreferredTo(active) && !subscription.awaitingAnswer) {
            // A new route that answers promptly shows that the sender's replica failed, and not this replica's links,
            // unless those were interrupted just before.
            boolean wasInterrupted = standbyHoldMillis > 0
                    || subscription.heartbeatCount > 1
                    || proxiedMillis > SILENCE_MARGIN_MILLIS + CONNECT_ROUND_TRIPS * stream.getRoundTripMillis();
            if (active.getKind() == RouteKind.PROXIED && wasInterrupted) {
                standby = active;
                standbyHoldMillis = PROXY_HOLD_MILLIS;
            }
            activateRoute(subscription);
        }
        if (unhealthyMillis > 0 && !congestion.isCongested() && receiver.hasCongestedStream()) {
            congestion.onSharedStall(SILENCE_MARGIN_MILLIS + unhealthyMillis);
        }
        lastWorking = active;
        unhealthyMillis = 0;
        if (subscription.equals(active)
                && subscriptions.size() > 1
                && !needsReplacement(subscription)
                && !hasOverdueRelay()) {
            subscriptions.stream()
                    .filter(other -> !other.equals(subscription) && !other.equals(standby))
                    .filter(other -> !other.isPreferredTo(subscription) && !fallback.usesSubscription(other))
                    .toList()
                    .forEach(this::cancel);
        }
    }

    /** Call it for each response to {@code subscription}. */
    void detectQueue(Subscription subscription, boolean isPeriodicHeartbeat) {
        long intervalMillis = receiver.getContext().getSettings().getHeartbeatIntervalMillis();
        if (subscription.queue.recordFrame(isPeriodicHeartbeat, intervalMillis) && subscription.equals(active)) {
            queuedHoldMillis = QUEUED_HOLD_MILLIS;
        }
    }

    /** Returns whether the active route, current or not, has a backlog and has not yet had its time to deliver it. */
    private boolean isFetching() {
        return active != null
                && stream.hasBacklog(active)
                && !isSilent(active)
                && ((active.isTransferring() && !active.relayed) || !isOverdue(active));
    }

    private void activateRoute(Subscription subscription) {
        if (subscription.equals(active)) {
            return;
        }
        if (active != null && (active.isTransferring() || stream.hasBacklog(active))) {
            if (isSilent(active)) {
                congestion.onTransferAbandoned();
            } else if (stalls.isStalled(active) || isOverdue(active)) {
                stalls.doubleTimeouts();
            }
            if (!active.heartbeat.getCurrent()) {
                stalls.recordFailure(active);
            }
        }
        fallback.onRouteChanged(active, subscription);
        active = subscription;
        relayProbeCount = 0;
        hedgedRelayRequest = null;
        subscription.unproductiveMillis = 0;
        subscription.stalledMillis = 0;
    }

    /** Ends a subscription that delivered unusable data. A relay's link stays, because it carries other streams. */
    void reject(Subscription subscription) {
        cancel(subscription);
        if (!subscription.relayed) {
            subscription.link.delayRetry(REJECTION_DELAY_MILLIS);
        }
        probeDirectRoutes();
    }

    /** The next tick replaces the subscriptions that used {@code link}. */
    void onLinkClosed(ReplicaLink link) {
        subscriptions.removeIf(subscription -> subscription.link.equals(link));
        if (active != null && active.link.equals(link)) {
            active = null;
        }
    }

    void close() {
        links.close();
    }

    /** A link carries at most one subscription to this stream. */
    @Nullable
    Subscription findSubscription(ReplicaLink link) {
        for (Subscription subscription : subscriptions) {
            if (subscription.link.equals(link)) {
                return subscription;
            }
        }
        return null;
    }

    List<Subscription> getSubscriptions() {
        return Collections.unmodifiableList(subscriptions);
    }

    @Nullable
    Subscription getActive() {
        return active;
    }

    /** A failed route is not congested, although it keeps its margin until a heartbeat arrives. */
    boolean isCongested() {
        return congestion.isCongested() && isHealthy();
    }

    boolean isActiveLink(ReplicaLink link) {
        return active != null && active.link.equals(link);
    }

    long getMarginMillis() {
        return congestion.getMarginMillis();
    }

    Reachability getReachability() {
        if (unhealthyMillis >= Math.max(UNREACHABLE_DELAY_MILLIS, stream.getMinTimeoutMillis())) {
            return Reachability.REACHABILITY_UNREACHABLE;
        }
        return lastWorking != null && unhealthyMillis < UNKNOWN_DELAY_MILLIS
                ? Reachability.REACHABILITY_REACHABLE
                : Reachability.REACHABILITY_UNKNOWN;
    }

    /** Returns the last subscription that was active and healthy, or null if none has been. */
    @Nullable
    Subscription getLastWorking() {
        return lastWorking;
    }

    /** Returns the link to a current replica of the sender, which can relay other streams, or null. */
    @Nullable
    ReplicaLink findWorkingLink() {
        return active != null && !active.relayed && isHealthy() ? active.link : null;
    }

    SenderLinks getLinks() {
        return links;
    }

    private boolean isHealthy() {
        return active != null && isWorking(active);
    }

    private boolean isWorking(Subscription subscription) {
        return subscription.heartbeat.getCurrent() && !isSilent(subscription);
    }

    /** A route that delivers heartbeats but loses requests counts too, because its window and its renewal will run out. */
    private boolean isSilent(Subscription subscription) {
        long timeoutMillis = receiver.getContext().getSettings().getHeartbeatIntervalMillis()
                + SILENCE_MARGIN_MILLIS
                + congestion.getMarginMillis();
        long roundTripMillis = Math.max(stream.getRoundTripMillis(), subscription.firstAnswerMillis);
        return subscription.silentMillis > timeoutMillis + Math.min(roundTripMillis, SILENCE_MARGIN_MILLIS)
                || subscription.unansweredMillis > timeoutMillis + 2 * roundTripMillis;
    }

    private boolean isOverdue(Subscription subscription) {
        return subscription.hasHeartbeat()
                ? stalls.isRelayOverdue(subscription, subscription.firstAnswerMillis + congestion.getMarginMillis())
                : subscription.unproductiveMillis >= subscription.connectTimeoutMillis;
    }

    /** A request that goes unanswered makes the link replace its connection, so a silent one gets it early. */
    private long getRenewalIntervalMillis(Subscription subscription) {
        return LinkSettings.RENEWAL_INTERVAL_MILLIS / (isSilent(subscription) ? 4 : 1);
    }

    /** Returns whether the active route is of {@code kind} or a better one, and is healthy or still connecting. */
    private boolean hasRoute(RouteKind kind) {
        return active != null
                && active.getKind().compareTo(kind) <= 0
                && !needsReplacement(active)
                && (isHealthy() || (!active.hasHeartbeat() && !isSilent(active)));
    }

    private void probeDirectRoutes() {
        if (!hasRoute(RouteKind.DIRECT)) {
            links.listDirectLinks().stream().filter(this::isUnused).forEach(link -> subscribe(link, null));
        }
    }

    /** Each proxy tries one replica of the sender at a time. A silent attempt ends when its link times out. */
    private void probeProxies() {
        if (hasRoute(RouteKind.PROXIED)) {
            attemptCountsByProxy.clear();
            proxyProbeDelayMillis = 0;
            return;
        }
        if (proxyProbeDelayMillis > 0) {
            return;
        }
        proxyProbeDelayMillis = PROBE_INTERVAL_MILLIS;
        subscriptions.stream()
                .filter(other -> other.getKind() == RouteKind.PROXIED)
                .filter(other -> other.hasHeartbeat() && !other.heartbeat.getCurrent())
                .toList()
                .forEach(this::cancel);
        for (String proxyId : links.listProxyIds()) {
            if (subscriptions.stream().noneMatch(other -> !other.relayed && proxyId.equals(other.link.getProxyId()))) {
                ReplicaLink link = links.getLink(proxyId, attemptCountsByProxy.merge(proxyId, 1, Integer::sum) - 1);
                if (isUnused(link)) {
                    subscribe(link, null);
                }
            }
        }
    }

    private boolean isUnused(ReplicaLink link) {
        return link.isAvailable() && findSubscription(link) == null;
    }

    private void updateStandby() {
        if (standby != null && standby.equals(active)) {
            standby = null;
        } else if (standby != null && !subscriptions.contains(standby)) {
            standby = null;
            standbyFailureCount++;
        }
        ReplicaLink activeLink = findWorkingLink();
        if (activeLink == null) {
            return;
        }
        if (standby != null) {
            if (hasStandbyFailed(standby)) {
                cancel(standby);
            } else if (standbyHoldMillis <= 0 && (!needsStandby() || standby.link.connectsTo(activeLink.getMember()))) {
                cancel(standby);
                standby = null;
                standbyFailureCount = 0;
                // A silence may have been the start of a queue, whose standby must not wait for the retry.
                if (!needsStandby() && standbyDelayMillis <= STANDBY_RETRY_MILLIS) {
                    standbyDelayMillis = 0;
                }
            }
        } else if (standbyDelayMillis <= 0 && mayStartStandby()) {
            standbyDelayMillis = Math.clamp(3 * congestedMillis, STANDBY_RETRY_MILLIS, MAX_TRIAL_INTERVAL_MILLIS);
            List<ReplicaLink> candidates = links.listStandbyLinks(activeLink).stream()
                    .filter(this::isUnused)
                    .toList();
            if (!candidates.isEmpty()) {
                standby = subscribe(candidates.get(standbyFailureCount % candidates.size()), null);
            }
        }
    }

    private boolean mayStartStandby() {
        if (congestion.isCongested()) {
            return congestedMillis >= MIN_TRIAL_INTERVAL_MILLIS || (isQueued() && standbyFailureCount == 0);
        }
        return !congestion.hasSharedBottleneck() && needsStandby();
    }

    private boolean needsStandby() {
        return stream.needsStandby()
                || isQueued()
                || (silence.isSuspected() && stream.isBusy())
                || congestion.isCongested();
    }

    private boolean isQueued() {
        return queuedHoldMillis > 0 && stream.isLight();
    }

    private boolean hasStandbyFailed(Subscription subscription) {
        if (!subscription.hasHeartbeat()) {
            return subscription.silentMillis
                    > CONNECT_TIMEOUT_MILLIS + CONNECT_ROUND_TRIPS * stream.getRoundTripMillis();
        }
        return !isWorking(subscription)
                || (congestion.isCongested()
                        && subscription.unproductiveMillis > STANDBY_TRIAL_MILLIS + 2 * subscription.firstAnswerMillis);
    }

    private void probeRelay() {
        if (relayProbeDelayMillis > 0) {
            return;
        }
        // Beside a working relay, the probes' handshakes and heartbeats must not fill a narrow link.
        relayProbeCount = isHealthy() ? Math.min(relayProbeCount + 1, MAX_PROBE_BACKOFF_EXPONENT + 1) : 0;
        relayProbeDelayMillis = PROBE_INTERVAL_MILLIS << Math.max(0, relayProbeCount - 1);
        List<ReplicaLink> relays = receiver.listWorkingLinks();
        // A connection carries one subscription per stream, so a second one would end the active one.
        if (active != null && isHealthy()) {
            relays.remove(active.link);
        }
        relays.removeIf(link -> link.getOrganizationId().equals(sender));
        RandomGenerator random = receiver.getContext().getEnvironment().getRandom();
        if (relays.isEmpty()) {
            // The only relay's replica answers, but has delivered nothing.
            if (active != null && active.relayed && isHealthy()) {
                connectOtherReplica(active.link, random);
            }
            return;
        }
        ReplicaLink link = relays.get(random.nextInt(relays.size()));
        connectRelay(link, random);
        // The replica that serves the relay's own stream may be the only one that cannot reach the sender.
        if (unhealthyMillis >= RELAY_DELAY_MILLIS + CONNECT_TIMEOUT_MILLIS / 2) {
            connectOtherReplica(link, random);
        }
    }

    private void connectOtherReplica(ReplicaLink link, RandomGenerator random) {
        List<ReplicaLink> others = receiver.listAlternativeLinks(link);
        others.removeIf(other -> other.connectsTo(link.getMember()) || !other.isAvailable());
        if (!others.isEmpty()) {
            connectRelay(others.get(random.nextInt(others.size())), random);
        }
    }

    private void connectRelay(ReplicaLink link, RandomGenerator random) {
        long roundTripMillis = Math.min(receiver.getRoundTripMillis(link.getOrganizationId()), CONNECT_TIMEOUT_MILLIS);
        Subscription existing = findSubscription(link);
        if (existing != null) {
            // A retransmission stalls a working connection for less time than its replacement needs to connect.
            boolean mayResume = existing.equals(active)
                    && existing.heartbeat.getCurrent()
                    && existing.silentMillis
                            <= RELAY_DELAY_MILLIS
                                    + Math.max(CONNECT_ROUND_TRIPS * roundTripMillis, existing.connectMillis)
                                    + congestion.getMarginMillis();
            if (mayResume || isMakingProgress(existing)) {
                return;
            }
            cancel(existing);
        }
        // Counted by link, so that each link tries every replica of the sender. The links start at different ones.
        int attempt = attemptCountsByRelay.merge(link, attemptCountsByRelay.size(), (count, _) -> count + 1);
        Subscription subscription =
                subscribe(link, new Subscription.RelayRoute(attempt, new RelayCipher.Decryptor(random)));
        // The relay's distance from the sender is unknown.
        int exponent = Math.min(Integer.numberOfTrailingZeros(attempt + 1) / 2, MAX_CONNECT_BACKOFF_EXPONENT);
        subscription.connectTimeoutMillis =
                (CONNECT_TIMEOUT_MILLIS + (CONNECT_ROUND_TRIPS + 1) * roundTripMillis) << exponent;
        // The first answer waits in the same queue as the relay's own stream, and the handshake may wait at the sender.
        subscription.connectTimeoutMillis += receiver.getMarginMillis(link.getOrganizationId())
                + Math.clamp(unhealthyMillis - UNREACHABLE_DELAY_MILLIS, 0, MAX_HANDSHAKE_DELAY_MILLIS);
    }

    /** Returns whether a relayed subscription is still connecting, or is delivering a slice. */
    private boolean isMakingProgress(Subscription subscription) {
        return (!subscription.hasHeartbeat() || subscription.isTransferring()) && !isOverdue(subscription);
    }

    private Subscription subscribe(ReplicaLink link, Subscription.@Nullable RelayRoute relay) {
        var subscription = new Subscription(receiver.allocateSubscriptionId(), link, relay);
        subscriptions.add(subscription);
        stream.sendRequest(subscription);
        return subscription;
    }

    private void cancel(Subscription subscription) {
        // A subscription has already ended if its link closed, and a cancellation would open that link again.
        if (!subscriptions.remove(subscription)) {
            return;
        }
        if (subscription.equals(active)) {
            active = null;
        }
        if (subscription.isTransferring()
                && !subscription.relayed
                && congestion.isCongested()
                && !receiver.isActiveLink(subscription.link)) {
            subscription.link.close();
        } else {
            stream.sendCancellation(subscription);
        }
    }
}
