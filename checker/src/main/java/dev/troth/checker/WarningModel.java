package dev.troth.checker;

import static dev.troth.checker.Check.WARNINGS;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;

import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.Warning;
import dev.troth.proto.Window;
import dev.troth.protocol.json.Json;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows the acknowledgements of a version 4 round at its home, and checks its warnings. */
final class WarningModel {
    private static final long MAX_TIMEOUT_MILLIS = 15_000;
    private static final long STARTED_WINDOW_TIMEOUT_MILLIS = 1_000;
    private static final long NOTICE_WAIT_MILLIS = 1_000;
    private static final long MIN_UPDATE_DELAY_MILLIS = 100;
    private static final long OFFER_BYTES_PER_DELAY_MILLISECOND = 1_000;
    private static final long BACKLOG_MILLIS_PER_REASSESSMENT = 4;
    private static final long LEAD_DIVISOR = 8;
    private static final long MIN_BACKLOG_LIMIT_MILLIS = 1_000;

    /** The list of a Warning that names a pledge. */
    enum Status {
        UNACKNOWLEDGED(Warning.UNACKNOWLEDGED_NUMBERS_FIELD_NUMBER),
        AT_RISK(Warning.AT_RISK_NUMBERS_FIELD_NUMBER),
        CANCELLED(Warning.CANCELLED_NUMBERS_FIELD_NUMBER),
        ASSURED(Warning.ASSURED_NUMBERS_FIELD_NUMBER);

        private final int fieldNumber;

        Status(int fieldNumber) {
            this.fieldNumber = fieldNumber;
        }

        static void applyWarning(Warning warning, Map<Integer, Status> statusesByNumber) {
            for (Status status : values()) {
                status.streamNumbers(warning).forEach(number -> statusesByNumber.put(number, status));
            }
        }

        FieldDescriptor getField() {
            return Warning.getDescriptor().findFieldByNumber(fieldNumber);
        }

        Stream<Integer> streamNumbers(Warning warning) {
            return ((List<?>) warning.getField(getField())).stream().map(Integer.class::cast);
        }
    }

    final List<Warning> sentWarnings = new ArrayList<>(0);

    /** The block time of the last warning. */
    long warningMillis;

    /** The owners that the home has logged as unreachable. {@link OwnerReachabilityChecker} checks them. */
    Set<String> unreachableIds = Set.of();

    private final RoundModel round;
    private final Violations violations;
    private final BitSet expiredNumbers = new BitSet();
    private long changeMillis;

    /** Whether an acknowledgement has followed the last warning, and has left others outstanding. */
    private boolean awaitsReassessment;

    private boolean wasReassessed;

    /** Since when a notice has been due, or {@link Long#MAX_VALUE}. */
    private long noticeDueMillis = Long.MAX_VALUE;

    /** What the receivers have as {@code remaining_kw}, or null if it was sent before rules version 5. */
    private @Nullable Long announcedKw;

    /** What the warnings so far have said of each pledge number. The others count as assured. */
    private final Map<Integer, Status> statuses = new HashMap<>();

    WarningModel(RoundModel round, Violations violations) {
        this.round = round;
        this.violations = violations;
    }

    void apply(RoundEvent event, long timeMillis) {
        HomePledge reported = round.findPledge(event.getEffectReported().getNumber());
        if (reported != null && event.getEffectReported().getResponse() == EFFECT_RESPONSE_ACKNOWLEDGED) {
            Window window = round.day == null ? round.getWindow() : round.day.getWindow(reported);
            reported.acknowledged |= timeMillis < window.getEndMillis();
        }
        if (round.blockVersion.includesVersion5() && (event.hasDecided() || event.hasNoticeSent())) {
            announcedKw = event.hasDecided()
                    ? event.getDecided().getSummary().getCommittedKw()
                    : event.getNoticeSent().getRemainingKw();
        }
        noticeDueMillis = awaitsNotice() ? Math.min(noticeDueMillis, timeMillis) : Long.MAX_VALUE;
        switch (event.getKindCase()) {
            case WARNING_SENT -> applyWarning(event.getWarningSent(), timeMillis);
            case APPLIED,
                    ACTIVATED,
                    ACTIVATION_APPLIED,
                    EFFECT_REPORTED,
                    NOTICE_SENT,
                    STANDBY_CALLED,
                    ACKNOWLEDGEMENT_TIMED_OUT,
                    PARTICIPANT_RETIRED -> changeMillis = timeMillis;
            case EFFECTS_ACKNOWLEDGED -> applyAcknowledgements(timeMillis);
            case VALIDITY_REPORTED -> {
                expiredNumbers.set(
                        event.getValidityReported().getNumber(),
                        event.getValidityReported().getExpired());
                changeMillis = timeMillis;
            }
            case OWNER_REACHABILITY_CHANGED -> {
                unreachableIds = Set.copyOf(event.getOwnerReachabilityChanged().getUnreachableOrganizationsList());
                changeMillis = timeMillis;
            }
            default -> {}
        }
    }

