package dev.troth.core.home.day;

import static dev.troth.proto.AbortReason.ABORT_REASON_EXPIRED;
import static dev.troth.proto.AbortReason.ABORT_REASON_TARGET_NOT_MET;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.closing.ClosingEvaluation;
import dev.troth.core.closing.ClosingPledges;
import dev.troth.core.closing.ClosingRound;
import dev.troth.core.closing.HomeContext;
import dev.troth.core.closing.OutcomeBuilder;
import dev.troth.core.closing.Wait;
import dev.troth.core.probe.PeerProbes;
import dev.troth.core.validation.Limits;
import dev.troth.core.validation.RoundOptions;
import dev.troth.proto.DayAttemptStarted;
import dev.troth.proto.DayProposal;
import dev.troth.proto.DayRow;
import dev.troth.proto.DaySearchEnded;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.RoundEvent;
import dev.troth.protocol.Mutation;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides the events of an undecided round with intervals or zone limits. The rules read the round's state and the time.
 * They read a {@link DayReview} only after the leader has ended the search, which it does once it has computed that review.
 */
public final class DayClosing {
    /** After this time, the leader may end a search that has no proposal. */
    static final long SEARCH_TIMEOUT_MILLIS = 30_000;

    private static final long PROBE_INTERVAL_MILLIS = 500;
    /** Leaves time for one probe before the limit. */
    private static final long MAX_CUTOFF_MARGIN_MILLIS = 2_000;

    private final ClosingRound round;
    private final DayState state;
    private final DayRow row;

    public DayClosing(ClosingRound round, DayState state) {
        this.round = round;
        this.state = state;
        row = state.getRow();
    }

    /** Returns the next event, or null if the round must wait. */
    public @Nullable RoundEvent decideNextEvent(HomeContext home) {
        long nowMillis = home.nowMillis();
        if (nowMillis < round.getDeadlineMillis()) {
            return null;
        }
        if (nowMillis >= getExpiryMillis()) {
            return OutcomeBuilder.abortOpenRound(round, ABORT_REASON_EXPIRED, nowMillis);
        }
        if (!state.isClosing()) {
            return startAttempt(new BitSet()).build();
        }
        if (!row.getSearchEnded() || nowMillis >= getLimitMillis()) {
            return null;
        }
        RoundEvent.Builder event = switch (state.getReview().getResult()) {
            case DayReview.Rejected(String reason) -> RoundEvent.newBuilder().setDayProposalRejected(reason);
            case DayReview.Inconclusive _ -> decideRestart(home);
            case DayReview.Unmet(long shortfallKw) ->
                row.getExcludedOwners().isEmpty() ? abortRound(shortfallKw, nowMillis) : decideRestart(home);
            case DayReview.Selected selected -> decideFinalization(selected, home);
        };
        return event == null ? null : ClosingEvaluation.addEvidence(event, round, home);
    }

    /** Returns the event for the leader's proposal, or null if it can have no effect. */
    public @Nullable RoundEvent decideProposal(DayProposal proposal, long nowMillis) {
        return state.isClosing() && !row.hasProposal() && nowMillis < getLimitMillis()
                ? RoundEvent.newBuilder().setDayProposed(proposal).build()
                : null;
    }

    /** Returns the event that ends the search, or null if it has ended or must continue. */
    public @Nullable RoundEvent decideSearchEnd(long nowMillis) {
        return state.isSearching() && (row.hasProposal() || nowMillis >= getTimeoutMillis())
                ? RoundEvent.newBuilder()
                        .setDaySearchEnded(DaySearchEnded.getDefaultInstance())
                        .build()
                : null;
    }

    /** Requests the round's probes. Requires that there is no next event. */
    public Wait beginWait(HomeContext home, PeerProbes probes) {
        long nowMillis = home.nowMillis();
        if (!state.isClosing()) {
            return new Wait(round.getDeadlineMillis());
        }
        BitSet excluded = PledgeSets.decode(row.getExcludedOwners());
        if (nowMillis >= getLimitMillis()) {
            return new Wait(getExpiryMillis());
        }
        DayReview.Result result = row.getSearchEnded() ? state.getReview().getResult() : null;
        if (result instanceof DayReview.Unmet) {
            return new Wait(getExpiryMillis(), excluded);
        }
        long intervalStartMillis = nowMillis - nowMillis % PROBE_INTERVAL_MILLIS;
        long untilMillis = intervalStartMillis + PROBE_INTERVAL_MILLIS;
        for (long millis : new long[] {getTimeoutMillis(), getCutoffMillis(), getGraceEndMillis(), getExpiryMillis()}) {
            untilMillis = millis > nowMillis ? Math.min(untilMillis, millis) : untilMillis;
        }
        if (!round.getTerms().getConfirmFirmPledges()) {
            return new Wait(untilMillis);
        }
        long stepMillis = Math.max(row.getAttemptStartMillis(), row.getReadyMillis());
        round.getPledges().getOwners().stream()
                .mapToObj(round::getOrganizationId)
                .forEach(id -> {
                    boolean isFresh = probes.isFresh(id, stepMillis);
                    probes.requestProbeSince(
                            id, isFresh ? intervalStartMillis : Math.max(intervalStartMillis, stepMillis));
                });
        return result instanceof DayReview.Selected selected
                ? new Wait(untilMillis, findStale(selected.owners(), home))
                : new Wait(untilMillis);
    }

