package dev.troth.core.view;

import com.google.common.primitives.Longs;
import dev.troth.protocol.Identifiers;
import org.jspecify.annotations.Nullable;

/** A position in the listing of undecided rounds. As a cursor, it is the deadline and the id, joined by an underscore. */
public record RoundPriority(long deadlineMillis, String roundId) implements Comparable<RoundPriority> {
    /** Returns null unless {@code cursor} is a result of {@link #toCursor}. */
    public static @Nullable RoundPriority parseCursor(String cursor) {
        int separator = cursor.indexOf('_');
        Long deadlineMillis = separator < 0 ? null : Longs.tryParse(cursor.substring(0, separator));
        String roundId = cursor.substring(separator + 1);
        return deadlineMillis == null || deadlineMillis < 0 || !Identifiers.isValidId(roundId)
                ? null
                : new RoundPriority(deadlineMillis, roundId);
    }

    public String toCursor() {
        return deadlineMillis + "_" + roundId;
    }

    @Override
    public int compareTo(RoundPriority other) {
        return deadlineMillis != other.deadlineMillis
                ? Long.compare(deadlineMillis, other.deadlineMillis)
                : roundId.compareTo(other.roundId);
    }
}
