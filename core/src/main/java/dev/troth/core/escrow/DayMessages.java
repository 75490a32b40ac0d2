package dev.troth.core.escrow;

import static dev.troth.proto.Disposition.DISPOSITION_STANDBY;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;

import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.day.DayCandidate;
import dev.troth.core.day.DayTerms;
import dev.troth.core.day.DayVerifier;
import dev.troth.core.day.IntervalTotals;
import dev.troth.core.day.MarketDay;
import dev.troth.core.escrow.event.PledgeEvent;
import dev.troth.core.validation.Limits;
import dev.troth.core.validation.RoundOptions;
import dev.troth.proto.DayResult;
import dev.troth.proto.GapShare;
import dev.troth.proto.IntervalShortfall;
import dev.troth.proto.Outcome;
import dev.troth.proto.PledgeTerms;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.Mutation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks what a home's messages state by interval. An owner can see the totals, and its own groups. */
final class DayMessages {
    /** A signed integer of 128 bits. */
    private static final Pattern COST = Pattern.compile("-?[0-9]{1,39}");

    private DayMessages() {}

    /**
     * Returns the committed totals if the outcome finalizes a round with intervals, and otherwise null.
     *
     * @param resolutions one for each of {@code pledges}
     */
    static @Nullable IntervalTotals checkOutcome(
            Participation round, Outcome outcome, List<OwnPledge> pledges, List<PledgeEvent.Resolved> resolutions)
            throws InvalidMessageException {
        if (outcome.hasDay()
                != (round.getPledges().hasIntervals() && outcome.getSummary().getStatus() == ROUND_STATUS_FINALIZED)) {
            throw new InvalidMessageException("day must be set exactly if a round with intervals is finalized");
        }
        if (!outcome.hasDay()) {
            return null;
        }
        var terms = new DayTerms(round.getTerms());
        checkResult(terms, outcome.getDay());
        List<Long> totalsKw = outcome.getDay().getCommittedKwList();
        if (outcome.getSummary().getCommittedKw() != RoundOptions.getPeakKw(totalsKw)) {
            throw new InvalidMessageException("committed_kw is not the largest element of day.committed_kw");
        }
        if (outcome.getSummary().getDecidedAtMillis() >= RoundOptions.getFirstEndMillis(round.getTerms())) {
            throw new InvalidMessageException("the round is finalized after its first interval");
        }
        checkOwnPledges(terms, totalsKw, pledges, resolutions);
        return new IntervalTotals(round.getTerms(), totalsKw, totalsKw);
    }

    /** Returns the totals that a notice, a call or a warning of a finalized round states, or null without intervals. */
    static @Nullable IntervalTotals checkTotals(Participation round, String field, List<Long> amountsKw, long peakKw)
            throws InvalidMessageException {
        int intervalCount = round.getTerms().getIntervals().getTargetKwCount();
        if (amountsKw.size() != intervalCount || amountsKw.stream().anyMatch(kw -> kw < 0 || kw > peakKw)) {
            throw new InvalidMessageException(field + " must have " + intervalCount + " elements from 0 to " + peakKw);
        }
        IntervalTotals totals = round.findRemainingTotals();
        return totals == null ? null : totals.withCurrentKw(amountsKw);
    }

    private static void checkResult(DayTerms terms, DayResult day) throws InvalidMessageException {
        if (day.getCommittedKwCount() != terms.getIntervalCount()) {
            throw new InvalidMessageException("day.committed_kw must have " + terms.getIntervalCount() + " elements");
        }
        List<IntervalShortfall> shortfalls = new ArrayList<>();
        for (int interval = 0; interval < terms.getIntervalCount(); interval++) {
            long kw = day.getCommittedKw(interval);
            if (kw < terms.getMinTotalKw(interval) || kw > terms.getMaxTotalKw(interval)) {
                throw new InvalidMessageException("day.committed_kw[" + interval + "]=" + kw + " is not from "
                        + terms.getMinTotalKw(interval) + " to " + terms.getMaxTotalKw(interval));
            }
            if (kw < terms.getTargetKw(interval)) {
                shortfalls.add(IntervalShortfall.newBuilder()
                        .setIntervalIndex(interval)
                        .setShortfallKw(terms.getTargetKw(interval) - kw)
                        .build());
            }
        }
        if (!day.getShortfallsList().equals(shortfalls)) {
            throw new InvalidMessageException("day.shortfalls contradict day.committed_kw");
        }
        if (!COST.matcher(day.getCost()).matches()
                || !(day.getLowerBound().isEmpty()
                        || COST.matcher(day.getLowerBound()).matches())
                || day.getGapSharesCount() > Limits.MAX_AUDIENCE_SIZE
                || !day.getGapSharesList().stream().allMatch(DayMessages::isValidShare)) {
            throw new InvalidMessageException("day has an invalid cost, lower_bound or gap_shares");
        }
    }

    private static boolean isValidShare(GapShare share) {
        return Identifiers.isValidName(share.getOrganization())
                && COST.matcher(share.getCost()).matches();
    }

    /** A pledge on standby counts toward its group's limits, at its full kW. */
    private static void checkOwnPledges(
            DayTerms terms, List<Long> totalsKw, List<OwnPledge> pledges, List<PledgeEvent.Resolved> resolutions)
            throws InvalidMessageException {
        List<DayCandidate> selected = new ArrayList<>();
        BitSet counted = new BitSet();
        for (int position = 0; position < pledges.size(); position++) {
            OwnPledge pledge = pledges.get(position);
            PledgeEvent.Resolved resolution = resolutions.get(position);
            long kw = resolution.disposition() == DISPOSITION_STANDBY ? pledge.getKw() : resolution.committedKw();
            if (kw > 0) {
                counted.set(selected.size(), resolution.committedKw() > 0 && pledge.getCountedKw() > 0);
                PledgeTerms amount = PledgeTerms.newBuilder()
                        .setResource(pledge.getResourceId())
                        .setKw(kw)
                        .build();
                selected.add(new DayCandidate(
                        "", amount, terms.getProduct(), List.of(), pledge.getWindow(), pledge.readGroup()));
            }
        }
        var day = new MarketDay(terms, selected);
        long[] ownKw = day.computeTotalsKw(counted, day::getPledgedKw);
        for (int interval = 0; interval < ownKw.length; interval++) {
            if (ownKw[interval] > totalsKw.get(interval)) {
                throw new InvalidMessageException("day.committed_kw[" + interval + "] is less than the receiver's own "
                        + ownKw[interval] + " kW");
            }
        }
        if (DayVerifier.exceedsGroup(day) && !Mutation.OUTCOME_BEYOND_GROUP_APPLIED.isActive()) {
            throw new InvalidMessageException("the outcome calls members of a group that overlap or exceed its limits");
        }
    }
}
