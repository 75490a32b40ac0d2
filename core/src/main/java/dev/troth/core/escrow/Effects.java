package dev.troth.core.escrow;

import static dev.troth.proto.DeclineCause.DECLINE_CAUSE_STAND_DOWN;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_EXPIRED;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_CONDITION_LOST;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_DECLINED;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_EXPIRED;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_TARGET_LOST;

import dev.troth.core.day.IntervalTotals;
import dev.troth.core.escrow.event.PledgeEvent;
import dev.troth.core.escrow.page.PledgeField;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.ConditionInputs;
import dev.troth.proto.EffectResponded;
import dev.troth.proto.NoticeIssued;
import dev.troth.proto.NoticeReason;
import dev.troth.proto.Window;
import dev.troth.protocol.Mutation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Collects the events that tell the agents of one round's committed pledges what to do: effects and notices. */
final class Effects {
    private final Participation round;
    private final long remainingKw;
    private final List<PledgeChange> changes = new ArrayList<>();
    private @Nullable LostConditions withheld;
    private boolean hasHomeNotice;
    /** Null unless {@link #deferResolutions} was called. */
    private @Nullable BitSet issuedIndexes;
    /** The kW that still hold after the changes so far, whatever the home derives from them. */
    private long minRemainingKw;
    /** The total that the current message reports, which a call can put below {@link #remainingKw}. */
    private long reportedKw;
    /** The same by interval, in a round that has intervals. */
    private @Nullable IntervalTotals reportedTotals;

    /** @param remainingKw the round's committed kW that still hold, including what the current message reports */
    Effects(Participation round, long remainingKw) {
        this.round = round;
        this.remainingKw = remainingKw;
        reportedKw = remainingKw;
        reportedTotals = round.findRemainingTotals();
        minRemainingKw = Math.max(0, remainingKw - round.getUncertainKw());
    }

    /** Returns the part of the round's kW without a condition that a notice for {@code reason} cancels. */
    static long getCancelledUnconditionalKw(OwnPledge pledge, NoticeReason reason, long committedKw) {
        boolean isCancelled = reason == NOTICE_REASON_DECLINED || reason == NOTICE_REASON_EXPIRED;
        return isCancelled && pledge.getCountedKw() > 0 && !pledge.getTerms().hasCondition() ? committedKw : 0;
    }

    /** Call it before any of the changes is applied. */
    List<PledgeChange> getChanges() {
        if (hasHomeNotice || !round.getRules().has(Feature.NOTICE_LOWER_BOUND)) {
            return changes;
        }
        // Only the home knows the other conditions, so assume that all of them are lost.
        // It also has the only record of the kW that an abandoning member was to deliver.
        long statedKw = round.getAbandonedWithoutOutcomeBy().isEmpty() && !round.hasPeerLosses()
                ? Math.max(0, minRemainingKw)
                : 0;
        changes.replaceAll(change -> change.event() instanceof PledgeEvent.Noticed(NoticeIssued notice)
                        && notice.getReason() != NOTICE_REASON_TARGET_LOST
                ? new PledgeChange(
                        change.pledge(),
                        new PledgeEvent.Noticed(notice.toBuilder()
                                .setRemainingKw(
                                        reportedTotals == null
                                                ? statedKw
                                                : Math.max(0, notice.getRemainingKw() - (reportedKw - statedKw)))
                                .build()))
                : change);
        return changes;
    }

    /** Cancels the effects that become due without their condition. The arguments are those of {@link LostConditions}. */
    void withholdLostEffects(
            List<OwnPledge> accepted, IntToLongFunction committedKw, long totalKw, ConditionInputs inputs) {
        withheld = LostConditions.findLost(
                round, accepted, committedKw, totalKw, listCommittedKw(), inputs, OwnPledge::isDeclined);
    }

    /** As the other overload, after the outcome. */
    void withholdLostEffects() {
        List<OwnPledge> accepted = round.getPledges().listPledges().stream()
                .filter(OwnPledge::wasAccepted)
                .toList();
        withholdLostEffects(
                accepted,
                position -> accepted.get(position).getCommittedKw(),
                Objects.requireNonNull(round.getOutcome()).getCommittedKw(),
                round.getConditionInputs());
    }

    /** Takes what the current message reports by interval, or null. Call it before any change is added. */
    void setReportedTotals(@Nullable IntervalTotals totals) {
        reportedTotals = totals;
    }

    /** Counts {@code kw} that have a condition, and that the round has not applied yet. Call it before any change is added. */
    void addConditionalKw(long kw) {
        minRemainingKw = Math.max(0, minRemainingKw - kw);
    }

