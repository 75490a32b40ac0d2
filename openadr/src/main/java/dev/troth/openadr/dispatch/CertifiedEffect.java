package dev.troth.openadr.dispatch;

import java.time.Instant;

/**
 * An effect whose round has finalized.
 *
 * @param start a whole second, like {@code end}, because OpenADR durations have no fraction
 * @param outcomeHeaderHash the hash of the home's block header that certifies the outcome, in hexadecimal; empty if
 *     the receipt is withheld from the adapter's token
 * @param deliveryEnd the time of the round's stand-down, within the window; otherwise {@code end}
 */
public record CertifiedEffect(
        String id,
        String roundId,
        long kw,
        Instant start,
        Instant end,
        Instant decidedAt,
        String outcomeHeaderHash,
        Instant deliveryEnd) {
    public CertifiedEffect(
            String id,
            String roundId,
            long kw,
            Instant start,
            Instant end,
            Instant decidedAt,
            String outcomeHeaderHash) {
        this(id, roundId, kw, start, end, decidedAt, outcomeHeaderHash, end);
    }

    /** Takes 0 if the round has no stand-down. The window stays, so that no event changes its id. */
    CertifiedEffect withStandDown(long atMillis) {
        long endSeconds = atMillis == 0
                ? end.getEpochSecond()
                : Math.max(start.getEpochSecond(), Math.min(atMillis / 1000, end.getEpochSecond()));
        return new CertifiedEffect(
                id, roundId, kw, start, end, decidedAt, outcomeHeaderHash, Instant.ofEpochSecond(endSeconds));
    }

    boolean endsEarly() {
        return deliveryEnd.isBefore(end);
    }

    boolean overlaps(Instant otherStart, Instant otherEnd) {
        return start.isBefore(otherEnd) && otherStart.isBefore(end);
    }
}
