package dev.troth.core.machine;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Turns a correct sender into a faulty one: drops, repeats, reorders or alters about one message in twelve. */
final class MessageMutator {
    private final SplittableRandom random;
    private final List<ByteString> history = new ArrayList<>();

    MessageMutator(long seed) {
        random = new SplittableRandom(seed);
    }

    List<ByteString> mutateBatch(List<ByteString> messages) {
        List<ByteString> mutated = new ArrayList<>();
        for (ByteString message : messages) {
            history.add(message);
            switch (random.nextInt(60)) {
                case 0 -> mutated.add(history.get(random.nextInt(history.size())));
                case 1 -> mutated.addAll(List.of(message, message));
                case 2 -> mutated.add(alterByte(message));
                case 3 -> mutated.addAll(List.of(alterByte(message), message));
                case 4 -> mutated.addAll(List.of(history.get(random.nextInt(history.size())), message));
                default -> mutated.add(message);
            }
        }
        return mutated;
    }

    /** Small changes to a byte usually leave the message well formed, with another number, amount, name or kind. */
    private ByteString alterByte(ByteString message) {
        byte[] bytes = message.toByteArray();
        int index = random.nextInt(bytes.length);
        bytes[index] = (byte) (bytes[index] ^ (1 << random.nextInt(5)));
        return ByteString.copyFrom(bytes);
    }
}
