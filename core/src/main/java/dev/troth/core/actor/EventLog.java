package dev.troth.core.actor;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.troth.core.rules.Rules;
import dev.troth.core.wire.WireBody;
import dev.troth.core.wire.WireWriter;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.proto.Event;
import dev.troth.proto.EventRun;
import dev.troth.proto.EventRuns;
import org.jspecify.annotations.Nullable;

/**
 * Numbers and serializes the events of the block that is executing, and supplies that block's context. An event is written
 * at once, while its content is in the processor's cache.
 */
public final class EventLog {
    private final WireWriter output = new WireWriter();
    private long height;
    private long timeMillis;
    private Rules rules = Rules.VERSION_1;
    private ByteString saltSeed = ByteString.EMPTY;
    /** The actor of the open {@link EventRun}, if there is one. */
    private @Nullable Actor runActor;

    private int runMark;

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
        numberEvent(actor);
        output.writeMessage(kind.getNumber(), body);
        return actor.lastSequence;
    }

    /** As above. {@code body} must not append an event itself. */
    public long append(Actor actor, Event.KindCase kind, WireBody body) {
        numberEvent(actor);
        int mark = output.beginMessage(kind.getNumber());
        body.writeFields(output);
        output.endMessage(mark);
        return actor.lastSequence;
    }

    public BlockEvents endBlock() {
        endRun();
        BlockEvents events = new BlockEvents(output.toByteString(), height, timeMillis);
        output.clear();
        return events;
    }

    private void numberEvent(Actor actor) {
        actor.lastSequence++;
        if (!actor.equals(runActor)) {
            endRun();
            runActor = actor;
            runMark = output.beginMessage(EventRuns.RUNS_FIELD_NUMBER);
            output.writeIdentifier(EventRun.ACTOR_ID_FIELD_NUMBER, actor.getId());
            output.writeLong(EventRun.FIRST_SEQUENCE_FIELD_NUMBER, actor.lastSequence);
            output.writeLong(EventRun.PREVIOUS_HEIGHT_FIELD_NUMBER, actor.lastHeight);
            actor.lastHeight = height;
        }
    }

    private void endRun() {
        if (runActor != null) {
            output.endMessage(runMark);
            runActor = null;
        }
    }
}
