package dev.troth.core.actor;

import dev.troth.proto.FlowControl;
import dev.troth.proto.FlowControlRow;
import org.jspecify.annotations.Nullable;

/**
 * The flow control of the two streams between this organization and one peer. A receiver cannot refuse an announcement,
 * and its refusal of an offer is final. It therefore limits what the sender has in flight, and the sender answers the
 * excess with OVERLOADED before it binds a name. The constants are part of the rules.
 */
public final class FlowWindows {
    private static final long MIN_WINDOW_BYTES = 64 << 10;
    /** For all peers of a receiver together. */
    private static final long MAX_TOTAL_WINDOW_BYTES = 256 << 20;
    /** Without this hysteresis, a home at its limit could pause and resume in every block. */
    private static final long RESUME_HEADROOM_BYTES = 1 << 20;

    private static final int RELEASES_PER_WINDOW = 4;

    private final FlowControlRow.Builder state;

    FlowWindows(FlowControlRow row) {
        state = row.toBuilder();
    }

    /** Applies the peer's {@code message}, whose numbers may be out of range. */
    public void applyMessage(FlowControl message) {
        state.setSendWindowBytes(clampWindowBytes(message.getWindowBytes())).setSendPaused(message.getOffersPaused());
        addSentRoundBytes(-Math.max(0, message.getReleasedRoundBytes()));
    }

    /** Returns whether the peer admits another offer while {@code pendingBytes} of charges await its answer. */
    public boolean canSendOffer(long pendingBytes, int peerCount) {
        return !state.getSendPaused() && pendingBytes < getOfferWindowBytes(state.getSendWindowBytes(), peerCount);
    }

    public boolean canSendAnnouncement() {
        return state.getSendWindowBytes() == 0 || state.getSentRoundBytes() < state.getSendWindowBytes();
    }

    /** {@code bytes} is positive for an announcement, and negative for an outcome. */
    public void addSentRoundBytes(long bytes) {
        state.setSentRoundBytes(state.getSendWindowBytes() == 0 ? 0 : Math.max(0, state.getSentRoundBytes() + bytes));
    }

    /** As {@link #addSentRoundBytes}, for the peer's rounds. */
    public void addReceivedRoundBytes(long bytes) {
        state.setReceivedRoundBytes(
                state.getReceiveWindowBytes() == 0 ? 0 : Math.max(0, state.getReceivedRoundBytes() + bytes));
    }

    /**
     * Counts an offer that arrived when no memory was left. Returns false if the peer's window cannot have held it. Twice
     * the window is allowed, because the two sides add a new organization at different times.
     */
    public boolean tryAddExcessOffer(long chargeBytes, int peerCount) {
        if (state.getExcessOfferBytes() >= 2 * getOfferWindowBytes(state.getReceiveWindowBytes(), peerCount)) {
            return false;
        }
        state.setExcessOfferBytes(state.getExcessOfferBytes() + chargeBytes);
        return true;
    }

    /**
     * Sets what the peer may send, and returns the message that says so, or null if nothing has changed.
     *
     * @param heapWindowBytes 0 if the heap limits nothing
     * @param offerHeadroomBytes what the peer's offers may still be charged
     * @param roundsFit whether the heap has memory for more rounds
     */
    public @Nullable FlowControl updateReceiveLimits(long heapWindowBytes, long offerHeadroomBytes, boolean roundsFit) {
        long windowBytes = clampWindowBytes(heapWindowBytes);
        boolean paused = offerHeadroomBytes <= (state.getReceivePaused() ? RESUME_HEADROOM_BYTES : 0);
        long releasedBytes = roundsFit && state.getReceivedRoundBytes() >= windowBytes / RELEASES_PER_WINDOW
                ? state.getReceivedRoundBytes()
                : 0;
        if (!paused) {
            state.clearExcessOfferBytes();
        }
        if (windowBytes == state.getReceiveWindowBytes() && paused == state.getReceivePaused() && releasedBytes == 0) {
            return null;
        }
        state.setReceiveWindowBytes(windowBytes).setReceivePaused(paused);
        addReceivedRoundBytes(-releasedBytes);
        return FlowControl.newBuilder()
                .setWindowBytes(windowBytes)
                .setOffersPaused(paused)
                .setReleasedRoundBytes(releasedBytes)
                .build();
    }

    FlowControlRow toRow() {
        return state.build();
    }

    private static long clampWindowBytes(long bytes) {
        return bytes == 0 ? 0 : Math.clamp(bytes, MIN_WINDOW_BYTES, MAX_TOTAL_WINDOW_BYTES);
    }

    private static long getOfferWindowBytes(long heapWindowBytes, int peerCount) {
        long maxBytes = MAX_TOTAL_WINDOW_BYTES / peerCount;
        return heapWindowBytes == 0 ? maxBytes : Math.min(heapWindowBytes, maxBytes);
    }
}
