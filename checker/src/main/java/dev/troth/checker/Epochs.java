package dev.troth.checker;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** Divides block time into consecutive epochs, and assigns each round to the one after which no log mentions it. */
final class Epochs {
    /** Inclusive and ascending. The last epoch has no end. */
    private final long[] endTimesMillis;

    private final List<List<String>> roundIdsByEpoch = new ArrayList<>();
    private final Map<String, Integer> epochsByRoundId = new HashMap<>();

    Epochs(long[] endTimesMillis, Collection<String> roundIds, ToLongFunction<String> lastMentionMillis) {
        this.endTimesMillis = endTimesMillis.clone();
        while (roundIdsByEpoch.size() <= endTimesMillis.length) {
            roundIdsByEpoch.add(new ArrayList<>());
        }
        for (String roundId : roundIds) {
            int position = Arrays.binarySearch(endTimesMillis, lastMentionMillis.applyAsLong(roundId));
            int epoch = position >= 0 ? position : -position - 1;
            roundIdsByEpoch.get(epoch).add(roundId);
            epochsByRoundId.put(roundId, epoch);
        }
    }

    int getCount() {
        return roundIdsByEpoch.size();
    }

    /** Returns the height of the last block of {@code log} in {@code epoch} or before it. */
    int getEndHeight(int epoch, LogSummary log) {
        return epoch >= endTimesMillis.length || endTimesMillis[epoch] >= log.getEndMillis()
                ? log.getHeight()
                : log.countBlocksBefore(endTimesMillis[epoch] + 1);
    }

    List<String> listRoundIds(int epoch) {
        return roundIdsByEpoch.get(epoch);
    }

    /** A round that no event mentions belongs to the first epoch. */
    int getEpoch(String roundId) {
        return epochsByRoundId.getOrDefault(roundId, 0);
    }
}
