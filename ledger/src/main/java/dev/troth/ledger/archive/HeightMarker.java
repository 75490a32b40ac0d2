package dev.troth.ledger.archive;

import dev.troth.ledger.disk.Disk;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An empty file whose name has a height, which only grows until the file is deleted. Calls that change it must be serial. */
final class HeightMarker {
    private final String prefix;
    private final Pattern namePattern;
    private final Disk disk;
    private volatile long height;

    HeightMarker(Disk disk, String prefix, List<String> fileNames) {
        this.prefix = prefix;
        namePattern = Pattern.compile(prefix + "-(0[0-9]{18})");
        this.disk = disk;
        height = fileNames.stream()
                .map(namePattern::matcher)
                .filter(Matcher::matches)
                .mapToLong(matcher -> Long.parseLong(matcher.group(1)))
                .max()
                .orElse(0);
    }

    /** Returns 0 if there is no marker. */
    long getHeight() {
        return height;
    }

    void storeHeight(long newHeight) {
        if (newHeight > height) {
            disk.open(String.format(Locale.ROOT, "%s-%019d", prefix, newHeight)).close();
            height = newHeight;
        }
        disk.syncDirectory();
    }

    void deleteFiles() {
        disk.listFiles().stream().filter(namePattern.asMatchPredicate()).forEach(disk::delete);
        disk.syncDirectory();
        height = 0;
    }
}
