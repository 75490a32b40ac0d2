package dev.troth.core.block;

import dev.troth.core.machine.FoldOutput;

/** A block that the state machine has executed, on its way to the encode stage. */
public final class FoldedBlock {
    final VerifiedBlock input;
    final FoldOutput output;

    FoldedBlock(VerifiedBlock input, FoldOutput output) {
        this.input = input;
        this.output = output;
    }
}
