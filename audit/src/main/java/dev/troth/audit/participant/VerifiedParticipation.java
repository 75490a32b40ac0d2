package dev.troth.audit.participant;

import dev.troth.ledger.stream.VerifiedMessage;
import dev.troth.proto.Outcome;
import dev.troth.proto.StreamMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The certified messages of one round between its home and one participant.
 *
 * @param received the home's messages in stream order, from the announcement
 * @param sent the participant's messages in stream order
 * @param abandonments the participant's Abandoned message to itself, if it retired the home while the round was live
 * @param disagreements empty if the two sides agree
 */
public record VerifiedParticipation(
        String roundId,
        String participantId,
        List<VerifiedMessage> received,
        List<VerifiedMessage> sent,
        List<VerifiedMessage> abandonments,
        List<String> disagreements) {
    /** What only the home's bundle or a replay can show. */
    public static final List<String> NOT_PROVEN = List.of(
            "the pledges and effects of other organizations",
            "that the home decided by the rules, and sent every participant the same outcome",
            "that no message is omitted on which no listed one depends, such as a refused offer, a decline or a notice");

    /** Returns null if the bundle ends before the home's outcome. */
    public @Nullable Outcome findOutcome() {
        return received.stream()
                .map(VerifiedMessage::message)
                .filter(StreamMessage::hasOutcome)
                .map(StreamMessage::getOutcome)
                .findFirst()
                .orElse(null);
    }

    /** Returns whether the participant retired the home without the outcome. It has then ignored any listed outcome. */
    public boolean isAbandoned() {
        return abandonments.stream()
                .anyMatch(verified -> !verified.message().getAbandoned().getOutcomeKnown());
    }

    public boolean hasApplied() {
        return sent.stream().anyMatch(verified -> verified.message().hasApplied());
    }

    /** Returns whether the participant has certified its effects, or has no pledge in the outcome. */
    public boolean isSettled() {
        Outcome outcome = findOutcome();
        return outcome != null
                && !isAbandoned()
                && (hasApplied() || outcome.getDispositions().getNumbersCount() == 0);
    }
}
