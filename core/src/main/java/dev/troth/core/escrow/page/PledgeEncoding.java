package dev.troth.core.escrow.page;

import dev.troth.core.actor.LongList;
import dev.troth.core.actor.PledgeRowEncoding;
import dev.troth.core.actor.WireReader;
import dev.troth.core.wire.WireWriter;
import dev.troth.proto.PledgePageRow;
import java.util.List;

/** The bytes that the state digest covers of a pledge in a page. They are part of the rules; the page's layout is not. */
public final class PledgeEncoding implements PledgeRowEncoding {
    private static final int NAME = 1;
    private static final int OPTIONS = 2;
    private static final int DETAILS = 3;
    private static final int FIRST_VALUE = 4;

    /** Numbered from {@link #FIRST_VALUE}. Append only. */
    static final List<PledgeField> VALUES = List.of(
            PledgeField.KW,
            PledgeField.HELD_KW,
            PledgeField.STATUS,
            PledgeField.LOCK_STATE,
            PledgeField.DISPOSITION,
            PledgeField.SHARED,
            PledgeField.NUMBER,
            PledgeField.RESOURCE_NUMBER,
            PledgeField.SUBJECT_INDEX,
            PledgeField.RECORDED_SEQUENCE,
            PledgeField.ANSWER_SEQUENCE,
            PledgeField.ANSWER_HEIGHT,
            PledgeField.EFFECT_ISSUED,
            PledgeField.EFFECT_RESPONSE,
            PledgeField.OTHER_PRODUCT,
            PledgeField.WITHDRAWAL_PENDING,
            PledgeField.REPLACEMENT_PENDING,
            PledgeField.QUEUED_UNTIL_MILLIS,
            PledgeField.LATE,
            PledgeField.CONDITION_LOST,
            PledgeField.CONSUMED_BY_DECLINE,
            PledgeField.RETAINED,
            PledgeField.TARGET_LOSS_NOTIFIED,
            PledgeField.HOLD_DEFERRED,
            PledgeField.DAY_OPTIONS);

    private static final PledgeField[] VALUE_ARRAY = VALUES.toArray(PledgeField[]::new);

    private final LongList words = new LongList();
    // The ranges of the pledges' details in `bytes`. Both are empty if no pledge has any.
    private final LongList detailsOffsets = new LongList();
    private final LongList detailsLengths = new LongList();
    private byte[] bytes = {};
    private int recordsOffset;

    @Override
    public int loadPledges(byte[] pageBytes, int offset, int length) {
        bytes = pageBytes;
        words.clear();
        detailsOffsets.clear();
        detailsLengths.clear();
        for (var reader = new WireReader(bytes, offset, length); reader.readField(); ) {
            switch (reader.getFieldNumber()) {
                case PledgePageRow.WORDS_FIELD_NUMBER -> reader.readPacked(words);
                case PledgePageRow.RECORDS_FIELD_NUMBER -> recordsOffset = reader.getValueStart();
                case PledgePageRow.DETAILS_FIELD_NUMBER -> {
                    detailsOffsets.add(reader.getValueStart());
                    detailsLengths.add(reader.getValueLength());
                }
                default -> {}
            }
        }
        return words.size() / PledgeField.STORED_WORD_COUNT;
    }

    @Override
    public void writePledge(int slot, WireWriter output) {
        int nameOffset = recordsOffset + (int) getValue(slot, PledgeField.RECORD_OFFSET);
        int nameLength = (int) getValue(slot, PledgeField.NAME_LENGTH);
        output.writeBytes(NAME, bytes, nameOffset, nameLength);
        output.writeBytes(OPTIONS, bytes, nameOffset + nameLength, (int) getValue(slot, PledgeField.OPTIONS_LENGTH));
        if (detailsOffsets.size() == 0) {
            output.writeBytes(DETAILS, bytes, 0, 0);
        } else {
            output.writeBytes(DETAILS, bytes, detailsOffsets.getInt(slot), detailsLengths.getInt(slot));
        }
        for (int index = 0; index < VALUE_ARRAY.length; index++) {
            output.writeLong(FIRST_VALUE + index, getValue(slot, VALUE_ARRAY[index]));
        }
    }

    private long getValue(int slot, PledgeField field) {
        return field.read(words.get(slot * PledgeField.STORED_WORD_COUNT + field.word()));
    }
}
