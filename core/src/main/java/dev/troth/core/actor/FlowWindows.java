package dev.troth.core.actor;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.FlowControl;
import dev.troth.proto.FlowControlRow;
import dev.troth.proto.OfferPressure;
import org.jspecify.annotations.Nullable;

/**
 * The flow control of the two streams between this organization and one peer. A receiver cannot refuse an announcement,
 * and its refusal of an offer is final. It therefore limits what the sender has in flight, and the sender answers the
 * excess with OVERLOADED before it binds a name. The constants are part of the rules.
 */
public final class FlowWindows {
    /**
     * What a receiver's memory allows one peer.
     *
     * @param heapWindowBytes 0 if the heap limits nothing
     * @param offerBytes what the peer's accepted offers are charged
     * @param offerHeadroomBytes what its offers may still be charged
     * @param roundsFit whether the heap has memory for more rounds
     * @param freePercent of the heap's budget
     * @param mayHaveOffers whether the peer can know a round, and so have offers in flight
     */
    public record ReceiverMemory(
            long heapWindowBytes,
            long offerBytes,
            long offerHeadroomBytes,
            boolean roundsFit,
            long freePercent,
            boolean mayHaveOffers) {}

    private static final long MIN_WINDOW_BYTES = 64 << 10;
    /** For all peers of a receiver together. */
    public static final long MAX_TOTAL_WINDOW_BYTES = 256 << 20;
    /** For the deferrable announcements of all peers together. Any heap holds this, so no home needs to know its size. */
    private static final long MAX_TOTAL_ROUND_WINDOW_BYTES = 32 << 20;

    // The pressures begin when this fraction of what the owner may use is left.
    private static final int MODERATE_PRESSURE_DIVISOR = 4;
    private static final int HIGH_PRESSURE_DIVISOR = 16;

    /** Without this hysteresis, a home at its limit could pause and resume in every block. */
    private static final long RESUME_HEADROOM_BYTES = 1 << 20;

    private static final int EXTENSION_FACTOR = 4;
    // The window for offers is extended from the first of these, until the free memory falls below the second.
    private static final int MIN_FREE_PERCENT_TO_EXTEND = 60;
    private static final int MIN_FREE_PERCENT_WHILE_EXTENDED = 50;

    private static final int RELEASES_PER_WINDOW = 4;

    private final FlowControlRow.Builder state;

    FlowWindows(FlowControlRow row) {
        state = row.toBuilder();
    }

    /** Applies the peer's {@code message}, whose numbers may be out of range. */
    public void applyMessage(FlowControl message) {
        if (message.getWindowBytes() == 0 && state.getSendWindowBytes() != 0) {
            state.clearSentRoundBytes();
        }
        state.setSendWindowBytes(clampWindowBytes(message.getWindowBytes())).setSendPaused(message.getOffersPaused());
        state.setSendWindowExtended(message.getOfferWindowExtended());
        state.setAcknowledgementDue(state.getAcknowledgementDue() || message.getOfferWindowReduced());
        if (message.getReductionAcknowledged()) {
            // A further reduction, which the peer has not acknowledged, is announced by the next update.
            state.setPreviousOfferWindowBytes(state.getReducedOfferWindowBytes())
                    .clearReducedOfferWindowBytes();
        }
        state.setSendPressureValue(
                Math.clamp(message.getOfferPressureValue(), 0, OfferPressure.OFFER_PRESSURE_HIGH_VALUE));
        removeSentRounds(Math.max(0, message.getReleasedRoundBytes()));
    }

    /** Returns whether the peer admits another offer while {@code pendingBytes} of charges await its answer. */
    public boolean canSendOffer(long pendingBytes, int peerCount) {
        return !state.getSendPaused()
                && pendingBytes
                        < getOfferWindowBytes(
                                state.getSendWindowBytes() * (state.getSendWindowExtended() ? EXTENSION_FACTOR : 1),
                                peerCount);
    }

    public OfferPressure getSendPressure() {
        return state.getSendPressure();
    }

