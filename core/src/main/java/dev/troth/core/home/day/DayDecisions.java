package dev.troth.core.home.day;

import static dev.troth.core.day.MarketDay.NONE;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_CONDITION_UNMET;
import static dev.troth.proto.Disposition.DISPOSITION_DECLINED;
import static dev.troth.proto.Disposition.DISPOSITION_STANDBY;
import static dev.troth.proto.Disposition.DISPOSITION_SURPLUS;
import static dev.troth.proto.Disposition.DISPOSITION_UNCONFIRMED;
import static dev.troth.proto.Disposition.DISPOSITION_WITHDRAWN;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;

import com.google.common.primitives.ImmutableIntArray;
import dev.troth.core.clearing.Explainer;
import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.clearing.Selection;
import dev.troth.core.closing.ClosingPledges;
import dev.troth.core.day.AmountBounds;
import dev.troth.core.day.DaySelection;
import dev.troth.core.day.DayTerms;
import dev.troth.core.day.DayVerifier;
import dev.troth.core.day.MarketDay;
import dev.troth.core.rules.Rules;
import dev.troth.core.validation.RoundOptions;
import dev.troth.proto.Condition;
import dev.troth.proto.DayPrices;
import dev.troth.proto.DayResult;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.Dispositions;
import dev.troth.proto.RoundDecided;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns the amounts of a valid selection into a decision. */
final class DayDecisions {
    /** As in an ordinary round's outcome. */
    private static final int MAX_REASON_COUNT = 10_000;

    private DayDecisions() {}

    static DayReview.Selected buildDecision(
            DayAttempt attempt, long[] calledKw, DayResult result, @Nullable DayPrices prices) {
        MarketDay day = attempt.getVerifier().getDay();
        BitSet called = PledgeSets.select(calledKw.length, index -> calledKw[index] > 0);
        BitSet standby = DayStandby.selectRetained(attempt, calledKw);
        RoundDecided.Builder decision = RoundDecided.newBuilder()
                .setDispositions(listDispositions(
                        attempt.getVerifier(),
                        DaySelection.restoreDecided(day, called, index -> calledKw[index]),
                        standby))
                .setSearchLimited(result.getSearchLimited());
        decision.getSummaryBuilder()
                .setStatus(ROUND_STATUS_FINALIZED)
                .setCommittedKw(RoundOptions.getPeakKw(result.getCommittedKwList()));
        if (!attempt.getTerms().hasIntervals()) {
            addConditionInputs(decision, attempt, calledKw);
        } else if (prices == null) {
            decision.setDay(result);
        } else {
            decision.setDay(result).setDayPrices(prices);
        }
        BitSet selected = PledgeSets.unite(called, standby);
        RoundDecided built = decision.build();
        // The message memoizes its size, which spares the deciding block a pass.
        var _ = built.getSerializedSize();
        return new DayReview.Selected(built, selected, attempt.getPledges().findOwners(selected));
    }

    /** Returns {@code dispositions} with {@code declined}, none of which is called or on standby. */
    static Dispositions markDeclined(Dispositions dispositions, BitSet declined) {
        if (declined.isEmpty()) {
            return dispositions;
        }
        Dispositions.Builder marked = dispositions.toBuilder().clearDetails();
        declined.stream().forEach(index -> marked.setDispositions(index, DISPOSITION_DECLINED));
        dispositions.getDetailsList().stream()
                .filter(detail -> !declined.get(detail.getNumber() - 1))
                .forEach(marked::addDetails);
        return marked.build();
    }

