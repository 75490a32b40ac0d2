package dev.troth.checker;

import static dev.troth.checker.Check.HARD_LIMITS;
import static dev.troth.checker.Check.NO_DOUBLE_COUNT;
import static dev.troth.checker.Check.STANDBY;
import static dev.troth.checker.Check.STAND_DOWN;
import static dev.troth.proto.DeclineCause.DECLINE_CAUSE_STAND_DOWN;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_SURPLUS;

import dev.troth.proto.Offer;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.PledgeNumbers;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.StandDown;
import dev.troth.proto.StandbyCall;
import dev.troth.protocol.json.Json;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows the standby pledges, the silent effects and the stand-down of a round at its home, and checks its hard limits. */
final class ContingencyModel {
    private static final long MARGIN_MILLIS = 5_000;
    private static final long MIN_SILENCE_MILLIS = 5_000;
    private static final long MAX_SILENCE_MILLIS = 15_000;
    private static final long CANCELLATION_LEAD_MILLIS = 30_000;

    @Nullable
    StandDown standDown;

    /** The block time of the round's last event. */
    long changeMillis;

    private final RoundModel round;
    private final RoundTerms terms;
    private final Violations violations;
    private boolean standDownReported;
    /** The block time of the last event that cancelled or silenced an effect. */
    private long lossMillis;

    ContingencyModel(RoundModel round, Violations violations) {
        this.round = round;
        this.terms = round.terms;
        this.violations = violations;
    }

    void apply(RoundEvent event, long timeMillis) {
        changeMillis = timeMillis;
        if (event.hasDecided()
                || event.hasAcknowledgementOverdue()
                || event.hasAcknowledgementTimedOut()
                || event.hasParticipantRetired()
                || Terms.isCancelling(event.getEffectReported().getResponse())) {
            lossMillis = timeMillis;
        }
        if (event.getStandbySearchLimited() && createOracle().isPresent() && isExactInstance()) {
            violations.add(STANDBY, "round %s had no cause for standby_search_limited", round.id);
        }
        switch (event.getKindCase()) {
            case OFFER_ANSWERED -> {
                if (event.getOfferAnswered().hasNumber()) {
                    checkAccepted(event.getOfferAnswered().getOffer());
                }
            }
            case DECIDED -> applyDecision(event.getDecided().getSummary(), timeMillis);
            case ACTIVATED ->
                listPledges(event.getActivated().getNumbersList())
                        .forEach(pledge -> pledge.dispatchMillis = timeMillis);
            case EFFECT_REPORTED -> {
                standDownReported |= event.getEffectReported().getCause() == DECLINE_CAUSE_STAND_DOWN;
                listPledges(List.of(event.getEffectReported().getNumber())).forEach(pledge -> pledge.reported = true);
            }
            case STANDBY_CALLED -> applyCall(event.getStandbyCalled(), timeMillis);
            case STANDBY_RELEASED ->
                applyRelease(listPledges(event.getStandbyReleased().getNumbersList()), timeMillis);
            case ACKNOWLEDGEMENT_OVERDUE ->
                applySilence(event.getAcknowledgementOverdue(), /* cancels= */ false, timeMillis);
            case ACKNOWLEDGEMENT_TIMED_OUT ->
                applySilence(event.getAcknowledgementTimedOut(), /* cancels= */ true, timeMillis);
            case STOOD_DOWN -> applyStandDown(event.getStoodDown(), timeMillis);
            case NOTICE_SENT -> checkNotice(event.getNoticeSent().getRemainingKw(), timeMillis);
            case SETTLED -> {
                if (round.pledges.stream().anyMatch(HomePledge::isCallable)) {
                    violations.add(STANDBY, "round %s settled without releasing its standby pledges", round.id);
                }
            }
            default -> {}
        }
    }

    /** Returns whether standby or a wait for acknowledgements can keep the round from having settled by {@code timeMillis}. */
    boolean mayDelaySettlement(long timeMillis) {
        if (round.outcome == null || (terms.getStandbyKw() == 0 && terms.getAcknowledgeWithinMillis() == 0)) {
            return false;
        }
        return changeMillis + terms.getAcknowledgeWithinMillis() + MARGIN_MILLIS > timeMillis
                || (canCall(timeMillis) && round.pledges.stream().anyMatch(HomePledge::isCallable));
    }

