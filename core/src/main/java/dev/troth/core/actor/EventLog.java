package dev.troth.core.actor;

import com.google.protobuf.ByteString;
import dev.troth.core.block.LoggedEvent;
import dev.troth.ledger.hash.EventHasher;
import dev.troth.proto.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Numbers, chains and hashes the events of the block that is executing, and supplies that block's time. */
public final class EventLog {
    private long height;
    private long timeMillis;
    private @Nullable EventHasher hasher;
    private List<LoggedEvent> events = new ArrayList<>();

    public void beginBlock(long blockHeight, long blockTimeMillis, ByteString saltSeed) {
        height = blockHeight;
        timeMillis = blockTimeMillis;
        hasher = new EventHasher(saltSeed);
    }

    public long getHeight() {
        return height;
    }

    public long getTimeMillis() {
        return timeMillis;
    }

    /** Completes {@code body}, which has only its {@code kind} set, as the next event of {@code actor}. */
    public Event append(Actor actor, Event.Builder body) {
        Event event = body.setActorId(actor.getId())
                .setSequence(actor.lastSequence + 1)
                .setPreviousHash(actor.lastHash)
                .setPreviousHeight(actor.lastHeight)
                .setHeight(height)
                .setTimeMillis(timeMillis)
                .build();
        ByteString bytes = event.toByteString();
        ByteString leafHash = Objects.requireNonNull(hasher).hashEvent(events.size(), bytes);
        events.add(new LoggedEvent(event, bytes, leafHash));
        actor.lastSequence++;
        actor.lastHash = leafHash;
        actor.lastHeight = height;
        return event;
    }

    public List<LoggedEvent> endBlock() {
        List<LoggedEvent> blockEvents = events;
        events = new ArrayList<>();
        return blockEvents;
    }
}
