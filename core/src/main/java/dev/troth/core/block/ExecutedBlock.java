package dev.troth.core.block;

import dev.troth.core.view.BlockOutput;
import dev.troth.proto.Block;

/** A block that the state machine has executed, on its way to the seal stage. */
public final class ExecutedBlock {
    final VerifiedBlock input;
    private final BlockOutput output;

    ExecutedBlock(VerifiedBlock input, BlockOutput output) {
        this.input = input;
        this.output = output;
    }

    public long getHeight() {
        return input.height();
    }

    public Block getBlock() {
        return input.block();
    }

    public BlockOutput getOutput() {
        return output;
    }
}
