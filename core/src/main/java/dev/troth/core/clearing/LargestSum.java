package dev.troth.core.clearing;

import java.util.Arrays;

/**
 * Finds the largest subset sum up to a limit. It starts from the longest prefix that fits, and lists the changes that adding
 * or removing the amounts around its end can make. Two sorted lists share those amounts, so {@code n} of them cost at most
 * about {@code 2^(n/2)} steps, whatever their magnitude. Part of the rules, like {@link PackingSearch}.
 */
public final class LargestSum {
    private static final int MAX_LIST_LENGTH = 1 << 17;

    private long stepCount;

    /** Returns the largest sum of some of the first {@code count} amounts, or an upper bound of it if a list is full. */
    long find(long[] amounts, int count, long limit) {
        int prefixLength = 0;
        long prefixSum = 0;
        while (prefixLength < count && prefixSum + amounts[prefixLength] <= limit) {
            prefixSum += amounts[prefixLength++];
        }
        if (prefixLength == count) {
            return prefixSum;
        }
        long divisor = 0;
        for (int index = 0; index < count && divisor != 1; index++) {
            divisor = computeGcd(amounts[index], divisor);
        }
        long gap = limit - limit % divisor - prefixSum;
        long[] shorter = {0};
        long[] longer = {0};
        long bestChange = 0;
        int low = prefixLength;
        int high = prefixLength;
        while (bestChange < gap && high - low < count) {
            if (shorter.length > MAX_LIST_LENGTH) {
                return prefixSum + gap;
            }
            boolean removes = high == count || (low > 0 && (high - low) % 2 == 1);
            long[] extended = extendList(shorter, removes ? -amounts[--low] : amounts[high++]);
            shorter = extended.length < longer.length ? extended : longer;
            longer = extended.length < longer.length ? longer : extended;
            bestChange = findLargestPair(shorter, longer, gap);
            stepCount += extended.length + shorter.length + longer.length;
        }
        return prefixSum + bestChange;
    }

    /** Returns the number of list elements that all calls have visited. */
    long getStepCount() {
        return stepCount;
    }

    public static long computeGcd(long first, long second) {
        return second == 0 ? first : computeGcd(second, first % second);
    }

    /** Returns {@code sums} and each of them plus {@code change}, ascending and distinct. */
    private static long[] extendList(long[] sums, long change) {
        long[] merged = new long[2 * sums.length];
        int length = 0;
        for (int plainIndex = 0, changedIndex = 0; plainIndex + changedIndex < merged.length; ) {
            long plain = plainIndex < sums.length ? sums[plainIndex] : Long.MAX_VALUE;
            long changed = changedIndex < sums.length ? sums[changedIndex] + change : Long.MAX_VALUE;
            merged[length++] = Math.min(plain, changed);
            plainIndex += plain <= changed ? 1 : 0;
            changedIndex += changed <= plain ? 1 : 0;
        }
        return length == merged.length ? merged : Arrays.copyOf(merged, length);
    }

    private static long findLargestPair(long[] first, long[] second, long limit) {
        long largest = 0;
        for (int firstIndex = 0, secondIndex = second.length - 1; firstIndex < first.length && secondIndex >= 0; ) {
            long sum = first[firstIndex] + second[secondIndex];
            if (sum > limit) {
                secondIndex--;
            } else {
                largest = Math.max(largest, sum);
                firstIndex++;
            }
        }
        return largest;
    }
}
