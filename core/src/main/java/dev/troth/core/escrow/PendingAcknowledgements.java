package dev.troth.core.escrow;

import dev.troth.core.actor.Streams;
import dev.troth.core.rules.AcknowledgementTimeout;
import dev.troth.proto.PledgeNumbers;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Mutation;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Collects the acknowledgements of a block's commands, and sends one {@code effects_acknowledged} for each round. That
 * stays a leaf of its own, so a bundle discloses no other round. Nothing is pending between blocks.
 */
final class PendingAcknowledgements {
    private final Streams streams;
    private final Consumer<Participation> beforeSend;
    private Map<Participation, PledgeNumbers.Builder> numbersByRound = new LinkedHashMap<>();

    /** {@code beforeSend} sends the round's earlier messages that are postponed. */
    PendingAcknowledgements(Streams streams, Consumer<Participation> beforeSend) {
        this.streams = streams;
        this.beforeSend = beforeSend;
    }

    void addNumber(Participation round, int number) {
        if (Mutation.ACKNOWLEDGEMENT_NOT_REPORTED.isActive()) {
            numbersByRound.remove(round);
        }
        numbersByRound.computeIfAbsent(round, _ -> PledgeNumbers.newBuilder()).addNumbers(number);
    }

    /** Call it before any other message of {@code round}, such as the decline of an effect that it acknowledges. */
    void sendRound(Participation round) {
        PledgeNumbers.Builder numbers = numbersByRound.isEmpty() ? null : numbersByRound.remove(round);
        if (numbers != null) {
            sendNumbers(round, numbers);
        }
    }

    void sendAll() {
        if (!numbersByRound.isEmpty()) {
            numbersByRound.forEach(this::sendNumbers);
            // Clearing would visit the table of the largest block so far.
            numbersByRound = new LinkedHashMap<>();
        }
    }

    private void sendNumbers(Participation round, PledgeNumbers.Builder numbers) {
        beforeSend.accept(round);
        streams.send(
                round.getHomeId(),
                round.getId(),
                StreamMessage.newBuilder()
                        .setRoundName(round.getName())
                        .setEffectsAcknowledged(numbers)
                        .build(),
                isUrgent(round));
    }

    /**
     * A home that waits its full time for silence has no use for an acknowledgement within the next second, while it may
     * still be closing other rounds. With {@code acknowledge_within}, one that an outage overtakes cancels its effect.
     */
    private static boolean isUrgent(Participation round) {
        return round.getTerms().getAcknowledgeWithinMillis() != 0
                || AcknowledgementTimeout.computeMillis(round.getWindow(), Objects.requireNonNull(round.getOutcome()))
                        < AcknowledgementTimeout.MAX_MILLIS;
    }
}
