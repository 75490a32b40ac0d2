package dev.troth.protocol.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.Message;
import dev.troth.proto.Condition;
import dev.troth.proto.JsonForm;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.ApiException;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads one JSON document into a message builder. A member whose value is null counts as absent. */
final class MessageReader {
    /** Below protobuf's recursion limit of 100, so that the binary form of an accepted message parses too. */
    static final int MAX_OBJECT_DEPTH = 80;

    private final JsonParser parser;
    private final int maxConditionNodeCount;
    private int conditionNodeCount;

    MessageReader(JsonParser parser, int maxConditionNodeCount) {
        this.parser = parser;
        this.maxConditionNodeCount = maxConditionNodeCount;
    }

    void readDocument(Message.Builder builder) throws IOException {
        if (parser.nextToken() != JsonToken.START_OBJECT) {
            throw createTypeError("the JSON document", "an object");
        }
        readObject(builder, "", 1);
        if (parser.nextToken() != null) {
            throw InputErrors.create("malformed JSON: content follows the top-level object");
        }
    }

    private void readObject(Message.Builder builder, String prefix, int depth) throws IOException {
        if (depth > MAX_OBJECT_DEPTH) {
            throw InputErrors.create(prefix.substring(0, prefix.indexOf('.')) + " is nested deeper than the limit of "
                    + MAX_OBJECT_DEPTH + " JSON objects");
        }
        JsonLayout layout = JsonLayout.of(builder.getDescriptorForType());
        Set<String> seenNames = new HashSet<>();
        while (parser.nextToken() == JsonToken.FIELD_NAME) {
            String name = parser.currentName();
            JsonField field = layout.findField(name);
            if (field == null) {
                List<String> names =
                        layout.getFields().stream().map(JsonField::name).toList();
                throw InputErrors.create("unknown field " + prefix
                        + InputErrors.quote(name).replace("\"", "") + "; expected one of " + names);
            }
            if (!seenNames.add(name)) {
                throw InputErrors.create("duplicate field " + prefix + name);
            }
            if (parser.nextToken() != JsonToken.VALUE_NULL) {
                readField(field.getOwnerBuilder(builder), field, prefix + name, depth);
            }
        }
    }

    private void readField(Message.Builder owner, JsonField field, String path, int depth) throws IOException {
        FieldDescriptor descriptor = field.descriptor();
        OneofDescriptor oneof = descriptor.getRealContainingOneof();
        if (oneof != null && owner.hasOneof(oneof)) {
            throw InputErrors.create(path + " cannot be set together with "
                    + owner.getOneofFieldDescriptor(oneof).getName());
        }
        if (!descriptor.isRepeated()) {
            owner.setField(descriptor, readValue(owner, field, path, depth));
            return;
        }
        if (parser.currentToken() != JsonToken.START_ARRAY) {
            throw createTypeError(path, "an array");
        }
        for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
            owner.addRepeatedField(descriptor, readValue(owner, field, path + '[' + index + ']', depth));
        }
    }

    private Object readValue(Message.Builder owner, JsonField field, String path, int depth) throws IOException {
        String expectedType = getJsonType(field);
        if (!expectedType.equals(describeToken(parser.currentToken()))) {
            throw createTypeError(path, expectedType);
        }
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            return ScalarValues.parse(field, path, parser.getText());
        }
        Message.Builder child = owner.newBuilderForField(field.descriptor());
        if (child instanceof SubmitPledgeRequest.Builder) {
            // The limit applies to each pledge of a batch.
            conditionNodeCount = 0;
        }
        if (child instanceof Condition.Builder && ++conditionNodeCount > maxConditionNodeCount) {
            throw InputErrors.createConditionSizeError(path, maxConditionNodeCount);
        }
        readObject(child, path + '.', depth + 1);
        return child.build();
    }

    private ApiException createTypeError(String path, String expectedType) {
        return InputErrors.create(
                path + " must be " + expectedType + ", but is " + describeToken(parser.currentToken()));
    }

    private static String getJsonType(JsonField field) {
        if (field.form() == JsonForm.JSON_FORM_TIME || field.form() == JsonForm.JSON_FORM_DURATION) {
            return "a string";
        }
        return switch (field.descriptor().getJavaType()) {
            case INT, LONG, FLOAT, DOUBLE -> "a number";
            case BOOLEAN -> "a boolean";
            case STRING, BYTE_STRING, ENUM -> "a string";
            case MESSAGE -> "an object";
        };
    }

    private static String describeToken(@Nullable JsonToken token) {
        return switch (token) {
            case null -> "empty";
            case START_OBJECT -> "an object";
            case START_ARRAY -> "an array";
            case VALUE_STRING -> "a string";
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> "a number";
            case VALUE_TRUE, VALUE_FALSE -> "a boolean";
            default -> token.asString();
        };
    }
}
