package dev.troth.node.api.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.store.RowSource;
import dev.troth.core.view.IssuedEffect;
import dev.troth.core.view.IssuedWarning;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.NoticeReason;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class EffectFeedTest {
    /** The first id is a prefix of the second, so a wrong key encoding would mix their index rows. */
    private static final List<String> RESOURCES = List.of("org:a", "org:a1", "org:b", "org:c");

    private final MemoryStateStore store = new MemoryStateStore();

    @Property(tries = 60, seed = "7")
    void readsMatchAListAcrossCheckpointsAndRestarts(@ForAll long seed) {
        Random random = new Random(seed);
        MemoryStateStore replicaStore = new MemoryStateStore();
        EffectFeed feed = new EffectFeed(replicaStore);
        List<Message> issued = new ArrayList<>();
        TreeMap<Long, RowSource> unstoredByHeight = new TreeMap<>();
        Map<Long, Integer> countsByHeight = new HashMap<>();
        int storedCount = 0;
        for (long height = 1; height <= 120; height++) {
            List<IssuedEffect> effects = new ArrayList<>();
            for (int remaining = random.nextInt(4) * random.nextInt(30); remaining > 0; remaining--) {
                effects.add(createEffect(height + "-" + remaining, RESOURCES.get(random.nextInt(RESOURCES.size()))));
            }
            List<EffectNotice> notices = new ArrayList<>();
            for (int remaining = random.nextInt(3) * random.nextInt(20); remaining > 0; remaining--) {
                notices.add(createNotice(height + "-" + remaining, RESOURCES.get(random.nextInt(RESOURCES.size()))));
            }
            feed.append(height, effects, notices, List.of());
            effects.forEach(effect -> issued.add(effect.toProto()));
            issued.addAll(notices);
            if (random.nextBoolean()) {
                unstoredByHeight.put(height, feed.captureChanges());
                countsByHeight.put(height, issued.size());
            }
            if (!unstoredByHeight.isEmpty() && random.nextBoolean()) {
                Map.Entry<Long, RowSource> checkpoint = unstoredByHeight.pollFirstEntry();
                replicaStore.write(encode(checkpoint.getValue()));
                storedCount = countsByHeight.get(checkpoint.getKey());
                // A reader can find rows in the store before the feed is told that they are there.
                assertReadMatches(feed, issued, random);
                feed.onStored(checkpoint.getKey());
            }
            if (random.nextInt(40) == 0) {
                feed = new EffectFeed(replicaStore);
                unstoredByHeight.clear();
                issued.subList(storedCount, issued.size()).clear();
            }
            assertReadMatches(feed, issued, random);
        }
    }

    @Test
    void cursorAheadOfThisReplicaDoesNotMoveBackwards() {
        assertThat(new EffectFeed(store).read(7, Long.MAX_VALUE, null, new FeedPage(10, /* includesWarnings= */ false)))
                .isEqualTo(7);
    }

    @Test
    void pageEndsAtItsLimitOfNotices() {
        EffectFeed feed = new EffectFeed(store);
        feed.append(
                1,
                List.of(),
                Collections.nCopies(FeedPage.MAX_NOTICE_COUNT + 1, createNotice("p", "org:a")),
                List.of());
        FeedPage page = new FeedPage(1, /* includesWarnings= */ false);

        assertThat(feed.read(0, Long.MAX_VALUE, Set.of("org:a"), page)).isEqualTo(FeedPage.MAX_NOTICE_COUNT);
        assertThat(page.toResponse("").getHasMore()).isTrue();
    }

    @Test
    void pageHasWarningsOnlyOnRequest() {
        EffectFeed feed = new EffectFeed(store);
        int warningCount = 10 * FeedPage.MAX_WARNING_COUNT;
        var warning =
                new IssuedWarning(EffectWarning.newBuilder().setAssuredKw(0).build(), "org:a", "p", 1);
        feed.append(1, List.of(), List.of(), Collections.nCopies(warningCount, warning));
        feed.append(2, List.of(createEffect("q", "org:a")), List.of(), List.of());
        store.write(encode(feed.captureChanges()));
        FeedPage withWarnings = new FeedPage(1, /* includesWarnings= */ true);
        FeedPage withoutWarnings = new FeedPage(1, /* includesWarnings= */ false);

        assertThat(new EffectFeed(store).read(0, Long.MAX_VALUE, Set.of("org:a"), withWarnings))
                .isEqualTo(FeedPage.MAX_WARNING_COUNT);
        assertThat(new EffectFeed(store).read(0, Long.MAX_VALUE, Set.of("org:a"), withoutWarnings))
                .isEqualTo(warningCount + 1);

        assertThat(withWarnings.toResponse("").getWarningsList()).containsOnly(warning.toProto());
        assertThat(withWarnings.toResponse("").getHasMore()).isTrue();
        assertThat(withoutWarnings.toResponse("").getEffectsList()).hasSize(1);
        assertThat(withoutWarnings.toResponse("").getNoticesList()).isEmpty();
        assertThat(withoutWarnings.toResponse("").getWarningsList()).isEmpty();
    }

    @Test
    void restoresTheSharedFieldsOfWarningsInEveryChunk() {
        EffectFeed feed = new EffectFeed(store);
        List<IssuedWarning> warnings = IntStream.range(0, 3 * EffectChunk.MAX_ENTRY_COUNT)
                .mapToObj(index -> new IssuedWarning(
                        EffectWarning.newBuilder().setAssuredKw(index / 10).build(), "org:a", "p" + index, index))
                .toList();
        feed.append(1, List.of(), List.of(), warnings);
        store.write(encode(feed.captureChanges()));
        FeedPage page = new FeedPage(1, /* includesWarnings= */ true);

        new EffectFeed(store).read(0, Long.MAX_VALUE, null, page);

        assertThat(page.toResponse("").getWarningsList())
                .isEqualTo(warnings.stream().map(IssuedWarning::toProto).toList());
    }

    @Test
    void checkpointWritesOneRowPerChunkAndPerResource() {
        EffectFeed feed = new EffectFeed(store);
        feed.append(
                1,
                IntStream.range(0, 64_000)
                        .mapToObj(index -> createEffect("p" + index, "org:r" + index % 1_000))
                        .toList(),
                List.of(),
                List.of());

        assertThat(encode(feed.captureChanges())).hasSize(64_000 / EffectChunk.MAX_ENTRY_COUNT + 1_000 + 1);
    }

    @Test
    void readsAShortRangeForALargeScopeWithoutTheIndex() {
        EffectFeed feed = new EffectFeed(store);
        List<IssuedEffect> effects = IntStream.range(0, 200)
                .mapToObj(index -> createEffect("p" + index, "org:r" + 10 * index))
                .toList();
        feed.append(1, effects, List.of(), List.of());
        byte indexPrefix = 0x63;
        store.write(encode(feed.captureChanges()).stream()
                .filter(row -> row.key()[0] != indexPrefix)
                .toList());

        FeedPage page = new FeedPage(500, /* includesWarnings= */ false);
        long next = new EffectFeed(store).read(0, Long.MAX_VALUE, createResourceIds(1_000), page);

        assertThat(next).isEqualTo(200);
        assertThat(page.toResponse("").getEffectsList())
                .isEqualTo(
                        effects.stream().limit(100).map(IssuedEffect::toProto).toList());
    }

    private static Set<String> createResourceIds(int count) {
        return IntStream.range(0, count).mapToObj(index -> "org:r" + index).collect(Collectors.toSet());
    }

    private static void assertReadMatches(EffectFeed feed, List<Message> issued, Random random) {
        // Resources without effects lengthen the scan that precedes the index lookups.
        Set<String> filter = random.nextInt(4) == 0
                ? null
                : Stream.concat(
                                RESOURCES.stream().filter(_ -> random.nextBoolean()),
                                createResourceIds(random.nextInt(8)).stream())
                        .collect(Collectors.toSet());
        int start = random.nextInt(issued.size() + 1);
        int limit = 1 + random.nextInt(random.nextBoolean() ? 5 : 500);
        int end = random.nextBoolean() ? issued.size() : random.nextInt(start, issued.size() + 1);
        ListEffectsResponse.Builder expected = ListEffectsResponse.newBuilder();
        int expectedNext = start;
        while (expectedNext < end && expected.getEffectsCount() < limit) {
            switch (issued.get(expectedNext++)) {
                case Effect effect
                when filter == null || filter.contains(effect.getResource()) -> expected.addEffects(effect);
                case EffectNotice notice
                when filter == null || filter.contains(notice.getResource()) -> expected.addNotices(notice);
                default -> {}
            }
        }
        FeedPage page = new FeedPage(limit, /* includesWarnings= */ false);

        long next = feed.read(start, end, filter, page);

        assertThat(page.toResponse(""))
                .isEqualTo(
                        expected.setHasMore(expected.getEffectsCount() == limit).build());
        assertThat(next).isEqualTo(expectedNext);
    }

    private static EffectNotice createNotice(String name, String resourceId) {
        return EffectNotice.newBuilder()
                .setEffectId("org:" + name)
                .setResource(resourceId)
                .setWindow(Window.newBuilder().setStartMillis(name.hashCode()))
                .setReason(NoticeReason.NOTICE_REASON_CONDITION_LOST)
                .build();
    }

    /** Runs of consecutive effects share a round. */
    private static IssuedEffect createEffect(String name, String resourceId) {
        int roundNumber = name.hashCode() / 4;
        Window window = Window.newBuilder().setStartMillis(roundNumber).build();
        return new IssuedEffect(
                "home:r" + roundNumber,
                resourceId,
                name,
                name.hashCode(),
                window,
                name.endsWith("7"),
                name.hashCode() % 3 - 1);
    }

    private static List<EncodedRow> encode(RowSource source) {
        List<EncodedRow> rows = new ArrayList<>();
        source.encodeRows(rows::add);
        return rows;
    }
}
