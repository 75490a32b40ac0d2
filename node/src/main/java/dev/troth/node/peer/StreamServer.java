package dev.troth.node.peer;

import com.google.protobuf.ByteString;
import dev.troth.core.block.ChainState;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.stream.InboxState;
import dev.troth.ledger.stream.StreamHeads;
import dev.troth.node.runtime.Connection;
import dev.troth.node.runtime.Release;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.Certificate;
import dev.troth.proto.FailureNotice;
import dev.troth.proto.Member;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.StreamRequest;
import dev.troth.proto.StreamResponse;
import dev.troth.protocol.json.InputErrors;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves this organization's outgoing streams, and relays those of others. Runs on the sending executor. */
final class StreamServer {
    private static final Logger LOGGER = LoggerFactory.getLogger(StreamServer.class);

    /** A session without renewals sends nothing, but keeps its position in case they are only delayed. */
    private static final long SUSPENSION_DELAY_MILLIS = 3 * LinkSettings.RENEWAL_INTERVAL_MILLIS;

    private static final int CHAIN_HASH_PREFIX_BYTES = 8;
    private static final long MAX_PENDING_REQUEST_BYTES = 4 << 20;
    /** Beyond one connection per organization that it relays for. */
    private static final int EXTRA_CONNECTIONS_PER_ORGANIZATION = 16;

    private final PeerContext context;
    private final SerialExecutor executor;
    private final GroupMonitor group;
    private final BacklogReader backlog;
    private final RelayGrants grants;
    private final RollbackDetector rollbackDetector;
    private final StreamSuspensions suspensions;
    private final ReceptionReporter reporter;
    private final RecentBatches recent = new RecentBatches();
    /** By remote organization, least recently used first. */
    private final Map<String, SequencedSet<Client>> clients = new TreeMap<>();

    private final SortedMap<String, List<Session>> sessionsByReceiver = new TreeMap<>();
    /** The state after the last block in {@link #recent}, which the context's may be ahead of. */
    private @Nullable ChainState state;

    StreamServer(
            PeerContext context,
            SerialExecutor executor,
            GroupMonitor group,
            BacklogReader backlog,
            RelayGrants grants,
            RollbackDetector rollbackDetector,
            StreamSuspensions suspensions,
            ReceptionReporter reporter) {
        this.suspensions = suspensions;
        this.context = context;
        this.executor = executor;
        this.group = group;
        this.backlog = backlog;
        this.grants = grants;
        this.rollbackDetector = rollbackDetector;
        this.reporter = reporter;
    }

    /** May be called on any thread. */
    Connection.Listener accept(Connection connection) {
        var client = new Client(connection);
        executor.execute(client::register);
        return new FrameListener<>(executor, StreamRequest.parser(), MAX_PENDING_REQUEST_BYTES, client);
    }

    /** Continues from a checkpoint. */
    void setState(@Nullable ChainState state) {
        recent.clear();
        this.state = state;
    }

    void onCertified(ChainState state, StreamHeads heads, Certificate certificate, boolean isUrgent) {
        this.state = state;
        recent.add(state, heads, certificate, isUrgent);
        for (List<OutgoingBatch> batches : heads.getStreams()) {
            for (Session session :
                    sessionsByReceiver.getOrDefault(batches.getFirst().getReceiver(), List.of())) {
                if (session.idleMillis <= SUSPENSION_DELAY_MILLIS) {
                    session.stream.onBatchCertified();
                }
            }
        }
    }

    void onTick(long intervalMillis) {
        for (List<Session> sessions : sessionsByReceiver.values()) {
            for (Session session : List.copyOf(sessions)) {
                session.idleMillis += intervalMillis;
                if (session.idleMillis > LinkSettings.MAX_SILENCE_MILLIS) {
                    session.close();
                } else if (session.idleMillis <= SUSPENSION_DELAY_MILLIS) {
                    session.stream.onTick();
                }
            }
        }
    }

    /** Sends nothing if {@code notice} is empty: an earlier one then expires. */
    void sendFailureNotice(FailureNotice notice) {
        if (notice.getFailedIdsCount() > 0) {
            ByteString frame =
                    StreamResponse.newBuilder().setFailureNotice(notice).build().toByteString();
            clients.values().stream()
                    .flatMap(SequencedSet::stream)
                    .filter(client -> client.watchesFailures && client.connection.getQueuedBytes() == 0)
                    .forEach(client -> client.connection.send(frame));
        }
    }

    SerialExecutor getExecutor() {
        return executor;
    }

    boolean isCurrent() {
        return group.isCurrent();
    }

    boolean maySendMessages() {
        return group.maySendMessages();
    }

    long getSentCount(String receiver) {
        return state == null ? 0 : state.getSentCount(receiver);
    }

    ByteString getChainHashPrefix(String receiver) {
        return state == null ? ByteString.EMPTY : state.getChainHash(receiver).substring(0, CHAIN_HASH_PREFIX_BYTES);
    }

    long getUrgentEndSequence(String receiver) {
        return recent.getUrgentEndSequence(receiver);
    }

    SliceBuilder.@Nullable EncodedSlice buildRecentSlice(String receiver, long sequence) {
        return state == null ? null : recent.buildSlice(state, receiver, sequence);
    }

    /** Calls {@code callback} on the sending executor. */
    void readArchivedSlice(
            String receiver,
            long sequence,
            BooleanSupplier isCancelled,
            Consumer<Optional<SliceBuilder.EncodedSlice>> callback) {
        backlog.readSlice(receiver, sequence, isCancelled, slice -> executor.execute(() -> callback.accept(slice)));
    }

    private record StreamId(String sender, String receiver) {}

