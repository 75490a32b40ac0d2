package dev.troth.checker;

import com.google.protobuf.ByteString;
import dev.troth.ledger.hash.RoundHashes;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.RoundTerms;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one organization's log shows of a round in whose audience it is. */
final class Participation {
    final String roundId;
    final RoundTerms terms;
    final RulesVersion version;

    /** Empty in version 1. */
    final ByteString termsHash;

    /** The organization's committed pledges. */
    final List<LocalPledge> committed = new ArrayList<>(0);

    /** The {@code remaining_kw} of each Notice, in order. */
    final List<Long> remainingAmountsKw = new ArrayList<>(0);

    /** The home has shown that the deadline has passed. */
    boolean closed;

    @Nullable
    OutcomeSummary outcome;

    Participation(String roundId, RoundTerms terms, RulesVersion version) {
        this.roundId = roundId;
        this.terms = terms;
        this.version = version;
        this.termsHash = version.includesVersion2() ? RoundHashes.hashTerms(roundId, terms) : ByteString.EMPTY;
    }

    boolean missesTarget() {
        return !remainingAmountsKw.isEmpty() && remainingAmountsKw.getLast() < terms.getTargetKw();
    }
}
