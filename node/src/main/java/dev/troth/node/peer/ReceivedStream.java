package dev.troth.node.peer;

import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.KeySets;
import dev.troth.ledger.stream.Inbox;
import dev.troth.ledger.stream.InboxState;
import dev.troth.ledger.stream.SliceVerdict;
import dev.troth.ledger.stream.Slices;
import dev.troth.node.group.GroupMesh;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.Certificate;
import dev.troth.proto.ConflictEvidence;
import dev.troth.proto.InboundStream;
import dev.troth.proto.KeySet;
import dev.troth.proto.PeerStatus;
import dev.troth.proto.Reachability;
import dev.troth.proto.ReceptionReport;
import dev.troth.proto.Slice;
import dev.troth.proto.SliceFragment;
import dev.troth.proto.StreamHeartbeat;
import dev.troth.proto.StreamRequest;
import dev.troth.proto.StreamResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stream from one peer: verification, flow control and link measurements. Its inbox is speculative. It runs ahead of
 * the replicated one by the slices that are queued or proposed, and is discarded when this replica stops leading. Runs on
 * the receiving executor.
 */
final class ReceivedStream {
    /** A slice waits for its successors only if it is small, because then its certificate is most of its cost. */
    private static final int MAX_DEFERRED_SLICE_BYTES = 16 << 10;

    private static final int MAX_DEFERRED_SLICE_COUNT = 16;
    /** TCP needs two round trips or more to repair a loss. Below this, a standby costs more latency than it saves. */
    private static final long MIN_STANDBY_ROUND_TRIP_MILLIS = 60;

    private static final long MAX_STANDBY_BYTES_PER_SECOND = 512 << 10;
    private static final long MIN_BUSY_BYTES_PER_SECOND = 100;
    /** A sender normally learns a new key set from the stream within this time. */
    private static final long KEY_HISTORY_INTERVAL_MILLIS = 3_000;

    /** A longer round trip may have waited in a queue in one direction, so it only bounds the clock skew. */
    private static final long MAX_SYMMETRIC_ROUND_TRIP_MILLIS = 200;

    /** Several times the delay after which a rejected route is tried again. */
    private static final long REJECTION_EXPIRY_MILLIS = 5_000;

    /** No slice is deferred for this long after a request to flush, because the awaited one may have crossed that request. */
    private static final long FLUSH_DURATION_MILLIS = 1_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(ReceivedStream.class);

    private final StreamReceiver receiver;
    private final PeerContext context;
    private final String sender;
    private final Inbox inbox;
    private final RouteSelector routes;
    private final ReceptionStallTimer rejectionStall = new ReceptionStallTimer();
    /** Any fragment restarts it, because newer heartbeats may be queued behind fragments, even duplicate ones. */
    private final ReceptionStallTimer senderLagStall = new ReceptionStallTimer();

    private long receivedFragmentCount;
    private long lastFragmentNanos;
    private long rejectionAgeMillis = REJECTION_EXPIRY_MILLIS;
    private long flushRemainingMillis;
    private InboundStream cursor;
    private long roundTripMillis;
    /** The lesser of the last two measurements, which one pause does not raise. */
    private long sustainedRoundTripMillis;

    private long clockSkewMillis;
    private boolean measured;
    /** This organization's key epoch in the sender's log, as the sender last reported it. */
    private long reportedKeyEpoch = Long.MAX_VALUE;

    private long keyEpochLagMillis;
    /** The links that {@link #addKeyHistoryIfRefused} has handled in the last {@link #refusalAgeMillis}. */
    private final Set<ReplicaLink> informedLinks = new HashSet<>();

    private long refusalAgeMillis;
    /** The epoch of the sender's members that the routes lead to. */
    private long routedKeyEpoch = -1;
    /** By the id of the replica that got them, since the last accepted slice. */
    private final Map<String, Integer> disputeCounts = new HashMap<>();
    /** The bytes of accepted slices, decaying with a time constant of one second. */
    private long bytesPerSecond;

