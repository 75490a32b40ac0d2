package dev.troth.core.escrow;

import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;

import dev.troth.core.actor.ActorTable;
import dev.troth.core.actor.StoredTimers;
import dev.troth.core.escrow.event.PledgeEvent;
import dev.troth.core.rules.Feature;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RoundTimerRow;
import dev.troth.proto.Window;
import java.util.List;
import java.util.Objects;

/**
 * Expires the acknowledgements that are not renewed within their {@code valid_for}. An expiry cancels nothing. A timely
 * renewal only replaces a timer, so it logs no event, sends no message and changes no row of its round. An expired
 * acknowledgement keeps a timer until its home has a version that takes the report.
 */
final class ValidityTimers {
    /** In a timer's key, it separates the round's id from the pledge's index. */
    private static final char INDEX_SEPARATOR = ' ';

    /** The cost of a timer, which may read its round from the store, in the unit of the work bound: one pledge. */
    private static final int TIMER_COST = 10;

    /** How often an unreported expiry tests its home's version. A claimant renews as often, so it adds no load. */
    private static final long REPORT_RETRY_MILLIS = 5_000;

    private final ActorTable<Participation> rounds;
    private final EscrowRecorder recorder;
    private final StoredTimers timers = new StoredTimers(Table.VALIDITY_TIMER);

    ValidityTimers(StateReader store, ActorTable<Participation> rounds, EscrowRecorder recorder) {
        this.rounds = rounds;
        this.recorder = recorder;
        Table.VALIDITY_TIMER.scanRows(store, RoundTimerRow.parser(), timers::restoreTimer);
    }

    /** Applies the {@code valid_for} of {@code request}, an acknowledgement that has succeeded, and returns its result. */
    CommandResult renewAcknowledgement(OwnPledge pledge, RespondToEffectRequest request, long nowMillis) {
        Participation round =
                Objects.requireNonNull(rounds.find(pledge.getRound().getId()));
        Window window = pledge.getWindow();
        // The claimant's partner delivers nothing, so its acknowledgement is no evidence.
        if (round.getRules().has(Feature.WARNINGS)
                && nowMillis < window.getEndMillis()
                && request.getInstance().equals(pledge.getDetails().getInstance())) {
            long expiryMillis = Math.max(nowMillis + request.getValidForMillis(), window.getStartMillis());
            if (!timers.isEmpty()) {
                timers.removeTimer(getTimerKey(round.getId(), pledge.getIndex()));
            }
            if (request.getValidForMillis() != 0 && expiryMillis < window.getEndMillis()) {
                timers.addTimer(new StoredTimers.Timer(expiryMillis, getTimerKey(round.getId(), pledge.getIndex())));
            }
            if (pledge.getDetails().getAcknowledgementExpired()) {
                recordValidity(round, pledge, /* isExpired= */ false);
            }
        }
        return new CommandResult.OfPledge(pledge.toView());
    }

    /** Fires the due timers until their cost reaches {@code workLimit}. */
    void fireTimers(BlockContext block, long workLimit) {
        long nowMillis = block.timeMillis();
        StoredTimers.Timer timer;
        for (long work = 0; work < workLimit && (timer = timers.pollDue(nowMillis)) != null; work += TIMER_COST) {
            String key = timer.roundId();
            int separator = key.indexOf(INDEX_SEPARATOR);
            Participation round = Objects.requireNonNull(rounds.find(key.substring(0, separator)));
            OwnPledge pledge = round.getPledges().getPledge(Integer.parseInt(key.substring(separator + 1)));
            if (pledge.getEffectResponse() == EFFECT_RESPONSE_ACKNOWLEDGED) {
                reportExpiry(round, pledge, block);
            }
        }
    }

    /** Returns whether the acknowledgement of the pledge at {@code index} can expire. It reads no row. */
    boolean hasTimer(String roundId, int index) {
        return timers.findTimer(getTimerKey(roundId, index)) != null;
    }

    long getNextTimerMillis() {
        return timers.getNextDueMillis();
    }

    long getChargedBytes() {
        return timers.getChargedBytes();
    }

    void captureChanges(List<RowSource> sources) {
        timers.captureChanges(sources);
    }

    private void reportExpiry(Participation round, OwnPledge pledge, BlockContext block) {
        EscrowMessages messages = recorder.getMessages();
        if (pledge.getDetails().getAcknowledgementExpired()) {
            messages.sendValidityReport(round, pledge, block.rules());
        } else {
            recordValidity(round, pledge, /* isExpired= */ true);
        }
        long retryMillis = block.timeMillis() + REPORT_RETRY_MILLIS;
        if (!messages.canReportValidity(round, block.rules())
                && retryMillis < round.getWindow().getEndMillis()) {
            timers.addTimer(new StoredTimers.Timer(retryMillis, getTimerKey(round.getId(), pledge.getIndex())));
        }
    }

    private static String getTimerKey(String roundId, int index) {
        return roundId + INDEX_SEPARATOR + index;
    }

    private void recordValidity(Participation round, OwnPledge pledge, boolean isExpired) {
        CommandResult _ = recorder.recordDecision(
                CommandDecision.changePledge(round, pledge, new PledgeEvent.ValidityChanged(isExpired)));
    }
}
