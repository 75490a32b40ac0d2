package dev.troth.core.clearing;

import dev.troth.core.validation.Limits;
import dev.troth.proto.Condition;
import dev.troth.proto.Offer;

/** The charge for an accepted pledge at its home: its peak memory, when its condition is compiled. It is part of the rules. */
public final class OfferMemory {
    private static final int PLEDGE_BYTES = 128;
    private static final int NODE_BYTES = 64;

    /** For the counter of a leaf that names a pledge, a resource or a zone. */
    private static final int NAME_BYTES = 192;

    /** An offer's product, zone, amount and escrow class, and the tags and lengths of its other fields. */
    private static final int MAX_OTHER_FIELD_BYTES = 152;

    /** A leaf with a name has at least 7 encoded bytes, and any other node at least 4. */
    private static final int MAX_NODE_CHARGE_PER_BYTE = Math.ceilDiv(NODE_BYTES + NAME_BYTES, 7);

    private OfferMemory() {}

    public static int computeCharge(Offer offer) {
        // The array that holds the offers doubles when it grows.
        int plainBytes = PLEDGE_BYTES + 2 * offer.getSerializedSize();
        return plainBytes
                + (offer.getTerms().hasCondition()
                        ? computeCharge(offer.getTerms().getCondition())
                        : 0);
    }

    /**
     * Returns an upper bound on {@link #computeCharge(Offer)} that needs no parsed condition.
     *
     * @param nameBytes of the pledge's name and its resource's id
     * @param optionBytes of the encoded terms without the resource, the amount and the escrow class
     */
    public static long computeMaxCharge(long nameBytes, long optionBytes) {
        return PLEDGE_BYTES
                + 2 * (MAX_OTHER_FIELD_BYTES + nameBytes + optionBytes)
                + Math.min(
                        MAX_NODE_CHARGE_PER_BYTE * optionBytes, (NODE_BYTES + NAME_BYTES) * Limits.MAX_CONDITION_NODES);
    }

    private static int computeCharge(Condition condition) {
        boolean hasName =
                condition.hasRequiresPledge() || condition.hasRequiresResource() || condition.hasZoneTotalAtLeast();
        int bytes = NODE_BYTES + (hasName ? NAME_BYTES : 0);
        for (Condition child : Conditions.getChildren(condition)) {
            bytes += computeCharge(child);
        }
        return bytes;
    }
}
