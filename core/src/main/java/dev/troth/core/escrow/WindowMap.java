package dev.troth.core.escrow;

import dev.troth.core.state.Prefetcher;
import dev.troth.proto.Window;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Values by window, in the order of {@link Windows#BY_END}. It is an interval tree: a treap in which each node has its
 * subtree's earliest start, so a search visits only the windows that overlap, and the paths to them. A window that was
 * used recently is found in constant time.
 */
final class WindowMap<T extends WindowMap.Node<T>> implements Iterable<T> {
    private static final int MIN_SLOT_COUNT = 16;
    private static final int MAX_SLOT_COUNT = 1_024;
    /** The cache of every empty map. Its element stays null. */
    private static final @Nullable Node<?>[] NO_SLOTS = new Node<?>[1];

    /** A value is its own node, which saves an object for each window. */
    abstract static class Node<T extends Node<T>> {
        final Window window;

        // Maintained by WindowMap.
        long earliestStartMillis;

        @Nullable
        T left;

        @Nullable
        T right;

        Node(Window window) {
            this.window = window;
            earliestStartMillis = window.getStartMillis();
        }

        final Window getWindow() {
            return window;
        }

        final long getPriority() {
            return UsageTree.mixBits(UsageTree.mixBits(window.getStartMillis()) + window.getEndMillis());
        }
    }

    private final Function<Window, T> factory;
    /** A direct-mapped cache of the tree. It grows with the map, so that a day of consecutive windows fits. */
    private @Nullable Node<?>[] recent = NO_SLOTS;

    private @Nullable T root;
    private int size;

    WindowMap(Function<Window, T> factory) {
        this.factory = factory;
    }

    int size() {
        return size;
    }

    @SuppressWarnings("unchecked") // Only values of type T are cached.
    T getOrCreate(Window window) {
        if (size == 0) {
            recent = new Node<?>[MIN_SLOT_COUNT];
        }
        int slot = Windows.getCacheSlot(window, recent.length);
        Node<?> cached = recent[slot];
        if (cached != null && Windows.isSame(cached.getWindow(), window)) {
            return (T) cached;
        }
        T value = find(window);
        if (value == null) {
            value = factory.apply(window);
            root = insertNode(root, value);
            size++;
        }
        recent[slot] = value;
        if (2 * size > recent.length && recent.length < MAX_SLOT_COUNT) {
            recent = new Node<?>[2 * recent.length];
            forEach(each -> recent[Windows.getCacheSlot(each.getWindow(), recent.length)] = each);
        }
        return value;
    }

    @Nullable
    T find(Window window) {
        T node = root;
        while (node != null) {
            int order = Windows.BY_END.compare(node.window, window);
            if (order == 0) {
                return node;
            }
            node = order > 0 ? node.left : node.right;
        }
        return null;
    }

    void remove(Window window) {
        root = removeNode(root, window);
        recent[Windows.getCacheSlot(window, recent.length)] = null;
        if (size == 0) {
            recent = NO_SLOTS;
        }
    }

    @Override
    public Iterator<T> iterator() {
        return Spliterators.iterator(new Cursor<>(root, Long.MIN_VALUE, Long.MAX_VALUE));
    }

    Stream<T> stream() {
        return streamEndingAfter(Long.MIN_VALUE);
    }

    Stream<T> streamEndingAfter(long millis) {
        return StreamSupport.stream(new Cursor<>(root, millis, Long.MAX_VALUE), /* parallel= */ false);
    }

    /** The stream is lazy, so reading its first few elements takes logarithmic time. */
    Stream<T> streamOverlapping(Window span) {
        return StreamSupport.stream(
                new Cursor<>(root, span.getStartMillis(), span.getEndMillis()), /* parallel= */ false);
    }

    void prefetch(Window window, Prefetcher prefetcher) {
        Node<?> value = recent[Windows.getCacheSlot(window, recent.length)];
        prefetcher.touchReference(value == null ? null : value.getWindow());
    }

    private T summarizeNode(T node) {
        node.earliestStartMillis = Math.min(
                node.window.getStartMillis(),
                Math.min(
                        node.left == null ? Long.MAX_VALUE : node.left.earliestStartMillis,
                        node.right == null ? Long.MAX_VALUE : node.right.earliestStartMillis));
        return node;
    }

    private T insertNode(@Nullable T node, T added) {
        if (node == null) {
            return added;
        }
        if (Windows.BY_END.compare(node.window, added.window) > 0) {
            T child = insertNode(node.left, added);
            node.left = child;
            if (child.getPriority() > node.getPriority()) {
                node.left = child.right;
                child.right = summarizeNode(node);
                return summarizeNode(child);
            }
        } else {
            T child = insertNode(node.right, added);
            node.right = child;
            if (child.getPriority() > node.getPriority()) {
                node.right = child.left;
                child.left = summarizeNode(node);
                return summarizeNode(child);
            }
        }
        return summarizeNode(node);
    }

    private @Nullable T removeNode(@Nullable T node, Window window) {
        if (node == null) {
            return null;
        }
        int order = Windows.BY_END.compare(node.window, window);
        if (order == 0) {
            size--;
            return mergeTrees(node.left, node.right);
        }
        if (order > 0) {
            node.left = removeNode(node.left, window);
        } else {
            node.right = removeNode(node.right, window);
        }
        return summarizeNode(node);
    }

    private @Nullable T mergeTrees(@Nullable T earlier, @Nullable T later) {
        if (earlier == null || later == null) {
            return earlier == null ? later : earlier;
        }
        if (earlier.getPriority() > later.getPriority()) {
            earlier.right = mergeTrees(earlier.right, later);
            return summarizeNode(earlier);
        }
        later.left = mergeTrees(earlier, later.left);
        return summarizeNode(later);
    }

    /** Visits the windows that end after one time and start before another. The map must not change meanwhile. */
    private static final class Cursor<T extends Node<T>> extends Spliterators.AbstractSpliterator<T> {
        private final long afterMillis;
        private final long beforeMillis;
        private final Deque<T> path = new ArrayDeque<>();

        Cursor(@Nullable T root, long afterMillis, long beforeMillis) {
            super(Long.MAX_VALUE, Spliterator.ORDERED);
            this.afterMillis = afterMillis;
            this.beforeMillis = beforeMillis;
            pushLeftPath(root);
        }

        @Override
        public boolean tryAdvance(Consumer<? super T> action) {
            for (T node = path.poll(); node != null; node = path.poll()) {
                pushLeftPath(node.right);
                if (node.window.getStartMillis() < beforeMillis) {
                    action.accept(node);
                    return true;
                }
            }
            return false;
        }

        private void pushLeftPath(@Nullable T subtree) {
            T node = subtree;
            while (node != null && node.earliestStartMillis < beforeMillis) {
                if (node.window.getEndMillis() <= afterMillis) {
                    node = node.right;
                } else {
                    path.push(node);
                    node = node.left;
                }
            }
        }
    }
}
