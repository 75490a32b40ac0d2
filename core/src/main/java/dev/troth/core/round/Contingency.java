package dev.troth.core.round;

import static dev.troth.proto.DeclineCause.DECLINE_CAUSE_STAND_DOWN;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_STANDBY;
import static dev.troth.proto.Disposition.DISPOSITION_SURPLUS;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.probe.Freshness;
import dev.troth.core.rules.AcknowledgementTimeout;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.validation.RoundOptions;
import dev.troth.proto.ContingencyRow;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.EffectReport;
import dev.troth.proto.PledgeNumbers;
import dev.troth.proto.Round;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.StandDown;
import dev.troth.proto.StandbyCall;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a finalized round knows about its standby pledges, its silent effects and its stand-down. Callers must not change a set. */
final class Contingency {
    static final long UNKNOWN_KW = -1;

    private final BitSet retained;
    private final BitSet callable;
    private final BitSet silent;
    private final BitSet timedOut;
    private final BitSet displaced;
    private final BitSet unconfirmedOwners;
    private final AwaitedReports awaited;
    private @Nullable StandDown standDown;
    private boolean standDownReported;
    private long callableKw;
    private long calledKw;
    private long lossMillis;
    private long announcedKw;

    /** Whether the last decision, which found no event, waits for owners. Only the wait that follows it reads this. */
    boolean awaitsOwners;

    Contingency(ContingencyRow row) {
        retained = PledgeSets.decode(row.getRetained());
        callable = PledgeSets.decode(row.getCallable());
        silent = PledgeSets.decode(row.getSilent());
        timedOut = PledgeSets.decode(row.getTimedOut());
        unconfirmedOwners = PledgeSets.decode(row.getUnconfirmedOwners());
        awaited = new AwaitedReports(row.getDispatchesList());
        standDown = row.hasStandDown() ? row.getStandDown() : null;
        standDownReported = row.getStandDownReported();
        displaced = PledgeSets.decode(row.getDisplaced());
        callableKw = row.getCallableKw();
        calledKw = row.getCalledKw();
        lossMillis = row.getLossMillis();
        announcedKw = row.hasAnnouncedKw() ? row.getAnnouncedKw() : UNKNOWN_KW;
    }

    /** Returns whether a round with {@code terms} has this state from {@code event} on. */
    static boolean beginsWith(RoundTerms terms, RoundEvent event) {
        return event.hasStoodDown()
                || (event.getDecided().getSummary().getStatus() == ROUND_STATUS_FINALIZED
                        && (RoundOptions.awaitsAcknowledgements(terms) || terms.getRequiredKw() != 0));
    }

