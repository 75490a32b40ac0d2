package dev.troth.core.actor;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.troth.core.rules.Rules;
import dev.troth.core.wire.WireBody;
import dev.troth.core.wire.WireWriter;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.proto.Event;

/**
 * Numbers and serializes the events of the block that is executing, and supplies that block's context. An event is written
 * at once, while its content is in the processor's cache.
 */
public final class EventLog {
    private final EventBuffer blockEvents;
    private final EventBuffer heldEvents = new EventBuffer();
    /** One of the two. */
    private EventBuffer buffer;

    private long height;
    private long timeMillis;
    private Rules rules = Rules.VERSION_1;
    private ByteString saltSeed = ByteString.EMPTY;

    public EventLog() {
        this(new EventBuffer());
    }

    private EventLog(EventBuffer blockEvents) {
        this.blockEvents = blockEvents;
        buffer = blockEvents;
    }

    /** Returns a log that writes to the same block, and that needs its own call of {@link #beginBlock}. */
    public EventLog createView() {
        return new EventLog(blockEvents);
    }

    /** Keeps further events apart until {@link #releaseEvents}, so that another thread may use this view. */
    public void holdEvents() {
        buffer = heldEvents;
    }

    public void releaseEvents() {
        heldEvents.moveRuns(blockEvents);
        buffer = blockEvents;
    }

    public void beginBlock(long blockHeight, long blockTimeMillis, Rules blockRules, ByteString blockSaltSeed) {
        rules = blockRules;
        saltSeed = blockSaltSeed;
        height = blockHeight;
        timeMillis = blockTimeMillis;
    }

    public long getHeight() {
        return height;
    }

    public long getTimeMillis() {
        return timeMillis;
    }

    /** Returns the rules of the block that is executing. A round follows its own, which may be older. */
    public Rules getRules() {
        return rules;
    }

    public ByteString getSaltSeed() {
        return saltSeed;
    }

    /** Appends the next event of {@code actor}, and returns its sequence number. */
    public long append(Actor actor, Event.KindCase kind, MessageLite body) {
        buffer.beginEvent(actor, height).writeMessage(kind.getNumber(), body);
        return actor.lastSequence;
    }

    /** As above. {@code body} must not append an event itself. */
    public long append(Actor actor, Event.KindCase kind, WireBody body) {
        WireWriter output = buffer.beginEvent(actor, height);
        int mark = output.beginMessage(kind.getNumber());
        body.writeFields(output);
        output.endMessage(mark);
        return actor.lastSequence;
    }

    public BlockEvents endBlock() {
        return new BlockEvents(blockEvents.takeRuns(), height, timeMillis);
    }
}
