package dev.troth.node.history;

import dev.troth.core.block.SealedBlock;
import dev.troth.core.view.BlockOutput;
import dev.troth.ledger.stream.BlockProofs;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Certificate;

/** A block that a majority of the organization's replicas has signed. Its results may leave the organization. */
public record CertifiedBlock(SealedBlock sealed, Certificate certificate, ArchivedBlock archived, BlockProofs proofs) {
    public long height() {
        return sealed.getHeight();
    }

    public BlockOutput output() {
        return sealed.getOutput();
    }
}
