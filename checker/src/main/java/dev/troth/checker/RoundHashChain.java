package dev.troth.checker;

import static dev.troth.checker.Check.CERTIFIED_TERMS;

import com.google.protobuf.ByteString;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.hash.RoundHashes;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundTerms;

/** Recomputes the hashes by which the home and the participants certify a version 2 round. */
final class RoundHashChain {
    final ByteString termsHash;

    /** The chain hash after the decision. */
    ByteString decisionHash = ByteString.EMPTY;

    private final String roundId;
    private final Violations violations;
    private final byte[] logHash = new byte[Hashes.SIZE];
    private ByteString outcomeHash = ByteString.EMPTY;

    RoundHashChain(String roundId, RoundTerms terms, Violations violations) {
        this.roundId = roundId;
        this.violations = violations;
        this.termsHash = RoundHashes.hashTerms(roundId, terms);
    }

    void apply(RoundEvent event, long timeMillis) {
        boolean statesHash =
                event.hasDecided() || event.hasSettled() || event.hasNoticeSent() || event.hasWarningSent();
        if (!event.getPreviousHash().equals(statesHash ? ByteString.copyFrom(logHash) : ByteString.EMPTY)) {
            violations.add(CERTIFIED_TERMS, "%s of round %s has a wrong previous_hash", event.getKindCase(), roundId);
        }
        if (event.hasApplied() && !event.getApplied().getOutcomeHash().equals(outcomeHash)) {
            violations.add(CERTIFIED_TERMS, "round %s took an Applied with another outcome_hash", roundId);
        }
        byte[] bytes = event.toByteArray();
        RoundHashes.extendLog(logHash, timeMillis, bytes, bytes.length);
        if (event.hasDecided()) {
            decisionHash = ByteString.copyFrom(logHash);
            outcomeHash = RoundHashes.hashOutcome(termsHash, event.getDecided().getSummary(), decisionHash);
        }
    }
}
