package dev.troth.node.api.feed;

import dev.troth.core.view.RoundPriority;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A reader's progress in the round feed. A position is a block's height and an index among that block's updates. Unlike
 * a sequence number, it does not depend on the height at which a replica began to index the feed.
 *
 * @param position of the next update to read
 * @param listingCursor null once the reader has the rounds that were open at {@code position}; until then, the cursor
 *     of their listing
 */
public record RoundCursor(long position, @Nullable String listingCursor) {
    private static final int INDEX_BITS = 24;
    private static final String TAG = ":rounds:";
    private static final Pattern FIELDS = Pattern.compile("([0-9]{1,11}):([0-9]{1,7})(?::(.*))?");

    public static long getPosition(long height, int index) {
        return (height << INDEX_BITS) + index;
    }

    public static long getHeight(long position) {
        return position >>> INDEX_BITS;
    }

    /** Returns null unless {@code text} is a cursor of this organization, or names a start. */
    public static @Nullable RoundCursor parse(String organizationId, String text, long endPosition) {
        return switch (text) {
            case "" -> new RoundCursor(endPosition, "");
            case "now" -> new RoundCursor(endPosition, null);
            case "0" -> new RoundCursor(getPosition(1, 0), null);
            default ->
                text.startsWith(organizationId + TAG)
                        ? parseFields(text.substring(organizationId.length() + TAG.length()))
                        : null;
        };
    }

    public String format(String organizationId) {
        long height = getHeight(position);
        String text = organizationId + TAG + height + ':' + (position - getPosition(height, 0));
        return listingCursor == null ? text : text + ':' + listingCursor;
    }

    private static @Nullable RoundCursor parseFields(String text) {
        Matcher fields = FIELDS.matcher(text);
        if (!fields.matches()) {
            return null;
        }
        long height = Long.parseLong(fields.group(1));
        String listingCursor = fields.group(3);
        boolean isValid =
                listingCursor == null || listingCursor.isEmpty() || RoundPriority.parseCursor(listingCursor) != null;
        return height == 0 || !isValid
                ? null
                : new RoundCursor(getPosition(height, Integer.parseInt(fields.group(2))), listingCursor);
    }
}
