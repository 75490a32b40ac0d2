package dev.troth.node.peer;

import com.google.protobuf.ByteString;
import dev.troth.ledger.VerificationException;
import dev.troth.node.runtime.Connection;
import dev.troth.proto.SliceFragment;
import dev.troth.proto.StreamHeartbeat;
import dev.troth.proto.StreamRequest;
import dev.troth.proto.StreamResponse;
import java.time.Duration;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The sender's side of one subscription. Runs on the sending executor. */
final class ServedStream implements StreamSession {
    private static final int MAX_FRAGMENT_BYTES = 128 << 10;
    /** The most by which a fragment exceeds the window. */
    private static final int MIN_FRAGMENT_BYTES = 16 << 10;

    private final StreamServer server;
    private final PeerContext context;
    private final Connection connection;
    private final String receiver;
    private final long subscriptionId;

    /** Null exactly if the connection leads to the receiver itself. */
    private final RelayCipher.@Nullable Encryptor encryptor;

    /** The first message that is in no slice yet. */
    private long nextSequence;
    /** Messages before this one are sent without delay, even if they are not urgent. */
    private long dueEndSequence;
    /** No slice starts at or after this message. Only a relay has such a limit. */
    private long grantedEndSequence;

    /** On the monotonic clock. No batch is delayed before this time. */
    private long flushEndNanos;

    /** The number of certified messages when the last request arrived. */
    private long lastRequestSentCount;

    /** The last cursor of a direct receiver of release 0.1.0 or 0.2.0, or -1. */
    private long olderReceiverCursor = -1;
    /** The first key epoch whose certificate has not been requested from that receiver at an equal message count. */
    private long nextComparedEpoch;

    private long sentBytes;
    private long limitBytes;
    private ByteString slice = ByteString.EMPTY;
    private int sliceOffset;
    private boolean flushScheduled;
    private boolean readingArchive;
    private boolean readFailed;
    private volatile boolean closed;

    /** Throws if {@code request} comes from a relay and has no usable encryption key. */
    ServedStream(StreamServer server, PeerContext context, Connection connection, StreamRequest request)
            throws VerificationException {
        this.server = server;
        this.context = context;
        this.connection = connection;
        receiver = request.getReceiver();
        subscriptionId = request.getSubscriptionId();
        encryptor = receiver.equals(connection.getRemoteOrganizationId())
                ? null
                : new RelayCipher.Encryptor(
                        request.getRelay().getEncryptionKey(),
                        context.getEnvironment().getRandom());
        dueEndSequence = server.getSentCount(receiver);
        lastRequestSentCount = dueEndSequence;
        flushEndNanos = context.getEnvironment().getMonotonicNanos();
        // An expired subscription resumes under its old id, with the receiver's count.
        sentBytes = request.getReceivedBytes();
    }

    @Override
    public void onRequest(StreamRequest request) {
        long sentCount = server.getSentCount(receiver);
        // A relay could alter the cursor.
        if (encryptor == null
                && !request.getDisputesInvalidSlices()
                && request.getCursor() >= lastRequestSentCount
                && request.getCursor() <= sentCount) {
            server.onReceiverCurrent(receiver);
        }
        lastRequestSentCount = sentCount;
        nextSequence = Math.max(nextSequence, request.getCursor());
        grantedEndSequence = encryptor != null ? request.getCursor() + RelayGrants.MESSAGES_PER_GRANT : Long.MAX_VALUE;
        limitBytes = request.getReceivedBytes() + request.getWindowBytes();
        if (request.getFlush()) {
            flushEndNanos = context.getEnvironment().getMonotonicNanos() + LinkSettings.FLUSH_DURATION_NANOS;
        }
        sendHeartbeat(StreamHeartbeat.newBuilder()
                .setRequestNanos(request.getRequestNanos())
                .setReceiverKeyEpoch(context.getInboxState().getKeySet(receiver).getEpoch())
                .setWallMillis(context.getEnvironment().getWallMillis()));
        if (encryptor == null && !request.getDisputesInvalidSlices()) {
            if (olderReceiverCursor < 0 && request.getCursor() > 0 && request.getCursor() < sentCount) {
                requestCertificate(request.getCursor() - 1);
                // Restores the count.
                sendHeartbeat(StreamHeartbeat.newBuilder());
            }
            olderReceiverCursor = request.getCursor();
        }
        if (!readFailed) {
            sendSlices();
        }
    }

    /**
     * A receiver of release 0.1.0 or 0.2.0 rejects a second history's slices in silence, and subscribes again. It shows the
     * certificate that {@link RollbackDetector} needs only for a heartbeat whose {@code sentCount} is below its cursor, as
     * that of a lagging replica is, and takes it from that heartbeat's key epoch.
     */
    private void requestCertificate(long sentCount) {
        sendHeartbeat(StreamHeartbeat.newBuilder(), sentCount, server.selectCertificateEpoch(receiver));
    }

