package dev.troth.node.transfer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.KeyRange;
import dev.troth.core.store.StateReader;
import dev.troth.proto.StateQuery;
import dev.troth.proto.StateResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates one {@link StateQuery}. */
final class ResultBuilder {
    private static final int MAX_SCAN_ROW_COUNT = 32;
    private static final int ROW_OVERHEAD_BYTES = 4;

    private final StateResult.Builder result = StateResult.newBuilder();
    private long remainingBytes;

    private ResultBuilder(int maxBytes) {
        remainingBytes = Math.clamp(maxBytes, 1, SourceClient.MAX_RESPONSE_BYTES);
    }

    static StateResult evaluateQuery(StateReader store, StateQuery query) {
        var builder = new ResultBuilder(query.getMaxBytes());
        switch (query.getKindCase()) {
            case LOOKUP -> builder.addValues(store, query.getLookup());
            case SCAN ->
                query.getScan()
                        .getRangesList()
                        .forEach(range ->
                                builder.addRange(store, range, query.getScan().getLimit()));
            case FIRST_PACK_NUMBER -> builder.addPacks(store, query.getFirstPackNumber());
            case OFFERS, KIND_NOT_SET -> {}
        }
        return builder.result.setTruncated(builder.remainingBytes <= 0).build();
    }

    private void addValues(StateReader store, StateQuery.Keys lookup) {
        for (int index = 0; index < lookup.getKeysCount() && remainingBytes > 0; index++) {
            addRow(ByteString.EMPTY, store.get(lookup.getKeys(index).toByteArray()));
        }
    }

    private void addRange(StateReader store, StateQuery.Range range, int maxRowCount) {
        byte[] start = range.getStart().toByteArray();
        while (remainingBytes > 0) {
            int limit = Math.min(MAX_SCAN_ROW_COUNT, maxRowCount - result.getRowsCount());
            List<EncodedRow> rows = store.scan(start, range.getEnd().toByteArray(), limit);
            for (int index = 0; index < rows.size() && remainingBytes > 0; index++) {
                addRow(
                        ByteString.copyFrom(rows.get(index).key()),
                        rows.get(index).value());
            }
            if (rows.size() < MAX_SCAN_ROW_COUNT) {
                return;
            }
            start = KeyRange.getSuccessor(rows.getLast().key());
        }
    }

    private void addPacks(StateReader store, long firstPackNumber) {
        for (long number = firstPackNumber; number < store.getPackCount() && remainingBytes > 0; number++) {
            addRow(ByteString.EMPTY, store.readPack(number));
        }
    }

    private void addRow(ByteString key, byte @Nullable [] value) {
        StateResult.Row.Builder row = StateResult.Row.newBuilder().setKey(key);
        if (value != null) {
            row.setValue(UnsafeByteOperations.unsafeWrap(value));
        }
        result.addRows(row);
        remainingBytes -= ROW_OVERHEAD_BYTES + key.size() + row.getValue().size();
    }
}
