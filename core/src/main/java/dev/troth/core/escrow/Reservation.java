package dev.troth.core.escrow;

import dev.troth.core.actor.Holders;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.proto.CommitmentRow;
import dev.troth.proto.RoundCommitment;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Everything that is committed or held firm on one resource for exactly one window. */
final class Reservation {
    final Window window;
    /** In the order in which they were recorded. */
    final Set<PledgeHandle> firmPledges = new LinkedHashSet<>();
    /** The first {@link Holders#MAX_NAMED_ROUNDS} rounds that committed capacity. */
    final List<RoundCommitment> namedRounds = new ArrayList<>();

    long firmKw;
    long committedKw;
    long declinedKw;

    Reservation(Window window) {
        this.window = window;
    }

    void addCommitment(String roundId, long kw) {
        committedKw += kw;
        // A round's pledges are committed consecutively.
        if (!namedRounds.isEmpty() && namedRounds.getLast().getRoundId().equals(roundId)) {
            RoundCommitment last = namedRounds.removeLast();
            namedRounds.add(last.toBuilder().setKw(last.getKw() + kw).build());
        } else if (namedRounds.size() < Holders.MAX_NAMED_ROUNDS) {
            namedRounds.add(
                    RoundCommitment.newBuilder().setRoundId(roundId).setKw(kw).build());
        }
    }

    RowSource captureCommitment(String resourceId) {
        long startMillis = window.getStartMillis();
        long endMillis = window.getEndMillis();
        if (committedKw == 0) {
            return output -> output.accept(Table.COMMITMENT.encodeDeletion(resourceId, endMillis, startMillis));
        }
        CommitmentRow row = CommitmentRow.newBuilder()
                .setResourceId(resourceId)
                .setWindow(window)
                .setCommittedKw(committedKw)
                .setDeclinedKw(declinedKw)
                .addAllRounds(namedRounds)
                .build();
        return output -> output.accept(Table.COMMITMENT.encodeRow(row, resourceId, endMillis, startMillis));
    }
}