    /** Returns whether a call under {@code max_kw}, and so the notice, can be waiting for the answer to a probe. */
    boolean awaitsStandbyOwner(HomeModel home) {
        return awaitsOverdueOwner(home)
                || (terms.getStandbyKw() != 0
                        && (terms.getMaxKw() != 0 || round.day != null || hasConditionalStandby())
                        && round.pledges.stream()
                                .anyMatch(pledge -> pledge.isCallable() && home.probes.isAwaited(pledge.organizationId))
                        && canCall(home.timeMillis)
                        && hasShortfall());
    }

    /** Since version 5, a false condition of an expected effect is a reason for a call too. */
    private boolean hasShortfall() {
        RoundSolver solver = round.getSolver();
        if (round.day != null) {
            return solver.missesTarget(solveExpected(), terms.getWindow());
        }
        long holdingKw = solver.sumCalledKw(solveExpected());
        return holdingKw < terms.getTargetKw()
                || (round.blockVersion.includesVersion5()
                        && holdingKw
                                < solver.sumCalledKw(
                                        solver.select(pledge -> pledge.isCommitted() && isExpected(pledge))));
    }

    /** Returns whether the wait of {@link #awaitsStandbyOwner} will end, by an answer or a timeout. */
    boolean probesStandbyOwner(HomeModel home) {
        return awaitsOverdueOwner(home)
                || (awaitsStandbyOwner(home)
                        && round.pledges.stream()
                                .anyMatch(pledge -> pledge.isCallable()
                                        && home.probes.isAwaited(pledge.organizationId)
                                        && home.probes.hasUnansweredProbe(pledge.organizationId)));
    }

    /** Since version 5, a call of a conditional pledge probes the owners too. */
    private boolean hasConditionalStandby() {
        return round.blockVersion.includesVersion5()
                && round.pledges.stream()
                        .anyMatch(pledge ->
                                pledge.isCallable() && getTerms(pledge).hasCondition());
    }

    /** Since version 5, a call may wait a bounded time for an owner whose answer or renewal could improve it. */
    private boolean awaitsOverdueOwner(HomeModel home) {
        return round.blockVersion.includesVersion5()
                && home.timeMillis < lossMillis + MAX_SILENCE_MILLIS
                && round.pledges.stream().anyMatch(HomePledge::isCallable)
                && (mayAwaitRenewal()
                        || round.pledges.stream()
                                .anyMatch(pledge -> (pledge.isCallable() || (pledge.isCommitted() && !pledge.reported))
                                        && home.probes
                                                .getEvidence(pledge.organizationId)
                                                .getOverdue()))
                && canCall(home.timeMillis)
                && hasShortfall();
    }

    private boolean mayAwaitRenewal() {
        return hasConditionalStandby()
                && Terms.confirmsFirmPledges(terms)
                && round.pledges.stream()
                        .anyMatch(pledge -> round.isExcludedFromConditions(pledge)
                                && !round.retiredIds.contains(pledge.organizationId));
    }

    /** Returns the definition of the next call, if no owner is silent or overdue and no call can rest on an unsupportive effect. */
    private Optional<StandbyOracle> createOracle() {
        ClosingModel closing = round.closing;
        if (closing == null
                || round.day != null
                || !round.blockVersion.includesVersion5()
                || !findSilentOwnerIds().isEmpty()
                || (hasConditionalStandby() && round.pledges.stream().anyMatch(round::isExcludedFromConditions))
                || !findUnreachableOwnerIds().isEmpty()
                || round.pledges.stream().anyMatch(pledge -> closing.isOverdue(pledge.organizationId))) {
            return Optional.empty();
        }
        RoundSolver solver = round.getSolver();
        long[] liveKw = round.pledges.stream()
                .mapToLong(pledge -> pledge.isLive() ? pledge.committedKw : 0)
                .toArray();
        long[] expectedKw = round.pledges.stream()
                .mapToLong(pledge -> isExpected(pledge) ? pledge.committedKw : 0)
                .toArray();
        return Optional.of(new StandbyOracle(
                terms,
                solver.offers,
                solver.conditions,
                liveKw,
                expectedKw,
                solver.select(round::isExcludedFromConditions),
                solver.select(HomePledge::isCallable)));
    }

