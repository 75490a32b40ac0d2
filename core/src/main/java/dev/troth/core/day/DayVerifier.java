package dev.troth.core.day;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.troth.core.day.MarketDay.NONE;

import com.google.common.math.BigIntegerMath;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.troth.ledger.hash.HashDomain;
import dev.troth.ledger.hash.Hasher;
import dev.troth.proto.DayProposal;
import dev.troth.proto.DayResult;
import dev.troth.protocol.Mutation;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks a solver's proposal in exact integer arithmetic. No content of a proposal makes it throw. Immutable. */
public final class DayVerifier {
    private final MarketDay day;
    private final DayTerms terms;
    private final BitSet live;
    private final BitSet callable;

    /**
     * @param live the pledges that are neither withdrawn nor replaced. The lower bound covers all of them, so excluding a
     *     cheap one widens the gap.
     * @param callable the subset of {@code live} that a selection may call
     */
    public DayVerifier(MarketDay day, BitSet live, BitSet callable) {
        checkArgument(
                live.length() <= day.getPledgeCount() && callable.stream().allMatch(live::get),
                "callable must be a subset of live, and live of the day's %s pledges",
                day.getPledgeCount());
        this.day = day;
        terms = day.getTerms();
        this.live = (BitSet) live.clone();
        this.callable = (BitSet) callable.clone();
    }

    public MarketDay getDay() {
        return day;
    }

    public BitSet copyLive() {
        return (BitSet) live.clone();
    }

    public BitSet copyCallable() {
        return (BitSet) callable.clone();
    }

    /** An accepted pledge's terms never change, so within one round the indexes identify the candidates. */
    public ByteString hashCandidates() {
        return Hasher.getThreadInstance()
                .begin(HashDomain.DAY_CANDIDATES)
                .putInt(day.getPledgeCount())
                .putWithLength(ByteString.copyFrom(live.toByteArray()))
                .putWithLength(ByteString.copyFrom(callable.toByteArray()))
                .finish();
    }

    public Verdict verifyProposal(DayProposal proposal) {
        if (!proposal.getCandidatesHash().equals(hashCandidates())) {
            return new Verdict.Rejected("candidates_hash is that of other candidates");
        }
        String error = Multipliers.findError(day, proposal.getPrices());
        if (error != null) {
            return new Verdict.Rejected("prices." + error);
        }
        Multipliers multipliers = Multipliers.decode(proposal.getPrices());
        if (multipliers.bidWeight() == 0) {
            // Without bids every valid selection costs 0, so a positive bound shows that there is none.
            return proposal.getCalledKwCount() == 0
                            && new Relaxation(day, callable)
                                            .minimize(multipliers)
                                            .signum()
                                    > 0
                    ? new Verdict.Infeasible()
                    : new Verdict.Rejected("a bid_weight of 0 needs an empty called_kw and a positive bound");
        }
        long[] calledKw = Longs.toArray(proposal.getCalledKwList());
        String violation = findViolation(calledKw);
        if (violation != null) {
            return new Verdict.Rejected(violation);
        }
        var relaxation = new Relaxation(day, Mutation.DAY_BOUND_OMITS_EXCLUDED.isActive() ? callable : live);
        var weight = BigInteger.valueOf(multipliers.bidWeight());
        // A cost is an integer, so the bound may be rounded up.
        BigInteger bound = BigIntegerMath.divide(relaxation.minimize(multipliers), weight, RoundingMode.CEILING);
        DayResult.Builder result = describeSelection(calledKw).setLowerBound(bound.toString());
        relaxation.attributeGap(calledKw).forEach((organizationId, share) -> {
            if (share.compareTo(weight) >= 0) {
                result.addGapSharesBuilder()
                        .setOrganization(organizationId)
                        .setCost(share.divide(weight).toString());
            }
        });
        return new Verdict.Valid(result.build());
    }

