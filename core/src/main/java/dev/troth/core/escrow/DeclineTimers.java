package dev.troth.core.escrow;

import static dev.troth.proto.DeclineCause.DECLINE_CAUSE_STAND_DOWN;
import static dev.troth.proto.DeclineCause.DECLINE_CAUSE_UNACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_UNSPECIFIED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;

import dev.troth.core.actor.ActorTable;
import dev.troth.core.actor.StoredTimers;
import dev.troth.core.rules.Feature;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.core.validation.ViewText;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.EffectResponded;
import dev.troth.proto.RoundTimerRow;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.Window;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Declines the effects of a round that stands down, and those that are not acknowledged within {@code acknowledge_within}. */
final class DeclineTimers {
    /** In the key of an acknowledgement timer, it separates the round's id from the index of a called or activated pledge. */
    private static final char INDEX_SEPARATOR = ' ';

    /** The fixed cost of a timer, in the unit of the work bound: one decline. */
    private static final int TIMER_COST = 10;

    /** Visiting this many pledges costs as much as one decline. */
    private static final int VISITS_PER_DECLINE = 32;

    private final ActorTable<Participation> rounds;
    private final BiConsumer<Participation, List<PledgeChange>> recorder;
    private final StoredTimers standDowns = new StoredTimers(Table.STAND_DOWN_TIMER);
    private final StoredTimers acknowledgements = new StoredTimers(Table.ACKNOWLEDGEMENT_TIMER);

    DeclineTimers(
            StateReader store,
            ActorTable<Participation> rounds,
            BiConsumer<Participation, List<PledgeChange>> recorder) {
        this.rounds = rounds;
        this.recorder = recorder;
        Table.STAND_DOWN_TIMER.scanRows(store, RoundTimerRow.parser(), standDowns::restoreTimer);
        Table.ACKNOWLEDGEMENT_TIMER.scanRows(store, RoundTimerRow.parser(), acknowledgements::restoreTimer);
    }

    static EffectResponded createStandDownResponse(Participation round) {
        return EffectResponded.newBuilder()
                .setResponse(EFFECT_RESPONSE_DECLINED)
                .setCause(DECLINE_CAUSE_STAND_DOWN)
                .setReason(ViewText.truncate(
                        Objects.requireNonNull(round.findStandDown()).getReason()))
                .build();
    }

    static EffectResponded createTimeoutResponse(Participation round) {
        return EffectResponded.newBuilder()
                .setResponse(EFFECT_RESPONSE_DECLINED)
                .setCause(DECLINE_CAUSE_UNACKNOWLEDGED)
                .setReason("no acknowledgement arrived within "
                        + Duration.ofMillis(round.getTerms().getAcknowledgeWithinMillis()))
                .build();
    }

    /** Starts the timers for {@code message} from the round's home. Requires that its events are recorded. */
    void addTimers(Participation round, StreamMessage message, BlockContext block) {
        if (round.getPledges().getAcceptedCount() == 0) {
            return;
        }
        long nowMillis = block.timeMillis();
        long withinMillis = round.getTerms().getAcknowledgeWithinMillis();
        if (message.hasStandDown()) {
            long dueMillis = Math.max(nowMillis, round.getStandDownMillis());
            StoredTimers.Timer previous = standDowns.findTimer(round.getId());
            if (previous != null && block.rules().has(Feature.CHECKED_DEADLINES)) {
                // The agents stopped at the announced time, even if this order arrives after the window.
                dueMillis = Math.min(dueMillis, previous.dueMillis());
            }
            standDowns.removeTimer(round.getId());
            standDowns.addTimer(new StoredTimers.Timer(dueMillis, round.getId()));
        } else if (withinMillis != 0 && message.getOutcome().getSummary().getStatus() == ROUND_STATUS_FINALIZED) {
            acknowledgements.addTimer(new StoredTimers.Timer(nowMillis + withinMillis, round.getId()));
        } else if (withinMillis != 0) {
            for (int number : message.hasActivate()
                    ? message.getActivate().getNumbersList()
                    : message.getStandbyCall().getNumbersList()) {
                int index = Objects.requireNonNull(round.getPledges().findPledge(number, 0))
                        .getIndex();
                acknowledgements.addTimer(
                        new StoredTimers.Timer(nowMillis + withinMillis, getOwnTimerKey(round.getId(), index)));
            }
        }
    }

