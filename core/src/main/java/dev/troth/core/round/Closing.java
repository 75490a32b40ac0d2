package dev.troth.core.round;

import dev.troth.core.clearing.Solver;
import dev.troth.core.rules.Rules;
import dev.troth.proto.AttemptStarted;
import dev.troth.proto.ClosingRow;
import dev.troth.proto.LocksReleased;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.TakenVote;
import dev.troth.proto.Votes;
import dev.troth.proto.VotesRequested;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The votes of a round whose deadline has passed, and the pledge sets that follow from them. A pledge is outstanding
 * (ASKED or BUSY, which the home treats alike), ready, taken, or otherwise idle. Votes are frozen at the decision.
 * Callers must not change a returned set.
 */
final class Closing {
    private final RoundTerms terms;

    private final AcceptedPledges pledges;
    private final Solver solver;
    private final BitSet active;
    private final BitSet firm;

    private final BitSet outstanding;
    private final BitSet ready;
    /** A subset of {@link #ready}. */
    private final BitSet recalled;

    /** A subset of {@link #ready}, disjoint from {@link #recalled}. Once it has a member, the round can only finalize. */
    private final BitSet precommitted;

    private final NavigableMap<Integer, TakenVote> takenByIndex = new TreeMap<>();
    /** The total of {@link #ready}. */
    private long readyKw;

    private int attempt;
    private long graceMillis;
    private long graceStartMillis;
    private boolean graceElapsed;
    private boolean parked;
    private boolean contended;

    /** Caches {@link #getPossible}, which only a TAKEN vote or a decline changes. */
    private @Nullable BitSet possible;

    Closing(RoundTerms terms, Rules rules, AcceptedPledges pledges, ClosingRow row) {
        this.pledges = pledges;
        this.terms = terms;
        solver = compileSolver(terms, rules, pledges);
        active = PledgeSets.select(pledges.size(), pledges::isActive);
        firm = PledgeSets.select(pledges.size(), index -> active.get(index) && !pledges.isShared(index));
        outstanding = PledgeSets.decode(row.getOutstanding());
        ready = PledgeSets.decode(row.getReady());
        recalled = PledgeSets.decode(row.getRecalled());
        row.getTakenList().forEach(vote -> takenByIndex.put(vote.getNumber() - 1, vote));
        attempt = row.getAttempt();
        graceMillis = row.getGraceMillis();
        graceStartMillis = row.getGraceStartMillis();
        graceElapsed = row.getGraceElapsed();
        parked = row.getParked();
        precommitted = PledgeSets.decode(row.getPrecommitted());
        contended = row.getContended();
        readyKw = solver.getTotalKw(ready);
    }

    static Solver compileSolver(RoundTerms terms, Rules rules, AcceptedPledges pledges) {
        if (terms.getCapKw() == 0
                && PledgeSets.select(pledges.size(), pledges::isConditional).isEmpty()) {
            return Solver.compileUnconditional(
                    terms, pledges.size(), pledges::getKw, index -> pledges.getCountedKw(index) > 0);
        }
        return Solver.compile(terms, rules, pledges.viewCandidates());
    }

    void startAttempt(AttemptStarted event, long timeMillis) {
        attempt = event.getAttempt();
        graceMillis = event.getGraceMillis();
        graceStartMillis = timeMillis;
        graceElapsed = false;
        parked = false;
    }

    void requestVotes(VotesRequested event) {
        for (int position = 0; position < event.getNumbersCount(); position++) {
            int index = event.getNumbers(position) - 1;
            if (needsPrepare(index)) {
                outstanding.set(index);
            } else {
                markReady(index);
            }
        }
    }