    /** Checks that the last warning, or the absence of one, is accurate if an update was due by {@code timeMillis}. */
    void checkIsCurrent(long timeMillis) {
        if (Math.max(getTimeoutMillis(), changeMillis + getMaxUpdateDelayMillis()) > timeMillis) {
            return;
        }
        Warning missing = findMissingWarning();
        if (missing != null && changeMillis + getMaxUpdateDelayMillis() + getMaxBacklogMillis(missing) <= timeMillis) {
            violations.add(WARNINGS, "round %s did not send the warning %s", round.id, Json.print(missing));
        }
    }

    /** Returns null if the last warning, or the absence of one, is accurate. */
    @Nullable
    Warning findMissingWarning() {
        Warning expected = computeWarning();
        round.releaseSolver();
        return isKnown(expected) ? null : expected;
    }

    /** The home's delay grows with the size of the round. */
    long getMaxUpdateDelayMillis() {
        return MIN_UPDATE_DELAY_MILLIS + round.sumOfferBytes() / OFFER_BYTES_PER_DELAY_MILLISECOND;
    }

    /** Returns how long the home's other rounds may delay {@code missing}, which is 0 unless that only reduces the risk. */
    long getMaxBacklogMillis(Warning missing) {
        boolean reducesRisk = awaitsReassessment
                && missing.getAssuredKw() >= sentWarnings.getLast().getAssuredKw()
                && missing.getUnacknowledgedNumbersCount() + missing.getCancelledNumbersCount() == 0
                && missing.getAtRiskNumbersList().stream()
                        .allMatch(number -> statuses.get(number) == Status.UNACKNOWLEDGED);
        long leadMillis = round.terms.getWindow().getStartMillis() - warningMillis;
        return reducesRisk
                ? Math.min(
                        BACKLOG_MILLIS_PER_REASSESSMENT * round.home.reassessedRoundCount,
                        Math.max(MIN_BACKLOG_LIMIT_MILLIS, leadMillis / LEAD_DIVISOR))
                : 0;
    }

    /** Requires that the round has applied the acknowledgements. */
    private void applyAcknowledgements(long timeMillis) {
        boolean leavesOthers = round.pledges.stream().anyMatch(pledge -> pledge.isCommitted() && !pledge.responded);
        awaitsReassessment = leavesOthers && !sentWarnings.isEmpty();
        boolean isLate =
                timeMillis >= getTimeoutMillis() || round.pledges.stream().anyMatch(pledge -> pledge.silent);
        if (leavesOthers && isLate && !wasReassessed) {
            wasReassessed = true;
            round.home.reassessedRoundCount++;
        }
    }

    /** Returns the home and each owner of a committed pledge. */
    Set<String> findReceiverIds() {
        return Stream.concat(
                        Stream.of(round.homeId),
                        round.pledges.stream()
                                .filter(pledge -> pledge.isCommitted() || pledge.retained)
                                .map(pledge -> pledge.organizationId))
                .collect(Collectors.toSet());
    }

    /** Returns {@code warning} with only the pledges of {@code receiverId}. */
    Warning restrictWarning(Warning warning, String receiverId) {
        Predicate<Integer> isOwn = number -> {
            HomePledge pledge = round.findPledge(number);
            return pledge != null && pledge.organizationId.equals(receiverId);
        };
        return filterNumbers(warning, isOwn);
    }

    private static Warning filterNumbers(Warning warning, Predicate<Integer> filter) {
        Warning.Builder filtered = warning.toBuilder();
        for (Status status : Status.values()) {
            filtered.setField(
                    status.getField(),
                    status.streamNumbers(warning).filter(filter).toList());
        }
        return filtered.build();
    }

    /** Returns an upper bound on the round's {@code assured_kw} at any time so far. */
    long sumAcknowledgedKw() {
        return round.pledges.stream()
                .filter(pledge -> pledge.acknowledged && pledge.countedKw > 0)
                .mapToLong(pledge -> pledge.committedKw)
                .sum();
    }

    private void applyWarning(Warning warning, long timeMillis) {
        Warning expected = computeWarning();
        if (!warning.equals(expected)) {
            violations.add(
                    WARNINGS,
                    "round %s sent the warning %s, expected %s",
                    round.id,
                    Json.print(warning),
                    Json.print(expected));
        }
        // The wait of a notice can count from an earlier loss, but not from before the decision.
        boolean mayPrecedeTimeout = awaitsNotice()
                && round.outcome != null
                && timeMillis >= round.outcome.getDecidedAtMillis() + NOTICE_WAIT_MILLIS;
        if ((timeMillis < getTimeoutMillis() && !mayPrecedeTimeout) || isKnown(warning)) {
            violations.add(
                    WARNINGS, "round %s warned at %d, before its timeout or without a change", round.id, timeMillis);
        }
        if (awaitsNotice() && round.pledges.stream().noneMatch(HomePledge::isCallable)) {
            violations.add(WARNINGS, "round %s warned at %d, before a notice that was due", round.id, timeMillis);
        }
        sentWarnings.add(warning);
        Status.applyWarning(warning, statuses);
        warningMillis = timeMillis;
        awaitsReassessment = false;
    }

