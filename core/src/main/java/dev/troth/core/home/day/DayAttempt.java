package dev.troth.core.home.day;

import com.google.common.base.Suppliers;
import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.closing.ClosingPledges;
import dev.troth.core.day.DayVerifier;
import dev.troth.core.day.GreedyBaseline;
import dev.troth.core.day.MarketDay;
import dev.troth.proto.RoundTerms;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Supplier;

/** The candidates of one attempt. Thread-safe. Each result is computed once, by the first thread that needs it. */
public final class DayAttempt {
    private final RoundTerms terms;
    private final ClosingPledges pledges;
    private final Supplier<DayVerifier> verifier;
    private final Supplier<Optional<long[]>> baseline;

    /** @param pledges a snapshot from after the deadline */
    DayAttempt(RoundTerms terms, ClosingPledges pledges, Supplier<MarketDay> model, BitSet excluded) {
        this.terms = terms;
        this.pledges = pledges;
        verifier = Suppliers.memoize(() -> {
            BitSet live = PledgeSets.select(pledges.size(), index -> !pledges.isWithdrawn(index));
            return new DayVerifier(model.get(), live, PledgeSets.subtract(live, excluded));
        });
        baseline = Suppliers.memoize(() -> Optional.ofNullable(GreedyBaseline.selectPledges(verifier.get())));
    }

    public DayVerifier getVerifier() {
        return verifier.get();
    }

    public int getPledgeCount() {
        return pledges.size();
    }

    public RoundTerms getTerms() {
        return terms;
    }

    /** Returns the called kW by pledge. The caller must not change them. */
    Optional<long[]> getBaseline() {
        return baseline.get();
    }

    ClosingPledges getPledges() {
        return pledges;
    }
}