    /** Requires that {@code round} has applied {@code event} to its other state. */
    void applyEvent(RoundActor round, RoundEvent event, Rules blockRules, long timeMillis, boolean wasNoticeDue) {
        switch (event.getKindCase()) {
            case DECIDED -> {
                int count = round.getPledges().size();
                retained.or(PledgeSets.select(count, index -> round.getDisposition(index) == DISPOSITION_STANDBY));
                callable.or(retained);
                callableKw =
                        callable.stream().mapToLong(round.getPledges()::getKw).sum();
                silent.or(PledgeSets.fromNumbers(event.getDecided().getStaleNumbersList()));
                awaited.addDispatch(PledgeSets.select(count, index -> round.getCommittedKw(index) > 0), timeMillis);
            }
            case ACTIVATED ->
                awaited.addDispatch(PledgeSets.fromNumbers(event.getActivated().getNumbersList()), timeMillis);
            case STANDBY_CALLED -> applyCall(round, event.getStandbyCalled(), timeMillis);
            case STANDBY_RELEASED ->
                event.getStandbyReleased().getNumbersList().forEach(number -> {
                    removeCallable(round, number - 1);
                    round.getPledges().updateState(number - 1, state -> state.setDisposition(DISPOSITION_SURPLUS));
                });
            case ACKNOWLEDGEMENT_OVERDUE -> markSilent(event.getAcknowledgementOverdue());
            case ACKNOWLEDGEMENT_TIMED_OUT -> {
                markSilent(event.getAcknowledgementTimedOut());
                timedOut.or(PledgeSets.fromNumbers(
                        event.getAcknowledgementTimedOut().getNumbersList()));
            }
            case NOTICE_SENT -> {
                event.getNoticeSent().getLostNumbersList().forEach(number -> awaited.remove(number - 1));
                displaced.clear();
            }
            case EFFECT_REPORTED -> applyReport(round, event.getEffectReported(), timeMillis);
            case PARTICIPANT_RETIRED ->
                RetiredOwners.listDeclines(event.getParticipantRetired())
                        .forEach(report -> applyReport(round, report, timeMillis));
            case STOOD_DOWN -> {
                standDown = event.getStoodDown();
                unconfirmedOwners.or(round.findEffectOwners());
            }
            case STAND_DOWN_CONFIRMED -> {
                if (event.getStandDownConfirmed().getAtMillis()
                        == Objects.requireNonNull(standDown).getAtMillis()) {
                    unconfirmedOwners.clear(
                            round.getAudience().findIndex(event.getCause().getSender()));
                }
            }
            default -> {}
        }
        if (callable.isEmpty() && round.getTerms().getAcknowledgeWithinMillis() == 0) {
            awaited.clear();
        }
        if (blockRules.has(Feature.STANDBY_WAIT_WARNINGS) && !retained.isEmpty()) {
            if (event.hasDecided()) {
                announcedKw = event.getDecided().getSummary().getCommittedKw();
            } else if (event.hasNoticeSent()) {
                announcedKw = event.getNoticeSent().getRemainingKw();
            }
        }
        if (blockRules.has(Feature.STANDBY_SEARCH)) {
            trackLoss(event, timeMillis, !wasNoticeDue && round.getSettlement().isNoticeDue());
        }
    }

    /** Returns 0 if no effect was lost or fell silent since the last notice. */
    long getLossMillis() {
        return lossMillis;
    }

    /** Returns the receivers' {@code remaining_kw}, or {@link #UNKNOWN_KW} if it precedes rules version 5. */
    long getAnnouncedKw() {
        return announcedKw;
    }

    /** Returns whether the round cannot settle yet. */
    boolean isPending() {
        return !callable.isEmpty() || !awaited.isEmpty();
    }

    /** Returns whether a standby pledge may rest on a silent effect, or on its owner, once that is reported. */
    boolean mayReportEnableCall() {
        return !(silent.isEmpty() && timedOut.isEmpty()) && !callable.isEmpty();
    }

    boolean hasStoodDown(long nowMillis) {
        return standDown != null && (standDownReported || nowMillis >= standDown.getAtMillis());
    }

    @Nullable
    StandDown findStandDown() {
        return standDown;
    }

    BitSet getRetained() {
        return retained;
    }

    BitSet getCallable() {
        return callable;
    }

    BitSet getSilent() {
        return silent;
    }

    BitSet getTimedOut() {
        return timedOut;
    }

    BitSet getDisplaced() {
        return displaced;
    }

    AwaitedReports getAwaited() {
        return awaited;
    }

    void describeRound(Audience audience, Round.Builder view) {
        view.setAvailableStandbyKw(callableKw).setCalledKw(calledKw);
        unconfirmedOwners.stream().mapToObj(audience::getOrganizationId).forEach(view::addStandDownUnconfirmed);
    }

    ContingencyRow toRow() {
        ContingencyRow.Builder row = ContingencyRow.newBuilder()
                .setRetained(PledgeSets.encode(retained))
                .setCallable(PledgeSets.encode(callable))
                .setSilent(PledgeSets.encode(silent))
                .setTimedOut(PledgeSets.encode(timedOut))
                .setUnconfirmedOwners(PledgeSets.encode(unconfirmedOwners))
                .addAllDispatches(awaited.toRows())
                .setStandDownReported(standDownReported)
                .setDisplaced(PledgeSets.encode(displaced))
                .setCallableKw(callableKw)
                .setCalledKw(calledKw)
                .setLossMillis(lossMillis);
        if (announcedKw != UNKNOWN_KW) {
            row.setAnnouncedKw(announcedKw);
        }
        return (standDown == null ? row : row.setStandDown(standDown)).build();
    }