    /** Requires a round that is closing. */
    public DayTask createTask() {
        return new DayTask(
                round.getId(),
                row.getAttempt(),
                row.getProposalCount(),
                state.getReview(),
                row.getSearchEnded(),
                row.getAttemptStartMillis(),
                getCutoffMillis());
    }

    private RoundEvent.@Nullable Builder decideFinalization(DayReview.Selected selected, HomeContext home) {
        ClosingPledges pledges = round.getPledges();
        BitSet overdue = findOverdue(home);
        BitSet declined = PledgeSets.filter(pledges.selectDeclined(), index -> !pledges.isWithdrawn(index));
        if (Mutation.DAY_CALLS_DECLINED_PLEDGE.isActive()) {
            declined.andNot(selected.selected());
        }
        if (declined.intersects(selected.selected())) {
            return startAttempt(PledgeSets.intersect(overdue, PledgeSets.decode(row.getExcludedOwners())));
        }
        if (overdue.intersects(selected.owners()) && home.nowMillis() >= getGraceEndMillis()) {
            return startAttempt(overdue);
        }
        if (!findStale(selected.owners(), home).isEmpty() && !Mutation.DAY_IGNORES_FRESHNESS.isActive()) {
            return null;
        }
        RoundDecided decision = selected.decision();
        return round.newLinkedEvent()
                .setDecided(decision.toBuilder()
                        .setSummary(decision.getSummary().toBuilder().setDecidedAtMillis(home.nowMillis()))
                        .setDispositions(DayDecisions.markDeclined(decision.getDispositions(), declined)));
    }

    /** An attempt without a selection is repeated when an owner that it excludes has answered. */
    private RoundEvent.@Nullable Builder decideRestart(HomeContext home) {
        BitSet excluded = PledgeSets.decode(row.getExcludedOwners());
        BitSet overdue = PledgeSets.intersect(excluded, findOverdue(home));
        return overdue.equals(excluded) ? null : startAttempt(overdue);
    }

    private RoundEvent.Builder abortRound(long shortfallKw, long nowMillis) {
        RoundEvent.Builder event =
                OutcomeBuilder.abortOpenRound(round, ABORT_REASON_TARGET_NOT_MET, nowMillis).toBuilder();
        RoundDecided.Builder decision = event.getDecidedBuilder().setSearchLimited(shortfallKw == 0);
        decision.getSummaryBuilder().setShortfallKw(shortfallKw);
        if (row.getProposal().hasPrices()) {
            decision.setDayPrices(row.getProposal().getPrices());
        }
        return event;
    }

    private RoundEvent.Builder startAttempt(BitSet excludedOwners) {
        DayAttemptStarted.Builder event = DayAttemptStarted.newBuilder().setAttempt(row.getAttempt() + 1);
        excludedOwners.stream().mapToObj(round::getOrganizationId).forEach(event::addExcludedOrganizations);
        return RoundEvent.newBuilder().setDayAttemptStarted(event);
    }

    /** Omits an owner that is retired, or has declined every pledge, because its answer would add no candidate. */
    private BitSet findOverdue(HomeContext home) {
        ClosingPledges pledges = round.getPledges();
        BitSet overdue = PledgeSets.filter(
                pledges.getOwners(),
                owner -> round.getTerms().getConfirmFirmPledges()
                        && home.freshness().isOverdue(round.getOrganizationId(owner)));
        return overdue.isEmpty()
                ? overdue
                : pledges.findOwners(PledgeSets.filter(pledges.selectByOwner(overdue::get), pledges::isActive));
    }

    private BitSet findStale(BitSet owners, HomeContext home) {
        return PledgeSets.filter(
                owners,
                owner -> round.getTerms().getConfirmFirmPledges()
                        && !home.freshness().isFresh(round.getOrganizationId(owner), row.getReadyMillis()));
    }

    private long getExpiryMillis() {
        return Math.min(round.getDecideByMillis(), RoundOptions.getFirstEndMillis(round.getTerms()));
    }

    /** Returns from when an outcome could reach an owner after one of its effects has ended. */
    private long getLimitMillis() {
        return Math.min(
                round.getDecideByMillis(),
                round.getTerms().hasIntervals()
                        ? RoundOptions.getFirstEndMillis(round.getTerms()) - Limits.DELIVERY_MARGIN_MILLIS
                        : round.getDeliveryLimitMillis());
    }

    /** An attempt gets at least half of the time until the limit. */
    private long getCutoffMillis() {
        long limitMillis = getLimitMillis();
        return limitMillis - Math.clamp((limitMillis - row.getAttemptStartMillis()) / 2, 0, MAX_CUTOFF_MARGIN_MILLIS);
    }

    private long getTimeoutMillis() {
        return Math.min(getCutoffMillis(), row.getAttemptStartMillis() + SEARCH_TIMEOUT_MILLIS);
    }

    /** The wait for an overdue owner leaves half of the time for an attempt without it. */
    private long getGraceEndMillis() {
        long startMillis = row.getAttemptStartMillis();
        return startMillis + Math.min(round.getTerms().getGraceMillis(), (getLimitMillis() - startMillis) / 2);
    }
}
