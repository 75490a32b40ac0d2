package dev.troth.core.validation;

/** Bounds the text that each pledge of a round can keep in memory. */
public final class ViewText {
    private static final int MAX_CODE_POINT_COUNT = 200;

    private ViewText() {}

    public static String truncate(String text) {
        return text.codePointCount(0, text.length()) <= MAX_CODE_POINT_COUNT
                ? text
                : text.substring(0, text.offsetByCodePoints(0, MAX_CODE_POINT_COUNT)) + "...";
    }
}
