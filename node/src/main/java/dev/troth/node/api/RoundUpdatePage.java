package dev.troth.node.api;

import dev.troth.node.api.feed.RoundCursor;
import dev.troth.node.api.feed.RoundFeed;
import dev.troth.proto.ListRoundUpdatesResponse;
import dev.troth.proto.RoundUpdate;
import org.jspecify.annotations.Nullable;

/** Collects one response of the round feed, and advances its cursor. Not thread-safe. */
final class RoundUpdatePage {
    /** In updates examined. A page ends here even if it is empty, so that no filter makes a request long. */
    private static final int MAX_WORK = 20_000;

    private static final int MAX_SMALL_BYTES = 8 << 10;

    /** A read of the store costs about as much as this many updates. */
    private static final int WORK_PER_READ = 20;

    private final ListRoundUpdatesResponse.Builder response = ListRoundUpdatesResponse.newBuilder();
    private final RoundFilter filter;
    private final int limit;
    private final RoundCursor start;
    private RoundCursor cursor;
    /** Null without that filter. */
    private @Nullable Eligibility eligibility;

    private long byteCount;
    private int work;

    RoundUpdatePage(RoundFilter filter, int limit, RoundCursor cursor) {
        this.filter = filter;
        this.limit = limit;
        this.start = cursor;
        this.cursor = cursor;
    }

    RoundCursor getStart() {
        return start;
    }

    RoundCursor getCursor() {
        return cursor;
    }

    /** Applies to the updates that are added from now on. */
    void setEligibility(Eligibility eligibility) {
        this.eligibility = eligibility;
    }

    @Nullable
    Eligibility getEligibility() {
        return eligibility;
    }

    private int getMissingCount() {
        return limit - response.getUpdatesCount();
    }

    boolean isLarge() {
        return byteCount > MAX_SMALL_BYTES;
    }

    boolean isEmpty() {
        return response.getUpdatesCount() == 0;
    }

    boolean isFull() {
        return getMissingCount() == 0 || byteCount >= ApiLimits.MAX_PAGE_BYTES || work >= MAX_WORK;
    }

    /** Requires that {@code openings} continues the cursor's listing to its end, and that the page is not full. */
    void addOpenRounds(Iterable<RoundUpdate> openings) {
        for (RoundUpdate opening : openings) {
            offerUpdate(opening);
            if (isFull()) {
                cursor = new RoundCursor(
                        cursor.position(), OpenRoundIndex.getPriority(opening).toCursor());
                return;
            }
        }
        cursor = new RoundCursor(cursor.position(), null);
    }

    /** Requires that {@code range} starts at the cursor, and that the page is not full. */
    void addRange(RoundFeed.Range range) {
        for (RoundFeed.Entry entry : range.entries()) {
            offerUpdate(entry.update());
            if (isFull()) {
                cursor = new RoundCursor(entry.position() + 1, null);
                return;
            }
        }
        work += WORK_PER_READ;
        cursor = new RoundCursor(range.end(), null);
    }

    /** As {@link #addRange}, for a range that took hundreds of reads of the archive. */
    void addArchivedRange(RoundFeed.Range range) {
        addRange(range);
        work += MAX_WORK / 10;
    }

    ListRoundUpdatesResponse toResponse(String organizationId) {
        return response.setNextCursor(cursor.format(organizationId))
                .setHasMore(isFull())
                .build();
    }

    private void offerUpdate(RoundUpdate update) {
        work++;
        if (filter.matches(update) && (eligibility == null || eligibility.includesRound(update.getTerms()))) {
            response.addUpdates(update);
            byteCount += update.getSerializedSize();
        }
    }
}
