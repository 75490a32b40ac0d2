package dev.troth.core.machine;

import com.google.protobuf.ByteString;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.ClosureEntry;
import dev.troth.proto.Outcome;
import dev.troth.proto.StreamMessage;
import java.util.List;

/** Encodes the outcome of a scripted home as its round's version requires. */
final class ScriptedOutcomes {
    private ScriptedOutcomes() {}

    static ByteString[] encodeOutcome(String roundName, Rules roundRules, Outcome outcome) {
        StreamMessage.Builder message = StreamMessage.newBuilder().setRoundName(roundName);
        if (!roundRules.has(Feature.CLOSURES) || !outcome.hasDispositions()) {
            return new ByteString[] {message.setOutcome(outcome).build().toByteString()};
        }
        return new ByteString[] {
            message.setClosureEntry(createEntry(outcome)).build().toByteString(),
            message.setOutcome(Outcome.newBuilder().setSummary(outcome.getSummary()))
                    .build()
                    .toByteString()
        };
    }

    static ClosureEntry.Builder createEntry(Outcome outcome) {
        List<Integer> dispositions = outcome.getDispositions().getDispositionsValueList();
        byte[] packed = new byte[(dispositions.size() + 1) / 2];
        for (int position = 0; position < dispositions.size(); position++) {
            packed[position / 2] += (byte) (dispositions.get(position) * (position % 2 == 0 ? 1 : 16));
        }
        return ClosureEntry.newBuilder()
                .setDispositions(ByteString.copyFrom(packed))
                .addAllDetails(outcome.getDispositions().getDetailsList())
                .setHasDeferredEffects(outcome.getHasDeferredEffects())
                .setLogHash(outcome.getLogHash());
    }
}
