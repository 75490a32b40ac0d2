package dev.troth.protocol.json;

import com.fasterxml.jackson.core.io.SerializedString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.MessageOrBuilder;
import dev.troth.proto.JsonForm;
import org.jspecify.annotations.Nullable;

/**
 * One member of a message's JSON object.
 *
 * @param inlinedBy the INLINE field whose message holds {@code descriptor}, or null if the message itself holds it
 */
public record JsonField(
        SerializedString encodedName,
        FieldDescriptor descriptor,
        JsonForm form,
        @Nullable FieldDescriptor inlinedBy) {
    public JsonField {
        // The encoding is lazy and unsynchronized, so it must precede the publication.
        encodedName.asQuotedUTF8();
    }

    public String name() {
        return encodedName.getValue();
    }

    MessageOrBuilder getOwner(MessageOrBuilder message) {
        return inlinedBy == null ? message : (MessageOrBuilder) message.getField(inlinedBy);
    }

    Message.Builder getOwnerBuilder(Message.Builder builder) {
        return inlinedBy == null ? builder : builder.getFieldBuilder(inlinedBy);
    }
}
