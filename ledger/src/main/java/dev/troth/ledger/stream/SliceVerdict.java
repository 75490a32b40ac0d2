package dev.troth.ledger.stream;

import dev.troth.proto.ConflictEvidence;

/** What an {@link Inbox} did with a slice. Only {@link Accepted} changes its state. */
public sealed interface SliceVerdict {
    /** {@code delivery} holds the messages from the cursor on. */
    record Accepted(Delivery delivery, HashedSlice slice) implements SliceVerdict {}

    /** The slice ends at or before the cursor. Nothing in it was verified. */
    record Stale() implements SliceVerdict {}

    /** The slice starts after the cursor. Nothing in it was verified. */
    record Gap() implements SliceVerdict {}

    /** The slice proves nothing about its sender, because a relay could have produced it. */
    record Invalid(String reason) implements SliceVerdict {}

    /** The sender certified this slice and an earlier one, and no single log holds both. */
    record Conflict(ConflictEvidence evidence) implements SliceVerdict {}
}
