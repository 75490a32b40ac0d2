package dev.troth.core.escrow;

import dev.troth.core.actor.Holders;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.proto.CommitmentRow;
import dev.troth.proto.RoundCommitment;
import dev.troth.proto.Window;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Everything that is committed or held firm on one resource for exactly one window. Its pledges are the firm ones. */
final class Reservation extends PledgeList implements WindowMap.Value {
    /** What one round has committed. */
    record NamedRound(String roundId, long kw) {}

    private static final String[] NO_IDS = {};
    private static final long[] NO_KW = {};

    final Window window;
    long firmKw;
    long committedKw;
    long declinedKw;

    /** Whether the next checkpoint writes this reservation's row. Maintained by {@link Holdings}. */
    boolean changed;

    // The named rounds. A capture shares both arrays, and the first is append-only.
    private String[] namedIds = NO_IDS;
    private long[] namedKw = NO_KW;
    private int namedCount;
    private boolean isNamedKwCaptured;

    /** A Bloom filter of {@link #namedIds}. Searching them costs a commitment about ten cache misses. */
    private long namedFilter;

    Reservation(Window window, PledgeLinks links) {
        super(links);
        this.window = window;
    }

    @Override
    public Window getWindow() {
        return window;
    }

    void restoreCommitment(CommitmentRow row) {
        committedKw = row.getCommittedKw();
        declinedKw = row.getDeclinedKw();
        row.getRoundsList().forEach(round -> addNamedRound(round.getRoundId(), round.getKw()));
    }

    void addCommitment(String roundId, long kw) {
        committedKw += kw;
        boolean mayBeNamed = (namedFilter & getFilterBit(roundId)) != 0;
        for (int index = 0; mayBeNamed && index < namedCount; index++) {
            if (namedIds[index].equals(roundId)) {
                if (isNamedKwCaptured) {
                    namedKw = namedKw.clone();
                    isNamedKwCaptured = false;
                }
                namedKw[index] += kw;
                return;
            }
        }
        if (namedCount < Holders.MAX_NAMED_ROUNDS) {
            addNamedRound(roundId, kw);
        }
    }

    void removeDeclinedCommitment(String roundId, long kw) {
        committedKw -= kw;
        declinedKw -= kw;
        List<NamedRound> rounds = getNamedRounds();
        namedCount = 0;
        for (NamedRound round : rounds) {
            long remainingKw = round.kw - (round.roundId.equals(roundId) ? kw : 0);
            if (remainingKw > 0) {
                addNamedRound(round.roundId, remainingKw);
            }
        }
    }

    /** Returns the first {@link Holders#MAX_NAMED_ROUNDS} rounds that committed capacity. */
    List<NamedRound> getNamedRounds() {
        return IntStream.range(0, namedCount)
                .mapToObj(index -> new NamedRound(namedIds[index], namedKw[index]))
                .toList();
    }

    /** Adds the ids of the first few rounds that have committed or firm capacity. */
    void collectRoundIds(Set<String> roundIds) {
        roundIds.addAll(Arrays.asList(namedIds).subList(0, namedCount));
        if (roundIds.size() < Holders.MAX_NAMED_ROUNDS) {
            streamPledges()
                    .limit(Holders.MAX_NAMED_ROUNDS)
                    .forEach(pledge -> roundIds.add(pledge.getRound().getId()));
        }
    }

    RowSource captureCommitment(String resourceId) {
        long startMillis = window.getStartMillis();
        long endMillis = window.getEndMillis();
        if (committedKw == 0) {
            return output -> output.accept(Table.COMMITMENT.encodeDeletion(resourceId, endMillis, startMillis));
        }
        long capturedKw = committedKw;
        long capturedDeclinedKw = declinedKw;
        String[] ids = namedIds;
        long[] kw = namedKw;
        int count = namedCount;
        isNamedKwCaptured = true;
        return output -> {
            CommitmentRow.Builder row = CommitmentRow.newBuilder()
                    .setResourceId(resourceId)
                    .setWindow(window)
                    .setCommittedKw(capturedKw)
                    .setDeclinedKw(capturedDeclinedKw);
            for (int index = 0; index < count; index++) {
                row.addRounds(
                        RoundCommitment.newBuilder().setRoundId(ids[index]).setKw(kw[index]));
            }
            output.accept(Table.COMMITMENT.encodeRow(row.build(), resourceId, endMillis, startMillis));
        };
    }

    private void addNamedRound(String roundId, long kw) {
        if (namedCount == 0) {
            namedIds = new String[Holders.MAX_NAMED_ROUNDS];
            namedKw = new long[Holders.MAX_NAMED_ROUNDS];
        }
        namedIds[namedCount] = roundId;
        namedKw[namedCount++] = kw;
        namedFilter |= getFilterBit(roundId);
    }

    private static long getFilterBit(String roundId) {
        return 1L << (roundId.hashCode() & (Long.SIZE - 1));
    }
}
