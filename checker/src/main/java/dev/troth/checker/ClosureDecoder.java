package dev.troth.checker;

import com.google.protobuf.ByteString;
import dev.troth.checker.BlockContext.Message;
import dev.troth.proto.ClosureEntry;
import dev.troth.proto.StreamMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the outcomes of rules version 6 from one block's messages. It shares no code with the rules' own reader. */
final class ClosureDecoder {
    /** One round on the stream from or to {@code peerId}. */
    record Key(String peerId, String roundName) {}

    /** What one stream has of one round's outcome. */
    static final class Part {
        @Nullable
        ClosureEntry entry;

        @Nullable
        Message summary;

        /** The first message that the format does not allow at its position. */
        @Nullable
        Message misplaced;
    }

    private ClosureDecoder() {}

    /** Returns a part for each round that has an entry or an Outcome in {@code messages}. */
    static Map<Key, Part> decodeParts(List<Message> messages) {
        Map<Key, Part> parts = new LinkedHashMap<>();
        for (Message message : messages) {
            if (message.body().hasClosureEntry() || message.body().hasOutcome()) {
                parts.computeIfAbsent(getKey(message), _ -> new Part());
            }
        }
        for (Message message : parts.isEmpty() ? List.<Message>of() : messages) {
            Part part = parts.get(getKey(message));
            if (part != null && !addMessage(part, message) && part.misplaced == null) {
                part.misplaced = message;
            }
        }
        return parts;
    }

    /** Returns the numbers of the {@code Disposition} values in {@code packed}, without the padding of an odd count. */
    static List<Integer> decodeDispositions(ByteString packed) {
        List<Integer> values = new ArrayList<>(2 * packed.size());
        for (byte pair : packed.toByteArray()) {
            values.add(Byte.toUnsignedInt(pair) % 16);
            values.add(Byte.toUnsignedInt(pair) / 16);
        }
        if (!values.isEmpty() && values.getLast() == 0) {
            values.removeLast();
        }
        return values;
    }

    /** Returns whether the format allows {@code message} after those that {@code part} has seen. */
    private static boolean addMessage(Part part, Message message) {
        StreamMessage body = message.body();
        switch (body.getKindCase()) {
            case CLOSURE_ENTRY -> {
                if (part.entry != null || part.summary != null) {
                    return false;
                }
                part.entry = body.getClosureEntry();
            }
            case OUTCOME -> {
                if (part.summary != null) {
                    return false;
                }
                part.summary = message;
            }
            case ACTIVATE, NOTICE, WARNING, STANDBY_CALL, STANDBY_RELEASE, STAND_DOWN, ACKNOWLEDGEMENT_TIMEOUT -> {
                return part.summary != null;
            }
            case PLEDGE_ANSWER -> {
                return !body.getPledgeAnswer().hasNumber() || (part.entry == null && part.summary == null);
            }
            case ANNOUNCE, GRANT_REQUESTS -> {
                return part.entry == null && part.summary == null;
            }
            default -> {}
        }
        return true;
    }

    private static Key getKey(Message message) {
        return new Key(message.peerId(), message.body().getRoundName());
    }
}
