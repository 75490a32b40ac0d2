package dev.troth.core.clearing;

import dev.troth.proto.Condition;
import dev.troth.proto.Offer;
import dev.troth.proto.PledgeTerms;

/** The charge for an accepted pledge at its home: its peak memory, when its condition is compiled. It is part of the rules. */
public final class OfferMemory {
    private static final int PLEDGE_BYTES = 128;
    private static final int NODE_BYTES = 64;

    /** For the counter of a leaf that names a pledge, a resource or a zone. */
    private static final int NAME_BYTES = 192;

    /** An offer's product, zone, amount and escrow class, and the tags and lengths of its other fields. */
    private static final int MAX_OTHER_FIELD_BYTES = 152;

    private OfferMemory() {}

    public static int computeCharge(Offer offer) {
        return computePlainCharge(offer.getSerializedSize()) + computeConditionCharge(offer.getTerms());
    }

    /** Returns the charge for an offer of {@code offerSize} bytes that has no condition. */
    public static int computePlainCharge(int offerSize) {
        // The array that holds the offers doubles when it grows.
        return PLEDGE_BYTES + 2 * offerSize;
    }

    /**
     * Returns an upper bound on {@link #computeCharge(Offer)}, without the charge for the condition's nodes.
     *
     * @param nameBytes of the pledge's name and its resource's id
     * @param optionBytes of the encoded terms without the resource, the amount and the escrow class
     */
    public static long computeMaxBaseCharge(long nameBytes, long optionBytes) {
        return PLEDGE_BYTES + 2 * (MAX_OTHER_FIELD_BYTES + nameBytes + optionBytes);
    }

    /** Returns the charge for the nodes of the condition in {@code terms}, or 0 if there is none. */
    public static int computeConditionCharge(PledgeTerms terms) {
        return terms.hasCondition() ? computeCharge(terms.getCondition()) : 0;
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
