package dev.troth.core.round;

import com.google.protobuf.ByteString;
import dev.troth.core.wire.WireWriter;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.Dispositions;
import dev.troth.proto.Outcome;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.StreamMessage;
import org.jspecify.annotations.Nullable;

/** Writes each participant's Outcome, without building an object for it. */
final class OutcomeWriter {
    private static final int NO_NUMBER = 0;

    private final ByteString roundName;
    private final ByteString summary;
    private final ByteString logHash;
    private final boolean hasDeferredEffects;
    private final Dispositions dispositions;
    private final @Nullable DispositionDetail[] detailByIndex;

    // A linked list of each owner's pledge numbers, ascending.
    private final int[] firstNumberByOwner;
    private final int[] nextNumberByIndex;

    /** Requires that the round has applied {@code decision}. */
    OutcomeWriter(RoundActor round, RoundDecided decision) {
        AcceptedPledges pledges = round.getPledges();
        roundName = ByteString.copyFromUtf8(round.getName());
        summary = decision.getSummary().toByteString();
        logHash = round.getDigest().getLogHash();
        hasDeferredEffects = !round.getSettlement().getDeferred().isEmpty();
        dispositions = decision.getDispositions();
        detailByIndex = new DispositionDetail[pledges.size()];
        for (DispositionDetail detail : dispositions.getDetailsList()) {
            detailByIndex[detail.getNumber() - 1] = detail;
        }
        firstNumberByOwner = new int[round.getAudience().size()];
        nextNumberByIndex = new int[pledges.size()];
        for (int index = pledges.size() - 1; index >= 0; index--) {
            int ownerIndex = pledges.getOwnerIndex(index);
            nextNumberByIndex[index] = firstNumberByOwner[ownerIndex];
            firstNumberByOwner[ownerIndex] = index + 1;
        }
    }

    boolean hasPledge(int ownerIndex) {
        return firstNumberByOwner[ownerIndex] != NO_NUMBER;
    }

    /** Writes the fields of a {@link StreamMessage}. Requires that the owner has a pledge. */
    void writeMessage(int ownerIndex, WireWriter output) {
        output.writeBytes(StreamMessage.ROUND_NAME_FIELD_NUMBER, roundName);
        int outcomeMark = output.beginMessage(StreamMessage.OUTCOME_FIELD_NUMBER);
        output.writeBytes(Outcome.SUMMARY_FIELD_NUMBER, summary);
        int dispositionsMark = output.beginMessage(Outcome.DISPOSITIONS_FIELD_NUMBER);
        writeDispositions(firstNumberByOwner[ownerIndex], output);
        output.endMessage(dispositionsMark);
        output.writeLong(Outcome.HAS_DEFERRED_EFFECTS_FIELD_NUMBER, hasDeferredEffects ? 1 : 0);
        if (!logHash.isEmpty()) {
            output.writeBytes(Outcome.LOG_HASH_FIELD_NUMBER, logHash);
        }
        output.endMessage(outcomeMark);
    }

    private void writeDispositions(int firstNumber, WireWriter output) {
        int mark = output.beginMessage(Dispositions.NUMBERS_FIELD_NUMBER);
        for (int number = firstNumber; number != NO_NUMBER; number = nextNumberByIndex[number - 1]) {
            output.writeVarint(number);
        }
        output.endMessage(mark);
        mark = output.beginMessage(Dispositions.DISPOSITIONS_FIELD_NUMBER);
        for (int number = firstNumber; number != NO_NUMBER; number = nextNumberByIndex[number - 1]) {
            output.writeVarint(dispositions.getDispositionsValue(number - 1));
        }
        output.endMessage(mark);
        for (int number = firstNumber; number != NO_NUMBER; number = nextNumberByIndex[number - 1]) {
            DispositionDetail detail = detailByIndex[number - 1];
            if (detail != null) {
                output.writeMessage(Dispositions.DETAILS_FIELD_NUMBER, detail);
            }
        }
    }
}
