package dev.troth.core.escrow.page;

import dev.troth.core.actor.WireBody;
import dev.troth.core.actor.WireWriter;
import dev.troth.proto.PledgePageRow;
import java.util.List;
import java.util.function.IntFunction;

/** The bytes that the state digest covers of a pledge in a page. They are part of the rules; the page's layout is not. */
public final class PledgeEncoding {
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
            PledgeField.CONSUMED_BY_DECLINE);

    private PledgeEncoding() {}

    public static int countPledges(PledgePageRow row) {
        return row.getWordsCount() / PledgeField.STORED_WORD_COUNT;
    }

    /** Returns the encoder of the pledge at each slot. */
    public static IntFunction<WireBody> createEncoders(PledgePageRow row) {
        PledgePage page = PledgePage.fromRow(row);
        return slot -> output -> writePledge(page, slot, output);
    }

    private static void writePledge(PledgePage page, int slot, WireWriter output) {
        output.writeBytes(NAME, page.getNameBytes(slot));
        output.writeBytes(OPTIONS, page.getOptions(slot));
        output.writeMessage(DETAILS, page.getDetails(slot));
        for (int index = 0; index < VALUES.size(); index++) {
            output.writeLong(FIRST_VALUE + index, page.get(slot, VALUES.get(index)));
        }
    }
}
