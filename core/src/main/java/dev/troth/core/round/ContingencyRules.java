package dev.troth.core.round;

import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_UNSPECIFIED;

import dev.troth.core.actor.TimerQueue;
import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.clearing.Selection;
import dev.troth.core.clearing.Solver;
import dev.troth.core.clearing.StandbyOrder;
import dev.troth.core.clearing.StandbySelection;
import dev.troth.core.closing.ClosingEvaluation;
import dev.troth.core.closing.HomeContext;
import dev.troth.core.closing.Wait;
import dev.troth.core.home.day.DayStandby;
import dev.troth.core.probe.Freshness;
import dev.troth.core.probe.PeerProbes;
import dev.troth.core.rules.AcknowledgementTimeout;
import dev.troth.core.rules.Feature;
import dev.troth.core.validation.Limits;
import dev.troth.proto.PledgeNumbers;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.StandDown;
import dev.troth.proto.StandbyCall;
import dev.troth.proto.StandbySearchEnded;
import dev.troth.protocol.Mutation;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides how a finalized round reacts to lost and silent effects. The rules precede its notice, so a call can prevent one. */
final class ContingencyRules {
    /** A call costs more than a warning, so it waits at least this long for an acknowledgement. */
    private static final long MIN_SILENCE_MILLIS = 5_000;

    /** A call that would exclude a better one of an overdue owner waits until this long before the window starts. */
    private static final long PARTIAL_CALL_LEAD_MILLIS = 600_000;

    /** A search's compilation and fixed points take as long as this many of its steps (journal/late-acknowledgements.md). */
    private static final long SEARCH_SETUP_STEPS = 32_000;

    private final RoundActor round;
    private final RoundTerms terms;
    private final Contingency state;
    private final HomeContext home;
    private final boolean usesSearch;

    /** Set by {@link #decideNextEvent}. */
    private boolean awaitsOwners;

    /** Set by {@link #selectCall}. */
    private boolean isSearchLimited;

    ContingencyRules(RoundActor round, Contingency state, HomeContext home) {
        this.round = round;
        this.state = state;
        this.home = home;
        terms = round.getTerms();
        usesSearch = home.blockRules().has(Feature.STANDBY_SEARCH);
    }

    /** Returns the next event of these rules or of {@link DecidedEvaluation}, or null. */
    @Nullable
    RoundEvent decideNextEvent() {
        RoundEvent.Builder event = decideTimeout();
        if (event == null) {
            event = decideCallOrStandDown();
        }
        if (event == null && !state.getCallable().isEmpty()) {
            BitSet released = canCall() ? selectEndedStandby() : state.getCallable();
            event = released.isEmpty() ? null : RoundEvent.newBuilder().setStandbyReleased(toNumbers(released));
        }
        if (event == null
                && isSearchLimited
                && !round.isSearchLimited()
                && !round.getSettlement().isNoticeDue()) {
            event = RoundEvent.newBuilder().setStandbySearchEnded(StandbySearchEnded.getDefaultInstance());
        }
        state.awaitsOwners = awaitsOwners;
        RoundEvent next = event != null ? event.build() : decideSettlementEvent();
        if (next != null && isSearchLimited) {
            next = next.toBuilder().setStandbySearchLimited(true).build();
        }
        return next != null && readsFreshness()
                ? ClosingEvaluation.addEvidence(next.toBuilder().clearFreshness(), round, home)
                : next;
    }