    /** Returns the pressure on an owner whose offers use {@code usedBytes}, and may use {@code headroomBytes} more. */
    public static OfferPressure computePressure(long usedBytes, long headroomBytes) {
        long limitBytes = usedBytes + headroomBytes;
        if (headroomBytes < limitBytes / HIGH_PRESSURE_DIVISOR) {
            return OfferPressure.OFFER_PRESSURE_HIGH;
        }
        return headroomBytes < limitBytes / MODERATE_PRESSURE_DIVISOR
                ? OfferPressure.OFFER_PRESSURE_MODERATE
                : OfferPressure.OFFER_PRESSURE_UNSPECIFIED;
    }

    /** Returns whether a deferrable announcement fits in {@code windowCount} windows. */
    public boolean hasRoundCredit(int windowCount, int peerCount) {
        return state.getSentRoundBytes() < windowCount * getRoundWindowBytes(state.getSendWindowBytes(), peerCount);
    }

    /** Returns whether an announcement fits that cannot be deferred. */
    public boolean canSendAnnouncement() {
        return state.getSendWindowBytes() == 0 || state.getSentRoundBytes() < state.getSendWindowBytes();
    }

    public void addSentRound(long bytes, boolean isDeferrable) {
        if (isDeferrable || state.getSendWindowBytes() != 0) {
            state.setSentRoundBytes(state.getSentRoundBytes() + bytes);
        }
    }

    public void removeSentRounds(long bytes) {
        state.setSentRoundBytes(Math.max(0, state.getSentRoundBytes() - bytes));
    }

    public void addReceivedRound(long bytes, boolean isDeferrable) {
        if (isDeferrable || state.getReceiveWindowBytes() != 0) {
            state.setReceivedRoundBytes(state.getReceivedRoundBytes() + bytes);
        }
    }

    public void removeReceivedRounds(long bytes) {
        state.setReceivedRoundBytes(Math.max(0, state.getReceivedRoundBytes() - bytes));
    }

    /**
     * Counts an offer that arrived when no memory was left. Returns false if the peer's window cannot have held it. Twice
     * the window is allowed, because the two sides add a new organization at different times.
     */
    public boolean tryAddExcessOffer(long chargeBytes, int peerCount) {
        if (state.getExcessOfferBytes() >= getReceiveOfferWindowBytes(peerCount) + getHonouredWindowBytes(peerCount)) {
            return false;
        }
        state.setExcessOfferBytes(state.getExcessOfferBytes() + chargeBytes);
        return true;
    }

    /** Returns the memory to keep free for the extension of the peer's window, which it may use until it acknowledges its end. */
    public long getReservedBytes(int peerCount) {
        long windowBytes = state.getReceiveWindowBytes();
        return Math.min(
                        getHonouredWindowBytes(peerCount),
                        getOfferWindowBytes(EXTENSION_FACTOR * windowBytes, peerCount))
                - getOfferWindowBytes(windowBytes, peerCount);
    }

    /** As {@link #getReservedBytes}, but includes all of an earlier budget's window. */
    long getExcessWindowBytes(int peerCount) {
        return getHonouredWindowBytes(peerCount) - getOfferWindowBytes(state.getReceiveWindowBytes(), peerCount);
    }

