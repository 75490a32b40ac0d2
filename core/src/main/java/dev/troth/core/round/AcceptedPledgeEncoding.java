package dev.troth.core.round;

import dev.troth.core.actor.WireBody;
import dev.troth.proto.AcceptedPledgeChunk;
import dev.troth.proto.AcceptedPledgeState;
import java.util.function.IntFunction;

/** The bytes that the state digest covers of a pledge in a chunk. They are part of the rules; the chunk's layout is not. */
public final class AcceptedPledgeEncoding {
    public static final int CHUNK_CAPACITY = PledgeChunk.CAPACITY;

    private static final int OFFER = 1;
    private static final int STATE = 2;
    private static final int OWNER_INDEX = 3;

    private AcceptedPledgeEncoding() {}

    /** Returns the encoder of the pledge at each position. */
    public static IntFunction<WireBody> createEncoders(AcceptedPledgeChunk row) {
        byte[] offers = row.getOffers().toByteArray();
        int[] offsets = new int[row.getOfferSizesCount()];
        for (int position = 1; position < offsets.length; position++) {
            offsets[position] = offsets[position - 1] + row.getOfferSizes(position - 1);
        }
        return position -> output -> {
            output.writeBytes(OFFER, offers, offsets[position], row.getOfferSizes(position));
            output.writeMessage(
                    STATE,
                    row.getStatesCount() == 0 ? AcceptedPledgeState.getDefaultInstance() : row.getStates(position));
            output.writeLong(OWNER_INDEX, row.getOwnerIndexes(position));
        };
    }
}
