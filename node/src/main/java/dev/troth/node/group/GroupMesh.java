package dev.troth.node.group;

import com.google.protobuf.ByteString;
import dev.troth.node.runtime.Connection;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.Network;
import dev.troth.node.runtime.Release;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.GroupReport;
import dev.troth.proto.KeySet;
import dev.troth.proto.LinkHeartbeat;
import dev.troth.proto.Member;
import dev.troth.proto.MemberEpochs;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects the replicas of one organization. Each replica sends on the connections that it opens, and a frame is one
 * channel byte followed by the message. Heartbeats detect silent connections and carry the latest key set, so a replica
 * that knows only an old one learns the members from any replica that it reaches or that reaches it.
 *
 * <p>A revoked replica still has a valid TLS certificate. It receives only heartbeats, from which it learns of its removal,
 * and everything that it sends is dropped, except on {@link GroupChannel#KEY_HISTORY}.
 */
public final class GroupMesh implements GroupLinks {
    static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(500);
    private static final Logger LOGGER = LoggerFactory.getLogger(GroupMesh.class);
    private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(100);

    /** Covers a new process's first TLS handshake on a busy host. */
    private static final Duration FIRST_CONTACT_TIMEOUT = Duration.ofSeconds(2);

    private static final int HEARTBEAT_CODE = 0;
    private static final long MAX_QUEUED_BYTES = 32 << 20;

    /** Bulk traffic is dropped first, so that it cannot fill the queue that consensus needs. */
    private static final long MAX_QUEUED_BULK_BYTES = 16 << 20;

    private final Network network;
    private final LongSupplier nanoClock;
    private final SerialExecutor executor;
    private final String organizationId;
    private final String replicaId;
    private final long incarnation;
    private final Map<Integer, Receiver> receivers = new ConcurrentHashMap<>();
    private final Map<String, OutboundLink> outboundLinks = new ConcurrentSkipListMap<>();
    private final Map<String, InboundProgress> inboundConnections = new ConcurrentHashMap<>();

    private final AtomicReference<MemberDirectory> memberDirectory;
    private volatile Consumer<String> disconnectListener = _ -> {};
    private volatile Consumer<String> progressListener = _ -> {};
    private volatile ObjLongConsumer<String> staleRevocationListener = (_, _) -> {};
    private volatile @Nullable TermSource terms;
    private volatile boolean hasReceivedHeartbeat;
    private volatile long startNanos;
    private boolean started;

    public GroupMesh(Environment environment, String organizationId, String replicaId, KeySet members) {
        this.network = environment.getNetwork();
        this.nanoClock = environment::getMonotonicNanos;
        this.executor = environment.createExecutor("group");
        this.organizationId = organizationId;
        this.replicaId = replicaId;
        this.incarnation = environment.getRandom().nextLong();
        this.memberDirectory = new AtomicReference<>(MemberDirectory.of(members));
    }

    public void start() {
        startNanos = nanoClock.getAsLong();
        executor.execute(() -> {
            started = true;
            updateLinks();
            executor.repeat(HEARTBEAT_INTERVAL, () -> outboundLinks.values().forEach(OutboundLink::sendHeartbeat));
            executor.repeat(PROGRESS_INTERVAL, this::reportProgress);
        });
    }

    /** Returns true from {@link #start} until another replica's member list has arrived, but for a short time at most. */
    public boolean isAwaitingFirstContact() {
        return !hasReceivedHeartbeat && nanoClock.getAsLong() - startNanos < FIRST_CONTACT_TIMEOUT.toNanos();
    }

    /** Reports a certified key set. One of an earlier epoch only supplies the addresses of former members. */
    public void setKeySet(KeySet reported) {
        updateMemberDirectory(current -> current.addKeySet(reported));
    }

    /** Call it before {@link #start}. */
    public void setTermSource(TermSource source) {
        terms = source;
    }

    /** Adds what a stored member list knows. It is in force when this returns. */
    public void mergeMemberDirectory(LinkHeartbeat stored) {
        updateMemberDirectory(current -> current.merge(stored));
    }

    /** Revokes former members that are no longer Raft voters in key epoch {@code epoch}. Heartbeats inform the others. */
    public void revoke(Collection<String> replicaIds, long epoch) {
        updateMemberDirectory(current -> current.revoke(replicaIds, epoch));
    }

    public MemberDirectory getMemberDirectory() {
        return Objects.requireNonNull(memberDirectory.get());
    }

    /** Returns the latest key set known, which may be ahead of the blocks that this replica has executed. */
    public KeySet getKeySet() {
        return getMemberDirectory().keySet();
    }

    /** Returns the IDs of the members of {@code keySet}, in its order. */
    public static List<String> getMemberIds(KeySet keySet) {
        return keySet.getMembersList().stream().map(Member::getId).toList();
    }

    /** Returns whether the latest key set lists {@code memberId}. */
    public boolean isMember(String memberId) {
        for (Member member : getKeySet().getMembersList()) {
            if (member.getId().equals(memberId)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a message to {@code targetId} could be sent now. A caller uses it to skip encoding one. */
    public boolean isConnected(String targetId) {
        OutboundLink link = findTrustedLink(targetId);
        return link != null && link.prepareToSend();
    }

    /** Returns whether bytes are arriving from {@code senderId} that delay its later messages, as on a narrow link. */
    public boolean hasInboundBacklog(String senderId) {
        InboundProgress progress = inboundConnections.get(senderId);
        return progress != null && progress.hasBacklog();
    }

    /** Returns the other replicas to which a link is open, in ascending order. */
    public List<String> getConnectedReplicaIds() {
        return outboundLinks.entrySet().stream()
                .filter(link ->
                        link.getValue().isOpen() && !getMemberDirectory().isRevoked(link.getKey()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** {@code listener} gets the ID of a replica whose inbound connection has closed without a replacement, on an I/O thread. */
    public void setDisconnectListener(Consumer<String> listener) {
        disconnectListener = listener;
    }

    /**
     * {@code listener} gets the ID of a replica about every 100 ms while bytes move to or from it and delay the messages
     * behind them. It must not block.
     */
    public void setProgressListener(Consumer<String> listener) {
        progressListener = listener;
    }

    /**
     * {@code listener} gets the ID and the key epoch of a replica, for each heartbeat in which that still revokes this member.
     * It must not block.
     */
    public void setStaleRevocationListener(ObjLongConsumer<String> listener) {
        staleRevocationListener = listener;
    }

    /** Returns the longest round trip of the open links to {@code replicaIds}, up to a limit, or zero if there is none. */
    public Duration getMaxRoundTrip(Collection<String> replicaIds) {
        long maxNanos = 0;
        for (String targetId : replicaIds) {
            OutboundLink link = outboundLinks.get(targetId);
            if (link != null && link.isOpen()) {
                maxNanos = Math.max(maxNanos, link.getRoundTrip().toNanos());
            }
        }
        return Duration.ofNanos(maxNanos);
    }

    /** Takes over a connection that another replica of this organization opened. */
    public Connection.Listener accept(Connection connection) {
        if (!connection.getRemoteOrganizationId().equals(organizationId)) {
            throw new IllegalArgumentException("A connection from organization " + connection.getRemoteOrganizationId()
                    + " cannot join the group of " + organizationId);
        }
        var progress = new InboundProgress(connection, 2 * HEARTBEAT_INTERVAL.dividedBy(PROGRESS_INTERVAL));
        InboundProgress replaced = inboundConnections.put(connection.getRemoteReplicaId(), progress);
        if (replaced != null) {
            replaced.getConnection().close();
        }
        return new InboundListener(progress);
    }

    @Override
    public void register(GroupChannel channel, Receiver receiver) {
        receivers.put(channel.getCode(), receiver);
    }

    @Override
    public void send(String targetId, GroupChannel channel, ByteString message) {
        OutboundLink link = findTrustedLink(targetId);
        if (link != null) {
            boolean bulk = channel == GroupChannel.BLOCK_TRANSFER
                    || channel == GroupChannel.COMMANDS
                    || channel == GroupChannel.PEER_TUNNEL;
            link.send(createFrame(channel.getCode(), message), bulk ? MAX_QUEUED_BULK_BYTES : MAX_QUEUED_BYTES);
        }
    }

    /** Also sends to former members that are still connected: they vote until the Raft group has removed them. */
    @Override
    public void broadcast(GroupChannel channel, ByteString message) {
        for (String targetId : outboundLinks.keySet()) {
            if (isMember(targetId) || inboundConnections.containsKey(targetId)) {
                send(targetId, channel, message);
            }
        }
    }

    private @Nullable OutboundLink findTrustedLink(String targetId) {
        return getMemberDirectory().isRevoked(targetId) ? null : outboundLinks.get(targetId);
    }

    private void updateMemberDirectory(UnaryOperator<MemberDirectory> update) {
        memberDirectory.updateAndGet(update);
        executor.execute(this::updateLinks);
    }

    private void updateLinks() {
        getMemberDirectory().addresses().forEach((targetId, address) -> {
            if (targetId.equals(replicaId)) {
                return;
            }
            OutboundLink link = outboundLinks.computeIfAbsent(targetId, _ -> createLink(targetId, address));
            link.setMember(started && isMember(targetId));
            link.setAddress(address);
            if (started && isMember(targetId)) {
                link.connectIfNeeded();
            }
        });
    }

    private OutboundLink createLink(String targetId, String initialAddress) {
        return new OutboundLink(
                executor,
                initialAddress,
                (address, listener) -> network.connect(organizationId, targetId, address, listener),
                this::createHeartbeat,
                heartbeat -> receiveHeartbeat(targetId, heartbeat),
                nanoClock);
    }

    /** Without these notices the sender would close the connection for its unanswered heartbeats, and begin again. */
    private void reportProgress() {
        inboundConnections.forEach((senderId, progress) -> {
            Connection connection = progress.getConnection();
            if (progress.pollBacklog()
                    && !getMemberDirectory().isRevoked(senderId)
                    && connection.getQueuedBytes() == 0) {
                LinkHeartbeat notice = LinkHeartbeat.newBuilder()
                        .setIncarnation(incarnation)
                        .setReceiving(true)
                        .build();
                connection.send(createFrame(HEARTBEAT_CODE, notice.toByteString()));
                progressListener.accept(senderId);
            }
        });
    }

    private ByteString createHeartbeat() {
        LinkHeartbeat.Builder heartbeat = getMemberDirectory().encode().setIncarnation(incarnation);
        TermSource source = terms;
        if (source != null) {
            heartbeat.setTerm(source.getTerm());
        }
        return createFrame(HEARTBEAT_CODE, heartbeat.build().toByteString());
    }

    private void receiveHeartbeat(String senderId, @Nullable LinkHeartbeat heartbeat) {
        MemberDirectory previous = getMemberDirectory();
        if (heartbeat == null || previous.isRevoked(senderId)) {
            return;
        }
        if (heartbeat.getReceiving()) {
            progressListener.accept(senderId);
        }
        TermSource source = terms;
        boolean mayBeAbandoned =
                source != null && heartbeat.hasTerm() && source.mayHaveMissedSiteRecovery(heartbeat.getTerm());
        if (!mayBeAbandoned && !previous.equals(memberDirectory.updateAndGet(current -> current.merge(heartbeat)))) {
            updateLinks();
        }
        hasReceivedHeartbeat = true;
        for (MemberEpochs member : heartbeat.getMemberEpochsList()) {
            if (member.getId().equals(replicaId) && MemberDirectory.isRevoked(member) && isMember(replicaId)) {
                staleRevocationListener.accept(senderId, heartbeat.getKeySet().getEpoch());
            }
        }
        OutboundLink link = outboundLinks.get(senderId);
        if (link != null) {
            link.onRemoteIncarnation(heartbeat.getIncarnation());
        }
    }

    private static ByteString createFrame(int code, ByteString message) {
        return ByteString.copyFrom(new byte[] {(byte) code}).concat(message);
    }

    private final class InboundListener implements Connection.Listener {
        private final InboundProgress progress;

        /** Null before the first report. */
        private @Nullable String release;

        InboundListener(InboundProgress progress) {
            this.progress = progress;
        }

        @Override
        public void onFrame(Connection connection, ByteString frame) {
            if (frame.isEmpty()) {
                return;
            }
            int code = frame.byteAt(0);
            progress.recordFrame(code == HEARTBEAT_CODE);
            Receiver receiver = receivers.get(code);
            if (release == null && code == GroupChannel.PEER_STATUS.getCode()) {
                GroupReport report =
                        GroupMessages.parse(GroupReport.parser(), connection.getRemoteReplicaId(), frame.substring(1));
                release = report == null ? null : report.getRelease();
            }
            if (release != null && !Release.isSupported(release)) {
                // The answer keeps this connection open. On a new one the release would be unknown again.
                if (code == HEARTBEAT_CODE && connection.getQueuedBytes() == 0) {
                    LOGGER.warn("Ignoring replica={}: {}", connection.getRemoteReplicaId(), Release.UNSUPPORTED_REASON);
                    connection.send(createHeartbeat());
                }
            } else if (receiver != null) {
                if (code == GroupChannel.KEY_HISTORY.getCode()
                        || !getMemberDirectory().isRevoked(connection.getRemoteReplicaId())) {
                    receiver.receive(connection.getRemoteReplicaId(), frame.substring(1));
                }
            } else if (code == HEARTBEAT_CODE && connection.getQueuedBytes() < MAX_QUEUED_BULK_BYTES) {
                connection.send(createHeartbeat());
                String senderId = connection.getRemoteReplicaId();
                executor.execute(() -> receiveHeartbeat(senderId, GroupMessages.parseHeartbeat(senderId, frame)));
            }
        }

        @Override
        public void onClosed(Connection connection) {
            if (inboundConnections.remove(connection.getRemoteReplicaId(), progress)) {
                disconnectListener.accept(connection.getRemoteReplicaId());
            }
        }
    }
}
