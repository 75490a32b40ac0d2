package dev.troth.ledger.archive;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The heights that are known to be damaged, and the suspect ones: those that share a segment with damage and have not been
 * verified since it was found. Thread-safe, and performs no I/O.
 */
final class DamagedHeights {
    private final int blocksPerSegment;

    // Each range includes its lower endpoint and excludes its upper one.
    private final RangeSet<Long> damaged = TreeRangeSet.create();
    private final RangeSet<Long> suspect = TreeRangeSet.create();

    DamagedHeights(int blocksPerSegment) {
        this.blocksPerSegment = blocksPerSegment;
    }

    /** Returns false if {@code height} was already known to be damaged. */
    synchronized boolean addDamaged(long height, long archiveHeight) {
        boolean isNew = !damaged.contains(height);
        if (isNew && !suspect.contains(height)) {
            addSuspect(Segment.fromHeight(height, blocksPerSegment), archiveHeight);
        }
        addMissing(height, height);
        return isNew;
    }

    synchronized void addMissing(long firstHeight, long lastHeight) {
        damaged.add(Range.closedOpen(firstHeight, lastHeight + 1));
        suspect.remove(Range.closedOpen(firstHeight, lastHeight + 1));
    }

    synchronized void addSuspect(Segment segment, long archiveHeight) {
        if (segment.firstHeight() <= archiveHeight) {
            suspect.add(Range.closedOpen(segment.firstHeight(), Math.min(segment.getLastHeight(), archiveHeight) + 1));
        }
    }

    void markIntact(long height) {
        markIntact(height, height);
    }

    synchronized void markIntact(long firstHeight, long lastHeight) {
        damaged.remove(Range.closedOpen(firstHeight, lastHeight + 1));
        suspect.remove(Range.closedOpen(firstHeight, lastHeight + 1));
    }

    synchronized boolean isDamaged(long height) {
        return damaged.contains(height);
    }

    synchronized long getDamagedCount() {
        return damaged.asRanges().stream()
                .mapToLong(range -> range.upperEndpoint() - range.lowerEndpoint())
                .sum();
    }

    /** Returns the first run of damaged heights from {@code minHeight}, or null. */
    synchronized @Nullable HeightRange findDamagedRange(long minHeight) {
        return findFirstRange(damaged.subRangeSet(Range.atLeast(minHeight)));
    }

    synchronized @Nullable HeightRange findSuspectRange() {
        return findFirstRange(suspect);
    }

    /** Returns the first damaged height, or else the first suspect one, or null. */
    synchronized @Nullable Long findFirstHeight() {
        HeightRange range = findFirstRange(damaged.isEmpty() ? suspect : damaged);
        return range == null ? null : range.firstHeight();
    }

    /** Returns the least damaged or suspect height, or {@link Long#MAX_VALUE}. */
    synchronized long getMinHeight() {
        return Stream.of(damaged, suspect)
                .filter(heights -> !heights.isEmpty())
                .mapToLong(heights -> heights.span().lowerEndpoint())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    synchronized boolean hasDamage(Segment segment) {
        return damaged.intersects(Range.closedOpen(segment.firstHeight(), segment.getLastHeight() + 1));
    }

    /** Returns the segments in which a run of damaged heights starts or ends, and those that have a suspect height. */
    synchronized Set<Segment> listBoundarySegments() {
        Set<Segment> segments = new LinkedHashSet<>();
        for (Range<Long> range : damaged.asRanges()) {
            segments.add(Segment.fromHeight(range.lowerEndpoint(), blocksPerSegment));
            segments.add(Segment.fromHeight(range.upperEndpoint() - 1, blocksPerSegment));
        }
        for (Range<Long> range : suspect.asRanges()) {
            for (long height = range.lowerEndpoint(); height < range.upperEndpoint(); ) {
                Segment segment = Segment.fromHeight(height, blocksPerSegment);
                segments.add(segment);
                height = segment.getLastHeight() + 1;
            }
        }
        return segments;
    }

    private static @Nullable HeightRange findFirstRange(RangeSet<Long> heights) {
        if (heights.isEmpty()) {
            return null;
        }
        Range<Long> range = heights.asRanges().iterator().next();
        return new HeightRange(range.lowerEndpoint(), range.upperEndpoint() - 1);
    }
}
