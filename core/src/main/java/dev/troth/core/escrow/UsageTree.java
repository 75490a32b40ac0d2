package dev.troth.core.escrow;

import dev.troth.proto.Window;
import org.jspecify.annotations.Nullable;

/**
 * Two step functions of time, reserved and locked kW, with range addition and range maximum in O(log n) of the number
 * of steps. It is a treap of the functions' increments in which each node summarizes its subtree's prefix sums. Results
 * do not depend on the order of the additions.
 */
final class UsageTree {
    private static final long NO_PEAK = Long.MIN_VALUE / 2;

    private static final class Node {
        final long timeMillis;

        @Nullable
        Node left;

        @Nullable
        Node right;
        // The increments at timeMillis. "Total" is reserved plus locked.
        long reserved;
        long total;
        // The sums and the largest prefix sums of the subtree's increments.
        long reservedSum;
        long totalSum;
        long reservedPeak;
        long totalPeak;

        Node(long timeMillis) {
            this.timeMillis = timeMillis;
        }

        /** The SplitMix64 finalizer, which balances the tree without a source of randomness. */
        long getPriority() {
            long hash = (timeMillis ^ (timeMillis >>> 30)) * 0xbf58476d1ce4e5b9L;
            hash = (hash ^ (hash >>> 27)) * 0x94d049bb133111ebL;
            return hash ^ (hash >>> 31);
        }

        Node summarize() {
            reservedSum = reserved + (left == null ? 0 : left.reservedSum);
            totalSum = total + (left == null ? 0 : left.totalSum);
            reservedPeak = Math.max(reservedSum, left == null ? NO_PEAK : left.reservedPeak);
            totalPeak = Math.max(totalSum, left == null ? NO_PEAK : left.totalPeak);
            if (right != null) {
                reservedPeak = Math.max(reservedPeak, reservedSum + right.reservedPeak);
                totalPeak = Math.max(totalPeak, totalSum + right.totalPeak);
                reservedSum += right.reservedSum;
                totalSum += right.totalSum;
            }
            return this;
        }
    }

    private @Nullable Node root;

    void add(Window window, long reservedKw, long lockedKw) {
        root = addIncrement(root, window.getStartMillis(), reservedKw, reservedKw + lockedKw);
        root = addIncrement(root, window.getEndMillis(), -reservedKw, -reservedKw - lockedKw);
    }

    /** Returns the maximum in [{@code startMillis}, {@code endMillis}), which must not be empty. */
    long getPeakKw(long startMillis, long endMillis, boolean withLocks) {
        long valueAtStart = 0;
        for (Node node = root; node != null; ) {
            if (node.timeMillis <= startMillis) {
                valueAtStart += getSumThrough(node, withLocks);
                node = node.right;
            } else {
                node = node.left;
            }
        }
        return Math.max(valueAtStart, getPeakBetween(root, 0, startMillis, endMillis, withLocks));
    }

    /**
     * Returns the largest value at the subtree's steps strictly between the bounds. An extreme bound means that the whole
     * subtree is known to be on its inner side.
     */
    private static long getPeakBetween(
            @Nullable Node node, long base, long afterMillis, long beforeMillis, boolean withLocks) {
        if (node == null) {
            return NO_PEAK;
        }
        if (afterMillis == Long.MIN_VALUE && beforeMillis == Long.MAX_VALUE) {
            return base + (withLocks ? node.totalPeak : node.reservedPeak);
        }
        if (node.timeMillis >= beforeMillis) {
            return getPeakBetween(node.left, base, afterMillis, beforeMillis, withLocks);
        }
        long value = base + getSumThrough(node, withLocks);
        if (node.timeMillis <= afterMillis) {
            return getPeakBetween(node.right, value, afterMillis, beforeMillis, withLocks);
        }
        long leftPeak = getPeakBetween(node.left, base, afterMillis, Long.MAX_VALUE, withLocks);
        long rightPeak = getPeakBetween(node.right, value, Long.MIN_VALUE, beforeMillis, withLocks);
        return Math.max(value, Math.max(leftPeak, rightPeak));
    }

    private static long getSumThrough(Node node, boolean withLocks) {
        long leftSum = node.left == null ? 0 : withLocks ? node.left.totalSum : node.left.reservedSum;
        return leftSum + (withLocks ? node.total : node.reserved);
    }

    private static @Nullable Node addIncrement(@Nullable Node subtree, long timeMillis, long reserved, long total) {
        Node node = subtree == null ? new Node(timeMillis) : subtree;
        if (timeMillis == node.timeMillis) {
            node.reserved += reserved;
            node.total += total;
            return node.reserved == 0 && node.total == 0 ? merge(node.left, node.right) : node.summarize();
        }
        if (timeMillis < node.timeMillis) {
            Node child = addIncrement(node.left, timeMillis, reserved, total);
            node.left = child;
            if (child != null && child.getPriority() > node.getPriority()) {
                node.left = child.right;
                child.right = node.summarize();
                return child.summarize();
            }
        } else {
            Node child = addIncrement(node.right, timeMillis, reserved, total);
            node.right = child;
            if (child != null && child.getPriority() > node.getPriority()) {
                node.right = child.left;
                child.left = node.summarize();
                return child.summarize();
            }
        }
        return node.summarize();
    }

    private static @Nullable Node merge(@Nullable Node earlier, @Nullable Node later) {
        if (earlier == null || later == null) {
            return earlier == null ? later : earlier;
        }
        if (earlier.getPriority() > later.getPriority()) {
            earlier.right = merge(earlier.right, later);
            return earlier.summarize();
        }
        later.left = merge(earlier, later.left);
        return later.summarize();
    }
}
