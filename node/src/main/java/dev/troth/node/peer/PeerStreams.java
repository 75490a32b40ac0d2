package dev.troth.node.peer;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.core.block.ChainState;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.key.SigningKey;
import dev.troth.ledger.stream.InboxState;
import dev.troth.ledger.stream.StreamHeads;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupLinks;
import dev.troth.node.history.BlockHistory;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.history.Projection;
import dev.troth.node.runtime.Connection;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.Release;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.node.runtime.TickSchedule;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.FailureNotice;
import dev.troth.proto.Federation;
import dev.troth.proto.GroupReport;
import dev.troth.proto.GroupReportOrBuilder;
import dev.troth.proto.Member;
import dev.troth.proto.MemberStatus;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.PeerContact;
import dev.troth.proto.PeerStatus;
import dev.troth.proto.ReceptionReport;
import dev.troth.proto.Retirement;
import dev.troth.proto.RetirementState;
import dev.troth.proto.Slice;
import dev.troth.proto.StreamRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's links to other organizations. Thread-safe. It uses three executors: one sends, one receives and verifies,
 * and one reads the disk, so that neither a backlog nor a flooding peer delays heartbeats.
 */
public final class PeerStreams implements Projection {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerStreams.class);
    private static final int MAX_KEY_HISTORY_BYTES = 1 << 20;

    private final PeerContext context;
    private final GroupLinks links;
    private final BlockHistory history;
    private final StateReader store;
    private final SerialExecutor sendExecutor;
    private final SerialExecutor receiveExecutor;
    private final StreamIndex index;
    private final EvidenceStore evidence;
    private final StreamSuspensions suspensions;
    private final RollbackDetector rollbackDetector;
    private final RelayGrants grants;
    private final GroupMonitor group;
    private final Tunnels tunnels;
    private final PeerStatusTable statuses;
    private final StreamServer server;
    private final ReceptionReporter reporter;
    private final AtomicInteger surveyCount = new AtomicInteger();
    private final AtomicInteger maxOrganizationCount = new AtomicInteger();
    private final UrgentAnnouncements announcements;
    private final CertificatePrefetcher prefetcher;
    private final AtomicReference<@Nullable StreamReceiver> receiver = new AtomicReference<>();
    /** On the monotonic clock, by sender. Confined to the sending executor. */
    private final Map<String, Long> lastFlushNanos = new HashMap<>();

    private final long heapBytes;

    private volatile long memoryDemandBytes;
    private volatile boolean hasCompleteCopy;
    private volatile Supplier<HistoryStatus> historyStatus = () -> HistoryStatus.CONFIRMED;
    private volatile LongSupplier initialTerm = () -> 0;
    private volatile LongSupplier currentTerm = () -> 0;
    private volatile ToLongFunction<String> handshakeTerms = _ -> Long.MAX_VALUE;
    private FailureNotice ownNotice = FailureNotice.getDefaultInstance();
    private int sparePeerIndex;
    private long tickCount;

    /** Registers with {@code links}, so call it before they start. {@code signingKeys} sign relay grants. */
    public PeerStreams(
            Environment environment,
            String organizationId,
            String replicaId,
            Federation federation,
            GroupLinks links,
            BlockHistory history,
            StateReader store,
            Supplier<List<SigningKey>> signingKeys) {
        this.links = links;
        this.history = history;
        this.store = store;
        heapBytes = environment.getMaxHeapBytes();
        context = new PeerContext(environment, organizationId, replicaId, federation);
        sendExecutor = environment.createPeerExecutor("peer-send");
        receiveExecutor = environment.createPeerExecutor("peer-receive");
        SerialExecutor diskExecutor = environment.createExecutor("peer-disk");
        prefetcher = new CertificatePrefetcher(context, receiveExecutor);
        announcements = new UrgentAnnouncements(organizationId);
        index = new StreamIndex(store);
        Disk evidenceDisk = environment.openDisk("evidence");
        evidence = new EvidenceStore(evidenceDisk, diskExecutor);
        grants = new RelayGrants(context, history, signingKeys, diskExecutor);
        group = new GroupMonitor(context);
        tunnels = new Tunnels(context, links);
        var confirmations = new RotationConfirmations(context, history, evidenceDisk, diskExecutor);
        suspensions = new StreamSuspensions(evidence, confirmations, context.getRetirements());
        statuses = new PeerStatusTable(context, evidence, suspensions);
        rollbackDetector = new RollbackDetector(
                context, history, evidence, confirmations, suspensions, () -> historyStatus.get(), diskExecutor);
        reporter = new ReceptionReporter(receiveExecutor, receiver::get);
        server = new StreamServer(
                context,
                sendExecutor,
                group,
                new BacklogReader(context, index, history, diskExecutor),
                grants,
                rollbackDetector,
                suspensions,
                reporter);
        links.register(
                GroupChannel.PEER_STATUS,
                (senderId, message) -> sendExecutor.execute(() -> onGroupReport(senderId, message)));
    }

    /** Call it before {@link #start}. */
    public void setContacts(List<PeerContact> contacts) {
        context.getDirectory().setContacts(contacts);
    }

    /** Call it before {@link #start}. Any thread may call {@code status}. */
    public void setHistoryStatus(Supplier<HistoryStatus> status) {
        historyStatus = status;
    }

    /** Call it before {@link #start}. Each returns a Raft term on any thread: the disk's at the start, the current one, and a member's. */
    public void setTerms(LongSupplier initial, LongSupplier current, ToLongFunction<String> ofMember) {
        handshakeTerms = ofMember;
        initialTerm = initial;
        currentTerm = current;
    }

    /** Call it before the first {@link #onCertified}. */
    public void start() {
        context.getRetirements().loadRows(store);
        ChainState state = history.getChainState();
        context.setChainState(state);
        rollbackDetector.checkStoredEvidence();
        sendExecutor.execute(() -> {
            server.setState(state);
            onTick();
        });
    }

    /** Takes a connection from another organization. */
    public Connection.Listener accept(Connection connection) {
        return server.accept(connection);
    }

    /** Takes only the key history of a serialized {@code StreamRequest} from a former member of {@code peerId}. */
    public void receiveKeyHistory(String peerId, ByteString request) {
        if (request.size() > MAX_KEY_HISTORY_BYTES) {
            return;
        }
        try {
            List<Certificate> epochEnds = StreamRequest.parseFrom(request).getReceiverKeyHistoryList();
            sendExecutor.execute(() -> context.getDirectory().addEpochEnds(context.getInboxState(), peerId, epochEnds));
        } catch (InvalidProtocolBufferException exception) {
            LOGGER.debug("Ignoring a malformed request from a former member of {}", peerId, exception);
        }
    }

    /**
     * Subscribes to every peer at the cursors of {@code state}, and discards the slices of any earlier call.
     *
     * @param state the inbox after every block in this leader's log
     */
    public void startReceiving(InboxState state, SliceListener listener) {
        var next = new StreamReceiver(
                context, receiveExecutor, tunnels, grants, evidence, suspensions, this::publishStatuses, listener);
        receiveExecutor.execute(() -> next.start(state));
        replaceReceiver(next);
    }

    public void stopReceiving() {
        replaceReceiver(null);
    }

    /**
     * Takes verified slices of at most {@code maxBytes} in total, or one larger slice, with an equal share of bytes for
     * each peer. The caller must append them to the log in this order, or else call {@link #startReceiving} again.
     */
    public List<Slice> takeSlices(long maxBytes) {
        return takeSlices(maxBytes, Integer.MAX_VALUE);
    }

    /** As above, but leaves each slice of over {@code maxSliceBytes}, and the later ones of its sender. */
    public List<Slice> takeSlices(long maxBytes, int maxSliceBytes) {
        StreamReceiver current = receiver.get();
        return current == null ? List.of() : current.getSlices().take(maxBytes, maxSliceBytes);
    }

    /** Asks the peers to report their failed members, and leaves those. Call it before {@link #start}. */
    public void subscribeToFailureNotices() {
        context.getIdleConnectionPool().setNoticeListener(this::forwardNotice);
    }

    /** Tells the peers which members of this organization they should not subscribe to. */
    public void setFailedMemberIds(List<String> failedIds) {
        sendExecutor.execute(() -> {
            ownNotice = FailureNotice.newBuilder().addAllFailedIds(failedIds).build();
            server.sendFailureNotice(ownNotice);
        });
    }

    /** Returns the recent rate of all connections on which this replica receives streams without a proxy. */
    public long getReceivedBytesPerSecond() {
        StreamReceiver current = receiver.get();
        return current == null ? 0 : current.getReceivedBytesPerSecond();
    }

    public Duration getMaxDeferral() {
        return Duration.ofMillis(context.getSettings().getDeferralMillis());
    }

    public boolean hasSlices() {
        StreamReceiver current = receiver.get();
        return current != null && !current.getSlices().isEmpty();
    }

    /**
     * Starts to verify the peers' certificates in a block that a follower has appended, while the block waits to be
     * committed. It only fills the cache of valid signatures, so it changes no result.
     */
    public void verifyAhead(ByteString blockBytes) {
        prefetcher.submitBlock(blockBytes);
    }

    /**
     * Asks {@code senderId} for the batches that it is delaying, through the replica that receives its stream. This is
     * a hint: if it is lost, they arrive after the batching interval.
     */
    public void requestFlush(String senderId) {
        sendExecutor.execute(() -> {
            long nowNanos = context.getEnvironment().getMonotonicNanos();
            Long lastNanos = lastFlushNanos.get(senderId);
            if (!context.getInboxState().hasPeer(senderId)
                    || (lastNanos != null && nowNanos - lastNanos < LinkSettings.FLUSH_DURATION_NANOS / 2)) {
                return;
            }
            lastFlushNanos.put(senderId, nowNanos);
            if (!flushIfReceiving(senderId)) {
                broadcastReport(GroupReport.newBuilder().setFlushSenderId(senderId));
            }
        });
    }

    /** {@code readBarrier} completes once this replica has certified every block that was committed before the call. */
    public void setReadBarrier(Supplier<CompletableFuture<?>> readBarrier) {
        reporter.setReadBarrier(readBarrier);
    }

    /**
     * Returns what each of {@code peerIds} has received from this organization, and omits those that do not answer. Meanwhile no
     * replica that hears this one is current.
     */
    public CompletableFuture<SortedMap<String, ReceptionReport>> surveyPeers(List<String> peerIds) {
        surveyCount.incrementAndGet();
        return new PeerStateQuery(
                        context,
                        sendExecutor,
                        peerIds,
                        PeerStateQuery.Goal.UNREACHABLE,
                        context.getKeySet().getEpoch())
                .start()
                .whenComplete((_, _) -> surveyCount.decrementAndGet());
    }

    /**
     * As {@link #surveyPeers}, for every known peer. It takes any report, and does not affect the other replicas. A report has the
     * certificate that ends {@code keyEpoch} of this organization, if its peer has that.
     */
    public CompletableFuture<SortedMap<String, ReceptionReport>> collectReceptionReports(long keyEpoch) {
        List<String> peerIds =
                getPeerStatuses().stream().map(PeerStatus::getOrganizationId).toList();
        return new PeerStateQuery(context, sendExecutor, peerIds, PeerStateQuery.Goal.ANY_REPORT, keyEpoch).start();
    }

    /**
     * Surveys the peers for up to 3 s, and halts this replica if one holds a block that the log lacks. Call it on a leader that has
     * certified its whole log. {@code readHeightSupplier} gives a height that is not below any that was committed before its call, and
     * the result fails if that does.
     */
    public CompletableFuture<Void> checkForRollback(Supplier<CompletableFuture<Long>> readHeightSupplier) {
        return collectReceptionReports(context.getKeySet().getEpoch())
                .thenCompose(reports -> reports.isEmpty()
                        ? CompletableFuture.completedFuture(null)
                        : readHeightSupplier
                                .get()
                                .thenCompose(height -> rollbackDetector.checkReports(reports, height)));
    }

    /** Returns false only if the leader has had no working route from that organization, or that one none from this, for some seconds. */
    public boolean isReachable(String organizationId) {
        return statuses.isReachable(organizationId);
    }

    public List<PeerStatus> getPeerStatuses() {
        return statuses.getStatuses();
    }

    public List<Retirement> listRetirements() {
        return context.getRetirements().listRetirements();
    }

    /** Returns whether {@code peerId} has the state {@code RETIRED}, and not only {@code RETIRING}. */
    public boolean isFullyRetired(String peerId) {
        return listRetirements().stream()
                .anyMatch(retirement -> retirement.getId().equals(peerId)
                        && retirement.getState() == RetirementState.RETIREMENT_STATE_RETIRED);
    }

    /** Returns the heights of this organization's blocks that each start compares with stored evidence. */
    public List<Long> listDisputedHeights() {
        return evidence.listConflicts().stream()
                .map(stored -> Certificates.getTrustedHeader(stored.conflict().getFirst()))
                .filter(header -> header.getOrganizationId().equals(context.getOrganizationId()))
                .map(BlockHeader::getHeight)
                .toList();
    }

    public List<MemberStatus> getMemberStatuses() {
        return group.getMemberStatuses();
    }

    /** Unlike {@link #getMemberStatuses}, it includes the members that joined after this replica's chain state. */
    public List<MemberStatus> getReportedStatuses() {
        return group.getReportedStatuses();
    }

    /** Returns the greatest certified height that a replica of this organization has recently reported. */
    public long getMaxReportedHeight() {
        return group.getMaxReportedHeight();
    }

    @Override
    public void onCertified(CertifiedBlock block) {
        // The task captures only these values, so a queue of tasks keeps no block's inputs or events alive.
        ChainState state = block.sealed().getChainState();
        StreamHeads heads = block.sealed().getStreamHeads();
        Certificate certificate = block.certificate();
        memoryDemandBytes = block.output().getMemoryDemandBytes();
        rollbackDetector.onCertified(state, certificate);
        context.getRetirements().applyEvents(block.output().events());
        context.setChainState(state);
        for (List<OutgoingBatch> batches : heads.getStreams()) {
            if (!batches.getFirst().getReceiver().equals(context.getOrganizationId())) {
                index.add(state.getHeight(), batches);
                batches.forEach(statuses::recordBatch);
            }
        }
        boolean isUrgent = announcements.isUrgent(block.output());
        sendExecutor.execute(() -> server.onCertified(state, heads, certificate, isUrgent));
    }

    @Override
    public void onStateInstalled(ChainState state) {
        context.getRetirements().loadRows(store);
        context.setChainState(state);
        index.clear();
        sendExecutor.execute(() -> server.setState(state));
    }

    /** Sets what this replica reports to the other members. */
    public void setHasCompleteCopy(boolean isComplete) {
        hasCompleteCopy = isComplete;
    }

    /** Returns why this log may be a second history, or an empty string. */
    public String describeDispute() {
        String peerId = suspensions.findDisputingPeerId();
        return peerId == null
                ? ""
                : peerId + " holds a certificate of retired keys that contradicts this log, and has not confirmed their"
                        + " rotation. If this organization was restored from old disks, stop it and restore the lost blocks."
                        + " Otherwise that peer has the retired keys, and `troth organization retire " + peerId
                        + "` resumes the service";
    }

    /** Returns whether a member has reported more admitted organizations than this replica knows. */
    public boolean lacksAdmittedOrganizations() {
        return maxOrganizationCount.get() > context.getFederation().getOrganizationsCount();
    }

    /** Returns whether stored evidence has yet to be compared with the blocks that follow. */
    public boolean hasUnresolvedConflicts() {
        return rollbackDetector.hasUnresolvedConflicts();
    }

    @Override
    public RowSource captureChanges() {
        return index.captureChanges(context.getHeight(), context.getInboxState());
    }

    @Override
    public void onStored(long height) {
        index.onStored(height);
    }

    private void replaceReceiver(@Nullable StreamReceiver next) {
        StreamReceiver previous = receiver.getAndSet(next);
        if (previous != null) {
            previous.stop();
        }
    }

    private void onTick() {
        long intervalMillis = context.getSettings().getHeartbeatIntervalMillis();
        // Before its first block, an organization has no round to which a peer could pledge.
        context.getReception().onTick(intervalMillis, receiver.get() != null || group.getMaxReportedHeight() == 0);
        GroupReport.Builder report = GroupReport.newBuilder();
        if (tickCount++ % (1_000 / intervalMillis) == 0) {
            report.addAllPeerEpochEnds(context.getDirectory().retainPendingEpochEnds(context.getInboxState()));
            report.setConfirmedRotations(rollbackDetector.getConfirmations().getRotations());
            suspensions
                    .getConflictsByPeer()
                    .forEach((peerId, conflict) -> report.putDisputedCertificates(peerId, conflict.getFirst()));
            rollbackDetector.checkSuspensions();
            server.sendFailureNotice(ownNotice);
            if (context.getChainState() != null) {
                report.setOrganizationCount(context.getFederation().getOrganizationsCount());
            }
        }
        if (surveyCount.get() > 0) {
            report.setSurveyingPeers(true);
            group.onSurveying();
        }
        broadcastReport(report);
        group.onTick(report, historyStatus.get(), initialTerm.getAsLong(), handshakeTerms);
        server.onTick(intervalMillis);
        tunnels.onTick(intervalMillis);
        openNextIdleConnection();
        // All senders tick at the same wall times, so a receiver wakes a few times per interval, and not once per
        // sender.
        long delayMillis = TickSchedule.computeDelay(context.getEnvironment().getWallMillis(), intervalMillis);
        sendExecutor.schedule(Duration.ofMillis(delayMillis), this::onTick);
    }

    /** Takes one peer a tick, so that a start causes no burst of handshakes. */
    private void openNextIdleConnection() {
        InboxState state = context.getInboxState();
        int organizationCount = state.getFederation().getOrganizationsCount();
        int ordinal = context.getOrdinal();
        sparePeerIndex = (sparePeerIndex + 1) % organizationCount;
        String peerId = state.getFederation()
                .getOrganizations((ordinal + sparePeerIndex) % organizationCount)
                .getId();
        if (receiver.get() == null
                && state.hasPeer(peerId)
                && !context.getRetirements().isRetired(peerId)) {
            List<Member> members = context.listPeerMembers(peerId);
            context.getIdleConnectionPool()
                    .openSpare(
                            peerId, members.get(context.getFirstMemberIndex(context.getReplicaId()) % members.size()));
        }
    }

    private void forwardNotice(String peerId, FailureNotice notice) {
        if (applyNotice(peerId, notice)) {
            broadcastReport(GroupReport.newBuilder().putFailureNotices(peerId, notice));
        }
    }

    /** Returns false if {@code notice} is ignored. */
    private boolean applyNotice(String peerId, FailureNotice notice) {
        boolean isRecorded = context.getFailureNotices().recordNotice(peerId, notice);
        StreamReceiver current = receiver.get();
        if (isRecorded && current != null) {
            receiveExecutor.execute(() -> current.probeRoutes(peerId));
        }
        return isRecorded;
    }

    private void publishStatuses(GroupReport.Builder report) {
        recordLeaderReport(report);
        broadcastReport(report);
    }

    private void recordLeaderReport(GroupReportOrBuilder report) {
        statuses.update(report.getPeersList());
        context.getReception().onLeaderReport(report.getSilentPeerIdsList());
    }

    private boolean flushIfReceiving(String senderId) {
        StreamReceiver current = receiver.get();
        if (current != null) {
            receiveExecutor.execute(() -> current.requestFlush(senderId));
        }
        return current != null;
    }

    /** Adds this replica's own state to {@code report}, and sends it. */
    private void broadcastReport(GroupReport.Builder report) {
        ChainState state = context.getChainState();
        report.setCertifiedHeight(state == null ? 0 : state.getHeight())
                .setRelease(Release.VERSION)
                .setHeapBytes(heapBytes)
                .setMemoryDemandBytes(memoryDemandBytes)
                .setArchivedHeight(history.getDurableHeight())
                .setLeaderless(!context.getReception().confirmsLeader())
                .setUnconfirmed(historyStatus.get() != HistoryStatus.CONFIRMED)
                .setTerm(currentTerm.getAsLong())
                .setIncomplete(!hasCompleteCopy);
        if (state != null && (report.getLeaderless() || report.getUnconfirmed())) {
            report.setCertifiedTimeMillis(state.getTimeMillis());
        }
        links.broadcast(GroupChannel.PEER_STATUS, report.build().toByteString());
    }

    private void onGroupReport(String senderId, ByteString message) {
        GroupReport report = Protobufs.parseTrusted(GroupReport.parser(), message, "report of " + senderId);
        group.onReport(senderId, report);
        report.getFailureNoticesMap().forEach(this::applyNotice);
        maxOrganizationCount.accumulateAndGet(report.getOrganizationCount(), Math::max);
        context.getReception().onMemberReport(report.getLeaderless());
        report.getConfirmedRotations()
                .getFingerprintsMap()
                .forEach(rollbackDetector.getConfirmations()::recordConfirmation);
        // The sender may hold another history than this replica, so each certificate is checked again.
        if (group.isCaughtUp()) {
            report.getDisputedCertificatesMap()
                    .forEach((peerId, certificate) -> rollbackDetector.submitCertificate(peerId, peerId, certificate));
        }
        for (Certificate epochEnd : report.getPeerEpochEndsList()) {
            String peerId = Certificates.getTrustedHeader(epochEnd).getOrganizationId();
            context.getDirectory().addEpochEnds(context.getInboxState(), peerId, List.of(epochEnd));
        }
        if (!report.getFlushSenderId().isEmpty()) {
            flushIfReceiving(report.getFlushSenderId());
        }
        if (report.getPeersCount() > 0 && receiver.get() == null) {
            recordLeaderReport(report);
        }
    }
}
