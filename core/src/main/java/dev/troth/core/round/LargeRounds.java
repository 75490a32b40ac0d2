package dev.troth.core.round;

import dev.troth.core.clearing.Solver;
import dev.troth.core.probe.PeerProbes;
import dev.troth.core.rules.Feature;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Keeps the solving of large rounds off the fold. A round beyond the block's {@code max_round_work} postpones its first
 * attempt. Each replica solves it on another thread meanwhile, and the leader raises that limit when it has the result.
 */
public final class LargeRounds {
    private static final long POLL_INTERVAL_MILLIS = 10;

    /** Keeps the owners fresh for whichever block decides. */
    private static final long PROBE_INTERVAL_MILLIS = 25;

    private static final long MAX_DELAY_MILLIS = 10_000;

    /** A round is postponed for at most this part of the time in which it can finalize. */
    private static final long MAX_DELAY_DIVISOR = 4;

    /** In pledges and condition nodes, of at most 40 bytes each. */
    private static final long MAX_RETAINED_SIZE = 2_000_000;

    // The remaining state is a cache. The keys are round ids.
    private final Map<String, BackgroundDecision> decisions = new HashMap<>();
    private final List<BackgroundDecision> newDecisions = new ArrayList<>();

    /** Of the last decided rounds, whose notices and warnings would otherwise compile them again. */
    private final SequencedMap<String, Solver> retainedSolvers = new LinkedHashMap<>();

    /** That of the executing block. 0 is no limit. */
    private long maxRoundWork;

    public void beginBlock(long blockMaxRoundWork) {
        maxRoundWork = blockMaxRoundWork;
        newDecisions.clear();
    }

    /** Returns the tasks that the last block created. */
    public List<BackgroundDecision> listNewDecisions() {
        return List.copyOf(newDecisions);
    }

    /** Returns whether the round is not evaluated in this block. Its next evaluation is then set. */
    boolean tryPostpone(RoundActor round, PeerProbes probes) {
        long nowMillis = probes.getTimeMillis();
        if (nowMillis < round.getDeadlineMillis() || !round.isOpen() || round.findDay() != null) {
            return false;
        }
        if (maxRoundWork == 0
                || round.getPledges().estimateSolverWork() <= maxRoundWork
                || !round.getRules().has(Feature.GRANT_CLOSING)
                || nowMillis + POLL_INTERVAL_MILLIS > getLatestStartMillis(round)) {
            BackgroundDecision decision = decisions.remove(round.getId());
            if (decision != null) {
                decision.transferTo(round);
            }
            return false;
        }
        if (!decisions.containsKey(round.getId())) {
            newDecisions.add(new BackgroundDecision(round));
            decisions.put(round.getId(), newDecisions.getLast());
        }
        if (round.getTerms().getConfirmFirmPledges()) {
            round.getPledges().getOwners().stream()
                    .mapToObj(round::getOrganizationId)
                    .forEach(id -> probes.requestProbeSince(id, nowMillis - nowMillis % PROBE_INTERVAL_MILLIS));
        }
        round.completeEvaluation(nowMillis - nowMillis % POLL_INTERVAL_MILLIS + POLL_INTERVAL_MILLIS);
        return true;
    }

    /** Call it when {@code round} has sent its outcome. */
    void endRound(RoundActor round) {
        BackgroundDecision unused = decisions.remove(round.getId());
        if (unused != null) {
            unused.close();
        }
        Solver solver = round.getPledges().findSolver();
        if (solver != null && solver.getSize() <= MAX_RETAINED_SIZE) {
            retainedSolvers.put(round.getId(), solver.dropTerms());
            while (retainedSolvers.values().stream().mapToLong(Solver::getSize).sum() > MAX_RETAINED_SIZE) {
                retainedSolvers.pollFirstEntry();
            }
        }
        attachSolver(round);
    }

    /** Call it when a round is loaded. */
    void attachSolver(RoundActor round) {
        round.getPledges().setSolver(retainedSolvers.get(round.getId()));
    }

    private static long getLatestStartMillis(RoundActor round) {
        long limitMillis = Math.min(round.getDecideByMillis(), round.getDeliveryLimitMillis());
        return round.getDeadlineMillis()
                + Math.min(MAX_DELAY_MILLIS, (limitMillis - round.getDeadlineMillis()) / MAX_DELAY_DIVISOR);
    }
}
