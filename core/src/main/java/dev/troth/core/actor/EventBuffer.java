package dev.troth.core.actor;

import com.google.protobuf.ByteString;
import dev.troth.core.wire.WireWriter;
import dev.troth.proto.EventRun;
import dev.troth.proto.EventRuns;
import org.jspecify.annotations.Nullable;

/** Serialized {@link EventRuns}, of which the last may be open. Not thread-safe. */
final class EventBuffer {
    private final WireWriter output = new WireWriter();

    /** The actor of the open run, if there is one. */
    private @Nullable Actor runActor;

    private int runMark;

    /** Numbers the next event of {@code actor}, and returns the writer that takes it. */
    WireWriter beginEvent(Actor actor, long height) {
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
        return output;
    }

    /** Appends this buffer's runs to {@code target}, and empties it. */
    void moveRuns(EventBuffer target) {
        endRun();
        target.endRun();
        target.output.writeRawBytes(output.getBuffer(), 0, output.getSize());
        output.clear();
    }

    /** Returns the runs, and empties the buffer. */
    ByteString takeRuns() {
        endRun();
        return output.takeBytes();
    }

    private void endRun() {
        if (runActor != null) {
            output.endMessage(runMark);
            runActor = null;
        }
    }
}
