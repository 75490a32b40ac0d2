package dev.troth.protocol;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.troth.proto.Command;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.OptionsProto;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The checks that keep a replica from ignoring a field of a request. */
public final class RequestFields {
    /** A field that is set, or one of its enum values, and the first rules version whose replicas all know it. */
    public record Requirement(String fieldName, int rulesVersion) {}

    private static final Set<Descriptor> COMMAND_TYPES = Command.getDescriptor().getFields().stream()
            .map(FieldDescriptor::getMessageType)
            .collect(Collectors.toUnmodifiableSet());

    private RequestFields() {}

    /** Returns whether the request is logged as a command. Every release refuses such a request's unknown fields. */
    public static boolean isCommand(Descriptor type) {
        return COMMAND_TYPES.contains(type);
    }

    /** Throws {@link ApiException} if {@code message} has a field or an enum value that this release lacks, at any depth. */
    public static void requireKnownFields(Message message) {
        Map<Integer, ?> unknownFields = message.getUnknownFields().asMap();
        if (!unknownFields.isEmpty()) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_INVALID_ARGUMENT,
                    message.getDescriptorForType().getName() + " has the unknown field number "
                            + unknownFields.keySet().iterator().next()
                            + "; this replica's release is older than the client's");
        }
        message.getAllFields().forEach((field, fieldValue) -> {
            for (Object value : listValues(fieldValue)) {
                if (value instanceof Message nested) {
                    requireKnownFields(nested);
                } else if (value instanceof EnumValueDescriptor constant
                        && constant.getType().findValueByNumber(constant.getNumber()) == null) {
                    throw ApiErrors.createException(
                            ErrorCode.ERROR_CODE_INVALID_ARGUMENT,
                            field.getName() + " has the unknown value " + constant.getNumber());
                }
            }
        });
    }

    /** Returns the highest {@code since_rules} or {@code value_since_rules} of what {@code message} sets, at any depth. */
    public static Optional<Requirement> findRequirement(Message message) {
        List<Requirement> requirements = new ArrayList<>();
        message.getAllFields().forEach((field, fieldValue) -> {
            String name = field.getName();
            requirements.add(new Requirement(name, field.getOptions().getExtension(OptionsProto.sinceRules)));
            for (Object value : listValues(fieldValue)) {
                if (value instanceof Message nested) {
                    findRequirement(nested).ifPresent(requirements::add);
                } else if (value instanceof EnumValueDescriptor constant) {
                    requirements.add(
                            new Requirement(name, constant.getOptions().getExtension(OptionsProto.valueSinceRules)));
                }
            }
        });
        return requirements.stream()
                .filter(requirement -> requirement.rulesVersion() > 0)
                .max(Comparator.comparingInt(Requirement::rulesVersion));
    }

    private static List<?> listValues(Object fieldValue) {
        return fieldValue instanceof List<?> values ? values : List.of(fieldValue);
    }
}
