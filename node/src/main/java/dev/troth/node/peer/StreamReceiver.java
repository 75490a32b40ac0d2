package dev.troth.node.peer;

import dev.troth.ledger.Protobufs;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.stream.InboxState;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.Certificate;
import dev.troth.proto.ConflictEvidence;
import dev.troth.proto.GroupReport;
import dev.troth.proto.Organization;
import dev.troth.proto.Reachability;
import dev.troth.proto.ReceptionReport;
import dev.troth.proto.RelayedResponse;
import dev.troth.proto.Retirement;
import dev.troth.proto.Slice;
import dev.troth.proto.StreamRequest;
import dev.troth.proto.StreamResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives all incoming streams during one term of leadership. {@link #getSlices},
 * {@link #getReceivedBytesPerSecond} and {@link #stop} may be called on any thread; everything else runs on the receiving executor.
 */
final class StreamReceiver {
    private static final long TICK_MILLIS = 50;
    private static final long REPORT_INTERVAL_MILLIS = 1_000;
    private static final Logger LOGGER = LoggerFactory.getLogger(StreamReceiver.class);

    private final PeerContext context;
    private final SerialExecutor executor;
    private final Tunnels tunnels;
    private final RelayGrants grants;
    private final EvidenceStore evidence;
    private final StreamSuspensions suspensions;
    private final Consumer<GroupReport.Builder> statusListener;
    private final SliceListener sliceListener;
    private final SliceQueue slices;
    private final ReceptionStallTimer certificationStall = new ReceptionStallTimer();
    private final SortedMap<String, ReceivedStream> streams = new TreeMap<>();

    /** Closed. Other streams may still name one of them as their relay. */
    private final Map<String, ReceivedStream> retiredStreams = new HashMap<>();

    private List<Reachability> reportedReachability = List.of();
    private long reportAgeMillis;
    private long lastSubscriptionId;
    private volatile boolean stopped;
    private boolean congested;
    private long tickBytes;
    /** Decays with a time constant of four ticks. */
    private volatile long receivedBytesPerSecond;

    StreamReceiver(
            PeerContext context,
            SerialExecutor executor,
            Tunnels tunnels,
            RelayGrants grants,
            EvidenceStore evidence,
            StreamSuspensions suspensions,
            Consumer<GroupReport.Builder> statusListener,
            SliceListener sliceListener) {
        this.context = context;
        this.executor = executor;
        this.tunnels = tunnels;
        this.grants = grants;
        this.evidence = evidence;
        this.suspensions = suspensions;
        this.statusListener = statusListener;
        this.sliceListener = sliceListener;
        // Smaller than the step by which a window is extended, so that freed space is never overlooked for long.
        long reportThresholdBytes = context.getSettings().getWindowBytes() / 8;
        slices = new SliceQueue(reportThresholdBytes, sender -> executor.execute(() -> extendWindows(sender)));
    }

    void start(InboxState state) {
        addStreams(state);
        executor.schedule(Duration.ofMillis(TICK_MILLIS), this::onTick);
    }

    void stop() {
        stopped = true;
        executor.execute(
                () -> streams.values().forEach(stream -> stream.getRoutes().close()));
    }

    SliceQueue getSlices() {
        return slices;
    }

    boolean hasCongestedStream() {
        return congested;
    }

    long getReceivedBytesPerSecond() {
        return receivedBytesPerSecond;
    }

    void addReceivedBytes(long byteCount) {
        tickBytes += byteCount;
    }

    PeerContext getContext() {
        return context;
    }

    SerialExecutor getExecutor() {
        return executor;
    }

    Tunnels getTunnels() {
        return tunnels;
    }

    RelayGrants getGrants() {
        return grants;
    }

    long allocateSubscriptionId() {
        return ++lastSubscriptionId;
    }

    long getQueuedBytes(String sender) {
        return slices.getQueuedBytes(sender);
    }

    void enqueueSlice(Slice slice, boolean isDeferrable) {
        slices.add(slice);
        sliceListener.onSliceQueued(slice, isDeferrable);
    }

    void reportConflict(String sender, ConflictEvidence conflict) {
        evidence.add(sender, conflict);
        reportStatuses();
    }

    /** Returns a new list with the link of each peer whose stream needs no relay. */
    List<ReplicaLink> listWorkingLinks() {
        return streams.values().stream()
                .map(stream -> stream.getRoutes().findWorkingLink())
                .filter(Objects::nonNull)
                .collect(Collectors.toCollection(ArrayList::new));
    }

    /** Returns whether {@code link} carries the active route of any stream. */
    boolean isActiveLink(ReplicaLink link) {
        return streams.values().stream().anyMatch(stream -> stream.getRoutes().isActiveLink(link));
    }

    /** Returns the greatest congestion margin of the streams whose active route uses {@code link}, relayed ones included. */
    long getActiveMarginMillis(ReplicaLink link) {
        return streams.values().stream()
                .map(ReceivedStream::getRoutes)
                .filter(routes -> routes.isActiveLink(link))
                .mapToLong(RouteSelector::getMarginMillis)
                .max()
                .orElse(0);
    }

    /** Returns the links to all replicas of {@code link}'s organization: proxied ones if it is proxied, and otherwise direct ones. */
    List<ReplicaLink> listAlternativeLinks(ReplicaLink link) {
        SenderLinks links = getStream(link.getOrganizationId()).getRoutes().getLinks();
        return link.getProxyId() == null ? links.listDirectLinks() : links.listProxiedLinks();
    }

    long getRoundTripMillis(String organizationId) {
        return getStream(organizationId).getRoundTripMillis();
    }

    /** Returns the time by which congestion extends the timeouts of the stream from {@code organizationId}. */
    long getMarginMillis(String organizationId) {
        return getStream(organizationId).getRoutes().getMarginMillis();
    }

    void onResponse(ReplicaLink link, StreamResponse response) {
        if (!response.hasRelayed()) {
            dispatchResponse(link.getOrganizationId(), link, response);
            return;
        }
        RelayedResponse relayed = response.getRelayed();
        try {
            dispatchResponse(
                    relayed.getSender(),
                    link,
                    Protobufs.parse(StreamResponse.parser(), relayed.getResponse(), "a relayed response"));
        } catch (VerificationException exception) {
            // The sender or the relay is faulty. The link stays, and the subscription times out if this continues.
            LOGGER.debug("Ignoring a frame from {}: {}", link.getOrganizationId(), exception.getMessage());
        }
    }

    @Nullable
    ReceptionReport createReceptionReport(String sender, StreamRequest request) {
        ReceivedStream stream = streams.get(sender);
        if (stream == null || stopped || context.getRetirements().isRetired(sender)) {
            return null;
        }
        InboxState inbox = context.getInboxState();
        ReceptionReport report = stream.createReceptionReport(inbox.getReceivedCount(sender));
        List<Certificate> epochEnds = inbox.getKeyHistory(sender);
        long epoch = request.getSenderKeyEpoch();
        return report != null && request.hasSenderKeyEpoch() && epoch >= 0 && epoch < epochEnds.size()
                ? report.toBuilder().setEpochEnd(epochEnds.get((int) epoch)).build()
                : report;
    }

    void requestFlush(String sender) {
        ReceivedStream stream = streams.get(sender);
        if (stream != null && !stopped) {
            stream.requestFlush();
            slices.listSlices(sender).forEach(slice -> sliceListener.onSliceQueued(slice, /* isDeferrable= */ false));
        }
    }

    void probeRoutes(String sender) {
        ReceivedStream stream = streams.get(sender);
        if (stream != null && !stopped) {
            stream.getRoutes().probeRoutes();
        }
    }

    void onLinkDrained(ReplicaLink link) {
        ReceivedStream stream = streams.get(link.getOrganizationId());
        if (stream != null && !stopped) {
            stream.onLinkDrained(link);
        }
    }

    /** Call it when {@code link} is receiving bytes, behind which its subscriptions' frames wait. */
    void onLinkProgress(ReplicaLink link) {
        for (ReceivedStream stream : streams.values()) {
            Subscription subscription = stream.getRoutes().findSubscription(link);
            if (subscription != null) {
                stream.getRoutes().onLinkProgress(subscription);
            }
        }
    }

    void onLinkClosed(ReplicaLink link) {
        streams.values().forEach(stream -> stream.getRoutes().onLinkClosed(link));
    }

    private void dispatchResponse(String sender, ReplicaLink link, StreamResponse response) {
        ReceivedStream stream = streams.get(sender);
        if (stream != null && !stopped && !suspensions.isSuspended(sender)) {
            stream.onResponse(link, response);
        }
    }

    private void extendWindows(String sender) {
        ReceivedStream stream = streams.get(sender);
        if (stream != null && !stopped) {
            stream.extendWindows();
        }
    }

    private void onTick() {
        if (stopped) {
            return;
        }
        // A stream that is new in the certified state is empty, because only this receiver proposes slices.
        addStreams(context.getInboxState());
        closeRetiredStreams();
        streams.values().forEach(stream -> stream.onTick(TICK_MILLIS));
        certificationStall.onTick(TICK_MILLIS, context.getHeight(), hasUncertifiedInput());
        congested =
                streams.values().stream().anyMatch(stream -> stream.getRoutes().isCongested());
        long previousRate = receivedBytesPerSecond;
        receivedBytesPerSecond = (3 * previousRate + tickBytes * 1_000 / TICK_MILLIS) / 4;
        tickBytes = 0;
        reportAgeMillis += TICK_MILLIS;
        if (reportAgeMillis >= REPORT_INTERVAL_MILLIS || !listReachability().equals(reportedReachability)) {
            grants.refreshCredentials();
            reportStatuses();
        }
        executor.schedule(Duration.ofMillis(TICK_MILLIS), this::onTick);
    }

    private boolean hasUncertifiedInput() {
        return streams.values().stream().anyMatch(ReceivedStream::hasUncertifiedMessages);
    }

    private void addStreams(InboxState state) {
        List<Organization> organizations = state.getFederation().getOrganizationsList();
        if (streams.size() + 1 >= organizations.size()) {
            return;
        }
        for (Organization organization : organizations) {
            String sender = organization.getId();
            if (state.hasPeer(sender)
                    && !streams.containsKey(sender)
                    && !context.getRetirements().isRetired(sender)) {
                var stream = new ReceivedStream(this, state, sender);
                streams.put(sender, stream);
                stream.getRoutes().start();
            }
        }
    }

    private List<Reachability> listReachability() {
        return streams.values().stream()
                .flatMap(stream -> Stream.of(stream.getOneWayReachability(), stream.getTwoWayReachability()))
                .toList();
    }

    private void reportStatuses() {
        reportAgeMillis = 0;
        reportedReachability = listReachability();
        GroupReport.Builder report = GroupReport.newBuilder();
        streams.forEach((sender, stream) -> {
            report.addPeers(stream.createStatus().addAllConflicts(evidence.getConflicts(sender)));
            if (certificationStall.hasExpired()
                    || stream.getOneWayReachability() == Reachability.REACHABILITY_UNREACHABLE) {
                report.addSilentPeerIds(sender);
            }
        });
        statusListener.accept(report);
    }

    private void closeRetiredStreams() {
        for (Retirement retirement : context.getRetirements().listRetirements()) {
            ReceivedStream stream = streams.remove(retirement.getId());
            if (stream != null) {
                retiredStreams.put(retirement.getId(), stream);
                stream.getRoutes().close();
            }
        }
    }

    private ReceivedStream getStream(String sender) {
        return Objects.requireNonNull(streams.getOrDefault(sender, retiredStreams.get(sender)));
    }
}
