package dev.troth.core.round;

import dev.troth.core.home.closing.ClosureEntries;
import dev.troth.core.home.closing.OwnerDecisions;
import dev.troth.core.home.settlement.AppliedHashes;
import dev.troth.core.rules.Feature;
import dev.troth.proto.Outcome;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.StreamMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages of a decision, serialized as far as they depend on neither its time nor the round's chain hash. */
sealed interface DecisionMessages permits DecisionMessages.InClosure, OutcomeMessages {
    /** Since rules version 6. */
    record InClosure(ClosureEntries entries, AppliedHashes appliedHashes) implements DecisionMessages {
        @Override
        public AppliedHashes findAppliedHashes() {
            return appliedHashes;
        }

        @Override
        public void sendMessages(RoundActor round, RoundDecided decision, RoundMessages.Sink sink) {
            List<String> audience = round.getAudience().getOrganizationIds();
            String name = round.getName();
            boolean hasDeferredEffects = !round.getSettlement().getDeferred().isEmpty();
            entries.sendMessages(
                    name,
                    hasDeferredEffects,
                    round.getDigest().getLogHash(),
                    (body, memberIndex) -> sink.sendSerialized(audience.get(memberIndex), body));
            Outcome.Builder outcome = Outcome.newBuilder().setSummary(decision.getSummary());
            if (decision.hasDay()) {
                outcome.setDay(decision.getDay());
            }
            sink.sendSummary(
                    audience,
                    StreamMessage.newBuilder()
                            .setRoundName(name)
                            .setOutcome(outcome)
                            .build());
        }
    }

    /** The round need not have applied {@code decision}. */
    static DecisionMessages create(RoundActor round, RoundDecided decision) {
        var decisions = new OwnerDecisions(round.getPledges(), round.getAudience()::findIndex, decision);
        return round.getRules().has(Feature.CLOSURES)
                ? new InClosure(new ClosureEntries(decisions), new AppliedHashes(round.getPledges(), decisions))
                : new OutcomeMessages(decisions);
    }

    /** Returns null if the owners answer with lists. */
    default @Nullable AppliedHashes findAppliedHashes() {
        return null;
    }

    /** Requires that the round has applied the decision. */
    void sendMessages(RoundActor round, RoundDecided decision, RoundMessages.Sink sink);
}
