package dev.troth.core.machine;

import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.state.Prefetcher;
import dev.troth.proto.StreamMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Delivers one block's messages to the round actors, possibly on a second thread. They share no state with the other
 * actors. From a submission until {@link #joinOutput}, their events and messages are held back, and the caller must not
 * use them. The block's bytes therefore do not depend on which thread runs first.
 */
final class HomeSide {
    private final Actors actors;
    private final TaskQueue tasks;
    private boolean holdsOutput;
    private int blockWork;

    /** The organization's log records them, and only the caller's thread may write that. */
    private final List<PreparedInput.Message> rejected = new ArrayList<>();

    HomeSide(Actors actors, TaskQueue tasks) {
        this.actors = actors;
        this.tasks = tasks;
    }

    /** Returns whether the round actors handle {@code message}. */
    static boolean isReceiver(StreamMessage message) {
        return InputPreparer.isAddressedToHome(message) || message.hasConfirm() || message.hasConfirmed();
    }

    /** Takes the size of the whole block, in inputs and timer work. It decides whether a second thread is used. */
    void setBlockWork(int work) {
        blockWork = work;
    }

    void submitMessages(List<PreparedInput.Message> messages) {
        if (!messages.isEmpty()) {
            submitTask(() -> deliverMessages(messages));
        }
    }

    /** Submissions may follow before the join. One for a round that these timers close is refused by that round. */
    void submitTimers(int workLimit, long discontinuityMillis) {
        submitTask(() -> actors.rounds.fireTimers(workLimit, discontinuityMillis));
    }

    private void submitTask(Runnable task) {
        if (!holdsOutput) {
            holdsOutput = true;
            actors.roundLog.holdEvents();
            actors.roundStreams.holdMessages();
        }
        tasks.submitTask(task, blockWork);
    }

    /** Waits for the submitted messages, and appends their events and messages to the block's. */
    void joinOutput() {
        if (holdsOutput) {
            tasks.finishTasks();
            holdsOutput = false;
            actors.roundLog.releaseEvents();
            actors.roundStreams.releaseMessages();
        }
        rejected.forEach(message ->
                actors.organization.recordInvalidMessage(message.inbound(), Objects.requireNonNull(message.defect())));
        rejected.clear();
    }

    /** Delivers {@code message} on the calling thread. Requires that no output is held. */
    void deliverNow(PreparedInput.Message message) {
        deliverMessage(message);
        joinOutput();
    }

    private void deliverMessages(List<PreparedInput.Message> messages) {
        var prefetcher = new InputPrefetcher(actors);
        for (int index = 0; index < messages.size(); index++) {
            prefetcher.prefetchForHome(Prefetcher.getGroupAt(messages, index));
            deliverMessage(messages.get(index));
        }
    }

    private void deliverMessage(PreparedInput.Message message) {
        InboundMessage inbound = message.inbound();
        if (message.defect() != null) {
            rejected.add(message);
            if (inbound.message().hasOffer() || inbound.message().hasWithdraw()) {
                actors.rounds.refuseInvalidRequest(inbound, message.defect());
            }
            return;
        }
        try {
            if (InputPreparer.isAddressedToHome(inbound.message())) {
                actors.rounds.handleMessage(inbound);
            } else {
                actors.rounds.getConfirmations().handleMessage(inbound);
            }
        } catch (InvalidMessageException e) {
            deliverMessage(new PreparedInput.Message(inbound, e.getReason()));
        }
    }
}