    ReceivedStream(StreamReceiver receiver, InboxState state, String sender) {
        this.receiver = receiver;
        this.context = receiver.getContext();
        this.sender = sender;
        inbox = new Inbox(state);
        cursor = inbox.getStream(sender);
        lastFragmentNanos = context.getEnvironment().getMonotonicNanos();
        routes = new RouteSelector(receiver, this, sender);
        updateMembers();
    }

    private void updateMembers() {
        if (context.getDirectory().getLatestEpoch(sender, cursor.getKeySet()) != routedKeyEpoch) {
            KeySet keySet = context.getDirectory().selectLatest(sender, cursor.getKeySet());
            routedKeyEpoch = keySet.getEpoch();
            routes.setMembers(context.getDirectory().listTargets(sender, keySet));
        }
    }

    RouteSelector getRoutes() {
        return routes;
    }

    long getRoundTripMillis() {
        return roundTripMillis;
    }

    /**
     * Returns the least timeout for this stream's silence. A retransmission, or a small congestion window, stalls a working
     * connection for one or two round trips.
     */
    long getMinTimeoutMillis() {
        return Math.min(3 * sustainedRoundTripMillis, LinkSettings.MAX_SILENCE_MILLIS);
    }

    /** Returns whether the stream is distant enough to gain from a second route, and light enough to afford one. */
    boolean needsStandby() {
        return sustainedRoundTripMillis >= MIN_STANDBY_ROUND_TRIP_MILLIS && isLight();
    }

    /** Returns whether a slice has arrived in about the last two seconds. */
    boolean isBusy() {
        return bytesPerSecond >= MIN_BUSY_BYTES_PER_SECOND;
    }

    boolean isLight() {
        return bytesPerSecond <= MAX_STANDBY_BYTES_PER_SECOND;
    }

    /** Returns whether the last heartbeat of {@code subscription} reported messages that have not arrived. */
    boolean hasBacklog(Subscription subscription) {
        return subscription.heartbeat.getSentCount() > cursor.getReceivedCount();
    }

    void onTick(long elapsedMillis) {
        bytesPerSecond -= bytesPerSecond * elapsedMillis / 1_000;
        updateMembers();
        routes.onTick(elapsedMillis);
        rejectionAgeMillis += elapsedMillis;
        flushRemainingMillis -= elapsedMillis;
        rejectionStall.onTick(elapsedMillis, cursor.getReceivedCount(), isRejectingBacklog());
        if (isAwaitingFrame()) {
            // The frame may belong to another stream of a relay, so it does not restart the timer.
            senderLagStall.onUnconfirmedTick(elapsedMillis, receivedFragmentCount, isSenderBehind());
        } else {
            senderLagStall.onTick(elapsedMillis, receivedFragmentCount, isSenderBehind());
        }
        sendMissedKeyHistory(elapsedMillis);
        refusalAgeMillis += elapsedMillis;
        if (refusalAgeMillis >= KEY_HISTORY_INTERVAL_MILLIS) {
            refusalAgeMillis = 0;
            informedLinks.clear();
        }
    }

    /** A sender that missed a removed replica's return reads only the first request of its connections, and answers none. */
    private void addKeyHistoryIfRefused(ReplicaLink link, StreamRequest.Builder request) {
        if (link.getProxyId() != null || link.hasConnection() || !informedLinks.add(link)) {
            return;
        }
        boolean wasMember = false;
        for (KeySet keySet : KeySets.listEpochs(
                context.getInitialKeySet(), receiver.getGrants().listEpochEnds(0))) {
            boolean isMember = GroupMesh.getMemberIds(keySet).contains(context.getReplicaId());
            if (wasMember && !isMember) {
                request.addAllReceiverKeyHistory(receiver.getGrants().listEpochEnds(keySet.getEpoch()));
                return;
            }
            wasMember = isMember;
        }
    }

    /** A sender that has none of this organization's present addresses cannot learn them from its stream. */
    private void sendMissedKeyHistory(long elapsedMillis) {
        List<Certificate> epochEnds = receiver.getGrants().listEpochEnds(reportedKeyEpoch);
        keyEpochLagMillis = epochEnds.isEmpty() ? 0 : keyEpochLagMillis + elapsedMillis;
        Subscription active = routes.getActive();
        if (keyEpochLagMillis >= KEY_HISTORY_INTERVAL_MILLIS && active != null) {
            // Only the sender's next answer causes a repetition.
            reportedKeyEpoch = Long.MAX_VALUE;
            keyEpochLagMillis = 0;
            sendRequest(active, createRequest(active).addAllReceiverKeyHistory(epochEnds));
        }
    }

