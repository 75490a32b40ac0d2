package dev.troth.core.escrow;

import static dev.troth.proto.LockState.LOCK_STATE_QUEUED;
import static dev.troth.proto.LockState.LOCK_STATE_UNSPECIFIED;

import dev.troth.core.view.PledgeView;
import dev.troth.ledger.InvariantViolation;
import dev.troth.proto.EffectResponded;
import dev.troth.proto.LockChanged;
import dev.troth.proto.LockState;
import dev.troth.proto.PledgeRecord;
import dev.troth.proto.PledgeResolved;
import dev.troth.proto.Window;
import dev.troth.proto.WithdrawAnswer;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * A pledge that this organization offered to a round. Its state and its references to the structures that account for it
 * are one object, so an event costs no lookup and few cache misses. Only {@link ResourceActor} applies events to it.
 */
final class OwnPledge extends PledgeState {
    static final Comparator<OwnPledge> PRIORITY = (first, second) -> first.round.equals(second.round)
            ? Integer.compare(first.index, second.index)
            : Participation.PRIORITY.compare(first.round, second.round);

    /** What a pledge contributes to the totals of its resource and its round. They change by the difference of two. */
    record Contribution(
            boolean live,
            long heldKw,
            long lockedKw,
            LockState lockState,
            boolean pending,
            boolean finished,
            long countedKw) {
        /** Of a pledge that does not exist yet. */
        static final Contribution NONE = new Contribution(false, 0, 0, LOCK_STATE_UNSPECIFIED, false, true, 0);
    }

    private final Participation round;
    private final int index;

    /** Null for a pledge that was read from the store, until {@link EscrowHost} needs its resource. */
    @Nullable
    ResourceActor resource;

    // Maintained by PledgeList, and null unless the pledge is live.
    @Nullable
    PledgeList list;

    @Nullable
    OwnPledge previous;

    @Nullable
    OwnPledge next;

    /** Creates the next pledge of {@code round}, which holds {@code initialHeldKw} until the home answers. */
    OwnPledge(
            Participation round,
            String name,
            PledgeEvent.Recorded event,
            long sequence,
            boolean otherProduct,
            long initialHeldKw) {
        super(name, event.terms(), event.subject(), sequence, event.replacedIndex(), otherProduct);
        this.round = round;
        index = round.getOfferedCount();
        heldKw = initialHeldKw;
    }

    OwnPledge(Participation round, int index, PledgeRecord row) {
        super(row);
        this.round = round;
        this.index = index;
    }

    Participation getRound() {
        return round;
    }

    /** Returns the position among this organization's offers to the round. */
    int getIndex() {
        return index;
    }

    Window getWindow() {
        return round.getWindow();
    }

    Contribution getContribution() {
        boolean live = isLive();
        return new Contribution(
                live,
                live ? heldKw : 0,
                isLocked() ? getKw() : 0,
                lockState,
                isPending(),
                isFinished(),
                getCountedKw());
    }

    PledgeView toView() {
        return new PledgeSnapshot(round.getId(), new PledgeState(this));
    }

    /** Applies an event that names this pledge, from the block at {@code height}. */
    void applyEvent(PledgeEvent event, long height) {
        switch (event) {
            case PledgeEvent.Answered answer -> {
                answerHeight = height;
                answerSequence = answer.sequence();
                number = answer.number();
                refusal = answer.refusal();
                heldKw = refusal == null ? getKw() : 0;
            }
            case PledgeEvent.Resolved(PledgeResolved resolved) -> {
                resolution = resolved;
                heldKw = 0;
                lockState = LOCK_STATE_UNSPECIFIED;
                queuedUntilMillis = 0;
            }
            case PledgeEvent.EffectIssued _ -> effectIssued = true;
            case PledgeEvent.LockStateChanged(LockChanged change) -> {
                lockState = change.getState();
                if (lockState == LOCK_STATE_QUEUED) {
                    queuedUntilMillis = change.getQueuedUntilMillis();
                }
            }
            case PledgeEvent.WithdrawalRequested _ -> {
                withdrawalPending = true;
                refusal = null;
            }
            case PledgeEvent.WithdrawalAnswered(WithdrawAnswer answer) -> {
                withdrawalPending = false;
                if (answer.hasRefusal()) {
                    refusal = answer.getRefusal();
                } else {
                    withdrawn = true;
                    heldKw = 0;
                }
            }
            case PledgeEvent.Responded(EffectResponded response) -> effectResponse = response.getResponse();
            case PledgeEvent.Recorded _ -> throw new InvariantViolation("pledge " + getId() + " is recorded twice");
        }
    }

    /** Applies the {@code Recorded} event of a pledge that replaces this one. */
    void beginReplacement() {
        replacementPending = true;
    }

    /** Applies the {@code Answered} event of {@code successor}, which replaces this pledge unless it is refused. */
    void endReplacement(OwnPledge successor, PledgeEvent.Answered answer) {
        replacementPending = false;
        if (answer.refusal() == null) {
            withdrawn = true;
            heldKw = 0;
            refusal = null;
            replacedBy = successor.getId();
        }
    }
}