    /**
     * Sets what the peer may send, and returns the message that says so, or null if nothing has changed.
     *
     * @param commonRules the newest rules that both organizations have
     */
    public @Nullable FlowControl updateReceiveLimits(ReceiverMemory memory, Rules commonRules, int peerCount) {
        long windowBytes = clampWindowBytes(memory.heapWindowBytes());
        boolean paused = memory.offerHeadroomBytes() <= (state.getReceivePaused() ? RESUME_HEADROOM_BYTES : 0);
        OfferPressure pressure = commonRules.has(Feature.OFFER_PRESSURE)
                ? computePressure(memory.offerBytes(), memory.offerHeadroomBytes())
                : OfferPressure.OFFER_PRESSURE_UNSPECIFIED;
        long roundWindowBytes = commonRules.has(Feature.DEFERRED_ANNOUNCEMENTS)
                ? getRoundWindowBytes(windowBytes, peerCount)
                : windowBytes;
        long releasedBytes =
                memory.roundsFit() && state.getReceivedRoundBytes() >= roundWindowBytes / RELEASES_PER_WINDOW
                        ? state.getReceivedRoundBytes()
                        : 0;
        if (!paused) {
            state.clearExcessOfferBytes();
        }
        boolean isElastic = commonRules.has(Feature.ELASTIC_OFFER_WINDOW);
        // A window that was raised to the minimum already exceeds its share of the heap.
        boolean isExtended = isElastic
                && memory.heapWindowBytes() >= MIN_WINDOW_BYTES
                && memory.freePercent()
                        >= (state.getReceiveWindowExtended()
                                ? MIN_FREE_PERCENT_WHILE_EXTENDED
                                : MIN_FREE_PERCENT_TO_EXTEND);
        boolean hasAcknowledgement =
                state.getPreviousOfferWindowBytes() != 0 && state.getReducedOfferWindowBytes() == 0;
        if (windowBytes == state.getReceiveWindowBytes()
                && isExtended == state.getReceiveWindowExtended()
                && !state.getAcknowledgementDue()
                && !hasAcknowledgement
                && paused == state.getReceivePaused()
                && pressure == state.getReceivePressure()
                && releasedBytes == 0) {
            return null;
        }
        if (windowBytes == 0 && state.getReceiveWindowBytes() != 0) {
            state.clearReceivedRoundBytes();
        }
        long honouredBytes = getHonouredWindowBytes(peerCount);
        boolean acknowledges = isElastic && state.getAcknowledgementDue();
        state.clearAcknowledgementDue().setReceiveWindowExtended(isExtended);
        state.setReceiveWindowBytes(windowBytes).setReceivePaused(paused).setReceivePressure(pressure);
        removeReceivedRounds(releasedBytes);
        return FlowControl.newBuilder()
                .setWindowBytes(windowBytes)
                .setOffersPaused(paused)
                .setReleasedRoundBytes(releasedBytes)
                .setOfferPressure(pressure)
                .setOfferWindowExtended(isExtended)
                .setOfferWindowReduced(isElastic && memory.mayHaveOffers() && recordReduction(honouredBytes, peerCount))
                .setReductionAcknowledged(acknowledges)
                .build();
    }

    /** Returns whether to ask for an acknowledgement. At most one is outstanding. */
    private boolean recordReduction(long honouredBytes, int peerCount) {
        long windowBytes = getReceiveOfferWindowBytes(peerCount);
        if (state.getReducedOfferWindowBytes() != 0) {
            state.setPreviousOfferWindowBytes(honouredBytes);
            state.setReducedOfferWindowBytes(Math.max(state.getReducedOfferWindowBytes(), windowBytes));
            return false;
        }
        boolean isReduced = windowBytes < honouredBytes;
        state.setPreviousOfferWindowBytes(isReduced ? honouredBytes : 0);
        state.setReducedOfferWindowBytes(isReduced ? windowBytes : 0);
        return isReduced;
    }

    long getHonouredWindowBytes(int peerCount) {
        return Math.max(getReceiveOfferWindowBytes(peerCount), state.getPreviousOfferWindowBytes());
    }

    private long getReceiveOfferWindowBytes(int peerCount) {
        return getOfferWindowBytes(
                state.getReceiveWindowBytes() * (state.getReceiveWindowExtended() ? EXTENSION_FACTOR : 1), peerCount);
    }

    FlowControlRow toRow() {
        return state.build();
    }

    private static long clampWindowBytes(long bytes) {
        return bytes == 0 ? 0 : Math.clamp(bytes, MIN_WINDOW_BYTES, MAX_TOTAL_WINDOW_BYTES);
    }

    private static long getRoundWindowBytes(long heapWindowBytes, int peerCount) {
        return Math.min(getOfferWindowBytes(heapWindowBytes, peerCount), MAX_TOTAL_ROUND_WINDOW_BYTES / peerCount);
    }

    private static long getOfferWindowBytes(long heapWindowBytes, int peerCount) {
        long maxBytes = MAX_TOTAL_WINDOW_BYTES / peerCount;
        return heapWindowBytes == 0 ? maxBytes : Math.min(heapWindowBytes, maxBytes);
    }
}
