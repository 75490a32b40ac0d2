package dev.troth.ledger.hash;

import com.google.protobuf.ByteString;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.RoundTerms;

/** The hashes by which both sides certify a round. They cover values, so that no verifier must encode a message. */
public final class RoundHashes {
    private static final int SALT_SIZE = 16;

    private RoundHashes() {}

    /** Takes the terms as they were announced, with their defaults filled in. */
    public static ByteString hashTerms(String roundId, RoundTerms terms) {
        Hasher hasher = Hasher.getThreadInstance()
                .begin(HashDomain.ROUND_TERMS)
                .putWithLength(ByteString.copyFromUtf8(roundId))
                .putLong(terms.getTargetKw())
                .putLong(terms.getDeadlineMillis())
                .putLong(terms.getWindow().getStartMillis())
                .putLong(terms.getWindow().getEndMillis())
                .putWithLength(terms.getProductBytes())
                .putLong(terms.getGraceMillis())
                .putLong(terms.getDecideByMillis())
                .putInt(!terms.hasConfirmFirmPledges() || terms.getConfirmFirmPledges() ? 1 : 0)
                .putLong(terms.getCapKw());
        for (int index = 0; index < terms.getAudienceCount(); index++) {
            hasher.putWithLength(terms.getAudienceBytes(index));
        }
        return hasher.finish();
    }

    /** Takes the chain hash of the events up to and including the decision. */
    public static ByteString hashOutcome(ByteString termsHash, OutcomeSummary summary, ByteString logHash) {
        return Hasher.getThreadInstance()
                .begin(HashDomain.ROUND_OUTCOME)
                .put(termsHash)
                .putInt(summary.getStatusValue())
                .putLong(summary.getCommittedKw())
                .putInt(summary.getAbortReasonValue())
                .putLong(summary.getShortfallKw())
                .putLong(summary.getDecidedAtMillis())
                .put(logHash)
                .finish();
    }

    /** Extends {@code logHash}, in place, by the serialized {@code RoundEvent} at the start of {@code event}. */
    public static void extendLog(byte[] logHash, long timeMillis, byte[] event, int eventSize) {
        Hasher.getThreadInstance()
                .begin(HashDomain.ROUND_LOG)
                .put(logHash, 0, Hashes.SIZE)
                .putLong(timeMillis)
                .put(event, 0, eventSize)
                .finish(logHash, 0);
    }

    public static ByteString deriveSalt(ByteString blockSaltSeed, String roundId) {
        return Hasher.getThreadInstance()
                .begin(HashDomain.ROUND_SALT)
                .putWithLength(blockSaltSeed)
                .put(ByteString.copyFromUtf8(roundId))
                .finish()
                .substring(0, SALT_SIZE);
    }
}
