package dev.troth.protocol.json;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.troth.proto.JsonForm;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Base64;
import java.util.List;

/** Parses the text of a JSON scalar or a URL parameter into the value of a protobuf field. */
final class ScalarValues {
    /** Bounds the cost of parsing a number. */
    private static final int MAX_NUMBER_LENGTH = 64;

    private static final IntegerRange INT32 = new IntegerRange(Integer.MIN_VALUE, Integer.MAX_VALUE);
    private static final IntegerRange UINT32 = new IntegerRange(0, 0xFFFF_FFFFL);
    private static final IntegerRange INT64 = new IntegerRange(Long.MIN_VALUE, Long.MAX_VALUE);
    private static final IntegerRange UINT64 = new IntegerRange(
            BigDecimal.ZERO, new BigDecimal(BigInteger.TWO.pow(64).subtract(BigInteger.ONE)));

    private record IntegerRange(BigDecimal min, BigDecimal max) {
        IntegerRange(long min, long max) {
            this(BigDecimal.valueOf(min), BigDecimal.valueOf(max));
        }
    }

    private ScalarValues() {}

    static Object parse(JsonField field, String path, String text) {
        if (field.form() == JsonForm.JSON_FORM_TIME) {
            return Times.parseTime(path, text);
        }
        if (field.form() == JsonForm.JSON_FORM_DURATION) {
            return Times.parseDuration(path, text);
        }
        return switch (field.descriptor().getType()) {
            case INT32, SINT32, SFIXED32 -> (int) parseInteger(path, text, INT32);
            case UINT32, FIXED32 -> (int) parseInteger(path, text, UINT32);
            case INT64, SINT64, SFIXED64 -> parseInteger(path, text, INT64);
            case UINT64, FIXED64 -> parseInteger(path, text, UINT64);
            case DOUBLE -> parseNumber(path, text).doubleValue();
            case FLOAT -> parseNumber(path, text).floatValue();
            case BOOL -> parseBoolean(path, text);
            case STRING -> checkUnicode(path, text);
            case BYTES -> parseBytes(path, text);
            case ENUM -> parseEnum(field.descriptor(), path, text);
            case MESSAGE, GROUP -> throw InputErrors.createMismatch(path, "an object", text);
        };
    }

    /** Accepts {@code 40000.0} and {@code 4e4}, as JSON Schema's integer type does. */
    private static long parseInteger(String path, String text, IntegerRange range) {
        BigDecimal number = parseNumber(path, text);
        if (number.compareTo(range.min()) < 0 || number.compareTo(range.max()) > 0) {
            throw InputErrors.createMismatch(path, "an integer from " + range.min() + " to " + range.max(), text);
        }
        BigDecimal normalized = number.stripTrailingZeros();
        if (normalized.scale() > 0) {
            throw InputErrors.createMismatch(path, "an integer", text);
        }
        return normalized.longValue();
    }

    private static BigDecimal parseNumber(String path, String text) {
        if (text.length() > MAX_NUMBER_LENGTH) {
            throw InputErrors.createMismatch(path, "a number of at most " + MAX_NUMBER_LENGTH + " characters", text);
        }
        try {
            return new BigDecimal(text);
        } catch (NumberFormatException e) {
            throw InputErrors.createMismatch(path, "a number", text);
        }
    }

    private static boolean parseBoolean(String path, String text) {
        return switch (text) {
            case "true" -> true;
            case "false" -> false;
            default -> throw InputErrors.createMismatch(path, "true or false", text);
        };
    }

    /** Protobuf would silently store an unpaired surrogate as a question mark. */
    private static String checkUnicode(String path, String text) {
        for (int index = 0; index < text.length(); ) {
            int codePoint = text.codePointAt(index);
            if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
                throw InputErrors.create(path + " contains an unpaired UTF-16 surrogate");
            }
            index += Character.charCount(codePoint);
        }
        return text;
    }

    private static ByteString parseBytes(String path, String text) {
        try {
            return ByteString.copyFrom(Base64.getDecoder().decode(text));
        } catch (IllegalArgumentException e) {
            throw InputErrors.createMismatch(path, "base64", text);
        }
    }

    private static EnumValueDescriptor parseEnum(FieldDescriptor field, String path, String text) {
        List<EnumValueDescriptor> values = JsonLayout.listEnumValues(field.getEnumType());
        for (EnumValueDescriptor value : values) {
            if (JsonLayout.getEnumName(value).equals(text)) {
                return value;
            }
        }
        List<String> names = values.stream().map(JsonLayout::getEnumName).toList();
        throw InputErrors.createMismatch(path, "one of " + String.join(", ", names), text);
    }
}
