package dev.troth.node.api.feed;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Keeps the smallest {@code limit} sequence numbers that it is offered, to merge the indexes of several resources. */
final class SequenceSelection {
    private final int limit;
    private final NavigableSet<Long> sequences = new TreeSet<>();

    SequenceSelection(int limit) {
        this.limit = limit;
    }

    /** Returns false if neither {@code sequence} nor any greater one can be selected. */
    boolean offer(long sequence) {
        if (sequences.size() == limit && sequence > sequences.last()) {
            return false;
        }
        sequences.add(sequence);
        if (sequences.size() > limit) {
            sequences.removeLast();
        }
        return true;
    }

    List<Long> getSequences() {
        return List.copyOf(sequences);
    }
}
