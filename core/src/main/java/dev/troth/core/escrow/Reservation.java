package dev.troth.core.escrow;

import dev.troth.core.actor.Holders;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.proto.CommitmentRow;
import dev.troth.proto.RoundCommitment;
import dev.troth.proto.Window;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Everything that is committed or held firm on one resource for exactly one window. Its pledges are the firm ones. */
final class Reservation extends WindowMap.Node<Reservation> {
    long firmKw;
    /** The sum of the live members of groups. {@link GroupHolds} holds their capacity. */
    long groupedKw;

    long committedKw;
    long declinedKw;
    /** Whether the next checkpoint writes this reservation's row. Maintained by {@link Holdings}. */
    boolean changed;

    private final SharedTables tables;
    private int firstNode = PledgeLinks.NONE;
    private NamedRounds.@Nullable Names names;

    Reservation(Window window, SharedTables tables) {
        super(window);
        this.tables = tables;
    }

    /** Returns whether it has a hold, or a commitment that is not declined and has not ended. */
    boolean isInUse(long nowMillis) {
        return firmKw > 0 || groupedKw > 0 || (committedKw > declinedKw && window.getEndMillis() > nowMillis);
    }

    boolean hasPledges() {
        return firstNode != PledgeLinks.NONE;
    }

    Stream<OwnPledge> streamPledges() {
        return tables.links.streamPledges(firstNode);
    }

    void setMembership(OwnPledge pledge, boolean isMember) {
        firstNode = tables.links.setMembership(firstNode, pledge, isMember);
    }

    void restoreCommitment(CommitmentRow row) {
        names = tables.namedRounds.createNames(row.getRoundsList(), row.getCommittedKw());
        committedKw = row.getCommittedKw();
        declinedKw = row.getDeclinedKw();
    }

    void addCommitment(String roundId, long kw) {
        names = tables.namedRounds.addRound(names, committedKw, roundId, kw);
        committedKw += kw;
    }

    void removeCommitment() {
        tables.namedRounds.releaseNames(names);
        names = null;
        committedKw = 0;
    }

    void removeDeclinedCommitment(String roundId, long kw) {
        List<RoundCommitment> remaining = getNamedRounds().stream()
                .map(round -> round.getRoundId().equals(roundId)
                        ? round.toBuilder().setKw(round.getKw() - kw).build()
                        : round)
                .filter(round -> round.getKw() > 0)
                .toList();
        committedKw -= kw;
        declinedKw -= kw;
        tables.namedRounds.releaseNames(names);
        names = tables.namedRounds.createNames(remaining, committedKw);
    }

    /** Returns the first rounds that committed capacity, up to the limit of {@link NamedRounds}. */
    List<RoundCommitment> getNamedRounds() {
        return names == null ? List.of() : names.listRounds(committedKw);
    }

    /** Adds the ids of the first few rounds that have committed or firm capacity. */
    void collectRoundIds(Set<String> roundIds) {
        getNamedRounds().stream().limit(Holders.MAX_NAMED_ROUNDS).forEach(round -> roundIds.add(round.getRoundId()));
        if (roundIds.size() < Holders.MAX_NAMED_ROUNDS) {
            streamPledges()
                    .limit(Holders.MAX_NAMED_ROUNDS)
                    .forEach(pledge -> roundIds.add(pledge.getRound().getId()));
        }
    }

    RowSource captureCommitment(String resourceId) {
        long startMillis = window.getStartMillis();
        long endMillis = window.getEndMillis();
        NamedRounds.Names capturedNames = names;
        if (capturedNames == null) {
            return output -> output.accept(Table.COMMITMENT.encodeDeletion(resourceId, endMillis, startMillis));
        }
        long capturedKw = committedKw;
        long capturedDeclinedKw = declinedKw;
        return output -> {
            CommitmentRow row = CommitmentRow.newBuilder()
                    .setResourceId(resourceId)
                    .setWindow(window)
                    .setCommittedKw(capturedKw)
                    .setDeclinedKw(capturedDeclinedKw)
                    .addAllRounds(capturedNames.listRounds(capturedKw))
                    .build();
            output.accept(Table.COMMITMENT.encodeRow(row, resourceId, endMillis, startMillis));
        };
    }
}
