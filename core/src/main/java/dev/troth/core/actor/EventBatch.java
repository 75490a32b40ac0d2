package dev.troth.core.actor;

import com.google.protobuf.ByteString;
import dev.troth.core.state.Prefetcher;
import dev.troth.core.view.LoggedEvent;
import dev.troth.ledger.hash.EventHasher;
import dev.troth.proto.Event;
import java.util.ArrayList;
import java.util.List;

/** The events of one block. The fold numbers them, and a later stage serializes, chains and hashes them. */
public final class EventBatch {
    record Entry(
            String actorId,
            long sequence,
            EventHash previousHash,
            long previousHeight,
            EventBody body,
            EventHash hash) {}

    private final long height;
    private final long timeMillis;
    private final ByteString saltSeed;
    private final List<Entry> entries;
    private final Prefetcher prefetcher = new Prefetcher();

    EventBatch(long height, long timeMillis, ByteString saltSeed, List<Entry> entries) {
        this.height = height;
        this.timeMillis = timeMillis;
        this.saltSeed = saltSeed;
        this.entries = entries;
    }

    /** Requires that every earlier batch was encoded. */
    public List<LoggedEvent> encode() {
        EventHasher hasher = new EventHasher(saltSeed);
        List<LoggedEvent> events = new ArrayList<>(entries.size());
        for (Entry entry : entries) {
            prefetchEntries(Prefetcher.getGroupAt(entries, events.size()));
            Event.Builder builder = Event.newBuilder()
                    .setActorId(entry.actorId())
                    .setSequence(entry.sequence())
                    .setPreviousHash(entry.previousHash().get())
                    .setPreviousHeight(entry.previousHeight())
                    .setHeight(height)
                    .setTimeMillis(timeMillis);
            entry.body().setKind(builder);
            Event event = builder.build();
            ByteString bytes = event.toByteString();
            ByteString leafHash = hasher.hashEvent(events.size(), bytes);
            entry.hash().set(leafHash);
            events.add(new LoggedEvent(event, bytes, leafHash));
        }
        return events;
    }

    private void prefetchEntries(List<Entry> group) {
        for (int index = 0; index < group.size(); index++) {
            prefetcher.touch(group.get(index).actorId());
            group.get(index).previousHash().prefetch(prefetcher);
        }
        for (int index = 0; index < group.size(); index++) {
            group.get(index).body().prefetch(prefetcher);
        }
    }
}
