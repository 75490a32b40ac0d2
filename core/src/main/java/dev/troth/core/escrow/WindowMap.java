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
final class WindowMap<T extends WindowMap.Value> implements Iterable<T> {
    /** A value knows its key, so the cache needs no array of keys. */
    interface Value {
        Window getWindow();
    }

    private static final int MIN_SLOT_COUNT = 16;
    private static final int MAX_SLOT_COUNT = 1_024;

    private static final class Node<T> {
        final long startMillis;
        final long endMillis;
        final T value;
        long earliestStartMillis;

        @Nullable
        Node<T> left;

        @Nullable
        Node<T> right;

        Node(Window window, T value) {
            startMillis = window.getStartMillis();
            endMillis = window.getEndMillis();
            earliestStartMillis = startMillis;
            this.value = value;
        }

        long getPriority() {
            return UsageTree.mixBits(UsageTree.mixBits(startMillis) + endMillis);
        }

        int compareTo(long otherStartMillis, long otherEndMillis) {
            return endMillis != otherEndMillis
                    ? Long.compare(endMillis, otherEndMillis)
                    : Long.compare(startMillis, otherStartMillis);
        }

        Node<T> summarize() {
            earliestStartMillis = Math.min(
                    startMillis,
                    Math.min(
                            left == null ? Long.MAX_VALUE : left.earliestStartMillis,
                            right == null ? Long.MAX_VALUE : right.earliestStartMillis));
            return this;
        }
    }

    private final Function<Window, T> factory;
    /** A direct-mapped cache of the tree. It grows with the map, so that a day of consecutive windows fits. */
    private @Nullable Value[] recent = new Value[MIN_SLOT_COUNT];

    private @Nullable Node<T> root;
    private int size;

    WindowMap(Function<Window, T> factory) {
        this.factory = factory;
    }

    int size() {
        return size;
    }

    @SuppressWarnings("unchecked") // Only values of type T are cached.
    T getOrCreate(Window window) {
        int slot = Windows.getCacheSlot(window, recent.length);
        Value cached = recent[slot];
        if (cached != null && Windows.isSame(cached.getWindow(), window)) {
            return (T) cached;
        }
        T value = find(window);
        if (value == null) {
            value = factory.apply(window);
            root = insertNode(root, new Node<>(window, value));
            size++;
        }
        recent[slot] = value;
        if (2 * size > recent.length && recent.length < MAX_SLOT_COUNT) {
            recent = new Value[2 * recent.length];
            forEach(each -> recent[Windows.getCacheSlot(each.getWindow(), recent.length)] = each);
        }
        return value;
    }

    @Nullable
    T find(Window window) {
        Node<T> node = root;
        while (node != null) {
            int order = node.compareTo(window.getStartMillis(), window.getEndMillis());
            if (order == 0) {
                return node.value;
            }
            node = order > 0 ? node.left : node.right;
        }
        return null;
    }

    void remove(Window window) {
        root = removeNode(root, window);
        recent[Windows.getCacheSlot(window, recent.length)] = null;
        if (size == 0 && recent.length > MIN_SLOT_COUNT) {
            recent = new Value[MIN_SLOT_COUNT];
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
        Value value = recent[Windows.getCacheSlot(window, recent.length)];
        prefetcher.touchReference(value == null ? null : value.getWindow());
    }

    private Node<T> insertNode(@Nullable Node<T> node, Node<T> added) {
        if (node == null) {
            return added;
        }
        if (node.compareTo(added.startMillis, added.endMillis) > 0) {
            Node<T> child = insertNode(node.left, added);
            node.left = child;
            if (child.getPriority() > node.getPriority()) {
                node.left = child.right;
                child.right = node.summarize();
                return child.summarize();
            }
        } else {
            Node<T> child = insertNode(node.right, added);
            node.right = child;
            if (child.getPriority() > node.getPriority()) {
                node.right = child.left;
                child.left = node.summarize();
                return child.summarize();
            }
        }
        return node.summarize();
    }

    private @Nullable Node<T> removeNode(@Nullable Node<T> node, Window window) {
        if (node == null) {
            return null;
        }
        int order = node.compareTo(window.getStartMillis(), window.getEndMillis());
        if (order == 0) {
            size--;
            return mergeTrees(node.left, node.right);
        }
        if (order > 0) {
            node.left = removeNode(node.left, window);
        } else {
            node.right = removeNode(node.right, window);
        }
        return node.summarize();
    }

    private @Nullable Node<T> mergeTrees(@Nullable Node<T> earlier, @Nullable Node<T> later) {
        if (earlier == null || later == null) {
            return earlier == null ? later : earlier;
        }
        if (earlier.getPriority() > later.getPriority()) {
            earlier.right = mergeTrees(earlier.right, later);
            return earlier.summarize();
        }
        later.left = mergeTrees(earlier, later.left);
        return later.summarize();
    }

    /** Visits the windows that end after one time and start before another. The map must not change meanwhile. */
    private static final class Cursor<T> extends Spliterators.AbstractSpliterator<T> {
        private final long afterMillis;
        private final long beforeMillis;
        private final Deque<Node<T>> path = new ArrayDeque<>();

        Cursor(@Nullable Node<T> root, long afterMillis, long beforeMillis) {
            super(Long.MAX_VALUE, Spliterator.ORDERED);
            this.afterMillis = afterMillis;
            this.beforeMillis = beforeMillis;
            pushLeftPath(root);
        }

        @Override
        public boolean tryAdvance(Consumer<? super T> action) {
            for (Node<T> node = path.poll(); node != null; node = path.poll()) {
                pushLeftPath(node.right);
                if (node.startMillis < beforeMillis) {
                    action.accept(node.value);
                    return true;
                }
            }
            return false;
        }

        private void pushLeftPath(@Nullable Node<T> subtree) {
            Node<T> node = subtree;
            while (node != null && node.earliestStartMillis < beforeMillis) {
                if (node.endMillis <= afterMillis) {
                    node = node.right;
                } else {
                    path.push(node);
                    node = node.left;
                }
            }
        }
    }
}
