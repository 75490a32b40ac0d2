package dev.troth.protocol.json;

import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;

/** Builds INVALID_ARGUMENT errors that repeat a bounded part of the input. */
public final class InputErrors {
    private static final int MAX_QUOTED_CODE_POINTS = 80;

    private InputErrors() {}

    public static ApiException create(String message) {
        return ApiErrors.createException(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, message);
    }

    public static ApiException createMismatch(String field, String expected, String actual) {
        return create(field + " must be " + expected + ", but is " + quote(actual));
    }

    /** Truncates and quotes {@code text}, and replaces control characters so that it is safe in a log or terminal. */
    public static String quote(String text) {
        StringBuilder quoted = new StringBuilder("\"");
        text.codePoints()
                .limit(MAX_QUOTED_CODE_POINTS)
                .forEach(codePoint -> quoted.appendCodePoint(Character.isISOControl(codePoint) ? '?' : codePoint));
        boolean truncated = text.codePointCount(0, text.length()) > MAX_QUOTED_CODE_POINTS;
        return quoted.append(truncated ? "...\"" : "\"").toString();
    }
}
