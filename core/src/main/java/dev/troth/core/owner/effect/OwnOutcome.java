package dev.troth.core.owner.effect;

import com.google.protobuf.ByteString;
import dev.troth.proto.ClosureEntry;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.Outcome;
import dev.troth.proto.OutcomeSummary;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * What a home says about one round to one member, in either encoding. Nothing of it is checked yet.
 *
 * @param dispositions returns the value of the {@code Disposition} of each accepted pledge of the member, by position
 */
public record OwnOutcome(
        OutcomeSummary summary,
        int dispositionCount,
        IntUnaryOperator dispositions,
        List<DispositionDetail> details,
        boolean hasDeferredEffects,
        ByteString logHash) {
    private static final int DISPOSITION_BITS = 4;
    private static final int DISPOSITION_MASK = (1 << DISPOSITION_BITS) - 1;

    /** Returns whether {@code outcome} has only what the whole audience gets. */
    public static boolean isSummary(Outcome outcome) {
        return !outcome.hasDispositions()
                && !outcome.getHasDeferredEffects()
                && outcome.getLogHash().isEmpty();
    }

    public static OwnOutcome fromMessage(Outcome outcome) {
        return new OwnOutcome(
                outcome.getSummary(),
                outcome.getDispositions().getDispositionsCount(),
                outcome.getDispositions()::getDispositionsValue,
                outcome.getDispositions().getDetailsList(),
                outcome.getHasDeferredEffects(),
                outcome.getLogHash());
    }

    public static OwnOutcome fromEntry(OutcomeSummary summary, ClosureEntry entry) {
        ByteString packed = entry.getDispositions();
        IntUnaryOperator dispositions =
                position -> (packed.byteAt(position / 2) >> (position % 2 * DISPOSITION_BITS)) & DISPOSITION_MASK;
        int count = 2 * packed.size();
        return new OwnOutcome(
                summary,
                count > 0 && dispositions.applyAsInt(count - 1) == 0 ? count - 1 : count,
                dispositions,
                entry.getDetailsList(),
                entry.getHasDeferredEffects(),
                entry.getLogHash());
    }
}
