package dev.troth.node.api.feed;

import dev.troth.core.view.IssuedEffect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.ListEffectsResponse;

/** Collects the entries of one response. Not thread-safe. */
public final class FeedPage {
    static final int MAX_NOTICE_COUNT = 10_000;

    private final ListEffectsResponse.Builder response = ListEffectsResponse.newBuilder();
    private final int effectLimit;

    /** Notices do not count toward {@code effectLimit}: a client may take a page with fewer effects for the last. */
    public FeedPage(int effectLimit) {
        this.effectLimit = effectLimit;
    }

    public boolean isEmpty() {
        return response.getEffectsCount() == 0 && response.getNoticesCount() == 0;
    }

    public boolean isFull() {
        return getMissingEffectCount() == 0 || response.getNoticesCount() == MAX_NOTICE_COUNT;
    }

    public ListEffectsResponse toResponse(String nextCursor) {
        return response.setNextCursor(nextCursor).setHasMore(isFull()).build();
    }

    int getMissingEffectCount() {
        return effectLimit - response.getEffectsCount();
    }

    void add(FeedEntry entry) {
        switch (entry) {
            case FeedEntry.OfEffect(IssuedEffect effect) -> response.addEffects(effect.toProto());
            case FeedEntry.OfNotice(EffectNotice notice) -> response.addNotices(notice);
        }
    }
}