    private boolean isExactInstance() {
        RoundSolver solver = round.getSolver();
        BitSet active = solver.select(pledge -> pledge.isCommitted() || pledge.retained);
        return new SelectionOracle(terms, solver.offers, solver.conditions, active, new BitSet(), List.of())
                .isExactInstance();
    }

    /** Returns whether the defined call is known, and leaves at least {@code requiredKw} that can be issued. */
    private boolean canRestore(long requiredKw, long timeMillis) {
        return canCall(timeMillis)
                && createOracle()
                        .flatMap(oracle -> oracle.findCall()
                                .map(callKw -> oracle.getRemainingKw()
                                        - round.getSolver().sumWithheldKwAfter(mapCalledKw(callKw))))
                        .filter(issuableKw -> issuableKw >= requiredKw)
                        .isPresent();
    }

    private static Map<Integer, Long> mapCalledKw(long[] callKw) {
        Map<Integer, Long> kwByIndex = new HashMap<>();
        SelectionOracle.selectCalled(callKw).stream().forEach(index -> kwByIndex.put(index, callKw[index]));
        return kwByIndex;
    }

    private void applyDisplacement(List<HomePledge> displaced, long[] callKw) {
        BitSet holding = round.getSolver().solveCalled(HomePledge::isLive);
        if (!round.blockVersion.includesVersion5()
                || terms.getMaxKw() == 0
                || round.getSolver().sumRemainingKwAfter(mapCalledKw(callKw)) <= terms.getMaxKw()
                || displaced.stream()
                        .anyMatch(pledge ->
                                !pledge.isCommitted() || !pledge.isLive() || holding.get(pledge.number - 1))) {
            violations.add(STANDBY, "round %s displaced an effect that holds, or that fits max_kw", round.id);
        }
        displaced.forEach(pledge -> pledge.displaced = true);
    }

    private void checkAccepted(Offer offer) {
        boolean counts = Terms.getProduct(offer.getProduct()).equals(Terms.getProduct(terms.getProduct()));
        if ((terms.hasMaxPricePerMwh() && offer.getTerms().getPricePerMwh() > terms.getMaxPricePerMwh())
                || (counts && terms.getZonesCount() > 0 && !terms.getZonesList().contains(offer.getZone()))) {
            violations.add(
                    HARD_LIMITS, "round %s accepted name=%s despite its price or zone", round.id, offer.getName());
        }
    }

    private void applyDecision(OutcomeSummary summary, long timeMillis) {
        checkMaximum(summary.getCommittedKw());
        ClosingModel closing = round.closing;
        round.pledges.forEach(pledge -> pledge.dispatchMillis = timeMillis);
        List<HomePledge> retained =
                round.pledges.stream().filter(HomePledge::isCallable).toList();
        if (closing == null || (retained.isEmpty() && terms.getStandbyKw() == 0)) {
            return;
        }
        retained.forEach(pledge -> pledge.retained = true);
        if (round.day != null) {
            return;
        }
        round.pledges.forEach(
                pledge -> pledge.silent = pledge.isCommitted() && !closing.isFresh(pledge.organizationId));
        Predicate<HomePledge> isEligible = pledge ->
                getTerms(pledge).getStandby() && pledge.countedKw > 0 && closing.isFresh(pledge.organizationId);
        Predicate<HomePledge> isNeeded = pledge -> retained.stream()
                        .filter(other ->
                                precedes(other, pledge) && !getTerms(other).hasCondition())
                        .mapToLong(other -> other.kw)
                        .sum()
                < terms.getStandbyKw();
        boolean isCovered = retained.stream().mapToLong(pledge -> pledge.kw).sum() >= terms.getStandbyKw();
        boolean skipsPledge = round.pledges.stream()
                .anyMatch(pledge -> pledge.disposition == DISPOSITION_SURPLUS
                        && isEligible.test(pledge)
                        && !getTerms(pledge).hasCondition()
                        && (!isCovered || retained.stream().anyMatch(other -> precedes(pledge, other))));
        if (skipsPledge || !retained.stream().allMatch(isEligible.and(isNeeded))) {
            violations.add(
                    STANDBY, "round %s did not retain the cheapest consenting pledges of fresh owners", round.id);
        }
    }

