package dev.troth.core.round;

import com.google.protobuf.ByteString;
import dev.troth.proto.AcceptedPledgeState;
import dev.troth.proto.PledgeStatePageRow;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The states of consecutive pledges of a round. Most have only a disposition and a response, which take one byte. */
final class PledgeStatePage {
    /** Part of the rules, because the state digest covers a page as it is stored. */
    static final int CAPACITY = 256;

    private static final int RESPONSE_SHIFT = 5;
    private static final int DISPOSITION_MASK = (1 << RESPONSE_SHIFT) - 1;
    private static final int CODE_COUNT = 1 << Byte.SIZE;
    private static final byte[] NO_CODES = {};

    /** By code. */
    private static final AcceptedPledgeState[] PLAIN_STATES = new AcceptedPledgeState[CODE_COUNT];

    static {
        Arrays.setAll(
                PLAIN_STATES,
                code -> AcceptedPledgeState.newBuilder()
                        .setDispositionValue(code & DISPOSITION_MASK)
                        .setEffectResponseValue(code >>> RESPONSE_SHIFT)
                        .build());
        PLAIN_STATES[0] = AcceptedPledgeState.getDefaultInstance();
    }

    /** A pledge beyond its end has the code 0, and so does one in {@link #detailedStates}. */
    private byte[] codes;

    /** Null, or as long as {@link #codes}. It has the states with a further field. */
    private @Nullable AcceptedPledgeState @Nullable [] detailedStates;

    private PledgeStatePage(byte[] codes, @Nullable AcceptedPledgeState @Nullable [] detailedStates) {
        this.codes = codes;
        this.detailedStates = detailedStates;
    }

    static PledgeStatePage fromRow(PledgeStatePageRow row) {
        var page = new PledgeStatePage(
                row.getCodes().isEmpty() ? NO_CODES : row.getCodes().toByteArray(), null);
        for (int position = 0; position < row.getDetailedSlotsCount(); position++) {
            page.setState(row.getDetailedSlots(position), row.getDetailedStates(position));
        }
        return page;
    }

    /** Equal states give equal bytes, however the arrays have grown. */
    PledgeStatePageRow toRow() {
        int length = codes.length;
        while (length > 0 && codes[length - 1] == 0) {
            length--;
        }
        PledgeStatePageRow.Builder row =
                PledgeStatePageRow.newBuilder().setCodes(ByteString.copyFrom(codes, 0, length));
        for (int slot = 0; detailedStates != null && slot < detailedStates.length; slot++) {
            AcceptedPledgeState state = detailedStates[slot];
            if (state != null) {
                row.addDetailedSlots(slot).addDetailedStates(state);
            }
        }
        return row.build();
    }

    AcceptedPledgeState getState(int slot) {
        if (slot >= codes.length) {
            return PLAIN_STATES[0];
        }
        AcceptedPledgeState detailed = detailedStates == null ? null : detailedStates[slot];
        return detailed != null ? detailed : PLAIN_STATES[Byte.toUnsignedInt(codes[slot])];
    }

    void setState(int slot, AcceptedPledgeState state) {
        if (slot >= codes.length) {
            codes = Arrays.copyOf(codes, (slot / PledgeChunk.CAPACITY + 1) * PledgeChunk.CAPACITY);
            detailedStates = detailedStates == null ? null : Arrays.copyOf(detailedStates, codes.length);
        }
        int code = state.getDispositionValue() | (state.getEffectResponseValue() << RESPONSE_SHIFT);
        // Both sizes are cached, and any further field adds to the first.
        boolean isPlain = (state.getDispositionValue() & ~DISPOSITION_MASK) == 0
                && (code & -CODE_COUNT) == 0
                && state.getSerializedSize() == PLAIN_STATES[code].getSerializedSize();
        codes[slot] = (byte) (isPlain ? code : 0);
        if (!isPlain && detailedStates == null) {
            detailedStates = new AcceptedPledgeState[codes.length];
        }
        if (detailedStates != null) {
            detailedStates[slot] = isPlain ? null : state;
        }
    }

    PledgeStatePage copyPage() {
        return new PledgeStatePage(codes.clone(), detailedStates == null ? null : detailedStates.clone());
    }
}
