package dev.troth.core.round;

import dev.troth.core.actor.LongList;
import dev.troth.core.actor.PledgeRowEncoding;
import dev.troth.core.actor.WireReader;
import dev.troth.core.wire.WireWriter;
import dev.troth.proto.AcceptedPledgeChunk;

/** The bytes that the state digest covers of a pledge in a chunk. They are part of the rules; the chunk's layout is not. */
public final class AcceptedPledgeEncoding implements PledgeRowEncoding {
    public static final int CHUNK_CAPACITY = PledgeChunk.CAPACITY;

    private static final int OFFER = 1;
    private static final int STATE = 2;
    private static final int OWNER_INDEX = 3;

    private final LongList offerOffsets = new LongList();
    private final LongList offerSizes = new LongList();
    private final LongList ownerIndexes = new LongList();
    // The ranges of the pledges' states in `bytes`. Both are empty if every pledge has the default state.
    private final LongList stateOffsets = new LongList();
    private final LongList stateLengths = new LongList();
    private byte[] bytes = {};

    @Override
    public int loadPledges(byte[] chunkBytes, int offset, int length) {
        bytes = chunkBytes;
        offerOffsets.clear();
        offerSizes.clear();
        ownerIndexes.clear();
        stateOffsets.clear();
        stateLengths.clear();
        long offerOffset = 0;
        for (var reader = new WireReader(bytes, offset, length); reader.readField(); ) {
            switch (reader.getFieldNumber()) {
                case AcceptedPledgeChunk.OFFERS_FIELD_NUMBER -> offerOffset = reader.getValueStart();
                case AcceptedPledgeChunk.OFFER_SIZES_FIELD_NUMBER -> reader.readPacked(offerSizes);
                case AcceptedPledgeChunk.OWNER_INDEXES_FIELD_NUMBER -> reader.readPacked(ownerIndexes);
                case AcceptedPledgeChunk.STATES_FIELD_NUMBER -> {
                    stateOffsets.add(reader.getValueStart());
                    stateLengths.add(reader.getValueLength());
                }
                default -> {}
            }
        }
        for (int position = 0; position < offerSizes.size(); position++) {
            offerOffsets.add(offerOffset);
            offerOffset += offerSizes.get(position);
        }
        return offerSizes.size();
    }

    @Override
    public void writePledge(int position, WireWriter output) {
        output.writeBytes(OFFER, bytes, offerOffsets.getInt(position), offerSizes.getInt(position));
        if (stateOffsets.size() == 0) {
            output.writeBytes(STATE, bytes, 0, 0);
        } else {
            output.writeBytes(STATE, bytes, stateOffsets.getInt(position), stateLengths.getInt(position));
        }
        output.writeLong(OWNER_INDEX, ownerIndexes.get(position));
    }
}
