package dev.troth.checker;

import static dev.troth.checker.Check.WARNINGS;

import java.util.LinkedHashMap;
import java.util.Map;

/** Checks that a home sends each warning soon after it has become due, and not only eventually. */
final class WarningDelayChecker {
    /** A backlog of timers can delay a warning, so it must be missing in this many consecutive scans. */
    private static final int MAX_OVERDUE_SCAN_COUNT = 3;

    private static final long SCAN_INTERVAL_MILLIS = 500;

    /** The scans that found a warning missing since {@code firstMillis}, while the round had sent {@code sentCount}. */
    private record Delay(long firstMillis, int sentCount, int scanCount) {
        static final Delay NONE = new Delay(0, -1, 0);
    }

    private final Violations violations;
    private final Map<RoundModel, Delay> delaysByRound = new LinkedHashMap<>();
    private long nextScanMillis;

    WarningDelayChecker(Violations violations) {
        this.violations = violations;
    }

    /** Call it for each round that a block has changed. */
    void addRound(RoundModel round) {
        if (round.warnings != null && round.warnings.getTimeoutMillis() != Long.MAX_VALUE) {
            delaysByRound.putIfAbsent(round, Delay.NONE);
        }
    }

    void endBlock(BlockContext block) {
        long timeMillis = block.getTimeMillis();
        if (!block.behindStall && timeMillis >= nextScanMillis) {
            nextScanMillis = timeMillis + SCAN_INTERVAL_MILLIS;
            delaysByRound.entrySet().removeIf(entry -> !scanRound(entry, timeMillis));
        }
    }

    /** Returns whether the round needs another scan even without a change. */
    private boolean scanRound(Map.Entry<RoundModel, Delay> entry, long timeMillis) {
        RoundModel round = entry.getKey();
        WarningModel warnings = round.warnings;
        if (warnings == null || timeMillis < warnings.getTimeoutMillis()) {
            return true;
        }
        if (warnings.findMissingWarning() == null) {
            return false;
        }
        Delay previous = entry.getValue();
        int sentCount = warnings.sentWarnings.size();
        if (previous.sentCount() != sentCount) {
            entry.setValue(new Delay(timeMillis, sentCount, 1));
        } else if (timeMillis >= previous.firstMillis() + warnings.getMaxUpdateDelayMillis()) {
            entry.setValue(new Delay(previous.firstMillis(), sentCount, previous.scanCount() + 1));
        }
        if (entry.getValue().scanCount() < MAX_OVERDUE_SCAN_COUNT) {
            return true;
        }
        violations.add(
                WARNINGS,
                "round %s has lacked a warning from %d until %d",
                round.id,
                previous.firstMillis(),
                timeMillis);
        return false;
    }
}
