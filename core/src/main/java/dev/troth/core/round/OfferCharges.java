package dev.troth.core.round;

import dev.troth.core.state.Prefetcher;
import dev.troth.proto.RoundRow;
import java.util.Arrays;

/** What {@link OfferBudget} has charged each organization for one round, by index in the audience. */
final class OfferCharges {
    @FunctionalInterface
    interface Visitor {
        void visit(int ownerIndex, int bytes);
    }

    private static final int[] NONE = {};

    /** Ends with the last organization that has a charge. */
    private int[] bytesByOwner;

    private long totalBytes;

    OfferCharges(RoundRow row) {
        bytesByOwner = row.getOfferChargesCount() == 0 ? NONE : new int[row.getOfferChargesCount()];
        for (int ownerIndex = 0; ownerIndex < bytesByOwner.length; ownerIndex++) {
            add(ownerIndex, row.getOfferCharges(ownerIndex));
        }
    }

    void add(int ownerIndex, int bytes) {
        if (ownerIndex >= bytesByOwner.length) {
            bytesByOwner = Arrays.copyOf(bytesByOwner, ownerIndex + 1);
        }
        bytesByOwner[ownerIndex] += bytes;
        totalBytes += bytes;
    }

    void clear() {
        bytesByOwner = NONE;
        totalBytes = 0;
    }

    long getTotalBytes() {
        return totalBytes;
    }

    /** Prefetches what {@link #add} changes. */
    void prefetchCharges(Prefetcher prefetcher) {
        prefetcher.touch(bytesByOwner.length);
    }

    void forEach(Visitor visitor) {
        for (int ownerIndex = 0; ownerIndex < bytesByOwner.length; ownerIndex++) {
            if (bytesByOwner[ownerIndex] != 0) {
                visitor.visit(ownerIndex, bytesByOwner[ownerIndex]);
            }
        }
    }

    void writeTo(RoundRow.Builder row) {
        for (int bytes : bytesByOwner) {
            row.addOfferCharges(bytes);
        }
    }
}
