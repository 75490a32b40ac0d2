package dev.troth.ledger.event;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.EventRun;
import dev.troth.proto.EventRuns;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/** The position and the kind of each run in a serialized {@link EventRuns}, found without parsing an event. */
final class RunIndex {
    private static final int RUN_TAG = (EventRuns.RUNS_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int ENTRY_SIZE = 3;
    private static final int ESTIMATED_RUN_SIZE = 96;

    private final ByteString bytes;
    /** For each run: its start, its end, and the field number of its events. */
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
        List<ByteString> runs = new ArrayList<>();
        for (int entry = 0; entry < entriesEnd; entry += ENTRY_SIZE) {
            if (filter.test(entries[entry + 2])) {
                runs.add(bytes.substring(entries[entry], entries[entry + 1]));
            }
        }
        return runs;
    }

    private void scanRun(CodedInputStream input) throws IOException {
        int start = input.getTotalBytesRead();
        int fieldNumber = 0;
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            fieldNumber = WireFormat.getTagFieldNumber(tag);
            if (fieldNumber >= EventRun.ROUND_FIELD_NUMBER) {
                eventCount++;
            }
            input.skipField(tag);
        }
        if (entriesEnd == entries.length) {
            entries = Arrays.copyOf(entries, entries.length * 2);
        }
        entries[entriesEnd++] = start;
        entries[entriesEnd++] = input.getTotalBytesRead();
        entries[entriesEnd++] = fieldNumber;
    }
}
