package dev.troth.core.escrow.page;

import dev.troth.ledger.InvariantViolation;

/**
 * A bit field in the words that {@link PledgePage} keeps for each pledge. It is a record, and not an enum, because the
 * JIT compiler folds the components of a constant record: an access compiles to one load, a shift and a mask. Within a
 * word, the fields that are usually 0 come last, which keeps the stored varints short.
 */
public record PledgeField(int word, int shift, int width) {
    /** The words that a checkpoint stores. */
    public static final int STORED_WORD_COUNT = 8;

    public static final int WORD_COUNT = STORED_WORD_COUNT + 1;

    public static final PledgeField KW = new PledgeField(0, 0, 30);
    /** What is escrowed now: the kW; for a pending replacement, only the increase; 0 once released or committed. */
    public static final PledgeField HELD_KW = new PledgeField(0, 30, 30);

    // The first four hold the numbers of enum values.
    public static final PledgeField STATUS = new PledgeField(1, 0, 3);
    public static final PledgeField LOCK_STATE = new PledgeField(1, 3, 3);
    public static final PledgeField DISPOSITION = new PledgeField(1, 6, 4);
    public static final PledgeField EFFECT_RESPONSE = new PledgeField(1, 10, 2);
    public static final PledgeField SHARED = new PledgeField(1, 12, 1);
    /** The resource's product is not the round's, so the pledge adds nothing to the total. */
    public static final PledgeField OTHER_PRODUCT = new PledgeField(1, 13, 1);

    public static final PledgeField EFFECT_ISSUED = new PledgeField(1, 14, 1);
    public static final PledgeField WITHDRAWAL_PENDING = new PledgeField(1, 15, 1);
    public static final PledgeField REPLACEMENT_PENDING = new PledgeField(1, 16, 1);
    /** The home's number. A refused pledge repeats the last one given, so a round's answered pledges are sorted by it. */
    public static final PledgeField NUMBER = new PledgeField(1, 17, 31);

    // The next three are 0 under rules version 1.
    public static final PledgeField LATE = new PledgeField(1, 48, 1);
    public static final PledgeField CONDITION_LOST = new PledgeField(1, 49, 1);
    /** A decline before the outcome turned the pledge's firm hold or its lock into a commitment. */
    public static final PledgeField CONSUMED_BY_DECLINE = new PledgeField(1, 50, 1);

    /** The outcome retained the pledge as standby. From then on it is held as a firm pledge, whatever its escrow class. */
    public static final PledgeField RETAINED = new PledgeField(1, 51, 1);

    /** Since rules version 4, in which a call lets a round lose its target twice. */
    public static final PledgeField TARGET_LOSS_NOTIFIED = new PledgeField(1, 52, 1);
    /** Since rules version 6. The options have a window or a group. */
    public static final PledgeField DAY_OPTIONS = new PledgeField(1, 58, 1);

    /** Since rules version 6: the round's event has set the outcome's fields, and the resource has yet to end the hold. */
    public static final PledgeField HOLD_DEFERRED = new PledgeField(1, 53, 1);

    public static final PledgeField RESOURCE_NUMBER = new PledgeField(2, 0, 31);
    public static final PledgeField SUBJECT_INDEX = new PledgeField(2, 31, 31);

    public static final PledgeField NAME_LENGTH = new PledgeField(3, 0, 7);
    public static final PledgeField RECORD_OFFSET = new PledgeField(3, 7, 31);
    public static final PledgeField OPTIONS_LENGTH = new PledgeField(3, 38, 24);

    /** Of the event in the resource's log that began the hold: {@code recorded}, or {@code resolved} for standby. */
    public static final PledgeField RECORDED_SEQUENCE = new PledgeField(4, 0, 64);

    // The location of the home's PledgeAnswer. The height is 0 until it arrives.
    public static final PledgeField ANSWER_SEQUENCE = new PledgeField(5, 0, 64);
    public static final PledgeField ANSWER_HEIGHT = new PledgeField(6, 0, 64);

    public static final PledgeField QUEUED_UNTIL_MILLIS = new PledgeField(7, 0, 64);

    /** The pledge's node in its list of live pledges. It differs between replicas, and is not stored. */
    public static final PledgeField LINK = new PledgeField(STORED_WORD_COUNT, 0, 31);

    /** A cache of what checking an outcome needs of the pledge's condition, or 0. It is not stored. */
    public static final PledgeField CONDITION_HINT = new PledgeField(STORED_WORD_COUNT, 31, 32);

    long read(long bits) {
        return (bits >>> shift) & getMask();
    }

    /** Returns {@code bits} with this field set to {@code value}. */
    long write(long bits, long value) {
        if ((value & ~getMask()) != 0) {
            throw new InvariantViolation("value=" + value + " does not fit in " + this);
        }
        return (bits & ~(getMask() << shift)) | (value << shift);
    }

    private long getMask() {
        return -1L >>> (Long.SIZE - width);
    }
}
