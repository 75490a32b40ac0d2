package dev.troth.solver;

import dev.troth.core.day.DaySelection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Completes one interval so that no dispatched pledge is below its {@code min_kw}, by best-first branch and bound on
 * {@link IntervalDispatch}. At its node limit it follows the best branches to the end.
 */
final class IntervalBranching {
    /** Used for the result of a run, which is completed once. */
    private static final int MAX_NODE_COUNT = 200;

    /** Excludes an offer, or calls it for at least its {@code min_kw}. */
    record Branch(Offer offer, boolean isCalled) {}

    /** @param cost of the dispatched pledges and the shortfall */
    record Node(
            List<Branch> branches,
            long violationKw,
            double cost,
            @Nullable Offer fractionalOffer) {}

    private static final Comparator<Node> NODE_ORDER =
            Comparator.comparingLong(Node::violationKw).thenComparingDouble(Node::cost);

    private final IntervalDispatch dispatch;
    private final DaySelection selection;

    IntervalBranching(IntervalDispatch dispatch, DaySelection selection) {
        this.dispatch = dispatch;
        this.selection = selection;
    }

    /** Adds the amounts to the selection. They violate a hard limit if the search found none that do not. */
    void completeInterval(int interval) {
        List<Branch> branches = findBestNode(interval, MAX_NODE_COUNT).branches();
        applyBranches(branches);
        dispatch.completeInterval(selection, interval);
        restoreOffers(branches);
    }

    /** Returns the completion with the least violation, and then the least cost. It leaves the selection unchanged. */
    Node findBestNode(int interval, int maxNodeCount) {
        var open = new PriorityQueue<>(NODE_ORDER);
        Node node = evaluateNode(interval, List.of());
        for (int nodeCount = 1; node.fractionalOffer() != null; nodeCount++) {
            if (nodeCount >= maxNodeCount) {
                open.removeIf(other -> other.fractionalOffer() != null);
            }
            for (boolean isCalled : new boolean[] {false, true}) {
                List<Branch> branches = new ArrayList<>(node.branches());
                branches.add(new Branch(node.fractionalOffer(), isCalled));
                open.add(evaluateNode(interval, branches));
            }
            node = open.remove();
        }
        return node;
    }

    private Node evaluateNode(int interval, List<Branch> branches) {
        dispatch.addSteps(4 + 2L * branches.size());
        int savepoint = selection.getChangeCount();
        double cost = applyBranches(branches) + dispatch.evaluateInterval(selection, interval);
        restoreOffers(branches);
        selection.rollBackTo(savepoint);
        return new Node(branches, dispatch.getViolationKw(), cost, dispatch.getFractionalOffer());
    }

    /** Returns the cost of the minimums that it calls. */
    private double applyBranches(List<Branch> branches) {
        double cost = 0;
        for (Branch branch : branches) {
            Offer offer = branch.offer();
            offer.availableKw = branch.isCalled() ? offer.upperKw - offer.minKw : 0;
            if (branch.isCalled()) {
                selection.setKw(offer.index, offer.minKw);
                cost += offer.price * (double) offer.minKw;
            }
        }
        return cost;
    }

    private static void restoreOffers(List<Branch> branches) {
        branches.forEach(branch -> branch.offer().availableKw = branch.offer().upperKw);
    }
}
