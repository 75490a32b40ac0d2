package dev.troth.node.api.feed;

import com.google.protobuf.MessageLite;
import dev.troth.core.view.IssuedEffect;
import dev.troth.node.api.ApiLimits;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.NoticeReason;
import dev.troth.proto.StoredFormerAgent;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Collects the entries of one response. Not thread-safe. */
public final class FeedPage {
    static final int MAX_NOTICE_COUNT = 10_000;
    static final int MAX_WARNING_COUNT = 10_000;
    /** Bounds the time of one request that skips ended entries. */
    private static final int MAX_SKIPPED_COUNT = 10_000;
    /** Each effect of a former resource costs a lookup on the fold thread. */
    private static final int MAX_FORMER_EFFECT_COUNT = 100;

    private final Map<String, StoredFormerAgent> removalsByEffectId = new HashMap<>();
    private final ListEffectsResponse.Builder response = ListEffectsResponse.newBuilder();
    private final int effectLimit;
    private final boolean includesWarnings;
    private long windowStartMillis;
    private boolean hasEffectsOnly;
    private boolean includesWithheld;
    private int skippedCount;
    private int byteCount;
    private long remainingStoreReadCount = Long.MAX_VALUE;
    private Map<String, StoredFormerAgent> removalsByResourceId = Map.of();

    /** Only effects count toward {@code effectLimit}: a client may take a page with fewer effects for the last. */
    public FeedPage(int effectLimit, boolean includesWarnings) {
        this.includesWarnings = includesWarnings;
        this.effectLimit = effectLimit;
    }

    /**
     * Returns a page that skips notices, warnings, and the effects that have ended at {@code nowMillis}.
     *
     * @param includesWithheld whether it lists the id and window of each effect that a lost condition kept from the feed
     */
    public static FeedPage createForUnendedEffects(int effectLimit, long nowMillis, boolean includesWithheld) {
        FeedPage page = new FeedPage(effectLimit, /* includesWarnings= */ false);
        page.skipEndedBy(nowMillis);
        page.hasEffectsOnly = true;
        page.includesWithheld = includesWithheld;
        return page;
    }

    /** Also skips each entry whose window ends at or before {@code timeMillis}. */
    public void skipEndedBy(long timeMillis) {
        windowStartMillis = Math.max(windowStartMillis, timeMillis);
    }

    /** Returns 0 unless the page skips ended entries. */
    long getWindowStartMillis() {
        return windowStartMillis;
    }

    /** Pauses the page after {@code count} further reads of the store. Another call resumes it. */
    public void allowStoreReads(long count) {
        remainingStoreReadCount = count;
    }

    /** Returns whether the page needs {@link #allowStoreReads} before it takes further entries. */
    public boolean isPaused() {
        return remainingStoreReadCount <= 0 && !isFull();
    }

    long getRemainingStoreReadCount() {
        return remainingStoreReadCount;
    }

    void chargeStoreReads(long count) {
        remainingStoreReadCount -= count;
    }

    boolean acceptsEntries() {
        return remainingStoreReadCount > 0 && !isFull();
    }

    /** Skips each effect that was issued after the reader's removal from its resource. */
    public void setRemovals(Map<String, StoredFormerAgent> removalsByResourceId) {
        this.removalsByResourceId = removalsByResourceId;
    }

    /** Has the effect of each entry that is on a former resource of the reader, who may not see all of them. */
    public Map<String, StoredFormerAgent> getRemovalsByEffectId() {
        return removalsByEffectId;
    }

    public boolean isEmpty() {
        return response.getEffectsCount() == 0 && response.getNoticesCount() == 0 && response.getWarningsCount() == 0;
    }

    public boolean isFull() {
        return getMissingEffectCount() == 0
                || byteCount >= ApiLimits.MAX_PAGE_BYTES
                || removalsByEffectId.size() == MAX_FORMER_EFFECT_COUNT
                || skippedCount == MAX_SKIPPED_COUNT
                || response.getNoticesCount() == MAX_NOTICE_COUNT
                || response.getWarningsCount() == MAX_WARNING_COUNT;
    }

    public ListEffectsResponse toResponse(String nextCursor) {
        return response.setNextCursor(nextCursor).setHasMore(isFull()).build();
    }

    int getMissingEffectCount() {
        return effectLimit - response.getEffectsCount();
    }

    void add(long sequence, FeedEntry entry) {
        if (includesWithheld
                && entry instanceof FeedEntry.OfNotice(EffectNotice notice)
                && notice.getReason() == NoticeReason.NOTICE_REASON_CONDITION_LOST
                && !notice.getIssued()
                && entry.getWindowEndMillis() > windowStartMillis) {
            response.addEffectsBuilder().setId(notice.getEffectId()).setWindow(notice.getWindow());
            return;
        }
        if ((windowStartMillis > 0 && entry.getWindowEndMillis() <= windowStartMillis)
                || (hasEffectsOnly && !(entry instanceof FeedEntry.OfEffect))) {
            skippedCount++;
            return;
        }
        StoredFormerAgent removal = removalsByResourceId.get(entry.getResourceId());
        switch (entry) {
            case FeedEntry.OfEffect(IssuedEffect issued) -> {
                if (removal == null || sequence < removal.getFeedPosition()) {
                    Effect effect = issued.toProto();
                    response.addEffects(effect);
                    recordEntry(effect, effect.getId(), removal);
                }
            }
            case FeedEntry.OfNotice(EffectNotice notice) -> {
                response.addNotices(notice);
                recordEntry(notice, notice.getEffectId(), removal);
            }
            case FeedEntry.OfWarning(EffectWarning warning) -> {
                if (includesWarnings) {
                    response.addWarnings(warning);
                    recordEntry(warning, warning.getEffectId(), removal);
                }
            }
        }
    }

    private void recordEntry(MessageLite entry, String effectId, @Nullable StoredFormerAgent removal) {
        byteCount += entry.getSerializedSize();
        if (removal != null) {
            removalsByEffectId.put(effectId, removal);
        }
    }
}
