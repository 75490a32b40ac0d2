package dev.troth.core.wire;

import dev.troth.proto.StreamMessage;

/** A frequent message. A peer gets only its bytes, and the sender's own actors get an object too. */
public interface WireMessage extends WireBody {
    /** Returns the message whose encoding {@link #writeFields} writes. Parsing those bytes takes five times as long. */
    StreamMessage toProto();
}
