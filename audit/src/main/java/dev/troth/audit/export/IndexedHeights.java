package dev.troth.audit.export;

import dev.troth.audit.participant.BlockMessages;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.stream.Slices;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Certificate;
import dev.troth.proto.Event;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What an index knows about one round, in the blocks up to {@code indexedHeight}. Both lists ascend.
 *
 * @param roundHeights the blocks whose {@link #listKeys} has the round's id
 * @param epochEndHeights those that have {@link #EPOCH_END_KEY}
 */
public record IndexedHeights(long indexedHeight, List<Long> roundHeights, List<Long> epochEndHeights) {
    public static final IndexedHeights NONE = new IndexedHeights(0, List.of(), List.of());

    /** No round has this id. */
    public static final String EPOCH_END_KEY = "/epoch-end";

    /** Returns the keys under which an index must list {@code block}. */
    public static Set<String> listKeys(ArchivedBlock block) {
        Set<String> keys = new HashSet<>();
        BlockEvents.fromArchive(block).list().stream()
                .filter(Event::hasRound)
                .forEach(event -> keys.add(event.getActorId()));
        BlockMessages.listEntries(block, _ -> true).forEach(entry -> keys.add(entry.roundId()));
        if (isEpochEnd(block.getCertificate())
                || Slices.listAccepted(block).stream()
                        .anyMatch(slice -> slice.getKeyHistoryCount() > 0 || isEpochEnd(slice.getCertificate()))) {
            keys.add(EPOCH_END_KEY);
        }
        return keys;
    }

    private static boolean isEpochEnd(Certificate certificate) {
        return Certificates.getTrustedHeader(certificate).hasNextKeySet();
    }
}
