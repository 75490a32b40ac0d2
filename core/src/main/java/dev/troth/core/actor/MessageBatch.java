package dev.troth.core.actor;

import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.stream.OutgoingMessages;

/**
 * The {@link OutgoingMessages} of one block and receiver, without an object for each message.
 *
 * @param ranges the start and the end of each message in {@code bytes}, which all batches of the block share
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record MessageBatch(
        String receiver, long firstSequence, byte[] bytes, int[] ranges, long acknowledgedCount, boolean urgent) {

    public OutgoingMessages encode() {
        int byteCount = 0;
        for (int index = 0; index < ranges.length; index += 2) {
            byteCount += ranges[index + 1] - ranges[index];
        }
        var messages = new PackedBytes.Builder(ranges.length / 2, byteCount);
        for (int index = 0; index < ranges.length; index += 2) {
            messages.add(bytes, ranges[index], ranges[index + 1] - ranges[index]);
        }
        return new OutgoingMessages(receiver, firstSequence, messages.build(), acknowledgedCount, urgent);
    }
}
