package dev.troth.ledger.archive;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A fixed range of heights, stored in one log file and one index file. */
record Segment(long firstHeight, int blockCount) {
    private static final Pattern LOG_NAME = Pattern.compile("blocks-(0[0-9]{18})\\.log");
    private static final Pattern MANIFEST_NAME = Pattern.compile("blocks-(0[0-9]{18})\\.manifest");
    private static final Pattern MARKER_NAME = Pattern.compile("damaged-(0[0-9]{18})");

    static Segment fromHeight(long height, int blockCount) {
        return new Segment(height - (height - 1) % blockCount, blockCount);
    }

    /** Returns null if {@code fileName} is not the name of a log file. */
    static @Nullable Segment fromLogName(String fileName, int blockCount) {
        return fromName(LOG_NAME, fileName, blockCount);
    }

    /** Returns null if {@code fileName} is not the name of a damage marker. */
    static @Nullable Segment fromMarkerName(String fileName, int blockCount) {
        return fromName(MARKER_NAME, fileName, blockCount);
    }

    /** Returns null if {@code fileName} is not the name of a manifest. */
    static @Nullable Segment fromManifestName(String fileName, int blockCount) {
        return fromName(MANIFEST_NAME, fileName, blockCount);
    }

    private static @Nullable Segment fromName(Pattern pattern, String fileName, int blockCount) {
        Matcher matcher = pattern.matcher(fileName);
        return matcher.matches() ? new Segment(Long.parseLong(matcher.group(1)), blockCount) : null;
    }

    boolean containsHeight(long height) {
        return height >= firstHeight && height - firstHeight < blockCount;
    }

    long getLastHeight() {
        return firstHeight + blockCount - 1;
    }

    int getSlot(long height) {
        return (int) (height - firstHeight);
    }

    String getLogName() {
        return formatName("log");
    }

    String getIndexName() {
        return formatName("index");
    }

    String getManifestName() {
        return formatName("manifest");
    }

    String getMarkerName() {
        return String.format(Locale.ROOT, "damaged-%019d", firstHeight);
    }

    private String formatName(String extension) {
        return String.format(Locale.ROOT, "blocks-%019d.%s", firstHeight, extension);
    }
}
