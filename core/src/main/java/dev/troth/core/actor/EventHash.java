package dev.troth.core.actor;

import com.google.protobuf.ByteString;
import dev.troth.core.state.Prefetcher;
import dev.troth.ledger.InvariantViolation;
import org.jspecify.annotations.Nullable;

/**
 * The leaf hash of one event. No decision depends on a hash, so the fold only passes this reference on. The stage that
 * encodes the event sets it once, before it encodes the actor's next event or hands on a checkpoint that names it.
 */
final class EventHash {
    private @Nullable ByteString value;

    static EventHash of(ByteString value) {
        EventHash hash = new EventHash();
        hash.set(value);
        return hash;
    }

    void prefetch(Prefetcher prefetcher) {
        prefetcher.touch(value == null || value.isEmpty() ? 0 : value.byteAt(0));
    }

    void set(ByteString leafHash) {
        value = leafHash;
    }

    ByteString get() {
        if (value == null) {
            throw new InvariantViolation("an event's hash was read before its block was encoded");
        }
        return value;
    }
}
