package dev.troth.checker;

import java.util.HashMap;
import java.util.Map;

/** What all rounds of one home share, as of the block under check. */
final class HomeModel {
    private static final long MAX_CONTINUOUS_GAP_MILLIS = 1_000;
    private static final long COUNTED_GAP_MILLIS = 250;

    final ProbeModel probes;
    final HomePoolModel pools;

    /** When the home last received anything from each organization. */
    final Map<String, Long> lastHeardMillis = new HashMap<>();

    long timeMillis;

    /** Block time without the home's outages, leader changes and clock jumps. */
    long runningMillis;

    /** The rounds that have ever awaited a reassessment, which bounds those that await one now. */
    int reassessedRoundCount;

    private long leaderTerm;

    /** Of the last block that was not behind a stall. */
    private long gapStartMillis;

    HomeModel(String organizationId, Violations violations) {
        probes = new ProbeModel(organizationId, violations);
        pools = new HomePoolModel(violations);
    }

    void beginBlock(BlockContext block) {
        runningMillis += block.getTimeMillis() - timeMillis;
        if (!block.behindStall) {
            long gapMillis = block.getTimeMillis() - gapStartMillis;
            if (gapMillis > (block.leaderTerm == leaderTerm ? MAX_CONTINUOUS_GAP_MILLIS : COUNTED_GAP_MILLIS)) {
                runningMillis -= gapMillis - COUNTED_GAP_MILLIS;
                probes.skipOutage(gapMillis - COUNTED_GAP_MILLIS);
            }
            gapStartMillis = block.getTimeMillis();
        }
        leaderTerm = block.leaderTerm;
        timeMillis = block.getTimeMillis();
        block.listSenderIds().forEach(senderId -> lastHeardMillis.put(senderId, timeMillis));
        if (block.getVersion().includesVersion4()) {
            probes.beginBlock(block);
        }
    }
}
