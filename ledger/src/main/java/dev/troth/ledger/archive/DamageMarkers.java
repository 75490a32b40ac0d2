package dev.troth.ledger.archive;

import dev.troth.ledger.disk.Disk;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** One empty file for each segment whose repair is unfinished, so that known damage survives a restart. Not thread-safe. */
final class DamageMarkers {
    private final Disk disk;
    private final Set<Segment> markedSegments = new LinkedHashSet<>();

    DamageMarkers(Disk disk, int blocksPerSegment) {
        this.disk = disk;
        for (String name : disk.listFiles()) {
            Segment segment = Segment.fromMarkerName(name, blocksPerSegment);
            if (segment != null) {
                markedSegments.add(segment);
            }
        }
    }

    List<Segment> listSegments() {
        return List.copyOf(markedSegments);
    }

    /** Durably marks {@code segments} and no others. */
    void storeSegments(Set<Segment> segments) {
        if (segments.equals(markedSegments)) {
            return;
        }
        for (Segment segment : segments) {
            if (markedSegments.add(segment)) {
                disk.open(segment.getMarkerName()).close();
            }
        }
        for (Segment segment : listSegments()) {
            if (!segments.contains(segment)) {
                disk.delete(segment.getMarkerName());
                markedSegments.remove(segment);
            }
        }
        disk.syncDirectory();
    }
}
