package dev.troth.protocol;

import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Message;
import dev.troth.proto.ErrorCode;
import java.util.List;
import java.util.Map;

/** The check that keeps a replica from ignoring a field of a request. */
public final class RequestFields {
    private RequestFields() {}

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

    private static List<?> listValues(Object fieldValue) {
        return fieldValue instanceof List<?> values ? values : List.of(fieldValue);
    }
}
