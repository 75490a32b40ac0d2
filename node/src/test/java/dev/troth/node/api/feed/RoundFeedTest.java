package dev.troth.node.api.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.store.RowSource;
import dev.troth.proto.RoundUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RoundFeedTest {
    /** A restart may skip heights, as a replica's does after release 0.1.0 has written some checkpoints. */
    @Property(tries = 60, seed = "7")
    void readsMatchAMapAcrossCheckpointsRestartsAndGaps(@ForAll long seed) {
        Random random = new Random(seed);
        MemoryStateStore store = new MemoryStateStore();
        RoundFeed feed = new RoundFeed(store, 0);
        NavigableMap<Long, RoundUpdate> expected = new TreeMap<>();
        NavigableMap<Long, RowSource> unstoredByHeight = new TreeMap<>();
        Set<Long> gapHeights = new TreeSet<>();
        long storedHeight = 0;
        long height = 0;
        for (int step = 0; step < 80; step++) {
            height++;
            String prefix = "north:" + step + "-";
            List<RoundUpdate> updates = IntStream.range(
                            0, random.nextInt(4) * random.nextInt(3) * random.nextInt(3) * 32)
                    .mapToObj(index ->
                            RoundUpdate.newBuilder().setId(prefix + index).build())
                    .toList();
            feed.append(height, updates);
            for (int index = 0; index < updates.size(); index++) {
                expected.put(RoundCursor.getPosition(height, index), updates.get(index));
            }
            if (random.nextBoolean()) {
                unstoredByHeight.put(height, feed.captureChanges());
            }
            if (!unstoredByHeight.isEmpty() && random.nextBoolean()) {
                Map.Entry<Long, RowSource> checkpoint = unstoredByHeight.pollFirstEntry();
                List<EncodedRow> rows = new ArrayList<>();
                checkpoint.getValue().encodeRows(rows::add);
                store.write(rows);
                assertReadMatches(feed, expected, gapHeights, random);
                storedHeight = checkpoint.getKey();
                feed.onStored(storedHeight);
            }
            if (random.nextInt(15) == 0) {
                unstoredByHeight.clear();
                expected.tailMap(RoundCursor.getPosition(storedHeight + 1, 0)).clear();
                for (int count = random.nextInt(3); count > 0; count--) {
                    gapHeights.add(++storedHeight);
                }
                height = storedHeight;
                feed = new RoundFeed(store, storedHeight);
            }
            assertReadMatches(feed, expected, gapHeights, random);
        }
    }

    private static void assertReadMatches(
            RoundFeed feed, NavigableMap<Long, RoundUpdate> expected, Set<Long> gapHeights, Random random) {
        long firstHeight = 1 + random.nextLong(RoundCursor.getHeight(feed.getEnd()));
        long start = RoundCursor.getPosition(firstHeight, random.nextInt(3) * random.nextInt(100));
        List<RoundFeed.Entry> entries = new ArrayList<>();
        List<Long> reportedGapHeights = new ArrayList<>();
        long position = start;
        while (position < feed.getEnd()) {
            switch (feed.read(position)) {
                case RoundFeed.Range range -> {
                    entries.addAll(range.entries());
                    position = range.end();
                }
                case RoundFeed.Gap(long end) -> {
                    for (long height = RoundCursor.getHeight(position); height < RoundCursor.getHeight(end); height++) {
                        reportedGapHeights.add(height);
                    }
                    position = end;
                }
            }
        }
        assertThat(entries)
                .isEqualTo(expected.tailMap(start).entrySet().stream()
                        .map(entry -> new RoundFeed.Entry(entry.getKey(), entry.getValue()))
                        .toList());
        assertThat(reportedGapHeights)
                .isEqualTo(gapHeights.stream()
                        .filter(height -> height >= firstHeight)
                        .toList());
    }
}
