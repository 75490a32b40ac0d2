package dev.troth.client;

import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.NoticeReason;
import java.time.Duration;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * A reader of an organization's durable feed of effects and of the notices and warnings about them. Not thread-safe.
 *
 * <p>To resume after a crash, store {@link #getCursor} after each {@link #poll}. A crash before that repeats callbacks,
 * so make them idempotent on the effect's id.
 */
public final class EffectFeed {
    private static final System.Logger LOGGER = System.getLogger(EffectFeed.class.getName());

    /** {@link #onNotice} has no default: an agent that ignores notices can deliver what it must not. */
    public interface Listener {
        /** Acknowledge the effect before delivering it. That fails with INVALID_STATE if it has been declined since. */
        void onEffect(Effect effect);

        /** Follows the effect, if that is delivered at all. */
        void onNotice(EffectNotice notice);

        /**
         * Reports a risk, and cancels nothing. It replaces the effect's previous warning, and can precede a deferred
         * effect. The default logs it.
         */
        default void onWarning(EffectWarning warning) {
            logWarning(warning);
        }
    }

    /** A listener that must handle warnings itself. */
    public interface WarningListener extends Listener {
        @Override
        void onWarning(EffectWarning warning);
    }

    private final Function<ListEffectsRequest, ListEffectsResponse> listEffects;
    private final String resourceId;
    private final int pageSize;
    private String cursor;
    private boolean hasMore;

    EffectFeed(TrothClient client, String resourceId, String cursor) {
        this(request -> TrothClient.await(client.listEffects(request)), resourceId, cursor, 0);
    }

    /** A {@code pageSize} of 0 is the server's default. */
    EffectFeed(
            Function<ListEffectsRequest, ListEffectsResponse> listEffects,
            String resourceId,
            String cursor,
            int pageSize) {
        this.pageSize = pageSize;
        this.listEffects = listEffects;
        this.resourceId = resourceId;
        this.cursor = cursor;
    }

    static void logWarning(EffectWarning warning) {
        LOGGER.log(
                System.Logger.Level.WARNING,
                "warning for effect_id=" + warning.getEffectId() + ": reason=" + warning.getReason());
    }

    /**
     * Waits up to {@code wait} for an entry, and passes one page to {@code listener} on this thread: effects, then notices, then
     * warnings. An effect whose decline is in the same page is left out.
     * If the request or the listener throws, the cursor is unchanged.
     */
    public void poll(Duration wait, Listener listener) {
        ListEffectsResponse page = pollPage(wait);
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
        page.getWarningsList().forEach(listener::onWarning);
        advancePast(page);
    }

    void advancePast(ListEffectsResponse page) {
        cursor = page.getNextCursor();
        hasMore = page.getHasMore();
    }

    /**
     * A linearizable read waits for every committed block, and a common deadline has many pages. The feed only grows, so
     * a stale page that is full equals the linearizable one. Any other may lack a certified notice.
     */
    ListEffectsResponse pollPage(Duration wait) {
        if (hasMore) {
            ListEffectsResponse page = fetchPage(Duration.ZERO, /* stale= */ true);
            if (page.getHasMore()) {
                return page;
            }
        }
        return fetchPage(wait, /* stale= */ false);
    }

    private ListEffectsResponse fetchPage(Duration wait, boolean stale) {
        return listEffects.apply(ListEffectsRequest.newBuilder()
                .setAfter(cursor)
                .setStale(stale)
                .setLimit(pageSize)
                .setResource(resourceId)
                .setWaitMillis(wait.toMillis())
                .setIncludeWarnings(true)
                .build());
    }

    /** Returns the position after the last page that was handled. It is valid at every replica of the organization. */
    public String getCursor() {
        return cursor;
    }
}