    void addVotes(Votes votes) {
        // A vote that crossed a decline has no outstanding request, and does not count.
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
                possible = null;
            }
        }
        contended |= votes.getBusyCount() > 0;
    }

    /**
     * Returns whether {@link RoundEvaluation} may have an event now that {@code votes} were added. Each participant votes
     * separately, and most votes lead to none, so they must not cost an evaluation each.
     */
    boolean mayProgressAfter(Votes votes) {
        return parked
                || votes.getIdleCount() > 0
                || votes.getTakenCount() > 0
                || (readyMeetsTarget() && (contended || !awaitsVote()));
    }

    /** Returns whether a declined pledge stays in the round, because a precommit may rest on it. */
    boolean retainsDeclined(int index) {
        return !precommitted.isEmpty() && (firm.get(index) || ready.get(index));
    }

    /** The owner sends no further vote or recall for a declined pledge. */
    void applyDecline(int index) {
        recalled.clear(index);
        if (retainsDeclined(index)) {
            if (!ready.get(index)) {
                markReady(index);
            }
            return;
        }
        if (ready.get(index)) {
            ready.clear(index);
            readyKw -= solver.getCountedKw(index);
        }
        outstanding.clear(index);
        active.clear(index);
        firm.clear(index);
        possible = null;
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
        BitSet released = PledgeSets.fromNumbers(event.getNumbersList());
        ready.andNot(released);
        readyKw = solver.getTotalKw(ready);
        recalled.andNot(released);
        if (event.getRequeue()) {
            outstanding.or(released);
        }
    }

    void restartGrace(long startMillis) {
        graceStartMillis = startMillis;
    }

    void endGrace() {
        graceElapsed = true;
    }

    void park() {
        parked = true;
    }

    Solver getSolver() {
        return solver;
    }

    boolean needsPrepare(int index) {
        return !firm.get(index) || !terms.hasConfirmFirmPledges() || terms.getConfirmFirmPledges();
    }

    boolean meetsTarget(BitSet members) {
        return solver.getTotalKw(members) >= terms.getTargetKw();
    }

    /** Ignores conditions, so this is necessary for finalizing, but not sufficient. */
    boolean readyMeetsTarget() {
        return readyKw >= terms.getTargetKw();
    }

    /** Returns whether a pledge that must vote before the round finalizes within grace is not READY. */
    boolean awaitsVote() {
        // A capped round waits for firm votes too, or its selection would follow their arrival and not the merit order.
        BitSet notAwaited = terms.getCapKw() == 0 ? PledgeSets.unite(firm, ready) : ready;
        return !PledgeSets.subtract(getPossible(), notAwaited).isEmpty();
    }

    /** Returns the largest set that can still be committed. */
    BitSet getPossible() {
        if (possible == null) {
            BitSet candidates = (BitSet) active.clone();
            takenByIndex.keySet().forEach(candidates::clear);
            possible = solver.solve(candidates);
        }
        return possible;
    }

    /** Returns the possible pledges that have no vote and no outstanding request. */
    BitSet getIdle() {
        return PledgeSets.subtract(getPossible(), PledgeSets.unite(outstanding, ready));
    }

    /** Returns the set to commit now: no firm pledge is left out for lack of an answer. */
    BitSet solveFinal() {
        return solveSubset(PledgeSets.unite(firm, ready));
    }

    BitSet getFirm() {
        return firm;
    }

    BitSet getOutstanding() {
        return outstanding;
    }

    BitSet getReady() {
        return ready;
    }

    BitSet getPrecommitted() {
        return precommitted;
    }

    BitSet getRecalled() {
        return recalled;
    }

    @Nullable
    TakenVote findTakenVote(int index) {
        return takenByIndex.isEmpty() ? null : takenByIndex.get(index);
    }

    int getAttempt() {
        return attempt;
    }

    long getGraceMillis() {
        return graceMillis;
    }

    long getGraceStartMillis() {
        return graceStartMillis;
    }

    long getGraceEndMillis() {
        return graceStartMillis + graceMillis;
    }

    boolean isGraceElapsed() {
        return graceElapsed;
    }

    /** Returns whether a request has had to wait for another round's lock. */
    boolean isContended() {
        return contended;
    }

    boolean isParked() {
        return parked;
    }

    ClosingRow.Builder toRow() {
        return ClosingRow.newBuilder()
                .setAttempt(attempt)
                .setGraceMillis(graceMillis)
                .setGraceStartMillis(graceStartMillis)
                .setGraceElapsed(graceElapsed)
                .setParked(parked)
                .setOutstanding(PledgeSets.encode(outstanding))
                .setReady(PledgeSets.encode(ready))
                .setRecalled(PledgeSets.encode(recalled))
                .addAllTaken(takenByIndex.values())
                .setPrecommitted(PledgeSets.encode(precommitted))
                .setContended(contended);
    }

    /** Requires that each candidate is active and not taken. Once every vote is in, this needs no solver. */
    BitSet solveSubset(BitSet candidates) {
        return PledgeSets.subtract(getPossible(), candidates).isEmpty() ? getPossible() : solver.solve(candidates);
    }

    private void markReady(int index) {
        outstanding.clear(index);
        ready.set(index);
        readyKw += solver.getCountedKw(index);
    }
}
