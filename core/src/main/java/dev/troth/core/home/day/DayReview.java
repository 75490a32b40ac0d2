package dev.troth.core.home.day;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import dev.troth.core.day.DayVerifier;
import dev.troth.core.day.Verdict;
import dev.troth.proto.DayProposal;
import dev.troth.proto.DayResult;
import dev.troth.proto.RoundDecided;
import dev.troth.protocol.Mutation;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What follows from an attempt's baseline and its proposal, if it has one. Thread-safe. The result is a function of the
 * round's events, so no output depends on which thread computes it, or when.
 */
public final class DayReview {
    sealed interface Result {}

    /**
     * @param decision lacks its time, and the declines since the attempt began
     * @param selected the pledges that are called or on standby
     * @param owners their owners' indexes in the audience
     */
    record Selected(RoundDecided decision, BitSet selected, BitSet owners) implements Result {}

    /** @param shortfallKw at least 1 if no valid selection exists, and 0 if none was found */
    record Unmet(long shortfallKw) implements Result {}

    record Rejected(String reason) implements Result {}

    /** There is no proposal, and the baseline is not valid. */
    record Inconclusive() implements Result {}

    private final DayAttempt attempt;
    private final @Nullable DayProposal proposal;
    private final Supplier<Result> result = Suppliers.memoize(this::reviewProposal);

    DayReview(DayAttempt attempt, @Nullable DayProposal proposal) {
        this.attempt = attempt;
        this.proposal = proposal;
    }

    public DayAttempt getAttempt() {
        return attempt;
    }

    public boolean hasProposal() {
        return proposal != null;
    }

    /** Spares the fold the work. */
    public void computeResult() {
        var _ = result.get();
    }

    Result getResult() {
        return result.get();
    }

    private Result reviewProposal() {
        DayVerifier verifier = attempt.getVerifier();
        if (proposal == null || isEmpty(proposal)) {
            if (proposal != null && !proposal.getCandidatesHash().equals(verifier.hashCandidates())) {
                return new Rejected("candidates_hash is that of other candidates");
            }
            return attempt.getBaseline()
                    .<Result>map(calledKw -> DayDecisions.buildDecision(
                            attempt,
                            calledKw,
                            verifier.describeSelection(calledKw)
                                    .setSearchLimited(true)
                                    .build(),
                            null))
                    .orElseGet(() ->
                            proposal == null ? new Inconclusive() : new Unmet(DayDecisions.proveShortfallKw(verifier)));
        }
        return switch (verifier.verifyProposal(proposal)) {
            case Verdict.Rejected(String reason) -> new Rejected(reason);
            case Verdict.Infeasible _ -> new Unmet(Math.max(1, DayDecisions.proveShortfallKw(verifier)));
            case Verdict.Valid(DayResult proposed) -> selectCheaper(proposal, proposed);
        };
    }

    /** The proposal's prices bound the baseline's gap too. */
    private Selected selectCheaper(DayProposal valid, DayResult proposed) {
        DayVerifier verifier = attempt.getVerifier();
        long[] baselineKw = attempt.getBaseline().orElse(null);
        if (baselineKw == null
                || verifier.computeCost(baselineKw).compareTo(new BigInteger(proposed.getCost())) > 0
                || Mutation.DAY_IGNORES_BASELINE.isActive()) {
            return DayDecisions.buildDecision(
                    attempt, Longs.toArray(valid.getCalledKwList()), proposed, valid.getPrices());
        }
        var verdict = (Verdict.Valid) verifier.verifyProposal(valid.toBuilder()
                .clearCalledKw()
                .addAllCalledKw(Longs.asList(baselineKw))
                .build());
        return DayDecisions.buildDecision(attempt, baselineKw, verdict.result(), valid.getPrices());
    }

    private static boolean isEmpty(DayProposal proposal) {
        return !proposal.hasPrices() && proposal.getCalledKwCount() == 0;
    }
}