    private boolean isKnown(Warning warning) {
        return sentWarnings.isEmpty()
                ? warning.getUnconfirmedOrganizationsCount() == 0 || affectsOnlyUnreachableOwners(warning)
                : warning.equals(filterNumbers(sentWarnings.getLast(), _ -> false));
    }

    /** Takes a first warning, which lists every pledge that is not assured. */
    private boolean affectsOnlyUnreachableOwners(Warning warning) {
        DayModel day = round.day;
        boolean missesTarget = (day != null && round.terms.hasIntervals())
                ? day.intervals.missesTarget(
                        round.terms.getWindow(), day.committedKw, warning.getIntervalAssuredKwList())
                : warning.getAssuredKw() < round.terms.getTargetKw();
        return !missesTarget
                && warning.getAtRiskNumbersCount() == 0
                && warning.getUnacknowledgedNumbersList().stream()
                        .map(round::findPledge)
                        .allMatch(pledge -> pledge != null
                                && hasValidAcknowledgement(pledge)
                                && unreachableIds.contains(pledge.organizationId));
    }

    private boolean awaitsNotice() {
        return round.blockVersion.includesVersion5() && round.hasDelayedNotice();
    }

    private boolean isConfirmed(HomePledge pledge) {
        return hasValidAcknowledgement(pledge) && !unreachableIds.contains(pledge.organizationId);
    }

    boolean hasExpiredAcknowledgement(HomePledge pledge) {
        return expiredNumbers.get(pledge.number);
    }

    private boolean hasValidAcknowledgement(HomePledge pledge) {
        return pledge.acknowledged && !hasExpiredAcknowledgement(pledge);
    }

    /** Returns from when the warnings must be accurate, which is {@link Long#MAX_VALUE} unless the round is finalized. */
    long getTimeoutMillis() {
        if (round.outcome == null || round.outcome.getStatus() != ROUND_STATUS_FINALIZED) {
            return Long.MAX_VALUE;
        }
        long leadMillis = round.terms.getWindow().getStartMillis() - round.outcome.getDecidedAtMillis();
        long timeoutMillis = round.outcome.getDecidedAtMillis()
                + (leadMillis > 0 ? Math.min(MAX_TIMEOUT_MILLIS, leadMillis / 2) : STARTED_WINDOW_TIMEOUT_MILLIS);
        if (!sentWarnings.isEmpty()) {
            return Math.min(timeoutMillis, warningMillis);
        }
        return Math.min(timeoutMillis - NOTICE_WAIT_MILLIS, noticeDueMillis) + NOTICE_WAIT_MILLIS;
    }

    private Warning computeWarning() {
        RoundSolver solver = round.getSolver();
        BitSet assured = solver.solveCalled(pledge -> isConfirmed(pledge) && pledge.isLive());
        BitSet live = awaitsNotice()
                ? solver.select(pledge -> pledge.isCommitted() && pledge.isLive())
                : solver.solveCalled(HomePledge::isLive);
        long assuredKw = solver.sumCalledKw(assured);
        if (awaitsNotice() && !round.terms.hasIntervals()) {
            assuredKw = announcedKw != null
                    ? Math.min(assuredKw, announcedKw)
                    : solver.sumCalledKw(
                            solver.solveCalled(pledge -> assured.get(pledge.number - 1) && !pledge.retained));
        }
        Warning.Builder warning =
                Warning.newBuilder().setAssuredKw(assuredKw).addAllIntervalAssuredKw(solver.listIntervalKw(assured));
        Set<String> silentIds = new TreeSet<>();
        Set<String> waitingIds = new TreeSet<>();
        round.pledges.stream()
                .filter(pledge -> pledge.isCommitted() || pledge.retained)
                .forEach(pledge -> {
                    Status status;
                    if (!live.get(pledge.number - 1)) {
                        status = Status.CANCELLED;
                    } else if (isConfirmed(pledge)) {
                        status = assured.get(pledge.number - 1) ? Status.ASSURED : Status.AT_RISK;
                    } else if (pledge.deferred && !pledge.activated) {
                        status = Status.AT_RISK;
                        (round.appliedBy.contains(pledge.organizationId) ? waitingIds : silentIds)
                                .add(pledge.organizationId);
                    } else {
                        status = Status.UNACKNOWLEDGED;
                        silentIds.add(pledge.organizationId);
                    }
                    if (status != statuses.getOrDefault(pledge.number, Status.ASSURED)) {
                        warning.addRepeatedField(status.getField(), pledge.number);
                    }
                });
        if (waitingIds.isEmpty() && awaitsNotice()) {
            round.pledges.stream()
                    .filter(HomePledge::isCallable)
                    .forEach(pledge -> waitingIds.add(pledge.organizationId));
        }
        return warning.addAllUnconfirmedOrganizations(silentIds.isEmpty() ? waitingIds : silentIds)
                .build();
    }
}
