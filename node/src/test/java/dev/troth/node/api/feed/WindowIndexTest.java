package dev.troth.node.api.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.view.IssuedEffect;
import dev.troth.proto.Effect;
import dev.troth.proto.Window;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class WindowIndexTest {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final int RESOURCE_COUNT = 67;

    private MemoryStateStore store = new MemoryStateStore();
    private final Queue<Runnable> indexSteps = new ArrayDeque<>();
    private final List<IssuedEffect> issued = new ArrayList<>();
    private EffectFeed feed = createFeed();
    private long height;

    @Property(tries = 200, seed = "3")
    void runsOmitNoUnendedEntryWhenTheyAreMergedOrPruned(@ForAll long seed) {
        var random = new Random(seed);
        var runs = new WindowRuns(8);
        List<Long> windowEnds = new ArrayList<>();
        for (long now = 0; now < 200; now++) {
            long windowEnd = now + random.nextInt(random.nextInt(10) == 0 ? 200 : 4);
            for (int count = random.nextInt(4); count > 0; count--) {
                windowEnds.add(windowEnd);
                runs.addEntry(windowEnd);
            }
            if (random.nextInt(10) == 0) {
                runs.pruneRuns(now - 5);
                runs = new WindowRuns(8, runs.toProto());
            }
            long after = now - random.nextInt(10);
            int position = random.nextInt(windowEnds.size() + 1);
            WindowRuns.Run run = runs.findRun(position, after);

            assertThat(runs.getRunCount()).isLessThanOrEqualTo(8);
            assertThat(run.end()).isGreaterThan(run.start());
            assertThat(windowEnds.subList(position, (int) run.start())).allMatch(end -> end <= after);
        }
    }

    @Property(tries = 10, seed = "5")
    void pagesMatchAListAtAnyProgressOfTheIndex(@ForAll long seed) {
        var random = new Random(seed);
        store = new MemoryStateStore();
        issued.clear();
        restart(0);
        for (long hour = 1; hour <= 20; hour++) {
            long nowMillis = hour * HOUR_MILLIS;
            appendEffects(random.nextInt(2_000), _ -> nowMillis + HOUR_MILLIS * (random.nextInt(50) == 0 ? 30 : 1));
            storeCheckpoint();
            if (random.nextInt(5) == 0) {
                restart(nowMillis);
            }
            feed.startIndexing(nowMillis);
            if (random.nextBoolean()) {
                runIndexSteps();
            }
            long afterMillis = nowMillis + random.nextInt(-3, 3) * HOUR_MILLIS;
            for (Set<String> filter :
                    List.of(Set.of("org:r1"), Set.of("org:r0", "org:r2", "org:r3", "org:r4", "org:r5"))) {
                assertThat(readEffects(filter, afterMillis, 1 + random.nextInt(20)))
                        .isEqualTo(listExpected(filter, afterMillis));
            }
            assertThat(readEffects(null, afterMillis, 3)).isEqualTo(listExpected(null, afterMillis));
        }
    }

    @Test
    void readsNoEndedChunkAfterIndexingARestartOrAnInstallation() {
        long nowMillis = 100 * HOUR_MILLIS;
        appendEffects(RESOURCE_COUNT, _ -> nowMillis + HOUR_MILLIS);
        appendEffects(WindowIndex.ENTRIES_PER_SAVE, index -> nowMillis - index / RESOURCE_COUNT * 1_000L);
        appendEffects(RESOURCE_COUNT, _ -> nowMillis + HOUR_MILLIS);
        storeCheckpoint();
        // This is the store as release 0.5.0 leaves it.
        restart(nowMillis);
        assertThat(countStoreReads(nowMillis)).isGreaterThan(3_000);

        runIndexSteps();
        assertThat(countStoreReads(nowMillis)).isLessThan(32);

        storeCheckpoint();
        restart(nowMillis);
        assertThat(indexSteps).isEmpty();
        assertThat(countStoreReads(nowMillis)).isLessThan(32);

        // An empty replica installs a state without the row, and then has no checkpoint while it is idle.
        List<EncodedRow> installed = store.scan(new byte[] {0x61}, new byte[] {0x64}, Integer.MAX_VALUE);
        store = new MemoryStateStore();
        restart(0);
        store.write(installed);
        feed.reloadStore(nowMillis);
        runIndexSteps();
        assertThat(countStoreReads(nowMillis)).isLessThan(32);

        storeCheckpoint();
        restart(nowMillis);
        assertThat(countStoreReads(nowMillis)).isLessThan(32);
    }

    private EffectFeed createFeed() {
        return new EffectFeed(store, indexSteps::add);
    }

    private void restart(long nowMillis) {
        indexSteps.clear();
        feed = createFeed();
        feed.startIndexing(nowMillis);
    }

    private void runIndexSteps() {
        while (!indexSteps.isEmpty()) {
            indexSteps.remove().run();
        }
    }

    private void appendEffects(int count, IntToLongFunction getWindowEnd) {
        height++;
        List<IssuedEffect> effects = IntStream.range(0, count)
                .mapToObj(index -> {
                    long endMillis = getWindowEnd.applyAsLong(index);
                    return new IssuedEffect(
                            "home:" + endMillis,
                            "org:r" + index % RESOURCE_COUNT,
                            height + "-" + index,
                            1,
                            Window.newBuilder().setEndMillis(endMillis).build(),
                            false,
                            0);
                })
                .toList();
        issued.addAll(effects);
        feed.append(height, effects, List.of(), List.of());
    }

    private void storeCheckpoint() {
        feed.append(++height, List.of(), List.of(), List.of());
        List<EncodedRow> rows = new ArrayList<>();
        feed.captureChanges().encodeRows(rows::add);
        store.write(rows);
        feed.onStored(height);
    }

    private List<Effect> listExpected(Set<String> filter, long afterMillis) {
        return issued.stream()
                .filter(effect -> effect.window().getEndMillis() > afterMillis)
                .filter(effect -> filter == null || filter.contains(effect.resourceId()))
                .map(IssuedEffect::toProto)
                .toList();
    }

    private List<Effect> readEffects(Set<String> filter, long afterMillis, int readsPerTurn) {
        List<Effect> effects = new ArrayList<>();
        for (long position = 0; position < feed.getCount(); ) {
            var page = new FeedPage(100, /* includesWarnings= */ true);
            page.skipEndedBy(afterMillis);
            do {
                page.allowStoreReads(readsPerTurn);
                position = feed.read(position, Long.MAX_VALUE, filter, page);
            } while (page.isPaused());
            effects.addAll(page.toResponse("").getEffectsList());
        }
        return effects;
    }

    /** Reads one resource's two unended effects. */
    private long countStoreReads(long nowMillis) {
        FeedPage page = FeedPage.createForUnendedEffects(100, nowMillis, /* includesWithheld= */ false);
        feed.read(0, Long.MAX_VALUE, Set.of("org:r1"), page);
        assertThat(page.toResponse("").getEffectsList()).hasSize(2);
        return Long.MAX_VALUE - page.getRemainingStoreReadCount();
    }
}
