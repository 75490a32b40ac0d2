package dev.troth.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.NoticeReason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;

class EffectFeedTest extends TwoReplicaFixture {
    @Test
    void continuesAFullPageWithAStaleReadUnlessThatIsEmpty() {
        List<Boolean> staleFlags = new CopyOnWriteArrayList<>();
        first.effectPageFilter = (request, page) -> {
            staleFlags.add(request.getStale());
            return request.getStale() && request.getAfter().equals("2")
                    ? page.toBuilder().clear().setNextCursor("2").build()
                    : page.toBuilder().setHasMore(true).build();
        };
        EffectFeed feed = client.openEffectFeed("", "");

        for (String expected : List.of("1", "2", "3")) {
            assertThat(pollEntries(feed)).containsExactly(expected);
        }

        assertThat(staleFlags).containsExactly(false, true, true, false);
    }

    @Test
    void readsThePageThatEndsTheFeedLinearizably() {
        EffectNotice notice = EffectNotice.newBuilder()
                .setEffectId("1")
                .setReason(NoticeReason.NOTICE_REASON_DECLINED)
                .build();
        // The replica lags: only a linearizable read has the notice.
        first.effectPageFilter = (request, page) -> request.getStale()
                ? page
                : request.getAfter().isEmpty()
                        ? page.toBuilder().setHasMore(true).build()
                        : page.toBuilder().addNotices(notice).build();
        EffectFeed feed = client.openEffectFeed("", "");
        assertThat(pollEntries(feed)).containsExactly("1");

        assertThat(feed.pollPage(Duration.ZERO).getNoticesList()).containsExactly(notice);
    }

    @Test
    void resumesAtItsCursorOnAnotherReplica() throws InterruptedException {
        EffectFeed feed = client.openEffectFeed("", "");
        assertThat(pollEntries(feed)).containsExactly("1");
        first.kill();

        assertThat(pollEntries(feed)).containsExactly("2");
        assertThat(pollEntries(client.openEffectFeed("", feed.getCursor()))).containsExactly("3");
    }

    @Test
    void passesNoticesAfterEffectsAndLeavesOutADeclinedEffect() {
        EffectFeed feed = client.openEffectFeed("", "");

        setNotice("1", NoticeReason.NOTICE_REASON_TARGET_LOST);
        assertThat(pollEntries(feed)).containsExactly("1", "notice 1");
        setNotice("2", NoticeReason.NOTICE_REASON_DECLINED);
        assertThat(pollEntries(feed)).containsExactly("notice 2");
    }

    @Test
    void keepsItsCursorIfTheListenerThrows() {
        EffectFeed feed = client.openEffectFeed("", "");

        assertThatThrownBy(() -> poll(feed, _ -> {
                    throw new IllegalStateException("the inverter is offline");
                }))
                .hasMessageContaining("offline");
        assertThat(pollEntries(feed)).containsExactly("1");
    }

    @Test
    void passesWarningsLastToAPlainListener() {
        List<String> entries = new ArrayList<>();
        var listener = new EffectFeed.Listener() {
            @Override
            public void onEffect(Effect effect) {
                entries.add(effect.getId());
            }

            @Override
            public void onNotice(EffectNotice notice) {
                entries.add("notice " + notice.getEffectId());
            }

            @Override
            public void onWarning(EffectWarning warning) {
                entries.add("warning " + warning.getEffectId());
            }
        };
        EffectFeed feed = client.openEffectFeed("", "");
        feed.poll(Duration.ZERO, listener);
        setNotice("1", NoticeReason.NOTICE_REASON_TARGET_LOST);
        feed.poll(Duration.ZERO, listener);

        assertThat(entries).containsExactly("1", "warning 1", "2", "notice 1", "warning 2");
    }

    @Test
    void logsAWarningThatNoListenerHandles() {
        List<String> messages = new ArrayList<>();
        Logger logger = Logger.getLogger(EffectFeed.class.getName());
        logger.setFilter(record -> !messages.add(record.getMessage()));
        try {
            pollEntries(client.openEffectFeed("", ""));
        } finally {
            logger.setFilter(null);
        }

        assertThat(messages).singleElement().asString().startsWith("warning for effect_id=1: reason=");
    }

    private void setNotice(String effectId, NoticeReason reason) {
        first.notices = second.notices = List.of(EffectNotice.newBuilder()
                .setEffectId(effectId)
                .setReason(reason)
                .build());
    }

    private static List<String> pollEntries(EffectFeed feed) {
        List<String> entries = new ArrayList<>();
        poll(feed, entries::add);
        return entries;
    }

    private static void poll(EffectFeed feed, Consumer<String> handler) {
        feed.poll(Duration.ZERO, new EffectFeed.Listener() {
            @Override
            public void onEffect(Effect effect) {
                handler.accept(effect.getId());
            }

            @Override
            public void onNotice(EffectNotice notice) {
                handler.accept("notice " + notice.getEffectId());
            }
        });
    }
}
