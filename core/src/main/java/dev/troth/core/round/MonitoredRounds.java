package dev.troth.core.round;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.proto.MonitoredOwnersRow;
import dev.troth.proto.Window;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Collects the rounds with one window that a block finalizes into one {@link MonitoredOwnersRow}. */
final class MonitoredRounds {
    /** A visit of the row logs an event in each of its rounds, and is never split. */
    private static final int MAX_WORK = 4_000;

    private final MonitoredOwnersRow.Builder row = MonitoredOwnersRow.newBuilder();
    private final BitSet allOwners = new BitSet();
    private long work;

    MonitoredRounds(Window window, long dueMillis) {
        row.setWindow(window).setDueMillis(dueMillis);
    }

    /** Returns the ids of the row's rounds that have one of {@code owners}. */
    static List<String> listRoundIds(MonitoredOwnersRow row, BitSet owners) {
        if (row.getRoundIdsCount() == 0) {
            return PledgeSets.decode(row.getOwners()).intersects(owners) ? List.of(row.getRoundId()) : List.of();
        }
        return IntStream.range(0, row.getRoundIdsCount())
                .filter(index -> PledgeSets.decode(row.getRoundOwners(index)).intersects(owners))
                .mapToObj(row::getRoundIds)
                .toList();
    }

    static int countRounds(MonitoredOwnersRow row) {
        return Math.max(1, row.getRoundIdsCount());
    }

    /** @param owners the indexes of their {@code MonitoredOwnerRow} */
    void addRound(RoundActor round, BitSet owners) {
        row.addRoundIds(round.getId()).addRoundOwners(PledgeSets.encode(owners));
        allOwners.or(owners);
        work += RoundScheduler.EVALUATION_COST + round.getPledges().size();
    }

    boolean isFull() {
        return work >= MAX_WORK;
    }

    /** Requires a round. */
    MonitoredOwnersRow toRow() {
        row.setRoundId(row.getRoundIds(0)).setOwners(PledgeSets.encode(allOwners));
        return (row.getRoundIdsCount() == 1 ? row.clearRoundIds().clearRoundOwners() : row).build();
    }
}
