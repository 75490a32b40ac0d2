package dev.troth.protocol.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.MessageOrBuilder;
import dev.troth.proto.BatchProof;
import dev.troth.proto.JsonForm;
import java.io.IOException;
import java.util.List;

/** Writes a message as a JSON object. A field with its default value is omitted unless its form is ALWAYS. */
final class MessageWriter {
    private final JsonGenerator generator;

    MessageWriter(JsonGenerator generator) {
        this.generator = generator;
    }

    void writeObject(MessageOrBuilder message) throws IOException {
        generator.writeStartObject();
        for (JsonField field : JsonLayout.of(message.getDescriptorForType()).getFields()) {
            MessageOrBuilder owner = field.getOwner(message);
            FieldDescriptor descriptor = field.descriptor();
            boolean present =
                    descriptor.isRepeated() ? owner.getRepeatedFieldCount(descriptor) > 0 : owner.hasField(descriptor);
            if (present || field.form() == JsonForm.JSON_FORM_ALWAYS) {
                generator.writeFieldName(field.encodedName());
                writeField(field, owner.getField(descriptor));
            }
        }
        generator.writeEndObject();
    }

    private void writeField(JsonField field, Object value) throws IOException {
        if (value instanceof List<?> elements) {
            generator.writeStartArray();
            for (Object element : elements) {
                writeValue(field, element);
            }
            generator.writeEndArray();
        } else {
            writeValue(field, value);
        }
    }

    private void writeValue(JsonField field, Object value) throws IOException {
        switch (field.form()) {
            case JSON_FORM_TIME -> generator.writeString(Times.formatTime((Long) value));
            case JSON_FORM_DURATION -> generator.writeString(Times.formatDuration((Long) value));
            default -> writeByType(field.descriptor().getType(), value);
        }
    }

    private void writeByType(FieldDescriptor.Type type, Object value) throws IOException {
        switch (type) {
            case INT32, SINT32, SFIXED32, INT64, SINT64, SFIXED64 ->
                generator.writeNumber(((Number) value).longValue());
            case UINT32, FIXED32 -> generator.writeNumber(Integer.toUnsignedLong((Integer) value));
            case UINT64, FIXED64 -> generator.writeNumber(Long.toUnsignedString((Long) value));
            case DOUBLE -> generator.writeNumber((Double) value);
            case FLOAT -> generator.writeNumber((Float) value);
            case BOOL -> generator.writeBoolean((Boolean) value);
            case STRING -> generator.writeString((String) value);
            case BYTES -> generator.writeBinary(((ByteString) value).toByteArray());
            case ENUM -> writeEnum((EnumValueDescriptor) value);
            case MESSAGE, GROUP -> writeChild((MessageOrBuilder) value);
        }
    }

    private void writeChild(MessageOrBuilder message) throws IOException {
        if (message instanceof BatchProof proof
                && generator.getPrettyPrinter() == null
                && proof.getSerializedSize() <= ProofJsonCache.MAX_PROOF_BYTES) {
            generator.writeRawValue(ProofJsonCache.getJson(proof));
        } else {
            writeObject(message);
        }
    }

    /** A value from a later schema has no name here. */
    private void writeEnum(EnumValueDescriptor value) throws IOException {
        if (value.getType().findValueByNumber(value.getNumber()) == null) {
            generator.writeNumber(value.getNumber());
        } else {
            generator.writeString(JsonLayout.getEnumName(value));
        }
    }
}
