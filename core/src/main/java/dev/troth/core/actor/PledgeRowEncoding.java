package dev.troth.core.actor;

import dev.troth.core.wire.WireWriter;

/** Translates a stored page or chunk into the bytes that the state digest covers of each pledge. Not thread-safe. */
public interface PledgeRowEncoding {
    /** Selects the serialized page or chunk in a range of {@code bytes}, and returns its number of pledges. */
    int loadPledges(byte[] bytes, int offset, int length);

    /** Writes the fields of the pledge at {@code position} of the selected page or chunk. */
    void writePledge(int position, WireWriter output);
}
