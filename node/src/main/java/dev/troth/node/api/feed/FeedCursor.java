package dev.troth.node.api.feed;

import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A reader's progress. It has every entry before {@code position} on the resources that it was granted up to {@code
 * grantHeight}. For those granted after that and up to {@code catchUpHeight}, it has the entries before {@code
 * catchUpPosition}. The text is the organization and the numbers that apply, joined by colons.
 *
 * @param catchUpHeight 0 unless a catch-up spans several pages
 */
public record FeedCursor(long position, long grantHeight, long catchUpHeight, long catchUpPosition) {
    private static final Pattern NUMBERS = Pattern.compile("[0-9]{1,18}(:[0-9]{1,18}){0,3}");

    /** Returns null unless {@code text} is a cursor of this organization. Another's would skip entries. */
    public static @Nullable FeedCursor parse(String organizationId, String text) {
        if (text.isEmpty() || text.equals("0")) {
            return new FeedCursor(0, 0, 0, 0);
        }
        String prefix = organizationId + ':';
        if (!text.startsWith(prefix)
                || !NUMBERS.matcher(text.substring(prefix.length())).matches()) {
            return null;
        }
        long[] numbers = Arrays.copyOf(
                Arrays.stream(text.substring(prefix.length()).split(":", -1))
                        .mapToLong(Long::parseLong)
                        .toArray(),
                4);
        boolean isValid = numbers[2] == 0 ? numbers[3] == 0 : numbers[2] > numbers[1] && numbers[3] <= numbers[0];
        return isValid ? new FeedCursor(numbers[0], numbers[1], numbers[2], numbers[3]) : null;
    }

    public String format(String organizationId) {
        String text = organizationId + ':' + position;
        if (catchUpHeight > 0) {
            return text + ':' + grantHeight + ':' + catchUpHeight + ':' + catchUpPosition;
        }
        return grantHeight > 0 ? text + ':' + grantHeight : text;
    }

    /** Returns whether a state with {@code entryCount} entries, at {@code height}, is older than this cursor. */
    public boolean isAfter(long entryCount, long height) {
        return position > entryCount || Math.max(grantHeight, catchUpHeight) > height;
    }
}
