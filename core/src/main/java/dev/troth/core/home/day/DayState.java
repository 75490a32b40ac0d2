package dev.troth.core.home.day;

import com.google.common.base.Suppliers;
import dev.troth.core.clearing.Conditions;
import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.closing.ClosingPledges;
import dev.troth.core.closing.ClosingRound;
import dev.troth.core.day.IntervalTotals;
import dev.troth.core.day.MarketDay;
import dev.troth.core.validation.Limits;
import dev.troth.proto.ApiError;
import dev.troth.proto.Condition;
import dev.troth.proto.DayAttemptStarted;
import dev.troth.proto.DayRow;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.ApiErrors;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a round with intervals or zone limits has beyond an ordinary round's state. */
public final class DayState {
    private final ClosingRound round;
    private final Supplier<ClosingPledges> snapshots;
    private long nodeCount;
    /** Its {@code node_count} is not maintained. */
    private DayRow row;

    // These derive from the pledges and the row, and compute their results on first use, on any thread.
    private @Nullable Supplier<MarketDay> model;
    private @Nullable DayAttempt attempt;
    private @Nullable DayReview review;

    /** @param snapshots returns a copy of the round's pledges that another thread may read */
    public DayState(ClosingRound round, DayRow row, Supplier<ClosingPledges> snapshots) {
        this.round = round;
        this.row = row;
        this.snapshots = snapshots;
        nodeCount = row.getNodeCount();
    }

    /** Returns why the round is too large for a further pledge with {@code terms}, or null. */
    public @Nullable ApiError checkSize(PledgeTerms terms) {
        int intervalCount = Math.max(1, round.getTerms().getIntervals().getTargetKwCount());
        return nodeCount + countNodes(terms) <= Limits.MAX_DAY_WORK / intervalCount
                ? null
                : ApiErrors.create(
                        ErrorCode.ERROR_CODE_ROUND_FULL,
                        "round " + round.getId() + " has " + nodeCount + " pledges and condition nodes; the limit with "
                                + intervalCount + " intervals is " + Limits.MAX_DAY_WORK / intervalCount);
    }

    public void addPledge(PledgeTerms terms) {
        nodeCount += countNodes(terms);
    }

    /** Takes every event of the round, and ignores those that do not concern it. */
    public void applyEvent(RoundEvent event, long timeMillis) {
        switch (event.getKindCase()) {
            case DAY_ATTEMPT_STARTED -> startAttempt(event.getDayAttemptStarted(), timeMillis);
            case DAY_PROPOSED -> {
                row = row.toBuilder()
                        .setProposal(event.getDayProposed())
                        .setProposalCount(row.getProposalCount() + 1)
                        .setSearchEnded(false)
                        .setReadyMillis(timeMillis)
                        .build();
                review = null;
            }
            case DAY_SEARCH_ENDED ->
                row = row.toBuilder()
                        .setSearchEnded(true)
                        .setReadyMillis(row.hasProposal() ? row.getReadyMillis() : timeMillis)
                        .build();
            case DAY_PROPOSAL_REJECTED -> {
                row = row.toBuilder().clearProposal().setSearchEnded(false).build();
                review = null;
            }
            case DECIDED -> {
                row = DayRow.newBuilder()
                        .addAllCommittedKw(event.getDecided().getDay().getCommittedKwList())
                        .build();
                attempt = null;
                review = null;
            }
            default -> {}
        }
    }

    /** Returns whether the deadline has passed and the round is undecided. */
    public boolean isClosing() {
        return row.getAttempt() > 0;
    }

    /** Returns whether an evaluation reads only the time and the owners' freshness. */
    public boolean isSearching() {
        return isClosing() && !row.getSearchEnded();
    }

    /** Requires that the round accepts no more pledges. Any thread may call the result. */
    public Supplier<MarketDay> getModel() {
        if (model == null) {
            RoundTerms terms = round.getTerms();
            ClosingPledges pledges = snapshots.get();
            model = Suppliers.memoize(() -> MarketDay.fromOffers(
                    terms, IntStream.range(0, pledges.size()).mapToObj(pledges::parseOffer)));
        }
        return model;
    }

    /** Takes the result of {@link #getModel} of an earlier instance of the same round. */
    void setModel(Supplier<MarketDay> retained) {
        model = retained;
    }

    /** Requires a finalized round with intervals. */
    public IntervalTotals createTotals(List<Long> currentKw) {
        return new IntervalTotals(round.getTerms(), row.getCommittedKwList(), currentKw);
    }

    public DayRow toRow() {
        return row.toBuilder().setNodeCount(nodeCount).build();
    }

    DayRow getRow() {
        return row;
    }

    /** Requires {@link #isClosing}. */
    DayReview getReview() {
        if (attempt == null) {
            attempt = new DayAttempt(
                    round.getTerms(), snapshots.get(), getModel(), PledgeSets.decode(row.getExcludedPledges()));
        }
        if (review == null) {
            review = new DayReview(attempt, row.hasProposal() ? row.getProposal() : null);
        }
        return review;
    }

    private void startAttempt(DayAttemptStarted event, long timeMillis) {
        ClosingPledges pledges = round.getPledges();
        BitSet owners = PledgeSets.filter(
                pledges.getOwners(),
                owner -> event.getExcludedOrganizationsList().contains(round.getOrganizationId(owner)));
        BitSet excluded = PledgeSets.select(
                pledges.size(),
                index -> !pledges.isWithdrawn(index)
                        && (!pledges.isActive(index) || owners.get(pledges.getOwnerIndex(index))));
        row = DayRow.newBuilder()
                .setAttempt(event.getAttempt())
                .setAttemptStartMillis(timeMillis)
                .setExcludedOwners(PledgeSets.encode(owners))
                .setExcludedPledges(PledgeSets.encode(excluded))
                .build();
        attempt = null;
        review = null;
    }

    private static long countNodes(PledgeTerms terms) {
        return 1 + (terms.hasCondition() ? countNodes(terms.getCondition()) : 0);
    }

    private static long countNodes(Condition condition) {
        return 1
                + Conditions.getChildren(condition).stream()
                        .mapToLong(DayState::countNodes)
                        .sum();
    }
}
