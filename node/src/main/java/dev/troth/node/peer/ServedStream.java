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

    /** A larger slice is worth a block, and would occupy the receiver's window while it waits. */
    private static final int MAX_DEFERRABLE_BYTES = 16 << 10;

    private final StreamServer server;
    private final PeerContext context;
    private final Connection connection;
    private final String receiver;
    private final long subscriptionId;

    /** Null exactly if the connection leads to the receiver itself. */
    private final RelayCipher.@Nullable Encryptor encryptor;

    /** Earlier messages precede the subscription, so they may be urgent, or have waited already. */
    private final long backlogEndSequence;

    /** The first message that is in no slice yet. */
    private long nextSequence;
    /** Messages before this one are sent without delay, even if they are not urgent. */
    private long dueEndSequence;
    /** No slice starts at or after this message. Only a relay has such a limit. */
    private long grantedEndSequence;

    /** On the monotonic clock. No batch is delayed before this time. */
    private long flushEndNanos;

    private long sentBytes;
    private long limitBytes;
    private ByteString slice = ByteString.EMPTY;
    private int sliceOffset;
    private boolean isSliceDeferrable;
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
        backlogEndSequence = server.getSentCount(receiver);
        dueEndSequence = backlogEndSequence;
        flushEndNanos = context.getEnvironment().getMonotonicNanos();
        // An expired subscription resumes under its old id, with the receiver's count.
        sentBytes = request.getReceivedBytes();
    }

    @Override
    public void onRequest(StreamRequest request) {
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
        if (!readFailed) {
            sendSlices();
        }
    }

    @Override
    public void onTick() {
        sendHeartbeat(StreamHeartbeat.newBuilder());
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
                    .setDeferrable(isSliceDeferrable)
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
        if (readingArchive
                || !server.maySendMessages()
                || nextSequence >= Math.min(server.getSentCount(receiver), grantedEndSequence)) {
            return false;
        }
        if (nextSequence >= dueEndSequence && !hasUrgentMessages()) {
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

    private boolean hasUrgentMessages() {
        return nextSequence < Math.max(backlogEndSequence, server.getUrgentEndSequence(receiver))
                || context.getEnvironment().getMonotonicNanos() - flushEndNanos < 0;
    }

    private void startSlice(SliceBuilder.EncodedSlice encoded) {
        slice = encoded.bytes();
        isSliceDeferrable = context.getSettings().getDeferralMillis() > 0
                && slice.size() <= MAX_DEFERRABLE_BYTES
                && !hasUrgentMessages();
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
        if (hasQueueSpace()) {
            sendResponse(StreamResponse.newBuilder()
                    .setHeartbeat(heartbeat
                            .setCurrent(server.isCurrent() && !readFailed)
                            .setNotReceiving(!context.getReception().isReceiving(receiver))
                            .setSentCount(server.getSentCount(receiver))
                            .setChainHashPrefix(
                                    encryptor == null ? server.getChainHashPrefix(receiver) : ByteString.EMPTY)
                            .setKeyEpoch(context.getKeySet().getEpoch())));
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