    /** Requires that there is no next event. */
    Wait beginWait(PeerProbes probes) {
        long untilMillis = startTimers();
        // No answer to a probe can then lead to a call, and each loss requests an evaluation.
        boolean ignoresOwners = round.getRules().has(Feature.BATCHED_ACKNOWLEDGEMENTS) && expectsEveryEffect();
        if (!ignoresOwners && readsFreshness() && isAwaitingOwners()) {
            long probeMillis = home.nowMillis() + DecidedEvaluation.PROBE_INTERVAL_MILLIS;
            untilMillis = untilMillis > home.nowMillis() ? Math.min(untilMillis, probeMillis) : probeMillis;
            if (getOverdueWaitEndMillis() > home.nowMillis()) {
                untilMillis = Math.min(untilMillis, getOverdueWaitEndMillis());
            }
            BitSet owners = PledgeSets.unite(round.getPledges().findOwners(state.getCallable()), findOverdueOwners());
            for (int owner = owners.nextSetBit(0); owner >= 0; owner = owners.nextSetBit(owner + 1)) {
                String ownerId = round.getOrganizationId(owner);
                probes.requestProbeSince(
                        ownerId,
                        Mutation.NO_PROBE_BEFORE_CALL.isActive()
                                ? 1
                                : home.nowMillis() - DecidedEvaluation.PROBE_INTERVAL_MILLIS + 1);
                if (!probes.isOverdue(ownerId)) {
                    untilMillis = Math.min(untilMillis, probes.getOverdueMillis(ownerId));
                }
            }
            BitSet awaitedOwners = PledgeSets.filter(owners, owner -> !isFresh(owner));
            if (usesSearch) {
                // untilMillis is at most the probe interval, which is also that of an activation.
                awaitedOwners.or(
                        new DecidedEvaluation(round, home).beginWait(probes).awaitedPeers());
            }
            return new Wait(untilMillis, awaitedOwners);
        }
        Wait wait = new DecidedEvaluation(round, home).beginWait(probes);
        BitSet overdueOwners = ignoresOwners ? new BitSet(0) : findOverdueOwners();
        if (usesSearch && !overdueOwners.isEmpty() && home.nowMillis() < getPartialCallMillis()) {
            untilMillis = Math.min(untilMillis, getPartialCallMillis());
        }
        // A timeout in the past waits for an activation, which has its own timer.
        return new Wait(
                untilMillis > home.nowMillis() ? Math.min(wait.untilMillis(), untilMillis) : wait.untilMillis(),
                PledgeSets.unite(wait.awaitedPeers(), overdueOwners));
    }

    /** In a round of an earlier version, the steps of the repeated search count toward the block's work. */
    private boolean isAwaitingOwners() {
        return round.getRules().has(Feature.BATCHED_ACKNOWLEDGEMENTS)
                ? state.awaitsOwners
                : decideCallOrStandDown() == null && awaitsOwners;
    }

    /** An effect whose condition holds without a call is neither lost nor displaced, so it need not wait with the notice. */
    private @Nullable RoundEvent decideSettlementEvent() {
        var evaluation = new DecidedEvaluation(round, home);
        if (!awaitsOwners) {
            return evaluation.decideNextEvent();
        }
        return usesSearch && !round.getSettlement().getDeferred().isEmpty() ? evaluation.decideActivation() : null;
    }

    /** Returns when time alone can lead to an event. */
    private long startTimers() {
        state.getAwaited().startTimeouts(home);
        long releaseMillis = state.getCallable().isEmpty() ? TimerQueue.NEVER : getCallLimitMillis();
        if (terms.hasIntervals() && !state.getCallable().isEmpty()) {
            releaseMillis = Math.min(releaseMillis, createDayStandby().getNextEndMillis(state.getCallable()));
        }
        return state.getAwaited().isEmpty()
                ? releaseMillis
                : Math.min(releaseMillis, getTimeoutMillis(state.getAwaited().getOldest()));
    }

    private RoundEvent.@Nullable Builder decideTimeout() {
        if (state.getAwaited().isEmpty()) {
            return null;
        }
        AwaitedReports.Dispatch oldest = state.getAwaited().getOldest();
        if (home.nowMillis() < getTimeoutMillis(oldest)) {
            return null;
        }
        BitSet overdue = oldest.indexes();
        if (terms.getAcknowledgeWithinMillis() == 0 || !canCancelEffects()) {
            return RoundEvent.newBuilder().setAcknowledgementOverdue(toNumbers(overdue));
        }
        BitSet dispatched = PledgeSets.subtract(overdue, round.getSettlement().getDeferred());
        return dispatched.isEmpty()
                ? decideDeferredTimeout(overdue)
                : RoundEvent.newBuilder().setAcknowledgementTimedOut(toNumbers(dispatched));
    }

    /** A deferred effect has nothing to acknowledge, so it times out only if no notice or activation ends its deferral. */
    private RoundEvent.@Nullable Builder decideDeferredTimeout(BitSet overdue) {
        if (round.getSettlement().isNoticeDue()) {
            return null;
        }
        RoundEvent.Builder timeout = RoundEvent.newBuilder().setAcknowledgementTimedOut(toNumbers(overdue));
        if (!home.blockRules().has(Feature.ACTIVATION_BEFORE_TIMEOUT)) {
            return timeout;
        }
        return new DecidedEvaluation(round, home).expectsActivation()
                ? null
                : ClosingEvaluation.addEvidence(timeout, round, home).toBuilder();
    }

