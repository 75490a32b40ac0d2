package dev.troth.core.legacy;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.clearing.Solver;
import dev.troth.core.closing.ClosingPledges;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.AttemptStarted;
import dev.troth.proto.ClosingRow;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Votes;
import dev.troth.proto.VotesRequested;
import java.util.BitSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The attempt of a round whose deadline has passed, and the pledge sets that follow from its votes. Callers must not
 * change a returned set.
 */
public final class Closing {
    private final RoundTerms terms;
    private final ClosingPledges pledges;
    private final VoteTable votes;
    private final VoteRetries retries;
    private final Solver solver;
    private final BitSet active;
    private final BitSet firm;

    private int attempt;
    private long graceMillis;
    private long graceStartMillis;
    private boolean graceElapsed;
    private boolean parked;

    /** Caches {@link #getPossible}, which only a decline, a retry or a further TAKEN vote changes. */
    private @Nullable BitSet possible;

    private int takenCountOfPossible;

    Closing(RoundTerms terms, Rules rules, ClosingPledges pledges, VoteTable votes, ClosingRow row) {
        this.terms = terms;
        this.pledges = pledges;
        this.votes = votes;
        retries = new VoteRetries(pledges, votes);
        solver = pledges.compileSolver(terms, rules);
        active = PledgeSets.select(pledges.size(), pledges::isActive);
        firm = PledgeSets.subtract(active, pledges.getShared());
        attempt = row.getAttempt();
        graceMillis = row.getGraceMillis();
        graceStartMillis = row.getGraceStartMillis();
        graceElapsed = row.getGraceElapsed();
        parked = row.getParked();
    }

    void startAttempt(AttemptStarted event, long timeMillis) {
        attempt = event.getAttempt();
        graceMillis = event.getGraceMillis();
        graceStartMillis = timeMillis;
        graceElapsed = false;
        parked = false;
    }

    void requestVotes(VotesRequested event) {
        BitSet retrying = new BitSet();
        for (int position = 0; position < event.getNumbersCount(); position++) {
            int index = event.getNumbers(position) - 1;
            if (votes.findTakenVote(index) != null) {
                retrying.set(index);
                possible = null;
            }
            if (needsPrepare(index)) {
                votes.markOutstanding(index);
            } else {
                votes.markReady(index);
            }
        }
        votes.markRetried(retries.selectFirstOfEachResource(retrying));
    }

    /**
     * Returns whether {@link RoundEvaluation} may have an event now that {@code added} were added. Each participant votes
     * separately, and most votes lead to none, so they must not cost an evaluation each.
     */
    public boolean mayProgressAfter(Votes added) {
        return parked
                || added.getIdleCount() > 0
                || added.getTakenCount() > 0
                || (readyMeetsTarget() && (votes.isContended() || !awaitsVote()));
    }

    /** Returns whether any vote may let the round ask for a pledge or release a lock. */
    public boolean hasPostponedRequests() {
        return !findUnasked().isEmpty() || !findUnusableLocks().isEmpty();
    }

