package dev.troth.client;

import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.NoticeReason;
import dev.troth.protocol.ApiException;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A reader of an organization's durable feed of effects and of the notices and warnings about them. Not thread-safe.
 *
 * <p>To resume after a crash, store {@link #getCursor} after each {@link #poll}. A crash before that repeats callbacks,
 * so make them idempotent on the effect's id.
 */
public final class EffectFeed {
    /** Neither method has a default: an agent that ignores notices can deliver what it must not. */
    public interface Listener {
        /** Acknowledge the effect before delivering it. That fails with INVALID_STATE if it has been declined since. */
        void onEffect(Effect effect);

        /** Follows the effect, if that is delivered at all. */
        void onNotice(EffectNotice notice);
    }

    /** Also gets warnings. The feed requests none for a plain {@link Listener}. */
    public interface WarningListener extends Listener {
        /** Reports a risk, and cancels nothing. It replaces the effect's previous warning, and can precede a deferred effect. */
        void onWarning(EffectWarning warning);
    }

    private final TrothClient client;
    private final String resourceId;
    private String cursor;
    private boolean hasMore;

    EffectFeed(TrothClient client, String resourceId, String cursor) {
        this.client = client;
        this.resourceId = resourceId;
        this.cursor = cursor;
    }

    /**
     * Waits up to {@code wait} for an entry, and passes one page to {@code listener} on this thread: effects, then notices, then
     * warnings. An effect whose decline is in the same page is left out.
     * If the request or the listener throws, the cursor is unchanged.
     */
    public void poll(Duration wait, Listener listener) {
        ListEffectsResponse page = fetchNextPage(wait, listener instanceof WarningListener);
        Set<String> declinedIds = page.getNoticesList().stream()
                .filter(notice -> notice.getReason() == NoticeReason.NOTICE_REASON_DECLINED)
                .map(EffectNotice::getEffectId)
                .collect(Collectors.toSet());
        for (Effect effect : page.getEffectsList()) {
            if (!declinedIds.contains(effect.getId())) {
                listener.onEffect(effect);
            }
        }
        page.getNoticesList().forEach(listener::onNotice);
        if (listener instanceof WarningListener warningListener) {
            page.getWarningsList().forEach(warningListener::onWarning);
        }
        cursor = page.getNextCursor();
        hasMore = page.getHasMore();
    }

    /**
     * A linearizable read waits for every committed block, and a common deadline has many pages. The feed only grows, so
     * a stale page continues it equally well, unless it is empty.
     */
    private ListEffectsResponse fetchNextPage(Duration wait, boolean includeWarnings) {
        if (hasMore) {
            ListEffectsResponse page = fetchPage(Duration.ZERO, includeWarnings, /* stale= */ true);
            if (page.getEffectsCount() + page.getNoticesCount() + page.getWarningsCount() > 0) {
                return page;
            }
        }
        return fetchPage(wait, includeWarnings, /* stale= */ false);
    }

    private ListEffectsResponse fetchPage(Duration wait, boolean includeWarnings, boolean stale) {
        try {
            return TrothClient.await(client.listEffects(ListEffectsRequest.newBuilder()
                    .setAfter(cursor)
                    .setStale(stale)
                    .setResource(resourceId)
                    .setWaitMillis(wait.toMillis())
                    .setIncludeWarnings(includeWarnings)
                    .build()));
        } catch (ApiException e) {
            // Release 0.3.0 refuses include_warnings. No warning exists while a member runs it.
            if (includeWarnings && e.getError().getCode() == ErrorCode.ERROR_CODE_INVALID_ARGUMENT) {
                return fetchPage(wait, /* includeWarnings= */ false, stale);
            }
            throw e;
        }
    }

    /** Returns the position after the last page that was handled. It is valid at every replica of the organization. */
    public String getCursor() {
        return cursor;
    }
}
