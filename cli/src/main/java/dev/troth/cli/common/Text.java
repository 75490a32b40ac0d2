package dev.troth.cli.common;

import com.google.protobuf.ProtocolMessageEnum;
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

    /** Returns the name that JSON uses, or the empty string for an unspecified value. */
    public static String formatEnum(ProtocolMessageEnum value) {
        return value.getNumber() == 0 ? "" : JsonLayout.getEnumName(value.getValueDescriptor());
    }

    public static String formatWindow(Window window) {
        return Times.formatTime(window.getStartMillis()) + "/" + Times.formatTime(window.getEndMillis());
    }

    public static String formatError(ApiError error) {
        return sanitize(formatEnum(error.getCode()) + ": " + error.getMessage());
    }
}
