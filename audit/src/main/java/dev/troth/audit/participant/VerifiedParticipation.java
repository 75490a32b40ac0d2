package dev.troth.audit.participant;

import com.google.common.collect.Iterables;
import dev.troth.audit.PledgeOutcome;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.stream.VerifiedMessage;
import dev.troth.proto.Activate;
import dev.troth.proto.Disposition;
import dev.troth.proto.Outcome;
import dev.troth.proto.StreamMessage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The certified messages of one round between its home and one participant.
 *
 * @param received the home's messages in stream order, from the announcement. A summary includes its closure entry.
 * @param sent the participant's messages in stream order
 * @param abandonments the participant's Abandoned message to itself, if it retired the home while the round was live
 * @param certifiesNoPledge whether the participant has certified that it had no accepted pledge
 * @param disagreements empty if the two sides agree
 */
public record VerifiedParticipation(
        String roundId,
        String participantId,
        List<VerifiedMessage> received,
        List<VerifiedMessage> sent,
        List<VerifiedMessage> abandonments,
        boolean certifiesNoPledge,
        List<String> disagreements) {
    /** What only the home's bundle or a replay can show. */
    private static final List<String> NOT_PROVEN = List.of(
            "the pledges and effects of other organizations",
            "that the home decided by the rules, and sent every participant the same outcome",
            "that no message is omitted on which no listed one depends, such as a refused offer, a decline or a notice");

    public List<String> listUnprovenClaims() {
        return hasOnlySummary()
                ? Stream.concat(NOT_PROVEN.stream(), Stream.of("that the participant had no accepted pledge"))
                        .toList()
                : NOT_PROVEN;
    }

    /**
     * Returns whether the outcome is a summary that the whole audience shares, with neither an entry nor the
     * participant's statement that it had no pledge. An owner's bundle that omits all its pledges looks like that.
     */
    public boolean hasOnlySummary() {
        Outcome outcome = findOutcome();
        return outcome != null
                && !certifiesNoPledge
                && !outcome.hasDispositions()
                && getRules().has(Feature.CLOSURES);
    }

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

    /** Returns whether the participant has certified its effects and awaits no further one, or has no pledge in the outcome. */
    public boolean isSettled() {
        Outcome outcome = findOutcome();
        return outcome != null
                && !isAbandoned()
                && !hasOnlySummary()
                && (hasApplied() || outcome.getDispositions().getNumbersCount() == 0)
                && disagreements.isEmpty()
                && (!abandonments.isEmpty() || !hasPendingEffect(outcome));
    }

    /** Returns whether a deferred effect or a standby pledge of {@code outcome} may still be issued after the last message. */
    private boolean hasPendingEffect(Outcome outcome) {
        Set<Integer> pendingNumbers = PledgeOutcome.listAll(outcome.getDispositions()).stream()
                .filter(pledge ->
                        pledge.detail().getDeferred() || pledge.disposition() == Disposition.DISPOSITION_STANDBY)
                .map(PledgeOutcome::number)
                .collect(Collectors.toCollection(HashSet::new));
        boolean answersActivation = getRules().has(Feature.ACKNOWLEDGED_ACTIVATION);
        for (VerifiedMessage verified : Iterables.concat(received, sent)) {
            StreamMessage message = verified.message();
            List<Integer> endedNumbers = switch (message.getKindCase()) {
                case ACTIVATE -> answersActivation ? List.of() : listActivateNumbers(message.getActivate());
                case ACTIVATED -> message.getActivated().getNumbersList();
                case STANDBY_RELEASE -> message.getStandbyRelease().getNumbersList();
                case NOTICE -> message.getNotice().getLostNumbersList();
                case RETIREMENT_DECLINES -> message.getRetirementDeclines().getNumbersList();
                case ACKNOWLEDGEMENT_TIMEOUT ->
                    message.getAcknowledgementTimeout().getNumbersList();
                case EFFECTS_ACKNOWLEDGED -> message.getEffectsAcknowledged().getNumbersList();
                case EFFECT_REPORT -> List.of(message.getEffectReport().getNumber());
                default -> List.of();
            };
            endedNumbers.forEach(pendingNumbers::remove);
        }
        return !pendingNumbers.isEmpty();
    }

    private Rules getRules() {
        return Rules.decode(received.getFirst().message().getAnnounce().getRulesVersion());
    }

    private static List<Integer> listActivateNumbers(Activate activate) {
        return Stream.concat(activate.getNumbersList().stream(), activate.getLostNumbersList().stream())
                .toList();
    }
}