    private void applyCall(StandbyCall call, long timeMillis) {
        List<HomePledge> called = listPledges(call.getNumbersList());
        if (called.isEmpty()
                || called.size() != call.getCalledKwCount()
                || !called.stream().allMatch(HomePledge::isCallable)) {
            violations.add(NO_DOUBLE_COUNT, "round %s called a pledge that is not on standby", round.id);
            return;
        }
        RoundSolver solver = round.getSolver();
        if (!canCall(timeMillis) || !hasShortfall()) {
            violations.add(STANDBY, "round %s called at %d, too late or without a shortfall", round.id, timeMillis);
        }
        if (round.day != null) {
            applyCallByInterval(createDayChecker(round.day, timeMillis), called, call, timeMillis);
            return;
        }
        boolean hasAlternative =
                solver.sumCalledKw(solveExpected()) < terms.getTargetKw() && canAvoidOverdueOwners(timeMillis);
        long[] callKw = new long[round.pledges.size()];
        for (int position = 0; position < called.size(); position++) {
            callKw[called.get(position).number - 1] = call.getCalledKw(position);
        }
        createOracle()
                .flatMap(StandbyOracle::findCall)
                .filter(definedKw -> !Arrays.equals(definedKw, callKw))
                .ifPresent(definedKw -> violations.add(
                        STANDBY,
                        "round %s called %s kW, but the merit order calls %s",
                        round.id,
                        Arrays.toString(callKw),
                        Arrays.toString(definedKw)));
        if (call.getDisplacedNumbersCount() > 0) {
            applyDisplacement(listPledges(call.getDisplacedNumbersList()), callKw);
        }
        commitCalled(called, call, timeMillis);
        BitSet expected = solveExpected();
        for (HomePledge pledge : called) {
            if (!expected.get(pledge.number - 1)
                    || pledge.committedKw > pledge.kw
                    || pledge.committedKw < Terms.getMinKw(getTerms(pledge))) {
                violations.add(
                        STANDBY,
                        "round %s called %s with a false condition or a wrong amount",
                        round.id,
                        pledge.getId());
            }
        }
        checkMaximum(sumRemainingKw());
        if (sumIssuableKw(Map.of()) < terms.getRequiredKw() && canCancel(timeMillis)) {
            violations.add(STAND_DOWN, "round %s called standby that cannot prevent its stand-down", round.id);
        }
        checkSupport(called, expected, hasAlternative);
        HomePledge last = called.stream().max(createCallOrder()).orElseThrow();
        BitSet others = solver.solveCalled(pledge -> expected.get(pledge.number - 1) && pledge.number != last.number);
        // The condition of a pledge in the same call is no reason for it.
        BitSet restored = solver.select(pledge ->
                expected.get(pledge.number - 1) && !others.get(pledge.number - 1) && !called.contains(pledge));
        boolean restoresCondition = round.blockVersion.includesVersion5() && solver.sumCalledKw(restored) > 0;
        if ((solver.sumCalledKw(others) >= terms.getTargetKw() && !restoresCondition)
                || (terms.getMaxKw() == 0
                        && streamUnconditionalStandby()
                                .filter(pledge -> !round.blockVersion.includesVersion5() || canReplace(pledge, last))
                                .anyMatch(pledge -> createCallOrder().compare(pledge, last) < 0))) {
            violations.add(STANDBY, "round %s called %s needlessly or out of merit order", round.id, last.getId());
        }
    }

