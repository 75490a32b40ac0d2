package dev.troth.core.escrow;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.troth.core.actor.WireWriter;
import dev.troth.core.state.Prefetcher;
import dev.troth.proto.PledgeDetails;
import dev.troth.proto.PledgePageRow;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive pledges of one round. A live page is one block of native memory, with the words at its start and the
 * records after them. Copies, stored pages and the pages of retired rounds are arrays on the heap.
 */
final class PledgePage {
    static final int CAPACITY = 64;

    private static final int PLEDGE_BYTES = PledgeField.WORD_COUNT * Long.BYTES;
    private static final int INITIAL_BLOCK_BYTES = 512;
    private static final long[] NO_WORDS = {};
    private static final byte[] NO_RECORDS = {};

    /** 0 if the page is on the heap. */
    private long address;

    private int blockBytes;
    private int wordBytes;
    private long[] words = NO_WORDS;
    private byte[] records = NO_RECORDS;
    private @Nullable PledgeDetails @Nullable [] details;
    private int size;
    private int recordsLength;
    private boolean changed;

    static PledgePage fromRow(PledgePageRow row) {
        PledgePage page = new PledgePage();
        page.size = row.getWordsCount() / PledgeField.STORED_WORD_COUNT;
        page.words = new long[page.size * PledgeField.WORD_COUNT];
        for (int slot = 0; slot < page.size; slot++) {
            for (int word = 0; word < PledgeField.STORED_WORD_COUNT; word++) {
                page.words[slot * PledgeField.WORD_COUNT + word] =
                        row.getWords(slot * PledgeField.STORED_WORD_COUNT + word);
            }
        }
        page.records = row.getRecords().toByteArray();
        page.recordsLength = page.records.length;
        page.details = row.getDetailsCount() == 0 ? null : row.getDetailsList().toArray(new PledgeDetails[CAPACITY]);
        return page;
    }

