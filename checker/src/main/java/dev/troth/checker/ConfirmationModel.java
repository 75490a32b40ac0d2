package dev.troth.checker;

import static dev.troth.checker.Check.FRESH_CONFIRMATION;

import dev.troth.proto.RoundEvent;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Follows how recently each organization has answered a version 2 round, and checks its confirmation events. */
final class ConfirmationModel {
    private static final long MIN_BOUND_MILLIS = 100;
    private static final long MAX_FIRST_BOUND_MILLIS = 1_000;
    private static final int MAX_DOUBLING_COUNT = 20;

    private static final long ANSWER_LIFETIME_MILLIS = 2_000;

    private record Answer(long requestMillis, long roundTripMillis, long shortestRoundTripMillis) {
        long getArrivalMillis() {
            return requestMillis + roundTripMillis;
        }
    }

    private final RoundModel round;
    private final Violations violations;
    private final Map<String, Answer> answers = new HashMap<>();

    /** The time of the Prepare messages that each organization has not echoed yet, oldest first. */
    private final Map<String, Deque<Long>> prepareMillis = new HashMap<>();

    /** The time of the unanswered Confirm of each awaited or silent organization. */
    private final Map<String, Long> confirmMillis = new HashMap<>();

    private final Set<String> silentIds = new HashSet<>();
    private long lastConfirmMillis;
    private int requestCount;

    ConfirmationModel(RoundModel round, Violations violations) {
        this.round = round;
        this.violations = violations;
    }

    /** Call it after the checks of {@code event}, which use the state before it. */
    void apply(RoundEvent event, String sender, long timeMillis) {
        switch (event.getKindCase()) {
            case ASKED_EARLY -> {
                recordPrepare(event.getAskedEarly().getNumbersList(), timeMillis);
                if (Terms.confirmsFirmPledges(round.terms)) {
                    recordConfirms(event.getAskedEarly().getOrganizationIdsList(), timeMillis);
                }
            }
            case VOTES_REQUESTED -> recordPrepare(event.getVotesRequested().getNumbersList(), timeMillis);
            case VOTES_RECEIVED -> recordEcho(sender, event.getVotesReceived().getRequestTimeMillis(), timeMillis);
            case APPLIED -> {
                if (round.outcome != null) {
                    recordAnswer(sender, round.outcome.getDecidedAtMillis(), timeMillis);
                }
            }
            case CONFIRMATION_REQUESTED ->
                applyRequest(event.getConfirmationRequested().getOrganizationIdsList(), timeMillis);
            case CONFIRMED -> {
                long echoedMillis = event.getConfirmed().getRequestTimeMillis();
                if (!confirmMillis.remove(sender, echoedMillis)) {
                    report("took an answer of " + sender + " to no outstanding Confirm");
                }
                silentIds.remove(sender);
                recordAnswer(sender, echoedMillis, timeMillis);
            }
            case CONFIRMATION_TIMED_OUT -> applyTimeout(timeMillis);
            case PARKED -> {
                if (isAwaiting()) {
                    report("parked while it awaited a confirmation");
                }
            }
            case DECIDED, ACTIVATED -> requestCount = 0;
            default -> {}
        }
    }

    boolean isSilent(String organizationId) {
        return silentIds.contains(organizationId);
    }

    /** Returns a test for the organizations that are fresh at {@code timeMillis}. */
    Predicate<String> matchFresh(long timeMillis) {
        if (!Terms.confirmsFirmPledges(round.terms)) {
            return _ -> true;
        }
        long boundMillis = computeBoundMillis();
        long lifetimeMillis = computeLifetimeMillis();
        return organizationId -> {
            Answer answer = answers.get(organizationId);
            return organizationId.equals(round.homeId)
                    || (answer != null
                            && !confirmMillis.containsKey(organizationId)
                            && timeMillis - answer.requestMillis() <= boundMillis
                            && timeMillis - answer.getArrivalMillis() <= lifetimeMillis);
        };
    }

    /** Returns the time that a capped round reserves for the Confirms before its expiry. */
    long estimateRefreshMillis() {
        long confirmMillis = getSlowestRoundTripMillis() * 5 / 4;
        int confirmCount = 1;
        while ((MAX_FIRST_BOUND_MILLIS << (confirmCount - 1)) < confirmMillis) {
            confirmCount++;
        }
        return confirmCount * confirmMillis;
    }

    private long computeLifetimeMillis() {
        return !round.blockVersion.includesVersion3()
                ? Long.MAX_VALUE
                : answers.values().stream()
                        .filter(answer -> answer.requestMillis() == lastConfirmMillis)
                        .mapToLong(answer -> answer.shortestRoundTripMillis() * 3 / 2)
                        .reduce(ANSWER_LIFETIME_MILLIS, Math::max);
    }

    private long getSlowestRoundTripMillis() {
        return answers.entrySet().stream()
                .filter(entry -> !isSilent(entry.getKey()))
                .mapToLong(entry -> entry.getValue().roundTripMillis())
                .max()
                .orElse(0);
    }

