package dev.troth.node.api;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A queue for each key, served round-robin. Not thread-safe. */
final class FairQueue<T> {
    /** In the order of their turns. No queue is empty. */
    private final SequencedMap<String, Deque<T>> queuesByKey = new LinkedHashMap<>();

    boolean isEmpty() {
        return queuesByKey.isEmpty();
    }

    boolean containsKey(String key) {
        return queuesByKey.containsKey(key);
    }

    void addElement(String key, T element) {
        queuesByKey.computeIfAbsent(key, _ -> new ArrayDeque<>(1)).addLast(element);
    }

    /** Removes the next key's oldest element, or its newest if {@code isOverdue} holds for the oldest. */
    T removeNext(Predicate<T> isOverdue) {
        Map.Entry<String, Deque<T>> next = queuesByKey.pollFirstEntry();
        Deque<T> queue = next.getValue();
        T element = isOverdue.test(queue.getFirst()) ? queue.removeLast() : queue.removeFirst();
        if (!queue.isEmpty()) {
            queuesByKey.putLast(next.getKey(), queue);
        }
        return element;
    }

    /** Removes each key's oldest elements that match {@code filter}, and passes them to {@code consumer}. */
    void removeWhile(Predicate<T> filter, Consumer<T> consumer) {
        for (Deque<T> queue : queuesByKey.values()) {
            while (!queue.isEmpty() && filter.test(queue.getFirst())) {
                consumer.accept(queue.removeFirst());
            }
        }
        queuesByKey.values().removeIf(Deque::isEmpty);
    }
}