    private final class Session {
        final Client client;
        final StreamId streamId;
        final long subscriptionId;
        final StreamSession stream;
        long idleMillis;

        Session(Client client, StreamId streamId, long subscriptionId, StreamSession stream) {
            this.client = client;
            this.streamId = streamId;
            this.subscriptionId = subscriptionId;
            this.stream = stream;
        }

        void open() {
            client.sessions.put(streamId, this);
            getReceiverSessions().add(this);
        }

        void close() {
            client.sessions.remove(streamId);
            getReceiverSessions().remove(this);
            stream.close();
        }

        private List<Session> getReceiverSessions() {
            return sessionsByReceiver.computeIfAbsent(streamId.receiver(), _ -> new ArrayList<>());
        }
    }

    /** One inbound connection. */
    private final class Client implements FrameListener.Handler<StreamRequest> {
        final Connection connection;
        final String remoteId;
        final Map<StreamId, Session> sessions = new LinkedHashMap<>();
        boolean reportedOtherFederation;
        boolean watchesFailures;

        Client(Connection connection) {
            this.connection = connection;
            this.remoteId = connection.getRemoteOrganizationId();
        }

        /** A broken connection may never close by itself, so the least recently used one makes room. */
        void register() {
            SequencedSet<Client> siblings = getSiblings();
            siblings.addLast(this);
            if (siblings.size() > context.getSettings().organizationCount() + EXTRA_CONNECTIONS_PER_ORGANIZATION) {
                siblings.removeFirst().connection.close();
            }
        }

        @Override
        public void onMessage(StreamRequest request) {
            watchesFailures = request.getWatchesFailures();
            if (request.getAsksForReception() && isSameFederation(request)) {
                reporter.sendReport(connection, request);
                return;
            }
            if (!getSiblings().contains(this) || !isSameFederation(request) || !isAllowed(request)) {
                return;
            }
            getSiblings().addLast(this);
            context.getDirectory()
                    .addEpochEnds(context.getInboxState(), request.getReceiver(), request.getReceiverKeyHistoryList());
            boolean isOwnStream = request.getSender().equals(context.getOrganizationId());
            // A relay could alter the field.
            if (isOwnStream
                    && request.hasSenderEpochEndFingerprint()
                    && request.getReceiver().equals(remoteId)) {
                rollbackDetector
                        .getConfirmations()
                        .recordConfirmation(remoteId, request.getSenderEpochEndFingerprint());
            }
            // A replica that lags cannot tell which keys are retired.
            if (isOwnStream && request.hasDisputedCertificate() && group.isCaughtUp()) {
                rollbackDetector.submitCertificate(request.getReceiver(), remoteId, request.getDisputedCertificate());
            }
            var streamId = new StreamId(request.getSender(), request.getReceiver());
            Session session = sessions.get(streamId);
            boolean isCancelled =
                    request.getCancel() || (isOwnStream && suspensions.isStreamWithheld(request.getReceiver()));
            if (session != null && (isCancelled || session.subscriptionId != request.getSubscriptionId())) {
                session.close();
                session = null;
            }
            if (isCancelled) {
                return;
            }
            if (isOwnStream && !request.getDisputesInvalidSlices()) {
                LOGGER.warn(
                        "Not serving {} through {}: {}", request.getReceiver(), remoteId, Release.UNSUPPORTED_REASON);
                return;
            }
            if (session == null) {
                StreamSession stream;
                try {
                    stream = isOwnStream
                            ? new ServedStream(StreamServer.this, context, connection, request)
                            : createRelay(request);
                } catch (VerificationException exception) {
                    LOGGER.debug(
                            "Not serving {} through {}: {}", request.getReceiver(), remoteId, exception.getMessage());
                    return;
                }
                session = new Session(this, streamId, request.getSubscriptionId(), stream);
                session.open();
            }
            session.idleMillis = 0;
            session.stream.onRequest(request);
        }

        @Override
        public void onClosed() {
            getSiblings().remove(this);
            List.copyOf(sessions.values()).forEach(Session::close);
        }

        /** Without an answer, both sides report the link as unreachable instead of rejecting each other's slices. */
        private boolean isSameFederation(StreamRequest request) {
            String federationId = context.getFederation().getId();
            if (request.getFederationId().isEmpty() || request.getFederationId().equals(federationId)) {
                return true;
            }
            if (!reportedOtherFederation) {
                reportedOtherFederation = true;
                LOGGER.warn(
                        "Ignoring {}: its federation id is {}, expected {}",
                        remoteId,
                        InputErrors.quote(request.getFederationId()),
                        federationId);
            }
            return false;
        }

        /** A stream is served to its receiver or to a relay that the receiver authorized, and relayed for one hop. */
        private boolean isAllowed(StreamRequest request) {
            InboxState peers = context.getInboxState();
            if (!peers.hasPeer(request.getReceiver()) || request.getCursor() < 0) {
                return false;
            }
            boolean isFromReceiver = request.getReceiver().equals(remoteId);
            if (request.getSender().equals(context.getOrganizationId())) {
                return !context.getRetirements().isStreamWithheld(request.getReceiver())
                        && (isFromReceiver || grants.isAuthorized(request, remoteId));
            }
            return isFromReceiver
                    && peers.hasPeer(request.getSender())
                    && !request.getSender().equals(remoteId);
        }

        private StreamSession createRelay(StreamRequest request) {
            List<Member> members = context.listPeerMembers(request.getSender());
            return new RelayedStream(
                    context.getEnvironment().getNetwork(),
                    connection,
                    request.getSender(),
                    members,
                    request.getRelay().getReplicaIndex());
        }

        private SequencedSet<Client> getSiblings() {
            return clients.computeIfAbsent(remoteId, _ -> new LinkedHashSet<>());
        }
    }
}
