package dev.troth.protocol.json;

import com.fasterxml.jackson.core.io.SerializedString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.ProtocolMessageEnum;
import dev.troth.proto.JsonForm;
import dev.troth.proto.OptionsProto;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The JSON names of one message type's fields, and of enum values. */
public final class JsonLayout {
    private static final Map<Descriptor, JsonLayout> LAYOUTS = new ConcurrentHashMap<>();
    private static final String ZERO_VALUE_SUFFIX = "UNSPECIFIED";

    private final Map<String, JsonField> fieldsByName = new LinkedHashMap<>();
    private final List<JsonField> fields;

    private JsonLayout(Descriptor type) {
        addFields(type, null);
        fields = List.copyOf(fieldsByName.values());
    }

    public static JsonLayout of(Descriptor type) {
        // computeIfAbsent locks a bin that has several keys.
        JsonLayout layout = LAYOUTS.get(type);
        return layout != null ? layout : LAYOUTS.computeIfAbsent(type, JsonLayout::new);
    }

    /** Returns the fields in declaration order. */
    public List<JsonField> getFields() {
        return fields;
    }

    public @Nullable JsonField findField(String name) {
        return fieldsByName.get(name);
    }

    /** Returns the value's name without the prefix that it shares with {@code TYPE_UNSPECIFIED}. */
    public static String getEnumName(EnumValueDescriptor value) {
        String zeroName = value.getType().getValues().getFirst().getName();
        return value.getName().substring(zeroName.length() - ZERO_VALUE_SUFFIX.length());
    }

    /** Returns the name that JSON uses, or the empty string for an unspecified value. */
    public static String formatEnum(ProtocolMessageEnum value) {
        return value.getNumber() == 0 ? "" : getEnumName(value.getValueDescriptor());
    }

    /** Returns the values that JSON may name: all but {@code TYPE_UNSPECIFIED}. */
    public static List<EnumValueDescriptor> listEnumValues(EnumDescriptor type) {
        return type.getValues().subList(1, type.getValues().size());
    }

    private void addFields(Descriptor type, @Nullable FieldDescriptor inlinedBy) {
        for (FieldDescriptor descriptor : type.getFields()) {
            JsonForm form = descriptor.getOptions().getExtension(OptionsProto.json);
            if (form == JsonForm.JSON_FORM_INLINE) {
                if (inlinedBy != null) {
                    throw new IllegalArgumentException(descriptor.getFullName() + " is INLINE inside an INLINE field");
                }
                addFields(descriptor.getMessageType(), descriptor);
                continue;
            }
            boolean isMillis = form == JsonForm.JSON_FORM_TIME || form == JsonForm.JSON_FORM_DURATION;
            String name = isMillis ? descriptor.getName().replaceFirst("_millis$", "") : descriptor.getName();
            if (fieldsByName.put(name, new JsonField(new SerializedString(name), descriptor, form, inlinedBy))
                    != null) {
                throw new IllegalArgumentException(descriptor.getFullName() + " repeats the JSON name " + name);
            }
        }
    }
}
