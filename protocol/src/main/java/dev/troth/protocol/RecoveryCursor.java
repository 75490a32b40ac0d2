package dev.troth.protocol;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A feed cursor as the API sends it: after a site recovery, it starts with the number of recoveries and a tilde. */
public record RecoveryCursor(long recoveryCount, String feedCursor) {
    private static final Pattern PREFIXED_CURSOR = Pattern.compile("([1-9][0-9]{0,8})~(.+)");

    public static RecoveryCursor parse(String text) {
        Matcher fields = PREFIXED_CURSOR.matcher(text);
        return fields.matches()
                ? new RecoveryCursor(Long.parseLong(fields.group(1)), fields.group(2))
                : new RecoveryCursor(0, text);
    }

    public String format() {
        return recoveryCount == 0 ? feedCursor : recoveryCount + "~" + feedCursor;
    }
}
