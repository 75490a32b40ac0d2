package dev.troth.core.escrow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of every {@link PledgeList} of one organization, as integers in one array. A node names its round by a
 * slot in a table, so linking a pledge writes no reference that the garbage collector would have to track.
 */
final class PledgeLinks {
    /** No node has this number. */
    static final int NONE = 0;

    private static final int ROUND_SLOT = 0;
    private static final int PLEDGE_INDEX = 1;
    private static final int PREVIOUS = 2;
    private static final int NEXT = 3;
    private static final int FIELD_COUNT = 4;
    private static final int INITIAL_NODE_COUNT = 64;

    private final List<@Nullable RoundPledges> rounds = new ArrayList<>();
    private final Deque<Integer> freeRoundSlots = new ArrayDeque<>();

    /** The fields of {@link #NONE} absorb the writes to a missing neighbor. */
    private int[] nodes = new int[INITIAL_NODE_COUNT * FIELD_COUNT];

    private int nodeCount = 1;
    /** A stack. Chaining the free nodes themselves would make each allocation wait for a cache miss. */
    private int[] freeNodes = new int[INITIAL_NODE_COUNT];

    private int freeNodeCount;

    /** Returns a new node for {@code pledge} that follows {@code lastNode}, which ends a list or is {@link #NONE}. */
    int append(int lastNode, OwnPledge pledge) {
        int node = allocateNode();
        set(node, ROUND_SLOT, retainRound(pledge.getRound()));
        set(node, PLEDGE_INDEX, pledge.getIndex());
        set(node, PREVIOUS, lastNode);
        set(node, NEXT, NONE);
        set(lastNode, NEXT, node);
        return node;
    }

    /** Joins the neighbors of {@code node}, and frees it. */
    void remove(int node) {
        RoundPledges round = getRound(node);
        set(getPrevious(node), NEXT, getNext(node));
        set(getNext(node), PREVIOUS, getPrevious(node));
        freeNodes[freeNodeCount++] = node;
        if (--round.linkCount == 0) {
            rounds.set(round.linkSlot, null);
            freeRoundSlots.push(round.linkSlot);
        }
    }

    int getPrevious(int node) {
        return get(node, PREVIOUS);
    }

    int getNext(int node) {
        return get(node, NEXT);
    }

    OwnPledge getPledge(int node) {
        return getRound(node).getPledge(get(node, PLEDGE_INDEX));
    }

    RoundPledges getRound(int node) {
        return Objects.requireNonNull(rounds.get(get(node, ROUND_SLOT)));
    }

    private int allocateNode() {
        if (freeNodeCount > 0) {
            return freeNodes[--freeNodeCount];
        }
        if (nodeCount * FIELD_COUNT == nodes.length) {
            nodes = Arrays.copyOf(nodes, 2 * nodes.length);
            freeNodes = new int[2 * nodeCount];
        }
        return nodeCount++;
    }

    private int retainRound(RoundPledges round) {
        if (round.linkCount++ == 0) {
            if (freeRoundSlots.isEmpty()) {
                round.linkSlot = rounds.size();
                rounds.add(round);
            } else {
                round.linkSlot = freeRoundSlots.pop();
                rounds.set(round.linkSlot, round);
            }
        }
        return round.linkSlot;
    }

    private int get(int node, int field) {
        return nodes[node * FIELD_COUNT + field];
    }

    private void set(int node, int field, int value) {
        nodes[node * FIELD_COUNT + field] = value;
    }
}