    private RoundEvent.@Nullable Builder decideCallOrStandDown() {
        boolean mayStandDown = terms.getRequiredKw() != 0
                && (round.getSettlement().isNoticeDue() || mayWithholdEffect())
                && canCancelEffects();
        boolean mayCall = !state.getCallable().isEmpty() && canCall();
        if (!mayStandDown && (!mayCall || expectsEveryEffect() || exceedsMaximumWithAnyCall())) {
            return null;
        }
        Selection committed = round.captureSelection(round.getPledges()).get();
        BitSet live = PledgeSets.subtract(committed.getMembers(), round.selectCancelled());
        BitSet overdueOwners = findOverdueOwners();
        if (round.findDay() != null) {
            return decideByInterval(live, overdueOwners, mayCall, mayStandDown);
        }
        BitSet omittedOwners = terms.getMaxKw() == 0 ? new BitSet(0) : overdueOwners;
        BitSet unsupportiveOwners =
                usesSearch && !Mutation.CALL_RESTS_ON_OVERDUE_OWNER.isActive() ? overdueOwners : new BitSet(0);
        StandbyCall call = mayCall
                ? selectCall(
                        committed,
                        live,
                        Mutation.OVERDUE_OWNER_CALLED_FIRST.isActive() ? new BitSet(0) : omittedOwners,
                        unsupportiveOwners)
                : null;
        long remainingKw = computeIssuableKw(committed, live, call);
        if (!omittedOwners.isEmpty() && (call == null || remainingKw < terms.getRequiredKw())) {
            // An owner is overdue after a pause of a second, which must cause neither a notice nor a stand-down.
            StandbyCall callOfAll = selectCall(committed, live, new BitSet(0), unsupportiveOwners);
            remainingKw = callOfAll == null
                    ? remainingKw
                    : Math.max(remainingKw, computeIssuableKw(committed, live, callOfAll));
            // A call that misses required_kw could leave too little of max_kw for the overdue owners.
            call = call == null || (mayStandDown && !Mutation.CALL_BEFORE_STAND_DOWN.isActive()) ? callOfAll : call;
        }
        BitSet expired = Objects.requireNonNull(round.findAssurance()).getExpired();
        boolean mayAwaitRenewal = expired.intersects(live) && readsFreshness();
        if ((!unsupportiveOwners.isEmpty() || mayAwaitRenewal) && home.nowMillis() < getOverdueWaitEndMillis()) {
            // A call, a notice and a stand-down are final, so they wait if an answer or a renewal would allow a better
            // call.
            StandbyCall callIfAnswered =
                    selectCall(committed, live, new BitSet(0), new BitSet(0), /* expired= */ new BitSet(0));
            long currentKw = call == null ? remainingKw : computeIssuableKw(committed, live, call);
            long answeredKw = callIfAnswered == null ? 0 : computeIssuableKw(committed, live, callIfAnswered);
            awaitsOwners = callIfAnswered != null
                    && (currentKw < terms.getTargetKw()
                            ? currentKw < answeredKw
                            : computeHoldingKw(currentKw, call) < computeHoldingKw(answeredKw, callIfAnswered))
                    && (!mayStandDown || answeredKw >= terms.getRequiredKw());
            if (awaitsOwners) {
                return null;
            }
        }
        if (call != null && !unsupportiveOwners.isEmpty() && mayPostponeCall(call, committed, live)) {
            return null;
        }
        if (mayStandDown && remainingKw < terms.getRequiredKw()) {
            return createStandDown(remainingKw + " kW remain of required_kw=" + terms.getRequiredKw()
                    + (isSearchLimited ? " with the best standby call of an incomplete search" : ""));
        }
        return decideCall(call, overdueOwners);
    }