    @Override
    public void onTick() {
        long sentCount = server.getSentCount(receiver);
        if (sentCount < olderReceiverCursor) {
            requestCertificate(sentCount);
        } else {
            // An equal count can be that of other messages.
            if (sentCount > 0
                    && sentCount == olderReceiverCursor
                    && server.isCurrent()
                    && nextComparedEpoch <= context.getKeySet().getEpoch()) {
                sendHeartbeat(StreamHeartbeat.newBuilder(), sentCount - 1, nextComparedEpoch++);
            }
            sendHeartbeat(StreamHeartbeat.newBuilder());
        }
        sendSlices();
    }

    @Override
    public void onBatchCertified() {
        if (!readFailed) {
            sendSlices();
        }
    }

    @Override
    public void close() {
        closed = true;
    }

    private void sendSlices() {
        while (!closed && sentBytes < limitBytes && hasQueueSpace() && (!slice.isEmpty() || prepareSlice())) {
            int end = Math.min(
                    slice.size(),
                    sliceOffset + Math.clamp(limitBytes - sentBytes, MIN_FRAGMENT_BYTES, MAX_FRAGMENT_BYTES));
            boolean last = end == slice.size();
            SliceFragment fragment = SliceFragment.newBuilder()
                    .setOffset(sliceOffset)
                    .setData(slice.substring(sliceOffset, end))
                    .setLast(last)
                    .build();
            sendResponse(
                    encryptor == null
                            ? StreamResponse.newBuilder().setFragment(fragment)
                            : StreamResponse.newBuilder().setEncryptedFragment(encryptor.encryptFragment(fragment)));
            sentBytes += end - sliceOffset;
            sliceOffset = last ? 0 : end;
            slice = last ? ByteString.EMPTY : slice;
        }
    }

    /** Returns true if a slice is ready now. Otherwise a later event calls {@link #sendSlices} again. */
    private boolean prepareSlice() {
        if (readingArchive || nextSequence >= Math.min(server.getSentCount(receiver), grantedEndSequence)) {
            return false;
        }
        if (nextSequence >= Math.max(dueEndSequence, server.getUrgentEndSequence(receiver))
                && context.getEnvironment().getMonotonicNanos() - flushEndNanos >= 0) {
            scheduleFlush();
            return false;
        }
        SliceBuilder.EncodedSlice recent = server.buildRecentSlice(receiver, nextSequence);
        if (recent != null) {
            startSlice(recent);
            return true;
        }
        readingArchive = true;
        server.readArchivedSlice(receiver, nextSequence, () -> closed, archived -> {
            readingArchive = false;
            readFailed = archived.isEmpty();
            if (archived.isPresent()) {
                startSlice(archived.get());
                sendSlices();
            }
        });
        return false;
    }

    private void startSlice(SliceBuilder.EncodedSlice encoded) {
        slice = encoded.bytes();
        nextSequence = Math.max(nextSequence, encoded.endSequence());
        readFailed = false;
    }

    /**
     * Every sender flushes to one receiver at the same phase of the wall clock, so the receiver needs a few blocks per
     * interval for these slices, not one per sender. Receivers have different phases. A wrong clock only loses that gain.
     */
    private void scheduleFlush() {
        if (flushScheduled) {
            return;
        }
        flushScheduled = true;
        long intervalMillis = context.getSettings().getBatchingIntervalMillis();
        long phaseMillis = new SplittableRandom(receiver.hashCode()).nextLong(intervalMillis);
        long elapsedMillis = Math.floorMod(context.getEnvironment().getWallMillis() - phaseMillis, intervalMillis);
        server.getExecutor().schedule(Duration.ofMillis(intervalMillis - elapsedMillis), () -> {
            flushScheduled = false;
            dueEndSequence = server.getSentCount(receiver);
            sendSlices();
        });
    }

    private void sendHeartbeat(StreamHeartbeat.Builder heartbeat) {
        sendHeartbeat(
                heartbeat, server.getSentCount(receiver), context.getKeySet().getEpoch());
    }

    private void sendHeartbeat(StreamHeartbeat.Builder heartbeat, long sentCount, long keyEpoch) {
        if (hasQueueSpace()) {
            sendResponse(StreamResponse.newBuilder()
                    .setHeartbeat(heartbeat
                            .setCurrent(server.isCurrent() && !readFailed)
                            .setSentCount(sentCount)
                            .setChainHashPrefix(
                                    encryptor == null ? server.getChainHashPrefix(receiver) : ByteString.EMPTY)
                            .setKeyEpoch(keyEpoch)));
        }
    }

    /** The receiver chooses its window, so the sender bounds its own queue separately. */
    private boolean hasQueueSpace() {
        return connection.getQueuedBytes() < 2 * context.getSettings().getWindowBytes();
    }

    private void sendResponse(StreamResponse.Builder response) {
        connection.send(response.setSubscriptionId(subscriptionId).build().toByteString());
    }
}
