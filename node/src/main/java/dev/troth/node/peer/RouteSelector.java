package dev.troth.node.peer;

import dev.troth.node.peer.Subscription.RouteKind;
import dev.troth.proto.Member;
import dev.troth.proto.Reachability;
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
 * <p>One subscription is active. While it is silent or stale, the selector also subscribes to the sender's other
 * replicas, through this organization's other replicas (proxies) and, after a second, through relays. The first to report
 * a current replica becomes active, and those of the same or a worse {@link RouteKind} are cancelled. The old subscription
 * stays in that race, so a false suspicion costs only duplicate slices. Better kinds are probed until one works.
 *
 * <p>A light stream over a long distance also has a standby: a second subscription that delivers the same slices, if
 * possible through a proxy. A lost packet, a slow link of this replica or a pause of the sender's then delays nothing.
 *
 * <p>Durations are sums of ticks, so a pause of this replica does not count as the peer's silence.
 */
final class RouteSelector {
    private static final long SILENCE_MARGIN_MILLIS = 200;
    private static final long RELAY_DELAY_MILLIS = 1_000;
    private static final long PROBE_INTERVAL_MILLIS = 400;
    /** For a standby or a relay. It covers two hops and the relay's TLS handshake with the sender, on slow links too. */
    private static final long CONNECT_TIMEOUT_MILLIS = 2_000;
    /** A relay can forge heartbeats and withhold slices, so one that delivers nothing for this long is replaced. */
    private static final long RELAY_TIMEOUT_MILLIS = 3_000;
    /** A large slice extends that timeout for as long as it arrives at this rate. */
    private static final long MIN_RELAY_BYTES_PER_MILLI = 250;
    /** Longer than a switch to another replica of the sender, which should not show in the status. */
    private static final long UNKNOWN_DELAY_MILLIS = 1_000;

    /** Longer than a failover, so that losing one replica refuses no pledge. */
    private static final long UNREACHABLE_DELAY_MILLIS = 3_000;

    private static final long REJECTION_DELAY_MILLIS = 1_000;
    private static final long STANDBY_RETRY_MILLIS = 1_000;

    /** A proxied route stays as the standby for this long after a direct one returns, in case that one is intermittent. */
    private static final long PROXY_HOLD_MILLIS = 5_000;

    /** For TCP, TLS and the first request. */
    private static final int CONNECT_ROUND_TRIPS = 3;

