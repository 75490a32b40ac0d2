package dev.troth.core.legacy;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.closing.ClosingPledges;
import dev.troth.proto.ClosingRow;
import dev.troth.proto.LocksReleased;
import dev.troth.proto.TakenVote;
import dev.troth.proto.Votes;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The votes of a round, from its first request on. A pledge is outstanding (ASKED or BUSY, which the home treats alike),
 * ready, taken, or otherwise idle. Votes are frozen at the decision. Callers must not change a returned set.
 */
public final class VoteTable {
    private final ClosingPledges pledges;
    private final BitSet outstanding;
    private final BitSet ready;

    /** A subset of {@link #ready}. */
    private final BitSet recalled;

    /** A subset of {@link #ready}, disjoint from {@link #recalled}. Once it has a member, the round can only finalize. */
    private final BitSet precommitted;

    /** The organizations that were asked before the deadline, as indexes into the audience. */
    private final BitSet askedEarly;

    /** The pledges that were asked again after a TAKEN vote, as the first of their resource. */
    private final BitSet retried;

    private final NavigableMap<Integer, TakenVote> takenByIndex = new TreeMap<>();

    /** The total of {@link #ready}. */
    private long readyKw;

    private boolean contended;

    VoteTable(ClosingPledges pledges, ClosingRow row) {
        this.pledges = pledges;
        outstanding = PledgeSets.decode(row.getOutstanding());
        ready = PledgeSets.decode(row.getReady());
        recalled = PledgeSets.decode(row.getRecalled());
        precommitted = PledgeSets.decode(row.getPrecommitted());
        askedEarly = PledgeSets.decode(row.getAskedEarly());
        row.getTakenList().forEach(vote -> takenByIndex.put(vote.getNumber() - 1, vote));
        retried = PledgeSets.decode(row.getRetried());
        contended = row.getContended();
        readyKw = ready.stream().mapToLong(pledges::getCountedKw).sum();
    }

    void markAskedEarly(int ownerIndex) {
        askedEarly.set(ownerIndex);
    }

    void markOutstanding(int index) {
        if (findTakenVote(index) != null) {
            takenByIndex.remove(index);
        }
        outstanding.set(index);
    }

    void markRetried(BitSet indexes) {
        retried.or(indexes);
    }

    void markReady(int index) {
        outstanding.clear(index);
        ready.set(index);
        readyKw += pledges.getCountedKw(index);
    }

    /** A vote that crossed a withdrawal or a decline has no outstanding request, and does not count. */
    void addVotes(Votes votes) {
        for (int position = 0; position < votes.getReadyCount(); position++) {
            if (outstanding.get(votes.getReady(position) - 1)) {
                markReady(votes.getReady(position) - 1);
            }
        }
        for (int position = 0; position < votes.getIdleCount(); position++) {
            outstanding.clear(votes.getIdle(position) - 1);
        }
        for (TakenVote vote : votes.getTakenList()) {
            if (outstanding.get(vote.getNumber() - 1)) {
                outstanding.clear(vote.getNumber() - 1);
                takenByIndex.put(vote.getNumber() - 1, vote);
            }
        }
        contended |= votes.getBusyCount() > 0;
    }

    /** A recall can cross the home's release or precommit of the lock, or a decline, and then has nothing to recall. */
    void addRecall(List<Integer> numbers) {
        for (int number : numbers) {
            if (ready.get(number - 1) && !precommitted.get(number - 1) && !pledges.isDeclined(number - 1)) {
                recalled.set(number - 1);
            }
        }
    }

    void precommit(List<Integer> numbers) {
        precommitted.or(PledgeSets.fromNumbers(numbers));
    }

    void releaseLocks(LocksReleased event) {
        for (int number : event.getNumbersList()) {
            removeVote(number - 1);
            outstanding.set(number - 1, event.getRequeue());
        }
    }

    /** Forgets the request and the lock of a pledge. */
    public void removeVote(int index) {
        if (ready.get(index)) {
            ready.clear(index);
            readyKw -= pledges.getCountedKw(index);
        }
        outstanding.clear(index);
        recalled.clear(index);
    }

    public boolean wasAskedEarly(int ownerIndex) {
        return askedEarly.get(ownerIndex);
    }

    boolean isIdle(int index) {
        return !outstanding.get(index) && !ready.get(index) && findTakenVote(index) == null;
    }

    public boolean hasPrecommitted() {
        return !precommitted.isEmpty();
    }

    public BitSet getOutstanding() {
        return outstanding;
    }

    BitSet getReady() {
        return ready;
    }

    long getReadyKw() {
        return readyKw;
    }

    BitSet getPrecommitted() {
        return precommitted;
    }

    BitSet getRecalled() {
        return recalled;
    }

    BitSet getRetried() {
        return retried;
    }

    /** Returns the pledges that were not retried, and that only the round's own locks made TAKEN. */
    BitSet findRetryable() {
        BitSet retryable = new BitSet();
        takenByIndex.forEach((index, vote) -> retryable.set(index, vote.getAttainableKw() > 0 && !retried.get(index)));
        return retryable;
    }

    int getTakenCount() {
        return takenByIndex.size();
    }

    BitSet removeTaken(BitSet indexes) {
        BitSet remaining = (BitSet) indexes.clone();
        takenByIndex.keySet().forEach(remaining::clear);
        return remaining;
    }

    @Nullable
    TakenVote findTakenVote(int index) {
        return takenByIndex.isEmpty() ? null : takenByIndex.get(index);
    }

    /** Returns whether a request has had to wait for another round's lock. */
    boolean isContended() {
        return contended;
    }

    ClosingRow.Builder toRow() {
        return ClosingRow.newBuilder()
                .setOutstanding(PledgeSets.encode(outstanding))
                .setReady(PledgeSets.encode(ready))
                .setRecalled(PledgeSets.encode(recalled))
                .addAllTaken(takenByIndex.values())
                .setPrecommitted(PledgeSets.encode(precommitted))
                .setAskedEarly(PledgeSets.encode(askedEarly))
                .setRetried(PledgeSets.encode(retried))
                .setContended(contended);
    }
}