    /**
     * Returns the most that some interval lacks although every candidate is called, or 0. It counts each pledge toward its
     * first zone limit only, and ignores groups, so the true shortfall can be larger.
     */
    static long proveShortfallKw(DayVerifier verifier) {
        MarketDay day = verifier.getDay();
        DayTerms terms = day.getTerms();
        BitSet callable = verifier.copyCallable();
        long[] possibleKw = AmountBounds.computeUpperKw(day, callable);
        var all = DaySelection.restoreDecided(day, callable, index -> possibleKw[index]);
        long[] availableKw = day.computeTotalsKw(callable, index -> possibleKw[index]);
        for (int limit = 0; limit < terms.getLimitCount(); limit++) {
            int position = limit;
            long[] sharedKw = day.computeTotalsKw(callable, index -> {
                ImmutableIntArray consumed = day.getLimitUsage(index).consumed();
                return consumed.indexOf(position) > 0 ? possibleKw[index] : 0;
            });
            for (int interval = 0; interval < availableKw.length; interval++) {
                availableKw[interval] += Math.min(0, all.getHeadroomKw(limit, interval) + sharedKw[interval]);
            }
        }
        long shortfallKw = 0;
        for (int interval = 0; interval < availableKw.length; interval++) {
            shortfallKw = Math.max(shortfallKw, terms.getMinTotalKw(interval) - availableKw[interval]);
        }
        return shortfallKw;
    }

    private static Dispositions listDispositions(DayVerifier verifier, DaySelection selection, BitSet standby) {
        MarketDay day = verifier.getDay();
        BitSet live = verifier.copyLive();
        BitSet callable = verifier.copyCallable();
        Dispositions.Builder dispositions = Dispositions.newBuilder();
        int reasonCount = 0;
        for (int index = 0; index < day.getPledgeCount(); index++) {
            long kw = selection.getCalledKw(index);
            dispositions.addNumbers(index + 1);
            if (kw > 0) {
                dispositions.addDispositions(DISPOSITION_COMMITTED);
                if (kw != day.getPledgedKw(index)) {
                    dispositions.addDetails(
                            DispositionDetail.newBuilder().setNumber(index + 1).setCommittedKw(kw));
                }
            } else if (!callable.get(index)) {
                dispositions.addDispositions(live.get(index) ? DISPOSITION_UNCONFIRMED : DISPOSITION_WITHDRAWN);
            } else {
                String reason = explainUnmet(day, selection, index);
                if (reason == null) {
                    dispositions.addDispositions(standby.get(index) ? DISPOSITION_STANDBY : DISPOSITION_SURPLUS);
                    continue;
                }
                dispositions.addDispositions(DISPOSITION_CONDITION_UNMET);
                if (reasonCount++ < MAX_REASON_COUNT) {
                    dispositions.addDetails(
                            DispositionDetail.newBuilder().setNumber(index + 1).setReason(reason));
                }
            }
        }
        return dispositions.build();
    }

    /** Returns why the pledge's condition would be false if it were called in full beside {@code selection}, or null. */
    private static @Nullable String explainUnmet(MarketDay day, DaySelection selection, int index) {
        Condition condition = day.getConditions().getCondition(index);
        if (condition == null) {
            return null;
        }
        selection.setKw(index, day.getPledgedKw(index));
        int interval = selection.findUnmetInterval(index);
        String reason = null;
        if (interval != NONE) {
            Condition leaf = Objects.requireNonNull(selection.findFalseLeaf(condition, interval));
            reason = Explainer.describeLeaf(
                            leaf,
                            selection.getLeafValue(leaf, interval),
                            day.getConditions().getThreshold(leaf))
                    + (day.getTerms().getIntervalCount() == 1 || leaf.hasRequiresPledge()
                            ? ""
                            : " in interval " + interval);
        }
        selection.rollBackChanges();
        return reason;
    }

    /** Without intervals, an owner evaluates its conditions as in any other round. */
    private static void addConditionInputs(RoundDecided.Builder decision, DayAttempt attempt, long[] calledKw) {
        ClosingPledges pledges = attempt.getPledges();
        if (!pledges.hasConditions()) {
            return;
        }
        MarketDay day = attempt.getVerifier().getDay();
        Selection selection = pledges.compileSolver(attempt.getTerms(), Rules.VERSION_6)
                .restoreSelection(calledKw.length, index -> calledKw[index]);
        selection
                .computeConditionInputs(selection.getMembers(), pledges::getOwnerIndex)
                .forEach((ownerIndex, inputs) -> decision.addConditionInputsBuilder()
                        .setOrganizationId(day.getOrganizationId(pledges.selectByOwner(owner -> owner == ownerIndex)
                                .nextSetBit(0)))
                        .setInputs(inputs));
    }
}