    /** Requires a capture. */
    PledgePageRow toRow() {
        PledgePageRow.Builder row =
                PledgePageRow.newBuilder().setRecords(UnsafeByteOperations.unsafeWrap(records, 0, recordsLength));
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

    int size() {
        return size;
    }

    int addPledge(byte[] name, ByteString options) {
        int endOffset = recordsLength + name.length + options.size();
        if ((size + 1) * PLEDGE_BYTES > wordBytes || wordBytes + endOffset > blockBytes) {
            grow(endOffset);
        }
        MemorySegment.copy(
                name, 0, OffHeapPool.MEMORY, ValueLayout.JAVA_BYTE, address + wordBytes + recordsLength, name.length);
        if (!options.isEmpty()) {
            MemorySegment.copy(
                    options.toByteArray(),
                    0,
                    OffHeapPool.MEMORY,
                    ValueLayout.JAVA_BYTE,
                    address + wordBytes + recordsLength + name.length,
                    options.size());
        }
        int slot = size++;
        for (int word = 0; word < PledgeField.WORD_COUNT; word++) {
            setWord(slot * PledgeField.WORD_COUNT + word, 0);
        }
        set(slot, PledgeField.NAME_LENGTH, name.length);
        set(slot, PledgeField.RECORD_OFFSET, recordsLength);
        set(slot, PledgeField.OPTIONS_LENGTH, options.size());
        recordsLength = endOffset;
        return slot;
    }

    long get(int slot, PledgeField field) {
        return field.read(getWord(slot * PledgeField.WORD_COUNT + field.word()));
    }

    void set(int slot, PledgeField field, long value) {
        changed = true;
        int index = slot * PledgeField.WORD_COUNT + field.word();
        setWord(index, field.write(getWord(index), value));
    }

    int getLink(int slot) {
        return (int) get(slot, PledgeField.LINK);
    }

    void setLink(int slot, int link) {
        setWord(slot * PledgeField.WORD_COUNT + PledgeField.LINK.word(), link);
    }

    PledgeDetails getDetails(int slot) {
        PledgeDetails found = details == null ? null : details[slot];
        return found != null ? found : PledgeDetails.getDefaultInstance();
    }

    void setDetails(int slot, PledgeDetails value) {
        changed = true;
        if (details == null) {
            details = new PledgeDetails[CAPACITY];
        }
        details[slot] = value;
    }

    String getName(int slot) {
        return new String(readRecords(getRecordOffset(slot), getNameLength(slot)), UTF_8);
    }

    void writeName(int slot, int fieldNumber, WireWriter output) {
        output.writeBytes(fieldNumber, readRecords(getRecordOffset(slot), getNameLength(slot)), 0, getNameLength(slot));
    }

    ByteString getOptions(int slot) {
        int length = (int) get(slot, PledgeField.OPTIONS_LENGTH);
        return length == 0
                ? ByteString.EMPTY
                : UnsafeByteOperations.unsafeWrap(readRecords(getRecordOffset(slot) + getNameLength(slot), length));
    }

    PledgePage copyPledge(int slot) {
        PledgePage copy = new PledgePage();
        copy.words = readWords(slot, 1);
        copy.records =
                readRecords(getRecordOffset(slot), getNameLength(slot) + (int) get(slot, PledgeField.OPTIONS_LENGTH));
        copy.details = details == null ? null : new PledgeDetails[] {details[slot]};
        copy.set(0, PledgeField.RECORD_OFFSET, 0);
        return copy;
    }

    boolean isChanged() {
        return changed;
    }

    /** Returns a copy on the heap. If the round has {@code retired}, this page moves there too, and frees its block. */
    PledgePage capture(boolean retired) {
        changed = false;
        PledgePage copy = new PledgePage();
        copy.words = readWords(0, size);
        copy.records = readRecords(0, recordsLength);
        copy.details = details == null ? null : details.clone();
        copy.size = size;
        copy.recordsLength = recordsLength;
        if (retired && address != 0) {
            OffHeapPool.free(address, blockBytes);
            address = 0;
            words = copy.words.clone();
            records = copy.records;
        }
        return copy;
    }

    void prefetchPledge(int slot, Prefetcher prefetcher) {
        prefetcher.touch(getWord(slot * PledgeField.WORD_COUNT));
        prefetcher.touch(getWord((slot + 1) * PledgeField.WORD_COUNT - 1));
        if (address != 0) {
            prefetcher.touch(OffHeapPool.MEMORY.get(ValueLayout.JAVA_BYTE, address + wordBytes + recordsLength - 1));
        }
    }

    private void grow(int recordBytes) {
        int newBlockBytes = Math.max(INITIAL_BLOCK_BYTES, 2 * blockBytes);
        while (newBlockBytes / 4 * 3 < (size + 1) * PLEDGE_BYTES || newBlockBytes / 4 < recordBytes) {
            newBlockBytes *= 2;
        }
        long newAddress = OffHeapPool.allocate(newBlockBytes);
        int newWordBytes = newBlockBytes / 4 * 3;
        if (address == 0) {
            MemorySegment.copy(words, 0, OffHeapPool.MEMORY, ValueLayout.JAVA_LONG, newAddress, words.length);
            MemorySegment.copy(
                    records, 0, OffHeapPool.MEMORY, ValueLayout.JAVA_BYTE, newAddress + newWordBytes, recordsLength);
        } else {
            MemorySegment.copy(OffHeapPool.MEMORY, address, OffHeapPool.MEMORY, newAddress, (long) size * PLEDGE_BYTES);
            MemorySegment.copy(
                    OffHeapPool.MEMORY,
                    address + wordBytes,
                    OffHeapPool.MEMORY,
                    newAddress + newWordBytes,
                    recordsLength);
            OffHeapPool.free(address, blockBytes);
        }
        address = newAddress;
        blockBytes = newBlockBytes;
        wordBytes = newWordBytes;
    }

    private long getWord(int index) {
        return address == 0
                ? words[index]
                : OffHeapPool.MEMORY.get(ValueLayout.JAVA_LONG_UNALIGNED, address + (long) index * Long.BYTES);
    }

    private void setWord(int index, long value) {
        if (address == 0) {
            words[index] = value;
        } else {
            OffHeapPool.MEMORY.set(ValueLayout.JAVA_LONG_UNALIGNED, address + (long) index * Long.BYTES, value);
        }
    }

    private long[] readWords(int firstSlot, int slotCount) {
        long[] copy = new long[slotCount * PledgeField.WORD_COUNT];
        if (address == 0) {
            System.arraycopy(words, firstSlot * PledgeField.WORD_COUNT, copy, 0, copy.length);
        } else {
            MemorySegment.copy(
                    OffHeapPool.MEMORY,
                    ValueLayout.JAVA_LONG,
                    address + (long) firstSlot * PLEDGE_BYTES,
                    copy,
                    0,
                    copy.length);
        }
        return copy;
    }

    private byte[] readRecords(int offset, int length) {
        if (address == 0) {
            return Arrays.copyOfRange(records, offset, offset + length);
        }
        byte[] copy = new byte[length];
        MemorySegment.copy(OffHeapPool.MEMORY, ValueLayout.JAVA_BYTE, address + wordBytes + offset, copy, 0, length);
        return copy;
    }

    private int getNameLength(int slot) {
        return (int) get(slot, PledgeField.NAME_LENGTH);
    }

    private int getRecordOffset(int slot) {
        return (int) get(slot, PledgeField.RECORD_OFFSET);
    }
}
