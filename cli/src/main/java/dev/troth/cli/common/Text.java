package dev.troth.cli.common;

import dev.troth.proto.ApiError;
import dev.troth.proto.Window;
import dev.troth.protocol.json.JsonLayout;
import dev.troth.protocol.json.Times;
import java.util.regex.Pattern;

/** Formats API values for a terminal. */
public final class Text {
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cf}]");

    private Text() {}

    /** Replaces control characters, so that another organization's text cannot drive the terminal or forge a line. */
    public static String sanitize(String text) {
        return CONTROL_CHARACTER.matcher(text).replaceAll("?");
    }

    public static String formatWindow(Window window) {
        return Times.formatTime(window.getStartMillis()) + "/" + Times.formatTime(window.getEndMillis());
    }

    public static String formatError(ApiError error) {
        return sanitize(JsonLayout.formatEnum(error.getCode()) + ": " + error.getMessage());
    }
}