    /**
     * Returns whether the pledge stays in the round, because a precommit may rest on it. Its owner sends no further vote
     * or recall for it.
     */
    boolean applyDecline(int index) {
        boolean isRetained =
                votes.hasPrecommitted() && (firm.get(index) || votes.getReady().get(index));
        votes.removeVote(index);
        if (isRetained) {
            votes.markReady(index);
        } else {
            active.clear(index);
            firm.clear(index);
            possible = null;
        }
        return isRetained;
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

    VoteRetries getRetries() {
        return retries;
    }

    public Solver getSolver() {
        return solver;
    }

    /**
     * A firm pledge is held already, so its vote only shows that its organization is there. An early Confirm asks the
     * same, and until that is answered the organization is not fresh.
     */
    public boolean needsPrepare(int index) {
        return !firm.get(index)
                || ((!terms.hasConfirmFirmPledges() || terms.getConfirmFirmPledges())
                        && !(attempt == 1 && votes.wasAskedEarly(pledges.getOwnerIndex(index))));
    }

    boolean meetsTarget(BitSet members) {
        return solver.getTotalKw(members) >= terms.getTargetKw();
    }

    /** Ignores conditions, so this is necessary for finalizing, but not sufficient. */
    boolean readyMeetsTarget() {
        return votes.getReadyKw() >= terms.getTargetKw();
    }

    /** Returns whether a pledge that must vote before the round finalizes within grace is not READY. */
    boolean awaitsVote() {
        // A capped round waits for firm votes too, or its selection would follow their arrival and not the merit order.
        return terms.getCapKw() == 0
                ? awaitsSharedVote()
                : !PledgeSets.subtract(getPossible(), votes.getReady()).isEmpty();
    }

    /** The home's own votes need no round trip, so no slow link ends the wait of a capped round for them. */
    boolean awaitsSharedOrOwnVote(int homeIndex) {
        return awaitsSharedVote()
                || (terms.getCapKw() != 0
                        && pledges.findOwners(PledgeSets.subtract(getPossible(), votes.getReady()))
                                .get(homeIndex));
    }

    private boolean awaitsSharedVote() {
        return !PledgeSets.subtract(getPossible(), PledgeSets.unite(firm, votes.getReady()))
                .isEmpty();
    }

    /** Returns the largest set that can still be committed. */
    public BitSet getPossible() {
        if (possible == null || takenCountOfPossible != votes.getTakenCount()) {
            possible = solver.solve(votes.removeTaken(active));
            takenCountOfPossible = votes.getTakenCount();
        }
        return possible;
    }

    /** Returns the possible pledges that have no vote and no outstanding request, and may be asked now. */
    BitSet getIdle(Rules blockRules) {
        BitSet idle = findAskable();
        // The IDLE answers to early requests arrive separately, which must not decide who gets the capacity.
        return attempt == 1 && !parked && blockRules.has(Feature.VOTE_RETRIES) ? retries.removeOvertaking(idle) : idle;
    }

    /** As {@link #getIdle}, but ignores the order within a resource. */
    BitSet findAskable() {
        return retries.removeCompeting(findUnasked());
    }

    private BitSet findUnasked() {
        return PledgeSets.subtract(getPossible(), PledgeSets.unite(votes.getOutstanding(), votes.getReady()));
    }

    /** Returns the TAKEN pledges that would fit and hold without the locks of pledges that are not possible. */
    BitSet findRetries() {
        BitSet fitting = retries.findFitting(getPossible());
        return fitting.isEmpty()
                ? fitting
                : PledgeSets.intersect(fitting, solver.solve(PledgeSets.unite(votes.removeTaken(active), fitting)));
    }

    /**
     * Returns the TAKEN pledges that let {@code available} meet the target, if they take the capacity of pledges that need an
     * unavailable one.
     */
    BitSet findRetriesWhileParked(BitSet available, UnaryOperator<BitSet> removeSilent) {
        BitSet fitting = removeSilent.apply(retries.findFitting(solver.solve(available)));
        BitSet holding = solver.solve(PledgeSets.unite(available, fitting));
        return meetsTarget(holding) ? PledgeSets.intersect(fitting, holding) : new BitSet();
    }

    /** Returns the locked pledges that are not possible. A decline has consumed its lock. */
    BitSet findUnusableLocks() {
        BitSet locks = PledgeSets.subtract(PledgeSets.intersect(votes.getReady(), pledges.getShared()), getPossible());
        return locks.isEmpty() ? locks : PledgeSets.subtract(locks, pledges.selectDeclined());
    }

    /** Returns the set to commit now: no firm pledge is left out for lack of an answer. */
    BitSet solveFinal() {
        return solveSubset(PledgeSets.unite(firm, votes.getReady()));
    }

    /** Requires that each candidate is active and not taken. Once every vote is in, this needs no solver. */
    BitSet solveSubset(BitSet candidates) {
        return PledgeSets.subtract(getPossible(), candidates).isEmpty() ? getPossible() : solver.solve(candidates);
    }

    BitSet getFirm() {
        return firm;
    }

    int getAttempt() {
        return attempt;
    }

    public long getGraceMillis() {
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

    boolean isParked() {
        return parked;
    }

    void writeTo(ClosingRow.Builder row) {
        row.setAttempt(attempt)
                .setGraceMillis(graceMillis)
                .setGraceStartMillis(graceStartMillis)
                .setGraceElapsed(graceElapsed)
                .setParked(parked);
    }
}
