package dev.troth.core.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.List;

/** Generates messages from a schema, so that a test covers each field without naming it. */
final class FieldVariants {
    /** The validation allows only ASCII in these. */
    private static final List<String> IDENTIFIER_FIELDS = List.of("name", "resource", "product", "zone", "zones");

    /** Reaches the fields of a pledge's terms inside an event. */
    private static final int MAX_DEPTH = 3;

    private FieldVariants() {}

    /** Returns the empty message, one message for each path to a field, and last one that has all fields. */
    @SuppressWarnings("unchecked") // A builder builds its own type.
    static <T extends Message> List<T> listVariants(T empty) {
        return (List<T>) listVariants(empty, MAX_DEPTH);
    }

    private static List<Message> listVariants(Message empty, int depth) {
        List<Message> variants = new ArrayList<>(List.of(empty));
        if (depth == 0) {
            return variants;
        }
        Message.Builder complete = empty.toBuilder();
        for (FieldDescriptor field : empty.getDescriptorForType().getFields()) {
            for (Object value : listValues(complete, field, depth)) {
                Object fieldValue = field.isRepeated() ? List.of(value, value) : value;
                variants.add(empty.toBuilder().setField(field, fieldValue).build());
                complete.setField(field, fieldValue);
            }
        }
        variants.add(complete.build());
        return variants;
    }

    /** The numbers need varints of several bytes, and the text makes the length of an enclosing message need two. */
    private static List<?> listValues(Message.Builder parent, FieldDescriptor field, int depth) {
        return switch (field.getJavaType()) {
            case INT -> List.of(300 + field.getNumber());
            case LONG -> List.of(-1L, (1L << 40) + field.getNumber());
            case BOOLEAN -> List.of(true);
            case STRING ->
                List.of(
                        field.getName(),
                        (IDENTIFIER_FIELDS.contains(field.getName()) ? "ab" : "\u00e9").repeat(70) + field.getName());
            case BYTE_STRING -> List.of(ByteString.copyFromUtf8(field.getName()));
            case ENUM -> field.getEnumType().getValues();
            case MESSAGE -> listVariants(parent.newBuilderForField(field).build(), depth - 1);
            case FLOAT, DOUBLE -> throw new AssertionError("field=" + field.getFullName() + " is floating-point");
        };
    }
}
