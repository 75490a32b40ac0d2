package dev.troth.node.api.feed;

import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A reader's progress. It has every entry before {@code position} on the resources that it was granted up to {@code
 * grantHeight}. For those granted after that and up to {@code catchUpHeight}, it has the entries before {@code
 * catchUpPosition}. The text is the organization and the numbers that apply, joined by colons, and then a hyphen and
 * {@code resumePosition} if that differs from {@code position}.
 *
 * @param catchUpHeight 0 unless a catch-up spans several pages
 * @param resumePosition from here to {@code position}, a reader with a resource filter has only the entries that a
 *     former agent may read
 */
public record FeedCursor(
        long position, long grantHeight, long catchUpHeight, long catchUpPosition, long resumePosition) {
    private static final Pattern NUMBERS = Pattern.compile("([0-9]{1,18}(?::[0-9]{1,18}){0,3})(?:-([0-9]{1,18}))?");

    public FeedCursor(long position, long grantHeight, long catchUpHeight, long catchUpPosition) {
        this(position, grantHeight, catchUpHeight, catchUpPosition, position);
    }

    /** Returns null unless {@code text} is a cursor of this organization. Another's would skip entries. */
    public static @Nullable FeedCursor parse(String organizationId, String text) {
        if (text.isEmpty() || text.equals("0")) {
            return new FeedCursor(0, 0, 0, 0);
        }
        String prefix = organizationId + ':';
        if (!text.startsWith(prefix)) {
            return null;
        }
        Matcher matcher = NUMBERS.matcher(text.substring(prefix.length()));
        if (!matcher.matches()) {
            return null;
        }
        long[] numbers = Arrays.copyOf(
                Arrays.stream(matcher.group(1).split(":", -1))
                        .mapToLong(Long::parseLong)
                        .toArray(),
                4);
        boolean isValid = numbers[2] == 0 ? numbers[3] == 0 : numbers[2] > numbers[1] && numbers[3] <= numbers[0];
        long resumePosition = matcher.group(2) == null ? numbers[0] : Long.parseLong(matcher.group(2));
        return isValid && resumePosition <= numbers[0]
                ? new FeedCursor(numbers[0], numbers[1], numbers[2], numbers[3], resumePosition)
                : null;
    }

    public String format(String organizationId) {
        String text = organizationId + ':' + position;
        if (catchUpHeight > 0) {
            text += ":" + grantHeight + ':' + catchUpHeight + ':' + catchUpPosition;
        } else if (grantHeight > 0) {
            text += ":" + grantHeight;
        }
        return resumePosition < position ? text + '-' + resumePosition : text;
    }

    /** Returns the cursor from which a reader gets the entries that it has skipped as a former agent. */
    public FeedCursor rewindToResumePosition() {
        return resumePosition < position ? new FeedCursor(resumePosition, 0, 0, 0) : this;
    }

    /** Returns whether a state with {@code entryCount} entries, at {@code height}, is older than this cursor. */
    public boolean isAfter(long entryCount, long height) {
        return position > entryCount || Math.max(grantHeight, catchUpHeight) > height;
    }
}
