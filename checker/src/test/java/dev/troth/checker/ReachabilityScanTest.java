package dev.troth.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Block;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The log ends at 100 s. A peer is overdue for a round from 60 s before its window. */
class ReachabilityScanTest implements ReachabilityScan.Rule {
    private record FinalRound(String getRoundId, Window getWindow, boolean isReachable)
            implements ReachabilityScan.Round {
        @Override
        public boolean countsAsReachable(String peerId) {
            return isReachable;
        }

        @Override
        public boolean isFinal() {
            return true;
        }
    }

    private final LogSummary log = new LogSummary("own", new Violations());
    private final ReachabilityScan scan = new ReachabilityScan(log, this);
    private final List<String> reportedIds = new ArrayList<>();

    @Test
    void keepsTheEarliestUnstartedRoundOfEachPeerThatCountsItAsReachable() {
        addRound("east", "later", 120, true);
        addRound("east", "earlier", 110, true);
        addRound("east", "warned", 105, false);
        addRound("west", "other", 130, true);

        assertThat(scanWholeLog()).containsExactly("earlier", "other");
    }

    @Test
    void keepsEveryRoundThatStartsWithinTheLog() {
        addRound("east", "ended", 0, true);
        addRound("east", "running", 70, true);
        addRound("east", "unstarted", 110, true);

        assertThat(scanWholeLog()).containsExactly("running", "unstarted");
    }

    @Override
    public boolean isOverdue(String peerId, Window window, long timeMillis) {
        return timeMillis >= window.getStartMillis() - 60_000;
    }

    @Override
    public long getMaxScanCount(String peerId) {
        return 3;
    }

    @Override
    public void reportOverdue(String peerId, String roundId, long timeMillis) {
        reportedIds.add(roundId);
    }

    private void addRound(String peerId, String roundId, long startSeconds, boolean isReachable) {
        Window window = Window.newBuilder()
                .setStartMillis(startSeconds * 1_000)
                .setEndMillis(startSeconds * 1_000 + 1_000)
                .build();
        scan.addRound(peerId, new FinalRound(roundId, window, isReachable));
    }

    private List<String> scanWholeLog() {
        log.addBlock(createBlock(100_000));
        for (long timeMillis = 0; timeMillis <= 100_000; timeMillis += 1_000) {
            scan.releaseFinalRounds();
            scan.endBlock(new BlockContext(
                    createBlock(timeMillis), new HashMap<>(), new RetirementModel("own", new Violations())));
        }
        return reportedIds;
    }

    private static DecodedBlock createBlock(long timeMillis) {
        BlockHeader header = BlockHeader.newBuilder().setTimeMillis(timeMillis).build();
        return new DecodedBlock(header, Block.getDefaultInstance(), List.of(), List.of(), List.of());
    }
}