    /** For a round with intervals or zone limits, which defers no effect and has no conditional standby. */
    private RoundEvent.@Nullable Builder decideByInterval(
            BitSet live, BitSet overdueOwners, boolean mayCall, boolean mayStandDown) {
        DayStandby standby = createDayStandby();
        StandbyCall call = null;
        if (mayCall) {
            BitSet callable = selectCallable(new BitSet(0));
            BitSet last = PledgeSets.intersect(
                    callable,
                    round.getPledges().selectByOwner(PledgeSets.unite(findSilentOwners(), overdueOwners)::get));
            StandDown standDown = state.findStandDown();
            call = standby.selectCall(
                    new DayStandby.Effects(live, PledgeSets.subtract(live, state.getSilent())),
                    PledgeSets.subtract(callable, last),
                    last,
                    home.nowMillis(),
                    standDown == null ? TimerQueue.NEVER : standDown.getAtMillis());
        }
        String missingKw = mayStandDown ? standby.describeMissingKw(live, call) : null;
        return missingKw != null ? createStandDown(missingKw) : decideCall(call, overdueOwners);
    }

    private BitSet selectEndedStandby() {
        return terms.hasIntervals()
                ? createDayStandby().selectEnded(state.getCallable(), home.nowMillis())
                : new BitSet(0);
    }

    private DayStandby createDayStandby() {
        return new DayStandby(terms, Objects.requireNonNull(round.findDay()), round::getCommittedKw);
    }

    private RoundEvent.Builder createStandDown(String reason) {
        return RoundEvent.newBuilder()
                .setStoodDown(StandDown.newBuilder()
                        .setAtMillis(home.nowMillis())
                        .setOrderedAtMillis(home.nowMillis())
                        .setReason(reason));
    }

    /** Returns null if there is no call, or if it waits for the probe answer of an owner that it calls. */
    private RoundEvent.@Nullable Builder decideCall(@Nullable StandbyCall call, BitSet overdueOwners) {
        awaitsOwners = call != null
                && (hasHardLimit()
                        || PledgeSets.fromNumbers(call.getNumbersList()).stream()
                                .anyMatch(round.getPledges()::isConditional))
                && readsFreshness()
                && home.nowMillis() < getCallLimitMillis() - Freshness.TOLERANCE_MILLIS
                && PledgeSets.subtract(
                                round.getPledges().findOwners(PledgeSets.fromNumbers(call.getNumbersList())),
                                overdueOwners)
                        .stream()
                        .anyMatch(owner -> !isFresh(owner));
        return call == null || awaitsOwners ? null : RoundEvent.newBuilder().setStandbyCalled(call);
    }

    /** Such a round still meets its target and its conditions, so it needs no solver to find that no call is due. */
    private boolean expectsEveryEffect() {
        return state.getSilent().isEmpty()
                && round.getSettlement().getDeferred().isEmpty()
                && round.getDisplaced().isEmpty()
                && round.selectCancelled().isEmpty();
    }

    /** Silent effects count toward {@code max_kw}, so this stays true whatever is acknowledged. It usually is after a call. */
    private boolean exceedsMaximumWithAnyCall() {
        if (terms.getMaxKw() == 0
                || round.findDay() != null
                || !round.getRules().has(Feature.BATCHED_ACKNOWLEDGEMENTS)) {
            return false;
        }
        var committed = new CommittedEffects(round);
        BitSet live = PledgeSets.subtract(committed.getMembers(), round.selectCancelled());
        long freeKw = terms.getMaxKw() - committed.getTotalKw(live);
        // A call can displace an effect whose condition is false.
        return state.getCallable().stream().allMatch(index -> getSmallestKw(index) > freeKw)
                && committed.solve(live).equals(live);
    }

    private long getSmallestKw(int index) {
        long minKw = round.getPledges().parseOffer(index).getTerms().getMinKw();
        return minKw == 0 || Mutation.STANDBY_MINIMUM_IGNORED.isActive()
                ? round.getPledges().getKw(index)
                : minKw;
    }

    private boolean mayWithholdEffect() {
        return !round.getSettlement().getDeferred().isEmpty()
                && !selectRetiredSupport().isEmpty();
    }

