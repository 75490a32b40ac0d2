package dev.troth.core.escrow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Window;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class WindowMapTest {
    private static final class Entry extends WindowMap.Node<Entry> {
        Entry(Window window) {
            super(window);
        }
    }

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void agreesWithASortedSet() {
        WindowMap<Entry> map = new WindowMap<>(Entry::new);
        NavigableSet<Window> expected = new TreeSet<>(Windows.BY_END);
        for (int step = 0; step < 5_000; step++) {
            Window changed = drawWindow();
            if (random.nextInt(4) == 0) {
                assertThat(map.getOrCreate(changed)).isSameAs(map.find(changed));
                expected.add(changed);
            } else {
                map.remove(changed);
                expected.remove(changed);
                assertThat(map.find(changed)).isNull();
            }
            Window span = drawWindow();
            assertThat(map.size()).isEqualTo(expected.size());
            assertThat(map.streamOverlapping(span).map(Entry::getWindow).toList())
                    .isEqualTo(expected.stream()
                            .filter(window -> Windows.overlap(window, span))
                            .toList());
            assertThat(map.streamEndingAfter(span.getEndMillis())
                            .map(Entry::getWindow)
                            .toList())
                    .isEqualTo(expected.stream()
                            .filter(window -> window.getEndMillis() > span.getEndMillis())
                            .toList());
        }
        assertThat(map).extracting(Entry::getWindow).containsExactlyElementsOf(expected);
    }

    private Window drawWindow() {
        long startMillis = random.nextInt(40);
        return Windows.create(startMillis, startMillis + 1 + random.nextInt(random.nextBoolean() ? 3 : 20));
    }
}
