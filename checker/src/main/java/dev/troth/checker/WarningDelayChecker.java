package dev.troth.checker;

import static dev.troth.checker.Check.WARNINGS;

import dev.troth.proto.Warning;
import java.util.LinkedHashMap;
import java.util.Map;

/** Checks that a home sends each warning soon after it has become due, and not only eventually. */
final class WarningDelayChecker {
    /** A warning must be missing in this many consecutive scans. */
    private static final int MAX_OVERDUE_SCAN_COUNT = 3;

    private static final long SCAN_INTERVAL_MILLIS = 500;

    /** The work of a round's warning timer, without that for its pledges. */
    private static final long ROUND_WORK = 10;

    /** A reassessment follows the timers of all rounds, and evaluates its standby too. No other warning waits for one. */
    private static final long REASSESSED_WORK_FACTOR = 3;

    /**
     * The scans that found a warning missing since {@code firstMillis}, while the round had sent {@code sentCount}.
     *
     * @param firstWork the value of {@code timerWork} at {@code firstMillis}
     * @param backlogWork the work of every timer that was due then
     */
    private record Delay(long firstMillis, long firstWork, long backlogWork, int sentCount, int scanCount) {
        static final Delay NONE = new Delay(0, 0, 0, -1, 0);
    }

    private final Violations violations;
    private final Map<RoundModel, Delay> delaysByRound = new LinkedHashMap<>();
    private long nextScanMillis;

    /** The sum of the blocks' limits on the work of timers. */
    private long timerWork;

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
        if (block.behindStall) {
            return;
        }
        timerWork += block.timerWork;
        if (timeMillis >= nextScanMillis) {
            nextScanMillis = timeMillis + SCAN_INTERVAL_MILLIS;
            long backlogWork = delaysByRound.keySet().stream()
                    .mapToLong(round -> ROUND_WORK + round.pledges.size())
                    .sum();
            delaysByRound.entrySet().removeIf(entry -> !scanRound(entry, timeMillis, backlogWork));
        }
    }

    /** Returns whether the round needs another scan even without a change. */
    private boolean scanRound(Map.Entry<RoundModel, Delay> entry, long timeMillis, long backlogWork) {
        RoundModel round = entry.getKey();
        WarningModel warnings = round.warnings;
        if (warnings == null || timeMillis < warnings.getTimeoutMillis()) {
            return true;
        }
        Warning missing = warnings.findMissingWarning();
        if (missing == null) {
            return false;
        }
        Delay previous = entry.getValue();
        int sentCount = warnings.sentWarnings.size();
        long backlogMillis = warnings.getMaxBacklogMillis(missing);
        long workFactor = backlogMillis > 0 ? REASSESSED_WORK_FACTOR : 1;
        if (previous.sentCount() != sentCount) {
            entry.setValue(new Delay(timeMillis, timerWork, backlogWork, sentCount, 1));
        } else if (timeMillis >= previous.firstMillis() + warnings.getMaxUpdateDelayMillis() + backlogMillis
                && timerWork >= previous.firstWork() + workFactor * previous.backlogWork()) {
            entry.setValue(new Delay(
                    previous.firstMillis(),
                    previous.firstWork(),
                    previous.backlogWork(),
                    sentCount,
                    previous.scanCount() + 1));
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