    /** Returns the kW that remain after {@code call}, without the deferred effects that need a retired owner: the notice cancels those. */
    private long computeIssuableKw(Selection committed, BitSet live, @Nullable StandbyCall call) {
        if (!mayWithholdEffect()) {
            return call == null ? committed.getTotalKw(committed.solve(live)) : call.getRemainingKw();
        }
        SortedMap<Integer, Long> calledKw = new TreeMap<>();
        BitSet kept = live;
        if (call != null) {
            IntStream.range(0, call.getNumbersCount())
                    .forEach(position -> calledKw.put(call.getNumbers(position) - 1, call.getCalledKw(position)));
            kept = PledgeSets.subtract(live, PledgeSets.fromNumbers(call.getDisplacedNumbersList()));
        }
        StandbyOrder standby =
                round.getPledges().compileSolver(terms, round.getRules()).createStandbyOrder();
        BitSet supported = standby.findHolding(committed, PledgeSets.subtract(kept, selectRetiredSupport()), calledKw);
        BitSet withheld = PledgeSets.subtract(round.getSettlement().getDeferred(), supported);
        return standby.computeRemainingKw(committed, PledgeSets.subtract(kept, withheld), calledKw);
    }

    /**
     * Returns whether {@code call} would leave too little of {@code max_kw} for a larger one, once the overdue owners have
     * answered. The notice does not wait with it, so it must neither restore a condition nor prevent a stand-down.
     */
    private boolean mayPostponeCall(StandbyCall call, Selection committed, BitSet live) {
        if (terms.getMaxKw() == 0
                || home.nowMillis() >= getPartialCallMillis()
                || call.getRemainingKw() >= terms.getTargetKw()) {
            return false;
        }
        long uncalledKw = committed.getTotalKw(committed.solve(live));
        if (computeIssuableKw(committed, live, /* call= */ null) < terms.getRequiredKw()
                || computeHoldingKw(call.getRemainingKw(), call) > uncalledKw) {
            return false;
        }
        StandbyCall callIfAnswered = selectCall(committed, live, new BitSet(0), new BitSet(0));
        return callIfAnswered != null
                && callIfAnswered.getRemainingKw() > call.getRemainingKw()
                && callIfAnswered.getRemainingKw()
                                + sumCalledKw(call, PledgeSets.fromNumbers(callIfAnswered.getNumbersList()))
                        > terms.getMaxKw();
    }

    private long getPartialCallMillis() {
        return terms.getWindow().getStartMillis() - PARTIAL_CALL_LEAD_MILLIS;
    }

    /** Returns the part of {@code totalKw}, a total after {@code call}, of the effects that precede it, restored ones included. */
    private static long computeHoldingKw(long totalKw, @Nullable StandbyCall call) {
        return call == null ? totalKw : totalKw - sumCalledKw(call, new BitSet(0));
    }

    private static long sumCalledKw(StandbyCall call, BitSet omitted) {
        return IntStream.range(0, call.getNumbersCount())
                .filter(position -> !omitted.get(call.getNumbers(position) - 1))
                .mapToLong(call::getCalledKw)
                .sum();
    }

    /**
     * A called pledge counts toward {@code max_kw} permanently, so a call of a stopped owner could exclude all others.
     * Without {@code max_kw}, freshness only tells on which pledges a condition may rest.
     */
    private boolean readsFreshness() {
        return (hasHardLimit()
                        || (usesSearch && state.getCallable().stream().anyMatch(round.getPledges()::isConditional)))
                && terms.getConfirmFirmPledges()
                && !state.getCallable().isEmpty()
                && canCall();
    }

    private boolean hasHardLimit() {
        return terms.getMaxKw() != 0 || round.findDay() != null;
    }

    private boolean isFresh(int ownerIndex) {
        return home.freshness().isFresh(round.getOrganizationId(ownerIndex), /* readyMillis= */ 0);
    }

    private BitSet findOverdueOwners() {
        return readsFreshness()
                ? PledgeSets.filter(
                        round.getPledges().findOwners(usesSearch ? selectUnreported() : state.getCallable()),
                        owner -> home.freshness().isOverdue(round.getOrganizationId(owner)))
                : new BitSet(0);
    }

    /** Returns the callable pledges, and the effects that their owners have not reported. */
    private BitSet selectUnreported() {
        AcceptedPledges pledges = round.getPledges();
        return PledgeSets.unite(
                state.getCallable(),
                PledgeSets.select(
                        pledges.size(),
                        index -> round.getCommittedKw(index) > 0
                                && pledges.getState(index).getEffectResponse() == EFFECT_RESPONSE_UNSPECIFIED));
    }