    /** Returns null if the cursor is before {@code certifiedCount}, which shows that another leader has received the stream. */
    @Nullable
    ReceptionReport createReceptionReport(long certifiedCount) {
        ReceptionReport.Builder report = ReceptionReport.newBuilder().setReachability(routes.getReachability());
        if (cursor.hasLastCertificate()) {
            report.setLastCertificate(cursor.getLastCertificate());
        }
        return cursor.getReceivedCount() < certifiedCount ? null : report.build();
    }

    boolean hasUncertifiedMessages() {
        return cursor.getReceivedCount() > context.getInboxState().getReceivedCount(sender);
    }

    /** One faulty route beside an active one that has nothing to deliver is no failure of the stream. */
    private boolean isRejectingBacklog() {
        Subscription active = routes.getActive();
        return rejectionAgeMillis < REJECTION_EXPIRY_MILLIS
                && (active == null || !active.hasHeartbeat() || hasBacklog(active));
    }

    /** Replicas that have lost their disks hear each other, and so report that they are current. */
    private boolean isSenderBehind() {
        Subscription route = routes.getLastWorking();
        return route != null && route.heartbeat.getSentCount() < cursor.getReceivedCount();
    }

    private boolean isAwaitingFrame() {
        Subscription route = routes.getLastWorking();
        return route != null && route.awaitingFrame;
    }

    /** Heartbeats are of no use while all slices are rejected, or while the sender lacks messages that it has sent. */
    Reachability getOneWayReachability() {
        return rejectionStall.hasExpired() || senderLagStall.hasExpired()
                ? Reachability.REACHABILITY_UNREACHABLE
                : routes.getReachability();
    }

    /** Also tests the opposite direction, because a sender that receives nothing answers no pledge. */
    Reachability getTwoWayReachability() {
        Subscription route = routes.getLastWorking();
        return route != null && route.heartbeat.getNotReceiving()
                ? Reachability.REACHABILITY_UNREACHABLE
                : getOneWayReachability();
    }

    /** Returns the status in the form of a {@code GroupReport}. */
    PeerStatus.Builder createStatus() {
        Reachability reachability = getTwoWayReachability();
        PeerStatus.Builder status =
                PeerStatus.newBuilder().setOrganizationId(sender).setReachability(reachability);
        Subscription route = routes.getLastWorking();
        if (route != null && reachability == Reachability.REACHABILITY_REACHABLE) {
            status.setRelayId(route.relayed ? route.link.getOrganizationId() : "")
                    .setProxyReplicaId(Objects.requireNonNullElse(route.link.getProxyId(), ""));
            if (measured) {
                status.setRoundTripMillis(roundTripMillis).setClockSkewMillis(clockSkewMillis);
            }
        }
        return status;
    }

    void onResponse(ReplicaLink link, StreamResponse response) {
        Subscription subscription = routes.findSubscription(link);
        boolean isFragment = response.hasFragment() || response.hasEncryptedFragment();
        if (response.hasHeartbeat()) {
            link.onHeartbeat();
        }
        if (subscription != null && response.getKindCase() == StreamResponse.KindCase.KIND_NOT_SET) {
            subscription.onResponse();
            routes.onBytesReceived(subscription, false);
            return;
        }
        if (subscription == null || subscription.id != response.getSubscriptionId()) {
            if (isFragment) {
                link.onFragmentDiscarded(response.getSerializedSize());
            }
            return;
        }
        if (isFragment || subscription.awaitingFrame) {
            routes.onBytesReceived(subscription, true);
        }
        subscription.onResponse();
        subscription.silentMillis = 0;
        routes.detectQueue(
                subscription,
                response.hasHeartbeat() && !response.getHeartbeat().hasRequestNanos());
        try {
            if (response.hasHeartbeat()) {
                verifySlices(subscription);
                onHeartbeat(subscription, response.getHeartbeat());
            } else if (isFragment) {
                onFragment(subscription, subscription.readFragment(response));
            }
        } catch (VerificationException exception) {
            reject(subscription, exception);
        }
    }

