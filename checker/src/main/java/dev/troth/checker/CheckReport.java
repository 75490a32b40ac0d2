package dev.troth.checker;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The checker's verdict, and how much it examined.
 *
 * @param violationCounts has an entry for each failed check
 * @param violations up to ten examples of each failed check
 * @param maxRetainedPledgeCount the most pledges that were in memory at once
 */
public record CheckReport(
        Map<Check, Long> violationCounts,
        List<Violation> violations,
        long blockCount,
        long pledgeCount,
        long finalizedRoundCount,
        long abortedRoundCount,
        long receiptCount,
        long maxRetainedPledgeCount) {
    public boolean isCorrect() {
        return violationCounts.isEmpty();
    }

    /** Ignores how often each check failed. */
    boolean hasSameVerdict(CheckReport other) {
        return violationCounts.keySet().equals(other.violationCounts.keySet())
                && blockCount == other.blockCount
                && pledgeCount == other.pledgeCount
                && finalizedRoundCount == other.finalizedRoundCount
                && abortedRoundCount == other.abortedRoundCount
                && receiptCount == other.receiptCount;
    }

    @Override
    public String toString() {
        String verdict = isCorrect() ? "no violations" : "violations " + violationCounts;
        return verdict + " in " + blockCount + " blocks, " + pledgeCount + " pledges, " + finalizedRoundCount
                + " finalized rounds, " + abortedRoundCount + " aborted rounds and " + receiptCount + " receipts"
                + violations.stream().map(violation -> "\n  " + violation).collect(Collectors.joining());
    }
}
