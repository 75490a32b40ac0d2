package dev.troth.core.escrow;

import dev.troth.core.actor.Holders;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.proto.CommitmentRow;
import dev.troth.proto.RoundCommitment;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Everything that is committed or held firm on one resource for exactly one window. Its pledges are the firm ones. */
final class Reservation extends PledgeList implements WindowMap.Value {
    /** What one round has committed. */
    record NamedRound(String roundId, long kw) {}

    final Window window;
    long firmKw;
    long committedKw;
    long declinedKw;

    /** Whether the next checkpoint writes this reservation's row. Maintained by {@link Holdings}. */
    boolean changed;

    private final List<NamedRound> namedRounds = new ArrayList<>(0);
    /** A Bloom filter of the ids in {@link #namedRounds}. Searching them costs a commitment about ten cache misses. */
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
        for (int index = 0; mayBeNamed && index < namedRounds.size(); index++) {
            NamedRound named = namedRounds.get(index);
            if (named.roundId().equals(roundId)) {
                namedRounds.set(index, new NamedRound(roundId, named.kw() + kw));
                return;
            }
        }
        if (namedRounds.size() < Holders.MAX_NAMED_ROUNDS) {
            addNamedRound(roundId, kw);
        }
    }

    /** Returns the first {@link Holders#MAX_NAMED_ROUNDS} rounds that committed capacity. */
    List<NamedRound> getNamedRounds() {
        return namedRounds;
    }

    /** Adds the ids of the first few rounds that have committed or firm capacity. */
    void collectRoundIds(Set<String> roundIds) {
        namedRounds.forEach(round -> roundIds.add(round.roundId()));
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
        CommitmentRow.Builder row = CommitmentRow.newBuilder()
                .setResourceId(resourceId)
                .setWindow(window)
                .setCommittedKw(committedKw)
                .setDeclinedKw(declinedKw);
        List<NamedRound> rounds = List.copyOf(namedRounds);
        return output -> {
            row.clearRounds();
            rounds.forEach(round -> row.addRounds(
                    RoundCommitment.newBuilder().setRoundId(round.roundId()).setKw(round.kw())));
            output.accept(Table.COMMITMENT.encodeRow(row.build(), resourceId, endMillis, startMillis));
        };
    }

    private void addNamedRound(String roundId, long kw) {
        namedRounds.add(new NamedRound(roundId, kw));
        namedFilter |= getFilterBit(roundId);
    }

    private static long getFilterBit(String roundId) {
        return 1L << (roundId.hashCode() & (Long.SIZE - 1));
    }
}
