package dev.troth.audit.participant;

import dev.troth.core.owner.effect.OwnOutcome;
import dev.troth.ledger.stream.VerifiedMessage;
import dev.troth.proto.ClosureEntry;
import dev.troth.proto.Outcome;
import dev.troth.proto.StreamMessage;
import java.util.ArrayList;
import java.util.List;

/** Joins a round's closure entry and its summary into the one Outcome that rules versions before 6 send. */
final class ClosureOutcomes {
    private ClosureOutcomes() {}

    /** Returns {@code received} with the first entry added to the summary that follows it. */
    static List<VerifiedMessage> joinEntry(List<VerifiedMessage> received) {
        List<VerifiedMessage> joined = new ArrayList<>(received);
        List<Integer> acceptedNumbers = new ArrayList<>();
        ClosureEntry entry = null;
        for (int index = 0; index < received.size(); index++) {
            VerifiedMessage verified = received.get(index);
            StreamMessage message = verified.message();
            if (message.getPledgeAnswer().hasNumber()) {
                acceptedNumbers.add(message.getPledgeAnswer().getNumber());
            } else if (message.hasClosureEntry() && entry == null) {
                entry = message.getClosureEntry();
            } else if (message.hasOutcome() && entry != null) {
                Outcome outcome = createOutcome(message.getOutcome(), entry, acceptedNumbers);
                joined.set(
                        index,
                        new VerifiedMessage(
                                verified.sender(),
                                verified.receiver(),
                                verified.sequence(),
                                verified.header(),
                                message.toBuilder().setOutcome(outcome).build()));
                break;
            }
        }
        return List.copyOf(joined);
    }

    /** An entry has no numbers, but its count of dispositions shows whether an acceptance is omitted. */
    private static Outcome createOutcome(Outcome shared, ClosureEntry entry, List<Integer> acceptedNumbers) {
        OwnOutcome own = OwnOutcome.fromEntry(shared.getSummary(), entry);
        Outcome.Builder outcome = shared.toBuilder()
                .clearDispositions()
                .setHasDeferredEffects(own.hasDeferredEffects())
                .setLogHash(own.logHash());
        outcome.getDispositionsBuilder().addAllNumbers(acceptedNumbers).addAllDetails(own.details());
        for (int index = 0; index < own.dispositionCount(); index++) {
            outcome.getDispositionsBuilder()
                    .addDispositionsValue(own.dispositions().applyAsInt(index));
        }
        return outcome.build();
    }

    /** Lists the messages of {@code received} that have the wrong form for the round's version, or the wrong position. */
    static List<String> listDisagreements(List<VerifiedMessage> received, boolean hasClosures) {
        List<String> disagreements = new ArrayList<>();
        boolean allowsEntry = hasClosures;
        for (VerifiedMessage verified : received) {
            StreamMessage message = verified.message();
            if (message.hasClosureEntry() && !allowsEntry) {
                disagreements.add(AgreementCheck.describeMessage(verified)
                        + " follows an entry or the outcome, or is for a round before rules version 6");
            } else if (hasClosures && message.hasOutcome() && !OwnOutcome.isSummary(message.getOutcome())) {
                disagreements.add(AgreementCheck.describeMessage(verified) + " has more than the summary");
            }
            allowsEntry &= !message.hasClosureEntry() && !message.hasOutcome();
        }
        return disagreements;
    }
}
