package dev.troth.node.peer;

import com.google.protobuf.ByteString;
import dev.troth.core.state.Table;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.stream.InboxState;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.StreamIndexRow;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Maps each unacknowledged outgoing batch to the height of its block. An acknowledgement is certified, so no receiver
 * asks for those messages again, and their entries are dropped. Entries stay in memory until a checkpoint has stored
 * them, so a long partition costs one number in memory per checkpoint. Thread-safe.
 *
 * <p>A row's key is the prefix, the receiver's id, a zero byte and the row's end sequence, so the first row above a
 * cursor contains it.
 */
final class StreamIndex {
    private static final byte KEY_PREFIX = 0x50;

    record Entry(long height, long firstSequence, int messageCount) {
        long getEndSequence() {
            return firstSequence + messageCount;
        }
    }

    private static final class IndexedStream {
        final ArrayDeque<Entry> unstoredEntries = new ArrayDeque<>();
        /** Of every stored row, so that all replicas delete the same rows at a checkpoint. */
        final ArrayDeque<Long> rowEndSequences = new ArrayDeque<>();
    }

    private final StateReader store;
    private final SortedMap<String, IndexedStream> streams = new TreeMap<>();
    private long capturedHeight;

    StreamIndex(StateReader store) {
        this.store = store;
        loadRowKeys();
    }

    /** Adds one entry for the batches that the block at {@code height} adds to one stream. */
    synchronized void add(long height, List<OutgoingBatch> batches) {
        long firstSequence = batches.getFirst().getFirstSequence();
        int messageCount = Math.toIntExact(RecentBatches.getEndSequence(batches.getLast()) - firstSequence);
        streams.computeIfAbsent(batches.getFirst().getReceiver(), _ -> new IndexedStream())
                .unstoredEntries
                .addLast(new Entry(height, firstSequence, messageCount));
    }

    /** Captures the changes up to the checkpoint block at {@code height}, whose acknowledgements {@code inbox} holds. */
    synchronized RowSource captureChanges(long height, InboxState inbox) {
        List<EncodedRow> rows = new ArrayList<>();
        streams.forEach((receiver, stream) -> {
            long acknowledgedCount = inbox.getAcknowledgedCount(receiver);
            while (!stream.rowEndSequences.isEmpty() && stream.rowEndSequences.getFirst() <= acknowledgedCount) {
                rows.add(new EncodedRow(encodeKey(receiver, stream.rowEndSequences.removeFirst()), null));
            }
            List<Entry> entries = stream.unstoredEntries.stream()
                    .filter(entry -> entry.height() > capturedHeight && entry.getEndSequence() > acknowledgedCount)
                    .toList();
            if (!entries.isEmpty()) {
                long endSequence = entries.getLast().getEndSequence();
                rows.add(new EncodedRow(encodeKey(receiver, endSequence), encodeRow(entries)));
                stream.rowEndSequences.addLast(endSequence);
            }
        });
        capturedHeight = height;
        return rows::forEach;
    }

    /** Forgets everything but the rows of the store. */
    synchronized void clear() {
        streams.clear();
        loadRowKeys();
    }

    private void loadRowKeys() {
        store.visitRows(
                new byte[] {KEY_PREFIX},
                new byte[] {KEY_PREFIX + 1},
                row -> streams.computeIfAbsent(Table.getId(row.key()), _ -> new IndexedStream())
                        .rowEndSequences
                        .addLast(ByteBuffer.wrap(row.key()).getLong(row.key().length - Long.BYTES)));
    }

    synchronized void onStored(long height) {
        streams.values().forEach(stream -> stream.unstoredEntries.removeIf(entry -> entry.height() <= height));
    }

    /**
     * Returns up to {@code limit} consecutive entries, of which the first contains {@code sequence}, or none if that
     * message is acknowledged or not yet sent. Reads the store.
     */
    List<Entry> findEntries(String receiver, long sequence, int limit) {
        // Memory comes first: an entry leaves it only after the store has it.
        List<Entry> entries = findUnstoredEntries(receiver, sequence, limit);
        if (!entries.isEmpty()) {
            return entries;
        }
        List<EncodedRow> rows =
                store.scan(encodeKey(receiver, sequence + 1), encodeKey(receiver, Long.MAX_VALUE), limit);
        return selectEntries(
                rows.stream().flatMap(row -> decodeRow(row).stream()).iterator(), sequence, limit);
    }

    private synchronized List<Entry> findUnstoredEntries(String receiver, long sequence, int limit) {
        IndexedStream stream = streams.get(receiver);
        return stream == null ? List.of() : selectEntries(stream.unstoredEntries.iterator(), sequence, limit);
    }

    private static List<Entry> selectEntries(Iterator<Entry> ascendingEntries, long sequence, int limit) {
        List<Entry> selected = new ArrayList<>();
        long nextSequence = sequence;
        while (ascendingEntries.hasNext()) {
            Entry entry = ascendingEntries.next();
            if (entry.firstSequence() > nextSequence || selected.size() == limit) {
                break;
            }
            if (entry.getEndSequence() > nextSequence) {
                selected.add(entry);
                nextSequence = entry.getEndSequence();
            }
        }
        return selected;
    }

    private static byte[] encodeKey(String receiver, long endSequence) {
        byte[] id = receiver.getBytes(StandardCharsets.US_ASCII);
        return ByteBuffer.allocate(id.length + 2 + Long.BYTES)
                .put(KEY_PREFIX)
                .put(id)
                .put((byte) 0)
                .putLong(endSequence)
                .array();
    }

    private static byte[] encodeRow(List<Entry> entries) {
        StreamIndexRow.Builder row =
                StreamIndexRow.newBuilder().setFirstSequence(entries.getFirst().firstSequence());
        entries.forEach(entry -> row.addHeights(entry.height()).addMessageCounts(entry.messageCount()));
        return row.build().toByteArray();
    }

    private static List<Entry> decodeRow(EncodedRow encoded) {
        ByteString value = ByteString.copyFrom(Objects.requireNonNull(encoded.value()));
        StreamIndexRow row = Protobufs.parseTrusted(StreamIndexRow.parser(), value, "stream index row");
        List<Entry> entries = new ArrayList<>();
        long sequence = row.getFirstSequence();
        for (int index = 0; index < row.getHeightsCount(); index++) {
            entries.add(new Entry(row.getHeights(index), sequence, row.getMessageCounts(index)));
            sequence += row.getMessageCounts(index);
        }
        return entries;
    }
}
