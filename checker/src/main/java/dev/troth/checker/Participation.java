package dev.troth.checker;

import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.RoundTerms;
import org.jspecify.annotations.Nullable;

/** What one organization's log shows of a round in whose audience it is. */
final class Participation {
    final String roundId;
    final RoundTerms terms;

    @Nullable
    OutcomeSummary outcome;

    Participation(String roundId, RoundTerms terms) {
        this.roundId = roundId;
        this.terms = terms;
    }
}
