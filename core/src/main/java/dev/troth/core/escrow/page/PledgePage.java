package dev.troth.core.escrow.page;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.troth.core.actor.WireReader;
import dev.troth.core.state.Prefetcher;
import dev.troth.core.state.StoredBytes;
import dev.troth.proto.PledgeDetails;
import dev.troth.proto.PledgePageRow;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive pledges of one round, in two primitive arrays, so that the garbage collector has no object to trace for a
 * pledge. A pledge's position in its page is its slot. journal/pledge-layout.md has the measurements.
 */
public final class PledgePage {
    /** A checkpoint rewrites a whole page if one of its pledges changed. */
    public static final int CAPACITY = 64;

    private static final int INITIAL_CAPACITY = 4;
    private static final int EXPECTED_RECORD_BYTES = 20;
    private static final long OBJECT_BYTES = 160;

    /** Every event names its pledge, so the names stay on the heap, by slot. */
    private record ReleasedRecords(List<ByteString> names, StoredBytes records) {}

    /** {@link PledgeField#WORD_COUNT} for each pledge. */
    private long[] words;
    /** For each pledge, its name and its options. Written bytes never change, so copies of the page share the array. */
    private byte[] records;
    /** Null while {@link #records} is on the heap. */
    private @Nullable ReleasedRecords released;
    /** Null while no pledge has details. */
    private @Nullable PledgeDetails @Nullable [] details;

    private int size;
    private int recordsLength;
    /** A capture shares the arrays, and reads this many slots of them. Changing one of those copies the arrays first. */
    private int capturedSize;

    private boolean changed;

    PledgePage() {
        this(
                new long[INITIAL_CAPACITY * PledgeField.WORD_COUNT],
                new byte[INITIAL_CAPACITY * EXPECTED_RECORD_BYTES],
                null,
                0,
                0);
    }

    private PledgePage(
            long[] words, byte[] records, @Nullable PledgeDetails @Nullable [] details, int size, int recordsLength) {
        this.words = words;
        this.records = records;
        this.details = details;
        this.size = size;
        this.recordsLength = recordsLength;
    }

    static PledgePage fromRow(PledgePageRow row) {
        int size = row.getWordsCount() / PledgeField.STORED_WORD_COUNT;
        long[] words = new long[size * PledgeField.WORD_COUNT];
        for (int slot = 0; slot < size; slot++) {
            for (int word = 0; word < PledgeField.STORED_WORD_COUNT; word++) {
                words[slot * PledgeField.WORD_COUNT + word] = row.getWords(slot * PledgeField.STORED_WORD_COUNT + word);
            }
        }
        byte[] records = row.getRecords().toByteArray();
        PledgeDetails[] details =
                row.getDetailsCount() == 0 ? null : row.getDetailsList().toArray(new PledgeDetails[CAPACITY]);
        return new PledgePage(words, records, details, size, records.length);
    }

    PledgePageRow toRow() {
        PledgePageRow.Builder row = PledgePageRow.newBuilder().setRecords(getRecords(0, recordsLength));
        for (int slot = 0; slot < size; slot++) {
            for (int word = 0; word < PledgeField.STORED_WORD_COUNT; word++) {
                row.addWords(words[slot * PledgeField.WORD_COUNT + word]);
            }
            if (details != null) {
                row.addDetails(getDetails(slot));
            }
        }
        return row.build();
    }

    public int size() {
        return size;
    }

    /** Adds a pledge whose other fields are 0, and returns its slot. */
    int addPledge(byte[] name, ByteString options) {
        if (size * PledgeField.WORD_COUNT == words.length) {
            words = Arrays.copyOf(words, Math.min(2 * size, CAPACITY) * PledgeField.WORD_COUNT);
        }
        int endOffset = recordsLength + name.length + options.size();
        if (endOffset > records.length) {
            records = Arrays.copyOf(records, Math.max(2 * records.length, endOffset));
        }
        System.arraycopy(name, 0, records, recordsLength, name.length);
        options.copyTo(records, recordsLength + name.length);
        int slot = size++;
        set(slot, PledgeField.NAME_LENGTH, name.length);
        set(slot, PledgeField.RECORD_OFFSET, recordsLength);
        set(slot, PledgeField.OPTIONS_LENGTH, options.size());
        recordsLength = endOffset;
        return slot;
    }

    public long get(int slot, PledgeField field) {
        return field.read(words[slot * PledgeField.WORD_COUNT + field.word()]);
    }

    public void set(int slot, PledgeField field, long value) {
        prepareChange(slot);
        setUnstored(slot, field, value);
    }

    public int getLink(int slot) {
        return (int) get(slot, PledgeField.LINK);
    }

    public void setLink(int slot, int link) {
        setUnstored(slot, PledgeField.LINK, link);
    }

    /** No capture reads {@code field}, so this is not a change. */
    public void setUnstored(int slot, PledgeField field, long value) {
        int index = slot * PledgeField.WORD_COUNT + field.word();
        words[index] = field.write(words[index], value);
    }

    public PledgeDetails getDetails(int slot) {
        PledgeDetails found = details == null ? null : details[slot];
        return found != null ? found : PledgeDetails.getDefaultInstance();
    }

    public void setDetails(int slot, PledgeDetails value) {
        prepareChange(slot);
        if (details == null) {
            details = new PledgeDetails[CAPACITY];
        }
        details[slot] = value;
    }

    public String getName(int slot) {
        return released == null
                ? new String(records, getRecordOffset(slot), getNameLength(slot), UTF_8)
                : getNameBytes(slot).toStringUtf8();
    }