    /**
     * The wait uses at most half of the time in which a stand-down or a call is still possible. It withholds the notice,
     * so it also uses at most half of the time until the window starts.
     */
    private long getOverdueWaitEndMillis() {
        long lossMillis = state.getLossMillis();
        long standDownLimitMillis = terms.getWindow().getStartMillis() - Limits.STAND_DOWN_LEAD_MILLIS;
        long limitMillis = terms.getRequiredKw() != 0 && lossMillis <= standDownLimitMillis
                ? Math.min(standDownLimitMillis, getCallLimitMillis())
                : getCallLimitMillis();
        if (lossMillis < terms.getWindow().getStartMillis()) {
            limitMillis = Math.min(limitMillis, terms.getWindow().getStartMillis());
        }
        return lossMillis == 0
                ? 0
                : lossMillis + Math.min(getSilenceMillis(lossMillis), (limitMillis - lossMillis) / 2);
    }

    private long getSilenceMillis(long sinceMillis) {
        return Math.clamp(
                (terms.getWindow().getStartMillis() - sinceMillis) / 2,
                MIN_SILENCE_MILLIS,
                AcknowledgementTimeout.MAX_MILLIS);
    }

    private @Nullable StandbyCall selectCall(
            Selection committed, BitSet live, BitSet omittedOwners, BitSet unsupportiveOwners) {
        return selectCall(
                committed,
                live,
                omittedOwners,
                unsupportiveOwners,
                Objects.requireNonNull(round.findAssurance()).getExpired());
    }

    /**
     * A silent effect does not count toward the target. It counts toward {@code max_kw}, because its plant may act.
     *
     * @param unsupportiveOwners the owners on whose unreported pledges no other owner's call may rest
     * @param expired the pledges whose acknowledgement counts as expired
     */
    private @Nullable StandbyCall selectCall(
            Selection committed, BitSet live, BitSet omittedOwners, BitSet unsupportiveOwners, BitSet expired) {
        BitSet expected = PledgeSets.subtract(
                live, PledgeSets.unite(state.getSilent(), round.getSettlement().getDeferred()));
        long holdingKw = committed.getTotalKw(committed.solve(expected));
        if (holdingKw >= terms.getTargetKw() && (!usesSearch || holdingKw == committed.getTotalKw(expected))) {
            return null;
        }
        AcceptedPledges pledges = round.getPledges();
        Solver solver = pledges.compileSolver(terms, round.getRules());
        StandbyOrder standby = solver.createStandbyOrder();
        BitSet silentOwners = findSilentOwners();
        BitSet unreported = unsupportiveOwners.isEmpty() ? new BitSet(0) : selectUnreported();
        BitSet unassured = PledgeSets.intersect(expected, selectUnassuredSupport(expired));
        Stream<BitSet> ownerPledges = PledgeSets.unite(silentOwners, unsupportiveOwners).stream()
                .mapToObj(ownerIndex -> {
                    BitSet own = PledgeSets.subtract(pledges.selectByOwner(owner -> owner == ownerIndex), unassured);
                    return silentOwners.get(ownerIndex) ? own : PledgeSets.intersect(own, unreported);
                });
        // A set supports only the calls of its own members, and the unassured one has no callable member.
        List<BitSet> silentOwnerPledges = Stream.concat(
                        ownerPledges, unassured.isEmpty() ? Stream.empty() : Stream.of(unassured))
                .toList();
        int[] order = sortCallable(standby, silentOwners, omittedOwners);
        SortedMap<Integer, Long> calledKw;
        BitSet displaced = new BitSet(0);
        StandbyCall.Builder call = StandbyCall.newBuilder();
        if (usesSearch) {
            StandbySelection selection = solver.createStandbySelection(committed, live, expected, silentOwnerPledges);
            calledKw = selection.selectCall(order);
            displaced = selection.getDisplaced();
            isSearchLimited |= selection.isLimited();
            // Every round of a common deadline can fall silent at once. A decline's notice must not wait for more
            // blocks.
            boolean isCharged = round.getRules().has(Feature.BATCHED_ACKNOWLEDGEMENTS)
                    && !round.getSettlement().isNoticeDue();
            home.searchSteps().accept(selection.getStepCount() + (isCharged ? SEARCH_SETUP_STEPS : 0));
        } else {
            calledKw = standby.selectCall(committed, live, expected, order, silentOwnerPledges, terms);
        }
        if (calledKw.isEmpty()) {
            return null;
        }
        call.setRemainingKw(standby.computeRemainingKw(committed, PledgeSets.subtract(live, displaced), calledKw));
        PledgeSets.forEachNumber(displaced, call::addDisplacedNumbers);
        calledKw.forEach((index, kw) -> call.addNumbers(index + 1).addCalledKw(kw));
        return call.build();
    }