    /** Bases the lower bound of the notices on {@code reportedKw}. Call it before any change is added. */
    void limitRemainingKw(long reportedKw) {
        this.reportedKw = reportedKw;
        minRemainingKw = Math.max(0, reportedKw - round.getUncertainKw());
    }

    /** Keeps the resolutions and the issued effects out of the changes. The result gets the indexes of the latter's pledges. */
    BitSet deferResolutions() {
        issuedIndexes = new BitSet(round.getPledges().getOfferedCount());
        return issuedIndexes;
    }

    void addResolution(OwnPledge pledge, PledgeEvent.Resolved resolution, BlockContext block) {
        addEvent(pledge, resolution);
        if (resolution.disposition() != DISPOSITION_COMMITTED) {
            return;
        }
        if (pledge.isDeclined()) {
            addCancellation(pledge, NOTICE_REASON_DECLINED, resolution.committedKw());
        } else if (resolution.detail() == null || !resolution.detail().getDeferred()) {
            addDueEffect(pledge, resolution.committedKw(), block);
        }
    }

    void addActivation(OwnPledge pledge, BlockContext block) {
        addDueEffect(pledge, pledge.getCommittedKw(), block);
    }

    /** Adds the activation of an effect that the home has found to be without its condition. */
    void addLostActivation(OwnPledge pledge, BlockContext block) {
        addWithheldEffect(pledge, remainingKw, block);
    }

    /** Adds the response of an agent or an operator to a committed pledge. */
    void addResponse(OwnPledge pledge, EffectResponded response, BlockContext block) {
        addEvent(pledge, new PledgeEvent.Responded(response));
        if (response.getCause() == DECLINE_CAUSE_STAND_DOWN) {
            minRemainingKw = 0;
        }
        if (response.getResponse() == EFFECT_RESPONSE_DECLINED && block.rules().has(Feature.EFFECT_NOTICES)) {
            addCancellation(pledge, NOTICE_REASON_DECLINED, pledge.getCommittedKw());
        }
    }

    /** Adds a notice for each issued effect that {@link LostConditions} finds. */
    void addLostDependents() {
        List<OwnPledge> pledges = round.getPledges().listPledges();
        if (pledges.stream().noneMatch(Effects::mayLoseCondition)) {
            return;
        }
        List<OwnPledge> accepted =
                pledges.stream().filter(OwnPledge::wasAccepted).toList();
        LostConditions lost = LostConditions.findLost(
                round,
                accepted,
                position -> accepted.get(position).getCommittedKw(),
                Objects.requireNonNull(round.getOutcome()).getCommittedKw(),
                listCommittedKw(),
                round.getRetainedConditionInputs(),
                OwnPledge::isDeclined);
        for (OwnPledge pledge : accepted) {
            if (lost.indexes().get(pledge.getIndex())
                    && pledge.isEffectIssued()
                    && !Mutation.OWN_DEPENDENTS_NOT_NOTIFIED.isActive()) {
                addEvent(pledge, new PledgeEvent.ConditionInvalidated());
                addNotice(pledge, NOTICE_REASON_CONDITION_LOST, Math.min(remainingKw, lost.maxRemainingKw()));
            }
        }
    }

    /** Adds the events for a Notice, which names the {@code lost} pledges and which the round has not applied yet. */
    void addLosses(List<OwnPledge> lost, Rules blockRules) {
        hasHomeNotice = true;
        BitSet lostIndexes = new BitSet();
        for (OwnPledge pledge : lost) {
            lostIndexes.set(pledge.getIndex());
            if (pledge.hasLostCondition()) {
                continue;
            }
            addEvent(pledge, new PledgeEvent.ConditionInvalidated());
            if (!pledge.isDeclined() && !pledge.isExpired()) {
                addNotice(pledge, NOTICE_REASON_CONDITION_LOST);
            }
        }
        // A call can have restored the target since the last Notice, so that its effects had no notice.
        boolean mayFollowCall = round.getTerms().getStandbyKw() != 0 && blockRules.has(Feature.CALL_REMAINING_KW);
        if (reportedTotals != null
                || (missesTarget(remainingKw) && (mayFollowCall || !missesTarget(round.getRemainingKw())))) {
            for (OwnPledge pledge : round.getPledges().listPledges()) {
                if (pledge.isEffectIssued()
                        && !pledge.isDeclined()
                        && !pledge.hasLostCondition()
                        && !pledge.isSet(PledgeField.TARGET_LOSS_NOTIFIED)
                        && !lostIndexes.get(pledge.getIndex())
                        && missesTarget(pledge)) {
                    addNotice(pledge, NOTICE_REASON_TARGET_LOST);
                }
            }
        }
    }