    /** Returns the first constraint that {@code calledKw} violates, or null. It names a pledge by its number, from 1. */
    public @Nullable String findViolation(long[] calledKw) {
        if (calledKw.length != day.getPledgeCount()) {
            return "called_kw must have " + day.getPledgeCount() + " elements, but has " + calledKw.length;
        }
        for (int index = 0; index < calledKw.length; index++) {
            long kw = calledKw[index];
            if (kw != 0 && !callable.get(index)) {
                return "pledge " + (index + 1) + " is called, but is no candidate";
            }
            if (kw != 0 && (kw < day.getMinKw(index) || kw > day.getPledgedKw(index))) {
                return "pledge " + (index + 1) + " is called for " + kw + " kW, outside min_kw=" + day.getMinKw(index)
                        + " to kw=" + day.getPledgedKw(index);
            }
        }
        var selection = new DaySelection(day, calledKw);
        String violation = null;
        for (int groupIndex = 0;
                violation == null && groupIndex < day.getGroups().size();
                groupIndex++) {
            violation = findGroupViolation(day, selection, groupIndex);
        }
        for (int interval = 0; violation == null && interval < terms.getIntervalCount(); interval++) {
            violation = findIntervalViolation(selection, interval);
        }
        for (int index = 0; violation == null && index < calledKw.length; index++) {
            int interval = calledKw[index] == 0 ? NONE : selection.findUnmetInterval(index);
            if (interval != NONE) {
                violation = "the condition of pledge " + (index + 1) + " is false in interval " + interval;
            }
        }
        return violation;
    }

    /** Requires amounts without a violation. */
    public BigInteger computeCost(long[] calledKw) {
        return new BigInteger(describeSelection(calledKw).getCost());
    }

    /** Returns the cost, the totals and the shortfalls of amounts without a violation. */
    public DayResult.Builder describeSelection(long[] calledKw) {
        Int128 cost = Int128.ZERO;
        long[] stepsKw = new long[terms.getIntervalCount() + 1];
        for (int index = 0; index < calledKw.length; index++) {
            cost = cost.add(Int128.multiply(day.getPrice(index), calledKw[index] * day.getLength(index)));
            if (day.addsToTotal(index)) {
                stepsKw[day.getStartInterval(index)] += calledKw[index];
                stepsKw[day.getEndInterval(index)] -= calledKw[index];
            }
        }
        DayResult.Builder result = DayResult.newBuilder();
        long totalKw = 0;
        for (int interval = 0; interval < terms.getIntervalCount(); interval++) {
            totalKw += stepsKw[interval];
            result.addCommittedKw(totalKw);
            long shortfallKw = terms.getTargetKw(interval) - totalKw;
            if (shortfallKw > 0) {
                cost = cost.add(Int128.multiply(terms.getShortfallPrice(), shortfallKw));
                result.addShortfallsBuilder().setIntervalIndex(interval).setShortfallKw(shortfallKw);
            }
        }
        return result.setCost(cost.toBigInteger().toString());
    }

    /** Returns whether calling every pledge of {@code day} in full violates a group. */
    public static boolean exceedsGroup(MarketDay day) {
        long[] calledKw = new long[day.getPledgeCount()];
        Arrays.setAll(calledKw, day::getPledgedKw);
        var selection = new DaySelection(day, calledKw);
        return IntStream.range(0, day.getGroups().size())
                .anyMatch(groupIndex -> findGroupViolation(day, selection, groupIndex) != null);
    }

    private static @Nullable String findGroupViolation(MarketDay day, DaySelection selection, int groupIndex) {
        DayGroup group = day.getGroups().get(groupIndex);
        int previous = NONE;
        for (int position = 0; position < group.getMemberCount(); position++) {
            int index = group.getMember(position);
            if (selection.getCalledKw(index) > 0) {
                if (previous != NONE && day.haveOverlap(previous, index)) {
                    return "pledges " + (previous + 1) + " and " + (index + 1) + " of one group overlap";
                }
                previous = index;
            }
        }
        if (selection.getCalledCount(groupIndex) > group.getMaxCount()) {
            return "the group of pledge " + (previous + 1) + " exceeds max_count=" + group.getMaxCount();
        }
        return selection.getCalledEnergy(groupIndex) > group.getMaxEnergy()
                ? "the group of pledge " + (previous + 1) + " exceeds max_kwh"
                : null;
    }

    private @Nullable String findIntervalViolation(DaySelection selection, int interval) {
        long totalKw = selection.getTotalKw(interval);
        if (totalKw < terms.getMinTotalKw(interval) || totalKw > terms.getMaxTotalKw(interval)) {
            return "interval " + interval + " has " + totalKw + " kW, outside " + terms.getMinTotalKw(interval) + " to "
                    + terms.getMaxTotalKw(interval);
        }
        for (int limit = 0; limit < terms.getLimitCount(); limit++) {
            if (selection.getHeadroomKw(limit, interval) < 0) {
                return "interval " + interval + " exceeds zone_limits[" + limit + "] by "
                        + -selection.getHeadroomKw(limit, interval) + " kW";
            }
        }
        return null;
    }
}
