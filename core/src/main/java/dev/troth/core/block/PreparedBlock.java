package dev.troth.core.block;

import dev.troth.core.machine.PreparedInput;
import dev.troth.proto.Block;

/** A block whose slices are verified and whose stored state is prefetched, on its way to the fold. */
public final class PreparedBlock {
    final VerifiedBlock verified;
    final PreparedInput input;

    PreparedBlock(VerifiedBlock verified, PreparedInput input) {
        this.verified = verified;
        this.input = input;
    }

    public long getHeight() {
        return verified.height();
    }

    public Block getBlock() {
        return verified.block();
    }
}