    /** Call it when {@code link}, which connects to the sender, has no more frames waiting. */
    void onLinkDrained(ReplicaLink link) {
        Subscription subscription = routes.findSubscription(link);
        if (subscription != null) {
            try {
                verifySlices(subscription);
            } catch (VerificationException exception) {
                reject(subscription, exception);
            }
        }
    }

    /** Extends each subscription's window once a quarter of it is free, so that most slices need no answer. */
    void extendWindows() {
        for (Subscription subscription : routes.getSubscriptions()) {
            long limitBytes = subscription.receivedBytes + getFreeBytes(subscription);
            if (limitBytes - subscription.limitBytes >= getWindowBytes(subscription) / 4) {
                sendRequest(subscription);
            }
        }
    }

    void sendRequest(Subscription subscription) {
        sendRequest(subscription, createRequest(subscription));
    }

    /** Asks the sender for the batches that it is delaying. A subscription that starts later gets them unasked. */
    void requestFlush() {
        flushRemainingMillis = FLUSH_DURATION_MILLIS;
        Subscription active = routes.getActive();
        if (active != null) {
            sendRequest(active, createRequest(active).setFlush(true));
        }
    }

    void sendCancellation(Subscription subscription) {
        subscription.link.send(createRequest(subscription).setCancel(true).build());
    }

    private void reject(Subscription subscription, VerificationException cause) {
        LOGGER.warn(
                "Rejected data of {}'s stream from {}: {}",
                sender,
                subscription.link.getOrganizationId(),
                cause.getMessage());
        rejectionAgeMillis = 0;
        routes.reject(subscription);
    }

    private void onHeartbeat(Subscription subscription, StreamHeartbeat heartbeat) {
        subscription.heartbeat = heartbeat;
        if (heartbeat.hasReceiverKeyEpoch()) {
            reportedKeyEpoch = heartbeat.getReceiverKeyEpoch();
        }
        if (heartbeat.hasRequestNanos()) {
            subscription.awaitingAnswer = false;
            subscription.unansweredMillis = 0;
            // However long it was queued, the answer to a request that followed the last fragment is newer than the
            // cursor.
            if (heartbeat.getRequestNanos() - lastFragmentNanos > 0
                    && subscription.equals(routes.getLastWorking())
                    && isSenderBehind()) {
                senderLagStall.confirmStall();
            }
        }
        if (!subscription.hasHeartbeat()) {
            subscription.firstAnswerMillis = subscription.unproductiveMillis;
            subscription.connectMillis = subscription.unproductiveMillis;
        }
        // The first answer may have waited for a TLS handshake.
        if (subscription.heartbeatCount++ > 0
                && heartbeat.hasRequestNanos()
                && subscription.equals(routes.getActive())) {
            Environment environment = context.getEnvironment();
            long previousMillis = roundTripMillis;
            roundTripMillis = Math.max(
                    0, TimeUnit.NANOSECONDS.toMillis(environment.getMonotonicNanos() - heartbeat.getRequestNanos()));
            sustainedRoundTripMillis = Math.min(previousMillis, roundTripMillis);
            long minSkewMillis = heartbeat.getWallMillis() - environment.getWallMillis();
            clockSkewMillis = roundTripMillis <= MAX_SYMMETRIC_ROUND_TRIP_MILLIS
                    ? minSkewMillis + roundTripMillis / 2
                    : Math.clamp(clockSkewMillis, minSkewMillis, minSkewMillis + roundTripMillis);
            measured = true;
            subscription.firstAnswerMillis = 0;
        }
        // Each request is answered by a heartbeat, so only the periodic ones may cause another. The earlier cursor
        // keeps a replica that trails another route by milliseconds from being disputed.
        if (heartbeat.getCurrent()
                && (heartbeat.getSentCount() < subscription.heartbeatCursor || hasOtherMessages(heartbeat))
                && !heartbeat.hasRequestNanos()) {
            sendDispute(subscription);
        }
        subscription.heartbeatCursor = cursor.getReceivedCount();
        routes.onHeartbeat(subscription);
        extendWindows();
    }