    /** Fires the due timers until their cost reaches {@code workLimit}. A large round takes several blocks. */
    void fireTimers(BlockContext block, long workLimit) {
        long remainingWork = workLimit;
        StoredTimers.Timer timer;
        while (remainingWork > 0 && (timer = standDowns.pollDue(block.timeMillis())) != null) {
            Participation round = Objects.requireNonNull(rounds.find(timer.roundId()));
            remainingWork -= declineEffects(
                    round,
                    round.getPledges().listPledges(),
                    OwnPledge::isDeclinable,
                    createStandDownResponse(round),
                    block,
                    remainingWork,
                    standDowns,
                    timer);
        }
        while (remainingWork > 0 && (timer = acknowledgements.pollDue(block.timeMillis())) != null) {
            String key = timer.roundId();
            int separator = key.indexOf(INDEX_SEPARATOR);
            Participation round =
                    Objects.requireNonNull(rounds.find(separator < 0 ? key : key.substring(0, separator)));
            List<OwnPledge> pledges = separator < 0
                    ? round.getPledges().listPledges()
                    : List.of(round.getPledges().getPledge(Integer.parseInt(key.substring(separator + 1))));
            Predicate<OwnPledge> isOverdue =
                    pledge -> isUnacknowledged(pledge) && (separator >= 0 || !hasOwnTimer(pledge));
            remainingWork -= declineEffects(
                    round,
                    pledges,
                    isOverdue,
                    createTimeoutResponse(round),
                    block,
                    remainingWork,
                    acknowledgements,
                    timer);
        }
    }

    /** Does for one pledge what its due timers would do, which fire only after a block's commands, and within a work limit. */
    void declineIfDue(Participation round, OwnPledge pledge, BlockContext block) {
        String key = hasOwnTimer(pledge) ? getOwnTimerKey(round.getId(), pledge.getIndex()) : round.getId();
        Window window = pledge.getWindow();
        boolean standsDown = pledge.isDeclinable() && isApplicable(standDowns.findTimer(round.getId()), window, block);
        if (!standsDown
                && !(isUnacknowledged(pledge) && isApplicable(acknowledgements.findTimer(key), window, block))) {
            return;
        }
        Effects effects = new Effects(round, round.getRemainingKw());
        effects.addResponse(pledge, standsDown ? createStandDownResponse(round) : createTimeoutResponse(round), block);
        recorder.accept(round, effects.getChanges());
    }

    /** Returns whether the pledge at {@code index} can be declined for a missing acknowledgement. It reads no row. */
    boolean hasAcknowledgementTimer(String roundId, int index) {
        return acknowledgements.findTimer(roundId) != null
                || acknowledgements.findTimer(getOwnTimerKey(roundId, index)) != null;
    }

    long getNextTimerMillis() {
        return Math.min(standDowns.getNextDueMillis(), acknowledgements.getNextDueMillis());
    }

    long getChargedBytes() {
        return standDowns.getChargedBytes() + acknowledgements.getChargedBytes();
    }

    void captureChanges(List<RowSource> sources) {
        standDowns.captureChanges(sources);
        acknowledgements.captureChanges(sources);
    }

    /** Returns the work done. If more than {@code maxCount} effects are due, {@code timer} returns to {@code timers}. */
    private long declineEffects(
            Participation round,
            List<OwnPledge> pledges,
            Predicate<OwnPledge> isDue,
            EffectResponded response,
            BlockContext block,
            long maxCount,
            StoredTimers timers,
            StoredTimers.Timer timer) {
        if (!isApplicable(timer, round.getWindow(), block)) {
            return TIMER_COST;
        }

        List<OwnPledge> due = pledges.stream()
                .filter(pledge -> isDue.test(pledge) && isApplicable(timer, pledge.getWindow(), block))
                .limit(maxCount + 1)
                .toList();
        if (due.size() > maxCount) {
            timers.addTimer(timer);
        }
        Effects effects = new Effects(round, round.getRemainingKw());
        due.stream().limit(maxCount).forEach(pledge -> effects.addResponse(pledge, response, block));
        if (!due.isEmpty()) {
            recorder.accept(round, effects.getChanges());
        }
        return (long) TIMER_COST + due.size() + pledges.size() / VISITS_PER_DECLINE;
    }

    /**
     * Returns whether {@code timer} is due, and was due before the window's end. An outage changes neither: the agents had a
     * stand-down's time as a warning, and must not deliver without an accepted acknowledgement. Before rules version 5, a
     * block after the window declines nothing.
     */
    private static boolean isApplicable(StoredTimers.@Nullable Timer timer, Window window, BlockContext block) {
        if (timer == null || timer.dueMillis() > block.timeMillis()) {
            return false;
        }
        return (block.rules().has(Feature.CHECKED_DEADLINES) ? timer.dueMillis() : block.timeMillis())
                < window.getEndMillis();
    }

    private static boolean isUnacknowledged(OwnPledge pledge) {
        return pledge.isEffectIssued() && pledge.getEffectResponse() == EFFECT_RESPONSE_UNSPECIFIED;
    }

    private static String getOwnTimerKey(String roundId, int index) {
        return roundId + INDEX_SEPARATOR + index;
    }

    private static boolean hasOwnTimer(OwnPledge pledge) {
        DispositionDetail detail = pledge.getDetails().getDispositionDetail();
        return detail.getDeferred() || detail.getCalled();
    }
}
