package dev.troth.ledger.event;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.EventRun;
import dev.troth.proto.EventRuns;
import dev.troth.proto.ParticipationEvent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/** The position and the kind of each run in a serialized {@link EventRuns}, found without parsing an event. */
final class RunIndex {
    private static final int RUN_TAG = (EventRuns.RUNS_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int PARTICIPATION_TAG =
            (EventRun.PARTICIPATION_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int OUTCOME_APPLIED_TAG =
            (ParticipationEvent.OUTCOME_APPLIED_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int ENTRY_SIZE = 4;
    private static final int ESTIMATED_RUN_SIZE = 96;

    private final ByteString bytes;
    /** For each run: its start, its end, the field number of its events, and 1 if it has a leaf. */
    private int[] entries;

    private int entriesEnd;
    private int eventCount;

    private RunIndex(ByteString bytes) {
        this.bytes = bytes;
        entries = new int[(bytes.size() / ESTIMATED_RUN_SIZE + 1) * ENTRY_SIZE];
    }

    static RunIndex scan(ByteString bytes) throws VerificationException {
        RunIndex index = new RunIndex(bytes);
        CodedInputStream input = bytes.newCodedInput();
        try {
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                if (tag != RUN_TAG) {
                    throw new VerificationException("the events have the unknown tag " + tag);
                }
                int outerLimit = input.pushLimit(input.readRawVarint32());
                index.scanRun(input);
                input.popLimit(outerLimit);
            }
        } catch (IOException e) {
            throw new VerificationException("the events are malformed: " + e.getMessage(), e);
        }
        return index;
    }

    int getEventCount() {
        return eventCount;
    }

    /** Returns the serialized runs whose events have a field number that {@code filter} accepts. */
    List<ByteString> listRuns(IntPredicate filter) {
        return selectRuns(entry -> filter.test(entries[entry + 2]));
    }

    /** Returns the serialized runs that have a leaf of their own in the {@link EventTree}. */
    List<ByteString> listLeafRuns() {
        return selectRuns(entry -> entries[entry + 3] == 1);
    }

    private List<ByteString> selectRuns(IntPredicate entryFilter) {
        List<ByteString> runs = new ArrayList<>();
        for (int entry = 0; entry < entriesEnd; entry += ENTRY_SIZE) {
            if (entryFilter.test(entry)) {
                runs.add(bytes.substring(entries[entry], entries[entry + 1]));
            }
        }
        return runs;
    }

    /**
     * Skips a participation event, and returns whether it abandons its round. That is the only outcome that no message
     * causes, so no other lacks {@code sequence}, the first field. Rules version 1 has no such event.
     */
    private static boolean skipParticipationEvent(CodedInputStream input) throws IOException {
        int size = input.readRawVarint32();
        if (size == 0) {
            return false;
        }
        boolean isAbandonment = input.readRawByte() == OUTCOME_APPLIED_TAG;
        input.skipRawBytes(size - 1);
        return isAbandonment;
    }

    private void scanRun(CodedInputStream input) throws IOException {
        int start = input.getTotalBytesRead();
        int fieldNumber = 0;
        boolean hasAbandonment = false;
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            fieldNumber = WireFormat.getTagFieldNumber(tag);
            if (fieldNumber >= EventRun.ROUND_FIELD_NUMBER) {
                eventCount++;
            }
            if (tag == PARTICIPATION_TAG) {
                hasAbandonment |= skipParticipationEvent(input);
            } else {
                input.skipField(tag);
            }
        }
        if (entriesEnd == entries.length) {
            entries = Arrays.copyOf(entries, entries.length * 2);
        }
        entries[entriesEnd++] = start;
        entries[entriesEnd++] = input.getTotalBytesRead();
        entries[entriesEnd++] = fieldNumber;
        entries[entriesEnd++] = fieldNumber == EventRun.ROUND_FIELD_NUMBER || hasAbandonment ? 1 : 0;
    }
}
