package dev.troth.core.clearing;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Condition;
import dev.troth.proto.RoundTerms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Resolves the {@code requires_pledge} leaves of a round that may call less than a pledge's {@code kw}. Immutable. */
public final class PledgeReferences {
    private static final RoundTerms CAPPED_ROUND =
            RoundTerms.newBuilder().setCapKw(1).build();

    private final ConditionGraph graph;
    private final int[] indexesByCounter;

    /** @param pledges every accepted pledge in order of acceptance, including withdrawn and replaced ones */
    public PledgeReferences(List<Candidate> pledges) {
        List<Candidate> candidates = new ArrayList<>(pledges);
        graph = new ConditionGraph(CAPPED_ROUND, Rules.VERSION_5, candidates);
        // The graph retains the list, but resolving a leaf reads no pledge's terms.
        candidates.clear();
        indexesByCounter = new int[graph.getCounterCount()];
        Arrays.fill(indexesByCounter, -1);
        for (int index = 0; index < pledges.size(); index++) {
            if (graph.getPledgeCounter(index) != ConditionGraph.NO_COUNTER) {
                indexesByCounter[graph.getPledgeCounter(index)] = index;
            }
        }
    }

    /** Returns the index of the pledge that {@code leaf} names or of its latest replacement, or -1 if there is none. */
    public int findPledgeIndex(Condition leaf) {
        return indexesByCounter[graph.getCounter(leaf)];
    }

    /** Returns the value that {@code leaf}, of any kind, needs. */
    public long getThreshold(Condition leaf) {
        return graph.getThreshold(leaf);
    }
}
