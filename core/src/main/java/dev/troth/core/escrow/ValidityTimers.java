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
 * renewal only replaces a timer, so it logs no event, sends no message and changes no row of its round.
 */
final class ValidityTimers {
    /** In a timer's key, it separates the round's id from the pledge's index. */
    private static final char INDEX_SEPARATOR = ' ';

    /** The cost of a timer, which may read its round from the store, in the unit of the work bound: one pledge. */
    private static final int TIMER_COST = 10;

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
        Window window = round.getWindow();
        // The claimant's partner delivers nothing, so its acknowledgement is no evidence.
        if (round.getRules().has(Feature.WARNINGS)
                && nowMillis < window.getEndMillis()
                && request.getInstance().equals(pledge.getDetails().getInstance())) {
            String key = round.getId() + INDEX_SEPARATOR + pledge.getIndex();
            long expiryMillis = Math.max(nowMillis + request.getValidForMillis(), window.getStartMillis());
            timers.removeTimer(key);
            if (request.getValidForMillis() != 0 && expiryMillis < window.getEndMillis()) {
                timers.addTimer(new StoredTimers.Timer(expiryMillis, key));
            }
            if (pledge.getDetails().getAcknowledgementExpired()) {
                recordValidity(round, pledge, /* isExpired= */ false);
            }
        }
        return new CommandResult.OfPledge(pledge.toView());
    }

    /** Fires the due timers until their cost reaches {@code workLimit}. */
    void fireTimers(long nowMillis, long workLimit) {
        StoredTimers.Timer timer;
        for (long work = 0; work < workLimit && (timer = timers.pollDue(nowMillis)) != null; work += TIMER_COST) {
            String key = timer.roundId();
            int separator = key.indexOf(INDEX_SEPARATOR);
            Participation round = Objects.requireNonNull(rounds.find(key.substring(0, separator)));
            OwnPledge pledge = round.getPledges().getPledge(Integer.parseInt(key.substring(separator + 1)));
            if (pledge.getEffectResponse() == EFFECT_RESPONSE_ACKNOWLEDGED) {
                recordValidity(round, pledge, /* isExpired= */ true);
            }
        }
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

    private void recordValidity(Participation round, OwnPledge pledge, boolean isExpired) {
        CommandResult _ = recorder.recordDecision(
                CommandDecision.changePledge(round, pledge, new PledgeEvent.ValidityChanged(isExpired)));
    }
}
