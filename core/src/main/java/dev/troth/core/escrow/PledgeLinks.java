package dev.troth.core.escrow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists of live pledges, each in the order in which they were recorded, as integers in one array. A pledge is in at most
 * one list: that of its {@link Reservation} or its {@link SharedClaim}. A list is identified by its first node, whose
 * predecessor is the last. A node names its round by a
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

    private int[] nodes = new int[INITIAL_NODE_COUNT * FIELD_COUNT];

    private int nodeCount = 1;
    /** A stack. Chaining the free nodes themselves would make each allocation wait for a cache miss. */
    private int[] freeNodes = new int[INITIAL_NODE_COUNT];

    private int freeNodeCount;

    /** Returns the list's new first node. Requires that {@code pledge} is in no other list. A member keeps its position. */
    int setMembership(int firstNode, OwnPledge pledge, boolean isMember) {
        int node = pledge.page.getLink(pledge.slot);
        if (isMember && node == NONE) {
            return appendPledge(firstNode, pledge);
        }
        if (!isMember && node != NONE) {
            pledge.page.setLink(pledge.slot, NONE);
            return removeNode(firstNode, node);
        }
        return firstNode;
    }

    Stream<OwnPledge> streamPledges(int firstNode) {
        return IntStream.iterate(firstNode, node -> node != NONE, this::getNext).mapToObj(this::getPledge);
    }

    /** Returns what each pledge holds. Requires that there are {@code pledgeCount}. */
    long[] listHeldKw(int firstNode, int pledgeCount) {
        long[] heldKw = new long[pledgeCount];
        for (int index = 0, node = firstNode; index < pledgeCount; index++, node = getNext(node)) {
            heldKw[index] = getPledge(node).getHeldKw();
        }
        return heldKw;
    }

    private int appendPledge(int firstNode, OwnPledge pledge) {
        int node = allocateNode();
        pledge.page.setLink(pledge.slot, node);
        set(node, ROUND_SLOT, retainRound(pledge.getRound()));
        set(node, PLEDGE_INDEX, pledge.getIndex());
        set(node, NEXT, NONE);
        if (firstNode == NONE) {
            set(node, PREVIOUS, node);
            return node;
        }
        set(node, PREVIOUS, getPrevious(firstNode));
        set(getPrevious(firstNode), NEXT, node);
        set(firstNode, PREVIOUS, node);
        return firstNode;
    }

    private int removeNode(int firstNode, int node) {
        RoundPledges round = getRound(node);
        int nextNode = getNext(node);
        if (node != firstNode) {
            set(getPrevious(node), NEXT, nextNode);
        }
        set(nextNode == NONE ? firstNode : nextNode, PREVIOUS, getPrevious(node));
        freeNodes[freeNodeCount++] = node;
        if (--round.linkCount == 0) {
            rounds.set(round.linkSlot, null);
            freeRoundSlots.push(round.linkSlot);
        }
        return node == firstNode ? nextNode : firstNode;
    }

    private int getPrevious(int node) {
        return get(node, PREVIOUS);
    }

    private int getNext(int node) {
        return get(node, NEXT);
    }

    private OwnPledge getPledge(int node) {
        return getRound(node).getPledge(get(node, PLEDGE_INDEX));
    }

    private RoundPledges getRound(int node) {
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
