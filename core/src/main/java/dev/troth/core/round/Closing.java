package dev.troth.core.round;

import dev.troth.core.clearing.Candidate;
import dev.troth.core.clearing.Solver;
import dev.troth.proto.AttemptStarted;
import dev.troth.proto.ClosingRow;
import dev.troth.proto.LocksReleased;
import dev.troth.proto.Offer;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.TakenVote;
import dev.troth.proto.Votes;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The votes of a round whose deadline has passed, and the pledge sets that follow from them. A pledge is outstanding
 * (ASKED or BUSY, which the home treats alike), ready, taken, or otherwise idle. Votes are frozen at the decision.
 * Callers must not change a returned set.
 */
final class Closing {
    private final RoundTerms terms;
    private final List<HomePledge> pledges;
    private final Solver solver;
    private final BitSet active;
    private final BitSet firm;

    private final BitSet outstanding;
    private final BitSet ready;
    /** A subset of {@link #ready}. */
    private final BitSet recalled;

    private final NavigableMap<Integer, TakenVote> takenByIndex = new TreeMap<>();
    private int attempt;
    private long graceMillis;
    private long graceStartMillis;
    private boolean graceElapsed;
    private boolean parked;

    /** Caches {@link #getPossible}, which only a TAKEN vote changes. */
    private @Nullable BitSet possible;

    Closing(RoundTerms terms, List<HomePledge> pledges, ClosingRow row) {
        this.terms = terms;
        this.pledges = pledges;
        solver = compileSolver(terms, pledges);
        active = PledgeSets.select(pledges, pledge -> !pledge.withdrawn());
        firm = PledgeSets.intersect(active, PledgeSets.select(pledges, pledge -> !pledge.shared()));
        outstanding = PledgeSets.decode(row.getOutstanding());
        ready = PledgeSets.decode(row.getReady());
        recalled = PledgeSets.decode(row.getRecalled());
        row.getTakenList().forEach(vote -> takenByIndex.put(vote.getNumber() - 1, vote));
        attempt = row.getAttempt();
        graceMillis = row.getGraceMillis();
        graceStartMillis = row.getGraceStartMillis();
        graceElapsed = row.getGraceElapsed();
        parked = row.getParked();
    }

    static Solver compileSolver(RoundTerms terms, List<HomePledge> pledges) {
        if (terms.getCapKw() == 0 && pledges.stream().noneMatch(HomePledge::conditional)) {
            return Solver.compileUnconditional(
                    terms,
                    pledges.size(),
                    index -> pledges.get(index).kw(),
                    index -> pledges.get(index).counted());
        }
        List<Candidate> candidates = new ArrayList<>(pledges.size());
        for (HomePledge pledge : pledges) {
            Offer offer = pledge.parseOffer();
            candidates.add(new Candidate(
                    Identifiers.join(pledge.organizationId(), offer.getName()),
                    offer.getTerms(),
                    offer.getProduct(),
                    offer.getZone()));
        }
        return Solver.compile(terms, candidates);
    }

    void startAttempt(AttemptStarted event, long timeMillis) {
        attempt = event.getAttempt();
        graceMillis = event.getGraceMillis();
        graceStartMillis = timeMillis;
        graceElapsed = false;
        parked = false;
    }

    void requestVotes(List<Integer> numbers) {
        for (int number : numbers) {
            (needsPrepare(number - 1) ? outstanding : ready).set(number - 1);
        }
    }

    void addVotes(Votes votes) {
        BitSet nowReady = PledgeSets.fromNumbers(votes.getReadyList());
        ready.or(nowReady);
        outstanding.andNot(nowReady);
        outstanding.andNot(PledgeSets.fromNumbers(votes.getIdleList()));
        for (TakenVote vote : votes.getTakenList()) {
            outstanding.clear(vote.getNumber() - 1);
            takenByIndex.put(vote.getNumber() - 1, vote);
            possible = null;
        }
    }

    /** A recall can cross the home's own release of the lock, and then has nothing left to recall. */
    void addRecall(List<Integer> numbers) {
        recalled.or(PledgeSets.intersect(PledgeSets.fromNumbers(numbers), ready));
    }

    void releaseLocks(LocksReleased event) {
        BitSet released = PledgeSets.fromNumbers(event.getNumbersList());
        ready.andNot(released);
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
        return solver.solve(PledgeSets.unite(firm, ready));
    }

    /** Returns the pledges whose conditions hold among the organizations that have answered in this attempt. */
    BitSet solveCarrying() {
        return solver.solve(ready);
    }

    BitSet selectPledgesOf(Set<String> organizationIds) {
        return PledgeSets.select(pledges, pledge -> organizationIds.contains(pledge.organizationId()));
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

    boolean isParked() {
        return parked;
    }

    ClosingRow toRow() {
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
                .build();
    }
}
