package dev.troth.node.api.feed;

import dev.troth.core.view.IssuedEffect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.ListEffectsResponse;

/** Collects the entries of one response. Not thread-safe. */
public final class FeedPage {
    static final int MAX_NOTICE_COUNT = 10_000;
    static final int MAX_WARNING_COUNT = 10_000;
    /** Bounds the time of one request for active effects. */
    private static final int MAX_SKIPPED_COUNT = 10_000;

    private final ListEffectsResponse.Builder response = ListEffectsResponse.newBuilder();
    private final int effectLimit;
    private final boolean includesWarnings;
    private long minEndMillis;
    private int skippedCount;

    /** Only effects count toward {@code effectLimit}: a client may take a page with fewer effects for the last. */
    public FeedPage(int effectLimit, boolean includesWarnings) {
        this.includesWarnings = includesWarnings;
        this.effectLimit = effectLimit;
    }

    /** Returns a page that skips notices, warnings, and the effects that have ended at {@code nowMillis}. */
    public static FeedPage createForUnendedEffects(int effectLimit, long nowMillis) {
        FeedPage page = new FeedPage(effectLimit, /* includesWarnings= */ false);
        page.minEndMillis = nowMillis + 1;
        return page;
    }

    public boolean isEmpty() {
        return response.getEffectsCount() == 0 && response.getNoticesCount() == 0 && response.getWarningsCount() == 0;
    }

    public boolean isFull() {
        return getMissingEffectCount() == 0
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

    void add(FeedEntry entry) {
        if (minEndMillis > 0
                && !(entry instanceof FeedEntry.OfEffect(IssuedEffect issued)
                        && issued.window().getEndMillis() >= minEndMillis)) {
            skippedCount++;
            return;
        }
        switch (entry) {
            case FeedEntry.OfEffect(IssuedEffect effect) -> response.addEffects(effect.toProto());
            case FeedEntry.OfNotice(EffectNotice notice) -> response.addNotices(notice);
            case FeedEntry.OfWarning(EffectWarning warning) -> {
                if (includesWarnings) {
                    response.addWarnings(warning);
                }
            }
        }
    }
}
