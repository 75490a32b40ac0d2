package dev.troth.node.peer;

import dev.troth.proto.Member;
import dev.troth.proto.Reachability;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the route of one incoming stream. Runs on the receiving executor.
 *
 * <p>One subscription is active. While it is silent or stale, the selector also subscribes to the sender's other
 * replicas and, after a second, through relays. The first to report a current replica becomes active and the rest are
 * cancelled. The old subscription stays in that race, so a false suspicion costs only duplicate slices. Direct routes are
 * probed for as long as a relay is active.
 *
 * <p>A light stream over a long distance also has a standby: a second direct subscription that delivers the same slices.
 * A lost packet or a pause of one replica then delays nothing.
 *
 * <p>Durations are sums of ticks, so a pause of this replica does not count as the peer's silence.
 */
final class RouteSelector {
    private static final long SILENCE_MARGIN_MILLIS = 200;
    private static final long RELAY_DELAY_MILLIS = 1_000;
    private static final long RELAY_PROBE_INTERVAL_MILLIS = 400;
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

    private final StreamReceiver receiver;
    private final ReceivedStream stream;
    private final String sender;
    private final List<Subscription> subscriptions = new ArrayList<>();
    private List<ReplicaLink> links = List.of();
    private @Nullable Subscription active;
    private @Nullable Subscription standby;
    private @Nullable Subscription lastWorking;
    private long standbyDelayMillis;
    private int standbyFailureCount;
    private long unhealthyMillis;
    private long relayProbeDelayMillis;
    private int nextReplicaIndex;

    RouteSelector(StreamReceiver receiver, ReceivedStream stream, String sender) {
        this.receiver = receiver;
        this.stream = stream;
        this.sender = sender;
    }

    /** Keeps the links to the members that remain, and closes the others. */
    void setMembers(List<Member> members) {
        List<ReplicaLink> previous = links;
        links = members.stream()
                .map(member -> previous.stream()
                        .filter(link -> link.connectsTo(member))
                        .findFirst()
                        .orElseGet(() -> new ReplicaLink(receiver, sender, member)))
                .toList();
        previous.stream().filter(link -> !links.contains(link)).forEach(ReplicaLink::close);
    }

    /** Subscribes to one replica. Receivers pass different values of {@code ordinal}, which spreads their load. */
    void start(int ordinal) {
        active = subscribe(links.get(ordinal % links.size()), null);
    }

    void onTick(long elapsedMillis) {
        links.forEach(link -> link.onTick(elapsedMillis));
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
        standbyDelayMillis -= elapsedMillis;
        probeDirectRoutes();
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
        if (!subscription.heartbeat.getCurrent()) {
            probeDirectRoutes();
            return;
        }
        boolean replacesRelay = active != null && active.relayed && (!subscription.relayed || isOverdue(active));
        if (!isHealthy() || replacesRelay) {
            active = subscription;
        }
        lastWorking = active;
        unhealthyMillis = 0;
        if (subscription.equals(active)
                && subscriptions.size() > 1
                && !(subscription.relayed && isOverdue(subscription))) {
            subscriptions.stream()
                    .filter(other -> !other.equals(subscription) && !other.equals(standby))
                    .filter(other -> other.relayed || !subscription.relayed)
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
        links.forEach(ReplicaLink::close);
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
    ReplicaLink findDirectLink() {
        return active != null && !active.relayed && isHealthy() ? active.link : null;
    }

    private boolean isHealthy() {
        return active != null && active.heartbeat.getCurrent() && !isSilent(active);
    }

    private boolean isSilent(Subscription subscription) {
        return subscription.silentMillis
                > receiver.getContext().getSettings().getHeartbeatIntervalMillis()
                        + SILENCE_MARGIN_MILLIS
                        + Math.min(stream.getRoundTripMillis(), SILENCE_MARGIN_MILLIS);
    }

    private static boolean isOverdue(Subscription subscription) {
        return subscription.unproductiveMillis
                > RELAY_TIMEOUT_MILLIS + subscription.getPartialBytes() / MIN_RELAY_BYTES_PER_MILLI;
    }

    /** A request that goes unanswered makes the link replace its connection, so a silent one gets it early. */
    private long getRenewalIntervalMillis(Subscription subscription) {
        return LinkSettings.RENEWAL_INTERVAL_MILLIS / (isSilent(subscription) ? 4 : 1);
    }

    private void probeDirectRoutes() {
        if (active != null && !active.relayed) {
            boolean isConnecting = !active.hasHeartbeat() && !isSilent(active);
            if (isConnecting || isHealthy()) {
                return;
            }
        }
        for (ReplicaLink link : links) {
            if (link.isAvailable() && findSubscription(link) == null) {
                subscribe(link, null);
            }
        }
    }

    private void updateStandby() {
        if (standby != null && (standby.equals(active) || !subscriptions.contains(standby))) {
            standby = null;
            standbyFailureCount++;
        }
        ReplicaLink activeLink = findDirectLink();
        if (activeLink == null) {
            return;
        }
        if (standby != null) {
            boolean hasFailed = standby.hasHeartbeat()
                    ? !standby.heartbeat.getCurrent() || isSilent(standby)
                    : standby.silentMillis > CONNECT_TIMEOUT_MILLIS;
            if (hasFailed || !stream.needsStandby()) {
                cancel(standby);
            }
        } else if (standbyDelayMillis <= 0 && stream.needsStandby()) {
            standbyDelayMillis = STANDBY_RETRY_MILLIS;
            int distance = 1 + standbyFailureCount % (links.size() - 1);
            ReplicaLink link = links.get((links.indexOf(activeLink) + distance) % links.size());
            if (link.isAvailable() && findSubscription(link) == null) {
                standby = subscribe(link, null);
            }
        }
    }

    private void probeRelay() {
        if (relayProbeDelayMillis > 0) {
            return;
        }
        relayProbeDelayMillis = RELAY_PROBE_INTERVAL_MILLIS;
        List<ReplicaLink> relays = receiver.listDirectLinks();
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