    private int getNameLength(int slot) {
        return (int) get(slot, PledgeField.NAME_LENGTH);
    }

    /** Requires that the page is not {@linkplain #isReleased released}. */
    public boolean hasName(int slot, byte[] bytes, int offset, int length) {
        int start = getRecordOffset(slot);
        return Arrays.equals(records, start, start + getNameLength(slot), bytes, offset, offset + length);
    }

    /** Requires that the page is not {@linkplain #isReleased released}. */
    public boolean hasOptions(int slot, byte[] bytes, int offset, int length) {
        int start = getRecordOffset(slot) + getNameLength(slot);
        return Arrays.equals(
                records, start, start + (int) get(slot, PledgeField.OPTIONS_LENGTH), bytes, offset, offset + length);
    }

    /** Returns the name in UTF-8, without copying it. */
    public ByteString getNameBytes(int slot) {
        return released == null
                ? getRecords(getRecordOffset(slot), getNameLength(slot))
                : released.names().get(slot);
    }

    /** May read the store if the page {@link #isReleased}. */
    public ByteString getOptions(int slot) {
        int length = (int) get(slot, PledgeField.OPTIONS_LENGTH);
        return length == 0 ? ByteString.EMPTY : getRecords(getRecordOffset(slot) + getNameLength(slot), length);
    }

    /** Returns the varint of the option with {@code fieldNumber}, or 0. May read the store, as {@link #getOptions} does. */
    public long readOption(int slot, int fieldNumber) {
        int length = (int) get(slot, PledgeField.OPTIONS_LENGTH);
        if (length == 0) {
            return 0;
        }
        var reader = released == null
                ? new WireReader(records, getRecordOffset(slot) + getNameLength(slot), length)
                : new WireReader(getOptions(slot).toByteArray(), 0, length);
        while (reader.readField()) {
            if (reader.getFieldNumber() == fieldNumber) {
                return reader.getLong();
            }
        }
        return 0;
    }

    /** Returns a page that has only the pledge at {@code slot}, at slot 0, and that later changes do not affect. */
    public PledgePage copyPledge(int slot) {
        long[] pledgeWords =
                Arrays.copyOfRange(words, slot * PledgeField.WORD_COUNT, (slot + 1) * PledgeField.WORD_COUNT);
        PledgePage copy = new PledgePage(
                pledgeWords, records, details == null ? null : new PledgeDetails[] {details[slot]}, 1, recordsLength);
        if (released != null) {
            copy.released = new ReleasedRecords(List.of(getNameBytes(slot)), released.records());
        }
        return copy;
    }

    /** Returns whether the pledges' options are only in the store. */
    public boolean isReleased() {
        return released != null;
    }

    /** Returns the length of the pledges' names and options. */
    int getRecordsLength() {
        return recordsLength;
    }

    long estimateHeapBytes() {
        long bytes = (long) Long.BYTES * words.length + records.length + (released == null ? 0 : OBJECT_BYTES * size);
        for (int slot = 0; details != null && slot < size; slot++) {
            bytes += details[slot] == null
                    ? 0
                    : OBJECT_BYTES + 2L * getDetails(slot).getSerializedSize();
        }
        return OBJECT_BYTES + bytes;
    }

    /** Drops large options from the heap. No pledge may be added later. {@code reader} returns any stored version of the page. */
    void releaseRecords(Supplier<PledgePageRow> reader) {
        if (released != null || recordsLength < StoredBytes.MIN_LENGTH) {
            return;
        }
        List<ByteString> names = IntStream.range(0, size)
                .mapToObj(slot -> ByteString.copyFrom(records, getRecordOffset(slot), getNameLength(slot)))
                .toList();
        released = new ReleasedRecords(names, new StoredBytes(() -> reader.get().getRecords()));
        records = new byte[0];
    }

    /** Returns whether the page has changed since it was captured or read from the store. */
    boolean isChanged() {
        return changed;
    }

    /** Returns a snapshot for a checkpoint, after which the page counts as unchanged. */
    PledgePage capture() {
        changed = false;
        return createSnapshot();
    }

    /** Returns, in constant time, a page that later changes do not affect. Another thread may read it. */
    PledgePage createSnapshot() {
        capturedSize = size;
        PledgePage snapshot = new PledgePage(words, records, details, size, recordsLength);
        snapshot.released = released;
        return snapshot;
    }

    /** Prefetches the pledge at {@code slot}. */
    public void prefetchPledge(int slot, Prefetcher prefetcher) {
        prefetcher.touch(words[slot * PledgeField.WORD_COUNT]);
        prefetcher.touch(words[(slot + 1) * PledgeField.WORD_COUNT - 1]);
        prefetcher.touch(records[getRecordOffset(slot)]);
    }

    /** Prefetches what {@link #addPledge} writes, or else the end of what it copies. */
    void prefetchEnd(Prefetcher prefetcher) {
        int lastIndex = words.length - 1;
        prefetcher.touch(words[Math.min(size * PledgeField.WORD_COUNT, lastIndex)]
                + words[Math.min((size + 1) * PledgeField.WORD_COUNT - 1, lastIndex)]
                + records[recordsLength - 1]);
    }

    private ByteString getRecords(int offset, int length) {
        return released == null
                ? UnsafeByteOperations.unsafeWrap(records, offset, length)
                : released.records().getBytes().substring(offset, offset + length);
    }

    private int getRecordOffset(int slot) {
        return (int) get(slot, PledgeField.RECORD_OFFSET);
    }

    private void prepareChange(int slot) {
        changed = true;
        if (slot < capturedSize) {
            words = words.clone();
            details = details == null ? null : details.clone();
            capturedSize = 0;
        }
    }
}
