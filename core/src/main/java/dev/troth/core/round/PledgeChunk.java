package dev.troth.core.round;

import static dev.troth.proto.Escrow.ESCROW_SHARED;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.troth.core.actor.FastPathPledgeMessage;
import dev.troth.core.actor.WireReader;
import dev.troth.core.codec.OfferCodec;
import dev.troth.core.state.Prefetcher;
import dev.troth.core.state.StoredBytes;
import dev.troth.core.wire.WireWriter;
import dev.troth.ledger.Protobufs;
import dev.troth.proto.AcceptedPledgeChunk;
import dev.troth.proto.AcceptedPledgeState;
import dev.troth.proto.Offer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundRow;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive pledges of a round, in two primitive arrays: the garbage collector copies no object per pledge. Both arrays
 * are append-only, so a {@link #createSnapshot snapshot} shares them, and another thread may read it.
 */
final class PledgeChunk {
    /** A partial chunk is rewritten with its round's row, and a full one costs a row. This size balances the two costs. */
    static final int CAPACITY = 32;

    static final int SHARED = 1;
    /** The product is the round's, so that the pledge adds to the total. */
    static final int COUNTED = 2;

    static final int CONDITIONAL = 4;
    private static final int FLAG_BIT_COUNT = 3;

    // The fields of an entry. They are all that a round without conditions or a cap needs in order to close.
    private static final int OFFER_END = 0;
    private static final int KW = 1;
    private static final int OWNER_AND_FLAGS = 2;
    private static final int ENTRY_LENGTH = 3;

    private static final int INITIAL_OFFER_BYTES = 1_024;

    private final int[] entries;
    private byte[] offers;
    /** Null while {@link #offers} is on the heap. */
    private @Nullable StoredBytes releasedOffers;

    private int offerBytes;
    private int size;
    /** Null while every pledge has the default state, which is usual. */
    private AcceptedPledgeState @Nullable [] states;

    PledgeChunk() {
        this(new int[CAPACITY * ENTRY_LENGTH], new byte[INITIAL_OFFER_BYTES]);
    }

    private PledgeChunk(int[] entries, byte[] offers) {
        this.entries = entries;
        this.offers = offers;
    }

    static PledgeChunk fromRow(AcceptedPledgeChunk row, String roundProduct) {
        PledgeChunk chunk = new PledgeChunk(
                new int[CAPACITY * ENTRY_LENGTH], row.getOffers().toByteArray());
        byte[] product = roundProduct.getBytes(UTF_8);
        for (int position = 0; position < row.getOfferSizesCount(); position++) {
            chunk.restoreEntry(row.getOwnerIndexes(position), row.getOfferSizes(position), product);
        }
        for (int position = 0; position < row.getStatesCount(); position++) {
            chunk.setState(position, row.getStates(position));
        }
        return chunk;
    }

    AcceptedPledgeChunk toRow() {
        AcceptedPledgeChunk.Builder row = AcceptedPledgeChunk.newBuilder().setOffers(getOffers(0, offerBytes));
        for (int position = 0; position < size; position++) {
            row.addOfferSizes(getField(position, OFFER_END) - getOfferStart(position))
                    .addOwnerIndexes(getOwnerIndex(position));
            if (states != null) {
                row.addStates(states[position]);
            }
        }
        return row.build();
    }

    /** Returns {@code row} with this as its partial chunk. A checkpoint retains {@code row}, so released bytes go into a copy. */
    RoundRow.Builder addToRow(RoundRow.Builder row) {
        return (isReleased() ? row.clone() : row).setPartialChunk(toRow());
    }

    /** Drops large offers from the heap. No offer may be added later. {@code reader} returns any stored version of the chunk. */
    void releaseOffers(Supplier<AcceptedPledgeChunk> reader) {
        if (releasedOffers == null && offerBytes >= StoredBytes.MIN_LENGTH) {
            releasedOffers = new StoredBytes(() -> reader.get().getOffers());
            offers = new byte[0];
        }
    }

    /** Returns whether the offers are only in the store. */
    boolean isReleased() {
        return releasedOffers != null;
    }

    int getOfferBytes() {
        return offerBytes;
    }

    /** Returns a read-only copy. */
    PledgeChunk createSnapshot() {
        PledgeChunk snapshot = new PledgeChunk(entries, offers);
        snapshot.offerBytes = offerBytes;
        snapshot.releasedOffers = releasedOffers;
        snapshot.size = size;
        snapshot.states = states == null ? null : states.clone();
        return snapshot;
    }

    /** Returns a read-only copy that has {@code pledgeStates}, of length {@link #CAPACITY}. */
    PledgeChunk withStates(AcceptedPledgeState[] pledgeStates) {
        PledgeChunk snapshot = createSnapshot();
        snapshot.states = pledgeStates;
        return snapshot;
    }

    int size() {
        return size;
    }

    /** Requires a validated offer, and that the chunk is not full. */
    void addOffer(int ownerIndex, Offer offer, String roundProduct) {
        var output = new WireWriter(offers, offerBytes);
        OfferCodec.writeFields(output, offer);
        setOffers(output);
        addEntry(ownerIndex, offer, output.getSize() - offerBytes, roundProduct);
    }

    void addOffer(int ownerIndex, FastPathPledgeMessage offer, String roundProduct) {
        var output = new WireWriter(offers, offerBytes);
        output.writeRawBytes(offer.bytes(), offer.bodyStart(), offer.getBodySize());
        setOffers(output);
        int flags = (offer.isShared() ? SHARED : 0) | (offer.hasProduct(roundProduct) ? COUNTED : 0);
        addEntry(ownerIndex, offer.kw(), flags, offer.getBodySize());
    }

    private void setOffers(WireWriter output) {
        if (output.getBuffer().length != offers.length) { // Storing the same reference would still mark a card.
            offers = output.getBuffer();
        }
    }

    void prefetchEntries(Prefetcher prefetcher) {
        for (int index = 0; index < size * ENTRY_LENGTH; index += Prefetcher.CACHE_LINE_SIZE / Integer.BYTES) {
            prefetcher.touch(entries[index]);
        }
    }

    /** Prefetches what {@link #addOffer} writes. */
    void prefetchEnd(Prefetcher prefetcher) {
        prefetcher.touch(entries[size * ENTRY_LENGTH]);
        prefetcher.touch(isReleased() ? 0 : offers[Math.min(offerBytes, offers.length - 1)]);
    }

    /** Appends the first {@code length} bytes of a serialized offer to {@code output}. */
    void copyOffer(int position, int length, WireWriter output) {
        output.writeRawBytes(offers, getOfferStart(position), length);
    }

    Offer parseOffer(int position) {
        int start = getOfferStart(position);
        return Protobufs.parseTrusted(Offer.parser(), getOffers(start, getField(position, OFFER_END) - start), "offer");
    }

    int getKw(int position) {
        return getField(position, KW);
    }

    int getOwnerIndex(int position) {
        return getField(position, OWNER_AND_FLAGS) >>> FLAG_BIT_COUNT;
    }

    void countByOwner(int[] counts) {
        for (int position = 0; position < size; position++) {
            counts[getOwnerIndex(position)]++;
        }
    }

    boolean hasFlag(int position, int flag) {
        return (getField(position, OWNER_AND_FLAGS) & flag) != 0;
    }

    AcceptedPledgeState getState(int position) {
        return states == null ? AcceptedPledgeState.getDefaultInstance() : states[position];
    }

    void setState(int position, AcceptedPledgeState state) {
        if (states == null) {
            states = new AcceptedPledgeState[CAPACITY];
            Arrays.fill(states, AcceptedPledgeState.getDefaultInstance());
        }
        states[position] = state;
    }

    private void addEntry(int ownerIndex, Offer offer, int offerSize, String roundProduct) {
        PledgeTerms terms = offer.getTerms();
        int flags = (terms.getEscrow() == ESCROW_SHARED ? SHARED : 0)
                | (offer.getProduct().equals(roundProduct) ? COUNTED : 0)
                | (terms.hasCondition() ? CONDITIONAL : 0);
        addEntry(ownerIndex, Math.toIntExact(terms.getKw()), flags, offerSize);
    }

    private void addEntry(int ownerIndex, int kw, int flags, int offerSize) {
        int entryStart = size++ * ENTRY_LENGTH;
        offerBytes += offerSize;
        entries[entryStart + OFFER_END] = offerBytes;
        entries[entryStart + KW] = kw;
        entries[entryStart + OWNER_AND_FLAGS] = (ownerIndex << FLAG_BIT_COUNT) | flags;
    }

    /** As {@link #addEntry(int, Offer, int, String)} for the next stored offer, which it reads in place. */
    private void restoreEntry(int ownerIndex, int offerSize, byte[] roundProduct) {
        int kw = 0;
        int flags = 0;
        for (var offer = new WireReader(offers, offerBytes, offerSize); offer.readField(); ) {
            if (offer.getFieldNumber() == Offer.PRODUCT_FIELD_NUMBER
                    && Arrays.equals(
                            offers, offer.getValueStart(), offer.getPosition(), roundProduct, 0, roundProduct.length)) {
                flags |= COUNTED;
            } else if (offer.getFieldNumber() == Offer.TERMS_FIELD_NUMBER) {
                for (var terms = new WireReader(offers, offer.getValueStart(), offer.getValueLength());
                        terms.readField(); ) {
                    switch (terms.getFieldNumber()) {
                        case PledgeTerms.KW_FIELD_NUMBER -> kw = Math.toIntExact(terms.getLong());
                        case PledgeTerms.ESCROW_FIELD_NUMBER ->
                            flags |= terms.getLong() == ESCROW_SHARED.getNumber() ? SHARED : 0;
                        case PledgeTerms.CONDITION_FIELD_NUMBER -> flags |= CONDITIONAL;
                        default -> {}
                    }
                }
            }
        }
        addEntry(ownerIndex, kw, flags, offerSize);
    }

    private ByteString getOffers(int start, int length) {
        return releasedOffers == null
                ? UnsafeByteOperations.unsafeWrap(offers, start, length)
                : releasedOffers.getBytes().substring(start, start + length);
    }

    private int getOfferStart(int position) {
        return position == 0 ? 0 : getField(position - 1, OFFER_END);
    }

    private int getField(int position, int field) {
        return entries[position * ENTRY_LENGTH + field];
    }
}
