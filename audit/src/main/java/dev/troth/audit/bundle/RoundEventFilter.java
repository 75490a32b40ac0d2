package dev.troth.audit.bundle;

import com.google.protobuf.ByteString;
import dev.troth.ledger.Protobufs;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Event;
import java.util.ArrayList;
import java.util.List;

/** Finds one round actor's events in a block without parsing the others. */
final class RoundEventFilter {
    record Match(int indexInBlock, Event event) {}

    /** {@code actor_id} is field 1, so each of the actor's serialized events starts with these bytes. */
    private final ByteString prefix;

    RoundEventFilter(String roundId) {
        prefix = Event.newBuilder().setActorId(roundId).build().toByteString();
    }

    List<Match> findEvents(ArchivedBlock block) {
        List<Match> matches = new ArrayList<>();
        for (int index = 0; index < block.getEventsCount(); index++) {
            if (block.getEvents(index).startsWith(prefix)) {
                Event event = Protobufs.parseTrusted(Event.parser(), block.getEvents(index), "archived event");
                // The home's participation actor, and a resource, can have the same id.
                if (event.hasRound()) {
                    matches.add(new Match(index, event));
                }
            }
        }
        return matches;
    }
}