    private void applyCallByInterval(
            DayStandbyChecker checker, List<HomePledge> called, StandbyCall call, long timeMillis) {
        checker.checkNeed(called, ContingencyModel::isExpected);
        BitSet holding = round.getSolver().solveCalled(HomePledge::isLive);
        for (HomePledge pledge : listPledges(call.getDisplacedNumbersList())) {
            if (holding.get(pledge.number - 1) || !pledge.isLive()) {
                violations.add(STANDBY, "round %s displaced an effect that holds", round.id);
            }
            pledge.displaced = true;
        }
        commitCalled(called, call, timeMillis);
        checker.checkCall(called, call);
        ClosingModel closing = Objects.requireNonNull(round.closing);
        if (canCall(timeMillis + ProbeModel.TOLERANCE_MILLIS)
                && called.stream()
                        .map(pledge -> pledge.organizationId)
                        .anyMatch(id -> !closing.isOverdue(id) && !closing.hasRecentAnswer(id))) {
            violations.add(STANDBY, "round %s spent its limits on an owner that is not fresh", round.id);
        }
    }

    private static void commitCalled(List<HomePledge> called, StandbyCall call, long timeMillis) {
        for (int position = 0; position < called.size(); position++) {
            HomePledge pledge = called.get(position);
            pledge.disposition = DISPOSITION_COMMITTED;
            pledge.committedKw = call.getCalledKw(position);
            pledge.activated = true;
            pledge.dispatchMillis = timeMillis;
        }
    }

    private DayStandbyChecker createDayChecker(DayModel day, long timeMillis) {
        return new DayStandbyChecker(round, day, standDown, timeMillis, violations);
    }

    /** Returns whether the call has missed the target, or meets it with {@code uncalled} in place of {@code called}. */
    private boolean canReplace(HomePledge uncalled, HomePledge called) {
        RoundSolver solver = round.getSolver();
        BitSet others = solver.solveCalled(pledge -> isExpected(pledge) && pledge.number != called.number);
        // The support of a conditional call can need the dearer pledge.
        return round.pledges.stream()
                        .noneMatch(
                                pledge -> pledge.activated && getTerms(pledge).hasCondition())
                && (solver.sumCalledKw(solveExpected()) < terms.getTargetKw()
                        || (solver.sumCalledKw(others) + uncalled.kw >= terms.getTargetKw()
                                // Only the oracle tells whether it would restore the same conditions.
                                && solver.sumCalledKw(others) + called.committedKw
                                        == solver.sumCalledKw(solveExpected())));
    }

    /** Returns whether unconditional standby of owners that are not overdue fits {@code max_kw}, and prevents a stand-down. */
    private boolean canAvoidOverdueOwners(long timeMillis) {
        // A call can restore the condition of every live pledge.
        long freeKw = terms.getMaxKw()
                - round.pledges.stream()
                        .filter(HomePledge::isLive)
                        .mapToLong(pledge -> pledge.committedKw)
                        .sum();
        ClosingModel closing = Objects.requireNonNull(round.closing);
        Map<Integer, Long> kwByIndex = new HashMap<>();
        for (HomePledge pledge :
                streamUnconditionalStandby().sorted(createCallOrder()).toList()) {
            if (!closing.isOverdue(pledge.organizationId) && Terms.getMinKw(getTerms(pledge)) <= freeKw) {
                long kw = Math.min(pledge.kw, freeKw);
                kwByIndex.put(pledge.number - 1, kw);
                freeKw -= kw;
            }
        }
        return !kwByIndex.isEmpty() && (!canCancel(timeMillis) || sumIssuableKw(kwByIndex) >= terms.getRequiredKw());
    }

