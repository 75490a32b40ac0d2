package dev.troth.openadr.dispatch;

import java.time.Instant;

/**
 * An effect whose round has finalized.
 *
 * @param start a whole second, like {@code end}, because OpenADR durations have no fraction
 * @param outcomeHeaderHash the hash of the home's block header that certifies the outcome, in hexadecimal; empty if
 *     the receipt is withheld from the adapter's token
 */
public record CertifiedEffect(
        String id, String roundId, long kw, Instant start, Instant end, Instant decidedAt, String outcomeHeaderHash) {
    boolean overlaps(Instant otherStart, Instant otherEnd) {
        return start.isBefore(otherEnd) && otherStart.isBefore(end);
    }
}
