package dev.troth.core.escrow;

import dev.troth.proto.Window;
import org.jspecify.annotations.Nullable;

/**
 * A step function of time for each {@link UsageLevel}, with range addition and range maximum in O(log n) of the number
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
        // The increments at timeMillis, for each level. "Total" is the level LOCKED.
        long reserved;
        long precommitted;
        long total;
        // The sums and the largest prefix sums of the subtree's increments.
        long reservedSum;
        long precommittedSum;
        long totalSum;
        long reservedPeak;
        long precommittedPeak;
        long totalPeak;

        Node(long timeMillis) {
            this.timeMillis = timeMillis;
        }

        long getPriority() {
            return mixBits(timeMillis);
        }

        Node summarize() {
            reservedSum = reserved + (left == null ? 0 : left.reservedSum);
            precommittedSum = precommitted + (left == null ? 0 : left.precommittedSum);
            totalSum = total + (left == null ? 0 : left.totalSum);
            reservedPeak = Math.max(reservedSum, left == null ? NO_PEAK : left.reservedPeak);
            precommittedPeak = Math.max(precommittedSum, left == null ? NO_PEAK : left.precommittedPeak);
            totalPeak = Math.max(totalSum, left == null ? NO_PEAK : left.totalPeak);
            if (right != null) {
                reservedPeak = Math.max(reservedPeak, reservedSum + right.reservedPeak);
                precommittedPeak = Math.max(precommittedPeak, precommittedSum + right.precommittedPeak);
                totalPeak = Math.max(totalPeak, totalSum + right.totalPeak);
                reservedSum += right.reservedSum;
                precommittedSum += right.precommittedSum;
                totalSum += right.totalSum;
            }
            return this;
        }
    }

    private @Nullable Node root;

    /** The SplitMix64 finalizer, which balances a treap without a source of randomness. */
    static long mixBits(long value) {
        long hash = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
        hash = (hash ^ (hash >>> 27)) * 0x94d049bb133111ebL;
        return hash ^ (hash >>> 31);
    }

    /** A {@code precommittedKw} marks locked capacity as precommitted, and so does not change the level LOCKED. */
    void add(Window window, long reservedKw, long precommittedKw, long lockedKw) {
        add(window.getStartMillis(), window.getEndMillis(), reservedKw, precommittedKw, lockedKw);
    }

    void add(long startMillis, long endMillis, long reservedKw, long precommittedKw, long lockedKw) {
        root = addIncrement(root, startMillis, reservedKw, reservedKw + precommittedKw, reservedKw + lockedKw);
        root = addIncrement(root, endMillis, -reservedKw, -reservedKw - precommittedKw, -reservedKw - lockedKw);
    }

    long getValueKw(long timeMillis, UsageLevel level) {
        long value = 0;
        for (Node node = root; node != null; ) {
            if (node.timeMillis <= timeMillis) {
                value += getSumThrough(node, level);
                node = node.right;
            } else {
                node = node.left;
            }
        }
        return value;
    }

    /** Returns the maximum in [{@code startMillis}, {@code endMillis}), which must not be empty. */
    long getPeakKw(long startMillis, long endMillis, UsageLevel level) {
        return Math.max(getValueKw(startMillis, level), getPeakBetween(root, 0, startMillis, endMillis, level));
    }

    /**
     * Returns the largest value at the subtree's steps strictly between the bounds. An extreme bound means that the whole
     * subtree is known to be on its inner side.
     */
    private static long getPeakBetween(
            @Nullable Node node, long base, long afterMillis, long beforeMillis, UsageLevel level) {
        if (node == null) {
            return NO_PEAK;
        }
        if (afterMillis == Long.MIN_VALUE && beforeMillis == Long.MAX_VALUE) {
            return base
                    + switch (level) {
                        case RESERVED -> node.reservedPeak;
                        case PRECOMMITTED -> node.precommittedPeak;
                        case LOCKED -> node.totalPeak;
                    };
        }
        if (node.timeMillis >= beforeMillis) {
            return getPeakBetween(node.left, base, afterMillis, beforeMillis, level);
        }
        long value = base + getSumThrough(node, level);
        if (node.timeMillis <= afterMillis) {
            return getPeakBetween(node.right, value, afterMillis, beforeMillis, level);
        }
        long leftPeak = getPeakBetween(node.left, base, afterMillis, Long.MAX_VALUE, level);
        long rightPeak = getPeakBetween(node.right, value, Long.MIN_VALUE, beforeMillis, level);
        return Math.max(value, Math.max(leftPeak, rightPeak));
    }

    private static long getSumThrough(Node node, UsageLevel level) {
        Node left = node.left;
        return switch (level) {
            case RESERVED -> node.reserved + (left == null ? 0 : left.reservedSum);
            case PRECOMMITTED -> node.precommitted + (left == null ? 0 : left.precommittedSum);
            case LOCKED -> node.total + (left == null ? 0 : left.totalSum);
        };
    }

    private static @Nullable Node addIncrement(
            @Nullable Node subtree, long timeMillis, long reserved, long precommitted, long total) {
        Node node = subtree == null ? new Node(timeMillis) : subtree;
        if (timeMillis == node.timeMillis) {
            node.reserved += reserved;
            node.precommitted += precommitted;
            node.total += total;
            return node.reserved == 0 && node.precommitted == 0 && node.total == 0
                    ? merge(node.left, node.right)
                    : node.summarize();
        }
        if (timeMillis < node.timeMillis) {
            Node child = addIncrement(node.left, timeMillis, reserved, precommitted, total);
            node.left = child;
            if (child != null && child.getPriority() > node.getPriority()) {
                node.left = child.right;
                child.right = node.summarize();
                return child.summarize();
            }
        } else {
            Node child = addIncrement(node.right, timeMillis, reserved, precommitted, total);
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