    private final StreamReceiver receiver;
    private final ReceivedStream stream;
    private final String sender;
    private final List<Subscription> subscriptions = new ArrayList<>();
    private final SenderLinks links;
    private final Map<String, Integer> attemptCountsByProxy = new HashMap<>();
    private @Nullable Subscription active;
    private @Nullable Subscription standby;
    private @Nullable Subscription lastWorking;
    private long standbyDelayMillis;
    private long standbyHoldMillis;
    private int standbyFailureCount;
    private long unhealthyMillis;
    private long proxiedMillis;
    private long proxyProbeDelayMillis;
    private long relayProbeDelayMillis;
    private int nextReplicaIndex;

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
        links.onTick(elapsedMillis);
        for (Subscription subscription : List.copyOf(subscriptions)) {
            subscription.onTick(elapsedMillis);
            if (subscription.relayed && !subscription.equals(active) && isOverdue(subscription)) {
                cancel(subscription);
            } else if (subscription.requestAgeMillis >= getRenewalIntervalMillis(subscription)) {
                stream.sendRequest(subscription);
            }
        }
        unhealthyMillis = isHealthy() ? 0 : unhealthyMillis + elapsedMillis;
        relayProbeDelayMillis -= elapsedMillis;
        proxiedMillis = active != null && active.getKind() == RouteKind.PROXIED ? proxiedMillis + elapsedMillis : 0;
        proxyProbeDelayMillis -= elapsedMillis;
        standbyDelayMillis -= elapsedMillis;
        standbyHoldMillis -= elapsedMillis;
        probeDirectRoutes();
        probeProxies();
        updateStandby();
        if (unhealthyMillis >= RELAY_DELAY_MILLIS || (active != null && active.relayed && isOverdue(active))) {
            probeRelay();
        }
    }

    /** Call it after {@code subscription} has taken a heartbeat. */
    void onHeartbeat(Subscription subscription) {
        // A slice before the heartbeat may have removed this route's replica from the key set. As the active route, an
        // ended subscription would get no ticks, and so never count as silent.
        if (!subscriptions.contains(subscription)) {
            return;
        }
        if (!isWorking(subscription)) {
            probeDirectRoutes();
            return;
        }
        if (active == null || !isHealthy() || (active.relayed && isOverdue(active))) {
            active = subscription;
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
            active = subscription;
        }
        lastWorking = active;
        unhealthyMillis = 0;
        if (subscription.equals(active)
                && subscriptions.size() > 1
                && !(subscription.relayed && isOverdue(subscription))) {
            subscriptions.stream()
                    .filter(other -> !other.equals(subscription) && !other.equals(standby))
                    .filter(other -> !other.isPreferredTo(subscription))
                    .toList()
                    .forEach(this::cancel);
        }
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

    Reachability getReachability() {
        if (unhealthyMillis >= UNREACHABLE_DELAY_MILLIS) {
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

    private boolean isHealthy() {
        return active != null && isWorking(active);
    }

    private boolean isWorking(Subscription subscription) {
        return subscription.heartbeat.getCurrent() && !isSilent(subscription);
    }

    /** A route that delivers heartbeats but loses requests counts too, because its window and its renewal will run out. */
    private boolean isSilent(Subscription subscription) {
        long timeoutMillis = receiver.getContext().getSettings().getHeartbeatIntervalMillis() + SILENCE_MARGIN_MILLIS;
        long roundTripMillis = stream.getRoundTripMillis();
        return subscription.silentMillis > timeoutMillis + Math.min(roundTripMillis, SILENCE_MARGIN_MILLIS)
                || subscription.unansweredMillis > timeoutMillis + 2 * roundTripMillis;
    }

    private static boolean isOverdue(Subscription subscription) {
        return subscription.unproductiveMillis
                > RELAY_TIMEOUT_MILLIS + subscription.getPartialBytes() / MIN_RELAY_BYTES_PER_MILLI;
    }

    /** A request that goes unanswered makes the link replace its connection, so a silent one gets it early. */
    private long getRenewalIntervalMillis(Subscription subscription) {
        return LinkSettings.RENEWAL_INTERVAL_MILLIS / (isSilent(subscription) ? 4 : 1);
    }

    /** Returns whether the active route is of {@code kind} or a better one, and is healthy or still connecting. */
    private boolean hasRoute(RouteKind kind) {
        return active != null
                && active.getKind().compareTo(kind) <= 0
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
            if (standby.hasHeartbeat() ? !isWorking(standby) : standby.silentMillis > CONNECT_TIMEOUT_MILLIS) {
                cancel(standby);
            } else if (standbyHoldMillis <= 0
                    && (!stream.needsStandby() || standby.link.connectsTo(activeLink.getMember()))) {
                cancel(standby);
                standby = null;
                standbyFailureCount = 0;
            }
        } else if (standbyDelayMillis <= 0 && stream.needsStandby()) {
            standbyDelayMillis = STANDBY_RETRY_MILLIS;
            List<ReplicaLink> candidates = links.listStandbyLinks(activeLink).stream()
                    .filter(this::isUnused)
                    .toList();
            if (!candidates.isEmpty()) {
                standby = subscribe(candidates.get(standbyFailureCount % candidates.size()), null);
            }
        }
    }

    private void probeRelay() {
        if (relayProbeDelayMillis > 0) {
            return;
        }
        relayProbeDelayMillis = PROBE_INTERVAL_MILLIS;
        List<ReplicaLink> relays = receiver.listWorkingLinks();
        // A connection carries one subscription per stream, so a second one would end the active one.
        if (active != null && isHealthy()) {
            relays.remove(active.link);
        }
        relays.removeIf(link -> link.getOrganizationId().equals(sender));
        if (relays.isEmpty()) {
            return;
        }
        RandomGenerator random = receiver.getContext().getEnvironment().getRandom();
        ReplicaLink link = relays.get(random.nextInt(relays.size()));
        Subscription existing = findSubscription(link);
        if (existing != null) {
            if (isMakingProgress(existing)) {
                return;
            }
            cancel(existing);
        }
        subscribe(link, new Subscription.RelayRoute(nextReplicaIndex++, new RelayCipher.Decryptor(random)));
    }

    /** Returns whether a relayed subscription is still connecting, or is delivering a slice. */
    private static boolean isMakingProgress(Subscription subscription) {
        return subscription.hasHeartbeat()
                ? subscription.getPartialBytes() > 0 && !isOverdue(subscription)
                : subscription.unproductiveMillis < CONNECT_TIMEOUT_MILLIS;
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
        stream.sendCancellation(subscription);
    }
}