    private long computeBoundMillis() {
        long boundMillis = Math.clamp(2 * getSlowestRoundTripMillis(), MIN_BOUND_MILLIS, MAX_FIRST_BOUND_MILLIS);
        for (int request = 1; request < requestCount && request <= MAX_DOUBLING_COUNT; request++) {
            boundMillis *= 2;
        }
        return boundMillis;
    }

    private boolean isAwaiting() {
        return confirmMillis.size() > silentIds.size();
    }

    private void recordPrepare(List<Integer> numbers, long timeMillis) {
        numbers.stream()
                .map(round::findPledge)
                .filter(pledge -> pledge != null && !round.earlyRequests.isReadyUnasked(pledge))
                .map(pledge -> pledge.organizationId)
                .distinct()
                .forEach(id -> prepareMillis
                        .computeIfAbsent(id, _ -> new ArrayDeque<>())
                        .add(timeMillis));
    }

    private void recordEcho(String sender, long echoedMillis, long timeMillis) {
        if (echoedMillis == 0) {
            return;
        }
        Deque<Long> outstanding = prepareMillis.get(sender);
        if (outstanding == null || !outstanding.remove(echoedMillis)) {
            report("took request_time_millis=" + echoedMillis + " from " + sender + ", which answers no Prepare");
        }
        recordAnswer(sender, echoedMillis, timeMillis);
    }

    private void recordAnswer(String sender, long requestMillis, long timeMillis) {
        answers.merge(
                sender,
                new Answer(requestMillis, timeMillis - requestMillis, timeMillis - requestMillis),
                (earlier, later) -> later.requestMillis() >= earlier.requestMillis()
                        ? new Answer(
                                later.requestMillis(),
                                later.roundTripMillis(),
                                Math.min(
                                        later.roundTripMillis(),
                                        later.requestMillis() < earlier.getArrivalMillis()
                                                ? earlier.shortestRoundTripMillis()
                                                : earlier.roundTripMillis()))
                        : earlier);
    }

    private void applyRequest(List<String> organizationIds, long timeMillis) {
        boolean avoidsDeferral = round.outcome == null && isTooLateToActivate(timeMillis);
        if (isAwaiting()
                && !avoidsDeferral
                && (round.outcome != null
                        ? !round.blockVersion.includesVersion3()
                        : !areSufficient(organizationIds, timeMillis))) {
            report("sent Confirm while it awaited another that it needs");
        }
        if (!Terms.confirmsFirmPledges(round.terms)
                || (round.precommitted && round.outcome == null && !avoidsDeferral)) {
            report("sent a Confirm that no step needs");
        }
        recordConfirms(organizationIds, timeMillis);
        requestCount++;
    }

    private boolean isTooLateToActivate(long timeMillis) {
        long remainingMillis = round.terms.getWindow().getEndMillis() - round.getDeliveryMarginMillis() - timeMillis;
        return remainingMillis > 0
                && (round.isTooLateToDefer(timeMillis)
                        || (round.precommitted
                                && round.blockVersion.includesVersion3()
                                && remainingMillis <= getSlowestRoundTripMillis() * 5 / 4 + estimateRefreshMillis()));
    }

    /** Returns whether the answers of {@code organizationIds} alone would confirm the carrying set. */
    private boolean areSufficient(List<String> organizationIds, long timeMillis) {
        Predicate<String> needsNoConfirm =
                round.blockVersion.includesVersion3() ? matchFresh(timeMillis) : round.homeId::equals;
        RoundSolver solver = round.getSolver();
        BitSet carrying = solver.solveOffered(solver::canCarry);
        BitSet answering = solver.select(pledge ->
                needsNoConfirm.test(pledge.organizationId) || organizationIds.contains(pledge.organizationId));
        answering.and(carrying);
        return answering.equals(carrying)
                || (round.terms.getCapKw() == 0
                        && solver.conditions.solve(answering).equals(answering)
                        && solver.conditions.getTotalKw(answering) >= round.terms.getTargetKw());
    }

    private void recordConfirms(List<String> organizationIds, long timeMillis) {
        for (String id : organizationIds) {
            lastConfirmMillis = timeMillis;
            if (id.equals(round.homeId) || confirmMillis.put(id, timeMillis) != null) {
                report("sent Confirm to " + id + ", which is the home or owes an answer");
            }
        }
    }

    private void applyTimeout(long timeMillis) {
        if (!isAwaiting()) {
            report("timed out without an awaited confirmation");
        }
        long startMillis = round.blockVersion.includesVersion3()
                ? Math.max(lastConfirmMillis, round.graceStartMillis)
                : lastConfirmMillis;
        if (timeMillis
                < (round.outcome == null
                        ? round.getWaitEndMillis(startMillis, /* isForSharedVote= */ false)
                        : startMillis + Terms.getGraceMillis(round.terms))) {
            report("counted an organization as silent before its grace had elapsed");
        }
        silentIds.addAll(confirmMillis.keySet());
    }

    private void report(String detail) {
        violations.add(FRESH_CONFIRMATION, "round %s %s", round.id, detail);
    }
}
