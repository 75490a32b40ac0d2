package dev.troth.core.round;

import dev.troth.core.actor.Streams;
import dev.troth.core.actor.TimerQueue;
import dev.troth.proto.StreamMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The outcomes of a common deadline that bystanders get after the participants have theirs. A checkpoint's block sends them
 * all, so they need no stored state.
 */
public final class PostponedOutcomes {
    /** The busiest of 60 organizations needs over 1 s for the rounds in which it has pledges. */
    private static final long DELAY_MILLIS = 1_500;

    private static final int MESSAGES_PER_BLOCK = 20_000;

    private record Broadcast(List<String> receivers, StreamMessage outcome, long dueMillis) {}

    private final Streams streams;
    private final Announcements announcements;
    private final SequencedMap<RoundActor, Broadcast> postponed = new LinkedHashMap<>();

    PostponedOutcomes(Streams streams, Announcements announcements) {
        this.streams = streams;
        this.announcements = announcements;
    }

    /** The round keeps its share of the receivers' flow-control windows until the outcome is sent. */
    void addOutcome(RoundActor round, List<String> receivers, StreamMessage outcome, long nowMillis) {
        postponed.put(round, new Broadcast(receivers, outcome, nowMillis + DELAY_MILLIS));
    }

    /** Call it before the round sends any other message, and before it settles. */
    void sendOutcome(RoundActor round) {
        Broadcast broadcast = postponed.isEmpty() ? null : postponed.remove(round);
        if (broadcast != null) {
            broadcast.receivers().forEach(receiver -> announcements.releaseWindow(round, receiver));
            streams.broadcast(broadcast.receivers(), round.getId(), broadcast.outcome());
        }
    }

    /** Call it after the block's last evaluation. */
    public void sendDueOutcomes(long nowMillis, boolean isCheckpoint) {
        int messageCount = 0;
        while (!postponed.isEmpty()
                && (isCheckpoint || (getNextTimerMillis() <= nowMillis && messageCount < MESSAGES_PER_BLOCK))) {
            var first = postponed.firstEntry();
            messageCount += first.getValue().receivers().size();
            sendOutcome(first.getKey());
        }
    }

    public long getNextTimerMillis() {
        return postponed.isEmpty()
                ? TimerQueue.NEVER
                : postponed.firstEntry().getValue().dueMillis();
    }
}
