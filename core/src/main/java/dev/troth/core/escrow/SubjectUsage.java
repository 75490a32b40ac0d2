package dev.troth.core.escrow;

import dev.troth.core.escrow.page.PledgeField;
import java.util.HashMap;
import java.util.Map;

/** Compares how much memory the undecided pledges of this organization's subjects take at each home. */
final class SubjectUsage {
    // Only ratios matter, so these estimate the home's charge without parsing a condition.
    private static final long PLEDGE_BYTES = 256;
    private static final long BYTES_PER_OPTION_BYTE = 16;

    private static final class HomeUsage {
        final Map<String, long[]> bytesBySubject = new HashMap<>();
        long totalBytes;
    }

    private final Map<String, HomeUsage> usageByHome = new HashMap<>();

    /** Adds {@code pledge} if {@code sign} is 1, and removes it if -1. */
    void addPledge(String homeId, String subject, OwnPledge pledge, int sign) {
        long bytes = sign * (PLEDGE_BYTES + BYTES_PER_OPTION_BYTE * pledge.get(PledgeField.OPTIONS_LENGTH));
        HomeUsage usage = usageByHome.computeIfAbsent(homeId, _ -> new HomeUsage());
        usage.totalBytes += bytes;
        long[] counter = usage.bytesBySubject.computeIfAbsent(subject, _ -> new long[1]);
        counter[0] += bytes;
        if (counter[0] == 0) {
            usage.bytesBySubject.remove(subject);
        }
    }

    /** Returns whether {@code subject} uses at least the average of the subjects that have pledges at {@code homeId}. */
    boolean isHeavy(String homeId, String subject) {
        HomeUsage usage = usageByHome.get(homeId);
        if (usage == null) {
            return false;
        }
        long[] counter = usage.bytesBySubject.get(subject);
        return counter != null && counter[0] * usage.bytesBySubject.size() >= usage.totalBytes;
    }
}
