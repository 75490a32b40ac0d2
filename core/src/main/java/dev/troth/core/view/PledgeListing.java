package dev.troth.core.view;

import java.util.List;
import java.util.function.Predicate;

/**
 * An immutable snapshot of a part of the listing of this organization's own pledges. Any thread may use it.
 *
 * @param nextCursor follows the last segment, or is empty at the listing's end
 */
public record PledgeListing(List<Segment> segments, String nextCursor) {
    @FunctionalInterface
    public interface Decoder {
        /** As {@link PledgeRange#listPledges}, and it also stops at {@code maxCount} pledges. */
        PledgeRange.Page listPledges(Predicate<String> resourceFilter, int maxCount, long maxTermsBytes);
    }

    /**
     * Consecutive pledges of one round, up to {@code endIndex}.
     *
     * @param cursorPrefix with an index appended, the cursor that continues at that pledge
     */
    public record Segment(String cursorPrefix, int endIndex, Decoder decoder) {}
}
