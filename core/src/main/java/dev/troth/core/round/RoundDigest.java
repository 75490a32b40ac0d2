package dev.troth.core.round;

import com.google.protobuf.ByteString;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.state.Prefetcher;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.hash.RoundHashes;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.RoundRow;
import org.jspecify.annotations.Nullable;

/** The hashes of a round's terms and events, which its participants certify. Each is empty if the round's rules lack it. */
final class RoundDigest {
    private final ByteString termsHash;
    private final byte @Nullable [] logHash;

    RoundDigest(RoundRow row, Rules rules) {
        if (rules.has(Feature.CERTIFIED_TERMS)) {
            termsHash = RoundHashes.hashTerms(row.getRoundId(), row.getTerms());
            logHash = (row.getLogHash().isEmpty() ? Hashes.ZERO : row.getLogHash()).toByteArray();
        } else {
            termsHash = ByteString.EMPTY;
            logHash = null;
        }
    }

    /** Takes the serialized event at the start of {@code event}. */
    void addEvent(long timeMillis, byte[] event, int eventSize) {
        if (logHash != null) {
            RoundHashes.extendLog(logHash, timeMillis, event, eventSize);
        }
    }

    /** Prefetches what accepting an offer reads. */
    void prefetchHashes(Prefetcher prefetcher) {
        if (logHash != null) {
            prefetcher.touch(logHash[0] + termsHash.byteAt(0));
        }
    }

    ByteString getTermsHash() {
        return termsHash;
    }

    ByteString getLogHash() {
        return logHash == null ? ByteString.EMPTY : ByteString.copyFrom(logHash);
    }

    /** Requires that the decision is the last event. */
    ByteString hashOutcome(OutcomeSummary summary) {
        return logHash == null ? ByteString.EMPTY : RoundHashes.hashOutcome(termsHash, summary, getLogHash());
    }
}