    private void checkSupport(List<HomePledge> called, BitSet expected, boolean hasAlternative) {
        Set<String> unreachableIds = findUnreachableOwnerIds();
        if (called.stream().anyMatch(pledge -> unreachableIds.contains(pledge.organizationId))) {
            violations.add(STANDBY, "round %s called an owner that has not answered a timeout", round.id);
        }
        ClosingModel closing = Objects.requireNonNull(round.closing);
        if (terms.getMaxKw() != 0 && canCall(changeMillis + ProbeModel.TOLERANCE_MILLIS)) {
            if (called.stream()
                    .map(pledge -> pledge.organizationId)
                    .anyMatch(id -> closing.isOverdue(id) ? hasAlternative : !closing.hasRecentAnswer(id))) {
                violations.add(STANDBY, "round %s spent its max_kw on an owner that is not fresh", round.id);
            }
        }
        Set<String> silentIds = findSilentOwnerIds();
        Predicate<HomePledge> isKnownOverdue = pledge ->
                round.blockVersion.includesVersion5() && !pledge.reported && closing.isOverdue(pledge.organizationId);
        called.stream()
                .collect(Collectors.groupingBy(pledge -> pledge.organizationId))
                .forEach((ownerId, own) -> {
                    BitSet supported = round.getSolver()
                            .solveCalled(pledge -> expected.get(pledge.number - 1)
                                    && !round.isExcludedFromConditions(pledge)
                                    && (pledge.organizationId.equals(ownerId)
                                            || !(silentIds.contains(pledge.organizationId)
                                                    || isKnownOverdue.test(pledge))));
                    if (!own.stream().allMatch(pledge -> supported.get(pledge.number - 1))) {
                        violations.add(
                                STANDBY,
                                "round %s called a pledge of %s that rests on a silent owner or an unassured effect",
                                round.id,
                                ownerId);
                    }
                });
    }

    private void applyRelease(List<HomePledge> released, long timeMillis) {
        boolean haveEnded =
                round.day != null && released.stream().allMatch(createDayChecker(round.day, timeMillis)::hasEnded);
        if ((canCall(timeMillis) && !haveEnded) || !released.stream().allMatch(HomePledge::isCallable)) {
            violations.add(
                    STANDBY, "round %s released a pledge that is not on standby or can still be called", round.id);
        }
        released.forEach(pledge -> pledge.disposition = DISPOSITION_SURPLUS);
    }

    private void applySilence(PledgeNumbers numbers, boolean cancels, long timeMillis) {
        long withinMillis = terms.getAcknowledgeWithinMillis();
        if (cancels != (withinMillis != 0 && canCancel(timeMillis))) {
            violations.add(STAND_DOWN, "round %s treated silence at %d with cancels=%b", round.id, timeMillis, cancels);
        }
        for (HomePledge pledge : listPledges(numbers.getNumbersList())) {
            long timeoutMillis = withinMillis != 0
                    ? withinMillis + MARGIN_MILLIS
                    : Math.clamp(
                            (terms.getWindow().getStartMillis() - pledge.dispatchMillis) / 2,
                            MIN_SILENCE_MILLIS,
                            MAX_SILENCE_MILLIS);
            if (!pledge.isCommitted() || pledge.reported || timeMillis < pledge.dispatchMillis + timeoutMillis) {
                violations.add(STANDBY, "round %s took %s for silent at %d", round.id, pledge.getId(), timeMillis);
            }
            pledge.silent = true;
            pledge.timedOut = cancels;
        }
    }

    private void applyStandDown(StandDown order, long timeMillis) {
        boolean hasCause = !order.getEndedBy().isEmpty()
                || (canCancel(timeMillis)
                        && (round.day == null
                                ? sumIssuableKw(Map.of()) < terms.getRequiredKw()
                                : createDayChecker(round.day, timeMillis).missesRequiredKw())
                        && !canRestore(terms.getRequiredKw(), timeMillis));
        if (!hasCause
                || order.getAtMillis() < timeMillis
                || order.getAtMillis()
                        >= (standDown == null ? terms.getWindow().getEndMillis() : standDown.getAtMillis())) {
            violations.add(STAND_DOWN, "round %s had no cause for the stand-down %s", round.id, Json.print(order));
        }
        standDown = order;
    }

