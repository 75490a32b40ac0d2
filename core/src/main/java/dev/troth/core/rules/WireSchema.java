package dev.troth.core.rules;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import dev.troth.proto.OptionsProto;
import java.io.IOException;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One message type as a rules version knows it. Replicas of two releases execute the same block, so the newer one must
 * parse it as the older one does. {@link #hideNewerContent} renumbers each field and enum value whose {@code since_rules}
 * is later, and the generated parser then treats it as unknown. Immutable.
 */
public final class WireSchema {
    /** Added to the number of a newer field. */
    private static final int HIDDEN_FIELD_OFFSET = 1 << 28;

    /** No enum has this value. Like every real one it takes one byte, so a message keeps its serialized size. */
    static final int HIDDEN_ENUM_VALUE = 127;

    /** Protobuf's recursion limit. The parser refuses anything deeper. */
    private static final int MAX_DEPTH = 100;

    private static final int TAG_TYPE_BITS = 3;

    private sealed interface Field {}

    private record NewerField() implements Field {}

    private record EnumField(Set<Integer> newerValues, boolean repeated) implements Field {}

    private record MessageField(WireSchema schema) implements Field {}

    /** Indexed by field number. Null unless the field is newer or can contain something newer. */
    private final @Nullable Field[] fields;

    private WireSchema(int fieldCount) {
        fields = new Field[fieldCount];
    }

    /** Returns the schema of {@code type} for each version. */
    public static Function<Rules, WireSchema> createAll(Descriptor type) {
        Map<Rules, WireSchema> schemas = new EnumMap<>(Rules.class);
        for (Rules rules : Rules.values()) {
            schemas.put(rules, create(type, rules, new HashMap<>()));
        }
        return rules -> Objects.requireNonNull(schemas.get(rules));
    }

    /** Returns the field of {@code type} that {@link #hideNewerContent} gives {@code unknownNumber}, if there is one. */
    public static @Nullable FieldDescriptor findHiddenField(Descriptor type, int unknownNumber) {
        FieldDescriptor field = type.findFieldByNumber(unknownNumber - HIDDEN_FIELD_OFFSET);
        return field != null && getFirstVersion(field) > 0 ? field : null;
    }

    /** Returns 0 for a field that every version has. */
    public static int getFirstVersion(FieldDescriptor field) {
        return field.getOptions().getExtension(OptionsProto.sinceRules);
    }

    /** Returns false if {@link #hideNewerContent} never changes anything, as in the newest version. */
    public boolean canHideContent() {
        return fields.length > 0;
    }

    /** Returns {@code bytes} itself if they have nothing newer, or are malformed in every version. */
    public ByteString hideNewerContent(ByteString bytes) {
        try {
            if (!canHideContent() || !rewriteFields(bytes.newCodedInput(), null, 0)) {
                return bytes;
            }
            return rewriteMessage(bytes, 0);
        } catch (IOException _) {
            return bytes;
        }
    }

    private ByteString rewriteMessage(ByteString bytes, int depth) throws IOException {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true);
        ByteString.Output buffer = ByteString.newOutput();
        CodedOutputStream output = CodedOutputStream.newInstance(buffer, 0);
        rewriteFields(input, output, depth);
        output.flush();
        return buffer.toByteString();
    }

    /** Without an {@code output}, only returns whether {@code input} has newer content, and allocates nothing. */
    private boolean rewriteFields(CodedInputStream input, @Nullable CodedOutputStream output, int depth)
            throws IOException {
        if (depth > MAX_DEPTH) {
            throw new InvalidProtocolBufferException("a message is nested more than " + MAX_DEPTH + " levels deep");
        }
        boolean found = false;
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            int number = WireFormat.getTagFieldNumber(tag);
            int wireType = WireFormat.getTagWireType(tag);
            boolean delimited = wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED;
            Field field = number < fields.length ? fields[number] : null;
            if (field instanceof NewerField && wireType != WireFormat.WIRETYPE_START_GROUP) {
                found = true;
                copyField(input, tag + (HIDDEN_FIELD_OFFSET << TAG_TYPE_BITS), output);
            } else if (field instanceof MessageField(WireSchema schema) && delimited) {
                found |= schema.rewriteNested(input, number, output, depth + 1);
            } else if (field instanceof EnumField enumField && wireType == WireFormat.WIRETYPE_VARINT) {
                found |= rewriteEnum(input, number, enumField, output);
            } else if (field instanceof EnumField enumField && enumField.repeated() && delimited) {
                // A parser accepts the packed and the unpacked form alike.
                int outerLimit = input.pushLimit(input.readRawVarint32());
                while (input.getBytesUntilLimit() > 0) {
                    found |= rewriteEnum(input, number, enumField, output);
                }
                input.popLimit(outerLimit);
            } else {
                copyField(input, tag, output);
            }
        }
        return found;
    }

    private boolean rewriteNested(CodedInputStream input, int number, @Nullable CodedOutputStream output, int depth)
            throws IOException {
        if (output != null) {
            output.writeBytes(number, rewriteMessage(input.readBytes(), depth));
            return false;
        }
        int outerLimit = input.pushLimit(input.readRawVarint32());
        boolean found = rewriteFields(input, null, depth);
        input.popLimit(outerLimit);
        return found;
    }

    private static boolean rewriteEnum(
            CodedInputStream input, int number, EnumField field, @Nullable CodedOutputStream output)
            throws IOException {
        int value = input.readEnum();
        boolean newer = field.newerValues().contains(value);
        if (output != null) {
            output.writeEnum(number, newer ? HIDDEN_ENUM_VALUE : value);
        }
        return newer;
    }

    @SuppressWarnings("deprecation") // The alternative, UnknownFieldSet, would reorder the fields.
    private static void copyField(CodedInputStream input, int tag, @Nullable CodedOutputStream output)
            throws IOException {
        if (!(output == null ? input.skipField(tag) : input.skipField(tag, output))) {
            throw new InvalidProtocolBufferException("a group ends that has not begun");
        }
    }

    private static WireSchema create(Descriptor type, Rules rules, Map<Descriptor, WireSchema> created) {
        WireSchema existing = created.get(type);
        if (existing != null) {
            return existing;
        }
        var affected = type.getFields().stream()
                .filter(field -> reachesNewerContent(field, rules, new HashSet<>()))
                .toList();
        var schema = new WireSchema(
                affected.stream().mapToInt(field -> field.getNumber() + 1).max().orElse(0));
        created.put(type, schema);
        for (FieldDescriptor field : affected) {
            if (rules.precedes(getFirstVersion(field))) {
                schema.fields[field.getNumber()] = new NewerField();
            } else if (field.getType() == FieldDescriptor.Type.ENUM) {
                schema.fields[field.getNumber()] = new EnumField(listNewerValues(field, rules), field.isRepeated());
            } else {
                schema.fields[field.getNumber()] = new MessageField(create(field.getMessageType(), rules, created));
            }
        }
        return schema;
    }

    private static boolean reachesNewerContent(FieldDescriptor field, Rules rules, Set<Descriptor> visited) {
        return rules.precedes(getFirstVersion(field))
                || switch (field.getType()) {
                    case ENUM -> !listNewerValues(field, rules).isEmpty();
                    case MESSAGE ->
                        visited.add(field.getMessageType())
                                && field.getMessageType().getFields().stream()
                                        .anyMatch(nested -> reachesNewerContent(nested, rules, visited));
                    default -> false;
                };
    }

    private static Set<Integer> listNewerValues(FieldDescriptor field, Rules rules) {
        return field.getEnumType().getValues().stream()
                .filter(value -> rules.precedes(value.getOptions().getExtension(OptionsProto.valueSinceRules)))
                .map(EnumValueDescriptor::getNumber)
                .collect(Collectors.toUnmodifiableSet());
    }
}
