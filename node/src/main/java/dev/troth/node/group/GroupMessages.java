package dev.troth.node.group;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Parser;
import dev.troth.proto.LinkHeartbeat;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Parses the messages of other replicas. */
public final class GroupMessages {
    private static final Logger LOGGER = LoggerFactory.getLogger(GroupMessages.class);

    private GroupMessages() {}

    /** Returns null if {@code frame}, which begins with its channel byte, is malformed. */
    static @Nullable LinkHeartbeat parseHeartbeat(String senderId, ByteString frame) {
        return frame.isEmpty() ? null : parse(LinkHeartbeat.parser(), senderId, frame.substring(1));
    }

    /** Returns a message whose byte fields share {@code bytes}, or logs a warning and returns null if it is malformed. */
    public static <T> @Nullable T parse(Parser<T> parser, String senderId, ByteString bytes) {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true);
        try {
            return parser.parseFrom(input);
        } catch (IOException e) {
            LOGGER.warn("Dropped a malformed message from replica {}: {}", senderId, e.getMessage());
            return null;
        }
    }
}