    private void checkNotice(long remainingKw, long timeMillis) {
        DayStandbyChecker dayChecker = round.day == null ? null : createDayChecker(round.day, timeMillis);
        if ((dayChecker == null ? remainingKw < terms.getRequiredKw() : dayChecker.missesRequiredKw())
                && canCancel(timeMillis)) {
            violations.add(STAND_DOWN, "round %s did not stand down with remaining_kw=%d", round.id, remainingKw);
        }
        if (dayChecker != null) {
            dayChecker.checkNothingIsCallable(
                    canCall(timeMillis) ? streamUnconditionalStandby().toList() : List.of());
            return;
        }
        if (remainingKw < terms.getTargetKw()
                && canCall(timeMillis)
                && (terms.getMaxKw() == 0
                        ? streamUnconditionalStandby().findAny().isPresent()
                        : canRestore(terms.getTargetKw(), timeMillis))) {
            violations.add(STANDBY, "round %s reported a shortfall before calling its standby pledges", round.id);
        }
    }

    private void checkMaximum(long totalKw) {
        if (terms.getMaxKw() != 0 && totalKw > terms.getMaxKw()) {
            violations.add(HARD_LIMITS, "round %s has %d kW in effect, above its max_kw", round.id, totalKw);
        }
    }

    /** Returns the owners that have a silent effect, and have sent no report in time. */
    private Set<String> findSilentOwnerIds() {
        Set<String> silentIds = round.pledges.stream()
                .filter(pledge -> pledge.silent)
                .map(pledge -> pledge.organizationId)
                .collect(Collectors.toCollection(HashSet::new));
        round.pledges.stream()
                .filter(pledge -> pledge.reported && !pledge.timedOut)
                .forEach(pledge -> silentIds.remove(pledge.organizationId));
        return silentIds;
    }

    private Comparator<HomePledge> createCallOrder() {
        Set<String> silentIds = findSilentOwnerIds();
        return Comparator.comparing((HomePledge pledge) -> silentIds.contains(pledge.organizationId))
                .thenComparingLong(pledge -> getTerms(pledge).getPricePerMwh())
                .thenComparingInt(pledge -> pledge.number);
    }

    private boolean precedes(HomePledge first, HomePledge second) {
        long difference = getTerms(first).getPricePerMwh() - getTerms(second).getPricePerMwh();
        return difference == 0 ? first.number < second.number : difference < 0;
    }

    private Stream<HomePledge> streamUnconditionalStandby() {
        Set<String> unreachableIds = findUnreachableOwnerIds();
        return round.pledges.stream()
                .filter(pledge -> pledge.isCallable()
                        && !unreachableIds.contains(pledge.organizationId)
                        && !getTerms(pledge).hasCondition());
    }

    private Set<String> findUnreachableOwnerIds() {
        return round.pledges.stream()
                .filter(pledge -> pledge.timedOut && !pledge.reported)
                .map(pledge -> pledge.organizationId)
                .collect(Collectors.toSet());
    }

    private BitSet solveExpected() {
        return round.getSolver().solveCalled(ContingencyModel::isExpected);
    }

    private static boolean isExpected(HomePledge pledge) {
        return pledge.isLive() && (pledge.reported || !pledge.silent) && (pledge.activated || !pledge.deferred);
    }

    private long sumRemainingKw() {
        return round.getSolver().sumCalledKw(round.getSolver().solveCalled(HomePledge::isLive));
    }

    private long sumIssuableKw(Map<Integer, Long> kwByIndex) {
        return round.getSolver().sumRemainingKwAfter(kwByIndex)
                - round.getSolver().sumWithheldKwAfter(kwByIndex);
    }

    private boolean canCall(long timeMillis) {
        if (standDown == null) {
            return timeMillis < terms.getWindow().getEndMillis() - round.getDeliveryMarginMillis();
        }
        return !standDownReported
                && standDown.getAtMillis() > terms.getWindow().getStartMillis()
                && timeMillis < standDown.getAtMillis() - MARGIN_MILLIS;
    }

    private boolean canCancel(long timeMillis) {
        return timeMillis + CANCELLATION_LEAD_MILLIS <= terms.getWindow().getStartMillis()
                && (standDown == null || (!standDownReported && timeMillis < standDown.getAtMillis()));
    }

    private PledgeTerms getTerms(HomePledge pledge) {
        return round.getSolver().offers.get(pledge.number - 1).getTerms();
    }

    private List<HomePledge> listPledges(List<Integer> numbers) {
        return numbers.stream().map(round::findPledge).filter(Objects::nonNull).toList();
    }
}
