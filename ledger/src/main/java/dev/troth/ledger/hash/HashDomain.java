package dev.troth.ledger.hash;

/** The first byte of every hashed input, so that a hash of one kind never verifies as another. */
public enum HashDomain {
    SALTED_LEAF(0x00),
    TREE_NODE(0x01),
    TREE_ROOT(0x02),
    SALT(0x03),
    EVENT_SEED(0x04),
    BATCH_SEED(0x05),
    STREAM_CHAIN(0x06),
    STREAM_HEAD(0x07),
    BLOCK_INPUTS(0x08),
    BLOCK_HEADER(0x09),
    STATE(0x0A),
    ROUND_TERMS(0x0B),
    ROUND_LOG(0x0C),
    ROUND_OUTCOME(0x0D),
    ROUND_SALT(0x0E),
    DAY_CANDIDATES(0x20),
    STATE_ENTRY(0x0F),
    STATE_SUM(0x10),
    NUMBERED_BATCH_SEED(0x11),
    APPLIED_PLEDGES(0x13),
    EARLIER_BATCHES(0x12);

    final byte tag;

    HashDomain(int tag) {
        this.tag = (byte) tag;
    }
}
