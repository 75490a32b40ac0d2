package dev.troth.core.round;

import com.google.protobuf.ByteString;
import dev.troth.core.actor.FastPathPledgeMessage;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.state.Prefetcher;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.hash.RoundHashes;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.RoundRow;
import dev.troth.protocol.Mutation;
import org.jspecify.annotations.Nullable;

/** The hashes of a round's terms and events, which its participants certify. Each is empty if the round's rules lack it. */
final class RoundDigest {
    /** The hash of the log, and then that of the terms. An offer reads both, so they share an array. */
    private final byte @Nullable [] hashes;

    RoundDigest(RoundRow row, Rules rules) {
        hashes = rules.has(Feature.CERTIFIED_TERMS)
                ? (row.getLogHash().isEmpty() ? Hashes.ZERO : row.getLogHash())
                        .concat(RoundHashes.hashTerms(row.getRoundId(), row.getTerms()))
                        .toByteArray()
                : null;
    }

    /** Takes the serialized event at the start of {@code event}. */
    void addEvent(long timeMillis, byte[] event, int eventSize) {
        if (hashes != null) {
            RoundHashes.extendLog(hashes, Mutation.EVENT_TIME_NOT_HASHED.isActive() ? 0 : timeMillis, event, eventSize);
        }
    }

    void prefetchHeader(Prefetcher prefetcher) {
        prefetcher.touchReference(hashes);
    }

    /** Prefetches what accepting an offer reads. */
    void prefetchHashes(Prefetcher prefetcher) {
        if (hashes != null) {
            prefetcher.touch(hashes[hashes.length - 1]);
        }
    }

    boolean hasTermsOf(FastPathPledgeMessage offer) {
        return hashes != null && offer.hasTermsHash(hashes, Hashes.SIZE);
    }

    ByteString getTermsHash() {
        return hashes == null ? ByteString.EMPTY : ByteString.copyFrom(hashes, Hashes.SIZE, Hashes.SIZE);
    }

    ByteString getLogHash() {
        return hashes == null ? ByteString.EMPTY : ByteString.copyFrom(hashes, 0, Hashes.SIZE);
    }

    /** Requires that the decision is the last event. */
    ByteString hashOutcome(OutcomeSummary summary) {
        return hashes == null ? ByteString.EMPTY : RoundHashes.hashOutcome(getTermsHash(), summary, getLogHash());
    }
}
