package dev.troth.protocol.json;

import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;

/** Builds INVALID_ARGUMENT errors that repeat a bounded part of the input. */
public final class InputErrors {
    private static final int MAX_QUOTED_CODE_POINTS = 80;

    private InputErrors() {}

    /** {@code path} is that of the first node beyond {@code maxNodeCount}. */
    public static ApiException createConditionSizeError(String path, int maxNodeCount) {
        return create(path + " makes the condition too large; the limit is " + maxNodeCount + " nodes");
    }

    public static ApiException create(String message) {
        return ApiErrors.createException(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, message);
    }

    public static ApiException createMismatch(String field, String expected, String actual) {
        return create(field + " must be " + expected + ", but is " + quote(actual));
    }

    public static ApiException createUnreadable(Path file, IOException failure) {
        return create(file + ": " + describeFileFailure(failure));
    }

    /** Returns the cause alone. The JDK's message for the commonest causes is only the path. */
    public static String describeFileFailure(IOException failure) {
        return switch (failure) {
            case NoSuchFileException ignored -> "no such file or directory";
            case AccessDeniedException ignored -> "permission denied";
            case NotDirectoryException ignored -> "not a directory";
            case CharacterCodingException ignored -> "the text is not in UTF-8";
            case FileSystemException e when e.getReason() != null -> e.getReason();
            default ->
                failure.getClass() == IOException.class ? String.valueOf(failure.getMessage()) : failure.toString();
        };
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
