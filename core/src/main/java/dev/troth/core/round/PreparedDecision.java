package dev.troth.core.round;

import dev.troth.core.closing.HomeContext;
import dev.troth.core.closing.PrecomputedSelection;
import dev.troth.core.rules.Feature;
import dev.troth.core.state.Prefetcher;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.RoundEvent;
import org.jspecify.annotations.Nullable;

/** A round's {@link PrecomputedSelection} with its messages. The round drops it when a pledge changes, and nothing stores it. */
public final class PreparedDecision {
    /** A larger round would delay the next block, for a result that one more pledge discards. */
    private static final int MAX_WORK_AHEAD = 20_000;

    private final PrecomputedSelection selection;
    private final DecisionMessages messages;
    private final int pledgeCount;

    private PreparedDecision(RoundActor round, PrecomputedSelection selection) {
        this.selection = selection;
        pledgeCount = round.getPledges().size();
        messages = DecisionMessages.create(round, selection.getDecision());
        // Each message memoizes its size, which spares the deciding block a pass.
        var _ = selection.getDecision().getSerializedSize();
    }

    /** Prepares the decision of an open round that has none, and returns the work done, in pledges. */
    public static int prepareAhead(RoundActor round) {
        int work = RoundScheduler.EVALUATION_COST + round.getPledges().estimateSolverWork();
        if (!round.isOpen()
                || round.findDay() != null
                || round.findPreparedDecision() != null
                || !round.getRules().has(Feature.GRANT_CLOSING)
                || work > MAX_WORK_AHEAD) {
            return 1;
        }
        prepareDecision(round);
        return work;
    }

    /** Returns the round's next event if that is the precomputed decision, and otherwise null. */
    static @Nullable RoundEvent findEvent(RoundActor round, HomeContext home) {
        if (!round.isClosingWithGrants()) {
            return null;
        }
        // Ordinary rounds take this path too, so that it is compiled before the first common deadline.
        if (round.findPreparedDecision() == null && PrecomputedSelection.isApplicable(round, home)) {
            prepareDecision(round);
        }
        PreparedDecision prepared = round.findPreparedDecision();
        return prepared == null ? null : prepared.selection.findEvent(round, home);
    }

    /** Returns the messages of the round's {@code decision}, and drops what was prepared. */
    static DecisionMessages takeMessages(RoundActor round, RoundDecided decision) {
        PreparedDecision prepared = round.findPreparedDecision();
        round.setPreparedDecision(null);
        return prepared != null && prepared.hasMessagesOf(decision)
                ? prepared.messages
                : DecisionMessages.create(round, decision);
    }

    int getPledgeCount() {
        return pledgeCount;
    }

    void prefetchDecision(Prefetcher prefetcher) {
        RoundDecided decision = selection.getDecision();
        prefetcher.touch(decision.getSummary().getCommittedKw());
        if (pledgeCount > 0) {
            prefetcher.touch(decision.getDispositions().getNumbers(pledgeCount - 1));
            prefetcher.touch(decision.getDispositions().getDispositionsValue(pledgeCount - 1));
        }
        if (messages instanceof DecisionMessages.InClosure closure) {
            closure.entries().prefetchEntries(prefetcher);
        }
    }

    private boolean hasMessagesOf(RoundDecided decision) {
        RoundDecided expected = selection.getDecision();
        return expected.getDispositions().equals(decision.getDispositions())
                && expected.getConditionInputsList().equals(decision.getConditionInputsList());
    }

    static @Nullable PreparedDecision create(RoundActor round) {
        PrecomputedSelection selection = PrecomputedSelection.compute(round);
        return selection == null ? null : new PreparedDecision(round, selection);
    }

    private static void prepareDecision(RoundActor round) {
        round.setPreparedDecision(create(round));
    }
}
