package dev.troth.core.actor;

import com.google.protobuf.ByteString;
import dev.troth.proto.PostponedMessageRow;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * The Applied messages for one home that wait for the end of a burst, and the reports that must follow them. Sent at once,
 * they would compete with that home's remaining decisions.
 */
final class PostponedMessages {
    /** So many of a block's Applied messages are sent at once. */
    private static final int IMMEDIATE_APPLIED_COUNT = 16;

    private static final long DELAY_MILLIS = 750;

    private final Deque<PostponedMessageRow> queue = new ArrayDeque<>(0);
    private int appliedCount;

    void restore(List<PostponedMessageRow> rows) {
        queue.addAll(rows);
    }

    /** Counts an Applied that is not urgent, and returns whether to postpone it. */
    boolean countApplied() {
        return ++appliedCount > IMMEDIATE_APPLIED_COUNT;
    }

    boolean isEmpty() {
        return queue.isEmpty();
    }

    void addApplied(ByteString message, long nowMillis) {
        addMessage(message, nowMillis + DELAY_MILLIS);
    }

    /** Requires that a message is postponed. */
    void addBehindLast(ByteString message) {
        addMessage(message, queue.getLast().getDueMillis());
    }

    long getDueMillis() {
        return queue.isEmpty() ? TimerQueue.NEVER : queue.getFirst().getDueMillis();
    }

    /** Sends the messages that are due at {@code timeMillis}, and restarts the count. Each block must end with a call. */
    void sendDue(long timeMillis, Consumer<ByteString> sendMessage) {
        appliedCount = 0;
        while (!queue.isEmpty() && getDueMillis() <= timeMillis) {
            sendMessage.accept(queue.removeFirst().getMessage());
        }
    }

    /** The caller must not change or retain the collection. */
    Collection<PostponedMessageRow> getRows() {
        return queue;
    }

    private void addMessage(ByteString message, long dueMillis) {
        queue.addLast(PostponedMessageRow.newBuilder()
                .setDueMillis(dueMillis)
                .setMessage(message)
                .build());
    }
}
