package dev.troth.core.validation;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.troth.core.rules.WireSchema;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** Checks of single fields. Each {@code field} is a JSON field name. */
final class FieldChecks {
    private static final String NAME_RULE = "1 to 64 characters from A-Z, a-z, 0-9, '.', '_' and '-'";
    private static final int MAX_QUOTED_CODE_POINTS = 140;

    private FieldChecks() {}

    static void checkName(String field, String name) throws InvalidFieldException {
        if (!Identifiers.isValidName(name)) {
            throw new InvalidFieldException(field, "must have " + NAME_RULE + ", but is " + quoteText(name));
        }
    }

    static void checkOptionalName(String field, String name) throws InvalidFieldException {
        if (!name.isEmpty()) {
            checkName(field, name);
        }
    }

    static void checkNames(String field, List<String> names, int maxCount) throws InvalidFieldException {
        checkSize(field, names.size(), maxCount, "entries");
        for (int index = 0; index < names.size(); index++) {
            checkName(field + "[" + index + "]", names.get(index));
        }
    }

    static void checkId(String field, String id) throws InvalidFieldException {
        if (!Identifiers.isValidId(id)) {
            throw new InvalidFieldException(
                    field, "must be \"organization:name\", each part with " + NAME_RULE + ", but is " + quoteText(id));
        }
    }

    static void checkOwnId(String field, String id, String organizationId) throws InvalidFieldException {
        checkId(field, id);
        if (id.indexOf(':') != organizationId.length() || !id.startsWith(organizationId)) {
            throw new InvalidFieldException(
                    field,
                    "must belong to " + organizationId + ", but is " + quoteText(id) + "; send this request to "
                            + Identifiers.getOrganizationId(id));
        }
    }

    static void checkRange(String field, long value, long min, long max) throws InvalidFieldException {
        if (value < min || value > max) {
            throw new InvalidFieldException(field, "must be from " + min + " to " + max + ", but is " + value);
        }
    }

    static void checkSize(String field, int size, int maxSize, String unit) throws InvalidFieldException {
        if (size > maxSize) {
            throw new InvalidFieldException(
                    ErrorCode.ERROR_CODE_TOO_LARGE, field, "has " + size + " " + unit + "; the limit is " + maxSize);
        }
    }

    static void checkText(String field, String text) throws InvalidFieldException {
        checkSize(field, text.length(), Limits.MAX_TEXT_LENGTH, "characters");
    }

    static void checkTime(String field, long millis) throws InvalidFieldException {
        if (millis == 0) {
            throw new InvalidFieldException(field, "is required");
        }
        if (millis < 0 || millis > Limits.MAX_TIME_MILLIS) {
            throw new InvalidFieldException(
                    field, "must be in the years 1970 to 9999, but is " + Instant.ofEpochMilli(millis));
        }
    }

    static void checkWindow(String field, Window window, long maxMillis) throws InvalidFieldException {
        checkNoUnknownField(field, window);
        checkTime(field + ".start", window.getStartMillis());
        checkTime(field + ".end", window.getEndMillis());
        long lengthMillis = window.getEndMillis() - window.getStartMillis();
        if (lengthMillis <= 0) {
            throw new InvalidFieldException(
                    field + ".end",
                    "must be after " + field + ".start, " + Instant.ofEpochMilli(window.getStartMillis()) + ", but is "
                            + Instant.ofEpochMilli(window.getEndMillis()));
        }
        if (lengthMillis > maxMillis) {
            throw new InvalidFieldException(
                    field,
                    "must last at most " + Duration.ofMillis(maxMillis).toDays() + " days, but lasts "
                            + Duration.ofMillis(lengthMillis));
        }
    }

    /** Protobuf keeps the fields that it does not know, so without this check they would be logged and ignored. */
    static void checkNoUnknownField(String field, Message message) throws InvalidFieldException {
        if (message.getUnknownFields().isEmpty()) {
            return;
        }
        int number = message.getUnknownFields().asMap().keySet().iterator().next();
        FieldDescriptor newer = WireSchema.findHiddenField(message.getDescriptorForType(), number);
        throw new InvalidFieldException(
                field,
                newer == null
                        ? "has the unknown field number " + number
                        : "has " + newer.getName() + ", which needs rules version " + WireSchema.getFirstVersion(newer)
                                + "; this organization has not activated that version yet");
    }

    /** Truncates {@code text} and masks its control characters, because errors are logged and shown in terminals. */
    static String quoteText(String text) {
        var quoted = new StringBuilder("\"");
        text.codePoints()
                .limit(MAX_QUOTED_CODE_POINTS)
                .forEach(codePoint -> quoted.appendCodePoint(Character.isISOControl(codePoint) ? '?' : codePoint));
        return quoted.append(quoted.length() <= text.length() ? "...\"" : "\"").toString();
    }
}