    private void onFragment(Subscription subscription, SliceFragment fragment) throws VerificationException {
        // After a change of route, a correct sender can have two windows in flight. One slice that is larger than that
        // may be followed by a window of fragments; rejecting those only makes the sender repeat them.
        long maxQueuedBytes = 3 * context.getSettings().getWindowBytes();
        if (receiver.getQueuedBytes(sender) > maxQueuedBytes) {
            throw new VerificationException("more than " + maxQueuedBytes + " bytes already wait for a block");
        }
        long previousCount = cursor.getReceivedCount();
        Slice slice = subscription.appendFragment(fragment);
        receivedFragmentCount++;
        lastFragmentNanos = context.getEnvironment().getMonotonicNanos();
        routes.onFragmentReceived(subscription, fragment.getData().size());
        if (slice != null) {
            onSlice(subscription, slice, fragment.getDeferrable());
        }
        routes.onFragmentProcessed(subscription, cursor.getReceivedCount() > previousCount);
        extendWindows();
    }

    /**
     * Defers verification while the link has more frames waiting. When this executor falls behind, it therefore verifies
     * one certificate for many slices, and catches up.
     */
    private void onSlice(Subscription subscription, Slice slice, boolean isDeferrable) throws VerificationException {
        if (!slice.getSender().equals(sender)) {
            throw new VerificationException("a slice names another sender");
        }
        subscription.areSlicesDeferrable =
                isDeferrable && (subscription.areSlicesDeferrable || subscription.unverifiedSlices.isEmpty());
        subscription.unverifiedSlices.add(slice);
        if (subscription.relayed
                || subscription.unverifiedSlices.size() == MAX_DEFERRED_SLICE_COUNT
                || slice.getSerializedSize() > MAX_DEFERRED_SLICE_BYTES) {
            verifySlices(subscription);
        }
    }

    private void verifySlices(Subscription subscription) throws VerificationException {
        if (subscription.unverifiedSlices.isEmpty()) {
            return;
        }
        List<Slice> slices = new ArrayList<>(subscription.unverifiedSlices);
        subscription.unverifiedSlices.clear();
        while (slices.size() > 1 && Slices.getEndSequence(slices.getFirst()) <= cursor.getReceivedCount()) {
            slices.removeFirst();
        }
        Slice joined = slices.getFirst();
        for (int index = 1; joined != null && index < slices.size(); index++) {
            joined = SliceBuilder.join(joined, slices.get(index));
        }
        if (slices.size() > 1 && joined != null && inbox.accept(joined) instanceof SliceVerdict.Accepted) {
            onAccepted(subscription, joined);
            return;
        }
        // One at a time, the slices also show which is at fault, and whether it is evidence of a fork.
        for (Slice slice : slices) {
            acceptSlice(subscription, slice);
        }
    }

    private void acceptSlice(Subscription subscription, Slice slice) throws VerificationException {
        switch (inbox.accept(slice)) {
            case SliceVerdict.Accepted _ -> onAccepted(subscription, slice);
            case SliceVerdict.Stale _ -> {}
            case SliceVerdict.Gap _ ->
                throw new VerificationException("a slice starts at sequence " + slice.getFirstSequence()
                        + ", after the cursor " + cursor.getReceivedCount());
            case SliceVerdict.Invalid(String reason) -> {
                ConflictEvidence evidence = inbox.findEndedEpochConflict(slice);
                if (evidence != null) {
                    receiver.reportConflict(sender, evidence);
                }
                // The slice may belong to a second history, with keys that only its sender knows.
                if (cursor.hasLastCertificate()) {
                    sendDispute(subscription);
                }
                throw new VerificationException(reason);
            }
            case SliceVerdict.Conflict(ConflictEvidence evidence) -> {
                receiver.reportConflict(sender, evidence);
                sendDispute(subscription);
                throw new VerificationException(evidence.getDescription());
            }
        }
    }