    /** Returns the pledges that count toward the target, but on which no call may rest: their declines would not arrive. */
    private BitSet selectUnassuredSupport(BitSet expired) {
        return PledgeSets.unite(expired, selectRetiredSupport());
    }

    private BitSet selectRetiredSupport() {
        return home.blockRules().has(Feature.UNSUPPORTIVE_RETIRED_OWNERS)
                ? round.getPledges().selectByOwner(round::isOwnerRetired)
                : new BitSet(0);
    }

    /** Returns the owners that have a silent effect and have reported nothing. */
    private BitSet findSilentOwners() {
        AcceptedPledges pledges = round.getPledges();
        BitSet reported = PledgeSets.select(
                pledges.size(),
                index -> !state.getTimedOut().get(index)
                        && pledges.getState(index).getEffectResponse() != EFFECT_RESPONSE_UNSPECIFIED);
        return PledgeSets.subtract(
                pledges.findOwners(PledgeSets.unite(state.getSilent(), state.getTimedOut())),
                pledges.findOwners(reported));
    }

    /**
     * Returns the merit order, except that the pledges of {@code silentOwners} come last. It omits an owner that has not
     * answered a timeout, because calling it would only prevent the notice or the stand-down.
     */
    private int[] sortCallable(StandbyOrder standby, BitSet silentOwners, BitSet omittedOwners) {
        AcceptedPledges pledges = round.getPledges();
        BitSet callable = selectCallable(omittedOwners);
        BitSet last = PledgeSets.intersect(callable, pledges.selectByOwner(silentOwners::get));
        return IntStream.concat(
                        Arrays.stream(standby.sortByMerit(PledgeSets.subtract(callable, last))),
                        Arrays.stream(standby.sortByMerit(last)))
                .toArray();
    }

    private BitSet selectCallable(BitSet omittedOwners) {
        AcceptedPledges pledges = round.getPledges();
        BitSet unreachableOwners = pledges.findOwners(PledgeSets.intersect(state.getTimedOut(), state.getSilent()));
        return PledgeSets.subtract(
                state.getCallable(), pledges.selectByOwner(PledgeSets.unite(unreachableOwners, omittedOwners)::get));
    }

    private boolean canCall() {
        return home.nowMillis() < getCallLimitMillis() && !state.hasStoodDown(home.nowMillis());
    }

    private boolean canCancelEffects() {
        return home.nowMillis() <= terms.getWindow().getStartMillis() - Limits.STAND_DOWN_LEAD_MILLIS
                && !state.hasStoodDown(home.nowMillis());
    }

    /** A call must arrive while some of the window remains before its end, and before the stand-down. */
    private long getCallLimitMillis() {
        StandDown standDown = state.findStandDown();
        if (standDown == null) {
            return round.getDeliveryLimitMillis();
        }
        return standDown.getAtMillis() <= terms.getWindow().getStartMillis()
                ? 0
                : standDown.getAtMillis() - Limits.DELIVERY_MARGIN_MILLIS;
    }

    private long getTimeoutMillis(AwaitedReports.Dispatch dispatch) {
        long timeoutMillis = terms.getAcknowledgeWithinMillis() != 0
                ? terms.getAcknowledgeWithinMillis() + Limits.DELIVERY_MARGIN_MILLIS
                : getSilenceMillis(dispatch.timeMillis());
        return dispatch.timeMillis() + timeoutMillis + Math.max(0, home.skippedMillis() - dispatch.skippedMillis());
    }

    private static PledgeNumbers toNumbers(BitSet indexes) {
        PledgeNumbers.Builder numbers = PledgeNumbers.newBuilder();
        PledgeSets.forEachNumber(indexes, numbers::addNumbers);
        return numbers.build();
    }
}
