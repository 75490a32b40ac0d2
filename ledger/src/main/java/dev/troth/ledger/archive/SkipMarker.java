package dev.troth.ledger.archive;

import dev.troth.ledger.disk.Disk;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An empty file that names the last block that a state transfer has skipped. It exists until the gap is filled. Calls that change it must be serial. */
final class SkipMarker {
    private static final Pattern FILE_NAME = Pattern.compile("skipped-(0[0-9]{18})");

    private final Disk disk;
    private volatile long height;

    SkipMarker(Disk disk, List<String> fileNames) {
        this.disk = disk;
        height = fileNames.stream()
                .map(FILE_NAME::matcher)
                .filter(Matcher::matches)
                .mapToLong(matcher -> Long.parseLong(matcher.group(1)))
                .max()
                .orElse(0);
    }

    /** Returns 0 if there is no marker. */
    long getHeight() {
        return height;
    }

    void storeHeight(long skippedHeight) {
        if (skippedHeight > height) {
            disk.open(String.format(Locale.ROOT, "skipped-%019d", skippedHeight))
                    .close();
            height = skippedHeight;
        }
        disk.syncDirectory();
    }

    void deleteFiles() {
        disk.listFiles().stream().filter(FILE_NAME.asMatchPredicate()).forEach(disk::delete);
        disk.syncDirectory();
        height = 0;
    }
}
