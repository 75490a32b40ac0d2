package dev.troth.checker;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.Map;

/** What all rounds of one home share, as of the block under check. */
final class HomeModel {
    private static final long MAX_CONTINUOUS_GAP_MILLIS = 1_000;
    private static final long COUNTED_GAP_MILLIS = 250;

    final ProbeModel probes;

    /** When the home last received anything from each organization. */
    final Map<String, Long> lastHeardMillis = new HashMap<>();

    long timeMillis;

    /** Block time without the outages that its gaps show. It advances at least as fast as the home's running clock. */
    long runningMillis;

    HomeModel(String organizationId, Violations violations) {
        probes = new ProbeModel(organizationId, violations);
    }

    void beginBlock(BlockContext block) throws InvalidProtocolBufferException {
        long gapMillis = block.getTimeMillis() - timeMillis;
        runningMillis += gapMillis > MAX_CONTINUOUS_GAP_MILLIS ? COUNTED_GAP_MILLIS : gapMillis;
        timeMillis = block.getTimeMillis();
        block.listSenderIds().forEach(senderId -> lastHeardMillis.put(senderId, timeMillis));
        if (block.getVersion().includesVersion4()) {
            probes.beginBlock(block);
        }
    }
}