    private void onAccepted(Subscription subscription, Slice slice) {
        cursor = inbox.getStream(sender);
        receiver.enqueueSlice(slice, subscription.areSlicesDeferrable && flushRemainingMillis <= 0);
        disputeCounts.clear();
        bytesPerSecond += slice.getSerializedSize();
        subscription.unproductiveMillis = 0;
        if (subscription.relayed) {
            // The grant must move with the cursor.
            sendRequest(subscription);
        }
        updateMembers();
    }

    /** A second history with an equal message count sends no slice that could be compared. */
    private boolean hasOtherMessages(StreamHeartbeat heartbeat) {
        return heartbeat.getSentCount() == cursor.getReceivedCount()
                && cursor.hasLastCertificate()
                && !cursor.getChainHash().startsWith(heartbeat.getChainHashPrefix());
    }

    /**
     * Shows the sender a certificate, so that it can tell whether it lost blocks. It can verify only the epochs that
     * both histories share, so successive disputes take the last certificate of each epoch, from the latest down.
     */
    private void sendDispute(Subscription subscription) {
        int latestEpoch = Math.clamp(subscription.heartbeat.getKeyEpoch(), 0, cursor.getKeyHistoryCount());
        int epoch = latestEpoch
                - Math.floorMod(
                        disputeCounts.merge(subscription.link.getMember().getId(), 1, Integer::sum) - 1,
                        latestEpoch + 1);
        Certificate certificate =
                epoch < cursor.getKeyHistoryCount() ? cursor.getKeyHistory(epoch) : cursor.getLastCertificate();
        sendRequest(subscription, createRequest(subscription).setDisputedCertificate(certificate));
    }

    private void sendRequest(Subscription subscription, StreamRequest.Builder request) {
        long freeBytes = getFreeBytes(subscription);
        request.setCursor(cursor.getReceivedCount())
                .setDisputesInvalidSlices(true)
                .setReceivedBytes(subscription.receivedBytes)
                .setWindowBytes(freeBytes)
                .setRequestNanos(context.getEnvironment().getMonotonicNanos());
        if (cursor.getReceivedCount() == 0) {
            request.setFederationId(context.getFederation().getId());
        }
        if (cursor.getKeyHistoryCount() > 0) {
            request.setSenderEpochEndFingerprint(RotationConfirmations.computeFingerprint(
                    cursor.getKeyHistoryList().getLast()));
        }
        if (routes.getReachability() == Reachability.REACHABILITY_UNREACHABLE && !subscription.relayed) {
            addKeyHistoryIfRefused(subscription.link, request);
        }
        Subscription.RelayRoute relay = subscription.relay;
        if (relay != null) {
            request.setRelay(receiver.getGrants()
                    .authorizeRelay(
                            request,
                            subscription.link.getOrganizationId(),
                            relay.decryptor().getEncryptionKey())
                    .setReplicaIndex(relay.replicaIndex()));
        }
        subscription.limitBytes = subscription.receivedBytes + freeBytes;
        subscription.requestAgeMillis = 0;
        subscription.awaitingAnswer = true;
        subscription.link.send(request.build());
    }

    private StreamRequest.Builder createRequest(Subscription subscription) {
        return StreamRequest.newBuilder()
                .setSender(sender)
                .setReceiver(context.getOrganizationId())
                .setSubscriptionId(subscription.id);
    }

    /** Only the active subscription may assemble a slice that is larger than the window. */
    private long getFreeBytes(Subscription subscription) {
        long partialBytes = subscription.equals(routes.getActive()) ? 0 : subscription.getPartialBytes();
        long freeBytes = context.getSettings().getWindowBytes() - receiver.getQueuedBytes(sender) - partialBytes;
        return Math.clamp(Math.min(freeBytes, routes.getAllowedBytes(subscription)), 0, getWindowBytes(subscription));
    }

    /** The windows of all streams through one proxy must fit in the 16 MiB that it queues for the leader. */
    private long getWindowBytes(Subscription subscription) {
        return context.getSettings().getWindowBytes() / (subscription.link.getProxyId() == null ? 1 : 4);
    }
}
