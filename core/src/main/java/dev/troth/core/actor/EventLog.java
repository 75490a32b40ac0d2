package dev.troth.core.actor;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** Numbers the events of the block that is executing, and supplies that block's time. */
public final class EventLog {
    private long height;
    private long timeMillis;
    private List<EventBatch.Entry> entries = new ArrayList<>();

    public void beginBlock(long blockHeight, long blockTimeMillis) {
        height = blockHeight;
        timeMillis = blockTimeMillis;
    }

    public long getHeight() {
        return height;
    }

    public long getTimeMillis() {
        return timeMillis;
    }

    /** Appends the next event of {@code actor}, and returns its sequence number. */
    public long append(Actor actor, EventBody body) {
        EventHash hash = new EventHash();
        entries.add(new EventBatch.Entry(
                actor.getId(), ++actor.lastSequence, actor.lastHash, actor.lastHeight, body, hash));
        actor.lastHash = hash;
        actor.lastHeight = height;
        return actor.lastSequence;
    }

    public EventBatch endBlock(ByteString saltSeed) {
        EventBatch batch = new EventBatch(height, timeMillis, saltSeed, entries);
        entries = new ArrayList<>();
        return batch;
    }
}