    private void addDueEffect(OwnPledge pledge, long kw, BlockContext block) {
        Window window = Mutation.EFFECT_EXPIRES_WITH_ROUND.isActive() ? round.getWindow() : pledge.getWindow();
        if (block.timeMillis() >= window.getEndMillis()
                && block.rules().has(Feature.EFFECT_NOTICES)
                && !Mutation.EFFECT_AFTER_WINDOW.isActive()) {
            addEvent(
                    pledge,
                    new PledgeEvent.Responded(EffectResponded.newBuilder()
                            .setResponse(EFFECT_RESPONSE_EXPIRED)
                            .build()));
            addCancellation(pledge, NOTICE_REASON_EXPIRED, kw);
            return;
        }
        if (block.timeMillis() >= round.getStandDownMillis()) {
            addEvent(pledge, new PledgeEvent.Responded(DeclineTimers.createStandDownResponse(round)));
            addCancellation(pledge, NOTICE_REASON_DECLINED, kw);
            minRemainingKw = 0;
            return;
        }
        if (withheld != null && withheld.indexes().get(pledge.getIndex())) {
            addWithheldEffect(pledge, Math.min(remainingKw, withheld.maxRemainingKw()), block);
            return;
        }
        addEvent(pledge, new PledgeEvent.Issued(kw, /* late= */ block.timeMillis() > window.getStartMillis()));
        if (round.hasNotice() && missesTarget(pledge)) {
            addNotice(
                    pledge,
                    NOTICE_REASON_TARGET_LOST,
                    block.rules().has(Feature.CALL_REMAINING_KW) ? reportedKw : remainingKw);
        }
    }

    /** A home that sends no Notice does not derive the loss, so it is told of a decline. */
    private void addWithheldEffect(OwnPledge pledge, long maxRemainingKw, BlockContext block) {
        if (round.getRules().has(Feature.ANNOUNCED_DECLINES)) {
            addEvent(pledge, new PledgeEvent.ConditionInvalidated());
            addNotice(pledge, NOTICE_REASON_CONDITION_LOST, maxRemainingKw);
        } else {
            addResponse(
                    pledge,
                    EffectResponded.newBuilder()
                            .setResponse(EFFECT_RESPONSE_DECLINED)
                            .setReason("its condition requires a declined pledge")
                            .build(),
                    block);
        }
    }

    private static boolean mayLoseCondition(OwnPledge pledge) {
        return pledge.get(PledgeField.OPTIONS_LENGTH) > 0
                && pledge.isEffectIssued()
                && !pledge.isDeclined()
                && !pledge.hasLostCondition()
                && pledge.hasCondition();
    }

    private List<Long> listCommittedKw() {
        return reportedTotals == null ? List.of() : reportedTotals.committedKw();
    }

    private boolean missesTarget(OwnPledge pledge) {
        return reportedTotals == null ? missesTarget(remainingKw) : reportedTotals.missesTarget(pledge.getWindow());
    }

    private boolean missesTarget(long kw) {
        return kw < round.getTerms().getTargetKw() && !Mutation.LOST_TARGET_NOT_NOTIFIED.isActive();
    }

    private void addCancellation(OwnPledge pledge, NoticeReason reason, long committedKw) {
        addNotice(pledge, reason);
        minRemainingKw -= getCancelledUnconditionalKw(pledge, reason, committedKw);
    }

    private void addNotice(OwnPledge pledge, NoticeReason reason) {
        addNotice(pledge, reason, remainingKw);
    }

    private void addNotice(OwnPledge pledge, NoticeReason reason, long statedRemainingKw) {
        IntervalTotals totals = reportedTotals;
        addEvent(
                pledge,
                new PledgeEvent.Noticed(NoticeIssued.newBuilder()
                        .setReason(reason)
                        .setRemainingKw(totals == null ? statedRemainingKw : totals.getCurrentKw(pledge.getWindow()))
                        .setTargetKw(
                                totals == null
                                        ? round.getTerms().getTargetKw()
                                        : totals.getTargetKw(pledge.getWindow()))
                        .build()));
    }

    void addEvent(OwnPledge pledge, PledgeEvent event) {
        if (issuedIndexes != null && event instanceof PledgeEvent.Issued) {
            issuedIndexes.set(pledge.getIndex());
        } else if (issuedIndexes == null || !(event instanceof PledgeEvent.Resolved)) {
            changes.add(new PledgeChange(pledge, event));
        }
    }
}
