package dev.troth.core.closing;

import dev.troth.core.clearing.PledgeSets;
import java.nio.LongBuffer;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** What a round of rules version 6 would call and retain within given limits. It is solved again only for other inputs. */
final class Plans {
    /** Two solutions are never equal, even for equal inputs. */
    static final class Plan {
        private final @Nullable CappedSelection capped;
        private final long[] neededKw;
        private final long stepCount;

        private Plan(@Nullable CappedSelection capped, long[] neededKw, long stepCount) {
            this.capped = capped;
            this.neededKw = neededKw;
            this.stepCount = stepCount;
        }

        boolean meetsTarget() {
            return capped != null;
        }

        /** Requires {@link #meetsTarget}. */
        CappedSelection getSelection() {
            return Objects.requireNonNull(capped);
        }

        /**
         * Returns, by claim, the pledged kW of the called pledges and of the standby. A divisible pledge counts whole, because it
         * must fit whole: a later round must not commit the rest before this one is decided.
         */
        long[] getNeededKw() {
            return neededKw;
        }

        long getStepCount() {
            return stepCount;
        }
    }

    /** Those of the available, the attainable and the granted kW, and one whose owners are not all fresh. */
    private static final int MAX_CACHED_COUNT = 4;

    private record Input(LongBuffer limitsKw, BitSet carrying, BitSet active, int pledgeCount) {}

    /** In the order of their last use. */
    private final SequencedMap<Input, Plan> plans = new LinkedHashMap<>(2, 0.75f, /* accessOrder= */ true);

    /**
     * The caller charges the plan's steps, also for a cached one: the work of a block must not depend on when a replica
     * last restarted.
     *
     * @param limitsKw by claim, each at most the claim's total. The caller must not change it afterwards
     */
    Plan getPlan(ClosingRound round, long[] limitsKw, BitSet carrying, HomeContext home) {
        BitSet active = round.getClosingState().getSelections().getActive();
        Input input = new Input(
                LongBuffer.wrap(limitsKw),
                PledgeSets.intersect(carrying, active),
                (BitSet) active.clone(),
                round.getPledges().size());
        Plan plan = plans.computeIfAbsent(input, _ -> solvePlan(round, limitsKw, input.carrying(), home));
        if (plans.size() > MAX_CACHED_COUNT) {
            plans.pollFirstEntry();
        }

        return plan;
    }

    private static Plan solvePlan(ClosingRound round, long[] limitsKw, BitSet carrying, HomeContext caller) {
        long[] stepCount = {0};
        HomeContext home = caller.withSearchSteps(steps -> stepCount[0] += steps);
        ClosingState state = round.getClosingState();
        Selector.Result selected = state.getSelections().select(claim -> limitsKw[claim.index], carrying, home);
        if (!selected.meetsTarget()) {
            return new Plan(null, new long[limitsKw.length], stepCount[0]);
        }
        CappedSelection capped =
                GrantOutcomes.applyCap(round, selected, claim -> limitsKw[claim.index], carrying, home);
        BitSet needed = capped.called().getMembers();
        if (limitsKw.length > 0) {
            needed.or(GrantOutcomes.selectStandby(round, capped, carrying));
        }
        return new Plan(capped, state.getClaims().sumPledges(needed::get), stepCount[0]);
    }
}
