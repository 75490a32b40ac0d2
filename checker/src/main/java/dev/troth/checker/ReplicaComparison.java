package dev.troth.checker;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import dev.troth.checker.history.ReplicaLog;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ArchivedBlock;
import java.util.ArrayList;
import java.util.List;

/**
 * Compares replicas with an organization's longest log while that is read. A header covers all earlier ones, so a
 * replica's last block alone is enough to compare its whole log.
 */
final class ReplicaComparison {
    private record Cursor(ReplicaLog log, PeekingIterator<ArchivedBlock> blocks) {}

    /** The replicas that have agreed so far. */
    private final List<Cursor> cursors = new ArrayList<>();

    private final Violations violations;

    ReplicaComparison(List<ReplicaLog> logs, Violations violations) {
        this.violations = violations;
        logs.forEach(log -> cursors.add(
                new Cursor(log, Iterators.peekingIterator(log.blocks().iterator()))));
    }

    /** Call it for each {@code height} from 1. */
    void compareBlock(long height, ArchivedBlock block) {
        cursors.removeIf(cursor -> {
            while (cursor.blocks().hasNext() && getNextHeight(cursor) <= height) {
                long replicaHeight = getNextHeight(cursor);
                if (!cursor.blocks()
                        .next()
                        .getCertificate()
                        .getHeader()
                        .equals(block.getCertificate().getHeader())) {
                    violations.add(
                            Check.VERIFIABLE_LOG,
                            "%s/%s diverges at height %d",
                            cursor.log().organizationId(),
                            cursor.log().replicaId(),
                            replicaHeight);
                    return true;
                }
            }
            return false;
        });
    }

    /** Call it when the longest log has ended at {@code height}. */
    void checkEnd(long height) {
        cursors.stream()
                .filter(cursor -> cursor.blocks().hasNext())
                .forEach(cursor -> violations.add(
                        Check.DURABILITY,
                        "%s/%s has certified block %d, but the final log ends at %d",
                        cursor.log().organizationId(),
                        cursor.log().replicaId(),
                        getNextHeight(cursor),
                        height));
    }

    /** Returns 0 for a malformed header, which therefore diverges at once. */
    private static long getNextHeight(Cursor cursor) {
        try {
            return Certificates.parseHeader(cursor.blocks().peek().getCertificate())
                    .getHeight();
        } catch (VerificationException _) {
            return 0;
        }
    }
}