    private void applyCall(RoundActor round, StandbyCall call, long timeMillis) {
        AcceptedPledges pledges = round.getPledges();
        for (int position = 0; position < call.getNumbersCount(); position++) {
            int index = call.getNumbers(position) - 1;
            long kw = call.getCalledKw(position);
            removeCallable(round, index);
            calledKw += kw;
            pledges.updateState(
                    index,
                    state -> state.setDisposition(DISPOSITION_COMMITTED)
                            .setDetail(DispositionDetail.newBuilder()
                                    .setNumber(index + 1)
                                    .setCalled(true)
                                    .setCommittedKw(kw == pledges.getKw(index) ? 0 : kw)));
        }
        awaited.addDispatch(PledgeSets.fromNumbers(call.getNumbersList()), timeMillis);
        displaced.or(PledgeSets.fromNumbers(call.getDisplacedNumbersList()));
    }

    private void applyReport(RoundActor round, EffectReport report, long timeMillis) {
        int index = report.getNumber() - 1;
        boolean wasPending = isPending();
        standDownReported |= report.getCause() == DECLINE_CAUSE_STAND_DOWN;
        awaited.remove(index);
        if (callable.get(index)) {
            removeCallable(round, index);
            round.requestEvaluation(timeMillis);
        } else if (wasPending && !isPending()) {
            round.requestEvaluation(timeMillis);
        } else if (mayReportEnableCall()) {
            round.requestEvaluation(timeMillis + WarningRules.getUpdateDelayMillis(round));
        }
        silent.clear(index);
    }

    void applyAcknowledgements(RoundActor round, int[] numbers, long timeMillis) {
        boolean wasPending = isPending();
        boolean mayEnableCall = mayReportEnableCall();
        for (int number : numbers) {
            awaited.remove(number - 1);
            silent.clear(number - 1);
        }
        if (wasPending && !isPending()) {
            round.requestEvaluation(timeMillis);
        } else if (mayEnableCall && !(mayReportEnableCall() && Acknowledgements.canAwaitReassessment(round))) {
            round.requestEvaluation(timeMillis + WarningRules.getUpdateDelayMillis(round));
        }
    }

    /**
     * A further loss does not prolong a wait, or a series of declines would withhold their notice. The loss that makes a
     * notice due always starts a wait, because an earlier one without a notice may have used up its own.
     */
    private void trackLoss(RoundEvent event, long timeMillis, boolean makesNoticeDue) {
        boolean isLoss = switch (event.getKindCase()) {
            case DECIDED -> !silent.isEmpty();
            case EFFECT_REPORTED -> event.getEffectReported().getResponse() != EFFECT_RESPONSE_ACKNOWLEDGED;
            case ACKNOWLEDGEMENT_OVERDUE, ACKNOWLEDGEMENT_TIMED_OUT, PARTICIPANT_RETIRED -> true;
            default -> false;
        };
        if (event.hasNoticeSent() || callable.isEmpty()) {
            lossMillis = 0;
        } else if (isLoss
                && (makesNoticeDue
                        || timeMillis > lossMillis + AcknowledgementTimeout.MAX_MILLIS + Freshness.TOLERANCE_MILLIS)) {
            lossMillis = timeMillis;
        }
    }

    private void markSilent(PledgeNumbers numbers) {
        for (int number : numbers.getNumbersList()) {
            awaited.remove(number - 1);
            silent.set(number - 1);
        }
    }

    private void removeCallable(RoundActor round, int index) {
        callable.clear(index);
        callableKw -= round.getPledges().getKw(index);
    }
}
