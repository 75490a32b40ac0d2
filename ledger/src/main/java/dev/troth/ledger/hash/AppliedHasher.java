package dev.troth.ledger.hash;

import com.google.protobuf.ByteString;

/**
 * Computes {@code Applied.pledges_hash} from an owner's accepted pledges, ascending by number. It uses the thread's
 * {@link Hasher}, so compute no other hash before it has finished.
 */
public final class AppliedHasher {
    private static final long STANDBY_KW = -1;

    private final Hasher hasher = Hasher.getThreadInstance().begin(HashDomain.APPLIED_PLEDGES);

    /** Takes a {@code committedKw} of 0 for a pledge that is released or retained as standby. */
    public void addPledge(int number, long committedKw, boolean isStandby) {
        hasher.putInt(number).putLong(isStandby ? STANDBY_KW : committedKw);
    }

    public void finish(byte[] output, int offset) {
        hasher.finish(output, offset);
    }

    public ByteString finish() {
        return hasher.finish();
    }
}
